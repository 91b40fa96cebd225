package dev.convoy.protocol.read;

import dev.convoy.protocol.replication.CopyStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The freshness of many idle copies, at a cost that does not grow with their number. Each member
 * shares the freshness of an idle group, and raises a counter before it leaves that group or stops
 * answering. Thread-safe once the last member has been added.
 */
public final class IdleWatch {
  /** The group of a copy that must be checked individually. */
  public static final int NO_GROUP = -1;

  private final AtomicLong changeCount;
  private final long initialChangeCount;
  private final List<LongSupplier> groups = new ArrayList<>(1);

  /** A copy on this node. */
  @FunctionalInterface
  public interface Member {
    /**
     * Returns the freshness time of the copy's idle group, or null unless the copy is idle and
     * answers reads. Raises {@code changeCount} as soon as that result no longer holds.
     */
    @Nullable LongSupplier watchIdleState(AtomicLong changeCount);
  }

  /**
   * Watches with a common member must share {@code changeCount}, or the later one ends the other.
   */
  public IdleWatch(AtomicLong changeCount) {
    this.changeCount = changeCount;
    this.initialChangeCount = changeCount.get();
  }

  /** Returns the index of the group of {@code member}, or {@link #NO_GROUP}. */
  public int addMember(Member member) {
    LongSupplier group = member.watchIdleState(changeCount);
    if (group != null && !groups.contains(group)) {
      groups.add(group);
    }
    return group == null ? NO_GROUP : groups.indexOf(group);
  }

  /** Returns whether no member has changed since it was added. */
  public boolean isValid() {
    return changeCount.get() == initialChangeCount;
  }

  /**
   * Returns a time such that each member of a group had applied all writes acknowledged before it
   * when the member was added, or {@link CopyStatus#NEVER} if a member of any group has changed.
   */
  public long getFreshAtNanos(int groupIndex) {
    long freshAtNanos = groups.get(groupIndex).getAsLong();
    // This order matters: a group advances again after a member has left it.
    return isValid() ? freshAtNanos : CopyStatus.NEVER;
  }
}
