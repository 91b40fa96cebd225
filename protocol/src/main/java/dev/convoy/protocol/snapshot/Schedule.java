package dev.convoy.protocol.snapshot;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Quantities;
import dev.convoy.model.proto.SnapshotPolicy;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * When a policy takes snapshots: at an interval of running time, or by a cron expression in UTC.
 */
public sealed interface Schedule {
  /** Fails with 400 for anything but a duration or a supported cron expression. */
  static Schedule parse(String text) {
    String[] fields = text.strip().toUpperCase(Locale.ROOT).split("\\s+", -1);
    if (fields.length == 1) {
      Duration interval = Quantities.parseDuration("schedule", text.strip());
      if (interval.toSeconds() < 1) {
        throw ConvoyException.illegalArgument("[schedule] must be at least 1s");
      }
      return new Interval(interval.toMillis());
    }
    if (fields.length != 6 && !(fields.length == 7 && fields[6].equals("*"))) {
      throw Cron.createError(
          text, "it must have the fields second, minute, hour, day, month and weekday");
    }
    var cron =
        new Cron(
            Cron.parseField(fields[0], 0, 59, List.of()),
            Cron.parseField(fields[1], 0, 59, List.of()),
            Cron.parseField(fields[2], 0, 23, List.of()),
            Cron.parseField(fields[3], 1, 31, List.of()),
            Cron.parseField(fields[4], 1, 12, Cron.MONTH_NAMES),
            Cron.parseField(fields[5], 1, 7, Cron.WEEKDAY_NAMES));
    if (cron.findNextMillis(0) == Long.MAX_VALUE) {
      throw Cron.createError(text, "no date matches it");
    }
    return cron;
  }

  /** A snapshot that was missed, as while another ran, is taken once and as soon as possible. */
  static boolean isDue(SnapshotPolicy policy, long nowMillis, long runningMillis) {
    return getDelayMillis(policy, nowMillis, runningMillis) <= 0;
  }

  /** Returns the time until the next snapshot of {@code policy}. */
  static long getDelayMillis(SnapshotPolicy policy, long nowMillis, long runningMillis) {
    long elapsedMillis = runningMillis - policy.getTriggeredRunningMillis();
    return switch (parse(policy.getSchedule())) {
      case Interval interval -> interval.millis - elapsedMillis;
      // A trigger that a wrong clock has dated in the future must not stop the backups.
      case Cron cron ->
          cron.findNextMillis(
                  policy.getTriggeredMillis() > nowMillis
                      ? nowMillis - elapsedMillis
                      : policy.getTriggeredMillis())
              - nowMillis;
    };
  }

  /** A fixed time between two snapshots. */
  record Interval(long millis) implements Schedule {}

  /** The values that match in each field. Weekdays count from 1 for Sunday, as in Elasticsearch. */
  record Cron(
      BitSet seconds, BitSet minutes, BitSet hours, BitSet days, BitSet months, BitSet weekdays)
      implements Schedule {
    private static final List<String> MONTH_NAMES =
        List.of("JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC");
    private static final List<String> WEEKDAY_NAMES =
        List.of("SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT");
    private static final Pattern PART =
        Pattern.compile("(?:[*?]|(\\w{1,3})(?:-(\\w{1,3}))?)(?:/([1-9]\\d?))?");

    /** Dates and weekdays repeat after this many years. */
    private static final int MAX_YEARS_AHEAD = 28;

    /** Returns the first matching time after {@code millis}, or {@link Long#MAX_VALUE}. */
    long findNextMillis(long millis) {
      LocalDateTime time =
          LocalDateTime.ofEpochSecond(Math.floorDiv(millis, 1000) + 1, 0, ZoneOffset.UTC);
      for (int lastYear = time.getYear() + MAX_YEARS_AHEAD; time.getYear() <= lastYear; ) {
        if (!matchesDate(time.toLocalDate())) {
          time = time.toLocalDate().plusDays(1).atStartOfDay();
        } else if (!hours.get(time.getHour())) {
          time = time.plusHours(1).withMinute(0).withSecond(0);
        } else if (!minutes.get(time.getMinute())) {
          time = time.plusMinutes(1).withSecond(0);
        } else if (!seconds.get(time.getSecond())) {
          time = time.plusSeconds(1);
        } else {
          return time.toInstant(ZoneOffset.UTC).toEpochMilli();
        }
      }
      return Long.MAX_VALUE;
    }

    private boolean matchesDate(LocalDate date) {
      return months.get(date.getMonthValue())
          && days.get(date.getDayOfMonth())
          && weekdays.get(date.getDayOfWeek().getValue() % 7 + 1);
    }

    private static BitSet parseField(String field, int min, int max, List<String> names) {
      var values = new BitSet();
      for (String part : field.split(",", -1)) {
        Matcher matcher = PART.matcher(part);
        if (!matcher.matches()) {
          throw createError(part, "a part must be *, ?, a value or a range, with an optional step");
        }
        int first = matcher.group(1) == null ? min : parseValue(matcher.group(1), min, max, names);
        int last =
            matcher.group(2) != null
                ? parseValue(matcher.group(2), first, max, names)
                : matcher.group(1) == null || matcher.group(3) != null ? max : first;
        int step = matcher.group(3) == null ? 1 : Integer.parseInt(matcher.group(3));
        for (int value = first; value <= last; value += step) {
          values.set(value);
        }
      }
      return values;
    }

    private static int parseValue(String text, int min, int max, List<String> names) {
      int value =
          names.contains(text)
              ? names.indexOf(text) + 1
              : text.matches("\\d+") ? Integer.parseInt(text) : -1;
      if (value < min || value > max) {
        throw createError(text, "a value must be from %d to %d".formatted(min, max));
      }
      return value;
    }

    private static ConvoyException createError(String text, String problem) {
      return ConvoyException.illegalArgument(
          "invalid cron expression [%s] in [schedule]: %s".formatted(text, problem));
    }
  }
}
