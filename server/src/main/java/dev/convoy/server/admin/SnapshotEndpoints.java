package dev.convoy.server.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.NameExpression;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.StartRestore;
import dev.convoy.protocol.controller.ClusterSettings;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.server.admin.HealthMonitor.Assessment;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.CatalogBarrier;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.rest.CatalogEndpoints;
import dev.convoy.server.rest.TargetResolver;
import dev.convoy.server.snapshot.RestoreOptions;
import dev.convoy.server.snapshot.SnapshotViews;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists, restores and purges the snapshots of deleted streams and indices. */
final class SnapshotEndpoints {
  private static final String SNAPSHOT_PATH = "/_snapshot/{repository}/{snapshot}";

  /** Bounds {@code wait_for_completion}, unless the request has a {@code timeout}. */
  private static final Duration COMPLETION_TIMEOUT = Duration.ofHours(12);

  private final MetadataService metadata;
  private final HealthMonitor health;

  SnapshotEndpoints(MetadataService metadata, HealthMonitor health) {
    this.metadata = metadata;
    this.health = health;
  }

  void registerRoutes(Router router) {
    Set<String> parameters = CatalogEndpoints.TIMEOUT_PARAMETERS;
    router.addSynchronous("GET", SNAPSHOT_PATH, Privilege.ADMIN, parameters, this::getSnapshots);
    router.add("DELETE", SNAPSHOT_PATH, Privilege.ADMIN, parameters, this::purgeSnapshots);
    router.addWithBody(
        "POST",
        SNAPSHOT_PATH + "/_restore",
        Privilege.ADMIN,
        Route.addParameters(parameters, "wait_for_completion"),
        this::restoreSnapshot);
    router.addSynchronous("GET", "/_restore", Privilege.ADMIN, parameters, this::getRestores);
    router.add("DELETE", "/_restore/{id}", Privilege.ADMIN, parameters, this::cancelRestore);
  }

  private RestResponse getSnapshots(RestRequest request) {
    ClusterState state = metadata.getState();
    List<DeletedSnapshot> snapshots = selectSnapshots(state, request);
    return RestResponse.generateJson(
        request,
        json -> {
          json.writeStartObject();
          json.writeArrayPropertyStart("snapshots");
          snapshots.forEach(
              snapshot -> json.writePOJO(SnapshotViews.describeSnapshot(state, snapshot)));
          json.writeEndArray();
          json.writeEndObject();
        });
  }

  private CompletableFuture<RestResponse> purgeSnapshots(RestRequest request) {
    ClusterState state = metadata.getState();
    String expression = request.getParameter("snapshot");
    if (!ClusterSettings.isWildcardDeletionAllowed(state.cluster())
        && (expression.contains("*") || expression.equals("_all"))) {
      throw ConvoyException.illegalArgument(
          "Wildcard expressions or all snapshots are not allowed while [action.destructive_requires_name] is true");
    }
    return CatalogEndpoints.submitCommands(
        metadata,
        selectSnapshots(state, request).stream()
            .map(
                snapshot ->
                    createCommand(
                        SnapshotCommand.newBuilder().setPurgeSnapshot(snapshot.getName())))
            .toList());
  }

  private CompletableFuture<RestResponse> restoreSnapshot(RestRequest request) {
    checkRepository(request);
    RestoreOptions options = RestoreOptions.parse(request.parseBody());
    boolean waitsForCompletion = request.getBoolean("wait_for_completion", false);
    Duration timeout = request.getDuration("timeout", COMPLETION_TIMEOUT);
    DeletedSnapshot snapshot =
        DeletedSnapshot.resolveName(metadata.getState(), request.getParameter("snapshot"));

    if (!options.indices().selects(snapshot.getTargetName())) {
      throw ConvoyException.illegalArgument(
          "[indices] must select [%s], which is all that the snapshot holds"
              .formatted(snapshot.getTargetName()));
    }
    StartRestore start =
        StartRestore.newBuilder()
            .setId(ThreadLocalRandom.current().nextLong())
            .setSnapshot(snapshot.getName())
            .setTarget(options.renameTarget(snapshot.getTargetName()))
            .setAllowsPartial(options.allowsPartial())
            .setIncludesAliases(options.includesAliases())
            .build();

    return Deletions.waitForUploads(metadata, request, List.of(snapshot))
        .thenCompose(
            _ ->
                metadata.submit(
                    createCommand(SnapshotCommand.newBuilder().setStartRestore(start)).build()))
        .thenCompose(
            _ ->
                waitsForCompletion
                    ? waitForCompletion(request, start, timeout)
                    : CompletableFuture.completedFuture(
                        RestResponse.ofJson(
                            Json.MAPPER
                                .createObjectNode()
                                .put("accepted", true)
                                .put("id", ShardId.formatUuid(start.getId())))));
  }

