package dev.convoy.protocol.replication;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Idle copies that depend on the same sessions for their freshness, and so share one value. */
final class IdleGroup {
  /** The source's {@link ReceiverSession}, or the set of the other voters' sessions. */
  final Object key;

  final SequencedSet<ShardCopy> copies = new LinkedHashSet<>();

  private volatile long freshAtNanos;

  IdleGroup(Object key, long freshAtNanos) {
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
