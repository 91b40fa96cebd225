package dev.convoy.server.rest;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.Json;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo.Impairment;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import dev.convoy.protocol.controller.placement.Impairments;
import dev.convoy.protocol.failover.WriteObstacle;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.UnindexedReads;
import dev.convoy.server.metadata.MetadataNode;
import dev.convoy.server.monitor.MonitorRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A node's view of region leadership, for {@code GET /_failover} and as metrics. */
public record FailoverStatus(MetadataNode metadata) {
  public void registerMetrics(MonitorRegistry monitor) {
    monitor.addHealthCheck("following", () -> FollowingProblems.findProblem(metadata.getState()));
    monitor.addGauge(
        "convoy.failover.incomplete", () -> Completeness.mayLackWrites(getCluster()) ? 1 : 0);
    monitor.addGauge(
        "convoy.failover.incomplete.indices", () -> countIncompleteIndices(metadata.getState()));
    monitor.addGauge(
        "convoy.failover.unreconciled.shards",
        () -> countUnreconciledShards(metadata.getState()).values().stream().reduce(0L, Long::sum));
    monitor.addGauge(
        "convoy.failover.excluded.members",
        () -> getCluster().getLeadership().getExcludedMembersCount());
    monitor.addInformationalHealthCheck("voided_deletion", this::findVoidedDeletions);
    monitor.addCriticalHealthCheck("writes", this::findWriteProblem);
    monitor.addHealthCheck(
        "throttled", () -> getImpairment() == Impairment.THROTTLED ? describeImpairment() : null);
    // Some machines of a large cluster are always slow, which must not keep it from being green.
    monitor.addInformationalHealthCheck(
        "impaired", () -> getImpairment() == Impairment.THROTTLED ? null : describeImpairment());
  }

  /**
   * As {@link #describeWritability}, but a slow or starting node sends the load balancer to other
   * nodes.
   */
  public ObjectNode describeNodeWritability(Duration timeSinceJoin) {
    ObjectNode body = describeWritability();
    if (!body.path("writable").asBoolean()) {
      return body;
    }
    ClusterState state = metadata.getState();
    if (StartupDiversion.shouldDivertClients(state, metadata.getNodeName(), timeSinceJoin)) {
      return body.put("writable", false).put("reason", "the node has just started, and is slow");
    }
    return Impairments.shouldDivertClients(state, metadata.getNodeName())
        ? body.put("writable", false).put("reason", describeImpairment())
        : body;
  }

  private Impairment getImpairment() {
    return Impairments.getImpairment(metadata.getState(), metadata.getNodeName());
  }

  private @Nullable String describeImpairment() {
    return Impairments.describeCause(getImpairment());
  }

  /** Only the Raft leader reports them, since every node has the same catalog. */
  private @Nullable String findVoidedDeletions() {
    if (!metadata.getNodeName().equals(metadata.findControllerLeaderName())) {
      return null;
    }
    List<String> names = PendingDeletions.listVoidedDeletions(metadata.getState());
    return names.isEmpty()
        ? null
        : "another leader deleted the indices or streams %s, which keep their documents because a later leader wrote to them. Delete them again if you want them gone"
            .formatted(FollowingProblems.listNames(names.stream()));
  }

  /** A follower is not meant to take writes. */
  private @Nullable String findWriteProblem() {
    WriteObstacle obstacle = metadata.findWriteObstacle();
    return obstacle == null || obstacle == WriteObstacle.FOLLOWER
        ? null
        : obstacle.getDescription();
  }

  public ObjectNode describeWritability() {
    WriteObstacle obstacle = metadata.findWriteObstacle();
    ObjectNode body = Json.MAPPER.createObjectNode().put("writable", obstacle == null);
    return obstacle == null ? body : body.put("reason", obstacle.getDescription());
  }

