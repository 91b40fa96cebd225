package dev.convoy.server.api.read;

import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.Options;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.JsonTreeSize;
import dev.convoy.model.Wildcards;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.server.http.MissingTargetException;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.read.coordinator.ReadRoutes;
import dev.convoy.server.rest.IndexLookup;
import dev.convoy.server.rest.TargetResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code _field_caps}: the types of fields across indices, from the catalog. */
record FieldCapabilitiesEndpoint(MetadataService metadata) {
  private static final int FIELD_BYTES = 200;
  private static final Capability UNMAPPED = new Capability("unmapped", false, false);
  private static final Map<String, Capability> METADATA_FIELDS =
      Map.of(
          "_id", new Capability("_id", true, false),
          "_index", new Capability("_index", true, true),
          "_seq_no", new Capability("_seq_no", true, true),
          "_source", new Capability("_source", false, false));

  private record Capability(String type, boolean searchable, boolean aggregatable, JsonNode meta) {
    Capability(String type, boolean searchable, boolean aggregatable) {
      this(type, searchable, aggregatable, MissingNode.getInstance());
    }
  }

  /** Indices with the same mapping, and the capabilities of their requested fields. */
  private record IndexGroup(List<String> indexNames, Map<String, Capability> capabilities) {
    Capability getCapability(String fieldName) {
      return capabilities.getOrDefault(fieldName, UNMAPPED);
    }

    long estimateBytes() {
      long byteCount = 0;
      for (Map.Entry<String, Capability> field : capabilities.entrySet()) {
        JsonNode meta = field.getValue().meta;
        byteCount += FIELD_BYTES + 2L * field.getKey().length();
        byteCount +=
            meta.isEmpty() ? 0 : JsonTreeSize.estimateBytes(Json.MAPPER.writeValueAsBytes(meta));
      }
      return byteCount;
    }
  }

  void registerRoutes(ReadRoutes routes) {
    routes.add(
        "GET|POST",
        "/_field_caps|/{target}/_field_caps",
        Route.addParameters(TargetResolver.PARAMETERS, "fields", "include_unmapped"),
        request -> CompletableFuture.completedFuture(handle(request)));
  }

  private RestResponse handle(RestRequest request) {
    List<String> patterns = new ArrayList<>(request.getList("fields"));
    patterns.addAll(
        Options.parse("_field_caps", request.parseBody(), "fields").getStrings("fields"));
    ReadRoutes.checkItemCount("fields", patterns.size());
    Map<String, List<String>> indicesByMapping = new HashMap<>();
    ReadAdmission admission = metadata.createReadAdmission();
    Freshness catalog =
        admission.assessCatalog(
            IndexLookup.hasIncompleteIndex(admission.state()), FreshnessPromise.NONE);
    List<IndexInfo> indices;
    try {
      indices = TargetResolver.resolveIndices(admission.state(), request);
    } catch (ConvoyException error) {
      throw error.isIndexNotFound()
          ? new MissingTargetException(error, catalog, admission.state())
          : error;
    }
    for (IndexInfo index : indices) {
      indicesByMapping
          .computeIfAbsent(index.getMappingJson(), _ -> new ArrayList<>())
          .add(index.getName());
    }
    List<IndexGroup> groups = new ArrayList<>();
    Map<String, List<IndexGroup>> groupsByField = new TreeMap<>();
    indicesByMapping.forEach(
        (mappingJson, indexNames) -> {
          checkCancellation(request);
          var group =
              new IndexGroup(indexNames, listCapabilities(Mapping.parse(mappingJson), patterns));
          request.context().reserveTreeBytes(group.estimateBytes());
          groups.add(group);
          for (String name : group.capabilities.keySet()) {
            groupsByField.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(group);
          }
        });

    boolean includesUnmapped = request.getBoolean("include_unmapped", false);
    return RestResponse.generateJson(
        request,
        json -> {
          json.writeStartObject();
          json.writePOJOProperty("indices", listIndexNames(groups));
          json.writeObjectPropertyStart("fields");
          groupsByField.forEach(
              (name, mappedGroups) -> {
                checkCancellation(request);
                json.writePOJOProperty(
                    name, describeField(name, includesUnmapped ? groups : mappedGroups));
              });
          json.writeEndObject();
          json.writePOJOProperty("_freshness", catalog.toJson(admission.state().cluster()));
          json.writeEndObject();
        });
  }

