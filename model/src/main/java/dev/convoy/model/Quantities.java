package dev.convoy.model;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations and byte sizes as Elasticsearch spells them. Bad text fails with status 400. */
public final class Quantities {
  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?) ?([a-z]{1,6})");
  private static final Pattern MONTHS = Pattern.compile("[\\d.]+ ?M");
  private static final Pattern COUNT = Pattern.compile("\\d{1,18}");
  private static final Map<String, Long> NANOS_BY_UNIT =
      Map.of(
          "nanos", 1L,
          "micros", TimeUnit.MICROSECONDS.toNanos(1),
          "ms", TimeUnit.MILLISECONDS.toNanos(1),
          "s", TimeUnit.SECONDS.toNanos(1),
          "m", TimeUnit.MINUTES.toNanos(1),
          "h", TimeUnit.HOURS.toNanos(1),
          "d", TimeUnit.DAYS.toNanos(1));
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of("b", 1L, "kb", 1L << 10, "mb", 1L << 20, "gb", 1L << 30, "tb", 1L << 40);

  private Quantities() {}

  /**
   * Parses text such as {@code 500ms} or {@code 12h}. Errors cite {@code name}. The unit {@code M}
   * is refused, because date math uses it for months.
   */
  public static Duration parseDuration(String name, String text) {
    if (MONTHS.matcher(text.strip()).matches()) {
      throw ConvoyException.illegalArgument(
          "[%s] has the ambiguous unit [M] in [%s]; use [m] for minutes or [d] for days"
              .formatted(name, text));
    }
    return parseStoredDuration(name, text);
  }

  /** Parses the value of a stored setting, in which earlier releases took {@code M} for minutes. */
  public static Duration parseStoredDuration(String name, String text) {
    return Duration.ofNanos(parse(name, text, NANOS_BY_UNIT, "a duration such as 500ms or 12h"));
  }

  /** Parses text such as {@code 512kb} or {@code 1.5gb}. Errors cite {@code name}. */
  public static long parseByteSize(String name, String text) {
    return parse(name, text, BYTES_BY_UNIT, "a size such as 512kb or 2gb");
  }

  /** Parses a non-negative integer. Errors cite {@code name}. */
  public static long parseCount(String name, String text) {
    if (!COUNT.matcher(text).matches()) {
      throw ConvoyException.illegalArgument(
          "[%s] must be a non-negative integer but was [%s]".formatted(name, text));
    }
    return Long.parseLong(text);
  }

  private static long parse(String name, String text, Map<String, Long> factors, String expected) {
    if (text.equals("0")) {
      return 0;
    }
    Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
    Long factor = matcher.matches() ? factors.get(matcher.group(2)) : null;
    if (factor != null) {
      var value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(factor));
      // Half of the range stays free, so that adding a value to a clock cannot overflow.
      if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE / 2)) <= 0) {
        return value.longValue();
      }
    }
    throw ConvoyException.illegalArgument(
        "[%s] must be %s but was [%s]".formatted(name, expected, text));
  }
}
