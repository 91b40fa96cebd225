package dev.convoy.protocol.read;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RefreshedWrites;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.failover.NodeLeaseTracker;
import dev.convoy.protocol.failover.WriteLease;
import dev.convoy.protocol.replication.CopyStatus;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one node may claim at one moment. Read each copy's staleness and then its snapshot
 * afterwards: a bound holds only for what is read after it.
 *
 * @param catalogFreshAtNanos from {@link NodeLeaseTracker#getCatalogFreshAtNanos}
 * @param minFreshAtNanos from {@link NodeLeaseTracker#getMinFreshAtNanos}
 * @param resumedAtNanos from {@link NodeLeaseTracker#getResumedAtNanos}
 * @param minServingFreshAtNanos from {@link NodeLeaseTracker#getMinServingFreshAtNanos}
 * @param revivedAtNanos from {@link NodeLeaseTracker#getRevivedAtNanos}
 */
public record ReadAdmission(
    long catalogFreshAtNanos,
    ClusterState state,
    long minFreshAtNanos,
    long resumedAtNanos,
    long minServingFreshAtNanos,
    long revivedAtNanos,
    long nowNanos) {
  /**
   * A leader that reports no {@code incomplete} imports events only this long after it has flagged
   * their index. A copy that has such events is therefore on a node that has the flag, or whose
   * catalog is older than this.
   */
  public static final long FLAG_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Creates the admission of a node that holds the catalog lease and was never absent. */
  public ReadAdmission(
      long catalogFreshAtNanos, ClusterState state, long minFreshAtNanos, long nowNanos) {
    this(
        catalogFreshAtNanos,
        state,
        minFreshAtNanos,
        CopyStatus.NEVER,
        CopyStatus.NEVER,
        CopyStatus.NEVER,
        nowNanos);
  }

  public static ReadAdmission create(
      NodeLeaseTracker tracker, Supplier<ClusterState> nodeState, LongSupplier clock) {
    long catalogFreshAtNanos = tracker.getCatalogFreshAtNanos();
    long minServingFreshAtNanos = tracker.getMinServingFreshAtNanos(clock.getAsLong());
    ClusterState state = nodeState.get();
    return new ReadAdmission(
        catalogFreshAtNanos,
        state,
        tracker.getMinFreshAtNanos(state.cluster()),
        tracker.getResumedAtNanos(),
        minServingFreshAtNanos,
        tracker.getRevivedAtNanos(),
        clock.getAsLong());
  }

  /**
   * Returns whether a copy's freshness is void, because readers see state {@code newest} before
   * replication, which is at {@code processed}, has discarded the marks that it outdates.
   */
  @SuppressWarnings("ReferenceEquality") // States share the table until an index changes.
  public static boolean isFailoverUnprocessed(
      ClusterState processed, ClusterState newest, long indexUuid) {
    if (processed.version() == newest.version()) {
      return false;
    }
    if (processed.indexTable() == newest.indexTable()) {
      return processed.cluster().getEpoch() != newest.cluster().getEpoch();
    }
    IndexInfo before = processed.indices().get(indexUuid);
    IndexInfo after = newest.indices().get(indexUuid);
    return processed.cluster().getEpoch() != newest.cluster().getEpoch()
        || (before != null
            && after != null
            && (before.getIncomplete() != after.getIncomplete()
                || before.getFollow().getListedEpoch() != after.getFollow().getListedEpoch()));
  }

  /**
   * Returns whether a stream has lost a generation since {@code before}, the state in which a read
   * began. The generation then counts as empty, so that retention fails no long read. Any other
   * removal restarts the read: around a failover the documents may have moved to another index, and
   * the deletion of a whole stream is atomic.
   */
  public boolean isDeletedGeneration(long indexUuid, ClusterState before) {
    if (before.version() == state.version() || state.findIndex(indexUuid) != null) {
      return false;
    }
    IndexInfo index = before.indices().get(indexUuid);
    if (index == null || Completeness.mayLackWrites(before.cluster(), index)) {
      return false;
    }
    StreamInfo oldStream = before.streams().get(index.getStream());
    StreamInfo newStream = state.streams().get(index.getStream());
    return oldStream != null
        && newStream != null
        && newStream.getIndexUuidsList().contains(oldStream.getIndexUuidsList().getLast())
        && before.cluster().getEpoch() == state.cluster().getEpoch()
        && before.cluster().getLeader().equals(state.cluster().getLeader())
        && before.cluster().getCatalog().getPendingIndexCount() == 0
        && Completeness.getCompletionId(before.cluster())
            == Completeness.getCompletionId(state.cluster());
  }

  /**
   * Returns the freshness of the list of indices.
   *
   * @param hasIncompleteIndex whether any index has its own flag. The cluster that holds its tail
   *     may also hold indices that are unknown here.
   */
  public Freshness assessCatalog(boolean hasIncompleteIndex, FreshnessPromise promise) {
    long freshAtNanos =
        Following.awaitsSkippedNames(state.cluster()) ? CopyStatus.NEVER : catalogFreshAtNanos;
    return assess(freshAtNanos, false, hasIncompleteIndex, false, promise);
  }

  /**
   * Returns the freshness of a copy of {@code index} on this node. A primary vouches for its own
   * writes only, so the catalog's bound applies too: it shows that no other cluster has written.
   */
  public Freshness assessCopy(
      IndexInfo index, long copyStalenessNanos, boolean stale, FreshnessPromise promise) {
    long freshAtNanos = computeFreshAtNanos(copyStalenessNanos);
    // Until the new leader confirms it, a copy can still hold a tail whose duplicates were removed.
    // A read with a bound waits for that confirmation instead. A switchover keeps the completion
    // id,
    // but leaves a tail too if events commit after it.
    boolean mayHoldMergedTail =
        freshAtNanos == CopyStatus.NEVER
            && !promise.limitsStaleness()
            && index.hasFollow()
            && index.getOrigin().getEpoch() < state.cluster().getEpoch()
            && (!index.getStream().isEmpty()
                || Completeness.getCompletionId(state.cluster())
                    != Completeness.INITIAL_COMPLETION_ID);
    return assess(
        Math.min(freshAtNanos, catalogFreshAtNanos),
        stale,
        index.getIncomplete() || mayHoldMergedTail,
        index.getMayHaveDuplicates()
            && catalogFreshAtNanos < nowNanos - WriteLease.discountClockDrift(FLAG_DELAY_NANOS),
        promise);
  }

  /** Returns whether this node has no catalog lease, or counts as dead. */
  public boolean lacksLease() {
    return minServingFreshAtNanos == Long.MAX_VALUE;
  }

  /** Returns whether a copy must answer no read, because a refresh may have skipped this node. */
  public boolean mayLackRefreshedWrites(long copyStalenessNanos) {
    return computeFreshAtNanos(copyStalenessNanos) < minServingFreshAtNanos;
  }

  /**
   * Returns the writes without which a copy must answer no read, or null if there are none. A copy
   * that has caught up since its node's start or return has all of them that still exist.
   */
  public @Nullable RefreshedWrites findRequiredWrites(ShardId shardId, long copyStalenessNanos) {
    if (hasCaughtUpSinceRevival(copyStalenessNanos)) {
      return null;
    }
    ShardPlacement placement = state.shards().get(shardId);
    return placement != null && placement.hasRefreshedWrites()
        ? placement.getRefreshedWrites()
        : null;
  }

  public boolean hasCaughtUpSinceRevival(long copyStalenessNanos) {
    return computeFreshAtNanos(copyStalenessNanos) > revivedAtNanos;
  }

  private long computeFreshAtNanos(long copyStalenessNanos) {
    return copyStalenessNanos == Freshness.UNBOUNDED
            || nowNanos - copyStalenessNanos < resumedAtNanos
        ? CopyStatus.NEVER
        : nowNanos - copyStalenessNanos;
  }

  private Freshness assess(
      long freshAtNanos,
      boolean stale,
      boolean isFlagged,
      boolean mayLackFlag,
      FreshnessPromise promise) {
    if (lacksLease() && promise.acceptsLastState()) {
      return new Freshness(Freshness.UNBOUNDED, stale, true);
    }
    boolean incomplete = isFlagged || Completeness.mayLackWrites(state.cluster());
    boolean predatesCompletion = mayLackFlag || freshAtNanos < minFreshAtNanos;
    if (predatesCompletion && !incomplete && !promise.allowsIncomplete()) {
      return new Freshness(Freshness.UNBOUNDED, stale, false);
    }
    return new Freshness(
        Freshness.computeStalenessNanos(freshAtNanos, nowNanos),
        stale,
        incomplete || predatesCompletion);
  }
}
