package dev.convoy.server.packing;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.transport.NettyTransport;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** A replication frame in which references to blocks replace records. See docs/formats.md. */
final class PackedFrame {
  /** The frame's bytes from {@code offset} to {@code end} are one batch of a block. */
  record Reference(int offset, int end, Block.Id blockId, int batchIndex) {}

  private PackedFrame() {}

  /** {@code references} are in the order of their offsets. */
  static byte[] encode(byte[] frame, List<Block> blocks, List<Reference> references) {
    var output = new ByteWriter(frame.length);
    output.writeVarLong(computeChecksum(frame));
    output.writeVarLong(blocks.size());
    blocks.forEach(block -> block.writeTo(output));
    output.writeVarLong(references.size());
    Block.Id previousId = null;
    int offset = 0;
    for (Reference reference : references) {
      output.writeVarLong(reference.offset - offset);
      output.writeBytes(frame, offset, reference.offset - offset);
      boolean changesBlock = !reference.blockId.equals(previousId);
      output.writeVarLong(2L * reference.batchIndex + (changesBlock ? 1 : 0));
      if (changesBlock) {
        reference.blockId.writeTo(output);
      }
      previousId = reference.blockId;
      offset = reference.end;
    }
    output.writeBytes(frame, offset, frame.length - offset);
    return output.toByteArray();
  }

  /** Passes the blocks to {@code blockConsumer}, and then returns the original frame. */
  static byte[] decode(
      byte[] packed, Consumer<Block> blockConsumer, Function<Block.Id, List<byte[]>> getBatches) {
    var input = new ByteReader(packed);
    long checksum = input.readVarLong();
    for (int count = input.readCount(); count > 0; count--) {
      blockConsumer.accept(Block.readFrom(input));
    }
    var output = new ByteWriter(2 * packed.length);
    List<byte[]> batches = List.of();
    for (int count = input.readCount(); count > 0; count--) {
      int gapLength = input.readVarInt();
      output.writeBytes(packed, input.skip(gapLength), gapLength);
      int code = input.readVarInt();
      if (code % 2 == 1) {
        batches = getBatches.apply(Block.Id.readFrom(input));
      }
      if (code / 2 >= batches.size() || output.length() > NettyTransport.MAX_PAYLOAD_BYTES) {
        throw new CorruptDataException(
            "cannot insert batch %d of %d at offset %d"
                .formatted(code / 2, batches.size(), output.length()));
      }
      byte[] batch = batches.get(code / 2);
      output.writeBytes(batch, 0, batch.length);
    }
    output.writeBytes(packed, input.position(), input.remaining());
    byte[] frame = output.toByteArray();
    if (computeChecksum(frame) != checksum) {
      throw new CorruptDataException(
          "checksum mismatch in an unpacked frame of " + frame.length + " bytes");
    }
    return frame;
  }

  private static long computeChecksum(byte[] frame) {
    var checksum = new CRC32C();
    checksum.update(frame);
    return checksum.getValue();
  }
}