  /** Completes once every node lists the result, and each of its shards has a started copy. */
  private CompletableFuture<RestResponse> waitForCompletion(
      RestRequest request, StartRestore start, Duration timeout) {
    Restore restore = Restore.listRestores(metadata.getState()).get(start.getId());
    long firstUuid = restore == null ? 0 : restore.indices().getFirst().getIndex().getUuid();
    Supplier<ConvoyException> timeoutError =
        () ->
            new ConvoyException(
                ErrorCode.REQUEST_TIMEOUT,
                "the restore of [%s] continues after [timeout]".formatted(start.getTarget()));
    // A stream or index that was deleted again at once ends the wait too.
    Predicate<Assessment> isStarted =
        assessment ->
            assessment.total().status() != Health.Status.RED || assessment.isTargetMissing();
    return CatalogBarrier.poll(
            () -> isPublished(firstUuid), timeout, request.executor(), timeoutError)
        .thenCompose(_ -> metadata.synchronizeState())
        .thenCompose(
            _ ->
                health.waitUntil(
                    () ->
                        health.assessSelection(
                            state ->
                                TargetResolver.resolveIndices(state, request, start.getTarget())),
                    isStarted,
                    timeout.minusNanos(System.nanoTime() - request.receivedNanos())))
        .thenApply(
            assessment -> {
              if (!isStarted.test(assessment)) {
                throw timeoutError.get();
              }
              ObjectNode response = Json.MAPPER.createObjectNode();
              ObjectNode result =
                  response.putObject("snapshot").put("snapshot", start.getSnapshot());
              assessment.byIndex().keySet().forEach(result.putArray("indices")::add);
              result
                  .putObject("shards")
                  .put("total", assessment.countShards())
                  .put("failed", 0)
                  .put("successful", assessment.countShards());
              return RestResponse.ofJson(response);
            });
  }

  /** Fails with the reason of a failed restore. */
  private boolean isPublished(long uuid) {
    DetachedIndex target = metadata.getState().detachedIndices().get(uuid);
    if (target != null && target.hasRestore() && !Restore.isRunning(target)) {
      throw new ConvoyException(
          ErrorCode.SNAPSHOT_RESTORE,
          "the restore has failed and changed nothing: " + target.getRestore().getFailure());
    }
    return target == null || !target.hasRestore();
  }

  private RestResponse getRestores(RestRequest request) {
    ObjectNode response = Json.MAPPER.createObjectNode();
    ArrayNode entries = response.putArray("restores");
    Restore.listRestores(metadata.getState())
        .values()
        .forEach(restore -> entries.add(SnapshotViews.describeRestore(restore)));
    return RestResponse.ofJson(response);
  }

  private CompletableFuture<RestResponse> cancelRestore(RestRequest request) {
    String id = request.getParameter("id");
    Restore restore =
        Restore.listRestores(metadata.getState()).values().stream()
            .filter(
                candidate ->
                    candidate.isRunning() && ShardId.formatUuid(candidate.getId()).equals(id))
            .findAny()
            .orElseThrow(() -> createMissingRestoreError(id));

    return metadata
        .submit(
            createCommand(Restore.createFailureCommand(restore.getId(), "cancelled by a request"))
                .build())
        .thenApply(
            _ -> {
              if (!Restore.listRestores(metadata.getState()).containsKey(restore.getId())) {
                throw createMissingRestoreError(id);
              }
              return RestResponse.ofAcknowledgement();
            });
  }

  /** A name selects a snapshot, or every snapshot of the stream or index that had this name. */
  private static List<DeletedSnapshot> selectSnapshots(ClusterState state, RestRequest request) {
    checkRepository(request);
    NameExpression names = NameExpression.parse(request.getParameter("snapshot"));
    List<DeletedSnapshot> selected =
        DeletedSnapshot.listSnapshots(state).values().stream()
            .filter(
                snapshot ->
                    names.selects(snapshot.getName()) || names.selects(snapshot.getDeletedName()))
            .sorted(
                Comparator.comparingLong(
                    snapshot -> snapshot.indices().getFirst().getRunningMillis()))
            .toList();
    for (String name : names.listConcreteNames()) {
      if (selected.stream()
          .noneMatch(
              snapshot ->
                  name.equals(snapshot.getName()) || name.equals(snapshot.getDeletedName()))) {
        throw DeletedSnapshot.createMissingError(name);
      }
    }
    return selected;
  }

  private static void checkRepository(RestRequest request) {
    String name = request.getParameter("repository");
    if (!name.equals(DeletedSnapshot.REPOSITORY)) {
      throw new ConvoyException(
          ErrorCode.REPOSITORY_MISSING,
          "[%s] missing; the only repository is [%s]".formatted(name, DeletedSnapshot.REPOSITORY));
    }
  }

  private static ConvoyException createMissingRestoreError(String id) {
    return new ConvoyException(ErrorCode.RESOURCE_NOT_FOUND, "restore [" + id + "] is not running");
  }

  private static Command.Builder createCommand(SnapshotCommand.Builder command) {
    return Command.newBuilder().setSnapshot(command);
  }
}
