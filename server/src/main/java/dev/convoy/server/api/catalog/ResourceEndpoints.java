package dev.convoy.server.api.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.JsonTreeSize;
import dev.convoy.model.NameExpression;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.protocol.controller.settings.Settings;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.ClientDefaults;
import dev.convoy.server.rest.MappingSizeLimit;
import dev.convoy.server.rest.RequiredKeys;
import dev.convoy.server.rest.SettingsFormat;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Templates and auto-follow patterns. The controller validates their bodies. */
public final class ResourceEndpoints {
  private final MetadataService metadata;

  public ResourceEndpoints(MetadataService metadata) {
    this.metadata = metadata;
  }

  public void registerRoutes(Router router) {
    addChangeRoutes(
        router, "/_index_template/{name}", Privilege.ADMIN, Resource.Kind.INDEX_TEMPLATE);
    addChangeRoutes(
        router, "/_component_template/{name}", Privilege.ADMIN, Resource.Kind.COMPONENT_TEMPLATE);
    addChangeRoutes(
        router, "/_ccr/auto_follow/{name}", Privilege.FOLLOW, Resource.Kind.AUTO_FOLLOW_PATTERN);
    Set<String> parameters =
        Route.addParameters(CatalogEndpoints.TIMEOUT_PARAMETERS, "flat_settings", "local");
    router.addSynchronous(
        "GET",
        "/_index_template|/_index_template/{name}",
        Privilege.ADMIN,
        parameters,
        request -> getTemplates(request, Resource.Kind.INDEX_TEMPLATE));
    router.addSynchronous(
        "GET",
        "/_component_template|/_component_template/{name}",
        Privilege.ADMIN,
        parameters,
        request -> getTemplates(request, Resource.Kind.COMPONENT_TEMPLATE));
    router.addSynchronous(
        "GET",
        "/_ccr/auto_follow|/_ccr/auto_follow/{name}",
        Privilege.FOLLOW,
        parameters,
        this::getAutoFollowPatterns);
  }

  /** Adds the routes that store and delete the resource named by the {@code {name}} segment. */
  public void addChangeRoutes(
      Router router, String pattern, Privilege privilege, Resource.Kind kind) {
    router.addWithBody(
        "PUT|POST",
        pattern,
        privilege,
        Route.addParameters(CatalogEndpoints.TIMEOUT_PARAMETERS, "create", "cause"),
        request -> putResource(request, kind));
    router.add(
        "DELETE",
        pattern,
        privilege,
        CatalogEndpoints.TIMEOUT_PARAMETERS,
        request ->
            CatalogEndpoints.submitCommands(
                metadata,
                findResources(request, kind).stream()
                    .map(
                        resource -> Resource.newBuilder().setKind(kind).setName(resource.getName()))
                    .map(key -> Command.newBuilder().setDeleteResource(key))
                    .toList()));
  }

  /**
   * Like {@link #findResources}, and reserves the heap for a response that holds their JSON trees.
   */
  public List<Resource> loadResources(RestRequest request, Resource.Kind kind) {
    List<Resource> resources = findResources(request, kind);
    long treeBytes = 0;
    for (Resource resource : resources) {
      treeBytes += JsonTreeSize.estimateBytes(resource.getJson().getBytes(StandardCharsets.UTF_8));
      request.context().reserveResponse(treeBytes);
    }
    return resources;
  }

  /** Returns the resources that {@code {name}} matches. A missing concrete name is a 404. */
  private List<Resource> findResources(RestRequest request, Resource.Kind kind) {
    NameExpression names = NameExpression.parse(request.getParameter("name", "*"));
    ClusterState state = metadata.getState();
    for (String name : names.listConcreteNames()) {
      if (state.findResource(kind, name) == null) {
        throw new ConvoyException(ErrorCode.RESOURCE_NOT_FOUND, "[" + name + "] not found");
      }
    }
    return state.listResources(kind).stream()
        .filter(resource -> names.selects(resource.getName()))
        .toList();
  }

  private CompletableFuture<RestResponse> putResource(RestRequest request, Resource.Kind kind) {
    Resource key =
        Resource.newBuilder().setKind(kind).setName(request.getParameter("name")).build();
    ObjectNode body = request.parseBody();
    ClientDefaults.removeFromIndex(body.path("template"));
    MappingSizeLimit.checkMapping(body.at("/template/mappings"));
    List<Command.Builder> commands = new ArrayList<>();
    if (request.getBoolean("create", false)) {
      commands.add(Command.newBuilder().setCheckResourceAbsent(key));
    }
    commands.add(Command.newBuilder().setPutResource(key.toBuilder().setJson(body.toString())));
    return CatalogEndpoints.submitCommands(metadata, commands);
  }

  private RestResponse getTemplates(RestRequest request, Resource.Kind kind) {
    String kindName = kind.name().toLowerCase(Locale.ROOT);
    ObjectNode response = Json.MAPPER.createObjectNode();
    ArrayNode entries = response.putArray(kindName + "s");
    for (Resource resource : loadResources(request, kind)) {
      ObjectNode body = Json.MAPPER.readValue(resource.getJson(), ObjectNode.class);
      JsonNode patterns = body.path("index_patterns");
      if (patterns.isString()) {
        body.putArray("index_patterns").add(patterns);
      }
      if (kind == Resource.Kind.INDEX_TEMPLATE && !body.has("composed_of")) {
        body.putArray("composed_of");
      }
      if (body.path("template") instanceof ObjectNode template && template.has("settings")) {
        SettingsChange stored = Settings.flattenStoredIndexSettings(template.path("settings"));
        // A null undoes a component's setting, so it must survive a GET and a PUT.
        Map<String, @Nullable String> settings = new HashMap<>();
        stored.getRemovedList().forEach(key -> settings.put(key, null));
        settings.putAll(stored.getUpdatedMap());
        template.set("settings", SettingsFormat.formatSettings(request, settings));
      }
      entries.addObject().put("name", resource.getName()).set(kindName, body);
    }
    return RestResponse.ofJson(response);
  }

  private RestResponse getAutoFollowPatterns(RestRequest request) {
    ObjectNode response = Json.MAPPER.createObjectNode();
    ArrayNode entries = response.putArray("patterns");
    for (Resource resource : loadResources(request, Resource.Kind.AUTO_FOLLOW_PATTERN)) {
      ObjectNode pattern = entries.addObject().put("name", resource.getName()).putObject("pattern");
      pattern.put("active", true).putArray("leader_index_exclusion_patterns");
      pattern.setAll(Json.MAPPER.readValue(resource.getJson(), ObjectNode.class));
      RequiredKeys.AUTO_FOLLOW_PATTERN.addTo(pattern, request);
    }
    return RestResponse.ofJson(response);
  }
}
