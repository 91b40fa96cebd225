package dev.convoy.server.api.admin;

import static dev.convoy.server.api.admin.RepositoryRequests.createCommand;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.HealthProblem;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.SnapshotEntry;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.model.proto.StartRestore;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.protocol.snapshot.StoredSnapshot;
import dev.convoy.server.admin.Deletions;
import dev.convoy.server.admin.Health;
import dev.convoy.server.admin.HealthMonitor;
import dev.convoy.server.admin.HealthMonitor.Assessment;
import dev.convoy.server.api.catalog.CatalogEndpoints;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.CatalogBarrier;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.ClientDefaults;
import dev.convoy.server.snapshot.RestoreOptions;
import dev.convoy.server.snapshot.SnapshotViews;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Starts, lists and cancels restores. */
final class RestoreEndpoints {
  private final MetadataService metadata;
  private final HealthMonitor health;
  private final RepositoryRequests requests;

  /** What one request restores. It all starts in one catalog change, or none of it. */
  private record Plan(String snapshot, List<Resource> globalState, List<StartRestore> restores) {}

  RestoreEndpoints(MetadataService metadata, HealthMonitor health, RepositoryRequests requests) {
    this.metadata = metadata;
    this.health = health;
    this.requests = requests;
  }

  void registerRoutes(Router router) {
    Set<String> parameters = CatalogEndpoints.TIMEOUT_PARAMETERS;
    router.addWithBody(
        "POST",
        SnapshotEndpoints.PATH + "/_restore",
        Privilege.ADMIN,
        Route.addParameters(parameters, "wait_for_completion"),
        this::restoreSnapshot);
    router.add("GET", "/_restore", Privilege.ADMIN, parameters, _ -> getRestores());
    router.add("DELETE", "/_restore/{id}", Privilege.ADMIN, parameters, this::cancelRestore);
  }

  private CompletableFuture<RestResponse> restoreSnapshot(RestRequest request) {
    RestoreOptions options = RestoreOptions.parse(ClientDefaults.parseSnapshotBody(request));
    boolean waitsForCompletion = request.getBoolean("wait_for_completion", false);
    Duration timeout = request.getDuration("timeout", RepositoryRequests.COMPLETION_TIMEOUT);
    return (SnapshotEndpoints.namesDeletedIndices(request)
            ? planUndelete(request, options)
            : planRestore(request, options))
        .thenCompose(
            plan -> {
              List<Command.Builder> commands = new ArrayList<>();
              plan.globalState.forEach(
                  resource ->
                      commands.add(
                          Command.newBuilder().setPutResource(resource).setIsRestored(true)));
              plan.restores.forEach(
                  restore ->
                      commands.add(
                          createCommand(SnapshotCommand.newBuilder().setStartRestore(restore))));
              if (commands.isEmpty()) {
                throw ConvoyException.illegalArgument(
                    "[indices] selects no stream or plain index of snapshot [%s]"
                        .formatted(plan.snapshot));
              }
              return CatalogEndpoints.submitCommands(metadata, commands)
                  .thenCompose(
                      _ ->
                          waitsForCompletion
                              ? waitForCompletion(request, plan, timeout)
                              : CompletableFuture.completedFuture(formatAcceptance(plan)));
            });
  }

  private CompletableFuture<Plan> planUndelete(RestRequest request, RestoreOptions options) {
    DeletedSnapshot snapshot =
        DeletedSnapshot.resolveName(metadata.getState(), request.getParameter("snapshot"));
    if (options.includesGlobalState()) {
      throw ConvoyException.illegalArgument(
          "[include_global_state] must be false, because the snapshot has no global state");
    }
    List<StartRestore> restores =
        describeRestores(
            options,
            snapshot.indices(),
            sources -> {
              if (sources.size() < snapshot.indices().size()) {
                throw ConvoyException.illegalArgument(
                    "[indices] selects %d of the %d backing indices of [%s], but a deleted stream is restored as a whole"
                        .formatted(
                            sources.size(), snapshot.indices().size(), snapshot.getTargetName()));
              }
              return StartRestore.newBuilder().setSnapshot(snapshot.getName());
            });
    return Deletions.waitForUploads(metadata, request, List.of(snapshot))
        .thenApply(_ -> new Plan(snapshot.getName(), List.of(), restores));
  }

  private CompletableFuture<Plan> planRestore(RestRequest request, RestoreOptions options) {
    SnapshotRepository repository = requests.getRepository(request);
    return requests.readRepository(
        repository,
        reader -> {
          List<SnapshotEntry> entries =
              SnapshotEndpoints.selectEntries(request, requests.listSnapshots(reader));
          if (entries.size() != 1) {
            throw ConvoyException.illegalArgument(
                "[%s] must select one snapshot, but selects those with the UUIDs %s"
                    .formatted(
                        request.getParameter("snapshot"),
                        entries.stream().map(entry -> ShardId.formatUuid(entry.getId())).toList()));
          }
          SnapshotEntry entry = entries.getFirst();
          if (entry.getIsPartial() && !options.allowsPartial()) {
            throw DeletedSnapshot.createPartialError(entry.getName());
          }
          if (options.includesGlobalState() && !entry.getIncludesGlobalState()) {
            throw ConvoyException.illegalArgument(
                "[include_global_state] must be false, because the snapshot has no global state");
          }
          StoredSnapshot snapshot = reader.readSnapshot(entry);
          return new Plan(
              entry.getName(),
              options.includesGlobalState() ? snapshot.root().getResourcesList() : List.of(),
              describeRestores(
                  options,
                  snapshot.root().getDetachedIndicesList(),
                  sources -> snapshot.describeRestore(repository.getName(), sources)));
        });
  }

