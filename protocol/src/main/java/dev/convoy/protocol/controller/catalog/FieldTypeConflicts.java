package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.Json;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The fields of a dynamic mapping update that have another type or format in the catalog. */
public final class FieldTypeConflicts {
  /** Earlier releases stored mappings that exceed the usual nesting limit. */
  private static final JsonMapper MAPPER = Json.createMapper(2 * Json.MAX_NESTING_DEPTH);

  private static final List<String> INDEXING_PARAMETERS =
      List.of(
          "analyzer",
          "normalizer",
          "scaling_factor",
          "null_value",
          "value",
          "normalizer_filter",
          "path");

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

  /**
   * Returns the paths that {@code otherJson} indexes in another way than {@code catalogJson}, by a
   * parameter that no update can change.
   */
  public static Set<String> listConflictingPaths(String catalogJson, String otherJson) {
    Set<String> paths = new TreeSet<>();
    addConflictingPaths("", MAPPER.readTree(catalogJson), MAPPER.readTree(otherJson), paths);
    return paths;
  }

  /**
   * Returns the paths whose values one of two clusters would have indexed under the other's
   * mapping, but not under its own. A merge of the mappings reindexes nothing, and cannot tell
   * which documents followed the update.
   */
  public static Set<String> listDivergentPaths(String catalogJson, String otherJson) {
    Set<String> paths = new TreeSet<>();
    addDivergentPaths("", MAPPER.readTree(catalogJson), MAPPER.readTree(otherJson), false, paths);
    return paths;
  }

  /** {@code inheritsIgnoring} is whether the catalog's parent object has {@code dynamic: false}. */
  private static void addDivergentPaths(
      String prefix,
      JsonNode catalog,
      JsonNode other,
      boolean inheritsIgnoring,
      Set<String> paths) {
    boolean ignoresNewFields = ignoresNewFields(catalog, inheritsIgnoring);
    for (String key : List.of("properties", "fields")) {
      for (Map.Entry<String, JsonNode> field : other.path(key).properties()) {
        JsonNode existing = catalog.path(key).get(field.getKey());
        JsonNode definition = field.getValue();
        String path = prefix + field.getKey();
        if (existing == null) {
          if ((ignoresNewFields || key.equals("fields"))
              && !getTypeName(definition).equals("alias")) {
            paths.add(path);
          }
        } else if (!existing.path("ignore_above").equals(definition.path("ignore_above"))
            || isIndexed(existing) != isIndexed(definition)
            || dropsCoercibleValues(existing) != dropsCoercibleValues(definition)) {
          paths.add(path);
        } else {
          addDivergentPaths(path + ".", existing, definition, ignoresNewFields, paths);
        }
      }
    }
  }

  /**
   * Returns the objects that ignore new fields in {@code catalogJson}, but not in {@code
   * mergedJson}. Neither mapping names the fields that were ignored. The root's path is empty.
   */
  public static Set<String> listOpenedObjects(String catalogJson, String mergedJson) {
    Set<String> paths = new TreeSet<>();
    addOpenedObjects(
        "", MAPPER.readTree(catalogJson), MAPPER.readTree(mergedJson), false, false, paths);
    return paths;
  }

  private static void addOpenedObjects(
      String path,
      JsonNode catalog,
      JsonNode merged,
      boolean catalogInherits,
      boolean mergedInherits,
      Set<String> paths) {
    boolean catalogIgnores = ignoresNewFields(catalog, catalogInherits);
    boolean mergedIgnores = ignoresNewFields(merged, mergedInherits);
    if (catalogIgnores && !mergedIgnores) {
      paths.add(path);
      return;
    }
    for (Map.Entry<String, JsonNode> field : catalog.path("properties").properties()) {
      addOpenedObjects(
          path.isEmpty() ? field.getKey() : path + "." + field.getKey(),
          field.getValue(),
          merged.path("properties").path(field.getKey()),
          catalogIgnores,
          mergedIgnores,
          paths);
    }
  }

  private static boolean ignoresNewFields(JsonNode object, boolean inherited) {
    return object.has("dynamic") ? object.get("dynamic").asString().equals("false") : inherited;
  }

  private static boolean dropsCoercibleValues(JsonNode definition) {
    return !definition.path("coerce").asBoolean(true)
        && definition.path("ignore_malformed").asBoolean(false);
  }

  private static boolean isIndexed(JsonNode definition) {
    return definition.path("index").asBoolean(true);
  }

  private static void addConflictingPaths(
      String prefix, JsonNode catalog, JsonNode other, Set<String> paths) {
    for (String key : List.of("properties", "fields")) {
      for (Map.Entry<String, JsonNode> field : other.path(key).properties()) {
        JsonNode existing = catalog.path(key).get(field.getKey());
        JsonNode definition = field.getValue();
        if (existing == null) {
          continue;
        }
        if (hasSameTypeAndFormat(existing, definition)
            && INDEXING_PARAMETERS.stream()
                .allMatch(name -> existing.path(name).equals(definition.path(name)))) {
          addConflictingPaths(prefix + field.getKey() + ".", existing, definition, paths);
        } else {
          paths.add(prefix + field.getKey());
        }
      }
    }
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
