package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Tells, during one Raft term, whether any shard that new documents go to can take them. It needs
 * no commit, because a hung disk can stop Raft too. Only {@link #lacksWritableShard} is
 * thread-safe.
 */
public final class WriteTargets {
  /** The time for a primary to win its election and be sampled. */
  private static final long ELECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The controller checks nothing while it waits for a commit, so the last result expires. */
  private static final long RESULT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Set<String> stalledNodes = new HashSet<>();
  private long primarySeenAtNanos;
  private volatile long checkedAtNanos;
  private volatile boolean noWritableShard;
  private boolean hasWorkingShard = true;

  public WriteTargets(long nowNanos) {
    primarySeenAtNanos = nowNanos;
    checkedAtNanos = nowNanos;
  }

  public void setLogStalled(String node, boolean isStalled) {
    if (isStalled) {
      stalledNodes.add(node);
    } else {
      stalledNodes.remove(node);
    }
  }

  /** Call it with every tick of the controller. */
  public void checkShards(Transaction transaction, long nowNanos) {
    if (hasWritableShard(transaction, /* requiresSample= */ true)) {
      primarySeenAtNanos = nowNanos;
    }
    hasWorkingShard = hasWritableShard(transaction, /* requiresSample= */ false);
    noWritableShard = nowNanos - primarySeenAtNanos > ELECTION_TIMEOUT_NANOS || !hasWorkingShard;
    checkedAtNanos = nowNanos;
  }

  public boolean lacksWritableShard(long nowNanos) {
    return hasResultExpired(nowNanos) || noWritableShard;
  }

  /**
   * Returns false only for dead nodes, and for hung or full disks. A slow election of primaries or
   * a long transaction shows a lack of CPU time, which a failover would make worse.
   *
   * @param awaitsCommit whether a delayed commit keeps the controller from checking again
   */
  public boolean canWrite(boolean awaitsCommit, long nowNanos) {
    return hasWorkingShard && !(awaitsCommit && hasResultExpired(nowNanos));
  }

  private boolean hasResultExpired(long nowNanos) {
    return nowNanos - checkedAtNanos > RESULT_TIMEOUT_NANOS;
  }

  /**
   * Returns true also if there is no index, since a write then creates one. It stops at the first
   * shard that qualifies.
   *
   * @param requiresSample whether the primary must have been sampled in its term, which shows that
   *     it has won its election
   */
  private boolean hasWritableShard(Transaction transaction, boolean requiresSample) {
    ClusterState state = transaction.getState();
    Predicate<IndexInfo> isWritable =
        index ->
            transaction.listShards(index).stream()
                .anyMatch(shard -> isWritable(transaction, shard, requiresSample));
    return state.indices().values().stream().allMatch(ClusterState::isDeleted)
        || state.streams().values().stream().map(transaction::getWriteIndex).anyMatch(isWritable)
        || state.unfrozenIndices().values().stream()
            .filter(index -> index.getStream().isEmpty() && !ClusterState.isDeleted(index))
            .anyMatch(isWritable);
  }

  private boolean isWritable(
      Transaction transaction, ShardPlacement shard, boolean requiresSample) {
    ClusterState state = transaction.getState();
    return canLogRecords(state, shard.getPrimary())
        && hasWorkingMajority(state, shard.getVotersList())
        && (shard.getOutgoingVotersCount() == 0
            || hasWorkingMajority(state, shard.getOutgoingVotersList()))
        && (!requiresSample
            || transaction.getSamples().getSample(shard.getKey()).getTerm() == shard.getTerm());
  }

  private boolean hasWorkingMajority(ClusterState state, List<String> voters) {
    return voters.stream().filter(voter -> canLogRecords(state, voter)).count() > voters.size() / 2;
  }

  private boolean canLogRecords(ClusterState state, String name) {
    NodeInfo node = state.nodes().get(name);
    return node != null
        && node.getAlive()
        && node.getDiskLevel() != NodeInfo.DiskLevel.FULL
        && !stalledNodes.contains(name);
  }
}
