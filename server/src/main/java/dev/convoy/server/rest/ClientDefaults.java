package dev.convoy.server.rest;

import dev.convoy.index.search.common.Options;
import dev.convoy.model.Json;
import dev.convoy.server.http.RestRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Removes the keys of a request body that ask for nothing: the defaults that Java clients spell
 * out, and their repetitions of the URL. A key with any other value stays, so that the parser
 * refuses it. The receiving node does this, so the catalog never holds such a key.
 */
public final class ClientDefaults {
  private static final Map<String, String> INDEX_OPTIONS =
      Map.of(
          "expand_wildcards",
          "[\"open\"]",
          "allow_no_indices",
          "true",
          "ignore_throttled",
          "false");
  private static final Map<String, String> SNAPSHOT_OPTIONS =
      Map.of(
          "expand_wildcards", "[\"open\",\"hidden\"]",
          "metadata", "null",
          "feature_states", "[]",
          "ignore_index_settings", "[]",
          "storage_type", "\"local\"");

  private ClientDefaults() {}

  /** Changes {@code mapping} in place, and returns it. */
  public static JsonNode removeFromMapping(JsonNode mapping) {
    return removeKey(mapping, "_source", "{}");
  }

  /** Changes the options of one alias in place, and returns them. */
  public static JsonNode removeFromAlias(JsonNode options) {
    return removeKey(options, "is_hidden", "false");
  }

  /** Changes the body of an index creation, or the {@code template} of a template, in place. */
  public static void removeFromIndex(JsonNode definition) {
    removeFromMapping(definition.path("mappings"));
    definition.path("aliases").forEach(ClientDefaults::removeFromAlias);
  }

  public static JsonNode parseRepositoryBody(RestRequest request) {
    return Options.removeDefaults(
        request.parseBody(),
        Map.of(
            "name", formatJson(request.getParameter("repository")),
            "verify", formatJson(request.getBoolean("verify", true))));
  }

  /** Returns the body of the creation or the restore of a snapshot. */
  public static JsonNode parseSnapshotBody(RestRequest request) {
    Map<String, String> defaults = new HashMap<>(INDEX_OPTIONS);
    for (String name : List.of("repository", "snapshot")) {
      defaults.put(name, formatJson(request.getParameter(name)));
    }
    return Options.removeDefaults(
        Options.removeDefaults(request.parseBody(), defaults), SNAPSHOT_OPTIONS);
  }

  public static JsonNode parsePointInTimeBody(RestRequest request) {
    Map<String, String> defaults = new HashMap<>(INDEX_OPTIONS);
    defaults.put("indices", formatJson(request.getList("target")));
    defaults.put("keep_alive", formatJson(request.getParameter("keep_alive", "")));
    for (String name : List.of("allow_partial_pit_creation", "ignore_unavailable")) {
      defaults.put(name, formatJson(request.getBoolean(name, false)));
    }
    // Convoy has no throttled index, so neither value has an effect.
    return Options.removeDefaults(
        removeKey(request.parseBody(), "ignore_throttled", "true"), defaults);
  }

  private static JsonNode removeKey(JsonNode node, String key, String defaultJson) {
    if (node instanceof ObjectNode object && node.path(key).toString().equals(defaultJson)) {
      object.remove(key);
    }
    return node;
  }

  private static String formatJson(Object value) {
    return Json.MAPPER.writeValueAsString(value);
  }
}
