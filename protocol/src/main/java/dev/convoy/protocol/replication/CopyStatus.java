package dev.convoy.protocol.replication;

import dev.convoy.model.proto.ClusterInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What readers may know about one copy. The protocol thread writes; any thread reads. */
public final class CopyStatus {
  /** The freshness of a copy that nobody has vouched for. */
  public static final long NEVER = Long.MIN_VALUE;

  private static final int MAX_PENDING_MARKS = 16;

  private volatile long readableEnd = Long.MAX_VALUE;
  private volatile long knownCommittedEnd;
  private volatile boolean stale;
  private volatile boolean activePrimary;
  private volatile @Nullable UpstreamMatch upstreamMatch;
  private volatile long followerEnd;
  private volatile long importIncarnation;

  // The last term in which this copy became the active primary, and its log end at that time.
  private long activatedTerm;
  private long inheritedEnd;

  // Writes acknowledged before freshAtNanos are applied.
  private long freshAtNanos = NEVER;

  /** The marks whose ends were not yet applied at the last recording, oldest first. */
  private final List<Mark> pendingMarks = new ArrayList<>(0);

  private long minFreshAtNanos = NEVER;
  private @Nullable IdleGroup idleGroup;

  /** Set while the copy has applied its final log, whether or not it is idle. */
  private @Nullable IdleGroup frozenGroup;

  private @Nullable AtomicLong watcher;

  private final Runnable activationListener;

  /** Every write acknowledged before {@code atNanos} is below {@code end}. */
  private record Mark(long atNanos, long end) {}

  private record UpstreamMatch(long term, long baseIncarnation) {}

  public CopyStatus() {
    this(() -> {});
  }

  /** {@code activationListener} runs after the copy has stopped being idle, and must not block. */
  public CopyStatus(Runnable activationListener) {
    this.activationListener = activationListener;
  }

  /** Returns whether nothing but the copy's freshness changes before its next activation. */
  public synchronized boolean isIdle() {
    return idleGroup != null;
  }

  /** Returns whether a copy that has applied up to {@code appliedEnd} has caught up once. */
  public boolean isReadable(long appliedEnd) {
    return appliedEnd >= readableEnd;
  }

  /** Returns whether the history that this copy, or its source, needs is gone. */
  public boolean isStale() {
    return stale;
  }

  /** Returns whether this copy is the primary and has committed in its term. */
  public boolean isActivePrimary() {
    return activePrimary;
  }

  /**
   * Returns whether this copy is the active primary of {@code term} and has applied what it
   * inherited.
   */
  public synchronized boolean isSettledPrimary(long term, long appliedEnd) {
    return activePrimary && activatedTerm == term && appliedEnd >= inheritedEnd;
  }

  /**
   * Returns whether this follower primary found its log to be a prefix of its upstream's in {@code
   * term}, and after the last possible loss on the leader that {@code cluster} records. Otherwise
   * its end says nothing about which of the leader's operations it holds.
   */
  public boolean isPrefixOfUpstream(long term, ClusterInfo cluster) {
    return new UpstreamMatch(term, cluster.getLeadership().getBaseIncarnation())
        .equals(upstreamMatch);
  }

  void recordUpstreamMatch(long term, ClusterInfo cluster) {
    upstreamMatch = new UpstreamMatch(term, cluster.getLeadership().getBaseIncarnation());
  }

  void clearUpstreamMatch() {
    upstreamMatch = null;
  }

  /** Returns the highest end that a follower of this primary has committed in its cluster, or 0. */
  public long getFollowerEnd() {
    return followerEnd;
  }

  synchronized void raiseFollowerEnd(long end) {
    followerEnd = Math.max(followerEnd, end);
  }

  /** Returns the leader's incarnation from which this primary is importing a commit, or 0. */
  public long getImportIncarnation() {
    return importIncarnation;
  }

  void setImportIncarnation(long incarnation) {
    importIncarnation = incarnation;
  }

  public long getKnownCommittedEnd() {
    return knownCommittedEnd;
  }

