package dev.convoy.index.document;

import org.jspecify.annotations.Nullable;

/**
 * The part of a template that yields one inline term of {@link FieldVisitor}: constant bytes with
 * at most one variable.
 *
 * @param low the term's first eight bytes, with zeros in place of the variable, like {@code high}
 * @param variableKind a kind of {@link Templates}, or 0
 * @param offset the index of the variable's first digit in the term
 */
record InlineTerm(
    long low, long high, byte variableKind, int offset, int digitCount, int bitWidth) {
  static final int MAX_BYTES = 2 * Long.BYTES - 1;

  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;
  private static final long EIGHT_DIGITS = 100_000_000;

  /**
   * Returns null unless the range of {@code template} always yields an inline term.
   *
   * @param isToken whether it must be one token of the standard analyzer, which is in lower case
   */
  static @Nullable InlineTerm parseTemplate(byte[] template, int start, int end, boolean isToken) {
    if (end - start == 2 && template[start] == Templates.VARYING_DECIMAL) {
      return new InlineTerm(0, 0, Templates.VARYING_DECIMAL, 0, 0, 0);
    }
    byte[] bytes = new byte[MAX_BYTES + 1];
    int length = 0;
    byte variableKind = 0;
    int offset = 0;
    int digitCount = 0;
    for (int index = start; index < end && length <= MAX_BYTES; index++) {
      byte symbol = template[index];
      if (!Templates.isVariable(symbol)) {
        if (isToken ? !TemplateBuilder.isAlphanumeric(symbol) : symbol == '\\') {
          return null;
        }
        bytes[length++] = isToken ? (byte) Character.toLowerCase(symbol) : symbol;
        continue;
      }
      digitCount = template[++index];
      boolean isHex = symbol == Templates.LOWER_HEX || symbol == Templates.UPPER_HEX;
      if (variableKind != 0 || !(isHex ? digitCount <= Long.BYTES : symbol == Templates.DECIMAL)) {
        return null;
      }
      variableKind = isHex && isToken ? Templates.LOWER_HEX : symbol;
      offset = length;
      length += digitCount;
    }
    if (length == 0 || length > MAX_BYTES) {
      return null;
    }
    bytes[MAX_BYTES] = (byte) length;
    return new InlineTerm(
        ByteSearch.readWord(bytes, 0),
        ByteSearch.readWord(bytes, Long.BYTES),
        variableKind,
        offset,
        digitCount,
        variableKind == Templates.DECIMAL ? Digits.getBitWidth(digitCount) : 4 * digitCount);
  }

  /** Reads the variable, and stores the term in {@code words} at {@code index} and after it. */
  void decodeTerm(BitReader bits, long[] words, int index) {
    words[index] = low;
    words[index + 1] = high;
    if (variableKind == Templates.DECIMAL) {
      long value = bits.readBits(bitWidth);
      int leadingCount = Math.max(0, digitCount - Long.BYTES);
      if (leadingCount > 0) {
        insertWord(formatDecimal(value / EIGHT_DIGITS, leadingCount), offset, words, index);
        value %= EIGHT_DIGITS;
      }
      insertWord(
          formatDecimal(value, digitCount - leadingCount), offset + leadingCount, words, index);
    } else if (variableKind == Templates.VARYING_DECIMAL) {
      int count = Templates.readVaryingDigitCount(bits);
      words[index] = formatDecimal(bits.readBits(Digits.getBitWidth(count)), count);
      words[index + 1] = (long) count << LENGTH_SHIFT;
    } else if (variableKind != 0) {
      insertWord(formatHex(bits.readBits(bitWidth)), offset, words, index);
    }
  }

  private static void insertWord(long word, int offset, long[] words, int index) {
    if (offset < Long.BYTES) {
      words[index] |= word << (Byte.SIZE * offset);
      // Two shifts, because one shift by 64 would shift by 0.
      words[index + 1] |= (word >>> 1) >>> (Long.SIZE - 1 - Byte.SIZE * offset);
    } else {
      words[index + 1] |= word << (Byte.SIZE * (offset - Long.BYTES));
    }
  }

  /**
   * Returns the last {@code count} of the eight digits of {@code value}, first digit lowest. It
   * divides all lanes of a word at once, by 10,000, 100 and 10.
   */
  private static long formatDecimal(long value, int count) {
    long halves = value / 10_000 | (value % 10_000) << 32;
    long hundreds = ((halves * 10_486) >>> 20) & 0x0000007F0000007FL;
    long pairs = hundreds | (halves - 100 * hundreds) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return (tens | (pairs - 10 * tens) << 8 | Digits.ASCII_ZEROS)
        >>> (Byte.SIZE * (Long.BYTES - count));
  }

  private long formatHex(long value) {
    long nibbles = Long.reverseBytes(Long.expand(value, 0x0F0F0F0F0F0F0F0FL));
    long letters = ((nibbles + 0x0606060606060606L) >>> 4) & 0x0101010101010101L;
    long digits =
        nibbles + Digits.ASCII_ZEROS + letters * (Templates.getLetterA(variableKind) - '0' - 10);
    return digits >>> (Byte.SIZE * (Long.BYTES - digitCount));
  }
}
