package dev.convoy.index.document;

import dev.convoy.index.document.SplitSource.TemplatePart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BitUtil;

/**
 * Encodes a value against a template: the value's text with its digit runs replaced by variables.
 *
 * <p>A variable is two bytes, a kind and an argument. Kinds are control characters, which JSON
 * values cannot contain. An operation stores only the variables' bits.
 */
final class Templates {
  /** Argument: the digit count, at most {@link #MAX_RUN_DIGITS}. Likewise for the hex kinds. */
  static final byte DECIMAL = 1;

  static final byte LOWER_HEX = 2;
  static final byte UPPER_HEX = 3;

  /** One to {@link #MAX_VARYING_DIGITS} decimal digits; the operation stores the count. */
  static final byte VARYING_DECIMAL = 4;

  /** An {@link IsoTimestamps} text, relative to the time base. Argument: the separator. */
  static final byte DATE_TIME = 5;

  /** Decimal epoch seconds, relative to the time base. Argument: the digit count. */
  static final byte EPOCH_SECONDS = 6;

  static final int MAX_RUN_DIGITS = 14;
  static final int MAX_VARYING_DIGITS = 8;
  static final int EPOCH_SECONDS_DIGITS = 10;

  /** Longer values are stored inline. */
  static final int MAX_VALUE_BYTES = 4096;

  private static final byte[] UTC_MILLIS = {DATE_TIME, 'T', '.', DECIMAL, 3, 'Z'};
  private static final int COUNT_BITS = 3;
  private static final int DELTA_GROUP_BITS = 5;

  private Templates() {}

  /** Writes the value's variables and returns true, or returns false after a partial write. */
  static boolean encodeValue(
      byte[] template, byte[] text, int start, int end, long timeBase, BitWriter output) {
    int offset = start;
    int index = 0;
    while (index < template.length && offset >= 0) {
      byte symbol = template[index++];
      if (isVariable(symbol)) {
        offset = encodeVariable(symbol, template[index++], text, offset, end, timeBase, output);
      } else if (offset == end || text[offset++] != symbol) {
        return false;
      }
    }
    return offset == end;
  }

  /** Writes at most {@link #MAX_VALUE_BYTES} of text and returns the offset after it. */
  static int decodeValue(byte[] template, BitReader input, long timeBase, byte[] text, int start) {
    int offset = start;
    int index = 0;
    while (index < template.length) {
      byte symbol = template[index++];
      if (isVariable(symbol)) {
        offset = decodeVariable(symbol, template[index++], input, timeBase, text, offset);
      } else {
        text[offset++] = symbol;
      }
    }
    return offset;
  }

  /** Returns whether the template is an ISO 8601 timestamp with milliseconds in UTC. */
  static boolean isUtcMillis(byte[] template) {
    return Arrays.equals(template, UTC_MILLIS);
  }

  /** Decodes a value of such a template to epoch milliseconds. */
  static long readUtcMillis(BitReader input, long timeBase) {
    return (timeBase + readDelta(input)) * 1000 + input.readBits(Digits.getBitWidth(3));
  }

  static int readVaryingDigitCount(BitReader input) {
    return (int) input.readBits(COUNT_BITS) + 1;
  }

  /** Implements {@link SplitSource.Cursor#listTemplateParts}. */
  static List<TemplatePart> listParts(byte[] template) {
    List<TemplatePart> parts = new ArrayList<>();
    for (int index = 0; index < template.length; ) {
      byte symbol = template[index++];
      byte argument = isVariable(symbol) ? template[index++] : symbol;
      TemplatePart.Kind kind =
          switch (symbol) {
            case LOWER_HEX -> TemplatePart.Kind.LOWER_HEX;
            case UPPER_HEX -> TemplatePart.Kind.UPPER_HEX;
            case DATE_TIME -> TemplatePart.Kind.DATE_TIME;
            default -> isVariable(symbol) ? TemplatePart.Kind.DECIMAL : TemplatePart.Kind.CHARACTER;
          };
      parts.add(new TemplatePart(kind, symbol == VARYING_DECIMAL ? 0 : argument));
    }
    return parts;
  }

