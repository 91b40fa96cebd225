package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.DiskPosition;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.model.proto.SetDiskLevel;
import dev.convoy.model.proto.SetNodeDraining;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Registration, liveness, drain and removal of nodes. */
public final class Nodes {
  private Nodes() {}

  /**
   * Starts a session. A refusal changes nothing, so it holds however often the node restarts. The
   * node repeats its request after {@link ErrorCode#WRITES_BLOCKED}, and stops after other errors.
   */
  public static CommandResult register(Transaction transaction, RegisterNode request) {
    String name = request.getNode().getName();
    NodeInfo previous =
        transaction.getState().nodes().getOrDefault(name, NodeInfo.getDefaultInstance());
    checkIdentity(transaction.getState(), request, previous);
    checkDataRole(transaction.getState(), request.getNode());
    if (isDiskAhead(transaction.getState(), request, previous)) {
      admitDiskAfterRollback(transaction, request);
    }
    // Copy ids derive from the session id, and must exceed those on the disk.
    long sessionId =
        Math.max(transaction.getCluster().getLastSessionId(), request.getPreviousSessionId()) + 1;
    long confirmedSessionId =
        transaction
            .getCluster()
            .getRemovedVoterSessionIdsOrDefault(name, previous.getConfirmedSessionId());
    transaction.updateCluster(
        cluster -> cluster.setLastSessionId(sessionId).removeRemovedVoterSessionIds(name));
    transaction.putNode(
        request.getNode().toBuilder()
            .setSessionId(sessionId)
            .setConfirmedSessionId(confirmedSessionId)
            .setAlive(true)
            .setDraining(previous.getDraining())
            .build());
    boolean isDiskCurrent = request.getPreviousSessionId() == previous.getSessionId();
    replacePrimaries(transaction, name, isDiskCurrent);
    return CommandResult.newBuilder()
        .setSessionId(sessionId)
        .setDiskIsCurrent(isDiskCurrent)
        .build();
  }

  /** Records that the boot record of {@code sessionId} is durable. Ignores a superseded session. */
  public static void confirmSession(Transaction transaction, long sessionId) {
    if (sessionId == 0) {
      return;
    }
    for (NodeInfo node : transaction.getState().nodes().values()) {
      if (node.getSessionId() == sessionId) {
        transaction.putNode(node.toBuilder().setConfirmedSessionId(sessionId).build());
      }
    }
  }

  private static void checkIdentity(ClusterState state, RegisterNode request, NodeInfo previous) {
    NodeInfo node = request.getNode();
    String clusterUuid = Boots.getOriginalUuid(state.cluster());
    if (!request.getClusterUuid().isEmpty() && !request.getClusterUuid().equals(clusterUuid)) {
      throw ConvoyException.illegalArgument(
          "data_dir of node [%s] belongs to the cluster with UUID [%s], but the controllers have [%s]"
              .formatted(node.getName(), request.getClusterUuid(), clusterUuid));
    }
    if (previous.getAlive() && !previous.getTransportAddress().equals(node.getTransportAddress())) {
      throw new ConvoyException(
          ErrorCode.WRITES_BLOCKED,
          "another process runs as node [%s] at [%s]; stop it, or change [node_name]"
              .formatted(node.getName(), previous.getTransportAddress()));
    }
  }

  /** {@link Topology} omits a node without data, so a voter on it could lead and join no shard. */
  private static void checkDataRole(ClusterState state, NodeInfo node) {
    if (node.getHoldsData()) {
      return;
    }
    int copyCount =
        state.shardTable().getOutlineCounts().entrySet().stream()
            .filter(entry -> holdsCopy(entry.getKey(), node.getName()))
            .mapToInt(Map.Entry::getValue)
            .sum();
    if (copyCount > 0) {
      throw new ConvoyException(
          ErrorCode.WRITES_BLOCKED,
          ("node [%s] has [holds_data: false], but still holds [%d] shard copies; start it with"
                  + " [holds_data: true] and drain it first, with POST /_nodes/%s/_drain")
              .formatted(node.getName(), copyCount, node.getName()));
    }
  }

