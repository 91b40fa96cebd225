package dev.convoy.server.shard;

import dev.convoy.storage.wal.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/** Keeps the memory tails within their budget and the write-ahead log short. */
final class FlushScheduler {
  private static final long SEGMENT_BYTES = 32 << 20;

  /** A restart replays the unflushed part of the log into memory. */
  private final long maxLogBytes;

  private static final int TICKS_PER_TRIM = 10;

  private final ShardContext context;
  private final WriteAheadLog log;
  private final Deque<Checkpoint> checkpoints = new ArrayDeque<>();
  private final Deque<PendingFrame> pendingFrames = new ArrayDeque<>();
  private long writtenBytes;
  private long segmentLimit;
  private long lastTicket;
  private long durableTicket;
  private long tickCount;

  /** The frame that starts a segment; see {@link ReplicationNode#writeCheckpoint}. */
  private record Checkpoint(long segment, long offset, long ticket, Map<Long, Long> requiredEnds) {}

  private record PendingFrame(long ticket, int byteCount) {}

  FlushScheduler(ShardContext context, WriteAheadLog log) {
    this.context = context;
    this.log = log;
    maxLogBytes =
        Math.clamp(4 * context.budgets.tailFlushBytes, 2 * SEGMENT_BYTES, 32 * SEGMENT_BYTES);
  }

  void writeFrame(byte[] frame, long ticket) {
    writtenBytes += frame.length;
    lastTicket = ticket;
    context.queuedBytes.addAndGet(frame.length);
    pendingFrames.add(new PendingFrame(ticket, frame.length));
    log.append(frame, ticket);
  }

  void onDurable(long ticket) {
    durableTicket = ticket;
    while (!pendingFrames.isEmpty() && pendingFrames.getFirst().ticket <= ticket) {
      context.queuedBytes.addAndGet(-pendingFrames.removeFirst().byteCount);
    }
  }

  /** Writes the checkpoint of a segment that holds no frame yet. */
  void writeCheckpoint() {
    long offset = writtenBytes;
    Map<Long, Long> requiredEnds = context.getReplication().writeCheckpoint();
    checkpoints.add(new Checkpoint(log.getCurrentSegment(), offset, lastTicket, requiredEnds));
    // A checkpoint repeats the uncommitted records. This keeps repetitions to a third of the log.
    segmentLimit = writtenBytes + Math.max(SEGMENT_BYTES, 2 * (writtenBytes - offset));
  }

  void tick() {
    long nowNanos = System.nanoTime();
    long tailBytes = 0;
    List<HostedCopy> activeCopies =
        context.getReplication().listActiveShards().stream().map(context.copies::get).toList();
    for (HostedCopy copy : activeCopies) {
      copy.maintenance.poll(nowNanos);
      tailBytes += copy.getIndex().getUnflushedBytes();
      if (copy.applier.hasQueuedRecords()) {
        context.scheduleApply(copy);
      }
    }
    context.tailBytes.set(tailBytes);
    if (tailBytes > context.budgets.tailFlushBytes) {
      flushLargestTails(activeCopies, tailBytes - context.budgets.tailFlushBytes);
    }
    if (writtenBytes >= segmentLimit) {
      context.getReplication().flush();
      log.startSegment();
      writeCheckpoint();
    }
    if (++tickCount % TICKS_PER_TRIM == 0) {
      trimLog(activeCopies);
    }
  }

  private void flushLargestTails(List<HostedCopy> activeCopies, long excessBytes) {
    record Tail(HostedCopy copy, long byteCount) {}
    List<Tail> tails =
        activeCopies.stream()
            .map(copy -> new Tail(copy, copy.getIndex().getUnflushedBytes()))
            .sorted(Comparator.comparingLong(Tail::byteCount).reversed())
            .toList();
    long releasedBytes = 0;
    for (int index = 0; index < tails.size() && releasedBytes < excessBytes; index++) {
      tails.get(index).copy.maintenance.startFlush();
      releasedBytes += tails.get(index).byteCount;
    }
  }

  private void trimLog(List<HostedCopy> activeCopies) {
    while (!checkpoints.isEmpty() && checkpoints.getFirst().ticket <= durableTicket) {
      Map<Long, Long> requiredEnds = checkpoints.getFirst().requiredEnds;
      List<HostedCopy> unflushed =
          activeCopies.stream()
              .filter(
                  copy ->
                      copy.getIndex().getFlushedEnd()
                          < requiredEnds.getOrDefault(copy.getCopyId(), 0L))
              .toList();
      if (!unflushed.isEmpty()) {
        if (checkpoints.getLast().offset - checkpoints.getFirst().offset >= maxLogBytes) {
          unflushed.forEach(copy -> copy.maintenance.startFlush());
        }
        return;
      }
      log.deleteSegmentsBefore(checkpoints.removeFirst().segment);
    }
  }
}