  public ObjectNode describeLeadership() {
    ClusterState state = metadata.getState();
    ClusterInfo cluster = state.cluster();
    ObjectNode status =
        Json.MAPPER
            .createObjectNode()
            .put("leader", cluster.getLeader())
            .put("epoch", Epochs.getNumber(cluster.getEpoch()));
    status.setAll(describeWritability());
    status.put("cluster", cluster.getName());
    String controllerName = metadata.findControllerLeaderName();
    if (controllerName != null) {
      status.put("controller", controllerName);
    }
    cluster.getFailover().getGroupList().forEach(status.putArray("group")::add);
    status.put(
        "automatic_failover",
        Leadership.hasGroup(cluster)
            && (Leadership.isLeader(cluster) || cluster.getFailover().getGroupConfirmed()));
    if (Leadership.hasGroup(cluster) && Leadership.isLeader(cluster)) {
      status.put(
          "lease_remaining_ms",
          TimeUnit.NANOSECONDS.toMillis(metadata.getWriteLeaseRemainingNanos()));
    }
    if (!cluster.getFailover().getSwitchoverTarget().isEmpty()) {
      status.put("switchover_target", cluster.getFailover().getSwitchoverTarget());
    }
    long catalogStalenessNanos =
        Freshness.computeStalenessNanos(metadata.getCatalogFreshAtNanos(), System.nanoTime());
    status.put(
        "catalog_staleness_ms",
        new Freshness(catalogStalenessNanos, false, false).getStalenessMillis());
    status.put("incomplete", Completeness.mayLackWrites(cluster));
    status.put("incomplete_indices", countIncompleteIndices(state));
    status.put("frozen_indices", state.indices().size() - state.unfrozenIndices().size());
    status.putPOJO("unreconciled_shards", countUnreconciledShards(state));
    ArrayNode unprovenEpochs = status.putArray("unproven_epochs");
    if (Leadership.isLeader(cluster)) {
      for (EpochRecord record : EpochProofs.listUnproven(cluster)) {
        unprovenEpochs
            .addObject()
            .put("epoch", Epochs.getNumber(record.getEpoch()))
            .put("leader", record.getLeader())
            .put("cluster_uuid", record.getLeaderUuid());
      }
    }
    cluster
        .getLeadership()
        .getExcludedMembersList()
        .forEach(status.putArray("excluded_members")::add);
    ArrayNode unindexed = status.putArray("unindexed_values");
    UnindexedReads.forEachEntry(
        metadata.getState(),
        (index, entry) ->
            entry
                .getPathsList()
                .forEach(
                    unindexed.addObject().put("index", index.getName()).putArray("paths")::add));
    ArrayNode membersWithoutGroup = status.putArray("members_without_group");
    cluster.getFailover().getGroupList().stream()
        .filter(member -> Members.getMember(cluster, member).getMayLackGroup())
        .forEach(membersWithoutGroup::add);
    return status;
  }

  private ClusterInfo getCluster() {
    return metadata.getState().cluster();
  }

  private static long countIncompleteIndices(ClusterState state) {
    if (Completeness.mayLackWrites(state.cluster())) {
      return state.indices().size();
    }
    return IndexLookup.hasIncompleteIndex(state)
        ? state.unfrozenIndices().values().stream().filter(IndexInfo::getIncomplete).count()
        : 0;
  }

  /** Until a cluster's catalog has arrived, it may hold a tail of any shard. */
  private static Map<String, Long> countUnreconciledShards(ClusterState state) {
    ClusterInfo cluster = state.cluster();
    Map<String, Long> counts = new TreeMap<>();
    // Before the first failover or report there is nothing to count.
    if (!Leadership.isLeader(cluster)
        || (cluster.getEpoch() == Epochs.FIRST && cluster.getLeadership().getLastRound() == 0)) {
      return counts;
    }
    for (ShardPlacement shard : state.listUnfrozenShards()) {
      shard
          .getTailSourcesList()
          .forEach(source -> counts.merge(source.getCluster(), 1L, Long::sum));
    }
    for (String member : cluster.getFailover().getUnadoptedClustersList()) {
      counts.putIfAbsent(member, (long) state.shards().size());
    }
    return counts;
  }
}
