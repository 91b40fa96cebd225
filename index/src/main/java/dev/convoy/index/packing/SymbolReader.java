package dev.convoy.index.packing;

import static dev.convoy.index.packing.FrequencyTable.PRECISION_BITS;

import dev.convoy.index.document.BitReader;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.model.ByteReader;
import org.apache.lucene.util.BitUtil;

/** Reads one block of a {@link SymbolWriter}. */
final class SymbolReader {
  final BitReader bits = new BitReader();
  final ByteReader headers;
  final ByteReader bytes;

  private final byte[] block;
  private int wordOffset;
  private int state;

  SymbolReader(byte[] block) {
    this.block = block;
    var input = new ByteReader(block);
    headers = CompressedBlock.readFrom(input);
    bytes = CompressedBlock.readFrom(input);
    bits.reset(block, input.skip(input.readVarInt()));
    state = input.readVarInt();
    wordOffset = input.position();
  }

  int readSymbol(FrequencyTable table) {
    int slot = state & ((1 << PRECISION_BITS) - 1);
    int symbol = table.findSymbol(slot);
    state = table.getFrequency(symbol) * (state >>> PRECISION_BITS) + slot - table.getStart(symbol);
    if (state < SymbolWriter.MIN_STATE) {
      state = state << Short.SIZE | ((short) BitUtil.VH_LE_SHORT.get(block, wordOffset) & 0xFFFF);
      wordOffset += Short.BYTES;
    }
    table.countSymbol(symbol);
    return symbol;
  }

  int readNumber(FrequencyTable table) {
    return completeNumber(readSymbol(table));
  }

  /** Returns the number that begins with {@code symbol}. */
  int completeNumber(int symbol) {
    if (symbol < SymbolWriter.DIRECT_NUMBER_COUNT) {
      return symbol;
    }
    int lowBitCount = (symbol - SymbolWriter.NUMBER_SYMBOL_BASE) / 2 - 1;
    return (2 | (symbol & 1)) << lowBitCount | (int) bits.readBits(lowBitCount);
  }
}
