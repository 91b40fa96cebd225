package dev.convoy.server.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyResponse;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.snapshot.RepositoryRules;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Formats where deleted or replaced documents may still be stored in this cluster. */
public final class ErasureReport {
  private ErasureReport() {}

  public static ObjectNode formatReport(ClusterState state, List<CopyReport> reports) {
    ArrayNode shards = Json.MAPPER.createArrayNode();
    Map<ShardId, List<CopyReport>> copiesByShard =
        reports.stream()
            .collect(
                Collectors.groupingBy(
                    CopyReport::shardId, LinkedHashMap::new, Collectors.toList()));
    for (List<CopyReport> copies : copiesByShard.values()) {
      addShardIfPending(state, copies, lacksDeleteOfTarget(copies, copiesByShard), shards);
    }
    ObjectNode report =
        Json.MAPPER.createObjectNode().put("pending", !shards.isEmpty()).set("shards", shards);
    // A document that was deleted after a restore is still in the restored snapshot.
    Set<Long> sourceUuids =
        reports.stream()
            .filter(copy -> copy.status().getLastGarbageEnd() > 0)
            .map(copy -> ClusterState.getSourceUuid(copy.index()))
            .collect(Collectors.toSet());
    addSnapshots(report, state, index -> sourceUuids.contains(ClusterState.getSourceUuid(index)));
    return report;
  }

  /**
   * Adds the nodes' {@code responses} about deleted indices to {@code report}, and returns it.
   *
   * @param state precedes the responses, and lists the deleted indices whose copies are retained
   */
  public static ObjectNode addDeletedIndices(
      ObjectNode report, ClusterState state, List<Map.Entry<String, CopyResponse>> responses) {
    List<ShardPlacement> retainedShards =
        state.shards().values().stream()
            .filter(shard -> state.findIndex(shard.getKey().getIndexUuid()) == null)
            .toList();
    List<String> nodes =
        Stream.concat(
                responses.stream()
                    .filter(entry -> entry.getValue().getHasDeletedShardFiles())
                    .map(Map.Entry::getKey),
                retainedShards.stream()
                    .flatMap(
                        shard ->
                            CopyClient.listCopies(state, ShardId.fromKey(shard.getKey())).stream())
                    .map(CopyReport::node))
            .distinct()
            .toList();
    boolean isStorePending =
        retainedShards.stream().anyMatch(shard -> !shard.getCommit().getManifestKey().isEmpty())
            || responses.stream().anyMatch(entry -> entry.getValue().getHasDeletedShardObjects());
    addSnapshots(report, state, _ -> true);
    // Erasure never rewrites a repository, so these do not keep it pending. Only an operation that
    // writes the repository's catalog counts its snapshots, and a restore can have set the count
    // back.
    state.repositories().values().stream()
        .filter(
            repository ->
                repository.getSnapshotCount() > 0
                    || !repository
                        .getCatalogKey()
                        .startsWith(RepositoryRules.formatWriterDirectory(state.cluster())))
        .forEach(repository -> report.withArrayProperty("repositories").add(repository.getName()));
    if (!nodes.isEmpty() || isStorePending) {
      ObjectNode deleted = report.put("pending", true).putObject("deleted_indices");
      nodes.forEach(deleted.put("object_store", isStorePending).putArray("nodes")::add);
    }
    return report;
  }

  /**
   * Removes from {@code report} the names of snapshots and repositories, which can be those of
   * indices that its reader may not use. It stays pending for them.
   */
  public static ObjectNode removeSnapshotNames(ObjectNode report) {
    return report.remove(List.of("snapshots", "repositories"));
  }

  /** Lists the snapshots of deleted indices that hold an index which {@code filter} accepts. */
  private static void addSnapshots(
      ObjectNode report, ClusterState state, Predicate<IndexInfo> filter) {
    List<String> names =
        state.detachedIndices().values().stream()
            .filter(
                detached ->
                    detached.getRestore().getFailure().isEmpty()
                        && filter.test(detached.getIndex()))
            .map(DetachedIndex::getSnapshot)
            .distinct()
            .sorted()
            .toList();
    if (!names.isEmpty()) {
      names.forEach(report.put("pending", true).putArray("snapshots")::add);
    }
  }

