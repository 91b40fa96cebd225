package dev.convoy.server.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.ShardPlacement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Formats where deleted or replaced documents may still be stored in this cluster. */
final class ErasureReport {
  private ErasureReport() {}

  static ObjectNode formatReport(ClusterState state, List<CopyReport> reports) {
    ArrayNode shards = Json.MAPPER.createArrayNode();
    reports.stream()
        .collect(
            Collectors.groupingBy(CopyReport::shardId, LinkedHashMap::new, Collectors.toList()))
        .values()
        .forEach(copies -> addShardIfPending(state, copies, shards));
    return Json.MAPPER.createObjectNode().put("pending", !shards.isEmpty()).set("shards", shards);
  }

  private static void addShardIfPending(
      ClusterState state, List<CopyReport> copies, ArrayNode shards) {
    CopyReport primary = copies.getFirst();
    ShardPlacement placement =
        state.shards().getOrDefault(primary.shardId(), ShardPlacement.getDefaultInstance());
    long garbageEnd =
        CopyReport.summarizeStatistic(copies, false, CopyStatus::getLastGarbageEnd).getMax();
    // A copy that does not serve, or has yet to apply a delete, may hold anything.
    List<String> nodes =
        copies.stream()
            .filter(
                copy ->
                    !copy.isServing()
                        || copy.status().getIsErasurePending()
                        || copy.status().getAppliedEnd() < garbageEnd)
            .map(CopyReport::node)
            .toList();
    boolean isStorePending = placement.getCollectedStart() < garbageEnd;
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
    copies.stream()
        .map(copy -> copy.status().getCompactionObstacle())
        .filter(obstacle -> !obstacle.isEmpty())
        .findFirst()
        .ifPresent(obstacle -> shard.put("blocked_by", obstacle));
  }
}
