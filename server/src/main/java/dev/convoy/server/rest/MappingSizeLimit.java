package dev.convoy.server.rest;

import dev.convoy.index.mapping.MappingRequestLimits;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.JsonTreeSize;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Limits the heap of a mapping in a request. Every shard that takes writes holds its mapping as a
 * tree, and the field limit does not bound {@code _meta} or dynamic templates. Stored mappings are
 * never checked, so that no rollover fails.
 */
public final class MappingSizeLimit {
  private static final int BASE_BYTES = 512 << 10;
  private static final int BYTES_PER_FIELD = 2 << 10;

  private MappingSizeLimit() {}

  /**
   * Returns {@code mapping}, which may be missing, or throws a 400 if it is too large for its
   * number of fields or exceeds the {@link MappingRequestLimits}.
   */
  public static JsonNode checkMapping(JsonNode mapping) {
    MappingRequestLimits.checkMapping(mapping);
    long treeBytes =
        JsonTreeSize.estimateBytes(mapping.toString().getBytes(StandardCharsets.UTF_8));
    long maxBytes = BASE_BYTES + BYTES_PER_FIELD * countFields(mapping);
    if (treeBytes > maxBytes) {
      throw ConvoyException.illegalArgument(
          "the parsed mapping takes [%d] bytes, but the limit for its number of fields is [%d]; shorten [_meta] or [dynamic_templates]"
              .formatted(treeBytes, maxBytes));
    }
    return mapping;
  }

  private static long countFields(JsonNode definition) {
    return Stream.of("properties", "fields")
        .flatMap(key -> definition.path(key).valueStream())
        .mapToLong(field -> 1 + countFields(field))
        .sum();
  }
}
