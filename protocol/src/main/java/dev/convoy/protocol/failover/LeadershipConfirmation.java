package dev.convoy.protocol.failover;

import dev.convoy.protocol.replication.CopyStatus;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Tells a Raft leader when a majority of the controllers was last known to be in its term, so that
 * no successor existed. A Raft read index cannot tell this: Ratis skips its check while the commit
 * index is unchanged. Thread-safe.
 */
public final class LeadershipConfirmation {
  private static final long RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final long raftTerm;
  private final Map<String, Long> confirmationsByPeer = new ConcurrentHashMap<>();

  public LeadershipConfirmation(long raftTerm) {
    this.raftTerm = raftTerm;
  }

  /** Records another controller's answer to a heartbeat that was sent at {@code sentAtNanos}. */
  public void recordPeerTerm(String peer, long term, long sentAtNanos) {
    if (term == raftTerm) {
      confirmationsByPeer.merge(peer, sentAtNanos, Math::max);
    }
  }

  /**
   * Returns the latest confirmed time, or {@link CopyStatus#NEVER}.
   *
   * @param members the current controllers, including this one
   */
  public long getConfirmedAtNanos(Set<String> members, long nowNanos) {
    long[] times =
        members.stream()
            .mapToLong(member -> confirmationsByPeer.getOrDefault(member, CopyStatus.NEVER))
            .sorted()
            .toArray();
    int requiredPeerCount = members.size() / 2;
    return requiredPeerCount == 0 ? nowNanos : times[times.length - requiredPeerCount];
  }

  /**
   * Returns whether a majority needs frequent answers from {@code peer}, as those before it lag.
   */
  public boolean needsConfirmationFrom(Set<String> members, String peer, long nowNanos) {
    return members.stream()
            .filter(
                other ->
                    other.compareTo(peer) < 0
                        && confirmationsByPeer.getOrDefault(other, CopyStatus.NEVER)
                            > nowNanos - RECENT_NANOS)
            .count()
        < members.size() / 2;
  }
}
