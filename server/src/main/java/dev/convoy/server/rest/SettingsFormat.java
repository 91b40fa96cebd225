package dev.convoy.server.rest;

import dev.convoy.model.Json;
import dev.convoy.server.http.RestRequest;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/** Formats flat settings as nested objects, unless the request has {@code flat_settings}. */
final class SettingsFormat {
  private SettingsFormat() {}

  static ObjectNode formatSettings(RestRequest request, Map<String, String> settings) {
    boolean flat = request.getBoolean("flat_settings", false);
    ObjectNode root = Json.MAPPER.createObjectNode();
    // In sorted order a key precedes the keys that extend it; those then keep their dots.
    for (Map.Entry<String, String> setting : new TreeMap<>(settings).entrySet()) {
      ObjectNode parent = root;
      String key = setting.getKey();
      for (int dot = key.indexOf('.');
          !flat && dot > 0 && !parent.path(key.substring(0, dot)).isString();
          dot = key.indexOf('.')) {
        parent = parent.withObjectProperty(key.substring(0, dot));
        key = key.substring(dot + 1);
      }
      parent.put(key, setting.getValue());
    }
    return root;
  }
}
