package dev.convoy.server.rest;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache in front of the state's tree of indices. A search looks each generation up
 * twice, and each level of the tree is a cache miss. Races only repeat a lookup.
 */
public final class IndexLookup {
  private static volatile IndexLookup current = new IndexLookup(Map.of());

  private final Map<Long, IndexInfo> indices;
  private final AtomicReferenceArray<@Nullable IndexInfo> slots;

  private IndexLookup(Map<Long, IndexInfo> indices) {
    this.indices = indices;
    this.slots = new AtomicReferenceArray<>(4 * Integer.highestOneBit(indices.size() + 1));
  }

  /** Returns {@code state.indices().get(uuid)}. */
  @SuppressWarnings("ReferenceEquality") // States share the map until an index changes.
  public static @Nullable IndexInfo findIndex(ClusterState state, long uuid) {
    IndexLookup lookup = current;
    if (lookup.indices != state.indices()) {
      lookup = new IndexLookup(state.indices());
      current = lookup;
    }
    int slot = Long.hashCode(uuid) & (lookup.slots.length() - 1);
    IndexInfo index = lookup.slots.get(slot);
    if (index == null || index.getUuid() != uuid) {
      index = lookup.indices.get(uuid);
      lookup.slots.setRelease(slot, index);
    }
    return index;
  }
}
