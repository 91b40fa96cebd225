package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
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

  /**
   * One change on one leader.
   *
   * @param leader the cluster directly after the change
   * @param records the origins that the change stored in the catalog
   * @param aliasTargetUuids the indices that the change put into an alias
   * @param earlierWriteCount the number of writes that were logged before it
   */
  private record AppliedChange(
      int sequenceNumber,
      CatalogWorkload.Change change,
      ClusterInfo leader,
      List<CatalogChange> records,
      Set<Long> deletedUuids,
      List<Long> aliasTargetUuids,
      int earlierWriteCount) {
    Branch getBranch() {
      return new Branch(leader.getEpoch(), leader.getIncarnation());
    }
  }

  private record Write(
      AppliedChange existence,
      String documentId,
      long indexUuid,
      BooleanSupplier isCommitted,
      BooleanSupplier isDestroyed) {}

  /** Returns false for a cluster that booted empty and has yet to join, whose changes are void. */
  boolean isChecked(ClusterInfo cluster) {
    return cluster.getCatalog().getLineage().equals(lineage);
  }

  /** Records a change that {@code process} has just applied, and returns its acknowledgement. */
  Runnable recordChange(
      ControllerProcess process,
      CatalogWorkload.Change change,
      IndexOrigin origin,
      ClusterState before) {
    ClusterState state = process.controller.getState();
    Set<Long> deletedUuids = new HashSet<>(before.omitDeletedIndices().indices().keySet());
    deletedUuids.removeAll(state.omitDeletedIndices().indices().keySet());
    List<CatalogChange> records =
        state.changes().values().stream()
            .filter(record -> record.getOrigin().equals(origin))
            .toList();
    var applied =
        new AppliedChange(
            appliedChanges.size(),
            change,
            state.cluster(),
            records,
            deletedUuids,
            listAliasTargets(state, change, records),
            writes.size());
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

  private static List<Long> listAliasTargets(
      ClusterState state, CatalogWorkload.Change change, List<CatalogChange> records) {
    Resource alias = state.findResource(Resource.Kind.ALIAS, change.key());
    if (alias == null) {
      return List.of();
    }
    // The key of an alias change names the one target that it adds or removes.
    return Aliases.listTargets(alias).stream()
        .filter(
            name -> records.stream().anyMatch(record -> record.getKey().contains("/" + name + "/")))
        .flatMap(name -> Stream.ofNullable(state.indicesByName().get(name)))
        .map(IndexInfo::getUuid)
        .toList();
  }

  /** Records a logged write. It counts as a change that makes its target exist. */
  void recordWrite(
      SimulatedCopy copy, CatalogWorkload.Change existence, String documentId, History log) {
    World world = copy.node.world;
    ClusterInfo leader = copy.node.getState().cluster();
    // It precedes every deletion of its own branch.
    appliedChanges.add(
        new AppliedChange(-1, existence, leader, List.of(), Set.of(), List.of(), writes.size()));
    writes.add(
        new Write(
            appliedChanges.getLast(),
            documentId,
            copy.shardId.indexUuid(),
            () -> world.histories.isCommitted(copy.shardId, log),
            () -> world.exemptions.isDestroyed(log)));
  }

  void recordCommit(ClusterInfo cluster) {
    latestClusters.put(cluster.getName(), cluster);
    mayLeaderLackChanges |= !appliedChanges.isEmpty() && !Leadership.hasGroup(cluster);
    if (lineage.isEmpty() && cluster.getName().equals(World.REGION_NAMES.getFirst())) {
      lineage = cluster.getCatalog().getLineage();
    }
  }

  /**
   * Call it when a controller starts. A change is lost once no region's disks hold it, or the index
   * that it put into an alias.
   */
  void recordStart(Region region, List<ClusterState> storedStates) {
    ClusterInfo cluster = region.getState().cluster();
    ClusterInfo previous = latestClusters.put(region.name, cluster);
    if (previous != null && !previous.equals(cluster)) {
      mayLeaderLackChanges = true;
      acknowledgedChanges
          .values()
          .removeIf(
              applied ->
                  storedStates.stream().noneMatch(holder -> holdsChange(holder, applied))
                      || applied.aliasTargetUuids().stream()
                          .anyMatch(
                              uuid ->
                                  storedStates.stream()
                                      .noneMatch(holder -> holder.findIndex(uuid) != null)));
    }
  }

  /**
   * Checks the latest change of each key that was acknowledged before {@code freshAtNanos}, the
   * true time for which a controller vouches for {@code state}.
   */
  void checkFreshState(ClusterState state, long freshAtNanos) {
    if (!isChecked(state.cluster())) {
      return;
    }
    // Without a group, a follower's local index may hold a name of the leader.
    boolean mayLackIndices = state.cluster().getCatalog().getPartial();
    long incarnation = state.cluster().getCatalog().getLatestBranch().getIncarnation();
    Set<String> checkedKeys = new HashSet<>();
    for (AppliedChange applied :
        acknowledgedChanges.headMap(freshAtNanos, false).descendingMap().values()) {
      if ((!mayLeaderLackChanges || applied.leader().getIncarnation() == incarnation)
          && (!mayLackIndices || applied.change().isResource())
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
    acknowledgedChanges
        .values()
        .forEach(applied -> checkDeletedDocuments(world.findLeader(), applied));
    for (Write write : writes) {
      Invariant.ACKNOWLEDGED_WRITES_SURVIVE.check(
          !write.isCommitted().getAsBoolean()
              || write.isDestroyed().getAsBoolean()
              || appliedChanges.stream()
                  .anyMatch(applied -> deletes(applied, write) || deletesForgotten(applied, write))
              || holdsDocument(world.findLeader(), _ -> true, write.documentId()),
          () -> "no later deletion explains the loss of " + write.documentId());
    }
  }

  /** Within one branch, a primary may log a write before it learns of the deletion. */
  private static boolean deletes(AppliedChange applied, Write write) {
    return reverses(applied, write.existence())
        && applied.getBranch().compareTo(write.existence().getBranch()) >= 0;
  }

  /**
   * Returns whether the cluster that logged {@code write} was restored, and then deleted its
   * target. That deletion is the later one, although the forgotten branch can have the higher
   * number.
   */
  private boolean deletesForgotten(AppliedChange applied, Write write) {
    ClusterInfo writer = write.existence().leader();
    return reverses(applied, write.existence())
        && applied.leader().getName().equals(writer.getName())
        && !applied.leader().getUuid().equals(writer.getUuid())
        && writes.subList(0, applied.earlierWriteCount()).contains(write);
  }

  private static boolean reverses(AppliedChange first, AppliedChange second) {
    return first.change().key().equals(second.change().key())
        && !first.change().value().equals(second.change().value());
  }

  private static boolean holdsDocument(
      Region leader, Predicate<IndexInfo> isSearched, String documentId) {
    ClusterState state = leader.getState();
    return state.indicesByName().values().stream()
        .filter(isSearched)
        .map(index -> new ShardId(index.getUuid(), 0))
        .flatMap(
            shardId ->
                Stream.ofNullable(
                    leader.findCopy(
                        requireNonNull(state.shards().get(shardId)).getPrimary(), shardId)))
        .anyMatch(primary -> primary.getApplied().findRecord(documentId).isLive());
  }

  /**
   * Marks do not decide this. Those of a partial follower cover the settings of indices that it
   * skipped, and a leader merges changes before their marks.
   */
  private static boolean holdsChange(ClusterState holder, AppliedChange applied) {
    if (!Leadership.hasGroup(applied.leader())
        && !Capability.CHANGE_VALUES.isActive(applied.leader())
        && applied.records().stream().anyMatch(record -> isAliasOfLocalName(holder, record))) {
      return false;
    }
    return applied.records().stream()
        .allMatch(
            record ->
                holdsRecord(holder, record.getKey(), record)
                    || holdsRecord(
                        holder,
                        ChangeKeys.forSkipped(record.getValue().getIndexUuid(), record.getKey()),
                        record));
  }

  private static boolean holdsRecord(ClusterState holder, String key, CatalogChange record) {
    return CatalogMarks.ORIGIN_ORDER.compare(
            CatalogChanges.getOrigin(holder, key), record.getOrigin())
        >= 0;
  }

  /**
   * Returns whether {@code record} changes an alias member whose name the follower {@code holder}
   * has given to an index of its own. It has then skipped the target, and can pass the change on
   * only with {@link Capability#CHANGE_VALUES}.
   */
  private static boolean isAliasOfLocalName(ClusterState holder, CatalogChange record) {
    ChangeKeys.Parts key = ChangeKeys.parse(record.getKey());
    IndexInfo index =
        key.type() == ChangeKeys.Type.ALIAS ? holder.indicesByName().get(key.owner()) : null;
    return index != null
        && !Leadership.isLeader(holder.cluster())
        && !index.hasFollow()
        && index.getUnfollowIdsCount() == 0;
  }

  /** A later write explains that a deleted name exists again, but not that its documents do. */
  private void checkDeletedDocuments(Region leader, AppliedChange acknowledged) {
    // An index that was renamed at its adoption is no target of a later deletion of its former
    // name.
    Predicate<IndexInfo> isTarget =
        index ->
            ClusterState.getAccessName(index).equals(acknowledged.change().key())
                || acknowledged.deletedUuids().contains(index.getUuid());
    for (Write write : writes.subList(0, acknowledged.earlierWriteCount())) {
      Invariant.ACKNOWLEDGED_CATALOG_CHANGES_STAY.check(
          !deletes(acknowledged, write)
              || !holdsDocument(
                  leader,
                  isTarget.and(index -> !mayBeSpared(leader, index, acknowledged)),
                  write.documentId()),
          () ->
              "%s acknowledged the deletion of %s, but %s has its document %s"
                  .formatted(
                      acknowledged.leader().getName(),
                      acknowledged.change().key(),
                      leader.name,
                      write.documentId()));
    }
  }

  /**
   * Returns whether a later branch, which may not have known of {@code deletion}, has written to
   * {@code index} or merged a later index into it. A write that has voided the deletion may have
   * been destroyed since.
   */
  private boolean mayBeSpared(Region leader, IndexInfo index, AppliedChange deletion) {
    return mayLeaderLackChanges
        && (index.getMergedUuidsList().stream()
                .map(uuid -> requireNonNull(leader.getState().indices().get(uuid)).getOrigin())
                .anyMatch(
                    origin ->
                        new Branch(origin.getEpoch(), origin.getIncarnation())
                                .compareTo(deletion.getBranch())
                            > 0)
            || writes.stream()
                .filter(write -> write.existence().getBranch().compareTo(deletion.getBranch()) > 0)
                .anyMatch(
                    write ->
                        holdsDocument(leader, index::equals, write.documentId())
                            || (write.indexUuid() == index.getUuid()
                                && write.isCommitted().getAsBoolean()
                                && write.isDestroyed().getAsBoolean())));
  }

  /** A restored leader's later change can have a lower branch than the one that it forgot. */
  private static boolean mayReplace(AppliedChange change, AppliedChange replaced) {
    return CHANGE_ORDER.compare(change, replaced) >= 0
        || (change.leader().getName().equals(replaced.leader().getName())
            && change.sequenceNumber() > replaced.sequenceNumber());
  }

  /**
   * Returns whether {@code other} sets the setting of {@code change} on an index that {@code state}
   * has merged into that of {@code change}. The target gets such an index's changed settings.
   */
  private static boolean setsMergedIndex(
      ClusterState state, CatalogWorkload.Change other, CatalogWorkload.Change change) {
    var update = change.command().getUpdateIndexSettings();
    var otherUpdate = other.command().getUpdateIndexSettings();
    return otherUpdate
            .getChange()
            .getUpdatedMap()
            .keySet()
            .equals(update.getChange().getUpdatedMap().keySet())
        && otherUpdate.getIndexUuidsList().stream()
            .map(uuid -> state.indices().getOrDefault(uuid, IndexInfo.getDefaultInstance()))
            .anyMatch(index -> update.getIndexUuidsList().contains(index.getMergedInto()));
  }

  private void checkChange(ClusterState state, AppliedChange acknowledged) {
    CatalogWorkload.Change change = acknowledged.change();
    String actual = change.readValue().apply(state);
    Invariant.ACKNOWLEDGED_CATALOG_CHANGES_STAY.check(
        appliedChanges.stream()
            .filter(
                other ->
                    other.change().key().equals(change.key())
                        || setsMergedIndex(state, other.change(), change))
            .anyMatch(
                other -> other.change().value().equals(actual) && mayReplace(other, acknowledged)),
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
