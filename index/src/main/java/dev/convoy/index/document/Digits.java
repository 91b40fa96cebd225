package dev.convoy.index.document;

import java.util.stream.LongStream;
import org.apache.lucene.util.BitUtil;

/** Converts fixed-width runs of ASCII digits. */
public final class Digits {
  /** The most decimal digits that always fit a long. */
  public static final int MAX_DECIMAL_COUNT = 18;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(MAX_DECIMAL_COUNT + 1).toArray();

  /** The two digits of each number below 100, as a little-endian pair. Masked indexes fit. */
  private static final short[] DIGIT_PAIRS = new short[128];

  static {
    for (int number = 0; number < 100; number++) {
      DIGIT_PAIRS[number] = (short) (('0' + number / 10) | ('0' + number % 10) << Byte.SIZE);
    }
  }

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
    int offset = start + count;
    for (; offset >= start + 2; offset -= 2) {
      long quotient = rest / 100;
      BitUtil.VH_LE_SHORT.set(
          output, offset - 2, DIGIT_PAIRS[(int) (rest - quotient * 100) & 0x7F]);
      rest = quotient;
    }
    if (offset > start) {
      output[start] = (byte) ('0' + rest % 10);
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
