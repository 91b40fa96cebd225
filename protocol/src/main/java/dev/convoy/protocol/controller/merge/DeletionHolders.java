package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Member;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Keeps a member from mirroring a {@link PendingDeletions merged deletion} while it may hold later
 * writes of the index. Either the deletion waits for the member's tail, or the member gets no
 * catalog until it has reported, which offers the index again.
 */
public final class DeletionHolders {
  /**
   * How long a deletion, and so the writes to its index, wait for a member that does not answer.
   */
  public static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private DeletionHolders() {}

  /** Lets the pending deletions proceed without {@code member}, which must then report again. */
  public static void stopAwaitingTails(Transaction transaction, String member) {
    ClusterState state = transaction.getState();
    if (state.cluster().getCatalog().getPendingIndexCount() == 0) {
      return;
    }
    List<ShardPlacement> waitingShards =
        state.unfrozenIndices().values().stream()
            .filter(IndexInfo::hasPendingDeletion)
            .flatMap(index -> streamShards(transaction, index))
            .filter(
                shard ->
                    shard.getTailSourcesList().stream()
                        .anyMatch(
                            source ->
                                source.getCluster().equals(member)
                                    && isAwaited(state.cluster(), source)))
            .toList();
    for (ShardPlacement shard : waitingShards) {
      ShardPlacement.Builder updated = shard.toBuilder();
      updated.getTailSourcesBuilder(TailSources.findSource(shard, member)).clearTransportAddress();
      transaction.putShard(updated);
    }
    if (!waitingShards.isEmpty()) {
      MemberReports.requestReport(transaction, member);
    }
  }

  /** Returns whether a deletion has taken effect without the report of {@code memberName}. */
  public static boolean mayHoldDeletedIndex(ClusterInfo cluster, String memberName) {
    Member member = Members.getMember(cluster, memberName);
    return member.getReportedRound() < member.getDeletionRound();
  }

  /**
   * Records that {@code member} has deleted the index itself. Its tail precedes that deletion, so
   * no pending deletion waits for it. An index that stays still gets the tail.
   */
  static void recordDeletedSource(Transaction transaction, ShardId shardId, String member) {
    ShardPlacement shard = transaction.getShard(shardId);
    int position = TailSources.findSource(shard, member);
    if (position >= 0) {
      ShardPlacement.Builder updated = shard.toBuilder();
      updated.getTailSourcesBuilder(position).setHasDeletedIndex(true);
      transaction.putShard(updated);
    }
  }

  static boolean awaitsTail(Transaction transaction, IndexInfo index) {
    return streamShards(transaction, index)
        .flatMap(shard -> shard.getTailSourcesList().stream())
        .filter(
            source ->
                !DeferredJoins.isSuccessor(
                    transaction
                        .getState()
                        .indices()
                        .getOrDefault(source.getIndexUuid(), IndexInfo.getDefaultInstance()),
                    index))
        .anyMatch(source -> isAwaited(transaction.getCluster(), source));
  }

  /** Removes {@code index}, for which {@link #awaitsTail} is false. */
  static void removeIndex(Transaction transaction, IndexInfo index) {
    RetainedDeletions.applyMergedDeletion(transaction, index);
    for (String name : transaction.getCluster().getFailover().getUnadoptedClustersList()) {
      Members.updateMember(
          transaction, name, member -> member.setDeletionRound(member.getRequestedRound()));
    }
  }

  /**
   * Returns whether {@code source} is a hidden index, or a member that has listed the shard and has
   * not deleted it. An accepted loss does not end the wait, because a returning member is still
   * excluded while its tails arrive.
   */
  private static boolean isAwaited(ClusterInfo cluster, RemoteShard source) {
    return !source.getCluster().equals(cluster.getName())
        && !source.getHasDeletedIndex()
        && (!source.getTransportAddress().isEmpty()
            || !cluster.getFailover().getUnadoptedClustersList().contains(source.getCluster()));
  }

  /** Returns the shards of {@code index} and of the hidden indices that are deleted with it. */
  private static Stream<ShardPlacement> streamShards(Transaction transaction, IndexInfo index) {
    return Stream.concat(
            Stream.of(index), index.getMergedUuidsList().stream().map(transaction::getIndex))
        .filter(part -> !DeferredJoins.isSuccessor(part, index))
        .flatMap(part -> transaction.listShards(part).stream());
  }
}
