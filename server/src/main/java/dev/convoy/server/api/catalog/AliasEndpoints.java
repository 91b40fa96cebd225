package dev.convoy.server.api.catalog;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.Options;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.NameExpression;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.model.proto.UpdateAliases;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.ClientDefaults;
import dev.convoy.server.rest.RequestBodies;
import dev.convoy.server.rest.TargetResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists and changes aliases. An alias on a stream covers all its generations. */
public final class AliasEndpoints {
  public static final String WRITE_FLAG = "is_write_index";

  private static final Set<String> ACTIONS = Set.of("add", "remove");

  private final MetadataService metadata;

  public AliasEndpoints(MetadataService metadata) {
    this.metadata = metadata;
  }

  public void registerRoutes(Router router) {
    Set<String> parameters = CatalogEndpoints.TARGET_PARAMETERS;
    router.addSynchronous(
        "GET",
        "/_alias|/_aliases|/_alias/{name}|/{target}/_alias|/{target}/_alias/{name}",
        Privilege.READ,
        Route.addParameters(parameters, "local"),
        this::getAliases);
    router.addSynchronous(
        "GET|POST", "/_resolve/index/{target}", Privilege.READ, parameters, this::resolveNames);
    router.addWithBody("POST", "/_aliases", Privilege.ADMIN, parameters, this::runActions);
    router.addWithBody(
        "PUT|POST|DELETE",
        "/{target}/_alias/{name}|/{target}/_aliases/{name}",
        Privilege.ADMIN,
        parameters,
        this::changeAlias);
  }

  /** Adds the aliases of {@code target} as the keys of {@code output}. */
  static void addAliases(ClusterState state, String target, ObjectNode output) {
    for (Resource alias : state.listResources(Resource.Kind.ALIAS)) {
      if (Aliases.listTargets(alias).contains(target) && Aliases.hasTarget(state, alias, target)) {
        addMember(alias, target, output);
      }
    }
  }

  /** Returns the change that adds a target with the {@code is_write_index} of {@code options}. */
  public static UpdateAliases.Change.Builder parseAddition(ClusterState state, JsonNode options) {
    var change = UpdateAliases.Change.newBuilder();
    if (!options.hasNonNull(WRITE_FLAG)) {
      return change;
    }
    if (!Capability.WRITE_ALIASES.isActive(state.cluster())) {
      throw ConvoyException.illegalArgument(
          "[" + WRITE_FLAG + "] is not available until every node has been upgraded");
    }
    return change.setIsWriteIndex(Options.wrap("alias", options).getBoolean(WRITE_FLAG, false));
  }

  /** Lists the indices, aliases and streams whose own names the target selects. */
  private RestResponse resolveNames(RestRequest request) {
    ClusterState state = metadata.getState();
    NameExpression expression = NameExpression.parse(request.getParameter("target"));
    request.getList("target").stream()
        .filter(name -> !name.contains("*") && !name.startsWith("-") && !name.equals("_all"))
        .filter(name -> state.findResource(Resource.Kind.ALIAS, name) == null)
        .forEach(request::checkAccess);
    ObjectNode output = Json.MAPPER.createObjectNode();
    ArrayNode indices = output.putArray("indices");
    ArrayNode aliases = output.putArray("aliases");
    ArrayNode streams = output.putArray("data_streams");
    Map<String, List<String>> aliasesByTarget = new HashMap<>();
    for (Resource alias : state.listResources(Resource.Kind.ALIAS)) {
      List<String> targets =
          Aliases.listTargets(alias).stream()
              .filter(target -> Aliases.hasTarget(state, alias, target))
              .filter(request.permittedNames())
              .toList();
      targets.forEach(
          target ->
              aliasesByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(alias.getName()));
      if (!targets.isEmpty() && expression.selects(alias.getName())) {
        aliases.addObject().put("name", alias.getName()).putPOJO("indices", targets);
      }
    }
    for (String name : TargetResolver.listOwnNames(state, request)) {
      StreamInfo stream = state.streams().get(name);
      if (stream != null) {
        streams
            .addObject()
            .put("name", name)
            .putPOJO(
                "backing_indices",
                TargetResolver.listBackingIndices(state, stream).stream()
                    .map(IndexInfo::getName)
                    .toList())
            .put("timestamp_field", Mapping.TIMESTAMP_FIELD);
        continue;
      }
      ObjectNode entry = indices.addObject().put("name", name);
      if (aliasesByTarget.containsKey(name)) {
        entry.putPOJO("aliases", aliasesByTarget.get(name));
      }
      String streamName = Objects.requireNonNull(state.indicesByName().get(name)).getStream();
      entry.putPOJO(
          "attributes", streamName.isEmpty() ? List.of("open") : List.of("hidden", "open"));
      if (!streamName.isEmpty()) {
        entry.put("data_stream", streamName);
      }
    }
    return RestResponse.ofJson(output);
  }

