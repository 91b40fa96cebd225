package dev.convoy.server.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.proto.Command;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.metadata.client.CatalogBarrier;
import dev.convoy.server.metadata.client.CommandBatches;
import dev.convoy.server.metadata.client.MetadataService;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/** Runs a user's deletion of streams or indices. */
public final class Deletions {
  public static final String PURGE_PARAMETER = "purge";

  private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(10);

  private Deletions() {}

  /**
   * Answers once an undelete would return every acknowledged write, or else lists the snapshots of
   * which that is not true. The deletion has taken effect either way.
   *
   * @param getUuid returns the UUID of an index that the deletion of a target removes
   */
  public static <T> CompletableFuture<RestResponse> submitDeletions(
      MetadataService metadata,
      RestRequest request,
      List<T> targets,
      Function<T, Long> getUuid,
      Function<T, Command.Builder> createCommand) {
    boolean isPurged = request.getBoolean(PURGE_PARAMETER, false);
    Set<Long> uuids = targets.stream().map(getUuid).collect(Collectors.toSet());
    List<Command> commands =
        targets.stream()
            .map(createCommand)
            .map(command -> command.setPurge(isPurged).build())
            .toList();
    return CommandBatches.submitAll(metadata, commands)
        .thenCompose(
            _ -> {
              List<DeletedSnapshot> snapshots =
                  DeletedSnapshot.listSnapshots(metadata.getState(), uuids);
              return waitForUploads(metadata, request, snapshots)
                  .thenApply(_ -> formatResponse(metadata.getState(), uuids, isPurged));
            });
  }

  /** Completes once no snapshot is in progress, or after a timeout. */
  public static CompletableFuture<?> waitForUploads(
      MetadataService metadata, RestRequest request, List<DeletedSnapshot> snapshots) {
    return CatalogBarrier.poll(
            () ->
                snapshots.stream()
                    .noneMatch(
                        snapshot ->
                            snapshot.getState(metadata.getState())
                                == DeletedSnapshot.State.IN_PROGRESS),
            UPLOAD_TIMEOUT,
            request.executor(),
            () -> ConvoyException.shardUnavailable("the upload has not finished"))
        .handle((_, _) -> true);
  }

  private static RestResponse formatResponse(
      ClusterState state, Set<Long> uuids, boolean isPurged) {
    ObjectNode response = Json.MAPPER.createObjectNode().put("acknowledged", true);
    if (!isPurged
        && ClusterSettings.getUndeletePeriod(state.cluster()).isPositive()
        && !state.detachedIndices().keySet().containsAll(uuids)) {
      response
          .withArrayProperty("incomplete_snapshots")
          .addObject()
          .put("state", "MISSING")
          .put(
              "reason",
              "only a leader cluster at feature level 4 or above keeps a snapshot, so the deletion is final");
    }
    for (DeletedSnapshot snapshot : DeletedSnapshot.listSnapshots(state, uuids)) {
      DeletedSnapshot.State snapshotState = snapshot.getState(state);
      if (snapshotState != DeletedSnapshot.State.SUCCESS) {
        response
            .withArrayProperty("incomplete_snapshots")
            .addObject()
            .put("snapshot", snapshot.getName())
            .put("state", snapshotState.name());
      }
    }
    return RestResponse.ofJson(response);
  }
}
