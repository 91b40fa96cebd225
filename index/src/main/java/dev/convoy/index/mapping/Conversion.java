package dev.convoy.index.mapping;

import dev.convoy.model.ConvoyException;

/** How a field's indexed values differ from the plain values of its {@link FieldType}. */
public sealed interface Conversion {
  Conversion NONE = new Verbatim();

  /** The values are indexed as they are. */
  record Verbatim() implements Conversion {}

  /** A keyword's values and query terms pass through {@code filters}, which commas separate. */
  record Normalized(String filters) implements Conversion {
    public String normalize(String text) {
      return Normalizers.getAnalyzer(filters).normalize("", text).utf8ToString();
    }
  }

  /** Every document has {@code value}, so the field has no column. */
  record Constant(String value) implements Conversion {}

  /**
   * An object whose leaves are terms of one column. Each leaf has two terms, one under its dotted
   * key and one under the empty key.
   *
   * @param key the key that a query names, or empty for the field itself
   */
  record Flattened(String key) implements Conversion {
    public static final char SEPARATOR = 0;

    public String toTerm(String value) {
      return key + SEPARATOR + value;
    }

    /** Returns a term above those of {@code key}, and below those of every later key. */
    public String getEndTerm() {
      return key + (char) (SEPARATOR + 1);
    }
  }

  /**
   * One of the two columns of a {@code date_nanos} field. The field's own is a date in
   * milliseconds, which time ranges and aggregations read. A hidden one has the nanoseconds.
   */
  record NanosDate(boolean isHidden) implements Conversion {
    /** Follows the field's name in that of the hidden column. No mapped name has two dots. */
    public static final String SUFFIX = "..nanos";

    public static final long NANOS_PER_MILLI = 1_000_000;

    /** Throws a 400 unless the nanoseconds of {@code millis} are a non-negative long. */
    public static long checkRange(long millis) {
      if (millis < 0 || millis >= Long.MAX_VALUE / NANOS_PER_MILLI) {
        throw ConvoyException.illegalArgument("a [date_nanos] value must be between 1970 and 2262");
      }
      return millis;
    }

    /** Saturates just inside the range of a long, whose ends mark missing sort values. */
    public static long toNanos(long millis, int subMillis) {
      long limit = Long.MAX_VALUE / NANOS_PER_MILLI;
      return Math.abs(millis) >= limit || millis == Long.MIN_VALUE
          ? Long.signum(millis) * (Long.MAX_VALUE - 1)
          : millis * NANOS_PER_MILLI + subMillis;
    }
  }
}
