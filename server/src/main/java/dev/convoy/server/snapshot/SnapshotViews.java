package dev.convoy.server.snapshot;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.HealthProblem;
import dev.convoy.model.proto.OperationOutcome;
import dev.convoy.model.proto.RepositoryOperation;
import dev.convoy.model.proto.SnapshotEntry;
import dev.convoy.model.proto.SnapshotPolicy;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.protocol.snapshot.Schedule;
import dev.convoy.protocol.snapshot.StoredSnapshot;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Formats snapshots and restores. */
public final class SnapshotViews {
  private SnapshotViews() {}

  /** {@code loss} is null unless no copy has one of the snapshot's shards. */
  public static ObjectNode describeSnapshot(
      ClusterState state, DeletedSnapshot snapshot, @Nullable String loss) {
    DetachedIndex first = snapshot.indices().getFirst();
    long ageMillis = Math.max(0, RunningTime.getMillis(state.cluster()) - first.getRunningMillis());

    ObjectNode view =
        describeStart(
                DeletedSnapshot.REPOSITORY,
                snapshot.getName(),
                snapshot.indices().getLast().getIndex().getUuid(),
                first.getDeletion().getWallMillis(),
                "")
            .put("state", snapshot.getState(state).name())
            .put("include_global_state", false)
            .put(
                "expires_in_millis",
                Math.max(
                    0, ClusterSettings.getUndeletePeriod(state.cluster()).toMillis() - ageMillis));
    if (loss != null) {
      view.put("state", "FAILED").put("reason", loss);
    }
    ArrayNode streams = view.putArray("data_streams");
    if (first.hasStream()) {
      streams.add(snapshot.getTargetName());
    }
    return addIndices(view, snapshot.indices());
  }

  /** {@code content} is null if the view omits the names of the indices. */
  public static ObjectNode describeSnapshot(
      String repository, SnapshotEntry snapshot, @Nullable StoredSnapshot content) {
    ObjectNode view =
        describeStart(
                repository,
                snapshot.getName(),
                snapshot.getId(),
                snapshot.getStartMillis(),
                snapshot.getPolicy())
            .put("state", snapshot.getIsPartial() ? "PARTIAL" : "SUCCESS")
            .put("cluster", snapshot.getClusterName())
            .put("include_global_state", snapshot.getIncludesGlobalState())
            .put("end_time", Instant.ofEpochMilli(snapshot.getEndMillis()).toString())
            .put("end_time_in_millis", snapshot.getEndMillis())
            .put(
                "duration_in_millis",
                Math.max(0, snapshot.getEndMillis() - snapshot.getStartMillis()))
            .put("size_in_bytes", snapshot.getSizeBytes())
            .put("copied_size_in_bytes", snapshot.getCopiedBytes());
    view.putArray("failures");
    view.putObject("shards")
        .put("total", snapshot.getShardCount())
        .put("failed", 0)
        .put("successful", snapshot.getShardCount());
    if (content != null) {
      ArrayNode indices = view.putArray("indices");
      ArrayNode streams = view.putArray("data_streams");
      content
          .listTargets()
          .forEach(
              (target, parts) -> {
                parts.forEach(part -> indices.add(part.getIndex().getName()));
                if (parts.getFirst().hasStream()) {
                  streams.add(target);
                }
              });
    }
    return view;
  }

  /** Describes the snapshot that {@code repository} is creating. */
  public static ObjectNode describeCreation(SnapshotRepository repository) {
    RepositoryOperation operation = repository.getOperation();
    ObjectNode view =
        describeStart(
                repository.getName(),
                operation.getCreation().getName(),
                operation.getId(),
                operation.getStartMillis(),
                operation.getCreation().getPolicy())
            .put("state", "IN_PROGRESS")
            .put("include_global_state", operation.getCreation().getIncludesGlobalState())
            .put("node", operation.getNode());
    view.putObject("shards")
        .put("total", operation.getTotalShardCount())
        .put("failed", 0)
        .put("successful", operation.getStoredShardCount());
    return operation.getFailureCount() == 0 ? view : view.put("reason", operation.getFailure());
  }

