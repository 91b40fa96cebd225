package dev.convoy.index.document;

import java.util.stream.LongStream;
import org.apache.lucene.util.BitUtil;

/** Converts fixed-width runs of ASCII digits. */
public final class Digits {
  /** The most decimal digits that always fit a long. */
  public static final int MAX_DECIMAL_COUNT = 18;

  static final long ASCII_ZEROS = 0x3030303030303030L;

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
    for (; offset < end; offset += Long.BYTES) {
      long others = matchNonDigits(ByteSearch.readWord(text, offset));
      if (others != 0) {
        return Math.min(end, offset + Long.numberOfTrailingZeros(others) / Byte.SIZE);
      }
    }
    return Math.max(start, end);
  }

  /** Has the same result for texts that differ only in the values of their decimal digits. */
  static long hashWithoutDigits(byte[] text, int start, int end) {
    long hash = (long) end - start;
    for (int offset = start; offset < end; offset += Long.BYTES) {
      long word = ByteSearch.readWord(text, offset);
      long others = word & ((matchNonDigits(word) >>> (Byte.SIZE - 1)) * 0xFF);
      hash =
          ByteSearch.mixBits(
              hash ^ (others << (Byte.SIZE * Math.max(0, offset + Long.BYTES - end))));
    }
    return hash;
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
    if (count <= Long.BYTES) {
      return count <= 0 ? 0 : parseWord(ByteSearch.readWord(text, start), count);
    }
    long high = parseDecimal(text, start, count - Long.BYTES);
    long low = parseWord(ByteSearch.readWord(text, start + count - Long.BYTES), Long.BYTES);
    return (high | low) < 0 ? -1 : high * POWERS_OF_TEN[Long.BYTES] + low;
  }

  /** Converts the first {@code count} bytes at once: to pairs, to groups of four, and to one. */
  private static long parseWord(long word, int count) {
    int unusedBits = Long.SIZE - Byte.SIZE * count;
    if (matchNonDigits(word) << unusedBits != 0) {
      return -1;
    }
    long digits = (word ^ ASCII_ZEROS) << unusedBits;
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long groups = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (groups * 10_000 + (groups >>> 32)) & 0xFFFFFFFFL;
  }

  /** Sets exactly the high bit of each byte that is no decimal digit. */
  private static long matchNonDigits(long word) {
    long values = word ^ ASCII_ZEROS;
    return (((values & ~ByteSearch.HIGH_BITS) + 0x7676767676767676L) | values)
        & ByteSearch.HIGH_BITS;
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
