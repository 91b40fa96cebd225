package dev.convoy.protocol.failover;

import dev.convoy.protocol.replication.CopyStatus;
import java.util.Collection;
import java.util.TreeMap;

/**
 * Times for which a Raft leader has vouched. Each counts once the node's state has reached its
 * version. Only {@link #getReachedNanos} is thread-safe.
 */
final class VersionedTimes {
  private static final int MAX_PENDING_VERSIONS = 64;

  private final TreeMap<Long, Long> pendingNanosByVersion = new TreeMap<>();
  private volatile long reachedNanos = CopyStatus.NEVER;

  /** Returns the latest time that counts, or {@link CopyStatus#NEVER}. */
  long getReachedNanos() {
    return reachedNanos;
  }

  void addTime(long version, long nanos) {
    pendingNanosByVersion.merge(version, nanos, Math::max);
    if (pendingNanosByVersion.size() > MAX_PENDING_VERSIONS) {
      pendingNanosByVersion.pollLastEntry();
    }
  }

  void clear() {
    pendingNanosByVersion.clear();
    reachedNanos = CopyStatus.NEVER;
  }

  /** Counts the times up to {@code lastVersion}, and discards those before {@code firstVersion}. */
  void applyVersions(long firstVersion, long lastVersion) {
    pendingNanosByVersion.headMap(firstVersion).clear();
    Collection<Long> reached = pendingNanosByVersion.headMap(lastVersion, true).values();
    long newestNanos = reached.stream().reduce(reachedNanos, Math::max);
    reachedNanos = newestNanos;
    reached.clear();
  }
}
