package dev.convoy.server.api.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.NameExpression;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.model.proto.UpdateAliases;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.settings.Settings;
import dev.convoy.server.admin.Deletions;
import dev.convoy.server.admin.HealthMonitor;
import dev.convoy.server.api.catalog.AliasEndpoints;
import dev.convoy.server.api.catalog.CatalogEndpoints;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.ClientDefaults;
import dev.convoy.server.rest.MappingSizeLimit;
import dev.convoy.server.rest.RequestBodies;
import dev.convoy.server.rest.TargetResolver;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Creates and deletes indices. */
final class IndexEndpoints {
  private final MetadataService metadata;
  private final HealthMonitor health;

  IndexEndpoints(MetadataService metadata, HealthMonitor health) {
    this.metadata = metadata;
    this.health = health;
  }

  void registerRoutes(Router router) {
    router.addWithBody(
        "PUT",
        "/{target}",
        Privilege.ADMIN,
        Route.addParameters(CatalogEndpoints.TIMEOUT_PARAMETERS, "wait_for_active_shards"),
        this::createIndex);
    router.add(
        "DELETE",
        "/{target}",
        Privilege.ADMIN,
        Route.addParameters(CatalogEndpoints.TARGET_PARAMETERS, Deletions.PURGE_PARAMETER),
        this::deleteIndices);
  }

  private CompletableFuture<RestResponse> createIndex(RestRequest request) {
    String name = request.getParameter("target");
    request.checkAccess(name);
    checkWaitParameters(request);
    JsonNode body = request.parseBody();
    ClientDefaults.removeFromIndex(body);
    RequestBodies.checkKeys("create index", body, "settings", "mappings", "aliases");
    UpdateAliases.Builder flags = UpdateAliases.newBuilder();
    body.path("aliases")
        .forEachEntry(
            (alias, options) -> {
              if (options instanceof ObjectNode object && object.has(AliasEndpoints.WRITE_FLAG)) {
                flags.addChanges(
                    AliasEndpoints.parseAddition(metadata.getState(), object)
                        .setAlias(alias)
                        .setTarget(name));
                object.remove(AliasEndpoints.WRITE_FLAG);
              }
            });
    CreateIndex.Builder creation =
        CreateIndex.newBuilder()
            .setName(name)
            .addAllAliases(Aliases.parseNames(body.path("aliases")));
    creation.getAliasesList().forEach(request::checkAccess);
    if (body.hasNonNull("settings")) {
      SettingsChange settings = Settings.flattenIndexSettings(body.path("settings"));
      creation
          .putAllSettings(settings.getUpdatedMap())
          .addAllResetSettings(settings.getRemovedList());
    }
    if (body.hasNonNull("mappings")) {
      creation.setMappingJson(MappingSizeLimit.checkMapping(body.path("mappings")).toString());
    }
    var command = Command.newBuilder().setCreateIndex(creation);
    return CatalogEndpoints.submitCommands(
            metadata,
            flags.getChangesCount() == 0
                ? List.of(command)
                : List.of(command, Command.newBuilder().setUpdateAliases(flags)))
        .thenCompose(_ -> health.waitUntilActive(request, name))
        .thenApply(
            active ->
                RestResponse.ofJson(
                    Json.MAPPER
                        .createObjectNode()
                        .put("acknowledged", true)
                        .put("shards_acknowledged", active)
                        .put("index", name)));
  }

  private CompletableFuture<RestResponse> deleteIndices(RestRequest request) {
    ClusterState state = metadata.getState();
    String target = request.getParameter("target");
    TargetResolver.checkDeletionTarget(state, request);
    for (String name : NameExpression.parse(target).listConcreteNames()) {
      if (state.streams().containsKey(name)) {
        request.checkAccess(name);
        throw ConvoyException.illegalArgument(
            "[%s] is a data stream; use DELETE /_data_stream/%s".formatted(name, name));
      }
    }
    Map<String, IndexInfo> indices = state.indicesByName();
    return Deletions.submitDeletions(
        metadata,
        request,
        TargetResolver.resolveOwnNames(state, request, target, indices::containsKey).stream()
            .map(name -> Objects.requireNonNull(indices.get(name)).getUuid())
            .toList(),
        uuid -> uuid,
        uuid -> Command.newBuilder().setDeleteIndex(uuid));
  }

  /** Validates the parameters that are otherwise read only after the new index has committed. */
  static void checkWaitParameters(RestRequest request) {
    var _ = request.getDuration("timeout", HealthMonitor.DEFAULT_TIMEOUT);
    String activeShards = request.getParameter("wait_for_active_shards", "1");
    if (!activeShards.matches("all|\\d{1,9}")) {
      throw ConvoyException.illegalArgument(
          "parameter [wait_for_active_shards] must be [all] or a number but was ["
              + activeShards
              + "]");
    }
  }
}
