package dev.convoy.index.rows;

import dev.convoy.index.document.Digits;
import dev.convoy.index.document.IsoTimestamps;
import dev.convoy.index.document.TemplateBuilder;
import dev.convoy.model.CorruptDataException;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Converts between a value's text and a template with integers. A variable in a template is a kind,
 * which is a control character, and an argument.
 *
 * <p>The log's templates give each digit run a fixed bit width. These keep a whole number or
 * timestamp in one integer, so that the values of neighboring rows are close to each other.
 */
public final class ValueTemplates {
  public static final int MAX_VARIABLE_COUNT = 16;
  public static final int MAX_VALUE_BYTES = 512;

  /** The whole value is a decimal number. Argument: the digit count of its fraction. */
  static final byte NUMBER = 1;

  /** Argument: the digit count up to which zeros are prepended. */
  static final byte DECIMAL = 2;

  /** Argument: the digit count. */
  static final byte LOWER_HEX = 3;

  static final byte UPPER_HEX = 4;

  /** An {@link IsoTimestamps} text, as epoch milliseconds. Argument: the separator. */
  static final byte TIME_SECONDS = 5;

  /** The same, followed by a point and three digits. */
  static final byte TIME_MILLIS = 6;

  private static final int MAX_HEX_COUNT = 15;
  static final int MILLIS_DIGITS = 3;

  /** Up to here, one division gives the double that is nearest to the text. */
  private static final long MAX_EXACT_DIGITS = 999_999_999_999_999L;

  private ValueTemplates() {}

  /** Derives a template that matches the value. Returns its variable count, or -1 if none fits. */
  public static int buildTemplate(byte[] text, int start, int end, BytesRefBuilder template) {
    template.clear();
    int scale = findScale(text, start, end);
    if (scale >= 0) {
      return appendVariable(template, NUMBER, scale);
    }
    int variableCount = end - start > MAX_VALUE_BYTES ? Integer.MAX_VALUE : 0;
    int uuidEnd = start;
    int offset = start;
    while (offset < end && variableCount <= MAX_VARIABLE_COUNT) {
      int wordEnd = TemplateBuilder.skipWord(text, offset, end);
      if (isVariable(text[offset])) {
        return -1;
      } else if (wordEnd == offset) {
        template.append(text[offset++]);
      } else if (IsoTimestamps.parseSeconds(text, offset, end) != IsoTimestamps.INVALID) {
        byte separator = text[offset + IsoTimestamps.SEPARATOR_OFFSET];
        offset += IsoTimestamps.LENGTH;
        boolean hasMillis = parseMillis(text, offset, end) >= 0;
        offset += hasMillis ? 1 + MILLIS_DIGITS : 0;
        variableCount +=
            appendVariable(template, hasMillis ? TIME_MILLIS : TIME_SECONDS, separator);
      } else {
        if (TemplateBuilder.hasUuidHyphens(text, offset, end)) {
          uuidEnd = offset + TemplateBuilder.UUID_LENGTH;
        }
        variableCount += appendWord(template, text, offset, wordEnd, offset < uuidEnd);
        offset = wordEnd;
      }
    }
    return variableCount <= MAX_VARIABLE_COUNT ? variableCount : -1;
  }

  /** Returns whether {@code template} can spell the value, and then sets {@code variables}. */
  public static boolean parseValue(
      byte[] template, byte[] text, int start, int end, long[] variables) {
    int offset = end - start > MAX_VALUE_BYTES ? -1 : start;
    int variableIndex = 0;
    int index = 0;
    while (index < template.length && offset >= 0) {
      byte symbol = template[index++];
      if (isVariable(symbol)) {
        offset =
            parseVariable(symbol, template[index++], text, offset, end, variables, variableIndex++);
      } else if (offset == end || text[offset++] != symbol) {
        return false;
      }
    }
    return offset == end;
  }

  /**
   * Writes the value whose variables are at {@code valueIndex}, in at most {@link
   * #MAX_VALUE_BYTES}, and returns its length.
   */
  public static int formatValue(
      byte[] template, IntegerColumn[] variables, int valueIndex, byte[] text) {
    int offset = 0;
    int variableIndex = 0;
    int index = 0;
    while (index < template.length) {
      byte symbol = template[index++];
      if (isVariable(symbol)) {
        long value = variables[variableIndex++].getValue(valueIndex);
        offset = formatVariable(symbol, template[index++], value, text, offset);
      } else {
        text[offset++] = symbol;
      }
    }
    return offset;
  }

  /** Returns the value without producing its text, or NaN unless it is a short decimal number. */
  static double decodeNumber(byte[] template, IntegerColumn[] variables, int valueIndex) {
    if (template.length == 0 || template[0] != NUMBER) {
      return Double.NaN;
    }
    long value = variables[0].getValue(valueIndex);
    long digits = value < 0 ? ~value : value;
    double magnitude =
        digits > MAX_EXACT_DIGITS
            ? Double.NaN
            : (double) digits / (double) Digits.getPowerOfTen(template[1]);
    return value < 0 ? -magnitude : magnitude;
  }

  static boolean isVariable(byte symbol) {
    return symbol >= 0 && symbol < ' ';
  }

