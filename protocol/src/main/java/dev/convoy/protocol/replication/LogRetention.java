package dev.convoy.protocol.replication;

import dev.convoy.model.ShardId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/**
 * Decides when the write-ahead log starts and deletes segments.
 *
 * <p>Each segment starts with a checkpoint, which repeats what the copies have not yet given to
 * their indices. The earlier segments can be deleted once it is durable, every copy has flushed the
 * rest, and the records of every failed copy have been saved.
 */
public final class LogRetention {
  /** After a copy was removed, a segment ends at this fraction of its size, to free the space. */
  private static final int EARLY_END_DIVISOR = 32;

  /** An erasure flushes every copy, so requests within this interval share one. */
  private static final long MIN_ERASURE_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  /** Bounds how long the log keeps the records of a deleted index, and truncated ones. */
  private static final long MAX_SEGMENT_AGE_NANOS = Duration.ofHours(1).toNanos();

  private final ReplicationNode replication;
  private final NodeContext node;
  private final Host host;
  private final long segmentBytes;
  private final long maxLogBytes;
  private final Deque<Checkpoint> checkpoints = new ArrayDeque<>();
  private final List<Runnable> erasureRequests = new ArrayList<>();
  private long lastErasureNanos;
  private long lastErasureOffset = -1;
  private long checkpointBytes;
  private long checkpointEndOffset;
  private long removedCopyCount;

  /** The segments of the log, and the flushes that release them. No method blocks. */
  public interface Host {
    /** Directs later frames to a new segment. */
    void startSegment();

    long getCurrentSegment();

    void deleteSegmentsBefore(long segment);

    void startFlush(ShardId shardId);
  }

  /**
   * {@code requiredEnds} has the flushed end that each copy has yet to reach. {@code
   * erasureCallbacks} run when the earlier segments are deleted.
   */
  private record Checkpoint(
      long segment,
      long offset,
      long ticket,
      Map<ShardCopy, Long> requiredEnds,
      List<Runnable> erasureCallbacks) {}

  /**
   * Writes the checkpoint of the current segment, which this boot has started.
   *
   * @param maxLogBytes beyond this, the copies that hold the oldest segment back are flushed
   */
  public LogRetention(ReplicationNode replication, Host host, long segmentBytes, long maxLogBytes) {
    this.replication = replication;
    this.node = replication.node;
    this.host = host;
    this.segmentBytes = segmentBytes;
    this.maxLogBytes = maxLogBytes;
    this.lastErasureNanos = node.host.getNanoTime() - MIN_ERASURE_INTERVAL_NANOS;
    writeCheckpoint();
  }

  public void startSegment() {
    replication.flush();
    host.startSegment();
    writeCheckpoint();
  }

  /** Runs {@code callback} once the log has dropped every record that has been applied so far. */
  public void requestErasure(Runnable callback) {
    erasureRequests.add(callback);
  }

  public void startSegmentIfDue() {
    startErasureIfDue();
    long limit =
        node.removedCopyCount == removedCopyCount ? segmentBytes : segmentBytes / EARLY_END_DIVISOR;
    // This keeps the records that checkpoints repeat to a third of the log.
    if (node.logWriter.getWrittenBytes() - checkpointEndOffset
        >= Math.max(limit, 2 * checkpointBytes)) {
      startSegment();
    }
  }

  public void deleteObsoleteSegments() {
    while (!checkpoints.isEmpty()
        && checkpoints.getFirst().ticket <= node.logWriter.getDurableTicket()
        && !node.damagedShards.isAnySettingAside()) {
      Map<ShardCopy, Long> requiredEnds = checkpoints.getFirst().requiredEnds;
      requiredEnds.entrySet().removeIf(entry -> isReleased(entry.getKey(), entry.getValue()));
      if (!requiredEnds.isEmpty()) {
        if (checkpoints.getLast().offset - checkpoints.getFirst().offset >= maxLogBytes
            || checkpoints.stream().anyMatch(pending -> !pending.erasureCallbacks.isEmpty())) {
          requiredEnds.keySet().forEach(copy -> host.startFlush(copy.shardId));
        }
        return;
      }
      Checkpoint released = checkpoints.removeFirst();
      host.deleteSegmentsBefore(released.segment);
      released.erasureCallbacks.forEach(Runnable::run);
    }
  }

  private void startErasureIfDue() {
    long elapsedNanos = node.host.getNanoTime() - lastErasureNanos;
    if (elapsedNanos >= MAX_SEGMENT_AGE_NANOS
        && node.logWriter.getWrittenBytes() != lastErasureOffset) {
      requestErasure(() -> {});
    }
    if (elapsedNanos >= MIN_ERASURE_INTERVAL_NANOS && !erasureRequests.isEmpty()) {
      startSegment();
      checkpoints.getLast().erasureCallbacks.addAll(erasureRequests);
      erasureRequests.clear();
      lastErasureNanos += elapsedNanos;
      lastErasureOffset = node.logWriter.getWrittenBytes();
    }
  }

  private static boolean isReleased(ShardCopy copy, long requiredEnd) {
    return copy.isClosed() || copy.host.getFlushedEnd() >= requiredEnd;
  }

  private void writeCheckpoint() {
    long offset = node.logWriter.getWrittenBytes();
    Map<ShardCopy, Long> requiredEnds = replication.writeCheckpoint();
    requiredEnds.entrySet().removeIf(entry -> isReleased(entry.getKey(), entry.getValue()));
    checkpoints.add(
        new Checkpoint(
            host.getCurrentSegment(),
            offset,
            node.logWriter.getLastTicket(),
            requiredEnds,
            new ArrayList<>()));
    checkpointEndOffset = node.logWriter.getWrittenBytes();
    checkpointBytes = checkpointEndOffset - offset;
    removedCopyCount = node.removedCopyCount;
  }
}