  /** Returns one restore for each stream or plain index that {@code options} select. */
  private static List<StartRestore> describeRestores(
      RestoreOptions options,
      List<DetachedIndex> snapshotIndices,
      Function<List<DetachedIndex>, StartRestore.Builder> describeSources) {
    return options.selectTargets(snapshotIndices).entrySet().stream()
        .map(
            target ->
                describeSources
                    .apply(target.getValue())
                    .setId(ThreadLocalRandom.current().nextLong())
                    .setTarget(target.getKey())
                    .setAllowsPartial(options.allowsPartial())
                    .setIncludesAliases(options.includesAliases())
                    .build())
        .toList();
  }

  private static RestResponse formatAcceptance(Plan plan) {
    ObjectNode response = Json.MAPPER.createObjectNode().put("accepted", true);
    ObjectNode ids = response.putObject("restores");
    plan.restores.forEach(
        restore -> ids.put(restore.getTarget(), ShardId.formatUuid(restore.getId())));
    return RestResponse.ofJson(response);
  }

  /** Completes once every node lists the results, and each of their shards has a started copy. */
  private CompletableFuture<RestResponse> waitForCompletion(
      RestRequest request, Plan plan, Duration timeout) {
    Map<Long, Restore> restores = Restore.listRestores(metadata.getState());
    List<Long> uuids =
        plan.restores.stream()
            .flatMap(start -> Stream.ofNullable(restores.get(start.getId())))
            .map(restore -> restore.indices().getFirst().getIndex().getUuid())
            .toList();
    Set<String> targets =
        plan.restores.stream().map(StartRestore::getTarget).collect(Collectors.toSet());
    Supplier<ConvoyException> timeoutError =
        () ->
            new ConvoyException(
                ErrorCode.REQUEST_TIMEOUT,
                "the restore of [%s] continues after [timeout]; see GET /_restore"
                    .formatted(plan.snapshot));
    Predicate<Assessment> isStarted =
        assessment -> assessment.total().status() != Health.Status.RED;
    return CatalogBarrier.poll(
            () -> uuids.stream().filter(uuid -> isPublished(plan, uuid)).count() == uuids.size(),
            timeout,
            request.executor(),
            timeoutError)
        .thenCompose(_ -> metadata.synchronizeState())
        .thenCompose(
            _ ->
                health.waitUntil(
                    () ->
                        health.assessSelection(
                            state ->
                                state.indicesByName().values().stream()
                                    .filter(
                                        index ->
                                            targets.contains(ClusterState.getAccessName(index)))
                                    .toList()),
                    isStarted,
                    timeout.minusNanos(System.nanoTime() - request.receivedNanos())))
        .thenApply(
            assessment -> {
              if (!isStarted.test(assessment)) {
                throw timeoutError.get();
              }
              ObjectNode response = Json.MAPPER.createObjectNode();
              ObjectNode result = response.putObject("snapshot").put("snapshot", plan.snapshot);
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
  private boolean isPublished(Plan plan, long uuid) {
    DetachedIndex target = metadata.getState().detachedIndices().get(uuid);
    if (target != null && target.hasRestore() && !Restore.isRunning(target)) {
      throw new ConvoyException(
          ErrorCode.SNAPSHOT_RESTORE,
          "the restore of [%s] has failed and changed nothing%s: %s"
              .formatted(
                  ClusterState.getAccessName(target.getIndex()),
                  plan.globalState.isEmpty()
                      ? ""
                      : " except for the templates and policies of [include_global_state]",
                  target.getRestore().getFailure()));
    }
    return target == null || !target.hasRestore();
  }

  private CompletableFuture<RestResponse> getRestores() {
    Collection<Restore> restores = Restore.listRestores(metadata.getState()).values();
    CompletableFuture<List<HealthProblem>> problems =
        restores.stream().anyMatch(Restore::isRunning)
            ? health.collectProblems()
            : CompletableFuture.completedFuture(List.of());
    return problems.thenApply(
        found -> {
          ObjectNode response = Json.MAPPER.createObjectNode();
          ArrayNode entries = response.putArray("restores");
          restores.forEach(restore -> entries.add(SnapshotViews.describeRestore(restore, found)));
          return RestResponse.ofJson(response);
        });
  }

  private CompletableFuture<RestResponse> cancelRestore(RestRequest request) {
    String id = request.getParameter("id");
    Restore restore =
        Restore.listRestores(metadata.getState()).values().stream()
            .filter(
                candidate ->
                    candidate.isRunning() && ShardId.formatUuid(candidate.getId()).equals(id))
            .findAny()
            .orElseThrow(() -> createMissingError(id));
    return metadata
        .submit(
            createCommand(Restore.createFailureCommand(restore.getId(), "cancelled by a request"))
                .build())
        .thenApply(
            _ -> {
              if (!Restore.listRestores(metadata.getState()).containsKey(restore.getId())) {
                throw createMissingError(id);
              }
              return RestResponse.ofAcknowledgement();
            });
  }

  private static ConvoyException createMissingError(String id) {
    return new ConvoyException(ErrorCode.RESOURCE_NOT_FOUND, "restore [" + id + "] is not running");
  }
}