  private static void addMember(Resource alias, String target, ObjectNode aliases) {
    ObjectNode options = aliases.putObject(alias.getName());
    Boolean flag = Aliases.readMembers(alias).get(target);
    if (flag != null) {
      options.put(WRITE_FLAG, flag);
    }
  }

  private RestResponse getAliases(RestRequest request) {
    ClusterState state = metadata.getState();
    NameExpression names = NameExpression.parse(request.getParameter("name", "*"));
    Set<String> missingNames = new TreeSet<>(names.listConcreteNames());
    ObjectNode response = Json.MAPPER.createObjectNode();
    for (IndexInfo index : TargetResolver.resolveIndices(state, request)) {
      response.putObject(ClusterState.getAccessName(index)).putObject("aliases");
    }
    for (Resource alias : listMatchingAliases(state, names)) {
      for (String target : Aliases.listTargets(alias)) {
        if (response.has(target) && Aliases.hasTarget(state, alias, target)) {
          addMember(alias, target, (ObjectNode) response.get(target).get("aliases"));
          missingNames.remove(alias.getName());
        }
      }
    }
    if (!missingNames.isEmpty()) {
      throw createMissingError(List.copyOf(missingNames));
    }
    if (request.findParameter("name") != null) {
      response.removeIf(entry -> entry.get("aliases").isEmpty());
    }
    return RestResponse.ofJson(response);
  }

  private CompletableFuture<RestResponse> changeAlias(RestRequest request) {
    JsonNode options = ClientDefaults.removeFromAlias(request.parseBody());
    RequestBodies.checkKeys("alias", options, WRITE_FLAG);
    List<String> aliases = request.getList("name");

    UpdateAliases.Builder update = UpdateAliases.newBuilder();
    boolean remove = request.route().method().equals("DELETE");
    addChanges(request, request.getList("target"), aliases, remove, options, update);
    return submitUpdate(update, aliases);
  }

  /** All actions take effect together, so a reader never sees an alias half moved. */
  private CompletableFuture<RestResponse> runActions(RestRequest request) {
    JsonNode body = request.parseBody();
    RequestBodies.checkKeys("_aliases", body, "actions");
    UpdateAliases.Builder update = UpdateAliases.newBuilder();
    List<String> allAliases = new ArrayList<>();
    for (JsonNode action : body.path("actions")) {
      if (!action.isObject() || action.isEmpty() || !ACTIONS.containsAll(action.propertyNames())) {
        throw ConvoyException.illegalArgument(
            "an alias action must be [add] or [remove] but has the keys " + action.propertyNames());
      }
      for (String type : action.propertyNames()) {
        JsonNode fields = ClientDefaults.removeFromAlias(action.get(type));
        RequestBodies.checkKeys(type, fields, "index", "indices", "alias", "aliases", WRITE_FLAG);
        List<String> aliases = readNames(fields, "alias", "aliases");
        allAliases.addAll(aliases);
        addChanges(
            request,
            readNames(fields, "index", "indices"),
            aliases,
            type.equals("remove"),
            fields,
            update);
      }
    }
    if (allAliases.isEmpty()) {
      throw ConvoyException.illegalArgument("[actions] must hold at least one action");
    }
    return submitUpdate(update, allAliases);
  }

