package dev.convoy.index.search.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.IpAddress;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Sort values and bucket keys: a Long, Float, Double, BigInteger above any long, String or {@link
 * IpAddress}.
 */
public final class Values {
  /** The first byte of a written {@link Long}, which its zigzag varint follows. */
  public static final int LONG_TAG = 1;

  private static final int NULL_TAG = 0;

  private static final int FLOAT_TAG = 2;
  private static final int DOUBLE_TAG = 3;
  private static final int STRING_TAG = 4;
  private static final int IP_TAG = 5;
  private static final int UNSIGNED_TAG = 6;

  private Values() {}

  /** Returns the value that a numeric doc value of this type represents. */
  public static Number decode(FieldType type, long storedValue) {
    if (type == FieldType.FLOAT) {
      return (float) type.decodeDouble(storedValue);
    }
    if (type == FieldType.DOUBLE) {
      return type.decodeDouble(storedValue);
    }
    return type == FieldType.UNSIGNED_LONG
        ? FieldType.decodeUnsigned(storedValue)
        : (Number) storedValue;
  }

  /** Returns the value that a term of a keyword column of this type represents. */
  public static Object decodeTerm(FieldType type, String term) {
    return type == FieldType.IP ? new IpAddress(term) : term;
  }

  /** Unlike {@link BytesRef#utf8ToString}, does not assume that the bytes are valid. */
  public static String decodeUtf8(BytesRef term) {
    return new String(term.bytes, term.offset, term.length, UTF_8);
  }

  /**
   * Like {@link #decode}, but equal numbers of different types become equal objects.
   *
   * @param hasUnsignedPeer whether another mapping has the field as an {@code unsigned_long}
   */
  public static Number decodeKey(FieldType type, long storedValue, boolean hasUnsignedPeer) {
    if (!type.isFloatingPoint()) {
      return decode(type, storedValue);
    }
    double value = type.decodeDouble(storedValue);
    if (isLong(value)) {
      return (long) value;
    }
    return hasUnsignedPeer ? convertToUnsigned(value) : (Number) value;
  }

  /** Returns {@code value} as an {@code unsigned_long} holds it if only that can, or unchanged. */
  public static Number convertToUnsigned(Number value) {
    double number = value.doubleValue();
    return number >= 0x1p63 && number < 0x1p64 ? toDecimal(value).toBigInteger() : value;
  }

  /** The cast saturates at 2^63, and its result rounds back to that. */
  static boolean isLong(double value) {
    return value < 0x1p63 && value == (double) (long) value;
  }

  /**
   * Returns whether {@link #compare} can order the values. A null is a missing value of any type.
   */
  public static boolean areComparable(@Nullable Object left, @Nullable Object right) {
    return left == null
        || right == null
        || left.getClass() == right.getClass()
        || (left instanceof Number && right instanceof Number);
  }

  /** Returns text that is equal for equal values of different types. */
  public static String formatKey(Object value) {
    if (value instanceof Float || value instanceof Double) {
      double number = ((Number) value).doubleValue();
      return isLong(number)
          ? Long.toString((long) number)
          : BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
    return value.toString();
  }

  /** Orders numbers by value and strings by code point. A mix of the two throws a 400. */
  public static int compare(Object left, Object right) {
    if (left instanceof Long first && right instanceof Long second) {
      return Long.compare(first, second);
    }
    if (left instanceof Number first && right instanceof Number second) {
      int order = Double.compare(first.doubleValue(), second.doubleValue());
      if (order == 0 && (first instanceof BigInteger || second instanceof BigInteger)) {
        return toDecimal(first).compareTo(toDecimal(second));
      }
      // A long above 2^53 can round to a double that it does not equal.
      return order == 0 && (first instanceof Long || second instanceof Long)
          ? Long.compare(first.longValue(), second.longValue())
          : order;
    }
    if (left instanceof String first && right instanceof String second) {
      return compareCodePoints(first, second);
    }
    if (left instanceof IpAddress first && right instanceof IpAddress second) {
      return first.term().compareTo(second.term());
    }
    throw ConvoyException.illegalArgument(
        "cannot compare [%s] with [%s]: the field has incompatible types in the searched indices"
            .formatted(left, right));
  }

  public static void write(ByteWriter output, @Nullable Object value) {
    switch (value) {
      case null -> output.writeByte(NULL_TAG);
      case Long number -> {
        output.writeByte(LONG_TAG);
        output.writeZigZag(number);
      }
      case BigInteger number -> {
        output.writeByte(UNSIGNED_TAG);
        output.writeLong(number.longValue() + Long.MIN_VALUE);
      }
      case Number number -> {
        output.writeByte(number instanceof Float ? FLOAT_TAG : DOUBLE_TAG);
        writeDouble(output, number.doubleValue());
      }
      case IpAddress address -> {
        output.writeByte(IP_TAG);
        output.writeString(address.term());
      }
      default -> {
        output.writeByte(STRING_TAG);
        output.writeString((String) value);
      }
    }
  }

  /** Like {@link #write} of {@link #decodeTerm}, without decoding the bytes. */
  public static void writeTerm(ByteWriter output, FieldType type, BytesRef term) {
    output.writeByte(type == FieldType.IP ? IP_TAG : STRING_TAG);
    output.writeVarLong(term.length);
    output.writeBytes(term.bytes, term.offset, term.length);
  }

  public static @Nullable Object read(ByteReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case NULL_TAG -> null;
      case LONG_TAG -> input.readZigZag();
      case FLOAT_TAG -> (float) readDouble(input);
      case DOUBLE_TAG -> readDouble(input);
      case UNSIGNED_TAG -> FieldType.decodeUnsigned(input.readLong());
      case STRING_TAG -> input.readString();
      case IP_TAG -> new IpAddress(input.readString());
      default -> throw new CorruptDataException("unknown value tag " + tag);
    };
  }

  public static void writeDouble(ByteWriter output, double value) {
    output.writeLong(Double.doubleToLongBits(value));
  }

  public static double readDouble(ByteReader input) {
    return Double.longBitsToDouble(input.readLong());
  }

  public static void render(JsonGenerator json, @Nullable Object value) {
    switch (value) {
      case null -> json.writeNull();
      case Long number -> json.writeNumber(number.longValue());
      case BigInteger number -> json.writeNumber(number);
      case Float number -> json.writeNumber(number.floatValue());
      case Double number -> json.writeNumber(number.doubleValue());
      default -> json.writeString(value.toString());
    }
  }

  /** Returns the form of an integer from 0 to 2^64 - 1 that {@link #decode} gives, or null. */
  public static @Nullable Number findUnsigned(BigDecimal number) {
    BigInteger integer = number.toBigInteger();
    return number.signum() >= 0
            && integer.bitLength() <= Long.SIZE
            && number.compareTo(new BigDecimal(integer)) == 0
        ? FieldType.decodeUnsigned(integer.longValue() + Long.MIN_VALUE)
        : null;
  }

  private static BigDecimal toDecimal(Number number) {
    return number instanceof Float || number instanceof Double
        ? new BigDecimal(number.doubleValue())
        : new BigDecimal(number.toString());
  }

  private static int compareCodePoints(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int i = 0; i < commonLength; i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return Integer.compare(left.length(), right.length());
  }
}
