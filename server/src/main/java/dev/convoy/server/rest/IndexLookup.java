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
  private volatile @Nullable Long oldestIncompleteEpoch;

  private IndexLookup(Map<Long, IndexInfo> indices) {
    this.indices = indices;
    this.slots = new AtomicReferenceArray<>(4 * Integer.highestOneBit(indices.size() + 1));
  }

  /** Returns {@code state.indices().get(uuid)}. */
  public static @Nullable IndexInfo findIndex(ClusterState state, long uuid) {
    IndexLookup lookup = getLookup(state);
    int slot = Long.hashCode(uuid) & (lookup.slots.length() - 1);
    IndexInfo index = lookup.slots.get(slot);
    if (index == null || index.getUuid() != uuid) {
      index = lookup.indices.get(uuid);
      lookup.slots.setRelease(slot, index);
    }
    return index;
  }

  /** Returns the first epoch that created an incomplete index, or {@link Long#MAX_VALUE}. */
  public static long findOldestIncompleteEpoch(ClusterState state) {
    IndexLookup lookup = getLookup(state);
    Long epoch = lookup.oldestIncompleteEpoch;
    if (epoch == null) {
      epoch =
          lookup.indices.values().stream()
              .filter(IndexInfo::getIncomplete)
              .mapToLong(index -> index.getOrigin().getEpoch())
              .reduce(Long.MAX_VALUE, Math::min);
      lookup.oldestIncompleteEpoch = epoch;
    }
    return epoch;
  }

  @SuppressWarnings("ReferenceEquality") // States share the map until an index changes.
  private static IndexLookup getLookup(ClusterState state) {
    IndexLookup lookup = current;
    if (lookup.indices != state.indices()) {
      lookup = new IndexLookup(state.indices());
      current = lookup;
    }
    return lookup;
  }
}
