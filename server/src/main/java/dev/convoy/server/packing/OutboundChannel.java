package dev.convoy.server.packing;

import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.packing.RecordPacker;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.message.SourceFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Packs the frames of one session to another cluster. */
final class OutboundChannel {
  /** Bounds how long a backup that has missed a block gets unpacked records. */
  static final long MAX_PACKER_AGE_NANOS = Duration.ofSeconds(20).toNanos();

  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundChannel.class);

  final long sessionId;

  /** The frames that the packing thread has yet to send. A later frame must not overtake them. */
  final AtomicInteger queuedFrameCount = new AtomicInteger();

  /** Confined to the protocol loop. The other mutable fields belong to the packing thread. */
  long lastFrameNanos;

  volatile long heapBytes;

  private final int id = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
  private @Nullable RecordPacker packer;
  private long packerStartNanos;
  private long blockCount;

  OutboundChannel(long sessionId) {
    this.sessionId = sessionId;
  }

  /** Returns null if {@code frame} is to be sent as it is. */
  byte @Nullable [] packFrame(
      SourceFrame frame, Function<ShardId, @Nullable RecordDecoder> findDecoder, long nowNanos) {
    Map<SourceFrame.Span, RecordDecoder> decoders = new LinkedHashMap<>();
    int remainingBytes = RecordPacker.MAX_BLOCK_BYTES;
    for (SourceFrame.Span span : frame.spans()) {
      RecordDecoder decoder = findDecoder.apply(span.shardId());
      if (decoder != null && span.length() < remainingBytes) {
        remainingBytes -= span.length() + 1;
        decoders.put(span, decoder);
      }
    }
    try {
      return decoders.isEmpty() ? null : packSpans(frame, decoders, nowNanos);
    } catch (RuntimeException malformed) {
      LOGGER.warn(
          "cannot pack the records of a frame of {} bytes", frame.bytes().length, malformed);
      discardPacker();
      return null;
    }
  }

  void discardPacker() {
    packer = null;
    heapBytes = 0;
  }

  private byte[] packSpans(
      SourceFrame frame, Map<SourceFrame.Span, RecordDecoder> decoders, long nowNanos) {
    RecordPacker previous = packer;
    if (packer == null || packer.isFull() || nowNanos - packerStartNanos > MAX_PACKER_AGE_NANOS) {
      packer = packer == null ? new RecordPacker() : packer.createSuccessor();
      packerStartNanos = nowNanos;
    }
    var blockId = new Block.Id(id, blockCount++);
    List<PackedFrame.Reference> references = new ArrayList<>();
    for (var entry : decoders.entrySet()) {
      SourceFrame.Span span = entry.getKey();
      packer.addBatch(frame.openCursor(span), entry.getValue());
      references.add(
          new PackedFrame.Reference(span.offset(), span.end(), blockId, references.size()));
    }
    var block =
        new Block(blockId, !packer.equals(previous), references.size(), packer.finishBlock());
    heapBytes = packer.getHeapBytes();
    return PackedFrame.encode(frame.bytes(), List.of(block), references);
  }
}
