package dev.convoy.model.freeze;

import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;

/**
 * One version of an index's entry, which many cluster states share. A change of the cluster's role
 * replaces no slot: a frozen entry gets its role when it is read. Thread-safe.
 */
final class IndexSlot {
  /** 0 unless the entry is frozen. With {@link #createdMillis}, it lets scans skip the entry. */
  final long freezeId;

  final long createdMillis;

  /** The entry in the role of the last read. {@link FrozenLogs#applyRole} loses nothing. */
  private volatile IndexInfo index;

  IndexSlot(IndexInfo index) {
    this.index = index;
    freezeId = FrozenLogs.isFrozen(index) ? index.getFreezeId() : 0;
    createdMillis = index.getCreatedMillis();
  }

  IndexInfo getIndexInAnyRole() {
    return index;
  }

  @SuppressWarnings("ReferenceEquality")
  IndexInfo getIndex(FollowInfo role) {
    IndexInfo stored = index;
    IndexInfo current = freezeId == 0 ? stored : FrozenLogs.applyRole(stored, role);
    if (current != stored) {
      index = current;
    }
    return current;
  }
}