  private static boolean holdsCopy(ShardPlacement shard, String name) {
    return shard.getVotersList().contains(name)
        || shard.getOutgoingVotersList().contains(name)
        || shard.getLearnersList().contains(name)
        || shard.getSearchReplicasList().contains(name);
  }

  /** Returns whether the node's disk depends on metadata that {@code state} lacks. */
  private static boolean isDiskAhead(ClusterState state, RegisterNode request, NodeInfo previous) {
    long lastIssuedSessionId =
        previous.getSessionId() != 0 ? previous.getSessionId() : state.cluster().getLastSessionId();
    return request.getPreviousSessionId() > lastIssuedSessionId
        || MetadataRollbacks.findAncestry(state, request.getDiskPosition().getPosition())
            == MetadataRollbacks.Ancestry.FORGOTTEN;
  }

  private static void admitDiskAfterRollback(Transaction transaction, RegisterNode request) {
    String name = request.getNode().getName();
    DiskPosition disk = request.getDiskPosition();
    if (!MetadataRollbacks.isAcceptedSince(transaction.getState(), disk.getPosition())) {
      throw new ConvoyException(
          ErrorCode.WRITES_BLOCKED,
          ("the controllers have lost metadata that data_dir of node [%s] depends on (boot %d, state"
                  + " version %d); restore their Raft files, or send POST /_cluster/controllers/"
                  + "_trust_local_log?accept_data_loss=true to a controller")
              .formatted(name, request.getPreviousSessionId(), disk.getPosition().getVersion()));
    }
    // A log of a forgotten term must not win an election against one that is written from now on.
    for (ShardPlacement shard : transaction.getState().shards().values()) {
      if (shard.getTerm() < disk.getMaxShardTerm()
          && (shard.getVotersList().contains(name)
              || shard.getOutgoingVotersList().contains(name))) {
        transaction.putShard(
            ShardReconciler.startTerm(
                shard.toBuilder().setTerm(disk.getMaxShardTerm()), shard.getPrimary()));
      }
    }
  }

  public static void setAlive(Transaction transaction, String name, boolean alive) {
    NodeInfo node = transaction.getState().nodes().get(name);
    if (node != null && node.getAlive() != alive) {
      transaction.putNode(
          node.toBuilder()
              .setAlive(alive)
              .setLost(false)
              .setRevivalCount(node.getRevivalCount() + (alive ? 1 : 0))
              .setDeadSinceMillis(alive ? 0 : transaction.getRunningMillis())
              .build());
      replacePrimaries(transaction, "", true);
      if (!alive) {
        transaction.getRepairQueue().delayFrozenShards();
      }
    }
  }

  public static void markLostNodes(Transaction transaction) {
    for (NodeInfo node : transaction.getState().nodes().values()) {
      if (!node.getAlive()
          && !node.getLost()
          && transaction.getRunningMillis() - node.getDeadSinceMillis()
              >= ClusterSettings.getNodeLeftDelay(transaction.getCluster()).toMillis()) {
        transaction.putNode(node.toBuilder().setLost(true).build());
      }
    }
  }

  public static void setDraining(Transaction transaction, SetNodeDraining request) {
    transaction.putNode(
        getNode(transaction.getState(), request.getNode()).toBuilder()
            .setDraining(request.getDraining())
            .build());
  }

  public static void setDiskLevel(Transaction transaction, SetDiskLevel request) {
    transaction.putNode(
        getNode(transaction.getState(), request.getNode()).toBuilder()
            .setDiskLevel(request.getLevel())
            .build());
  }

  public static void remove(Transaction transaction, String name) {
    NodeInfo node = getNode(transaction.getState(), name);
    if (node.getAlive()) {
      throw ConvoyException.illegalArgument(
          "node [%s] is running: drain and stop it before removing it".formatted(name));
    }
    transaction.removeNode(name);
    retainConfirmedSession(transaction, node);
    // Elections that were waiting for this voter's answer start again without it.
    for (ShardPlacement shard : transaction.getState().shards().values()) {
      if (shard.getVotersList().contains(name) || shard.getOutgoingVotersList().contains(name)) {
        transaction.putShard(ShardReconciler.startTerm(shard.toBuilder(), shard.getPrimary()));
      }
    }
  }

