package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.Capability;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Decides when the leader cluster raises the {@link FeatureLevel}. Thread-safe.
 *
 * <p>Every registered node of the leader, of each member of its group and of each follower must
 * support the level. Other clusters announce theirs in catalog requests. A cluster that is down is
 * still known, as a member or from its retention leases, and holds the level back.
 */
public final class Upgrades {
  /** Within this time a running follower requests the catalog. An older request is outdated. */
  static final long ANNOUNCEMENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Map<String, Announcement> announcementsByCluster = new TreeMap<>();
  private final long startNanos;

  /** {@code startNanos} is the time from which catalog requests are recorded. */
  public Upgrades(long startNanos) {
    this.startNanos = startNanos;
  }

  /** Adds the identity and the supported level of the cluster of {@code state} to its request. */
  public static CatalogRequest.Builder describeReader(
      ClusterState state, CatalogRequest.Builder request) {
    return request
        .setClusterUuid(state.cluster().getUuid())
        .setSupportedFeatureLevel(getSupportedLevel(state));
  }

  /**
   * Returns whether every node of this cluster supports {@code capability}, even if another cluster
   * holds the level back. Only for one that is harmless to such a cluster, and to a node that
   * returns to its earlier release. Below that level, it takes time in the number of nodes.
   */
  public static boolean isActiveLocally(ClusterState state, Capability capability) {
    return capability.isActive(state.cluster())
        || getSupportedLevel(state) >= capability.getLevel().getNumber();
  }

  public static int getSupportedLevel(NodeInfo node) {
    return Math.max(FeatureLevel.INITIAL.getNumber(), node.getSupportedFeatureLevel());
  }

  /**
   * Returns the names of the indices that were created below {@link FeatureLevel#SAFETY_RULES}, and
   * so may hold what an earlier release stored wrongly.
   */
  public static List<String> listLegacyIndices(ClusterState state) {
    return state
        .indexTable()
        .selectByOutline(Upgrades::isLegacyIndex)
        .map(IndexInfo::getName)
        .sorted()
        .toList();
  }

  /** Returns whether {@code index} was created below {@link FeatureLevel#SAFETY_RULES}. */
  public static boolean isLegacyIndex(IndexInfo index) {
    return !index.getUsesLocalIncarnations();
  }

  public synchronized void recordRequest(String cluster, CatalogRequest request, long nowNanos) {
    announcementsByCluster.put(
        cluster,
        new Announcement(request.getClusterUuid(), request.getSupportedFeatureLevel(), nowNanos));
  }

  /** Returns what keeps the leader from raising the level to {@code level}. */
  public synchronized List<String> listBlockers(ClusterState state, int level, long nowNanos) {
    List<String> blockers = new ArrayList<>();
    if (nowNanos - startNanos < ANNOUNCEMENT_TIMEOUT_NANOS) {
      blockers.add("the first catalog requests of followers");
    }
    blockers.addAll(listBlockingNodes(state, level));
    Set<String> clusters = new TreeSet<>(state.cluster().getFailover().getGroupList());
    clusters.addAll(listAwaitedMembers(state.cluster()));
    Set<String> leaseHolders = new TreeSet<>();
    state.shardTable().getOutlineCounts().keySet().stream()
        .flatMap(shard -> shard.getLeasesList().stream())
        .map(RetentionLease::getClusterUuid)
        .forEach(leaseHolders::add);
    clusters.remove(state.cluster().getName());
    leaseHolders.remove(state.cluster().getUuid());
    announcementsByCluster
        .values()
        .removeIf(announcement -> nowNanos - announcement.timeNanos > ANNOUNCEMENT_TIMEOUT_NANOS);
    announcementsByCluster.forEach(
        (cluster, announcement) -> {
          leaseHolders.remove(announcement.clusterUuid);
          if (announcement.supportedLevel < level) {
            clusters.add(cluster);
          } else {
            clusters.remove(cluster);
          }
        });
    clusters.forEach(cluster -> blockers.add("cluster [" + cluster + "]"));
    leaseHolders.forEach(
        uuid -> blockers.add("the retention leases of cluster UUID [" + uuid + "]"));
    return blockers;
  }

  /** Returns the blockers that every node can see in its own state. */
  public static List<String> listBlockingNodes(ClusterState state, int level) {
    return state.nodes().values().stream()
        .filter(node -> getSupportedLevel(node) < level)
        .map(node -> "node [" + node.getName() + "]")
        .toList();
  }

  /** Checks this cluster's nodes again, because one may have registered since the decision. */
  public static void raiseLevel(Transaction transaction, int level) {
    if (level > FeatureLevel.getActiveNumber(transaction.getCluster())
        && level <= getSupportedLevel(transaction.getState())) {
      transaction.updateCluster(cluster -> cluster.setFeatureLevel(level));
    }
  }

  /**
   * Returns the members and former leaders whose loss is not accepted. After a promotion they hold
   * no retention lease here, and one whose connections are refused could keep acknowledging writes.
   */
  private static List<String> listAwaitedMembers(ClusterInfo cluster) {
    // A loss that was accepted under the third release excludes no follower outside a group.
    List<String> members =
        cluster.getLeadership().getLossAccepted()
            ? Members.listGrantors(cluster)
            : Members.listAll(cluster);
    return Stream.concat(
            members.stream().filter(member -> !MemberReports.isExcluded(cluster, member)),
            EpochProofs.listUnproven(cluster).stream().map(EpochRecord::getLeader))
        .toList();
  }

  private static int getSupportedLevel(ClusterState state) {
    return state.nodes().values().stream()
        .mapToInt(Upgrades::getSupportedLevel)
        .reduce(FeatureLevel.LATEST.getNumber(), Math::min);
  }

  private record Announcement(String clusterUuid, int supportedLevel, long timeNanos) {}
}
