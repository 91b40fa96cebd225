package dev.convoy.server.rest;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.catalog.SplitNames;
import dev.convoy.protocol.controller.leadership.Completeness;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache in front of the state's tree of indices, each level of which is a cache
 * miss. Races only repeat a lookup.
 */
public final class IndexLookup {
  /** Each change of an index allocates the slots anew, and a search needs few. */
  private static final int MAX_SLOT_COUNT = 4_096;

  private static final SplitNames.Cache SPLIT_NAMES = new SplitNames.Cache();

  private static volatile IndexLookup current = new IndexLookup(Map.of());

  private final Map<Long, IndexInfo> indices;
  private final AtomicReferenceArray<@Nullable IndexInfo> slots;
  private volatile @Nullable Boolean hasIncompleteIndex;
  private volatile @Nullable SortedMap<String, IndexInfo> plainIndices;

  private IndexLookup(Map<Long, IndexInfo> indices) {
    this.indices = indices;
    this.slots =
        new AtomicReferenceArray<>(
            Math.min(MAX_SLOT_COUNT, 4 * Integer.highestOneBit(indices.size() + 1)));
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

  /** Returns the entries of {@code state.indicesByName()} that back no stream. */
  static SortedMap<String, IndexInfo> getPlainIndices(ClusterState state) {
    IndexLookup lookup = getLookup(state);
    SortedMap<String, IndexInfo> result = lookup.plainIndices;
    if (result == null) {
      result = new TreeMap<>();
      for (IndexInfo index : state.unfrozenIndices().values()) {
        if (index.getStream().isEmpty() && ClusterState.isVisible(index)) {
          result.put(index.getName(), index);
        }
      }
      lookup.plainIndices = result;
    }
    return result;
  }

  /** Returns whether some index has its own {@code incomplete} flag. */
  public static boolean hasIncompleteIndex(ClusterState state) {
    // Only a promotion or a member's report sets one.
    if (state.cluster().getEpoch() == Epochs.FIRST
        && Completeness.getCompletionId(state.cluster()) == Completeness.INITIAL_COMPLETION_ID) {
      return false;
    }
    IndexLookup lookup = getLookup(state);
    Boolean result = lookup.hasIncompleteIndex;
    if (result == null) {
      result = state.unfrozenIndices().values().stream().anyMatch(IndexInfo::getIncomplete);
      lookup.hasIncompleteIndex = result;
    }
    return result;
  }

  public static SplitNames getSplitNames(ClusterState state) {
    return SPLIT_NAMES.getNames(state);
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
