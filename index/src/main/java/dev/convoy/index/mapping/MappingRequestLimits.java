package dev.convoy.index.mapping;

import dev.convoy.model.ConvoyException;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Limits on the definitions that a request adds. They are checked before the mapping is parsed, and
 * never for a stored mapping, which must stay readable.
 */
public final class MappingRequestLimits {
  /** A mapping holds the full path of each field, and so repeats the names of its objects. */
  private static final int MAX_PATH_LENGTH = 4096;

  /** Keeps a field of the greatest depth, at two levels per name, within the limit of JSON. */
  private static final int MAX_META_DEPTH = 32;

  private MappingRequestLimits() {}

  /** Throws a 400 if {@code mapping} exceeds a limit. Other mistakes are left to the parser. */
  public static void checkMapping(JsonNode mapping) {
    JsonNode root = MappingNormalizer.unwrapRoot(mapping);
    checkDefinition("", root);
    for (JsonNode namedTemplate : root.path("dynamic_templates")) {
      namedTemplate.forEach(
          template -> checkDefinition("dynamic_templates", template.path("mapping")));
    }
  }

  /** Throws a 400 if the dotted {@code path} is too long for a new field. */
  public static void checkPathLength(String path) {
    if (path.length() > MAX_PATH_LENGTH) {
      throw ConvoyException.illegalArgument(
          "the path of field [%.100s...] has %d characters; the limit is %d"
              .formatted(path, path.length(), MAX_PATH_LENGTH));
    }
  }

  private static void checkDefinition(String path, JsonNode definition) {
    checkPathLength(path);
    if (measureDepth(definition.path("meta")) > MAX_META_DEPTH) {
      throw ConvoyException.illegalArgument(
          "[meta] of field [%s] is more than %d levels deep".formatted(path, MAX_META_DEPTH));
    }
    if (definition.has("format")) {
      DateFormat.checkNesting(MappingNormalizer.formatValue(definition.get("format")));
    }
    String prefix = path.isEmpty() ? "" : path + ".";
    for (String key : List.of("properties", "fields")) {
      definition.path(key).forEachEntry((name, child) -> checkDefinition(prefix + name, child));
    }
  }

  private static int measureDepth(JsonNode node) {
    return node.isContainer()
        ? 1 + node.valueStream().mapToInt(MappingRequestLimits::measureDepth).max().orElse(0)
        : 0;
  }
}
