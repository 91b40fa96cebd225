package dev.convoy.protocol.replication;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;

/** Idle copies that depend on the same sessions for their freshness, and so share one value. */
final class IdleGroup {
  /** The sessions on which a group's freshness depends. */
  sealed interface Key {}

  /** The key of subscribers. */
  record Source(ReceiverSession session) implements Key {}

  /** The key of a leader's primaries: the sessions of their other voters. */
  record VoterSessions(Set<SourceSession> sessions) implements Key {}

  /** The key of the copies that have their final log. They depend on the node's state alone. */
  record Frozen() implements Key {}

  /** The key of a follower's copies of deleted indices, which are never fresh. */
  record Detached() implements Key {}

  final Key key;

  final SequencedSet<ShardCopy> copies = new LinkedHashSet<>();

  /** One instance per group, so that readers can tell which copies share it. */
  final LongSupplier freshness = this::getFreshAtNanos;

  private volatile long freshAtNanos;

  IdleGroup(Key key, long freshAtNanos) {
    this.key = key;
    this.freshAtNanos = freshAtNanos;
  }

  /** Returns a time such that every member has applied all writes acknowledged before it. */
  long getFreshAtNanos() {
    return freshAtNanos;
  }

  void recordFreshness(long atNanos) {
    freshAtNanos = Math.max(freshAtNanos, atNanos);
  }
}
