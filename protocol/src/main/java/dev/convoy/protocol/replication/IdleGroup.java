package dev.convoy.protocol.replication;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Idle copies that depend on the same sessions for their freshness, and so share one value. */
final class IdleGroup {
  /** The sessions on which a group's freshness depends. */
  sealed interface Key {}

  /** The key of subscribers. */
  record Source(ReceiverSession session) implements Key {}

  /** The key of a leader's primaries: the sessions of their other voters that are subscribed. */
  record VoterSessions(Set<SourceSession> sessions, int voterCount) implements Key {}

  /** The key of the copies that have their final log. They depend on the node's state alone. */
  record Frozen() implements Key {}

  /** The key of a follower's copies of deleted indices, which are never fresh. */
  record Detached() implements Key {}

  /** The members' log entries, and the end of each member that had not flushed up to it. */
  private record LogEnds(byte[] entries, Map<ShardCopy, Long> unflushedEnds) {}

  final Key key;

  private final SequencedSet<ShardCopy> copies = new LinkedHashSet<>();

  /** An idle copy's log does not change, so this holds until a member is added or removed. */
  private @Nullable LogEnds logEnds;

  /** One instance per group, so that readers can tell which copies share it. */
  final LongSupplier freshness = this::getFreshAtNanos;

  private volatile long freshAtNanos;

  IdleGroup(Key key, long freshAtNanos) {
    this.key = key;
    this.freshAtNanos = freshAtNanos;
  }

  void addCopy(ShardCopy copy) {
    copies.add(copy);
    logEnds = null;
  }

  void removeCopy(ShardCopy copy) {
    copies.remove(copy);
    logEnds = null;
  }

  boolean isEmpty() {
    return copies.isEmpty();
  }

  ShardCopy getFirstCopy() {
    return copies.getFirst();
  }

  /**
   * Logs the end of each member, which is also its checkpoint, because its window is empty. Returns
   * the ends that members may have yet to flush.
   */
  Map<ShardCopy, Long> writeLogEnds(LogWriter writer) {
    if (logEnds != null) {
      writer.repeatEntries(logEnds.entries);
    } else {
      Map<ShardCopy, Long> unflushedEnds = new LinkedHashMap<>();
      int frameLength = writer.getFrameLength();
      for (ShardCopy copy : copies) {
        copy.log.writeEnd();
        if (copy.host.getFlushedEnd() < copy.log.getEnd()) {
          unflushedEnds.put(copy, copy.log.getEnd());
        }
      }
      logEnds = new LogEnds(writer.copyEntriesFrom(frameLength), unflushedEnds);
    }
    return logEnds.unflushedEnds;
  }

  /** Returns a time such that every member has applied all writes acknowledged before it. */
  long getFreshAtNanos() {
    return freshAtNanos;
  }

  void recordFreshness(long atNanos) {
    freshAtNanos = Math.max(freshAtNanos, atNanos);
  }
}