  /** Returns the number of variables that it appends, as does {@link #appendVariable}. */
  private static int appendWord(
      BytesRefBuilder template, byte[] text, int start, int end, boolean inUuid) {
    char letterA = TemplateBuilder.findHexLetterA(text, start, end, inUuid);
    int variableCount = 0;
    int offset = start;
    while (offset < end) {
      int length = 1;
      if (letterA != 0) {
        length = Math.min(end - offset, MAX_HEX_COUNT);
        variableCount += appendVariable(template, letterA == 'a' ? LOWER_HEX : UPPER_HEX, length);
      } else if (Digits.isDigit(text[offset])) {
        length = countDigits(text, offset, end);
        variableCount += appendVariable(template, DECIMAL, text[offset] == '0' ? length : 1);
      } else {
        template.append(text[offset]);
      }
      offset += length;
    }
    return variableCount;
  }

  private static int appendVariable(BytesRefBuilder template, byte kind, int argument) {
    template.append(kind);
    template.append((byte) argument);
    return 1;
  }

  /** Returns the offset after the variable's text, or -1 on a mismatch. */
  private static int parseVariable(
      byte kind, byte argument, byte[] text, int start, int end, long[] variables, int index) {
    return switch (kind) {
      case NUMBER -> {
        if (findScale(text, start, end) != argument) {
          yield -1;
        }
        long digits = 0;
        for (int offset = start; offset < end; offset++) {
          digits = text[offset] >= '0' ? digits * 10 + text[offset] - '0' : digits;
        }
        // The complement keeps -0 distinct from 0.
        variables[index] = text[start] == '-' ? ~digits : digits;
        yield end;
      }
      case DECIMAL -> {
        int count = countDigits(text, start, end);
        variables[index] = Digits.parseDecimal(text, start, count);
        yield count == argument || (count > argument && text[start] != '0') ? start + count : -1;
      }
      case LOWER_HEX, UPPER_HEX -> {
        variables[index] =
            argument > end - start
                ? -1
                : Digits.parseHex(text, start, argument, kind == LOWER_HEX ? 'a' : 'A');
        yield variables[index] < 0 ? -1 : start + argument;
      }
      default -> {
        long seconds = IsoTimestamps.parseSeconds(text, start, end);
        if (seconds == IsoTimestamps.INVALID
            || text[start + IsoTimestamps.SEPARATOR_OFFSET] != argument) {
          yield -1;
        }
        int offset = start + IsoTimestamps.LENGTH;
        long millis = kind == TIME_MILLIS ? parseMillis(text, offset, end) : 0;
        variables[index] = seconds * 1000 + millis;
        yield millis < 0 ? -1 : offset + (kind == TIME_MILLIS ? 1 + MILLIS_DIGITS : 0);
      }
    };
  }

  private static int formatVariable(byte kind, byte argument, long value, byte[] text, int start) {
    return switch (kind) {
      case NUMBER -> formatNumber(value, argument, text, start);
      case DECIMAL -> formatPadded(value, argument, text, start);
      case LOWER_HEX -> Digits.formatHex(value, argument, 'a', text, start);
      case UPPER_HEX -> Digits.formatHex(value, argument, 'A', text, start);
      case TIME_SECONDS, TIME_MILLIS -> {
        int offset = IsoTimestamps.formatSeconds(Math.floorDiv(value, 1000), argument, text, start);
        if (kind == TIME_SECONDS) {
          yield offset;
        }
        text[offset] = '.';
        yield Digits.formatDecimal(Math.floorMod(value, 1000), MILLIS_DIGITS, text, offset + 1);
      }
      default -> throw new CorruptDataException("a template has the unknown variable kind " + kind);
    };
  }

  private static int formatNumber(long value, int scale, byte[] text, int start) {
    text[start] = '-';
    int end =
        formatPadded(value < 0 ? ~value : value, scale + 1, text, value < 0 ? start + 1 : start);
    if (scale == 0) {
      return end;
    }
    for (int offset = end; offset > end - scale; offset--) {
      text[offset] = text[offset - 1];
    }
    text[end - scale] = '.';
    return end + 1;
  }

  private static int formatPadded(long value, int minCount, byte[] text, int start) {
    int count = minCount;
    while (count < Digits.MAX_DECIMAL_COUNT && value >= Digits.getPowerOfTen(count)) {
      count++;
    }
    return Digits.formatDecimal(value, count, text, start);
  }

  /** Returns the digit count of the fraction, or -1 unless {@link #NUMBER} can spell the value. */
  private static int findScale(byte[] text, int start, int end) {
    int first = start < end && text[start] == '-' ? start + 1 : start;
    if (end - first > Digits.MAX_DECIMAL_COUNT + 1) {
      return -1;
    }
    int point = Digits.skipDigits(text, first, end);
    if (point == first || (text[first] == '0' && point > first + 1)) {
      return -1;
    }
    if (point == end) {
      return end - first <= Digits.MAX_DECIMAL_COUNT ? 0 : -1;
    }
    boolean hasFraction =
        text[point] == '.' && point + 1 < end && Digits.skipDigits(text, point + 1, end) == end;
    return hasFraction ? end - point - 1 : -1;
  }

  private static int countDigits(byte[] text, int start, int end) {
    return Digits.skipDigits(text, start, Math.min(end, start + Digits.MAX_DECIMAL_COUNT)) - start;
  }

  /** Returns the three digits after the point at {@code offset}, or -1. */
  private static long parseMillis(byte[] text, int offset, int end) {
    return end - offset > MILLIS_DIGITS && text[offset] == '.'
        ? Digits.parseDecimal(text, offset + 1, MILLIS_DIGITS)
        : -1;
  }
}
