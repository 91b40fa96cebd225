package dev.convoy.protocol.replication;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Divides a node's copies into active ones, which ticks and probes visit, and {@link IdleGroup}s.
 *
 * <p>A copy is idle while a visit would change nothing but its freshness. {@link
 * ShardCopy#handleEvent} activates it before its group's freshness next advances.
 */
final class CopyActivity {
  final Set<ShardCopy> activeCopies = new LinkedHashSet<>();

  private final Map<IdleGroup.Key, IdleGroup> groups = new LinkedHashMap<>();
  final IdleGroup frozenCopies = new IdleGroup(new IdleGroup.Frozen(), CopyStatus.NEVER);

  private final IdleGroup detachedCopies =
      new IdleGroup(new IdleGroup.Detached(), CopyStatus.NEVER);

  /** Returns a time before which the leader made no catalog change that the node's state lacks. */
  long getStateFreshAtNanos() {
    return frozenCopies.getFreshAtNanos();
  }

  void recordStateFreshness(long atNanos) {
    frozenCopies.recordFreshness(atNanos);
  }

  void deactivateFrozenCopy(ShardCopy copy) {
    deactivate(copy, frozenCopies);
  }

  void deactivateDetachedCopy(ShardCopy copy) {
    deactivate(copy, detachedCopies);
  }

  /** Makes {@code copy} idle unless its group's freshness would overstate its own. */
  void tryDeactivate(ShardCopy copy, IdleGroup.Key groupKey) {
    long freshAtNanos = copy.status.getFreshAtNanos(copy.log.getEnd());
    if (freshAtNanos == CopyStatus.NEVER) {
      return;
    }
    IdleGroup group = groups.computeIfAbsent(groupKey, key -> new IdleGroup(key, freshAtNanos));
    if (freshAtNanos >= group.getFreshAtNanos()) {
      deactivate(copy, group);
    }
  }

  private void deactivate(ShardCopy copy, IdleGroup group) {
    activeCopies.remove(copy);
    group.addCopy(copy);
    copy.setIdleGroup(group);
  }

  void activate(ShardCopy copy, IdleGroup group) {
    copy.setIdleGroup(null);
    activeCopies.add(copy);
    group.removeCopy(copy);
    if (group.isEmpty()) {
      groups.remove(group.key);
    }
  }

  List<IdleGroup> listGroups() {
    return Stream.concat(Stream.of(frozenCopies, detachedCopies), groups.values().stream())
        .toList();
  }

  void onVouch(ReceiverSession session, long freshAtNanos) {
    IdleGroup group = groups.get(new IdleGroup.Source(session));
    if (group != null) {
      group.recordFreshness(freshAtNanos);
    }
  }

  /**
   * The members of a group have the same sessions and majority, so any one of them decides for all.
   */
  void confirmIdlePrimaries(long nowNanos) {
    for (IdleGroup group : groups.values()) {
      Primary primary = group.getFirstCopy().findLeaderPrimary();
      if (primary != null) {
        group.recordFreshness(primary.findConfirmedAtNanos(nowNanos));
      }
    }
  }
}
