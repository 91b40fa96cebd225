package dev.convoy.server.shard;

import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.LogReplay;
import dev.convoy.protocol.replication.LogRetention;
import dev.convoy.server.monitor.WriteStage;
import dev.convoy.storage.wal.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** Connects the protocol to the node's {@link WriteAheadLog}. Confined to the protocol loop. */
final class NodeLog implements LogRetention.Host {
  private static final long SEGMENT_BYTES = 32 << 20;
  private static final int TICKS_PER_TRIM = 10;

  private final ShardContext context;
  private final WriteAheadLog log;
  private final Deque<PendingFrame> pendingFrames = new ArrayDeque<>();

  private long tickCount;
  private long frameCount;

  private record PendingFrame(long ticket, int byteCount, long appendedNanos) {}

  NodeLog(ShardContext context, WriteAheadLog log) {
    this.context = context;
    this.log = log;
  }

  /** Call it once the copies are restored. */
  void startRetention() {
    // A restart replays the unflushed part of the log into memory.
    long maxLogBytes =
        Math.clamp(4 * context.budgets.tailFlushBytes, 2 * SEGMENT_BYTES, 32 * SEGMENT_BYTES);
    context.protocol.startRetention(
        new LogRetention(context.protocol.getReplication(), this, SEGMENT_BYTES, maxLogBytes));
  }

  void writeFrame(byte[] frame, long ticket, boolean syncsPosition) {
    context.memory.addQueuedBytes(frame.length);
    long nowNanos = System.nanoTime();
    pendingFrames.add(new PendingFrame(ticket, frame.length, nowNanos));
    log.append(frame, ticket, syncsPosition);
    if (context.commitStore != null) {
      context.commitStore.getPacer().recordLogWrite(frame.length, nowNanos);
    }
    frameCount++;
  }

  long getFrameCount() {
    return frameCount;
  }

  void onDurable(long ticket) {
    while (!pendingFrames.isEmpty() && pendingFrames.getFirst().ticket <= ticket) {
      PendingFrame frame = pendingFrames.removeFirst();
      context.memory.addQueuedBytes(-frame.byteCount);
      context.writeStages.finishStage(WriteStage.FSYNC, frame.appendedNanos);
    }
    context.protocol.getReplication().onDurable(ticket);
  }

  void tick() {
    context.protocol.getRetention().startSegmentIfDue();
    if (++tickCount % TICKS_PER_TRIM == 0) {
      context.protocol.getRetention().deleteObsoleteSegments();
    }
  }

  /** Replays every entry so far in the background. */
  CompletableFuture<?> replayInto(LogReplay replay) {
    context.protocol.getRetention().startSegment();
    return log.replaySealedSegments((_, frame) -> replay.replay(frame));
  }

  @Override
  public void startSegment() {
    log.startSegment();
    context.deletedShards.onSegmentStarted(log.getCurrentSegment());
  }

  @Override
  public long getCurrentSegment() {
    return log.getCurrentSegment();
  }

  @Override
  public void deleteSegmentsBefore(long segment) {
    log.deleteSegmentsBefore(segment);
    context.deletedShards.onSegmentsDeleted(segment);
  }

  @Override
  public void startFlush(ShardId shardId) {
    context.copies.get(shardId).maintenance.startFlush();
  }
}
