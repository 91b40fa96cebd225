package dev.convoy.server.api.admin;

import static dev.convoy.server.api.admin.RepositoryRequests.createCommand;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.NameExpression;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.RepositoryOperation;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.SnapshotCreation;
import dev.convoy.model.proto.SnapshotEntry;
import dev.convoy.model.proto.SnapshotRemoval;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.model.proto.StartOperation;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Repositories;
import dev.convoy.protocol.snapshot.RepositoryRules;
import dev.convoy.server.admin.LocalSnapshotMonitor;
import dev.convoy.server.api.catalog.CatalogEndpoints;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.ClientDefaults;
import dev.convoy.server.rest.RequiredKeys;
import dev.convoy.server.snapshot.IndexSelection;
import dev.convoy.server.snapshot.RepositoryReader;
import dev.convoy.server.snapshot.SnapshotBodies;
import dev.convoy.server.snapshot.SnapshotViews;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Creates, lists and deletes snapshots, in a repository or of deleted indices. */
final class SnapshotEndpoints {
  static final String PATH = "/_snapshot/{repository}/{snapshot}";

  private final MetadataService metadata;
  private final RepositoryRequests requests;
  private final LocalSnapshotMonitor localSnapshots;

  SnapshotEndpoints(
      MetadataService metadata, RepositoryRequests requests, LocalSnapshotMonitor localSnapshots) {
    this.localSnapshots = localSnapshots;
    this.metadata = metadata;
    this.requests = requests;
  }

  void registerRoutes(Router router) {
    Set<String> parameters = CatalogEndpoints.TIMEOUT_PARAMETERS;
    router.addWithBody(
        "PUT|POST",
        PATH,
        Privilege.ADMIN,
        Route.addParameters(parameters, "wait_for_completion"),
        this::createSnapshot);
    router.add(
        "GET",
        PATH + "|" + PATH + "/_status",
        Privilege.ADMIN,
        Route.addParameters(parameters, "index_names", "ignore_unavailable=false", "verbose=true"),
        request ->
            namesDeletedIndices(request) ? getDeletedSnapshots(request) : getSnapshots(request));
    router.add("DELETE", PATH, Privilege.ADMIN, parameters, this::deleteSnapshots);
  }

  static boolean namesDeletedIndices(RestRequest request) {
    return request.getParameter("repository").equals(DeletedSnapshot.REPOSITORY);
  }

  /** Two clusters can use one name, so a snapshot is also selected by its UUID. */
  static List<SnapshotEntry> selectEntries(RestRequest request, RepositoryReader.Listing listing) {
    try {
      return selectByName(
          request,
          listing.snapshots(),
          (entry, part) ->
              part.matches(entry.getName())
                  || part.pattern().equals(ShardId.formatUuid(entry.getId())));
    } catch (ConvoyException failure) {
      throw failure.getCode() == ErrorCode.SNAPSHOT_MISSING && !listing.failures().isEmpty()
          ? new ConvoyException(
              ErrorCode.REPOSITORY,
              "%s, or is in a catalog that cannot be read: %s"
                  .formatted(failure.getReason(), listing.failures()))
          : failure;
    }
  }