  /** Implements {@link SplitSource.Cursor#readVariables}. */
  static void decodeVariables(
      byte[] template, BitReader input, long timeBase, long[] values, int[] digitCounts) {
    int count = 0;
    for (int index = 0; index < template.length; ) {
      byte kind = template[index++];
      if (isVariable(kind)) {
        int digitCount = kind == VARYING_DECIMAL ? readVaryingDigitCount(input) : template[index];
        index++;
        digitCounts[count] = digitCount;
        values[count++] =
            switch (kind) {
              case DATE_TIME, EPOCH_SECONDS -> timeBase + readDelta(input);
              case LOWER_HEX, UPPER_HEX -> input.readBits(4 * digitCount);
              default -> input.readBits(Digits.getBitWidth(digitCount));
            };
      }
    }
  }

  /** Passes each variable of a value to {@code output}, which reads from {@code input} too. */
  static void splitVariables(byte[] template, BitReader input, DocumentVariables output) {
    for (int index = 0; index < template.length; ) {
      byte kind = template[index++];
      if (isVariable(kind)) {
        output.addVariable(readWidth(kind, template[index++], input));
      }
    }
  }

  private static int readWidth(byte kind, byte argument, BitReader input) {
    return switch (kind) {
      case DECIMAL -> Digits.getBitWidth(argument);
      case LOWER_HEX, UPPER_HEX -> 4 * argument;
      case VARYING_DECIMAL -> Digits.getBitWidth(readVaryingDigitCount(input));
      default -> DELTA_GROUP_BITS * ((int) input.readBits(COUNT_BITS) + 1);
    };
  }

  static boolean isVariable(byte symbol) {
    return (symbol & 0xE0) == 0;
  }

  /** Returns the offset after the variable's text, or -1 on a mismatch. */
  private static int encodeVariable(
      byte kind, byte argument, byte[] text, int start, int end, long timeBase, BitWriter output) {
    if (kind == DATE_TIME) {
      long seconds = IsoTimestamps.parseSeconds(text, start, end);
      if (seconds == IsoTimestamps.INVALID
          || text[start + IsoTimestamps.SEPARATOR_OFFSET] != argument) {
        return -1;
      }
      writeDelta(seconds - timeBase, output);
      return start + IsoTimestamps.LENGTH;
    }
    int count = argument;
    if (kind == VARYING_DECIMAL) {
      count = Digits.skipDigits(text, start, Math.min(end, start + MAX_VARYING_DIGITS)) - start;
      output.writeBits(Math.max(count - 1, 0), COUNT_BITS);
    }
    if (count == 0 || count > end - start) {
      return -1;
    }
    boolean isHex = kind == LOWER_HEX || kind == UPPER_HEX;
    long value =
        isHex
            ? Digits.parseHex(text, start, count, getLetterA(kind))
            : Digits.parseDecimal(text, start, count);
    if (value < 0) {
      return -1;
    }
    if (kind == EPOCH_SECONDS) {
      writeDelta(value - timeBase, output);
    } else {
      output.writeBits(value, isHex ? 4 * count : Digits.getBitWidth(count));
    }
    return start + count;
  }

  private static int decodeVariable(
      byte kind, byte argument, BitReader input, long timeBase, byte[] text, int start) {
    return switch (kind) {
      case DATE_TIME ->
          IsoTimestamps.formatSeconds(timeBase + readDelta(input), argument, text, start);
      case EPOCH_SECONDS ->
          Digits.formatDecimal(timeBase + readDelta(input), argument, text, start);
      case LOWER_HEX, UPPER_HEX ->
          Digits.formatHex(input.readBits(4 * argument), argument, getLetterA(kind), text, start);
      default -> {
        int count = kind == DECIMAL ? argument : readVaryingDigitCount(input);
        yield Digits.formatDecimal(input.readBits(Digits.getBitWidth(count)), count, text, start);
      }
    };
  }

  static char getLetterA(byte kind) {
    return kind == LOWER_HEX ? 'a' : 'A';
  }

  /** Eight groups hold 40 bits, which cover any difference between the years 0 and 9999. */
  private static void writeDelta(long deltaSeconds, BitWriter output) {
    long zigZag = BitUtil.zigZagEncode(deltaSeconds);
    int groupCount =
        Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(zigZag | 1), DELTA_GROUP_BITS);
    output.writeBits(groupCount - 1, COUNT_BITS);
    output.writeBits(zigZag, groupCount * DELTA_GROUP_BITS);
  }

  private static long readDelta(BitReader input) {
    int groupCount = (int) input.readBits(COUNT_BITS) + 1;
    return BitUtil.zigZagDecode(input.readBits(groupCount * DELTA_GROUP_BITS));
  }
}