  private static void checkCancellation(RestRequest request) {
    if (request.context().isCancelled()) {
      throw new ConvoyException(
          ErrorCode.SEARCH_CANCELLED, "the request was cancelled, or its client disconnected");
    }
  }

  private static Map<String, Capability> listCapabilities(Mapping mapping, List<String> patterns) {
    Map<String, Capability> capabilities = new HashMap<>(METADATA_FIELDS);
    for (MappedField field : mapping.listVisibleFields()) {
      capabilities.put(
          field.name(),
          new Capability(
              mapping.getParameter(field, "type").asString(),
              field.indexed(),
              Fields.hasDocValues(field),
              mapping.getParameter(field, "meta")));
    }
    capabilities
        .keySet()
        .removeIf(name -> patterns.stream().noneMatch(pattern -> Wildcards.matches(pattern, name)));
    for (String name : List.copyOf(capabilities.keySet())) {
      for (int dot = name.indexOf('.'); dot > 0; dot = name.indexOf('.', dot + 1)) {
        if (mapping.findObject(name.substring(0, dot)) != null) {
          capabilities.put(name.substring(0, dot), new Capability("object", false, false));
        }
      }
    }
    return capabilities;
  }

  private static ObjectNode describeField(String name, List<IndexGroup> groups) {
    ObjectNode output = Json.MAPPER.createObjectNode();
    Map<String, List<IndexGroup>> groupsByType =
        new TreeMap<>(
            groups.stream()
                .collect(Collectors.groupingBy(group -> group.getCapability(name).type)));
    groupsByType.forEach(
        (type, typeGroups) -> {
          ObjectNode entry = output.putObject(type).put("type", type);
          addFlag(entry, "searchable", typeGroups, group -> group.getCapability(name).searchable);
          addFlag(
              entry, "aggregatable", typeGroups, group -> group.getCapability(name).aggregatable);
          addMeta(entry, typeGroups.stream().map(group -> group.getCapability(name).meta).toList());
          if (groupsByType.size() > 1) {
            addIndexNames(entry, "indices", typeGroups);
          }
        });
    return output;
  }

  /** Lists the distinct values of each key of the definitions' {@code meta} parameters. */
  private static void addMeta(ObjectNode entry, List<JsonNode> parameters) {
    Map<String, Set<String>> valuesByKey = new TreeMap<>();
    for (JsonNode meta : parameters) {
      meta.forEachEntry(
          (key, value) ->
              valuesByKey
                  .computeIfAbsent(key, _ -> new TreeSet<>())
                  .add(value.asString(value.toString())));
    }
    if (!valuesByKey.isEmpty()) {
      entry.set("meta", Json.MAPPER.valueToTree(valuesByKey));
    }
  }

  private static void addFlag(
      ObjectNode entry, String flag, List<IndexGroup> groups, Predicate<IndexGroup> hasFlag) {
    List<IndexGroup> lacking = groups.stream().filter(hasFlag.negate()).toList();
    entry.put(flag, lacking.isEmpty());
    if (!lacking.isEmpty() && lacking.size() < groups.size()) {
      addIndexNames(entry, "non_" + flag + "_indices", lacking);
    }
  }

  private static void addIndexNames(ObjectNode parent, String property, List<IndexGroup> groups) {
    listIndexNames(groups).forEach(parent.putArray(property)::add);
  }

  private static List<String> listIndexNames(List<IndexGroup> groups) {
    return groups.stream().flatMap(group -> group.indexNames.stream()).sorted().toList();
  }
}
