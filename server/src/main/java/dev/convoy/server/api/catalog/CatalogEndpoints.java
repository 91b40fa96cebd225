package dev.convoy.server.api.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.NameExpression;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.PutMapping;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.model.proto.UpdateIndexSettings;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.Settings;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.CommandBatches;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.ClientDefaults;
import dev.convoy.server.rest.MappingSizeLimit;
import dev.convoy.server.rest.RequestBodies;
import dev.convoy.server.rest.SettingsFormat;
import dev.convoy.server.rest.TargetResolver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Mappings, index settings and cluster settings. The controller validates every change. */
public final class CatalogEndpoints {
  /** Accepted for compatibility: a controller command has a fixed timeout. */
  public static final Set<String> TIMEOUT_PARAMETERS =
      Set.of("timeout", "master_timeout", "cluster_manager_timeout");

  /** The parameters of a controller command on a target. */
  public static final Set<String> TARGET_PARAMETERS =
      Route.addParameters(TIMEOUT_PARAMETERS, TargetResolver.PARAMETERS.toArray(String[]::new));

  private final MetadataService metadata;

  public CatalogEndpoints(MetadataService metadata) {
    this.metadata = metadata;
  }

  /** Runs all the commands or none of them, and answers {@code {"acknowledged": true}}. */
  public static CompletableFuture<RestResponse> submitCommands(
      MetadataService metadata, List<Command.Builder> builders) {
    List<Command> commands = builders.stream().map(Command.Builder::build).toList();
    return CommandBatches.submitAll(metadata, commands)
        .thenApply(_ -> RestResponse.ofAcknowledgement());
  }

  public void registerRoutes(Router router) {
    addIndexView(router, "/{target}", this::describeIndex);
    addIndexView(
        router,
        "/_mapping|/{target}/_mapping|/{target}/_mappings",
        _ -> CatalogEndpoints::addMapping);
    addIndexView(
        router,
        "/_settings|/_settings/{name}|/{target}/_settings|/{target}/_settings/{name}",
        this::describeSettings);
    router.addWithBody(
        "PUT|POST",
        "/{target}/_mapping|/{target}/_mappings",
        Privilege.ADMIN,
        TARGET_PARAMETERS,
        this::putMapping);
    router.addWithBody(
        "PUT",
        "/_settings|/{target}/_settings",
        Privilege.ADMIN,
        TARGET_PARAMETERS,
        this::putIndexSettings);
    Set<String> clusterParameters = Route.addParameters(TIMEOUT_PARAMETERS, "flat_settings");
    router.addWithBody(
        "PUT", "/_cluster/settings", Privilege.ADMIN, clusterParameters, this::putClusterSettings);
    router.addSynchronous(
        "GET",
        "/_cluster/settings",
        Privilege.ADMIN,
        clusterParameters,
        request -> formatClusterSettings(request, metadata.getState().cluster().getSettingsMap()));
  }

  private void addIndexView(Router router, String patterns, IndexView view) {
    router.addSynchronous(
        "GET",
        patterns,
        Privilege.READ,
        Route.addParameters(TARGET_PARAMETERS, "flat_settings", "local", "include_defaults"),
        request -> {
          if (request.getBoolean("include_defaults", false)) {
            throw ConvoyException.illegalArgument("[include_defaults] must be [false]");
          }
          BiConsumer<IndexInfo, ObjectNode> formatter = view.createFormatter(request);
          List<IndexInfo> indices = TargetResolver.resolveIndices(metadata.getState(), request);
          return RestResponse.generateJson(
              request,
              json -> {
                json.writeStartObject();
                for (IndexInfo index : indices) {
                  ObjectNode entry = Json.MAPPER.createObjectNode();
                  formatter.accept(index, entry);
                  if (!entry.isEmpty()) {
                    json.writePOJOProperty(index.getName(), entry);
                  }
                }
                json.writeEndObject();
              });
        });
  }

