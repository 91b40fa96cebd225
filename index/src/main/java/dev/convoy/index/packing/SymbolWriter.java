package dev.convoy.index.packing;

import static dev.convoy.index.packing.FrequencyTable.PRECISION_BITS;

import dev.convoy.index.document.BitWriter;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.model.ByteWriter;
import org.apache.lucene.util.ArrayUtil;

/**
 * Writes the streams of a block: symbols, coded with range asymmetric numeral systems (rANS),
 * incompressible bits, record headers and other bytes. Reusable.
 */
final class SymbolWriter {
  /** The coder's state is at least this, and below 2^16 times this. */
  static final int MIN_STATE = 1 << PRECISION_BITS;

  /** A number below this is its own symbol. */
  static final int DIRECT_NUMBER_COUNT = 16;

  /** A larger number's symbol is this, plus twice its count of low bits, plus its two high bits. */
  static final int NUMBER_SYMBOL_BASE = 8;

  final BitWriter bits = new BitWriter();
  final ByteWriter headers = new ByteWriter(256);
  final ByteWriter bytes = new ByteWriter(256);

  /** The start and frequency of each symbol. rANS codes them last to first. */
  private int[] ranges = new int[1024];

  private int rangeCount;

  void writeSymbol(FrequencyTable table, int symbol) {
    ranges = ArrayUtil.grow(ranges, rangeCount + 1);
    ranges[rangeCount++] = table.getStart(symbol) << Short.SIZE | table.getFrequency(symbol);
    table.countSymbol(symbol);
  }

  /** Writes a {@code number} below 2^28, with a symbol below 64. */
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
    int state = MIN_STATE;
    // A symbol emits at most one word, so the words overwrite only ranges that are coded.
    int firstWord = rangeCount;
    for (int index = rangeCount - 1; index >= 0; index--) {
      int start = ranges[index] >>> Short.SIZE;
      int frequency = ranges[index] & 0xFFFF;
      if (state >>> Short.SIZE >= frequency) {
        ranges[--firstWord] = state;
        state >>>= Short.SIZE;
      }
      state = ((state / frequency) << PRECISION_BITS) + state % frequency + start;
    }
    int bitStreamBytes = (int) Math.ceilDiv(bits.getBitCount(), Byte.SIZE);
    var block = new ByteWriter(bytes.length() + bitStreamBytes + 2 * (rangeCount - firstWord) + 32);
    CompressedBlock.writeTo(block, headers.array(), headers.length());
    CompressedBlock.writeTo(block, bytes.array(), bytes.length());
    block.writeVarLong(bitStreamBytes);
    bits.copyTo(block);
    block.writeVarLong(state);
    for (int index = firstWord; index < rangeCount; index++) {
      block.writeByte(ranges[index]);
      block.writeByte(ranges[index] >>> Byte.SIZE);
    }
    headers.truncate(0);
    bytes.truncate(0);
    bits.truncate(0);
    rangeCount = 0;
    return block.toByteArray();
  }
}
