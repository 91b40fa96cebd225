package dev.convoy.index.mapping;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.DAY_OF_YEAR;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.time.temporal.WeekFields;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** A date in calendar fields. Fields that the text omits are those of 1970-01-01T00:00. */
record CalendarSyntax(DateTimeFormatter parser, DateTimeFormatter printer, Validation validation)
    implements DateSyntax {
  private static final TemporalField WEEK_YEAR = WeekFields.ISO.weekBasedYear();
  private static final TemporalField WEEK = WeekFields.ISO.weekOfWeekBasedYear();
  private static final List<TemporalField> LOCAL_FIELDS =
      Stream.concat(
              Stream.of(ChronoField.values())
                  .filter(LocalDateTime.MIN::isSupported)
                  .filter(field -> field != ChronoField.ERA),
              Stream.of(WEEK_YEAR, WEEK, WeekFields.ISO.weekOfMonth(), IsoFields.QUARTER_OF_YEAR))
          .toList();

  /** What text must satisfy in addition to matching the parser. */
  enum Validation {
    /** Fields that do not resolve to a date or a time are dropped, as at the initial level. */
    NONE,
    /** Every parsed field has the same value in the result. */
    FIELDS,
    /** Like {@link #FIELDS}, and the text has an offset or a zone. */
    FIELDS_AND_ZONE
  }

  @Override
  public OptionalLong tryParseMillis(String text, ZoneId zone, boolean roundUp) {
    // The unresolved form reports a mismatch without an exception and shows the missing fields.
    var position = new ParsePosition(0);
    try {
      TemporalAccessor present = parser.parseUnresolved(text, position);
      if (present == null || position.getIndex() < text.length()) {
        return OptionalLong.empty();
      }
      TemporalAccessor parsed = parser.parse(text);
      // An offset distinguishes the two occurrences of a local time in its zone.
      ZoneId parsedZone =
          validation != Validation.NONE && parsed.isSupported(ChronoField.OFFSET_SECONDS)
              ? ZoneOffset.from(parsed)
              : parsed.query(TemporalQueries.zone());
      LocalDate date = resolveDate(parsed);
      LocalTime time = parsed.query(TemporalQueries.localTime());
      LocalDateTime start = date.atTime(Objects.requireNonNullElse(time, LocalTime.MIN));
      boolean isResolved = time != null && parsed.isSupported(ChronoField.EPOCH_DAY);
      if ((validation != Validation.NONE && !isResolved && !hasParsedFields(start, parsed))
          || (validation == Validation.FIELDS_AND_ZONE && parsedZone == null)) {
        return OptionalLong.empty();
      }
      ZoneId resultZone = parsedZone == null ? zone : parsedZone;
      if (roundUp && time == null) {
        // The last hour of a local day can be repeated or skipped.
        return OptionalLong.of(
            date.plusDays(1).atStartOfDay(resultZone).toInstant().toEpochMilli() - 1);
      }
      LocalDateTime result =
          roundUp ? date.atTime(roundTimeUp(start.toLocalTime(), present)) : start;
      return OptionalLong.of(result.atZone(resultZone).toInstant().toEpochMilli());
    } catch (DateTimeException | ArithmeticException outOfRange) {
      return OptionalLong.empty();
    }
  }

  @Override
  public String formatMillis(long epochMillis, ZoneId zone) {
    return printer.format(Instant.ofEpochMilli(epochMillis).atZone(zone));
  }

  @Override
  public int parseSubMillis(String text, boolean roundUp) {
    TemporalAccessor present = parser.parseUnresolved(text, new ParsePosition(0));
    long nanos =
        present.isSupported(NANO_OF_SECOND) ? present.getLong(NANO_OF_SECOND) : roundUp ? -1 : 0;
    return (int) Math.floorMod(nanos, Conversion.NanosDate.NANOS_PER_MILLI);
  }

  @Override
  public String formatNanos(long epochNanos, ZoneId zone) {
    return printer.format(Instant.EPOCH.plusNanos(epochNanos).atZone(zone));
  }

  private LocalDate resolveDate(TemporalAccessor parsed) {
    LocalDate date =
        LocalDate.of(
            getOrDefault(parsed, YEAR, 1970),
            getOrDefault(parsed, MONTH_OF_YEAR, 1),
            getOrDefault(parsed, DAY_OF_MONTH, 1));
    if (validation == Validation.NONE || parsed.isSupported(MONTH_OF_YEAR)) {
      return date;
    }
    if (parsed.isSupported(WEEK_YEAR)) {
      // January 4 is always in the first week.
      return LocalDate.of(getOrDefault(parsed, WEEK_YEAR, 1970), 1, 4)
          .with(DayOfWeek.MONDAY)
          .plusWeeks(getOrDefault(parsed, WEEK, 1) - 1L);
    }
    return date.plusMonths(3 * (getOrDefault(parsed, IsoFields.QUARTER_OF_YEAR, 1) - 1L))
        .plusDays(getOrDefault(parsed, DAY_OF_YEAR, 1) - 1L);
  }

  private static int getOrDefault(TemporalAccessor parsed, TemporalField field, int defaultValue) {
    return parsed.isSupported(field) ? Math.toIntExact(parsed.getLong(field)) : defaultValue;
  }

  private static boolean hasParsedFields(LocalDateTime result, TemporalAccessor parsed) {
    // The parser has already compared the fields of a whole date with each other.
    boolean hasWholeDate = parsed.isSupported(ChronoField.EPOCH_DAY);
    for (TemporalField field : LOCAL_FIELDS) {
      if (!(hasWholeDate && field.isDateBased())
          && parsed.isSupported(field)
          && parsed.getLong(field) != result.getLong(field)) {
        return false;
      }
    }
    return true;
  }

  private static LocalTime roundTimeUp(LocalTime time, TemporalAccessor present) {
    if (present.isSupported(ChronoField.MILLI_OF_DAY)
        || present.isSupported(ChronoField.NANO_OF_DAY)) {
      return time;
    }
    LocalTime rounded = time;
    for (ChronoField field : List.of(MINUTE_OF_HOUR, SECOND_OF_MINUTE, NANO_OF_SECOND)) {
      if (!present.isSupported(field)) {
        rounded = rounded.with(field, field.range().getMaximum());
      }
    }
    return rounded;
  }
}
