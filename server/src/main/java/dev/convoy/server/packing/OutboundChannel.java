package dev.convoy.server.packing;

import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.packing.RecordPacker;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.message.SourceFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of blocks for one or several {@link OutboundSession}s. It keeps the newest blocks, so
 * that a session can send what another has packed. Confined to the packing thread.
 */
final class OutboundChannel {
  /** Bounds how long a backup that has missed a block gets unpacked records. */
  static final long MAX_PACKER_AGE_NANOS = Duration.ofSeconds(20).toNanos();

  /** A frame can refer to these and add one more. */
  private static final int RETAINED_BLOCK_COUNT = InboundChannel.RETAINED_BLOCK_COUNT - 1;

  private final int id = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
  private final List<RetainedBlock> retainedBlocks = new ArrayList<>();
  private @Nullable RecordPacker packer;
  private long packerStartNanos;
  private long blockCount;

  /** Records of a frame that are to be packed. */
  record Batch(SourceFrame.Span span, RecordDecoder decoder) {}

  private record BatchStart(ShardId shardId, long seqNo) {}

  private record PackedBatch(int index, byte[] bytes) {}

  private record RetainedBlock(Block block, Map<BatchStart, PackedBatch> batches, long heapBytes) {}

  /** Returns whether the newest block begins a model, so that another session can join cheaply. */
  boolean hasJustRestarted() {
    return !retainedBlocks.isEmpty() && retainedBlocks.getLast().block.isFirst();
  }

  long getBlockCount() {
    return blockCount;
  }

  /** Returns the blocks from {@code number} on, or null if one of them is no longer retained. */
  @Nullable List<Block> listBlocksFrom(long number) {
    long skippedCount = number - (blockCount - retainedBlocks.size());
    return skippedCount < 0
        ? null
        : retainedBlocks.stream().skip(skippedCount).map(RetainedBlock::block).toList();
  }

  /**
   * Adds a reference for each part of {@code span} that a block from {@code minNumber} on holds.
   * Returns the records after the last such part, or null if there are none.
   */
  SourceFrame.@Nullable Span addReferences(
      SourceFrame frame,
      SourceFrame.Span span,
      long minNumber,
      List<PackedFrame.Reference> references) {
    SourceFrame.Span rest = span;
    int referencedEnd = span.offset();
    RecordCursor cursor = frame.openCursor(span);
    while (cursor.next()) {
      int offset = cursor.recordOffset();
      if (offset == referencedEnd) {
        rest =
            new SourceFrame.Span(span.shardId(), cursor.firstSeqNo(), offset, span.end() - offset);
      }
      PackedFrame.Reference reference =
          offset < referencedEnd
              ? null
              : findReference(
                  new BatchStart(span.shardId(), cursor.firstSeqNo()),
                  frame.bytes(),
                  offset,
                  span.end(),
                  minNumber);
      if (reference != null) {
        references.add(reference);
        referencedEnd = reference.end();
      }
    }
    return referencedEnd == span.end() ? null : rest;
  }

  /** Packs {@code batches} as the next block, and adds a reference for each. */
  Block packBlock(
      SourceFrame frame,
      List<Batch> batches,
      long nowNanos,
      List<PackedFrame.Reference> references) {
    RecordPacker previous = packer;
    RecordPacker current =
        previous == null
            ? new RecordPacker()
            : previous.isFull() || nowNanos - packerStartNanos > MAX_PACKER_AGE_NANOS
                ? previous.createSuccessor()
                : previous;
    boolean isFirst = !current.equals(previous);
    if (isFirst) {
      packerStartNanos = nowNanos;
    }
    // It stays null after a failure, so the next block begins a model.
    packer = null;
    var blockId = new Block.Id(id, blockCount);
    Map<BatchStart, PackedBatch> packedBatches = new HashMap<>();
    long heapBytes = 0;
    for (int index = 0; index < batches.size(); index++) {
      SourceFrame.Span span = batches.get(index).span;
      current.addBatch(frame.openCursor(span), batches.get(index).decoder);
      references.add(new PackedFrame.Reference(span.offset(), span.end(), blockId, index));
      packedBatches.put(
          new BatchStart(span.shardId(), span.firstSeqNo()),
          new PackedBatch(index, Arrays.copyOfRange(frame.bytes(), span.offset(), span.end())));
      heapBytes += span.length();
    }
    var block = new Block(blockId, isFirst, batches.size(), current.finishBlock());
    packer = current;
    blockCount++;
    retainedBlocks.add(new RetainedBlock(block, packedBatches, heapBytes + block.bytes().length));
    if (retainedBlocks.size() > RETAINED_BLOCK_COUNT) {
      retainedBlocks.removeFirst();
    }
    return block;
  }

  long getHeapBytes() {
    return (packer == null ? 0 : packer.getHeapBytes())
        + retainedBlocks.stream().mapToLong(RetainedBlock::heapBytes).sum();
  }

  /** The bytes are compared, because a rebuilt copy can have other records at the same position. */
  private PackedFrame.@Nullable Reference findReference(
      BatchStart start, byte[] frame, int offset, int limit, long minNumber) {
    for (RetainedBlock retained : retainedBlocks) {
      PackedBatch batch = retained.batches.get(start);
      if (batch != null && retained.block.id().number() >= minNumber) {
        int end = Math.min(limit, offset + batch.bytes.length);
        if (Arrays.equals(frame, offset, end, batch.bytes, 0, batch.bytes.length)) {
          return new PackedFrame.Reference(offset, end, retained.block.id(), batch.index);
        }
      }
    }
    return null;
  }
}
