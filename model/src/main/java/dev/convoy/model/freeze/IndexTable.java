package dev.convoy.model.freeze;

import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The indices of one cluster state. Immutable; an update costs time in proportion to its size. */
public final class IndexTable {
  public static final IndexTable EMPTY =
      new IndexTable(
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          HashTreePMap.empty(),
          FollowInfo.getDefaultInstance());

  private final SlotMap<Long, IndexSlot, IndexInfo> byUuid;
  private final SlotMap<String, IndexSlot, IndexInfo> byName;
  private final PSortedMap<Long, IndexInfo> unfrozen;
  private final PMap<IndexInfo, Integer> frozenOutlineCounts;
  private final FollowInfo role;

  private IndexTable(
      PSortedMap<Long, IndexSlot> slotsByUuid,
      PSortedMap<String, IndexSlot> slotsByName,
      PSortedMap<Long, IndexInfo> unfrozen,
      PMap<IndexInfo, Integer> frozenOutlineCounts,
      FollowInfo role) {
    byUuid = new SlotMap<>(slotsByUuid, (_, slot, isCached) -> slot.getIndex(role, isCached));
    byName = new SlotMap<>(slotsByName, (_, slot, isCached) -> slot.getIndex(role, isCached));
    this.unfrozen = unfrozen;
    this.frozenOutlineCounts = frozenOutlineCounts;
    this.role = role;
  }

  /** Returns whether names resolve to {@code index}: it is neither merged nor deleted. */
  public static boolean isVisible(IndexInfo index) {
    return index.getMergedInto() == 0 && !index.hasRetainedDeletion();
  }

  public Map<Long, IndexInfo> getByUuid() {
    return byUuid;
  }

  public SortedMap<String, IndexInfo> getByName() {
    return byName;
  }

  public SortedMap<Long, IndexInfo> getUnfrozen() {
    return unfrozen;
  }

  /**
   * Returns an entry that costs nothing to read, or null. That of a frozen index can have any role,
   * and lacks its UUID, name, times, versions, write rate, window, time ranges and logs.
   */
  public @Nullable IndexInfo findOutline(long uuid) {
    IndexSlot slot = byUuid.slots.get(uuid);
    return slot == null ? null : slot.outline;
  }

  /** Returns the distinct outlines of the frozen indices. The order differs between processes. */
  public Set<IndexInfo> getFrozenOutlines() {
    return frozenOutlineCounts.keySet();
  }

  /**
   * Returns the visible indices whose {@link #findOutline outlines} match, by name. It visits no
   * frozen index unless one matches.
   */
  public Stream<IndexInfo> selectByOutline(Predicate<IndexInfo> predicate) {
    if (getFrozenOutlines().stream().filter(IndexTable::isVisible).noneMatch(predicate)) {
      return unfrozen.values().stream()
          .filter(index -> isVisible(index) && predicate.test(index))
          .sorted(Comparator.comparing(IndexInfo::getName));
    }
    var results = new IdentityHashMap<IndexInfo, Boolean>();
    return byName.slots.values().stream()
        .filter(slot -> results.computeIfAbsent(slot.outline, predicate::test))
        .map(slot -> slot.getIndex(role, false));
  }

  public boolean isFrozen(long uuid) {
    IndexSlot slot = byUuid.slots.get(uuid);
    return slot != null && slot.freezeId != 0;
  }

  Map<Long, IndexSlot> getSlots() {
    return byUuid.slots;
  }

  /** Applies removals, then insertions. {@code newRole} is the cluster's {@code frozen_follow}. */
  public IndexTable apply(List<Long> removedUuids, List<IndexInfo> indices, FollowInfo newRole) {
    if (removedUuids.isEmpty() && indices.isEmpty() && newRole.equals(role)) {
      return this;
    }
    PSortedMap<Long, IndexSlot> slotsByUuid = byUuid.slots;
    PSortedMap<String, IndexSlot> slotsByName = byName.slots;
    PSortedMap<Long, IndexInfo> newUnfrozen = unfrozen;
    var counter = new OutlineCounter<IndexInfo>();
    for (Long uuid : removedUuids) {
      IndexSlot removed = byUuid.slots.get(uuid);
      if (removed != null && isVisible(removed.outline)) {
        slotsByName = slotsByName.minus(removed.name);
      }
      countIfFrozen(counter, slotsByUuid.get(uuid), -1);
      slotsByUuid = slotsByUuid.minus(uuid);
      newUnfrozen = newUnfrozen.minus(uuid);
    }
    // Two indices can exchange their names, so all former names go first.
    for (IndexInfo index : indices) {
      IndexSlot previous = byUuid.slots.get(index.getUuid());
      if (previous != null
          && isVisible(previous.outline)
          && !(isVisible(index) && previous.name.equals(index.getName()))) {
        slotsByName = slotsByName.minus(previous.name);
      }
    }
    for (IndexInfo index : indices) {
      Long uuid = index.getUuid();
      var slot = new IndexSlot(index);
      countIfFrozen(counter, slotsByUuid.get(uuid), -1);
      countIfFrozen(counter, slot, 1);
      slotsByUuid = slotsByUuid.plus(uuid, slot);
      newUnfrozen = slot.freezeId == 0 ? newUnfrozen.plus(uuid, index) : newUnfrozen.minus(uuid);
      if (isVisible(index)) {
        slotsByName = slotsByName.plus(index.getName(), slot);
      }
    }
    return new IndexTable(
        slotsByUuid, slotsByName, newUnfrozen, counter.applyChanges(frozenOutlineCounts), newRole);
  }

  private static void countIfFrozen(
      OutlineCounter<IndexInfo> counter, @Nullable IndexSlot slot, int countChange) {
    if (slot != null && slot.freezeId != 0) {
      counter.addCount(slot.outline, countChange);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof IndexTable table && byUuid.equals(table.byUuid);
  }

  @Override
  public int hashCode() {
    return byUuid.hashCode();
  }

  @Override
  public String toString() {
    return byUuid.toString();
  }
}
