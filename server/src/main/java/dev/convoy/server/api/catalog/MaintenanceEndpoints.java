package dev.convoy.server.api.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.SetNodeDraining;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.placement.Nodes;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.RequiredKeys;
import dev.convoy.server.rest.TargetResolver;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Lifecycle policies, drain and removal of nodes, and unfollow. */
public final class MaintenanceEndpoints {
  private final MetadataService metadata;
  private final ResourceEndpoints resources;

  public MaintenanceEndpoints(MetadataService metadata) {
    this.metadata = metadata;
    this.resources = new ResourceEndpoints(metadata);
  }

  public void registerRoutes(Router router) {
    Set<String> parameters = CatalogEndpoints.TIMEOUT_PARAMETERS;
    resources.addChangeRoutes(
        router, "/_ilm/policy/{name}", Privilege.ADMIN, Resource.Kind.LIFECYCLE_POLICY);
    router.addSynchronous(
        "GET", "/_ilm/policy|/_ilm/policy/{name}", Privilege.ADMIN, parameters, this::getPolicies);
    router.add(
        "POST",
        "/_nodes/{node}/_drain",
        Privilege.ADMIN,
        parameters,
        request -> setDraining(request, true));
    router.add(
        "DELETE",
        "/_nodes/{node}/_drain",
        Privilege.ADMIN,
        parameters,
        request -> setDraining(request, false));
    router.addSynchronous(
        "GET", "/_nodes/{node}/_drain", Privilege.ADMIN, parameters, this::getDrainStatus);
    router.add(
        "POST",
        "/_nodes/{node}/_remove",
        Privilege.ADMIN,
        parameters,
        request -> submit(Command.newBuilder().setRemoveNode(request.getParameter("node"))));
    router.add("POST", "/{target}/_ccr/unfollow", Privilege.FOLLOW, parameters, this::unfollow);
  }

  private RestResponse getPolicies(RestRequest request) {
    ObjectNode response = Json.MAPPER.createObjectNode();
    for (Resource policy : resources.loadResources(request, Resource.Kind.LIFECYCLE_POLICY)) {
      ObjectNode view = Json.MAPPER.readValue(policy.getJson(), ObjectNode.class);
      RequiredKeys.LIFECYCLE_POLICY.addTo(view, request);
      response.set(policy.getName(), view);
    }
    return RestResponse.ofJson(response);
  }

  private CompletableFuture<RestResponse> setDraining(RestRequest request, boolean draining) {
    return submit(
        Command.newBuilder()
            .setSetNodeDraining(
                SetNodeDraining.newBuilder()
                    .setNode(request.getParameter("node"))
                    .setDraining(draining)));
  }

  private RestResponse getDrainStatus(RestRequest request) {
    ClusterState state = metadata.getState();
    NodeInfo node = Nodes.getNode(state, request.getParameter("node"));
    List<ShardPlacement> shards =
        state.shards().values().stream()
            .filter(
                shard ->
                    Stream.of(
                            shard.getVotersList(),
                            shard.getOutgoingVotersList(),
                            shard.getSearchReplicasList())
                        .anyMatch(nodes -> nodes.contains(node.getName())))
            .toList();
    return RestResponse.ofJson(
        Json.MAPPER
            .createObjectNode()
            .put("draining", node.getDraining())
            .put("copies", shards.size())
            .put(
                "primaries",
                shards.stream()
                    .filter(shard -> shard.getPrimary().equals(node.getName()))
                    .count()));
  }

  private CompletableFuture<RestResponse> unfollow(RestRequest request) {
    Unfollow.Builder unfollow = Unfollow.newBuilder();
    TargetResolver.resolveIndices(metadata.getState(), request)
        .forEach(index -> unfollow.addIndexUuids(index.getUuid()));
    return submit(Command.newBuilder().setUnfollow(unfollow));
  }

  private CompletableFuture<RestResponse> submit(Command.Builder command) {
    return CatalogEndpoints.submitCommands(metadata, List.of(command));
  }
}
