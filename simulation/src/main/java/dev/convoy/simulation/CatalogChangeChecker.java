package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.Leadership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Checks that an acknowledged catalog change is replaced only by a later one. Changes order by the
 * branch of the leader that made them, and within a branch by time.
 */
final class CatalogChangeChecker {
  private static final Comparator<AppliedChange> CHANGE_ORDER =
      Comparator.comparing(AppliedChange::getBranch)
          .thenComparingInt(AppliedChange::sequenceNumber);

  private final List<AppliedChange> appliedChanges = new ArrayList<>();

  /** By the true time of the acknowledgement, made unique. */
  private final TreeMap<Long, AppliedChange> acknowledgedChanges = new TreeMap<>();

  private final List<Write> writes = new ArrayList<>();
  private final Map<String, ClusterInfo> latestClusters = new HashMap<>();
  private String lineage = "";

  /** Whether a region has forgotten changes, or has led without a failover group. */
  private boolean mayLeaderLackChanges;

  /** {@code leader} is the cluster directly after the change. */
  private record AppliedChange(
      int sequenceNumber, CatalogWorkload.Change change, ClusterInfo leader) {
    Branch getBranch() {
      return new Branch(leader.getEpoch(), leader.getIncarnation());
    }
  }

  private record Write(AppliedChange existence, String documentId, BooleanSupplier isCommitted) {}

  /** Returns false for a cluster that booted empty and has yet to join, whose changes are void. */
  boolean isChecked(ClusterInfo cluster) {
    return cluster.getCatalog().getLineage().equals(lineage)
        && FeatureLevel.BRANCHES.isActive(cluster);
  }

  /** Records a change that {@code process} has just applied, and returns its acknowledgement. */
  Runnable recordChange(ControllerProcess process, CatalogWorkload.Change change) {
    ClusterState state = process.controller.getState();
    var applied = new AppliedChange(appliedChanges.size(), change, state.cluster());
    appliedChanges.add(applied);
    return () -> {
      process.region.world.countEvent("acknowledged catalog changes");
      long nowNanos = process.region.world.scheduler.getNowNanos();
      acknowledgedChanges.put(
          acknowledgedChanges.isEmpty()
              ? nowNanos
              : Math.max(nowNanos, acknowledgedChanges.lastKey() + 1),
          applied);
      mayLeaderLackChanges |= !Leadership.hasGroup(process.controller.getState().cluster());
    };
  }

  /** Records a logged write. It counts as a change that makes its target exist. */
  void recordWrite(
      ClusterInfo leader,
      CatalogWorkload.Change existence,
      String documentId,
      BooleanSupplier isCommitted) {
    // It precedes every deletion of its own branch.
    appliedChanges.add(new AppliedChange(-1, existence, leader));
    writes.add(new Write(appliedChanges.getLast(), documentId, isCommitted));
  }

  void recordCommit(ClusterInfo cluster) {
    latestClusters.put(cluster.getName(), cluster);
    mayLeaderLackChanges |= !appliedChanges.isEmpty() && !Leadership.hasGroup(cluster);
    if (lineage.isEmpty() && cluster.getName().equals(World.REGION_NAMES.getFirst())) {
      lineage = cluster.getCatalog().getLineage();
    }
  }

  /** Call it when a controller starts. A change is lost once no region's disks hold it. */
  void recordStart(String region, ClusterInfo cluster) {
    ClusterInfo previous = latestClusters.put(region, cluster);
    if (previous != null && !previous.equals(cluster)) {
      mayLeaderLackChanges = true;
      acknowledgedChanges
          .values()
          .removeIf(
              applied ->
                  latestClusters.values().stream()
                      .noneMatch(holder -> holdsChange(holder, applied)));
    }
  }

  /**
   * Checks the latest change of each key that was acknowledged before {@code freshAtNanos}, the
   * true time for which a controller vouches for {@code state}.
   */
  void checkFreshState(ClusterState state, long freshAtNanos) {
    // Without a group, a follower's local index may hold a name of the leader.
    if (!isChecked(state.cluster()) || state.cluster().getCatalog().getPartial()) {
      return;
    }
    long incarnation = state.cluster().getCatalog().getLatestBranch().getIncarnation();
    Set<String> checkedKeys = new HashSet<>();
    for (AppliedChange applied :
        acknowledgedChanges.headMap(freshAtNanos, false).descendingMap().values()) {
      if ((!mayLeaderLackChanges || applied.leader().getIncarnation() == incarnation)
          && checkedKeys.add(applied.change().key())) {
        checkChange(state, applied);
      }
    }
  }

  /** Call it once all regions have converged. */
  void checkConvergedRegions(World world) {
    for (Region region : world.regions) {
      acknowledgedChanges.values().forEach(applied -> checkChange(region.getState(), applied));
    }
    for (Write write : writes) {
      Invariant.ACKNOWLEDGED_WRITES_SURVIVE.check(
          !write.isCommitted().getAsBoolean()
              || isDeletedLater(write)
              || holdsDocument(world.findLeader(), write.documentId()),
          () -> "no later deletion explains the loss of " + write.documentId());
    }
  }

  private boolean isDeletedLater(Write write) {
    CatalogWorkload.Change existence = write.existence().change();
    // Within one branch, a primary may log a write before it learns of the deletion.
    return appliedChanges.stream()
        .filter(
            other ->
                other.change().key().equals(existence.key())
                    && !other.change().value().equals(existence.value()))
        .anyMatch(deletion -> deletion.getBranch().compareTo(write.existence().getBranch()) >= 0);
  }

  private static boolean holdsDocument(Region leader, String documentId) {
    ClusterState state = leader.getState();
    return state.indicesByName().values().stream()
        .map(index -> new ShardId(index.getUuid(), 0))
        .flatMap(
            shardId ->
                Stream.ofNullable(
                    leader.findCopy(
                        requireNonNull(state.shards().get(shardId)).getPrimary(), shardId)))
        .anyMatch(primary -> primary.getApplied().findRecord(documentId).isLive());
  }

  private static boolean holdsChange(ClusterInfo holder, AppliedChange applied) {
    // The marks of a partial follower also cover the indices that it skipped.
    return !holder.getCatalog().getPartial()
        && applied.leader().getCatalog().getSeenVersionsMap().entrySet().stream()
            .allMatch(
                mark ->
                    holder.getCatalog().getSeenVersionsOrDefault(mark.getKey(), 0)
                        >= mark.getValue());
  }

  private void checkChange(ClusterState state, AppliedChange acknowledged) {
    CatalogWorkload.Change change = acknowledged.change();
    String actual = change.readValue().apply(state);
    Invariant.ACKNOWLEDGED_CATALOG_CHANGES_STAY.check(
        appliedChanges.stream()
            .filter(other -> other.change().key().equals(change.key()))
            .anyMatch(
                other ->
                    other.change().value().equals(actual)
                        && CHANGE_ORDER.compare(other, acknowledged) >= 0),
        () ->
            "%s acknowledged %s = [%s], but %s has [%s]"
                .formatted(
                    acknowledged.leader().getName(),
                    change.key(),
                    change.value(),
                    state.cluster().getName(),
                    actual));
  }
}
