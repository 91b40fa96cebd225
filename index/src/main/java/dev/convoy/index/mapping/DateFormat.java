package dev.convoy.index.mapping;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;

import dev.convoy.model.ConvoyException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** A {@code format} parameter: named formats or Java patterns, separated by {@code ||}. */
public final class DateFormat {
  private static final Pattern DECIMAL = Pattern.compile("-?\\d{1,19}(\\.\\d{1,9})?");
  private static final String DATE_TIME = "uuuu-MM-dd'T'HH:mm:ss.SSSXXX";
  private static final Map<String, String> NAMED_PATTERNS =
      Map.ofEntries(
          Map.entry("year", "uuuu"),
          Map.entry("year_month", "uuuu-MM"),
          Map.entry("year_month_day", "uuuu-MM-dd"),
          Map.entry("date", "uuuu-MM-dd"),
          Map.entry("date_hour", "uuuu-MM-dd'T'HH"),
          Map.entry("date_hour_minute", "uuuu-MM-dd'T'HH:mm"),
          Map.entry("date_hour_minute_second", "uuuu-MM-dd'T'HH:mm:ss"),
          Map.entry("date_hour_minute_second_millis", "uuuu-MM-dd'T'HH:mm:ss.SSS"),
          Map.entry("date_time_no_millis", "uuuu-MM-dd'T'HH:mm:ssXXX"),
          Map.entry("hour_minute", "HH:mm"),
          Map.entry("hour_minute_second", "HH:mm:ss"),
          Map.entry("basic_date", "uuuuMMdd"),
          Map.entry("basic_date_time", "uuuuMMdd'T'HHmmss.SSSXX"),
          Map.entry("basic_date_time_no_millis", "uuuuMMdd'T'HHmmssXX"));

  public static final DateFormat DEFAULT = of("strict_date_optional_time||epoch_millis");

  private final String pattern;
  private final List<Alternative> alternatives;
  private final boolean isoFirst;
  private final boolean epochMillisAllowed;

  private DateFormat(String pattern) {
    String[] names = pattern.split("\\|\\|", -1);
    this.pattern = pattern;
    this.alternatives = Arrays.stream(names).map(DateFormat::createAlternative).toList();
    this.isoFirst = names[0].contains("date_optional_time");
    this.epochMillisAllowed = names[isoFirst && names.length > 1 ? 1 : 0].equals("epoch_millis");
  }

  /** Compiles a format, or throws a 400. */
  public static DateFormat of(String pattern) {
    try {
      return new DateFormat(pattern);
    } catch (IllegalArgumentException e) {
      throw ConvoyException.illegalArgument("Invalid format: [" + pattern + "]: " + e.getMessage());
    }
  }

  public String getPattern() {
    return pattern;
  }

  /** Returns whether the first alternative accepts every ISO 8601 date and time. */
  public boolean isIsoFirst() {
    return isoFirst;
  }

  /** Returns whether an integer of five or more digits always means epoch milliseconds. */
  public boolean isEpochMillisAllowed() {
    return epochMillisAllowed;
  }

  /** Returns epoch milliseconds, reading text without an offset as UTC, or throws a 400. */
  public long parseMillis(String text) {
    return parseMillis(text, ZoneOffset.UTC, false);
  }

  /**
   * Returns epoch milliseconds, or throws a 400.
   *
   * @param zone applies to text without an offset
   * @param roundUp whether missing time-of-day fields take their maximum instead of zero
   */
  public long parseMillis(String text, ZoneId zone, boolean roundUp) {
    return tryParseMillis(text, zone, roundUp)
        .orElseThrow(
            () ->
                ConvoyException.illegalArgument(
                    "failed to parse date field [%.256s] with format [%s]"
                        .formatted(text, pattern)));
  }

  /** Returns whether {@link #parseMillis} accepts the text. */
  public boolean canParse(String text) {
    return tryParseMillis(text, ZoneOffset.UTC, false).isPresent();
  }

  public String formatMillis(long epochMillis) {
    return formatMillis(epochMillis, ZoneOffset.UTC);
  }

  /** Formats with the first alternative. */
  public String formatMillis(long epochMillis, ZoneId zone) {
    return alternatives.getFirst().formatMillis(epochMillis, zone);
  }

  private OptionalLong tryParseMillis(String text, ZoneId zone, boolean roundUp) {
    for (Alternative alternative : alternatives) {
      OptionalLong millis = alternative.tryParseMillis(text, zone, roundUp);
      if (millis.isPresent()) {
        return millis;
      }
    }
    return OptionalLong.empty();
  }

