package dev.convoy.model.freeze;

import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The indices of one cluster state. Immutable; an update costs time in proportion to its size. */
public final class IndexTable {
  public static final IndexTable EMPTY =
      new IndexTable(
          TreePMap.empty(), TreePMap.empty(), TreePMap.empty(), FollowInfo.getDefaultInstance());

  private final SlotMap<Long> byUuid;
  private final SlotMap<String> byName;
  private final PSortedMap<Long, IndexInfo> unfrozen;
  private final FollowInfo role;

  private IndexTable(
      PSortedMap<Long, IndexSlot> slotsByUuid,
      PSortedMap<String, IndexSlot> slotsByName,
      PSortedMap<Long, IndexInfo> unfrozen,
      FollowInfo role) {
    byUuid = new SlotMap<>(slotsByUuid, role);
    byName = new SlotMap<>(slotsByName, role);
    this.unfrozen = unfrozen;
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

  /** Returns the entry without updating its role and local settings, which would copy it. */
  public @Nullable IndexInfo findInAnyRole(long uuid) {
    IndexSlot slot = byUuid.slots.get(uuid);
    return slot == null ? null : slot.getIndexInAnyRole();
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
    for (Long uuid : removedUuids) {
      IndexInfo removed = byUuid.get(uuid);
      if (removed != null && isVisible(removed)) {
        slotsByName = slotsByName.minus(removed.getName());
      }
      slotsByUuid = slotsByUuid.minus(uuid);
      newUnfrozen = newUnfrozen.minus(uuid);
    }
    // Two indices can exchange their names, so all former names go first.
    for (IndexInfo index : indices) {
      IndexInfo previous = byUuid.get(index.getUuid());
      if (previous != null
          && isVisible(previous)
          && !(isVisible(index) && previous.getName().equals(index.getName()))) {
        slotsByName = slotsByName.minus(previous.getName());
      }
    }
    for (IndexInfo index : indices) {
      Long uuid = index.getUuid();
      var slot = new IndexSlot(index);
      slotsByUuid = slotsByUuid.plus(uuid, slot);
      newUnfrozen = slot.freezeId == 0 ? newUnfrozen.plus(uuid, index) : newUnfrozen.minus(uuid);
      if (isVisible(index)) {
        slotsByName = slotsByName.plus(index.getName(), slot);
      }
    }
    return new IndexTable(slotsByUuid, slotsByName, newUnfrozen, newRole);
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
