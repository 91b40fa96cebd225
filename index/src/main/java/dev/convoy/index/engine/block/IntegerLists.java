package dev.convoy.index.engine.block;

import dev.convoy.index.document.BitReader;
import dev.convoy.index.document.BitWriter;
import dev.convoy.index.rows.IntegerColumn;
import dev.convoy.index.rows.IntegerColumnReader;
import dev.convoy.index.rows.IntegerColumnWriter;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;

/** Stores short lists of integers in the encodings of row blocks, padded to whole bytes. */
public final class IntegerLists {
  private IntegerLists() {}

  /** The reader must know the length of {@code values}. */
  public static void writeList(long[] values, ByteWriter output) {
    var bits = new BitWriter();
    var writer = new IntegerColumnWriter();
    writer.writeColumn(writer.prepareColumn(values), bits);
    writeBits(bits, output);
  }

  /** Like {@link #writeList}, in the encoding that is fastest to decode. */
  static void writePackedList(long[] values, ByteWriter output) {
    var bits = new BitWriter();
    IntegerColumnWriter.writePacked(values, bits);
    writeBits(bits, output);
  }

  private static void writeBits(BitWriter bits, ByteWriter output) {
    output.writeVarLong(Math.ceilDiv(bits.getBitCount(), Byte.SIZE));
    bits.copyTo(output);
  }

  /** Returns a thread-safe view of {@code input}'s array, without decoding the values. */
  public static IntegerColumn readList(ByteReader input, int count) {
    var bits = new BitReader();
    bits.reset(input.array(), input.skip(input.readVarInt()));
    return new IntegerColumnReader(bits).readColumn(count);
  }
}
