package dev.convoy.index.packing;

import static dev.convoy.index.packing.FrequencyTable.PRECISION_BITS;

import dev.convoy.index.document.BitWriter;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import org.apache.lucene.util.BitUtil;

/**
 * Writes the streams of a block: symbols, coded with range asymmetric numeral systems (rANS),
 * incompressible bits, record headers and other bytes. Reusable.
 */
final class SymbolWriter {
  /** The coder's state is at least this, and below 2^32 times this. */
  static final long MIN_STATE = 1L << 20;

  /** A number below this is its own symbol. */
  static final int DIRECT_NUMBER_COUNT = 64;

  /** A larger number's symbol is this, plus twice its count of low bits, plus its two high bits. */
  static final int NUMBER_SYMBOL_BASE = 52;

  /** The symbols of the numbers below 2^31. */
  static final int NUMBER_SYMBOL_COUNT = NUMBER_SYMBOL_BASE + 2 * Integer.SIZE - 2;

  final BitWriter bits = new BitWriter();
  final ByteWriter headers = new ByteWriter(256);
  final ByteWriter bytes = new ByteWriter(256);

  /** The range of each symbol. rANS codes them last to first. */
  private int[] ranges = new int[1024];

  private int rangeCount;

  void writeSymbol(FrequencyTable table, int symbol) {
    if (rangeCount == ranges.length) {
      ranges = Arrays.copyOf(ranges, 2 * rangeCount);
    }
    ranges[rangeCount++] = table.countSymbol(symbol);
  }

  void writeNumber(FrequencyTable table, int number) {
    if (number < DIRECT_NUMBER_COUNT) {
      writeSymbol(table, number);
    } else {
      int lowBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(number) - 2;
      writeSymbol(table, NUMBER_SYMBOL_BASE + 2 * lowBitCount + (number >>> lowBitCount));
      bits.writeBits(number & ((1 << lowBitCount) - 1), lowBitCount);
    }
  }

  long getHeapBytes() {
    return (long) Integer.BYTES * ranges.length + bytes.array().length;
  }

  byte[] finishBlock() {
    long state = MIN_STATE;
    // A symbol emits at most one word, so the words overwrite only ranges that are coded.
    int firstWord = rangeCount;
    for (int index = rangeCount - 1; index >= 0; index--) {
      int range = ranges[index];
      long frequency = FrequencyTable.getFrequency(range);
      if (state >= frequency * (MIN_STATE << (Integer.SIZE - PRECISION_BITS))) {
        ranges[--firstWord] = (int) state;
        state >>>= Integer.SIZE;
      }
      state +=
          state / frequency * ((1 << PRECISION_BITS) - frequency) + FrequencyTable.getStart(range);
    }
    int bitStreamBytes = (int) Math.ceilDiv(bits.getBitCount(), Byte.SIZE);
    var block = new ByteWriter(bytes.length() + headers.length() + bitStreamBytes + 32);
    CompressedBlock.writeTo(block, headers.array(), headers.length());
    CompressedBlock.writeTo(block, bytes.array(), bytes.length());
    block.writeVarLong(bitStreamBytes);
    bits.copyTo(block);
    block.writeVarLong(state);
    int offset = block.length();
    byte[] result = Arrays.copyOf(block.array(), offset + Integer.BYTES * (rangeCount - firstWord));
    for (int index = firstWord; index < rangeCount; index++, offset += Integer.BYTES) {
      BitUtil.VH_LE_INT.set(result, offset, ranges[index]);
    }
    headers.truncate(0);
    bytes.truncate(0);
    bits.truncate(0);
    rangeCount = 0;
    return result;
  }
}
