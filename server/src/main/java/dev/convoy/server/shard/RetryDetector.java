package dev.convoy.server.shard;

import dev.convoy.index.ShardIndex;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import dev.convoy.server.copy.ShardWrite;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a coordinator's retry from storing its events twice.
 *
 * <p>Every record carries its request id, so the log is the only table: a first attempt costs no
 * lookup, and a retry scans from a position that the coordinator saw before its first attempt.
 */
final class RetryDetector {
  private static final int READ_BYTES = 1 << 20;
  private static final long MAX_SCANNED_OPERATIONS = 20_000_000;
  private static final int MAX_REMEMBERED_RETRIES = 10_000;

  private final ShardIndex index;
  private final Deque<RecordBatch> unappliedRecords = new ArrayDeque<>(1);
  private final SequencedSet<RequestId> retriedRequests;

  /**
   * Creates the detector of one writer.
   *
   * @param retriedRequests shared with the copy's earlier writers, because writes resume in the
   *     same term after an aborted handover, when a delayed first attempt is still admissible
   */
  RetryDetector(ShardIndex index, SequencedSet<RequestId> retriedRequests) {
    this.index = index;
    this.retriedRequests = retriedRequests;
  }

  void addPreparedRecord(RecordBatch record) {
    removeAppliedRecords();
    unappliedRecords.add(record);
  }

  void removeAppliedRecords() {
    long appliedEnd = index.getAppliedEnd();
    while (!unappliedRecords.isEmpty() && unappliedRecords.getFirst().end() <= appliedEnd) {
      unappliedRecords.removeFirst();
    }
  }

  /** Returns whether {@code write} is a delayed first attempt whose retry has already arrived. */
  boolean isOvertakenByRetry(ShardWrite write) {
    return write.retryFromSeqNo() == ShardWrite.FIRST_ATTEMPT
        && !retriedRequests.isEmpty()
        && retriedRequests.contains(write.requestId());
  }

  /** Returns the record that an earlier attempt of {@code write} logged, or null if none did. */
  @Nullable RecordBatch findOriginal(ShardWrite write, long epoch) throws IOException {
    long position = write.retryFromSeqNo();
    if (position == ShardWrite.FIRST_ATTEMPT) {
      return null;
    }
    if (retriedRequests.add(write.requestId()) && retriedRequests.size() > MAX_REMEMBERED_RETRIES) {
      retriedRequests.removeFirst();
    }
    while (position < index.getAppliedEnd()) {
      boolean inRange = index.getAppliedEnd() - position <= MAX_SCANNED_OPERATIONS;
      HistorySlice slice = inRange ? index.readHistory(position, READ_BYTES) : null;
      if (slice == null) {
        throw ConvoyException.shardUnavailable(
            "the primary changed, and it is unknown whether the write was stored");
      }
      RecordBatch original = findRecord(slice.batch(), write.requestId(), epoch);
      if (original != null) {
        return original;
      }
      position = slice.batch().end();
    }
    return unappliedRecords.stream()
        .filter(record -> findRecord(record, write.requestId(), epoch) != null)
        .findFirst()
        .orElse(null);
  }

  private static @Nullable RecordBatch findRecord(
      RecordBatch batch, RequestId requestId, long epoch) {
    for (RecordCursor cursor = batch.openCursor(); cursor.next(); ) {
      if (cursor.epoch() == epoch && cursor.requestId().equals(requestId)) {
        return cursor.copyRecord();
      }
    }
    return null;
  }
}
