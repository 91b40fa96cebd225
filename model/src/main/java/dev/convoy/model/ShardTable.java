package dev.convoy.model;

import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.freeze.IndexTable;
import dev.convoy.model.freeze.OutlineCounter;
import dev.convoy.model.freeze.ShardSlot;
import dev.convoy.model.freeze.SlotMap;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The placements of one cluster state. Immutable; an update costs time in proportion to its size.
 *
 * <p>Reading the placement of a frozen index may decode it, so a scan should test its
 * <em>outline</em> instead. That lacks the key, the term, {@code created_version}, {@code
 * collected_start}, the contents of the commit and the positions of the leases. The outline of any
 * other placement may be the placement itself.
 */
public final class ShardTable {
  static final ShardTable EMPTY = new ShardTable(TreePMap.empty(), HashTreePMap.empty());

  private final PSortedMap<ShardId, ShardSlot> slots;
  private final PMap<ShardPlacement, Integer> outlineCounts;
  private final SortedMap<ShardId, ShardPlacement> placements;

  private ShardTable(
      PSortedMap<ShardId, ShardSlot> slots, PMap<ShardPlacement, Integer> outlineCounts) {
    this.slots = slots;
    this.outlineCounts = outlineCounts;
    placements = new SlotMap<>(slots, ShardTable::readPlacement);
  }

  SortedMap<ShardId, ShardPlacement> getPlacements() {
    return placements;
  }

  public Map<ShardId, ShardPlacement> getOutlines() {
    return new SlotMap<>(slots, (_, slot, _) -> slot.getOutline());
  }

  /** Returns the number of placements with each outline. The order differs between processes. */
  public Map<ShardPlacement, Integer> getOutlineCounts() {
    return outlineCounts;
  }

  /**
   * Returns the placements whose outlines match, by id. It visits no frozen one unless one matches.
   */
  public List<ShardPlacement> selectByOutline(Predicate<ShardPlacement> predicate) {
    return selectSlots(predicate)
        .map(entry -> readPlacement(entry.getKey(), entry.getValue(), false))
        .toList();
  }

  /** As {@link #selectByOutline}, but decodes no placement. */
  public Stream<Map.Entry<ShardId, ShardPlacement>> selectOutlines(
      Predicate<ShardPlacement> predicate) {
    return selectSlots(predicate)
        .map(entry -> Map.entry(entry.getKey(), entry.getValue().getOutline()));
  }

  private Stream<Map.Entry<ShardId, ShardSlot>> selectSlots(Predicate<ShardPlacement> predicate) {
    Set<ShardPlacement> matching =
        outlineCounts.keySet().stream().filter(predicate).collect(Collectors.toSet());
    // A placement that is not encoded is its own outline, and so names its slot.
    if (matching.stream().allMatch(ShardPlacement::hasKey)) {
      return matching.stream()
          .map(shard -> ShardId.fromKey(shard.getKey()))
          .sorted()
          .map(shardId -> Map.entry(shardId, Objects.requireNonNull(slots.get(shardId))));
    }
    return slots.entrySet().stream()
        .filter(entry -> matching.contains(entry.getValue().getOutline()));
  }

  /** Applies removals, then insertions. {@code indices} includes {@code delta}. */
  ShardTable apply(MetadataDelta delta, IndexTable indices) {
    var update = new Update();
    for (ShardKey key : delta.getRemovedShardsList()) {
      update.putSlot(ShardId.fromKey(key), null);
    }
    for (ShardPlacement placement : delta.getShardsList()) {
      ShardId shardId = ShardId.fromKey(placement.getKey());
      update.putSlot(shardId, new ShardSlot(placement, indices.isFrozen(shardId.indexUuid())));
    }
    for (IndexInfo index : delta.getIndicesList()) {
      for (int shard = 0; FrozenLogs.isFrozen(index) && shard < index.getShardCount(); shard++) {
        var shardId = new ShardId(index.getUuid(), shard);
        ShardSlot slot = update.newSlots.get(shardId);
        if (slot != null && !slot.isEncoded()) {
          update.putSlot(shardId, new ShardSlot(slot.getOutline(), true));
        }
      }
    }
    return update.buildTable();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ShardTable table && placements.equals(table.placements);
  }

  @Override
  public int hashCode() {
    return placements.hashCode();
  }

  @Override
  public String toString() {
    return placements.toString();
  }

  private static ShardPlacement readPlacement(ShardId shardId, ShardSlot slot, boolean isCached) {
    return slot.getPlacement(shardId.indexUuid(), shardId.shard(), isCached);
  }

  private final class Update {
    PSortedMap<ShardId, ShardSlot> newSlots = slots;
    private final OutlineCounter<ShardPlacement> counter = new OutlineCounter<>();

    void putSlot(ShardId shardId, @Nullable ShardSlot slot) {
      ShardSlot previous = newSlots.get(shardId);
      if (previous != null) {
        counter.addCount(previous.getOutline(), -1);
      }
      if (slot != null) {
        counter.addCount(slot.getOutline(), 1);
      }
      newSlots = slot == null ? newSlots.minus(shardId) : newSlots.plus(shardId, slot);
    }

    ShardTable buildTable() {
      return counter.isEmpty()
          ? ShardTable.this
          : new ShardTable(newSlots, counter.applyChanges(outlineCounts));
    }
  }
}