  private CompletableFuture<RestResponse> createSnapshot(RestRequest request) {
    SnapshotRepository repository = requests.getRepository(request);
    SnapshotCreation creation =
        SnapshotBodies.parseCreation(
            request.getParameter("snapshot"), ClientDefaults.parseSnapshotBody(request));
    boolean waitsForCompletion = request.getBoolean("wait_for_completion", false);
    var _ = request.getDuration("timeout", RepositoryRequests.COMPLETION_TIMEOUT);
    StartOperation operation =
        RepositoryRequests.describeOperation(repository).setCreation(creation).build();
    CompletableFuture<CommandResult> start =
        requests
            .readRepository(
                repository,
                reader -> {
                  RepositoryRules.checkNameIsFree(
                      creation.getName(), requests.listSnapshots(reader).snapshots());
                  return IndexSelection.selectForCreation(metadata.getState(), creation);
                })
            .thenCompose(_ -> requests.startOperation(operation));
    if (!waitsForCompletion) {
      return start.thenApply(
          _ -> RestResponse.ofJson(Json.MAPPER.createObjectNode().put("accepted", true)));
    }
    return start
        .thenCompose(
            _ ->
                requests.waitForOperation(
                    request, repository.getName(), operation.getId(), /* failsIfAbandoned= */ true))
        .thenCompose(
            _ ->
                requests.readRepository(
                    repository,
                    reader -> {
                      SnapshotEntry created =
                          requests.listSnapshots(reader).snapshots().stream()
                              .filter(entry -> entry.getId() == operation.getId())
                              .findAny()
                              .orElseThrow(() -> createMissingError(request, creation.getName()));
                      return RestResponse.ofJson(
                          Json.MAPPER
                              .createObjectNode()
                              .set(
                                  "snapshot",
                                  SnapshotViews.describeSnapshot(
                                      repository.getName(),
                                      created,
                                      reader.readSnapshot(created))));
                    }));
  }

  private CompletableFuture<RestResponse> getSnapshots(RestRequest request) {
    SnapshotRepository repository = requests.getRepository(request);
    boolean listsIndices = request.getBoolean("index_names", true);
    return requests.readRepository(
        repository,
        reader -> {
          RepositoryReader.Listing listing = listWithRunning(repository, reader);
          return formatList(
              request,
              listing.failures(),
              selectEntries(request, listing).stream()
                  .map(
                      entry ->
                          entry.getRootKey().isEmpty()
                              ? SnapshotViews.describeCreation(repository)
                              : describeStored(repository, entry, listsIndices ? reader : null)));
        });
  }

  /** A snapshot that cannot be read is listed with the reason, so that it can be deleted. */
  private static ObjectNode describeStored(
      SnapshotRepository repository, SnapshotEntry entry, @Nullable RepositoryReader reader) {
    try {
      return SnapshotViews.describeSnapshot(
          repository.getName(), entry, reader == null ? null : reader.readSnapshot(entry));
    } catch (IOException | CorruptDataException failure) {
      return SnapshotViews.describeSnapshot(repository.getName(), entry, null)
          .put("reason", "cannot be read: " + failure.getMessage());
    }
  }

  private CompletableFuture<RestResponse> getDeletedSnapshots(RestRequest request) {
    ClusterState state = metadata.getState();
    return requests
        .runBlocking(() -> selectDeleted(state, request))
        .thenCompose(
            snapshots ->
                localSnapshots
                    .findLosses(state, snapshots)
                    .thenCompose(
                        losses ->
                            requests.runBlocking(
                                () ->
                                    formatList(
                                        request,
                                        Map.of(),
                                        snapshots.stream()
                                            .map(
                                                snapshot ->
                                                    SnapshotViews.describeSnapshot(
                                                        state,
                                                        snapshot,
                                                        losses.get(snapshot.getName())))))));
  }

  private CompletableFuture<RestResponse> deleteSnapshots(RestRequest request) {
    ClusterState state = metadata.getState();
    if (!ClusterSettings.isWildcardDeletionAllowed(state.cluster())
        && NameExpression.parse(request.getParameter("snapshot")).selectsByWildcard()) {
      throw ConvoyException.illegalArgument(
          "Wildcard expressions or all snapshots are not allowed while [action.destructive_requires_name] is true");
    }
    if (namesDeletedIndices(request)) {
      return CatalogEndpoints.submitCommands(
          metadata,
          selectDeleted(state, request).stream()
              .map(
                  snapshot ->
                      createCommand(
                          SnapshotCommand.newBuilder().setPurgeSnapshot(snapshot.getName())))
              .toList());
    }
    SnapshotRepository repository = requests.getRepository(request);
    // The barrier shows this node every restore that another node has accepted.
    return metadata
        .synchronizeState()
        .thenCompose(
            _ ->
                requests.readRepository(
                    repository,
                    reader -> {
                      List<SnapshotEntry> entries =
                          selectEntries(request, listWithRunning(repository, reader));
                      reader.checkRemovable(metadata.getState().cluster(), repository, entries);
                      return entries;
                    }))
        .thenCompose(
            entries -> {
              Repositories.checkNotRestoring(metadata.getState(), repository, entries);
              SnapshotRemoval.Builder removal = SnapshotRemoval.newBuilder();
              entries.forEach(entry -> removal.addSnapshotIds(entry.getId()));
              return requests
                  .runRemoval(request, repository, removal)
                  .thenApply(_ -> RestResponse.ofAcknowledgement());
            });
  }

