package dev.convoy.index.document;

import java.util.stream.LongStream;

/** Converts fixed-width runs of ASCII digits. */
public final class Digits {
  /** The most decimal digits that always fit a long. */
  public static final int MAX_DECIMAL_COUNT = 18;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(MAX_DECIMAL_COUNT + 1).toArray();

  private Digits() {}

  public static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  /** Returns the offset of the first byte from {@code start} on that is no decimal digit. */
  public static int skipDigits(byte[] text, int start, int end) {
    int offset = start;
    while (offset < end && isDigit(text[offset])) {
      offset++;
    }
    return offset;
  }

  public static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns the bits that any number of {@code digitCount} decimal digits fits in. */
  static int getBitWidth(int digitCount) {
    return Long.SIZE - Long.numberOfLeadingZeros(POWERS_OF_TEN[digitCount]);
  }

  /** Returns the value of {@code count} decimal digits, or -1 if a byte is no digit. */
  public static long parseDecimal(byte[] text, int start, int count) {
    long value = 0;
    for (int offset = start; offset < start + count; offset++) {
      if (!isDigit(text[offset])) {
        return -1;
      }
      value = value * 10 + (text[offset] - '0');
    }
    return value;
  }

  /** Like {@link #parseDecimal} in base 16, where {@code letterA} is the digit for ten. */
  public static long parseHex(byte[] text, int start, int count, char letterA) {
    long value = 0;
    for (int offset = start; offset < start + count; offset++) {
      int digit = ((text[offset] & 0xF) + 9 * (text[offset] >> 6)) & 0xF;
      if (formatHexDigit(digit, letterA) != text[offset]) {
        return -1;
      }
      value = value << 4 | digit;
    }
    return value;
  }

  /** Writes {@code count} digits, with leading zeros, and returns the offset after them. */
  public static int formatDecimal(long value, int count, byte[] output, int start) {
    long rest = value;
    for (int offset = start + count - 1; offset >= start; offset--) {
      long quotient = rest / 10;
      output[offset] = (byte) ('0' + rest - quotient * 10);
      rest = quotient;
    }
    return start + count;
  }

  public static int formatHex(long value, int count, char letterA, byte[] output, int start) {
    for (int index = 0; index < count; index++) {
      int digit = (int) (value >>> (4 * (count - 1 - index))) & 0xF;
      output[start + index] = formatHexDigit(digit, letterA);
    }
    return start + count;
  }

  /** Branch-free, because the digits of random ids defeat branch prediction. */
  private static byte formatHexDigit(int digit, char letterA) {
    return (byte) ('0' + digit + (((9 - digit) >> 31) & (letterA - '0' - 10)));
  }
}
