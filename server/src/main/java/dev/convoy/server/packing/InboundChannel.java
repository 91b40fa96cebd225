package dev.convoy.server.packing;

import dev.convoy.index.packing.RecordUnpacker;
import dev.convoy.model.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Unpacks the blocks of one channel, and keeps the newest ones for references and for relaying. */
final class InboundChannel {
  /** Part of the format: a reference names one of this many newest blocks. */
  static final int RETAINED_BLOCK_COUNT = 8;

  /** Oldest first. */
  final List<UnpackedBlock> retainedBlocks = new ArrayList<>();

  long lastBlockNanos;
  private @Nullable RecordUnpacker unpacker;

  record UnpackedBlock(Block block, List<byte[]> batches, long heapBytes) {
    UnpackedBlock(Block block, List<byte[]> batches) {
      this(
          block,
          batches,
          block.bytes().length + batches.stream().mapToLong(batch -> batch.length).sum());
    }

    long number() {
      return block.id().number();
    }
  }

  void addBlock(Block block, long nowNanos) {
    lastBlockNanos = nowNanos;
    RecordUnpacker current = block.isFirst() ? new RecordUnpacker() : unpacker;
    // It stays null after a failure.
    unpacker = null;
    if (current == null
        || (!block.isFirst() && block.id().number() != retainedBlocks.getLast().number() + 1)) {
      throw new CorruptDataException("the block before " + block.id() + " is missing");
    }
    retainedBlocks.add(
        new UnpackedBlock(block, current.readBlock(block.bytes(), block.batchCount())));
    unpacker = current;
    if (retainedBlocks.size() > RETAINED_BLOCK_COUNT) {
      retainedBlocks.removeFirst();
    }
  }

  long getHeapBytes() {
    return (unpacker == null ? 0 : unpacker.getHeapBytes())
        + retainedBlocks.stream().mapToLong(UnpackedBlock::heapBytes).sum();
  }

  /** Returns an empty list if the block is not retained. */
  List<byte[]> getBatches(long number) {
    return retainedBlocks.stream()
        .filter(retained -> retained.number() == number)
        .map(UnpackedBlock::batches)
        .findFirst()
        .orElse(List.of());
  }
}
