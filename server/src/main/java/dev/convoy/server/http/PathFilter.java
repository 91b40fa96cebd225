package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Wildcards;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Applies {@code filter_path}: comma-separated dotted paths with {@code *}, {@code **} and {@code
 * -} exclusions. The walk carries the unmatched suffixes of the paths; an empty one is a match.
 */
final class PathFilter {
  private static final int MAX_EXPRESSION_LENGTH = 2048;

  private PathFilter() {}

  static void validate(String expression) {
    if (expression.length() > MAX_EXPRESSION_LENGTH) {
      throw ConvoyException.illegalArgument(
          "[filter_path] exceeds " + MAX_EXPRESSION_LENGTH + " characters");
    }
  }

  static JsonNode apply(String expression, JsonNode tree) {
    Set<List<String>> includes = new HashSet<>();
    Set<List<String>> excludes = new HashSet<>();
    for (String path : expression.strip().split("\\s*,\\s*", -1)) {
      if (path.startsWith("-")) {
        excludes.add(splitPath(path.substring(1)));
      } else if (!path.isEmpty()) {
        includes.add(splitPath(path));
      }
    }
    JsonNode result = filterNode(tree, excludes, false);
    if (result != null && !includes.isEmpty()) {
      result = filterNode(result, includes, true);
    }
    return result == null ? JsonNodeFactory.instance.objectNode() : result;
  }

  private static @Nullable JsonNode filterNode(
      JsonNode node, Set<List<String>> suffixes, boolean keepMatches) {
    if (suffixes.contains(List.<String>of())) {
      return keepMatches ? node : null;
    }
    if (suffixes.isEmpty() || node.isEmpty()) {
      return keepMatches ? null : node;
    }
    if (node instanceof ArrayNode array) {
      ArrayNode result = array.arrayNode();
      for (JsonNode element : array) {
        JsonNode kept = filterNode(element, suffixes, keepMatches);
        if (kept != null) {
          result.add(kept);
        }
      }
      return result.isEmpty() ? null : result;
    }
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    for (Map.Entry<String, JsonNode> property : node.properties()) {
      Set<List<String>> remaining = suffixes;
      for (String name : splitPath(property.getKey())) {
        remaining = consumeName(remaining, name);
      }
      JsonNode kept = filterNode(property.getValue(), remaining, keepMatches);
      if (kept != null) {
        result.set(property.getKey(), kept);
      }
    }
    return result.isEmpty() ? null : result;
  }

  private static Set<List<String>> consumeName(Set<List<String>> suffixes, String name) {
    Set<List<String>> remaining = new HashSet<>();
    for (List<String> suffix : suffixes) {
      int index = 0;
      while (index < suffix.size() && suffix.get(index).equals("**")) {
        index++;
      }
      if (index > 0) {
        remaining.add(suffix);
      }
      if (index == suffix.size()) {
        remaining.add(List.of());
      } else if (Wildcards.matches(suffix.get(index), name)) {
        remaining.add(suffix.subList(index + 1, suffix.size()));
      }
    }
    return remaining;
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("\\.", -1));
  }
}
