package dev.convoy.index.document;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HexFormat;

/** Finds the end of one JSON scalar and checks its syntax. */
final class ValueScanner {
  static final byte[] TRUE = "true".getBytes(US_ASCII);
  static final byte[] FALSE = "false".getBytes(US_ASCII);
  static final int MAX_NUMBER_LENGTH = 1000;

  private ValueScanner() {}

  /** Given the offset after an opening quote, returns the offset of the closing one, or -1. */
  static int findStringEnd(byte[] text, int start, int limit) {
    int offset = ByteSearch.findStringDelimiter(text, start, limit);
    while (offset < limit && text[offset] != '"') {
      int length = text[offset] == '\\' ? measureEscape(text, offset, limit) : 0;
      if (length == 0) {
        return -1;
      }
      offset = ByteSearch.findStringDelimiter(text, offset + length, limit);
    }
    return offset < limit ? offset : -1;
  }

  /** Returns the offset after the number or boolean at {@code start}, or -1 if there is none. */
  static int findUnquotedEnd(byte[] text, int start, int limit) {
    if (start < limit && text[start] > '9') {
      byte[] word = text[start] == 't' ? TRUE : FALSE;
      return startsWith(text, start, limit, word) ? start + word.length : -1;
    }
    int integerStart = start < limit && text[start] == '-' ? start + 1 : start;
    int end = skipRequiredDigits(text, integerStart, limit);
    if (end < 0 || (text[integerStart] == '0' && end > integerStart + 1)) {
      return -1;
    }
    if (end < limit && text[end] == '.') {
      end = skipRequiredDigits(text, end + 1, limit);
    }
    if (end > 0 && end + 1 < limit && (text[end] | 0x20) == 'e') {
      boolean signed = text[end + 1] == '+' || text[end + 1] == '-';
      end = skipRequiredDigits(text, end + (signed ? 2 : 1), limit);
    }
    return end - start > MAX_NUMBER_LENGTH ? -1 : end;
  }

  static boolean startsWith(byte[] text, int start, int limit, byte[] prefix) {
    return prefix.length <= limit - start
        && Arrays.equals(text, start, start + prefix.length, prefix, 0, prefix.length);
  }

  private static int skipRequiredDigits(byte[] text, int start, int limit) {
    int end = Digits.skipDigits(text, start, limit);
    return end == start ? -1 : end;
  }

  /** Returns the length of the escape sequence at {@code start}, or 0 if it is invalid. */
  private static int measureEscape(byte[] text, int start, int limit) {
    if (start + 1 < limit && "\"\\/bfnrt".indexOf(text[start + 1]) >= 0) {
      return 2;
    }
    boolean valid = start + 6 <= limit && text[start + 1] == 'u';
    for (int offset = start + 2; valid && offset < start + 6; offset++) {
      valid = HexFormat.isHexDigit(text[offset]);
    }
    return valid ? 6 : 0;
  }
}
