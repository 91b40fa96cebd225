package dev.convoy.index.search.common;

import dev.convoy.index.document.IsoTimestamps;
import dev.convoy.index.mapping.DateFormat;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates date expressions such as {@code now-15m/m} and {@code 2027-01-04||+1d}. */
public final class DateMath {
  private static final Pattern OPERATION = Pattern.compile("(?:/|([+-])(\\d{0,9}))([yMwdhHms])");

  private DateMath() {}

  /**
   * Returns epoch milliseconds, or throws a 400.
   *
   * @param roundUp whether rounding selects the last millisecond of a unit instead of the first
   */
  public static long evaluate(
      String text, DateFormat format, ZoneId zone, long nowMillis, boolean roundUp) {
    boolean isRelative = text.startsWith("now");
    int separator = text.indexOf("||");
    if (!isRelative && separator < 0) {
      return parseDate(text, format, zone, roundUp);
    }
    long anchorMillis =
        isRelative ? nowMillis : format.parseMillis(text.substring(0, separator), zone, false);
    String operations = text.substring(isRelative ? "now".length() : separator + "||".length());
    try {
      ZonedDateTime time = Instant.ofEpochMilli(anchorMillis).atZone(zone);
      Matcher matcher = OPERATION.matcher(operations);
      for (int start = 0; start < operations.length(); start = matcher.end()) {
        if (!matcher.region(start, operations.length()).lookingAt()) {
          throw Options.createError("invalid date math in [%.256s]".formatted(text));
        }
        time = applyOperation(time, matcher, roundUp);
      }
      return time.toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException overflow) {
      throw Options.createError("date [%.256s] is out of range".formatted(text));
    }
  }

  /** Returns the nanoseconds that {@link #evaluate} drops. Only rounding changes an anchor's. */
  static int evaluateSubMillis(String text, DateFormat format, boolean roundUp) {
    int separator = text.indexOf("||");
    if (separator < 0) {
      return format.parseSubMillis(text, roundUp);
    }
    return text.indexOf('/', separator) >= 0
        ? 0
        : format.parseSubMillis(text.substring(0, separator), false);
  }

  /** Returns the first day of the day, week, month or year that contains {@code date}. */
  public static LocalDate truncateDate(LocalDate date, ChronoUnit unit) {
    return switch (unit) {
      case YEARS -> date.withDayOfYear(1);
      case MONTHS -> date.withDayOfMonth(1);
      case WEEKS -> date.with(DayOfWeek.MONDAY);
      default -> date;
    };
  }

  /** A UTC timestamp that needs no rounding takes the much faster parser of the write path. */
  private static long parseDate(String text, DateFormat format, ZoneId zone, boolean roundUp) {
    if (format.isIsoFirst() && text.endsWith("Z") && (!roundUp || text.contains("."))) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      long millis = IsoTimestamps.parseMillis(bytes, 0, bytes.length);
      if (millis != IsoTimestamps.INVALID) {
        return millis;
      }
    }
    return format.parseMillis(text, zone, roundUp);
  }

  private static ZonedDateTime applyOperation(
      ZonedDateTime time, Matcher operation, boolean roundUp) {
    ChronoUnit unit =
        switch (operation.group(3)) {
          case "y" -> ChronoUnit.YEARS;
          case "M" -> ChronoUnit.MONTHS;
          case "w" -> ChronoUnit.WEEKS;
          case "d" -> ChronoUnit.DAYS;
          case "m" -> ChronoUnit.MINUTES;
          case "s" -> ChronoUnit.SECONDS;
          default -> ChronoUnit.HOURS;
        };
    if (operation.group(1) != null) {
      long amount = operation.group(2).isEmpty() ? 1 : Long.parseLong(operation.group(2));
      return time.plus(operation.group(1).equals("-") ? -amount : amount, unit);
    }
    int unitCount = roundUp ? 1 : 0;
    // A day whose midnight is skipped starts later, but still ends at the next midnight.
    ZonedDateTime boundary =
        unit.isDateBased()
            ? truncateDate(time.toLocalDate(), unit)
                .plus(unitCount, unit)
                .atStartOfDay(time.getZone())
            : time.truncatedTo(unit).plus(unitCount, unit);
    return boundary.minus(unitCount, ChronoUnit.MILLIS);
  }
}