  /** A removed voter can return on an old disk. Drops the sessions of nodes that vote no more. */
  private static void retainConfirmedSession(Transaction transaction, NodeInfo removed) {
    if (removed.getConfirmedSessionId() == 0) {
      return;
    }
    Set<String> voters = new HashSet<>();
    for (ShardPlacement shard : transaction.getState().shardTable().getOutlineCounts().keySet()) {
      voters.addAll(shard.getVotersList());
      voters.addAll(shard.getOutgoingVotersList());
    }
    Map<String, Long> sessionIds =
        new TreeMap<>(transaction.getCluster().getRemovedVoterSessionIdsMap());
    sessionIds.put(removed.getName(), removed.getConfirmedSessionId());
    sessionIds.keySet().retainAll(voters);
    transaction.updateCluster(
        cluster -> cluster.clearRemovedVoterSessionIds().putAllRemovedVoterSessionIds(sessionIds));
  }

  /**
   * Starts a term on every shard whose primary is {@code restartedNode}, or is dead while another
   * voter lives. A restarted node may have lost its log's tail, so other voters are preferred.
   *
   * <p>A frozen shard with a dead primary is left to {@link ShardReconciler}, because tens of
   * thousands in this change would delay the elections of the written shards.
   *
   * @param keepsFrozenTerms whether that node continues its terms of frozen shards. It can lead one
   *     only with the recorded log, and can append to none, so it cannot contradict its last boot.
   */
  private static void replacePrimaries(
      Transaction transaction, String restartedNode, boolean keepsFrozenTerms) {
    ClusterState state = transaction.getState();
    Predicate<ShardPlacement> hasRestarted = shard -> shard.getPrimary().equals(restartedNode);
    List<ShardPlacement> shards = new ArrayList<>(state.listUnfrozenShards());
    shards.removeIf(
        shard ->
            !hasRestarted.test(shard) && transaction.getTopology().isAlive(shard.getPrimary()));
    // The other shards avoid the successors of the write shards.
    shards.sort(
        Comparator.comparing(
            shard ->
                RunningTime.isRolledOver(transaction.getIndex(shard.getKey().getIndexUuid()))));
    if (!keepsFrozenTerms) {
      // Only the outlines of frozen generations lack a key.
      shards.addAll(
          state.shardTable().selectByOutline(shard -> !shard.hasKey() && hasRestarted.test(shard)));
    }
    for (ShardPlacement shard : shards) {
      if (hasRestarted.test(shard)) {
        transaction.putShard(startElection(transaction, shard, "the primary has restarted"));
      } else {
        transaction.putShard(replaceDeadPrimary(transaction, shard));
      }
    }
  }

  /** Returns {@code shard}, in a new term if its primary is dead while another voter lives. */
  static ShardPlacement.Builder replaceDeadPrimary(Transaction transaction, ShardPlacement shard) {
    Topology topology = transaction.getTopology();
    return !topology.isAlive(shard.getPrimary())
            && shard.getVotersList().stream().anyMatch(topology::isAlive)
        ? startElection(transaction, shard, "the primary is unreachable")
        : shard.toBuilder();
  }

  /** The primary keeps its role only if no other voter lives. */
  private static ShardPlacement.Builder startElection(
      Transaction transaction, ShardPlacement shard, String reason) {
    List<String> candidates =
        shard.getVotersList().stream()
            .filter(
                node -> transaction.getTopology().isAlive(node) && !node.equals(shard.getPrimary()))
            .toList();
    String primary =
        candidates.isEmpty()
            ? shard.getPrimary()
            : Allocator.selectSuccessor(transaction, shard, candidates);
    PlacementLog.recordElection(transaction, shard, primary, reason);
    transaction.getSamples().recordFailover(transaction, shard);
    return ShardReconciler.startTerm(shard.toBuilder(), primary);
  }

  /** Returns the node, or fails with 404. */
  public static NodeInfo getNode(ClusterState state, String name) {
    NodeInfo node = state.nodes().get(name);
    if (node == null) {
      throw new ConvoyException(ErrorCode.RESOURCE_NOT_FOUND, "no such node [" + name + "]");
    }
    return node;
  }
}