  /**
   * Returns a monotonic time such that every write acknowledged before it is below {@code end}, or
   * {@link #NEVER}.
   *
   * @param end at least the applied end at the time of the call
   */
  public synchronized long getFreshAtNanos(long end) {
    long atNanos = findReachedAtNanos(end);
    if (idleGroup != null) {
      atNanos = Math.max(atNanos, idleGroup.getFreshAtNanos());
    }
    return atNanos >= minFreshAtNanos ? atNanos : NEVER;
  }

  /** Implements {@code IdleWatch.Member} for the conditions that replication knows. */
  public synchronized @Nullable LongSupplier watchIdleState(AtomicLong changeCount) {
    IdleGroup group = frozenGroup != null ? frozenGroup : idleGroup;
    if (group == null
        || stale
        || readableEnd == Long.MAX_VALUE
        || group.getFreshAtNanos() < minFreshAtNanos) {
      return null;
    }
    if (!changeCount.equals(watcher)) {
      notifyWatcher();
      watcher = changeCount;
    }
    return group.freshness;
  }

  /** Voids the results of {@link #watchIdleState}. Any thread may call it. */
  public synchronized void notifyWatcher() {
    if (watcher != null) {
      watcher.incrementAndGet();
      watcher = null;
    }
  }

  /** Shares the freshness of {@code group}, and keeps what the previous group had reached. */
  synchronized void setIdleGroup(@Nullable IdleGroup group) {
    if (idleGroup != null) {
      freshAtNanos = Math.max(freshAtNanos, idleGroup.getFreshAtNanos());
    }
    idleGroup = group;
    if (frozenGroup == null) {
      notifyWatcher();
    }
    if (group == null) {
      activationListener.run();
    }
  }

  /** Elections and subscriptions activate a frozen copy, but change nothing that a reader sees. */
  synchronized void setFrozenGroup(@Nullable IdleGroup group) {
    frozenGroup = group;
    notifyWatcher();
  }

  /** Voids every mark dated before {@code nanos}, including those that have yet to arrive. */
  synchronized void discardFreshnessBefore(long nanos) {
    minFreshAtNanos = nanos;
    notifyWatcher();
  }

  /**
   * A copy that cannot apply, because its own disk is slow, still keeps the newest marks for its
   * feeds. It also keeps the oldest, or a copy that always lags would never reach one.
   */
  synchronized void recordFreshness(long atNanos, long end, long appliedEnd) {
    freshAtNanos = findReachedAtNanos(appliedEnd);
    while (!pendingMarks.isEmpty() && pendingMarks.getFirst().end <= appliedEnd) {
      pendingMarks.removeFirst();
    }
    if (end <= appliedEnd) {
      freshAtNanos = Math.max(freshAtNanos, atNanos);
    } else if (pendingMarks.isEmpty() || atNanos > pendingMarks.getLast().atNanos) {
      if (pendingMarks.size() == MAX_PENDING_MARKS) {
        pendingMarks.remove(1);
      }
      pendingMarks.add(new Mark(atNanos, end));
    }
  }

  /** Forgets the unreached marks: the next source may log other operations at those positions. */
  synchronized void discardPendingFreshness(long appliedEnd) {
    freshAtNanos = getFreshAtNanos(appliedEnd);
    pendingMarks.clear();
  }

  private long findReachedAtNanos(long end) {
    long atNanos = freshAtNanos;
    for (int index = 0; index < pendingMarks.size(); index++) {
      Mark mark = pendingMarks.get(index);
      if (mark.end <= end) {
        atNanos = Math.max(atNanos, mark.atNanos);
      }
    }
    return atNanos;
  }

  synchronized void allowReadsFrom(long end) {
    readableEnd = Math.min(readableEnd, end);
  }

  synchronized void recordActivation(long term, long logEnd) {
    if (term != activatedTerm) {
      activatedTerm = term;
      inheritedEnd = logEnd;
      followerEnd = 0;
    }
  }

  synchronized void refuseReads() {
    readableEnd = Long.MAX_VALUE;
    notifyWatcher();
  }

  void setKnownCommittedEnd(long end) {
    knownCommittedEnd = end;
  }

  void setStale(boolean stale) {
    this.stale = stale;
    if (stale) {
      notifyWatcher();
    }
  }

  void setActivePrimary(boolean activePrimary) {
    this.activePrimary = activePrimary;
  }
}