  public static ObjectNode describeRepository(SnapshotRepository repository) {
    SnapshotRepository.Location location = repository.getLocation();
    ObjectNode view = Json.MAPPER.createObjectNode().put("type", "s3");
    view.putObject("settings")
        .put("bucket", location.getBucket())
        .put("base_path", location.getBasePath())
        .put("client", location.getClient())
        .put("readonly", Boolean.toString(location.getIsReadonly()));
    addOutcome(view, "last_success", repository.getLastSuccess());
    addOutcome(view, "last_failure", repository.getLastFailure());
    return view;
  }

  public static ObjectNode describePolicy(ClusterState state, SnapshotPolicy policy) {
    long nowMillis = System.currentTimeMillis();
    ObjectNode view =
        Json.MAPPER.createObjectNode().set("policy", Json.MAPPER.readTree(policy.getJson()));
    view.put(
        "next_execution_millis",
        nowMillis
            + Math.max(
                0,
                Schedule.getDelayMillis(
                    policy, nowMillis, RunningTime.getMillis(state.cluster()))));
    addOutcome(view, "last_success", policy.getLastSuccess());
    addOutcome(view, "last_failure", policy.getLastFailure());
    return view;
  }

  /** {@code problems} are those of the cluster's health, which may say why a restore waits. */
  public static ObjectNode describeRestore(Restore restore, List<HealthProblem> problems) {
    ObjectNode view =
        Json.MAPPER
            .createObjectNode()
            .put("id", ShardId.formatUuid(restore.getId()))
            .put("repository", restore.getRepository())
            .put("snapshot", restore.getSnapshotName())
            .put("target", restore.getTargetName())
            .put("state", restore.isRunning() ? "IN_PROGRESS" : "FAILED");
    if (!restore.isRunning()) {
      view.put("reason", restore.getFailure());
    } else {
      problems.stream()
          .filter(
              problem ->
                  problem
                      .getReason()
                      .contains(Restore.formatWaitReason(restore.getRepository(), "")))
          .findFirst()
          .ifPresent(problem -> view.put("reason", problem.getReason()));
    }
    view.put(
        "copied_size_in_bytes",
        sumSizes(restore.streamShards().filter(DetachedIndex.Shard::getIsFinal)));
    return addIndices(view, restore.indices());
  }

  private static ObjectNode describeStart(
      String repository, String name, long id, long startMillis, String policy) {
    ObjectNode view =
        Json.MAPPER
            .createObjectNode()
            .put("snapshot", name)
            .put("uuid", ShardId.formatUuid(id))
            .put("repository", repository)
            .put("start_time", Instant.ofEpochMilli(startMillis).toString())
            .put("start_time_in_millis", startMillis);
    if (!policy.isEmpty()) {
      view.putObject("metadata").put("policy", policy);
    }
    return view;
  }

  private static void addOutcome(ObjectNode view, String key, OperationOutcome outcome) {
    if (outcome.getStartMillis() != 0) {
      ObjectNode entry =
          view.putObject(key)
              .put("snapshot_name", outcome.getSnapshot())
              .put("time", outcome.getStartMillis());
      if (!outcome.getFailure().isEmpty()) {
        entry.put("details", outcome.getFailure());
      }
    }
  }

  private static ObjectNode addIndices(ObjectNode view, List<DetachedIndex> indices) {
    ArrayNode names = view.putArray("indices");
    indices.forEach(index -> names.add(index.getIndex().getName()));
    List<DetachedIndex.Shard> shards =
        indices.stream().flatMap(index -> index.getShardsList().stream()).toList();
    view.put("size_in_bytes", sumSizes(shards.stream()))
        .putObject("shards")
        .put("total", shards.size())
        .put("failed", 0)
        .put("successful", shards.stream().filter(DetachedIndex.Shard::getIsFinal).count());
    return view;
  }

  private static long sumSizes(Stream<DetachedIndex.Shard> shards) {
    return shards.mapToLong(shard -> shard.getCommit().getSizeBytes()).sum();
  }
}
