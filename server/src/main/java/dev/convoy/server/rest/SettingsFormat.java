package dev.convoy.server.rest;

import dev.convoy.model.Json;
import dev.convoy.server.http.RestRequest;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Formats flat settings as nested objects, unless the request has {@code flat_settings}. */
public final class SettingsFormat {
  private SettingsFormat() {}

  public static ObjectNode formatSettings(
      RestRequest request, Map<String, ? extends @Nullable String> settings) {
    boolean flat = request.getBoolean("flat_settings", false);
    ObjectNode root = Json.MAPPER.createObjectNode();
    // In sorted order a key precedes the keys that extend it; those then keep their dots.
    for (String path : new TreeSet<>(settings.keySet())) {
      ObjectNode parent = root;
      String key = path;
      for (int dot = key.indexOf('.');
          !flat && dot > 0 && !parent.path(key.substring(0, dot)).isValueNode();
          dot = key.indexOf('.')) {
        parent = parent.withObjectProperty(key.substring(0, dot));
        key = key.substring(dot + 1);
      }
      parent.put(key, settings.get(path));
    }
    return root;
  }
}
