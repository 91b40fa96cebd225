package dev.convoy.server.packing;

import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.packing.RecordPacker;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.message.SourceFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Packs the frames of one session to another cluster.
 *
 * <p>Busy sessions with the same shards share a channel: each packs only the records that arrived
 * since the other's frame, and sends the other's block for the earlier ones. A session needs every
 * block of its channel, so it leaves when it has missed one, or has no use for them. Those blocks
 * can hold other shards, so the frames of a restricted follower must have no spans.
 */
final class OutboundSession {
  /** Sharing adds about 14 bytes to each span on every link, which smaller spans are not worth. */
  static final int MIN_SHARED_SPAN_BYTES = 1400;

  /** The part of each session's shards that the other must have too. */
  private static final double MIN_COMMON_SHARDS = 0.9;

  /** Allows for the first block after a join, part of whose records the receiver already has. */
  private static final long MAX_CREDIT_BYTES = 256 << 10;

  /** A session that catches up has the same shards as the others, but other records. */
  private static final long JOIN_BACKOFF_NANOS = Duration.ofMinutes(1).toNanos();

  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundSession.class);

  final long sessionId;

  /** The frames that the packing thread has yet to send. A later frame must not overtake them. */
  final AtomicInteger queuedFrameCount = new AtomicInteger();

  /** Confined to the protocol loop. The other mutable fields belong to the packing thread. */
  long lastFrameNanos;

  volatile long heapBytes;

  private final Map<ShardId, Long> lastSpanNanosByShard = new HashMap<>();
  private OutboundChannel channel = new OutboundChannel();

  // The receiver has the channel's blocks from firstNumber to below nextNumber.
  private long firstNumber;
  private long nextNumber;

  /** What the blocks of other sessions have saved, less their size. */
  private long creditBytes = MAX_CREDIT_BYTES;

  private long nextJoinNanos;

  OutboundSession(long sessionId, long nowNanos) {
    this.sessionId = sessionId;
    this.nextJoinNanos = nowNanos;
  }

  /**
   * Returns null if {@code frame} is to be sent as it is. {@code peers} may include this session.
   */
  byte @Nullable [] packFrame(
      SourceFrame frame,
      List<OutboundSession> peers,
      Function<ShardId, @Nullable RecordDecoder> findDecoder,
      long nowNanos) {
    frame.spans().forEach(span -> lastSpanNanosByShard.put(span.shardId(), nowNanos));
    lastSpanNanosByShard
        .values()
        .removeIf(nanos -> nowNanos - nanos > OutboundChannel.MAX_PACKER_AGE_NANOS);
    if (nowNanos - nextJoinNanos >= 0
        && frame.bytes().length >= MIN_SHARED_SPAN_BYTES * frame.spans().size()) {
      peers.stream().filter(this::canJoin).findFirst().ifPresent(peer -> useChannel(peer.channel));
    }
    try {
      return encodeFrame(frame, findDecoder, nowNanos);
    } catch (RuntimeException malformed) {
      LOGGER.warn(
          "cannot pack the records of a frame of {} bytes", frame.bytes().length, malformed);
      leaveChannel();
      return null;
    }
  }

  void leaveChannel() {
    useChannel(new OutboundChannel());
    heapBytes = 0;
  }

  private boolean canJoin(OutboundSession peer) {
    if (peer.channel.equals(channel) || !peer.channel.hasJustRestarted()) {
      return false;
    }
    long commonCount =
        lastSpanNanosByShard.keySet().stream()
            .filter(peer.lastSpanNanosByShard::containsKey)
            .count();
    return commonCount
        >= MIN_COMMON_SHARDS
            * Math.max(lastSpanNanosByShard.size(), peer.lastSpanNanosByShard.size());
  }

  /** {@code next} is new, or has just restarted. */
  private void useChannel(OutboundChannel next) {
    channel = next;
    firstNumber = Math.max(0, next.getBlockCount() - 1);
    nextNumber = firstNumber;
    creditBytes = MAX_CREDIT_BYTES;
  }

  private byte @Nullable [] encodeFrame(
      SourceFrame frame, Function<ShardId, @Nullable RecordDecoder> findDecoder, long nowNanos) {
    List<Block> missingBlocks = channel.listBlocksFrom(nextNumber);
    if (missingBlocks == null || creditBytes < 0) {
      leaveChannel();
      nextJoinNanos = nowNanos + JOIN_BACKOFF_NANOS;
      missingBlocks = List.of();
    }
    List<PackedFrame.Reference> references = new ArrayList<>();
    List<OutboundChannel.Batch> batches = new ArrayList<>();
    int remainingBytes = RecordPacker.MAX_BLOCK_BYTES;
    for (SourceFrame.Span span : frame.spans()) {
      SourceFrame.Span rest =
          missingBlocks.isEmpty()
              ? span
              : channel.addReferences(frame, span, firstNumber, references);
      RecordDecoder decoder = findDecoder.apply(span.shardId());
      if (rest != null && decoder != null && rest.length() < remainingBytes) {
        remainingBytes -= rest.length() + 1;
        batches.add(new OutboundChannel.Batch(rest, decoder));
      }
    }
    if (references.isEmpty() && batches.isEmpty()) {
      return null;
    }
    long savedBytes =
        references.stream().mapToLong(reference -> reference.end() - reference.offset()).sum()
            - missingBlocks.stream().mapToLong(block -> block.bytes().length).sum();
    creditBytes = Math.min(MAX_CREDIT_BYTES, creditBytes + savedBytes);
    List<Block> blocks = new ArrayList<>(missingBlocks);
    if (!batches.isEmpty()) {
      blocks.add(channel.packBlock(frame, batches, nowNanos, references));
    }
    nextNumber = channel.getBlockCount();
    heapBytes = channel.getHeapBytes();
    references.sort(Comparator.comparingInt(PackedFrame.Reference::offset));
    return PackedFrame.encode(frame.bytes(), blocks, references);
  }
}
