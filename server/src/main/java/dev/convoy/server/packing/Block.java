package dev.convoy.server.packing;

import dev.convoy.index.packing.RecordPacker;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;

/**
 * The packed records of one frame of a leader.
 *
 * @param isFirst whether it is the first of its {@link RecordPacker}. Any other block can be read
 *     only after the previous one of its channel.
 */
record Block(Id id, boolean isFirst, int batchCount, byte[] bytes) {
  /**
   * A channel is the sequence of blocks of one or several sessions between clusters. Its id is
   * random.
   */
  record Id(int channelId, long number) {
    static Id readFrom(ByteReader input) {
      return new Id(input.readVarInt(), input.readVarLong());
    }

    void writeTo(ByteWriter output) {
      output.writeVarLong(channelId);
      output.writeVarLong(number);
    }
  }

  static Block readFrom(ByteReader input) {
    return new Block(
        Id.readFrom(input), input.readBoolean(), input.readVarInt(), input.readByteArray());
  }

  void writeTo(ByteWriter output) {
    id.writeTo(output);
    output.writeBoolean(isFirst);
    output.writeVarLong(batchCount);
    output.writeByteArray(bytes);
  }
}
