package dev.convoy.index.search.common;

import dev.convoy.index.mapping.Conversion;
import dev.convoy.index.mapping.DateFormat;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Converts the text of a request's value to a field's numeric doc value.
 *
 * @param format overrides the date format of the field
 */
public record ValueParser(long nowMillis, ZoneId zone, @Nullable DateFormat format) {
  public ValueParser(long nowMillis) {
    this(nowMillis, ZoneOffset.UTC, null);
  }

  /** Reads the {@code time_zone} and {@code format} options. */
  public ValueParser(long nowMillis, Options options) {
    this(nowMillis, options.getTimeZone(), options.findDateFormat());
  }

  /**
   * Returns the position of {@code text} on the scale of the field's doc values. For an integral
   * field it may be fractional or outside the range of a long.
   */
  public BigDecimal parsePosition(MappedField field, String text, boolean roundUp) {
    FieldType type = field.type();
    return switch (type) {
      case DATE -> BigDecimal.valueOf(parseDate(field.dateFormat(), text, roundUp));
      case BOOLEAN -> Options.parseBoolean(field.name(), text) ? BigDecimal.ONE : BigDecimal.ZERO;
      case FLOAT, DOUBLE -> {
        long stored = type.encodeDouble(parseDouble(field.name(), text));
        // Zero has two adjacent doc values, one for each sign.
        yield BigDecimal.valueOf(
            type.decodeDouble(stored) == 0 ? type.encodeDouble(roundUp ? 0.0 : -0.0) : stored);
      }
      case UNSIGNED_LONG ->
          Options.parseDecimal(field.name(), text).add(BigDecimal.valueOf(Long.MIN_VALUE));
      default -> Options.parseDecimal(field.name(), text);
    };
  }

  /** Returns the doc value of a {@code missing} or {@code search_after} value. */
  public long parseStoredValue(MappedField field, String text) {
    boolean isBooleanDigit =
        field.type() == FieldType.BOOLEAN && (text.equals("0") || text.equals("1"));
    try {
      return isBooleanDigit
          ? Long.parseLong(text)
          : parsePosition(field, text, false).longValueExact();
    } catch (ArithmeticException inexact) {
      throw Options.createError(
          "[%s] is not a valid value of integer field [%s]".formatted(text, field.name()));
    }
  }

  public long parseDate(DateFormat fieldFormat, String text, boolean roundUp) {
    return DateMath.evaluate(text, format == null ? fieldFormat : format, zone, nowMillis, roundUp);
  }

  /** Like {@link #parseDate}, in nanoseconds. */
  public long parseNanos(DateFormat fieldFormat, String text, boolean roundUp) {
    long millis = parseDate(fieldFormat, text, roundUp);
    boolean isRoundedUp = roundUp && millis != parseDate(fieldFormat, text, false);
    return Conversion.NanosDate.toNanos(
        millis,
        isRoundedUp
            ? (int) Conversion.NanosDate.NANOS_PER_MILLI - 1
            : DateMath.evaluateSubMillis(text, format == null ? fieldFormat : format, roundUp));
  }

  public String formatDate(DateFormat fieldFormat, long epochMillis) {
    return (format == null ? fieldFormat : format).formatMillis(epochMillis, zone);
  }

  public static double parseDouble(String name, String text) {
    try {
      double value = Double.parseDouble(text);
      if (!Double.isNaN(value)) {
        return value;
      }
    } catch (NumberFormatException malformed) {
      // Reported below, like NaN.
    }
    throw Options.createNumberError(name, text);
  }
}
