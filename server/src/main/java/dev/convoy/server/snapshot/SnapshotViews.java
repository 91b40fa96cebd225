package dev.convoy.server.snapshot;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.protocol.controller.ClusterSettings;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Restore;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Formats snapshots and restores. */
public final class SnapshotViews {
  private SnapshotViews() {}

  public static ObjectNode describeSnapshot(ClusterState state, DeletedSnapshot snapshot) {
    DetachedIndex first = snapshot.indices().getFirst();
    long ageMillis = Math.max(0, RunningTime.getMillis(state.cluster()) - first.getRunningMillis());
    long deletedMillis = first.getDeletion().getWallMillis();
    ObjectNode view =
        Json.MAPPER
            .createObjectNode()
            .put("snapshot", snapshot.getName())
            .put("repository", DeletedSnapshot.REPOSITORY)
            .put("state", snapshot.getState(state).name())
            .put("include_global_state", false)
            .put("start_time", Instant.ofEpochMilli(deletedMillis).toString())
            .put("start_time_in_millis", deletedMillis)
            .put(
                "expires_in_millis",
                Math.max(
                    0, ClusterSettings.getUndeletePeriod(state.cluster()).toMillis() - ageMillis));
    ArrayNode streams = view.putArray("data_streams");
    if (first.hasStream()) {
      streams.add(snapshot.getTargetName());
    }
    return addIndices(view, snapshot.indices());
  }

  public static ObjectNode describeRestore(Restore restore) {
    ObjectNode view =
        Json.MAPPER
            .createObjectNode()
            .put("id", ShardId.formatUuid(restore.getId()))
            .put("repository", restore.indices().getFirst().getRestore().getRepository())
            .put("snapshot", restore.getSnapshotName())
            .put("target", restore.getTargetName())
            .put("state", restore.isRunning() ? "IN_PROGRESS" : "FAILED");
    if (!restore.isRunning()) {
      view.put("reason", restore.getFailure());
    }
    view.put(
        "copied_size_in_bytes",
        sumSizes(restore.streamShards().filter(DetachedIndex.Shard::getIsFinal)));
    return addIndices(view, restore.indices());
  }

  private static ObjectNode addIndices(ObjectNode view, List<DetachedIndex> indices) {
    ArrayNode names = view.putArray("indices");
    indices.forEach(index -> names.add(index.getIndex().getName()));
    List<DetachedIndex.Shard> shards =
        indices.stream().flatMap(index -> index.getShardsList().stream()).toList();
    view.put("size_in_bytes", sumSizes(shards.stream()))
        .putObject("shards")
        .put("total", shards.size())
        .put("successful", shards.stream().filter(DetachedIndex.Shard::getIsFinal).count());
    return view;
  }

  private static long sumSizes(Stream<DetachedIndex.Shard> shards) {
    return shards.mapToLong(shard -> shard.getCommit().getSizeBytes()).sum();
  }
}
