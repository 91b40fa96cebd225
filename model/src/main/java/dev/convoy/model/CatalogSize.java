package dev.convoy.model;

import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * Estimates the heap of a catalog on a controller, which holds two copies of the cluster state but
 * each distinct mapping once. Immutable; an update costs time in proportion to the changed entity.
 *
 * @param indexBytes the indices with their placements, settings and mappings
 * @param resourceBytes the templates, policies, aliases and credentials
 * @param mappingCounts the number of indices that have each mapping
 */
public record CatalogSize(
    long indexBytes, long resourceBytes, PMap<String, Integer> mappingCounts) {
  static final CatalogSize EMPTY = new CatalogSize(0, 0, HashTreePMap.empty());

  /** The engine and replication state of an idle copy on its node, frozen or not. */
  public static final int HOSTED_COPY_BYTES = 6_000;

  /** One record of a change, with its key, in both copies of the cluster state. */
  public static final int CHANGE_BYTES = 600;

  private static final int STATE_COPY_COUNT = 2;

  /** An index of one shard is two entities, and was measured at 1.9 to 2.5 KB per copy. */
  private static final int ENTITY_BYTES = 1_100;

  /** With its share of the decoded entries that the node's copies and searches hold. */
  private static final int FROZEN_ENTITY_BYTES = 400;

  public long getTotalBytes() {
    return indexBytes + resourceBytes;
  }

  /** Adds {@code index} if {@code sign} is 1, and subtracts it if that is -1. */
  public CatalogSize countIndex(@Nullable IndexInfo index, int sign) {
    if (index == null) {
      return this;
    }
    long copyBytes =
        (1L + index.getShardCount())
            * (FrozenLogs.isFrozen(index) ? FROZEN_ENTITY_BYTES : ENTITY_BYTES);
    for (Map.Entry<String, String> setting : index.getSettingsMap().entrySet()) {
      copyBytes += setting.getKey().length() + estimateTextBytes(setting.getValue());
    }
    String mapping = index.getMappingJson();
    int previousCount = mappingCounts.getOrDefault(mapping, 0);
    int count = previousCount + sign;
    long mappingBytes = previousCount == 0 || count == 0 ? estimateTextBytes(mapping) : 0;
    return new CatalogSize(
        indexBytes + sign * (STATE_COPY_COUNT * copyBytes + mappingBytes),
        resourceBytes,
        count == 0 ? mappingCounts.minus(mapping) : mappingCounts.plus(mapping, count));
  }

  /** Like {@link #countIndex}. */
  CatalogSize countResource(@Nullable Resource resource, int sign) {
    if (resource == null) {
      return this;
    }
    long bytes = STATE_COPY_COUNT * (ENTITY_BYTES + estimateTextBytes(resource.getJson()));
    return new CatalogSize(indexBytes, resourceBytes + sign * bytes, mappingCounts);
  }

  /** One character outside Latin-1 makes the JVM store every character in two bytes. */
  public static long estimateTextBytes(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > 0xFF) {
        return 2L * text.length();
      }
    }
    return text.length();
  }
}