  private static Alternative createAlternative(String name) {
    boolean strict = name.startsWith("strict_");
    String baseName = strict ? name.substring("strict_".length()) : name;
    return switch (baseName) {
      case "" -> throw new IllegalArgumentException("a pattern is empty");
      case "epoch_millis" -> new EpochFormat(0);
      case "epoch_second" -> new EpochFormat(3);
      case "date_optional_time", "date_optional_time_nanos", "date_time", "iso8601" ->
          new CalendarFormat(buildIsoParser(strict), compilePattern(DATE_TIME));
      default -> {
        DateTimeFormatter formatter = compilePattern(NAMED_PATTERNS.getOrDefault(baseName, name));
        yield new CalendarFormat(formatter, formatter);
      }
    };
  }

  private static DateTimeFormatter compilePattern(String pattern) {
    // Strict resolution of "yyyy" (year of era) needs an era.
    return new DateTimeFormatterBuilder()
        .appendPattern(pattern)
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  private static DateTimeFormatter buildIsoParser(boolean strict) {
    var builder = new DateTimeFormatterBuilder();
    builder.appendValue(YEAR, strict ? 4 : 1, 4, SignStyle.NORMAL);
    List<ChronoField> fields =
        List.of(MONTH_OF_YEAR, DAY_OF_MONTH, HOUR_OF_DAY, MINUTE_OF_HOUR, SECOND_OF_MINUTE);
    for (int index = 0; index < fields.size(); index++) {
      builder.optionalStart().appendLiteral("--T::".charAt(index));
      builder.appendValue(fields.get(index), strict ? 2 : 1, 2, SignStyle.NOT_NEGATIVE);
    }
    for (String separator : List.of(".", ",")) {
      builder.optionalStart().appendLiteral(separator);
      builder.appendFraction(NANO_OF_SECOND, 1, 9, false).optionalEnd();
    }
    // An offset may follow the hour, the minute or the second.
    builder.optionalEnd().optionalEnd().appendPattern("[XXX][X][VV]");
    return builder.toFormatter(Locale.ROOT).withResolverStyle(ResolverStyle.STRICT);
  }

  private interface Alternative {
    OptionalLong tryParseMillis(String text, ZoneId zone, boolean roundUp);

    String formatMillis(long epochMillis, ZoneId zone);
  }

  /** A decimal count of units of {@code 10^unitExponent} milliseconds. */
  private record EpochFormat(int unitExponent) implements Alternative {
    @Override
    public OptionalLong tryParseMillis(String text, ZoneId zone, boolean roundUp) {
      if (!DECIMAL.matcher(text).matches()) {
        return OptionalLong.empty();
      }
      BigDecimal millis = new BigDecimal(text).movePointRight(unitExponent);
      if (roundUp && unitExponent > 0 && text.indexOf('.') < 0) {
        millis = millis.add(BigDecimal.valueOf(999));
      }
      var rounded = millis.setScale(0, RoundingMode.FLOOR).toBigInteger();
      return rounded.bitLength() < Long.SIZE
          ? OptionalLong.of(rounded.longValue())
          : OptionalLong.empty();
    }

    @Override
    public String formatMillis(long epochMillis, ZoneId zone) {
      return BigDecimal.valueOf(epochMillis, unitExponent).stripTrailingZeros().toPlainString();
    }
  }

  private record CalendarFormat(DateTimeFormatter parser, DateTimeFormatter printer)
      implements Alternative {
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
        ZoneId parsedZone = Objects.requireNonNullElse(parsed.query(TemporalQueries.zone()), zone);
        var dateTime = resolveDate(parsed).atTime(resolveTime(parsed, present, roundUp));
        return OptionalLong.of(dateTime.atZone(parsedZone).toInstant().toEpochMilli());
      } catch (DateTimeException | ArithmeticException outOfRange) {
        return OptionalLong.empty();
      }
    }

    @Override
    public String formatMillis(long epochMillis, ZoneId zone) {
      return printer.format(Instant.ofEpochMilli(epochMillis).atZone(zone));
    }

    private static LocalDate resolveDate(TemporalAccessor parsed) {
      return LocalDate.of(
          parsed.isSupported(YEAR) ? parsed.get(YEAR) : 1970,
          parsed.isSupported(MONTH_OF_YEAR) ? parsed.get(MONTH_OF_YEAR) : 1,
          parsed.isSupported(DAY_OF_MONTH) ? parsed.get(DAY_OF_MONTH) : 1);
    }

    private static LocalTime resolveTime(
        TemporalAccessor parsed, TemporalAccessor present, boolean roundUp) {
      LocalTime time = parsed.query(TemporalQueries.localTime());
      if (time == null) {
        return roundUp ? LocalTime.MAX : LocalTime.MIN;
      }
      for (ChronoField field : List.of(MINUTE_OF_HOUR, SECOND_OF_MINUTE, NANO_OF_SECOND)) {
        if (roundUp && !present.isSupported(field)) {
          time = time.with(field, field.range().getMaximum());
        }
      }
      return time;
    }
  }
}
