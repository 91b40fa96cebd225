package dev.convoy.protocol.write;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.WriteResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the answers of one writable period of a primary until they may be sent. Confined to the
 * thread that runs the replication protocol.
 */
public final class AcknowledgementQueue {
  /** Longer than a failover of the backups, because a coordinator's retry must search the log. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(10);

  private final Host host;
  private final Deque<Entry> entries = new ArrayDeque<>(1);
  private long committedEnd;
  private boolean stopped;
  private volatile boolean isStalled;

  /** What the queue needs from its node. */
  public interface Host {
    boolean hasWriteLease();

    void appendRecord(RecordBatch record);

    /** Tells {@code callback} whether a majority has confirmed this primary since the call. */
    void confirmPrimary(Consumer<Boolean> callback);
  }

  /**
   * One validated write.
   *
   * @param record what the write adds to the log, if anything
   * @param answer holds once the log has committed up to its end
   */
  public record Entry(
      @Nullable RecordBatch record,
      ShardWriteResponse.Committed answer,
      Consumer<ShardWriteResponse> responder) {}

  public AcknowledgementQueue(Host host) {
    this.host = host;
  }

  /** Logs the entry's record. Entries must arrive in the order of their validation. */
  public void addEntry(Entry entry) {
    if (stopped) {
      entry.responder.accept(new ShardWriteResponse.Retry(false));
      return;
    }
    if (entry.record != null) {
      host.appendRecord(entry.record);
    }
    entries.add(entry);
    answerCommittedEntries();
  }

  public void acknowledgeUpTo(long newCommittedEnd) {
    committedEnd = newCommittedEnd;
    isStalled = false;
    answerCommittedEntries();
  }

  /**
   * Nothing has committed for {@code delay}. An entry holds its request in memory, so it is
   * answered in the end, although its record stays in the log and may still commit.
   */
  public void onCommitStalled(Duration delay) {
    isStalled = true;
    if (delay.compareTo(ANSWER_TIMEOUT) >= 0) {
      abandonEntries();
    }
  }

  /** Returns whether new writes must wait at their coordinators. Thread-safe. */
  public boolean isStalled() {
    return isStalled;
  }

  public void stop() {
    stopped = true;
    abandonEntries();
  }

  private void answerCommittedEntries() {
    while (!entries.isEmpty() && entries.getFirst().answer.committedEnd() <= committedEnd) {
      Entry entry = entries.removeFirst();
      if (requiresConfirmation(entry)) {
        host.confirmPrimary(isConfirmed -> sendAnswer(entry, isConfirmed && !stopped));
      } else {
        sendAnswer(entry, true);
      }
    }
  }

  private void abandonEntries() {
    while (!entries.isEmpty()) {
      sendAnswer(entries.removeFirst(), false);
    }
  }

  /** The lease is checked after the commit, so no other region can have been promoted before it. */
  private void sendAnswer(Entry entry, boolean isCommitted) {
    entry.responder.accept(
        isCommitted && host.hasWriteLease()
            ? entry.answer
            : new ShardWriteResponse.Retry(entry.record != null));
  }

  /**
   * Without a record, no majority shows that this copy is still the primary. A deposed one would
   * report a no-op, a conflict or a missing document although its successor has changed that.
   */
  private static boolean requiresConfirmation(Entry entry) {
    return entry.record == null
        && entry.answer.results().stream().anyMatch(AcknowledgementQueue::dependsOnDocument);
  }

  private static boolean dependsOnDocument(WriteResult result) {
    return !(result instanceof WriteResult.Failure(ConvoyException error))
        || error.hasCode(ErrorCode.DOCUMENT_MISSING)
        || error.hasCode(ErrorCode.VERSION_CONFLICT);
  }
}
