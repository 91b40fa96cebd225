package dev.convoy.index.document;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Derives the template of a value. These heuristics affect the compression ratio only: they are not
 * part of the log format.
 */
public final class TemplateBuilder {
  private static final int MIN_HEX_DIGITS = 4;
  public static final int UUID_LENGTH = 36;

  private final BytesRefBuilder template = new BytesRefBuilder();
  private long timestampSeconds;

  /** Returns a template that matches the value. It is valid until the next call. */
  BytesRef buildTemplate(byte[] text, int start, int end, boolean isDateField) {
    template.clear();
    timestampSeconds = IsoTimestamps.INVALID;
    int offset = start;
    if (isDateField
        && Digits.skipDigits(text, start, end) - start >= Templates.EPOCH_SECONDS_DIGITS) {
      timestampSeconds = Digits.parseDecimal(text, start, Templates.EPOCH_SECONDS_DIGITS);
      appendVariable(Templates.EPOCH_SECONDS, Templates.EPOCH_SECONDS_DIGITS);
      offset += Templates.EPOCH_SECONDS_DIGITS;
    }
    boolean varyingWidth = !isDateField && hasManyWords(text, start, end);
    int uuidEnd = start;
    while (offset < end) {
      if (!isAlphanumeric(text[offset])) {
        template.append(text[offset++]);
        continue;
      }
      long seconds = IsoTimestamps.parseSeconds(text, offset, end);
      if (seconds != IsoTimestamps.INVALID) {
        timestampSeconds = seconds;
        appendVariable(Templates.DATE_TIME, text[offset + IsoTimestamps.SEPARATOR_OFFSET]);
        offset += IsoTimestamps.LENGTH;
      } else {
        uuidEnd = hasUuidHyphens(text, offset, end) ? offset + UUID_LENGTH : uuidEnd;
        offset = appendWord(text, offset, end, offset < uuidEnd, varyingWidth);
      }
    }
    return template.get();
  }

  /** Returns a timestamp of the last value, or {@link IsoTimestamps#INVALID} if it has none. */
  long getTimestampSeconds() {
    return timestampSeconds;
  }

  /** Returns the offset after the run of letters and digits at {@code start}. */
  public static int skipWord(byte[] text, int start, int limit) {
    int end = start;
    while (end < limit && isAlphanumeric(text[end])) {
      end++;
    }
    return end;
  }

  /** Returns the digit for ten if the word is best stored as hex digits, and otherwise 0. */
  public static char findHexLetterA(byte[] text, int start, int end, boolean inUuid) {
    boolean hasLetterAfterDigit = false;
    for (int offset = start + 1; offset < end && !hasLetterAfterDigit; offset++) {
      hasLetterAfterDigit = text[offset] > '9' && Digits.isDigit(text[offset - 1]);
    }
    // A prefix with a number, such as C00042, is valid hex too, but smaller as a decimal.
    if (!inUuid && !(hasLetterAfterDigit && end - start >= MIN_HEX_DIGITS)) {
      return 0;
    }
    if (isHex(text, start, end, 'a')) {
      return 'a';
    }
    return isHex(text, start, end, 'A') ? 'A' : 0;
  }

  /** Appends one run of letters and digits and returns the offset after it. */
  private int appendWord(byte[] text, int start, int limit, boolean inUuid, boolean varyingWidth) {
    int end = skipWord(text, start, limit);
    char letterA = findHexLetterA(text, start, end, inUuid);
    if (letterA != 0) {
      appendRun(letterA == 'a' ? Templates.LOWER_HEX : Templates.UPPER_HEX, end - start);
      return end;
    }
    int offset = start;
    while (offset < end) {
      int digitCount = Digits.skipDigits(text, offset, end) - offset;
      if (digitCount == 0) {
        template.append(text[offset++]);
      } else if (varyingWidth && digitCount <= Templates.MAX_VARYING_DIGITS) {
        appendVariable(Templates.VARYING_DECIMAL, 0);
      } else {
        appendRun(Templates.DECIMAL, digitCount);
      }
      offset += digitCount;
    }
    return end;
  }

  private void appendRun(byte kind, int digitCount) {
    for (int rest = digitCount; rest > 0; rest -= Templates.MAX_RUN_DIGITS) {
      appendVariable(kind, Math.min(rest, Templates.MAX_RUN_DIGITS));
    }
  }

  private void appendVariable(byte kind, int argument) {
    template.append(kind);
    template.append((byte) argument);
  }

  /** With many words, fixed widths would need a template for each combination of widths. */
  private static boolean hasManyWords(byte[] text, int start, int end) {
    int separatorCount = 0;
    for (int offset = start; offset < end && separatorCount < 3; offset++) {
      separatorCount += isAlphanumeric(text[offset]) ? 0 : 1;
    }
    return separatorCount == 3;
  }

  public static boolean hasUuidHyphens(byte[] text, int start, int end) {
    return end - start >= UUID_LENGTH
        && text[start + 8] == '-'
        && text[start + 13] == '-'
        && text[start + 18] == '-'
        && text[start + 23] == '-';
  }

  private static boolean isHex(byte[] text, int start, int end, char letterA) {
    for (int offset = start; offset < end; offset++) {
      if (Digits.parseHex(text, offset, 1, letterA) < 0) {
        return false;
      }
    }
    return true;
  }

  static boolean isAlphanumeric(byte character) {
    int lowerCase = character | 0x20;
    return (lowerCase >= 'a' && lowerCase <= 'z') || Digits.isDigit(character);
  }
}
