package dev.convoy.server.runtime;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The period from a leader cluster's silence until this cluster has taken its writes over.
 * Deferrable work waits meanwhile: on saturated cores it would leave the promotion and the shards'
 * elections a few percent of the time. See journal/takeover-under-load.md. Thread-safe.
 */
public final class PendingTakeover {
  /** A follower hears from its leader several times a second. */
  static final Duration MIN_SILENCE = Duration.ofSeconds(3);

  /** After a longer silence this cluster is cut off, and no takeover is coming. */
  static final Duration MAX_SILENCE = Duration.ofSeconds(60);

  /** The time after the promotion in which the shards elect their primaries. */
  static final Duration ELECTION_DURATION = Duration.ofSeconds(20);

  private final Supplier<ClusterInfo> getCluster;
  private final LongSupplier getCatalogFreshAtNanos;
  private volatile long electionEndNanos;

  public PendingTakeover(
      Supplier<ClusterInfo> getCluster, LongSupplier getCatalogFreshAtNanos, long nowNanos) {
    this.getCluster = getCluster;
    this.getCatalogFreshAtNanos = getCatalogFreshAtNanos;
    electionEndNanos = nowNanos;
  }

  public boolean defersWork(long nowNanos) {
    ClusterInfo cluster = getCluster.get();
    if (Leadership.isLeader(cluster)) {
      return nowNanos - electionEndNanos < 0;
    }
    long freshAtNanos = getCatalogFreshAtNanos.getAsLong();
    boolean isPending =
        freshAtNanos < nowNanos - MIN_SILENCE.toNanos()
            && freshAtNanos > nowNanos - MAX_SILENCE.toNanos()
            && Leadership.hasGroup(cluster);
    if (isPending) {
      electionEndNanos = nowNanos + ELECTION_DURATION.toNanos();
    }
    return isPending;
  }
}