  /** Returns whether {@code copies} are hidden, and may hold a document that their target lost. */
  private static boolean lacksDeleteOfTarget(
      List<CopyReport> copies, Map<ShardId, List<CopyReport>> copiesByShard) {
    CopyReport primary = copies.getFirst();
    var targetId = new ShardId(primary.index().getMergedInto(), primary.shardId().shard());
    return primary.status().hasSweptTargetStart()
        && copiesByShard.getOrDefault(targetId, List.of()).stream()
            .anyMatch(
                target ->
                    target.status().getLastGarbageEnd() > primary.status().getSweptTargetStart());
  }

  private static void addShardIfPending(
      ClusterState state, List<CopyReport> copies, boolean lacksDelete, ArrayNode shards) {
    CopyReport primary = copies.getFirst();
    ShardPlacement placement =
        state.shards().getOrDefault(primary.shardId(), ShardPlacement.getDefaultInstance());
    long garbageEnd =
        CopyReport.summarizeStatistic(copies, false, CopyStatus::getLastGarbageEnd).getMax();
    List<String> nodes =
        copies.stream()
            .filter(copy -> isNodePending(copy, garbageEnd) || (lacksDelete && copy.isServing()))
            .map(CopyReport::node)
            .toList();
    boolean isStorePending =
        placement.getCollectedStart() < garbageEnd
            || placement.getRetainsObjects()
            || copies.stream().anyMatch(ErasureReport::mayHaveLeftObjects)
            // A follower's replaced commit may hold a tail that was rolled back.
            || (placement.hasUpstream()
                && placement.getCommitPinsList().stream()
                    .anyMatch(pin -> !pin.getCommit().equals(placement.getCommit())));
    if (nodes.isEmpty() && !isStorePending) {
      return;
    }
    ObjectNode shard =
        shards
            .addObject()
            .put("index", primary.index().getName())
            .put("shard", primary.shardId().shard())
            .put(
                "documents",
                CopyReport.summarizeStatistic(copies, false, CopyStatus::getGarbageCount).getMax())
            .put("object_store", isStorePending);
    nodes.forEach(shard.putArray("nodes")::add);
    if (!ClusterState.isVisible(primary.index())) {
      shard.put("hidden", true);
    }
    if (placement.hasGarbageSinceMillis()) {
      shard.put(
          "age_ms",
          Math.max(0, RunningTime.getMillis(state.cluster()) - placement.getGarbageSinceMillis()));
    }
    if (copies.stream().anyMatch(copy -> isGarbagePinned(copy.status(), garbageEnd))
        && placement.getCollectedStart() >= garbageEnd) {
      shard.put("blocked_by", "search_context");
    }
    if (placement.getRetainsObjects()) {
      shard.put("blocked_by", "restore");
    }
    copies.stream()
        .map(copy -> copy.status().getCompactionObstacle())
        .filter(obstacle -> !obstacle.isEmpty())
        .findFirst()
        .ifPresent(obstacle -> shard.put("blocked_by", obstacle));
  }

  /** A scroll or point in time keeps unlinked segments open, also after its copy has moved. */
  private static boolean isGarbagePinned(CopyStatus status, long garbageEnd) {
    return status.hasPinnedHistoryStart() && status.getPinnedHistoryStart() < garbageEnd;
  }

  private static boolean isNodePending(CopyReport copy, long garbageEnd) {
    CopyStatus status = copy.status();
    if (isGarbagePinned(status, garbageEnd)) {
      return true;
    }
    // No copy counts a document of a rolled-back tail as garbage.
    if (status.getHasFormerCopy() || (garbageEnd > 0 && status.getHasUnusedFiles())) {
      return true;
    }
    if (copy.role() == CopyReport.Role.NONE) {
      // A node that has yet to learn of its removal still has its copy.
      return garbageEnd > 0 && (copy.hasFailed() || copy.isServing());
    }
    // A copy that does not serve, or has yet to apply a delete, may hold anything.
    return !copy.isServing() || status.getIsErasurePending() || status.getAppliedEnd() < garbageEnd;
  }

  /** A former primary's upload can store objects after its successor has collected the garbage. */
  private static boolean mayHaveLeftObjects(CopyReport copy) {
    return copy.status().getIsCollectionPending()
        || (copy.status().getIsStoring() && copy.role() != CopyReport.Role.PRIMARY);
  }
}