  private void addChanges(
      RestRequest request,
      List<String> expressions,
      List<String> aliases,
      boolean remove,
      JsonNode options,
      UpdateAliases.Builder update) {
    ClusterState state = metadata.getState();
    var change = parseAddition(state, options);
    String targets = String.join(",", expressions);
    if (remove) {
      if (change.hasIsWriteIndex()) {
        throw ConvoyException.illegalArgument("[remove] does not support [" + WRITE_FLAG + "]");
      }
      addRemovals(state, request, targets, aliases, update);
      return;
    }
    aliases.forEach(request::checkAccess);
    List<String> names = TargetResolver.resolveOwnNames(state, request, targets, _ -> true);
    if (names.isEmpty()) {
      throw ConvoyException.indexNotFound(targets);
    }
    for (String name : names) {
      IndexInfo index = state.indicesByName().get(name);
      if (index != null && !index.getStream().isEmpty()) {
        throw ConvoyException.illegalArgument(
            "an alias takes a data stream, not its backing index [" + name + "]");
      }
      aliases.forEach(alias -> update.addChanges(change.setAlias(alias).setTarget(name)));
    }
  }

  /**
   * A target counts if it exists or the alias names it, so that one which this cluster lacks can be
   * removed. Any other name is a 404, because skipping it would apply half of a swap.
   */
  private static void addRemovals(
      ClusterState state,
      RestRequest request,
      String targets,
      List<String> aliases,
      UpdateAliases.Builder update) {
    NameExpression targetNames = NameExpression.parse(targets);
    targetNames.listConcreteNames().forEach(request::checkAccess);
    NameExpression aliasNames = NameExpression.parse(String.join(",", aliases));
    aliasNames.listConcreteNames().forEach(request::checkAccess);
    Set<String> knownNames = new HashSet<>(state.streams().keySet());
    state.indicesByName().values().stream()
        .filter(index -> index.getStream().isEmpty())
        .forEach(index -> knownNames.add(index.getName()));
    for (Resource alias : listMatchingAliases(state, aliasNames)) {
      if (request.permittedNames().test(alias.getName())) {
        for (String target : Aliases.listTargets(alias)) {
          if (targetNames.selects(target) && request.permittedNames().test(target)) {
            knownNames.add(target);
            update.addChangesBuilder().setRemove(true).setAlias(alias.getName()).setTarget(target);
          }
        }
      }
    }
    for (String name : targetNames.listConcreteNames()) {
      if (state.findResource(Resource.Kind.ALIAS, name) != null
          || (state.indicesByName().containsKey(name) && !knownNames.contains(name))) {
        throw ConvoyException.illegalArgument(
            "an alias has streams and plain indices as its targets, not [" + name + "]");
      }
      if (!knownNames.contains(name) && !request.getBoolean("ignore_unavailable", false)) {
        throw ConvoyException.indexNotFound(name);
      }
    }
    if (knownNames.stream().filter(targetNames::selects).noneMatch(request.permittedNames())) {
      throw ConvoyException.indexNotFound(targets);
    }
  }

  private static List<Resource> listMatchingAliases(ClusterState state, NameExpression names) {
    return state.listResources(Resource.Kind.ALIAS).stream()
        .filter(alias -> names.selects(alias.getName()))
        .toList();
  }

  private CompletableFuture<RestResponse> submitUpdate(
      UpdateAliases.Builder update, List<String> aliases) {
    if (update.getChangesCount() == 0) {
      throw createMissingError(aliases);
    }
    return CatalogEndpoints.submitCommands(
        metadata, List.of(Command.newBuilder().setUpdateAliases(update)));
  }

  private static List<String> readNames(JsonNode fields, String singularKey, String pluralKey) {
    JsonNode value = fields.has(singularKey) ? fields.get(singularKey) : fields.path(pluralKey);
    List<JsonNode> names = value.isArray() ? value.valueStream().toList() : List.of(value);
    if (names.isEmpty()
        || (fields.has(singularKey) && fields.has(pluralKey))
        || !names.stream().allMatch(JsonNode::isString)) {
      throw ConvoyException.illegalArgument(
          "an alias action needs either [%s] or [%s]".formatted(singularKey, pluralKey));
    }
    return names.stream().map(JsonNode::asString).toList();
  }

  private static ConvoyException createMissingError(List<String> aliases) {
    return new ConvoyException(ErrorCode.ALIASES_NOT_FOUND, "aliases " + aliases + " missing");
  }
}
