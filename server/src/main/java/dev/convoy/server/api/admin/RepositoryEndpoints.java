package dev.convoy.server.api.admin;

import static dev.convoy.server.api.admin.RepositoryRequests.createCommand;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.NameExpression;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.SnapshotRemoval;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.protocol.snapshot.Repositories;
import dev.convoy.server.api.catalog.CatalogEndpoints;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.ClientDefaults;
import dev.convoy.server.rest.RequiredKeys;
import dev.convoy.server.snapshot.RepositoryReader;
import dev.convoy.server.snapshot.SnapshotBodies;
import dev.convoy.server.snapshot.SnapshotViews;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Snapshot repositories, and the policies that take snapshots. */
final class RepositoryEndpoints {
  private static final String REPOSITORY_PATH = "/_snapshot/{repository}";
  private static final String POLICY_PATH = "/_slm/policy/{policy}";

  private final MetadataService metadata;
  private final RepositoryRequests requests;

  RepositoryEndpoints(MetadataService metadata, RepositoryRequests requests) {
    this.metadata = metadata;
    this.requests = requests;
  }

  void registerRoutes(Router router) {
    Set<String> parameters = CatalogEndpoints.TIMEOUT_PARAMETERS;
    router.addWithBody(
        "PUT|POST",
        REPOSITORY_PATH,
        Privilege.ADMIN,
        Route.addParameters(parameters, "verify"),
        this::putRepository);
    router.addSynchronous(
        "GET", "/_snapshot|" + REPOSITORY_PATH, Privilege.ADMIN, parameters, this::getRepositories);
    router.add(
        "DELETE",
        REPOSITORY_PATH,
        Privilege.ADMIN,
        parameters,
        request ->
            submitCommand(
                SnapshotCommand.newBuilder()
                    .setDeleteRepository(request.getParameter("repository"))));
    router.add(
        "POST", REPOSITORY_PATH + "/_cleanup", Privilege.ADMIN, parameters, this::cleanRepository);
    router.addSynchronous(
        "GET",
        "/_snapshot/_status|" + REPOSITORY_PATH + "/_status",
        Privilege.ADMIN,
        Route.addParameters(parameters, "ignore_unavailable=false"),
        this::getRunningSnapshots);
    router.addWithBody(
        "PUT",
        POLICY_PATH,
        Privilege.ADMIN,
        parameters,
        request ->
            submitCommand(
                SnapshotCommand.newBuilder()
                    .setPutPolicy(
                        SnapshotBodies.parsePolicy(
                            request.getParameter("policy"), request.parseBody()))));
    router.addSynchronous(
        "GET", "/_slm/policy|" + POLICY_PATH, Privilege.ADMIN, parameters, this::getPolicies);
    router.add(
        "DELETE",
        POLICY_PATH,
        Privilege.ADMIN,
        parameters,
        request ->
            submitCommand(
                SnapshotCommand.newBuilder().setDeletePolicy(request.getParameter("policy"))));
    router.add(
        "PUT|POST", POLICY_PATH + "/_execute", Privilege.ADMIN, parameters, this::executePolicy);
  }

  private CompletableFuture<RestResponse> putRepository(RestRequest request) {
    SnapshotRepository repository =
        SnapshotRepository.newBuilder()
            .setName(request.getParameter("repository"))
            .setLocation(SnapshotBodies.parseLocation(ClientDefaults.parseRepositoryBody(request)))
            .build();
    CompletableFuture<?> verification =
        request.getBoolean("verify", true)
            ? requests.readRepository(repository, this::verifyRepository)
            : CompletableFuture.completedFuture(false);
    return verification.thenCompose(
        _ -> submitCommand(SnapshotCommand.newBuilder().setPutRepository(repository)));
  }

  /** Fails if the repository has catalogs and none can be read, as without the permission. */
  private RepositoryReader.Listing verifyRepository(RepositoryReader reader) throws IOException {
    RepositoryReader.Listing listing = requests.listSnapshots(reader);
    if (listing.snapshots().isEmpty() && !listing.failures().isEmpty()) {
      throw new IOException(listing.failures().firstEntry().getValue());
    }
    return listing;
  }

  private CompletableFuture<RestResponse> cleanRepository(RestRequest request) {
    ObjectNode response = Json.MAPPER.createObjectNode().put("acknowledged", true);
    RequiredKeys.CLEANUP.addTo(response, request);
    return requests
        .runRemoval(
            request,
            requests.getRepository(request),
            SnapshotRemoval.newBuilder().setScansAll(true))
        .thenApply(_ -> RestResponse.ofJson(response));
  }

  private RestResponse getRepositories(RestRequest request) {
    ObjectNode response = Json.MAPPER.createObjectNode();
    selectRepositories(request)
        .forEach(
            repository ->
                response.set(repository.getName(), SnapshotViews.describeRepository(repository)));
    // The high-level clients reject any other key. Unlike low-level ones, they always send a
    // timeout.
    if (request.context().getClientDialect().isHighLevel()
        && CatalogEndpoints.TIMEOUT_PARAMETERS.stream()
            .anyMatch(request.parameters()::containsKey)) {
      response.forEach(view -> ((ObjectNode) view).retain("type", "settings"));
    }
    return RestResponse.ofJson(response);
  }

  private RestResponse getRunningSnapshots(RestRequest request) {
    ObjectNode response = Json.MAPPER.createObjectNode();
    ArrayNode entries = response.putArray("snapshots");
    selectRepositories(request).stream()
        .filter(repository -> repository.getOperation().hasCreation())
        .map(SnapshotViews::describeCreation)
        .forEach(
            view -> {
              RequiredKeys.convertToStatus(view, request);
              entries.add(view);
            });
    return RestResponse.ofJson(response);
  }

  private RestResponse getPolicies(RestRequest request) {
    ClusterState state = metadata.getState();
    NameExpression names = NameExpression.parse(request.getParameter("policy", "*"));
    names.listConcreteNames().forEach(name -> Repositories.getRepositoryOfPolicy(state, name));
    ObjectNode response = Json.MAPPER.createObjectNode();
    for (SnapshotRepository repository : state.repositories().values()) {
      repository
          .getPoliciesMap()
          .forEach(
              (name, policy) -> {
                if (names.selects(name)) {
                  ObjectNode view = SnapshotViews.describePolicy(state, policy);
                  RequiredKeys.SNAPSHOT_POLICY.addTo(view, request);
                  response.set(name, view);
                }
              });
    }
    return RestResponse.ofJson(response);
  }

  private CompletableFuture<RestResponse> executePolicy(RestRequest request) {
    String policy = request.getParameter("policy");
    return requests
        .startOperation(
            RepositoryRequests.describeOperation(
                    Repositories.getRepositoryOfPolicy(metadata.getState(), policy))
                .setPolicy(policy)
                .build())
        .thenApply(
            result ->
                RestResponse.ofJson(
                    Json.MAPPER.createObjectNode().put("snapshot_name", result.getSnapshot())));
  }

  private List<SnapshotRepository> selectRepositories(RestRequest request) {
    ClusterState state = metadata.getState();
    NameExpression names = NameExpression.parse(request.getParameter("repository", "*"));
    names.listConcreteNames().forEach(name -> Repositories.getRepository(state, name));
    return state.repositories().values().stream()
        .filter(repository -> names.selects(repository.getName()))
        .toList();
  }

  private CompletableFuture<RestResponse> submitCommand(SnapshotCommand.Builder command) {
    return CatalogEndpoints.submitCommands(metadata, List.of(createCommand(command)));
  }
}
