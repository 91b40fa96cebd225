package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.Json;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The fields of a dynamic mapping update that have another type or format in the catalog. */
public final class FieldTypeConflicts {
  /** Earlier releases stored mappings that exceed the usual nesting limit. */
  private static final JsonMapper MAPPER = Json.createMapper(2 * Json.MAX_NESTING_DEPTH);

  private FieldTypeConflicts() {}

  /**
   * Returns {@code updateJson} without those fields. After a failover a shard's log can keep
   * another type permanently, and the controller would skip every update that included it.
   */
  public static String removeConflicts(String catalogJson, String updateJson) {
    JsonNode update = MAPPER.readTree(updateJson);
    return removeFields(MAPPER.readTree(catalogJson), update)
        ? MAPPER.writeValueAsString(update)
        : updateJson;
  }

  static boolean hasConflict(String catalogJson, String updateJson) {
    return removeFields(MAPPER.readTree(catalogJson), MAPPER.readTree(updateJson));
  }

  /** Returns whether {@code update} has changed. */
  private static boolean removeFields(JsonNode catalog, JsonNode update) {
    if (!(update.get("properties") instanceof ObjectNode fields)) {
      return false;
    }
    boolean isChanged = false;
    for (String name : List.copyOf(fields.propertyNames())) {
      JsonNode existing = catalog.path("properties").get(name);
      if (existing == null) {
        continue;
      }
      if (hasSameTypeAndFormat(existing, fields.get(name))) {
        isChanged |= removeFields(existing, fields.get(name));
      } else {
        fields.remove(name);
        isChanged = true;
      }
    }
    return isChanged;
  }

  /** Date detection infers one of several formats, and each rejects the values of the others. */
  private static boolean hasSameTypeAndFormat(JsonNode existing, JsonNode update) {
    return getTypeName(existing).equals(getTypeName(update))
        && existing.path("format").equals(update.path("format"));
  }

  private static String getTypeName(JsonNode definition) {
    return definition.path("type").asString("object");
  }
}
