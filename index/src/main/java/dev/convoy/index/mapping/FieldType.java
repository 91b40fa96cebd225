package dev.convoy.index.mapping;

import java.math.BigInteger;
import java.util.Locale;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** The type of a leaf field. */
public enum FieldType {
  KEYWORD,
  TEXT,
  DATE,
  LONG,
  INTEGER,
  SHORT,
  BYTE,
  DOUBLE,
  FLOAT,
  BOOLEAN,
  GEO_POINT,
  IP,
  /** Stored less 2^63, so that signed order holds. It does not count as integral. */
  UNSIGNED_LONG;

  private final String jsonName = name().toLowerCase(Locale.ROOT);

  public static @Nullable FieldType findByJsonName(String jsonName) {
    for (FieldType type : values()) {
      if (type.jsonName.equals(jsonName)) {
        return type;
      }
    }
    return null;
  }

  public String getJsonName() {
    return jsonName;
  }

  public boolean isIntegral() {
    return this == LONG || this == INTEGER || this == SHORT || this == BYTE;
  }

  public boolean isFloatingPoint() {
    return this == DOUBLE || this == FLOAT;
  }

  public boolean isNumber() {
    return isIntegral() || isFloatingPoint() || this == UNSIGNED_LONG;
  }

  /** Returns whether values are indexed as sortable longs: numbers, dates and booleans. */
  public boolean isStoredAsLong() {
    return this != KEYWORD && this != TEXT && this != GEO_POINT && this != IP;
  }

  /** Returns whether each value is indexed as one term, in a keyword column. */
  public boolean isStoredAsTerm() {
    return this == KEYWORD || this == IP;
  }

  /** Returns the largest value of an integral type. The smallest is {@code -max - 1}. */
  public long getMaxValue() {
    return switch (this) {
      case INTEGER -> Integer.MAX_VALUE;
      case SHORT -> Short.MAX_VALUE;
      case BYTE -> Byte.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }

  /** Returns whether an integral type can hold {@code value}. */
  public boolean isInRange(long value) {
    return value <= getMaxValue() && value >= -getMaxValue() - 1;
  }

  /** Returns the sortable long of a floating-point type's value, rounded to its precision. */
  public long encodeDouble(double value) {
    return this == FLOAT
        ? NumericUtils.floatToSortableInt((float) value)
        : NumericUtils.doubleToSortableLong(value);
  }

  /**
   * Returns the number that a sortable long of this type represents. Negative zero becomes zero.
   */
  public double decodeDouble(long storedValue) {
    return switch (this) {
      case FLOAT -> NumericUtils.sortableIntToFloat((int) storedValue) + 0.0;
      case DOUBLE -> NumericUtils.sortableLongToDouble(storedValue) + 0.0;
      case UNSIGNED_LONG -> decodeUnsigned(storedValue).doubleValue();
      default -> (double) storedValue;
    };
  }

  /**
   * Returns the value of an {@code unsigned_long}: a Long if it fits one, and else a BigInteger.
   */
  public static Number decodeUnsigned(long storedValue) {
    return storedValue < 0
        ? (Number) (storedValue - Long.MIN_VALUE)
        : BigInteger.valueOf(storedValue).setBit(Long.SIZE - 1);
  }
}