  private BiConsumer<IndexInfo, ObjectNode> describeIndex(RestRequest request) {
    return (index, entry) -> {
      AliasEndpoints.addAliases(
          metadata.getState(), ClusterState.getAccessName(index), entry.putObject("aliases"));
      addMapping(index, entry);
      describeSettings(request).accept(index, entry);
      if (!index.getStream().isEmpty()) {
        entry.put("data_stream", index.getStream());
      }
    };
  }

  private static void addMapping(IndexInfo index, ObjectNode entry) {
    String json = index.getMappingJson();
    entry.putRawValue("mappings", new RawValue(json.isEmpty() ? "{}" : json));
  }

  private BiConsumer<IndexInfo, ObjectNode> describeSettings(RestRequest request) {
    ClusterState state = metadata.getState();
    NameExpression names = NameExpression.parse(request.getParameter("name", "*"));
    return (index, entry) -> {
      Map<String, String> settings = new HashMap<>(index.getSettingsMap());
      settings.put("index.number_of_shards", Integer.toString(index.getShardCount()));
      settings.put(
          "index.number_of_replicas",
          Integer.toString(IndexSettings.getReplicaCount(state, index)));
      settings.put("index.uuid", ShardId.formatUuid(index.getUuid()));
      settings.put("index.provided_name", index.getName());
      settings.put("index.creation_date", Long.toString(index.getCreatedMillis()));
      settings.keySet().removeIf(key -> !names.selects(key));
      if (!settings.isEmpty()) {
        entry.set("settings", SettingsFormat.formatSettings(request, settings));
      }
    };
  }

  private CompletableFuture<RestResponse> putMapping(RestRequest request) {
    PutMapping.Builder change =
        PutMapping.newBuilder()
            .addAllIndexUuids(TargetResolver.resolveUuids(metadata.getState(), request))
            .setMappingJson(
                MappingSizeLimit.checkMapping(ClientDefaults.removeFromMapping(request.parseBody()))
                    .toString());
    return submitCommands(metadata, List.of(Command.newBuilder().setPutMapping(change)));
  }

  private CompletableFuture<RestResponse> putIndexSettings(RestRequest request) {
    JsonNode body = request.parseBody();
    JsonNode settings = body.size() == 1 && body.has("settings") ? body.path("settings") : body;
    UpdateIndexSettings.Builder change =
        UpdateIndexSettings.newBuilder()
            .addAllIndexUuids(TargetResolver.resolveUuids(metadata.getState(), request))
            .setChange(checkNotEmpty(Settings.flattenIndexSettings(settings)));
    return submitCommands(metadata, List.of(Command.newBuilder().setUpdateIndexSettings(change)));
  }

  private CompletableFuture<RestResponse> putClusterSettings(RestRequest request) {
    JsonNode body = request.parseBody();
    RequestBodies.checkKeys("_cluster/settings", body, "persistent");
    SettingsChange change = checkNotEmpty(Settings.flatten(body.path("persistent")));
    // Formatting validates flat_settings, so it precedes the change.
    RestResponse response = formatClusterSettings(request, change.getUpdatedMap());
    return metadata
        .submit(Command.newBuilder().setUpdateClusterSettings(change).build())
        .thenApply(_ -> response);
  }

  private static RestResponse formatClusterSettings(
      RestRequest request, Map<String, String> settings) {
    ObjectNode response = Json.MAPPER.createObjectNode();
    if (request.route().method().equals("PUT")) {
      response.put("acknowledged", true);
    }
    response.set("persistent", SettingsFormat.formatSettings(request, settings));
    response.putObject("transient");
    return RestResponse.ofJson(response);
  }

  private static SettingsChange checkNotEmpty(SettingsChange change) {
    if (change.equals(SettingsChange.getDefaultInstance())) {
      throw ConvoyException.illegalArgument("no settings to update");
    }
    return change;
  }

  /** Fills the entry of each index in a response that is keyed by index name. */
  @FunctionalInterface
  private interface IndexView {
    BiConsumer<IndexInfo, ObjectNode> createFormatter(RestRequest request);
  }
}
