package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RepairShards;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.stream.Stream;

/** Repairs, and other elections that may lose committed operations; see docs/damage.md. */
public final class ShardRepairs {
  private ShardRepairs() {}

  public static void startRepairs(Transaction transaction, RepairShards request) {
    boolean losesOwnHistory = false;
    for (ShardKey key : request.getKeysList()) {
      IndexInfo index = transaction.getIndex(key.getIndexUuid());
      ShardPlacement current = transaction.getState().shards().get(ShardId.fromKey(key));
      if (current == null) {
        throw ConvoyException.illegalArgument(
            "index [%s] has no shard [%d]".formatted(index.getName(), key.getShard()));
      }
      ShardPlacement.Builder shard = current.toBuilder();
      if (!hasLiveMajorities(transaction.getTopology(), current)) {
        dropRemovedVoters(transaction, index, shard, request.getAcceptDataLoss());
      }
      if (request.getAcceptDataLoss()) {
        shard.clearRefreshedWrites();
      }
      ShardReconciler.startTerm(shard, shard.getPrimary());
      transaction.putShard(
          shard.setRepairTerm(shard.getTerm()).setAcceptsDataLoss(request.getAcceptDataLoss()));
      losesOwnHistory |= request.getAcceptDataLoss() && !index.hasFollow();
    }
    // The lost sequence numbers are used again, and a follower may still hold their operations.
    if (losesOwnHistory) {
      MemberReports.requestAfterLoss(transaction);
    }
  }

  /** All shards that start their terms in {@code incarnation} share one successor of it. */
  public static void endIncarnation(Transaction transaction, long incarnation) {
    if (!MemberReports.isLossRecordedAfter(transaction.getCluster(), incarnation)) {
      MemberReports.requestAfterLoss(transaction);
    }
  }

  private static boolean hasLiveMajorities(Topology topology, ShardPlacement shard) {
    return topology.hasLiveMajority(shard.getVotersList())
        && (shard.getOutgoingVotersCount() == 0
            || topology.hasLiveMajority(shard.getOutgoingVotersList()));
  }

  /**
   * Only removed nodes are dropped: they hold no write lease, and stop if they are still running.
   */
  private static void dropRemovedVoters(
      Transaction transaction,
      IndexInfo index,
      ShardPlacement.Builder shard,
      boolean acceptsDataLoss) {
    Topology topology = transaction.getTopology();
    List<String> voters = Lists.computeUnion(shard.getVotersList(), shard.getOutgoingVotersList());
    List<String> logHolders = Lists.computeUnion(voters, shard.getLearnersList());
    // Any copy may be the last one with some of the writes.
    List<String> missing =
        Lists.computeUnion(logHolders, shard.getSearchReplicasList()).stream()
            .filter(node -> !topology.isAlive(node))
            .toList();
    if (!acceptsDataLoss
        || missing.stream().anyMatch(transaction.getState().nodes()::containsKey)) {
      throw ConvoyException.illegalArgument(
          ("shard [%s][%d] has no majority without the nodes %s: start them, or else remove each with"
                  + " POST /_nodes/{node}/_remove and set [accept_data_loss]")
              .formatted(index.getName(), shard.getKey().getShard(), missing));
    }
    // A learner votes, because it may hold acknowledged records that it does not know to be
    // committed. The winner fetches what a search replica or the store holds beyond its log.
    List<String> remaining =
        Stream.of(logHolders, shard.getSearchReplicasList())
            .map(nodes -> nodes.stream().filter(topology::isAlive).toList())
            .filter(nodes -> !nodes.isEmpty())
            .findFirst()
            .orElseGet(() -> List.of(selectEmptyVoter(transaction)));
    List<String> searchReplicas =
        shard.getSearchReplicasList().stream().filter(node -> !remaining.contains(node)).toList();
    shard
        .clearVoters()
        .addAllVoters(remaining)
        .clearOutgoingVoters()
        .clearLearners()
        .clearSearchReplicas()
        .addAllSearchReplicas(searchReplicas)
        .clearAutomaticReplicas()
        .clearLeavingVoter()
        .clearPreferredPrimary()
        .setPrimary(Allocator.selectPrimary(transaction, remaining));
  }

  private static String selectEmptyVoter(Transaction transaction) {
    String voter =
        Allocator.selectVoter(transaction, List.of(), 1, transaction.getTopology()::isUsable);
    if (voter == null) {
      throw ConvoyException.illegalArgument("no data node can take a new copy");
    }
    return voter;
  }
}