  /** The entry of a running snapshot has no root. */
  private RepositoryReader.Listing listWithRunning(
      SnapshotRepository repository, RepositoryReader reader) throws IOException {
    RepositoryReader.Listing stored = requests.listSnapshots(reader);
    List<SnapshotEntry> entries = new ArrayList<>(stored.snapshots());
    RepositoryOperation operation = repository.getOperation();
    if (operation.hasCreation()) {
      entries.removeIf(entry -> entry.getId() == operation.getId());
      entries.add(
          SnapshotEntry.newBuilder()
              .setId(operation.getId())
              .setName(operation.getCreation().getName())
              .build());
    }
    return new RepositoryReader.Listing(entries, stored.failures());
  }

  /** A name selects a snapshot, or every snapshot of the stream or index that had this name. */
  private static List<DeletedSnapshot> selectDeleted(ClusterState state, RestRequest request) {
    List<DeletedSnapshot> snapshots =
        DeletedSnapshot.listSnapshots(state).values().stream()
            .sorted(
                Comparator.comparingLong(
                    snapshot -> snapshot.indices().getFirst().getRunningMillis()))
            .toList();
    return selectByName(
        request,
        snapshots,
        (snapshot, part) ->
            part.matches(snapshot.getName()) || part.matches(snapshot.getDeletedName()));
  }

  /** The last part that matches any name of a snapshot decides whether it is selected. */
  private static <T> List<T> selectByName(
      RestRequest request, List<T> snapshots, BiPredicate<T, NameExpression.Part> isMatch) {
    NameExpression expression = NameExpression.parse(request.getParameter("snapshot"));
    for (String name : expression.listConcreteNames()) {
      var part = new NameExpression.Part(name, /* isExclusion= */ false);
      if (snapshots.stream().noneMatch(snapshot -> isMatch.test(snapshot, part))) {
        throw createMissingError(request, name);
      }
    }
    return snapshots.stream()
        .filter(snapshot -> expression.selectsMatching(part -> isMatch.test(snapshot, part)))
        .toList();
  }

  private static ConvoyException createMissingError(RestRequest request, String name) {
    return namesDeletedIndices(request)
        ? DeletedSnapshot.createMissingError(name)
        : new ConvoyException(
            ErrorCode.SNAPSHOT_MISSING,
            "[%s:%s] is missing".formatted(request.getParameter("repository"), name));
  }

  private static RestResponse formatList(
      RestRequest request, Map<String, String> failures, Stream<ObjectNode> views) {
    return RestResponse.generateJson(
        request,
        json -> {
          json.writeStartObject();
          json.writeArrayPropertyStart("snapshots");
          int count = 0;
          for (Iterator<ObjectNode> remaining = views.iterator(); remaining.hasNext(); count++) {
            ObjectNode view = remaining.next();
            RequiredKeys.SNAPSHOT.addTo(view, request);
            if (request.route().pattern().endsWith("/_status")) {
              RequiredKeys.convertToStatus(view, request);
            }
            json.writePOJO(view);
          }
          json.writeEndArray();
          json.writeNumberProperty("total", count);
          json.writeNumberProperty("remaining", 0);
          if (!failures.isEmpty()) {
            json.writePOJOProperty("failures", failures);
          }
          json.writeEndObject();
        });
  }
}
