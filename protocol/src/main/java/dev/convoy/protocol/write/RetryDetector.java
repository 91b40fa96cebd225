package dev.convoy.protocol.write;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a coordinator's retry from storing its events twice.
 *
 * <p>Every record carries its request id, so the log is the only table: a first attempt costs no
 * lookup, and a retry scans from a position that the coordinator saw before its first attempt.
 * Calls are serialized with validation, except for {@link #skipAppliedRecords}.
 */
public final class RetryDetector {
  private static final long MAX_SCANNED_OPERATIONS = 20_000_000;
  private static final int MAX_REMEMBERED_RETRIES = 10_000;

  private final Log log;
  private final long epoch;
  private final Deque<RecordBatch> unappliedRecords = new ArrayDeque<>(1);
  private final SequencedSet<RequestId> retriedRequests;

  /** The primary's log. The first two methods are thread-safe. */
  public interface Log {
    long getAppliedEnd();

    /** Returns at least one applied record, or null if none starts at {@code fromSeqNo}. */
    @Nullable HistorySlice readHistory(long fromSeqNo) throws IOException;

    /** Returns the epoch in which an applied or prepared operation was logged. */
    long getEpoch(long seqNo) throws IOException;
  }

  /**
   * Creates the detector of one writable period.
   *
   * @param retriedRequests shared with the copy's earlier periods, because writes resume in the
   *     same term after an aborted handover, when a delayed first attempt is still admissible
   */
  public RetryDetector(Log log, long epoch, SequencedSet<RequestId> retriedRequests) {
    this.log = log;
    this.epoch = epoch;
    this.retriedRequests = retriedRequests;
  }

  public void addPreparedRecord(RecordBatch record) {
    removeAppliedRecords();
    unappliedRecords.add(record);
  }

  public void removeAppliedRecords() {
    long appliedEnd = log.getAppliedEnd();
    while (!unappliedRecords.isEmpty() && unappliedRecords.getFirst().end() <= appliedEnd) {
      unappliedRecords.removeFirst();
    }
  }

  /** Returns whether {@code write} is a delayed first attempt whose retry has already arrived. */
  public boolean isOvertakenByRetry(ShardWrite write) {
    return write.retryFromSeqNo() == ShardWrite.FIRST_ATTEMPT
        && !retriedRequests.isEmpty()
        && retriedRequests.contains(write.requestId());
  }

  /**
   * Returns {@code write} with its retry position at the first record of its request id, or else at
   * the applied end. The scan can be long, so callers run it while other writes are validated.
   */
  public ShardWrite skipAppliedRecords(ShardWrite write) throws IOException {
    long position = write.retryFromSeqNo();
    if (position == ShardWrite.FIRST_ATTEMPT) {
      return write;
    }
    long end = log.getAppliedEnd();
    RecordBatch found =
        scanLog(position, end, cursor -> cursor.requestId().equals(write.requestId()));
    long retryFromSeqNo = found == null ? Math.max(position, end) : found.firstSeqNo();
    return new ShardWrite(
        write.shardId(),
        write.term(),
        write.requestId(),
        retryFromSeqNo,
        write.checkRound(),
        write.lease(),
        write.items());
  }

  /** Returns the record that an earlier attempt of {@code write} logged, or null if none did. */
  public @Nullable RecordBatch findOriginal(ShardWrite write) throws IOException {
    if (write.retryFromSeqNo() == ShardWrite.FIRST_ATTEMPT) {
      return null;
    }
    if (retriedRequests.add(write.requestId()) && retriedRequests.size() > MAX_REMEMBERED_RETRIES) {
      retriedRequests.removeFirst();
    }
    // Another cluster's records can have the same request id.
    RecordFilter isOriginal =
        cursor ->
            cursor.requestId().equals(write.requestId())
                && log.getEpoch(cursor.firstSeqNo()) == epoch;
    RecordBatch original = scanLog(write.retryFromSeqNo(), log.getAppliedEnd(), isOriginal);
    for (Iterator<RecordBatch> records = unappliedRecords.iterator();
        original == null && records.hasNext(); ) {
      original = findRecord(records.next(), isOriginal);
    }
    return original;
  }

  private @Nullable RecordBatch scanLog(long fromSeqNo, long end, RecordFilter filter)
      throws IOException {
    RecordBatch found = null;
    for (long position = fromSeqNo; found == null && position < end; ) {
      HistorySlice slice =
          end - position <= MAX_SCANNED_OPERATIONS ? log.readHistory(position) : null;
      if (slice == null) {
        throw ConvoyException.shardUnavailable(
            "the log cannot be searched from seqNo %d to %d for an earlier attempt"
                .formatted(position, end));
      }
      found = findRecord(slice.batch(), filter);
      position = slice.batch().end();
    }
    return found;
  }

  private static @Nullable RecordBatch findRecord(RecordBatch batch, RecordFilter filter)
      throws IOException {
    for (RecordCursor cursor = batch.openCursor(); cursor.next(); ) {
      if (filter.matches(cursor)) {
        return cursor.copyRecord();
      }
    }
    return null;
  }

  private interface RecordFilter {
    boolean matches(RecordCursor record) throws IOException;
  }
}
