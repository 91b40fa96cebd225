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
  private long state;

  SymbolReader(byte[] block) {
    this.block = block;
    var input = new ByteReader(block);
    headers = CompressedBlock.readFrom(input);
    bytes = CompressedBlock.readFrom(input);
    bits.reset(block, input.skip(input.readVarInt()));
    state = input.readVarLong();
    wordOffset = input.position();
  }

  int readSymbol(FrequencyTable table) {
    int slot = (int) state & ((1 << PRECISION_BITS) - 1);
    int symbol = table.findSymbol(slot);
    int range = table.countSymbol(symbol);
    state =
        FrequencyTable.getFrequency(range) * (state >>> PRECISION_BITS)
            + (slot - FrequencyTable.getStart(range));
    if (state < SymbolWriter.MIN_STATE) {
      readWord();
    }
    return symbol;
  }

  int readNumber(FrequencyTable table) {
    int symbol = readSymbol(table);
    if (symbol < SymbolWriter.DIRECT_NUMBER_COUNT) {
      return symbol;
    }
    int lowBitCount = (symbol - SymbolWriter.NUMBER_SYMBOL_BASE) / 2 - 1;
    return (2 | (symbol & 1)) << lowBitCount | (int) bits.readBits(lowBitCount);
  }

  private void readWord() {
    int word = (int) BitUtil.VH_LE_INT.get(block, wordOffset);
    state = state << Integer.SIZE | Integer.toUnsignedLong(word);
    wordOffset += Integer.BYTES;
  }
}
