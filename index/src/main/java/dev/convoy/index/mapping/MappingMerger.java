package dev.convoy.index.mapping;

import static dev.convoy.index.mapping.MappingNormalizer.formatValue;
import static dev.convoy.index.mapping.MappingNormalizer.getTypeName;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Merges canonical mapping trees. A merge never removes a field or changes its type. */
enum MappingMerger {
  /** Updates mutable parameters and fails on a conflict. */
  EXPLICIT,
  /** Only adds fields. */
  DYNAMIC,
  /** Updates mutable parameters and keeps the existing definition on a conflict. */
  LENIENT;

  /** The parameters that determine how logged values are indexed, with their defaults. */
  private static final List<Map.Entry<String, String>> IMMUTABLE_PARAMETERS =
      List.of(
          Map.entry("enabled", "true"),
          Map.entry("index", "true"),
          Map.entry("doc_values", "true"),
          Map.entry("store", "false"),
          Map.entry("analyzer", Analyzers.STANDARD),
          Map.entry("format", DateFormat.DEFAULT.getPattern()),
          Map.entry("scaling_factor", "<none>"),
          Map.entry("null_value", "<none>"),
          Map.entry("value", "<none>"),
          Map.entry("path", "<none>"),
          Map.entry(Normalizers.PARAMETER, "<none>"),
          Map.entry(Normalizers.FILTERS_PARAMETER, "<none>"));

  /** Returns the merged definition. It shares unchanged subtrees with the arguments. */
  JsonNode mergeField(String path, JsonNode current, JsonNode update) {
    String conflict = findConflict(path, current, update);
    if (conflict != null && this == EXPLICIT) {
      throw ConvoyException.illegalArgument(conflict);
    }
    if (conflict != null) {
      return current;
    }
    ObjectNode result = copyShallow(current);
    if (this != DYNAMIC && !MappingNormalizer.isObjectField(update)) {
      // A parameter that the update omits returns to its default.
      current.propertyNames().stream()
          .filter(name -> !name.equals("fields") && !update.has(name))
          .forEach(result::remove);
    }
    for (var entry : update.properties()) {
      String name = entry.getKey();
      if (name.equals("properties") || (name.equals("fields") && this != DYNAMIC)) {
        ObjectNode children = copyShallow(current.path(name));
        String prefix = path.isEmpty() ? "" : path + ".";
        entry.getValue().forEachEntry((key, child) -> mergeProperty(prefix, children, key, child));
        result.set(name, sortProperties(children));
      } else if (this != DYNAMIC) {
        result.set(name, entry.getValue());
      }
    }
    if (result.has("properties") && getTypeName(result).equals("object")) {
      result.remove("type");
    }
    return result;
  }

  /** Adds {@code definition} to {@code properties}, or merges it with the existing one. */
  void mergeProperty(String prefix, ObjectNode properties, String name, JsonNode definition) {
    JsonNode current = properties.get(name);
    properties.set(
        name, current == null ? definition : mergeField(prefix + name, current, definition));
  }

  static ObjectNode sortProperties(ObjectNode properties) {
    ObjectNode sorted = Json.MAPPER.createObjectNode();
    properties
        .propertyStream()
        .sorted(Map.Entry.comparingByKey())
        .forEach(entry -> sorted.set(entry.getKey(), entry.getValue()));
    return sorted;
  }

  private static ObjectNode copyShallow(JsonNode node) {
    ObjectNode copy = Json.MAPPER.createObjectNode();
    node.forEachEntry(copy::set);
    return copy;
  }

  private static @Nullable String findConflict(String path, JsonNode current, JsonNode update) {
    if (!getTypeName(current).equals(getTypeName(update))) {
      return "mapper [%s] cannot be changed from type [%s] to [%s]"
          .formatted(path, getTypeName(current), getTypeName(update));
    }
    if (MappingNormalizer.isObjectField(update) && !update.has("enabled")) {
      return null;
    }
    for (var parameter : IMMUTABLE_PARAMETERS) {
      String name = parameter.getKey();
      String from = current.has(name) ? formatValue(current.get(name)) : parameter.getValue();
      String to = update.has(name) ? formatValue(update.get(name)) : parameter.getValue();
      if (!from.equals(to)) {
        return "Mapper for [%s] conflicts with existing mapper: Cannot update parameter [%s] from [%s] to [%s]"
            .formatted(path, name, from, to);
      }
    }
    return null;
  }
}
