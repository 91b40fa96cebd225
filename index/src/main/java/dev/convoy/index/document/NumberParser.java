package dev.convoy.index.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;

/** Parses numbers in byte ranges. Plain decimals allocate nothing. */
final class NumberParser {
  /** A mantissa and a power of ten of this many digits are exact, so their quotient rounds once. */
  static final int MAX_EXACT_DIGITS = 15;

  private NumberParser() {}

  /** Returns the number, truncated toward zero, or throws IllegalArgumentException. */
  static long parseLong(byte[] text, int start, int end, boolean allowFraction) {
    boolean negative = start < end && text[start] == '-';
    int digitCount = end - start - (negative ? 1 : 0);
    if (digitCount > 0 && digitCount <= Digits.MAX_DECIMAL_COUNT) {
      long magnitude = Digits.parseDecimal(text, end - digitCount, digitCount);
      if (magnitude >= 0) {
        return negative ? -magnitude : magnitude;
      }
    }
    String string = toBoundedString(text, start, end).strip();
    // The approximation keeps BigDecimal from expanding an exponent such as 1e999999999.
    double approximation = Math.abs(Double.parseDouble(string));
    if (!allowFraction && approximation != Math.rint(approximation)) {
      throw new IllegalArgumentException("value has a decimal part");
    }
    if (approximation < 1) {
      return 0;
    }
    if (approximation < 1e19) {
      var integer = new BigDecimal(string).toBigInteger();
      if (integer.bitLength() < Long.SIZE) {
        return integer.longValue();
      }
    }
    throw new IllegalArgumentException("value is out of range");
  }

  /** Like {@link #parseLong}, for a number from 0 to 2^64 - 1. Returns its bits. */
  static long parseUnsignedLong(byte[] text, int start, int end, boolean allowFraction) {
    double approximation = parseDouble(text, start, end);
    if (approximation >= 0 && approximation < 0x1p62) {
      return parseLong(text, start, end, allowFraction);
    }
    if (approximation >= 0 && approximation <= 0x1p64) {
      var integer = new BigDecimal(toBoundedString(text, start, end).strip()).toBigInteger();
      if (integer.bitLength() <= Long.SIZE) {
        return integer.longValue();
      }
    }
    throw new IllegalArgumentException("value is out of range");
  }

  /** Returns the nearest double, or throws IllegalArgumentException. */
  static double parseDouble(byte[] text, int start, int end) {
    boolean negative = start < end && text[start] == '-';
    long mantissa = 0;
    int digitCount = 0;
    int pointOffset = -1;
    int offset = negative ? start + 1 : start;
    for (; offset < end && digitCount < MAX_EXACT_DIGITS; offset++) {
      if (Digits.isDigit(text[offset])) {
        mantissa = mantissa * 10 + (text[offset] - '0');
        digitCount++;
      } else if (text[offset] == '.' && pointOffset < 0) {
        pointOffset = offset;
      } else {
        break;
      }
    }
    if (offset < end || digitCount == 0) {
      return Double.parseDouble(toBoundedString(text, start, end));
    }
    int scale = pointOffset < 0 ? 0 : end - pointOffset - 1;
    double magnitude = (double) mantissa / Digits.getPowerOfTen(scale);
    return negative ? -magnitude : magnitude;
  }

  private static String toBoundedString(byte[] text, int start, int end) {
    if (end - start > ValueScanner.MAX_NUMBER_LENGTH) {
      throw new IllegalArgumentException(
          "a number has at most " + ValueScanner.MAX_NUMBER_LENGTH + " characters");
    }
    return new String(text, start, end - start, UTF_8);
  }
}
