package dev.convoy.protocol.compaction;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.convoy.model.ClusterState;
import dev.convoy.model.CompactionStatus;
import dev.convoy.model.LogLineage;
import dev.convoy.model.Quantities;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.compaction.CompactionStep.Blocker;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.state.DeadlineQueue;
import dev.convoy.protocol.replication.HistoryDemand;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the next {@link CompactionStep} of one copy. Not thread-safe.
 *
 * <p>Only the leader's primary decides that a compaction is due, by logging a reset. Each region's
 * primary compacts up to that reset once its store has a commit beyond it and nobody needs the
 * earlier history. It then stores the result, from which the other copies take the sealed files.
 */
public final class CompactionPlanner {
  private static final String DEFAULT_SEAL_DELAY = "1h";
  private static final String DEFAULT_ERASURE_DELAY = "12h";

  /** Less garbage is not worth the store requests of a compaction. */
  private static final long MIN_GARBAGE_COUNT = 1_000;

  /** Less garbage is not worth delaying a write. */
  private static final long MIN_STALL_GARBAGE_COUNT = 100_000;

  /** A sealed generation is sealed again once it has grown by one part in this many. */
  private static final int RESEAL_GROWTH_DIVISOR = 10;

  /** Sealing fewer operations takes about 0.1 s, which is not worth an election. */
  public static final long MIN_OFFERED_COUNT = 10_000;

  /** A handover that has not happened after this many steps delays the sealing no further. */
  static final int MAX_HANDOVER_WAIT_COUNT = 20;

  public static final CompactionStep IDLE = new CompactionStep.Sleep(DeadlineQueue.NEVER);

  /** Kept until it is reached, or a follower that is slower than its leader would never compact. */
  private long targetEnd;

  /** The last {@link #targetEnd} up to which the history was scanned, and the scan's result. */
  private long scannedEnd;

  private boolean hasRestorableValues;

  private final long minOfferedCount;

  /** The history start at which the sealing was last offered, or forced and so must not be. */
  private long offeredStart = -1;

  private int remainingHandoverWaitCount;

  /** The sealing of at least {@code minOfferedCount} operations is offered to a backup. */
  public CompactionPlanner(long minOfferedCount) {
    this.minOfferedCount = minOfferedCount;
  }

  /**
   * A started copy. {@code lineage} is not older than {@code status}.
   *
   * @param holdsRestorableValues see {@link RecordSnapshot#holdsRestorableValues}
   */
  public record Copy(
      ShardId shardId,
      CompactionStatus status,
      LogLineage lineage,
      Supplier<HistoryDemand> demand,
      LongPredicate holdsRestorableValues) {}

  /** {@code forcedEnd} is the position up to which a user has asked for a compaction, or 0. */
  public CompactionStep selectStep(ClusterState state, String nodeName, Copy copy, long forcedEnd) {
    ShardPlacement placement = state.shards().get(copy.shardId);
    IndexInfo index = state.indices().get(copy.shardId.indexUuid());
    if (placement == null || index == null) {
      return IDLE;
    }
    DetachedIndex detached = state.detachedIndices().get(index.getUuid());
    if (detached != null && detached.getIsLocal()) {
      // A store was configured after the deletion. A compaction would change the snapshot's log.
      return IDLE;
    }
    StoredCommit commit = placement.getCommit();
    if (!placement.getPrimary().equals(nodeName)) {
      return commit.getHistoryStart() > copy.status.historyStart()
          ? selectInstall(commit, copy)
          : IDLE;
    }
    CompactionStep step = selectPrimaryStep(state, index, placement, copy, forcedEnd);
    if (step instanceof CompactionStep.Sleep || step instanceof CompactionStep.Wait) {
      long retentionEndMillis = getRetentionEndMillis(state, placement);
      if (retentionEndMillis <= RunningTime.getMillis(state.cluster())) {
        return new CompactionStep.EndRetention(
            commit.getManifestKey(), placement.getDiscardedGeneration());
      }
      if (step instanceof CompactionStep.Sleep(long untilMillis)) {
        return new CompactionStep.Sleep(Math.min(untilMillis, retentionEndMillis));
      }
    }
    return copy.demand.get().isReady() ? step : new CompactionStep.Wait(Blocker.COPY);
  }

  /**
   * Returns the running time from which the objects that {@code placement} retains are garbage, or
   * {@link DeadlineQueue#NEVER}. They may hold a document whose deletion the restore has lost.
   */
  public static long getRetentionEndMillis(ClusterState state, ShardPlacement placement) {
    IndexInfo index = state.indices().get(placement.getKey().getIndexUuid());
    if (index == null || !placement.getRetainsObjects()) {
      return DeadlineQueue.NEVER;
    }
    return DeadlineQueue.computeDeadline(
        placement.getRetainedSinceMillis(),
        getDelayMillis(
            state.indices().getOrDefault(index.getMergedInto(), index),
            IndexSettings.ERASURE_DELAY,
            DEFAULT_ERASURE_DELAY));
  }

  /**
   * Returns false if {@link #selectStep} would find nothing, so that an idle copy need not be
   * loaded.
   */
  public static boolean mayHaveWork(
      ClusterState state, String nodeName, ShardId shardId, long historyStart, long appliedEnd) {
    ShardPlacement placement = state.shards().get(shardId);
    if (placement == null) {
      return false;
    }
    long storedStart = placement.getCommit().getHistoryStart();
    if (!placement.getPrimary().equals(nodeName)) {
      return storedStart > historyStart;
    }
    return appliedEnd > Math.min(historyStart, Math.min(storedStart, placement.getCollectedStart()))
        || placement.getRetainsObjects()
        || requireNonNull(state.indexTable().findOutline(shardId.indexUuid()))
            .getStream()
            .isEmpty();
  }

  /**
   * Returns whether updates outrun the compactions, so that the shard would grow beyond three times
   * its live size unless writes wait.
   */
  public static boolean isFallingBehind(CompactionStatus status) {
    return status.garbageCount() >= Math.max(MIN_STALL_GARBAGE_COUNT, status.liveCount() * 3 / 2);
  }

  private CompactionStep selectPrimaryStep(
      ClusterState state, IndexInfo index, ShardPlacement placement, Copy copy, long forcedEnd) {
    StoredCommit commit = placement.getCommit();
    long historyStart = copy.status.historyStart();
    // A primary that is not active yet uploads too, since it has no history for an empty voter.
    if (historyStart > commit.getHistoryStart()) {
      return new CompactionStep.Upload();
    }
    if (copy.status.garbageCount() > 0 && !placement.hasGarbageSinceMillis()) {
      return new CompactionStep.RecordGarbage();
    }
    if (forcedEnd > 0) {
      offeredStart = historyStart;
      remainingHandoverWaitCount = 0;
    }
    var reset = new CompactionStep.LogReset();
    boolean mayReset = mayLogReset(state, index, copy.lineage);
    if (mayReset && forcedEnd > copy.status.lastResetEnd()) {
      return reset;
    }
    if (historyStart > placement.getCollectedStart() && historyStart == commit.getHistoryStart()) {
      return placement.getCommitPinsList().stream()
              .anyMatch(pin -> pin.getCommit().getHistoryStart() < historyStart)
          ? new CompactionStep.Wait(Blocker.PINNED_COMMIT)
          : new CompactionStep.Collect(commit.getManifestKey());
    }
    if (targetEnd <= historyStart) {
      targetEnd = copy.status.lastResetEnd();
    }
    if (targetEnd > historyStart) {
      CompactionStep step = selectCompaction(placement, copy);
      if (step instanceof CompactionStep.Compact && mayRestoreValues(state, index, copy)) {
        return new CompactionStep.Wait(Blocker.OUTSTANDING_TAIL);
      }
      return step instanceof CompactionStep.Compact && copy.demand.get().isReady()
          ? requireNonNullElse(selectHandover(state, index, placement, historyStart), step)
          : step;
    }
    long dueMillis =
        mayReset
            ? computeDueMillis(
                state.indices().getOrDefault(index.getMergedInto(), index), placement, copy)
            : DeadlineQueue.NEVER;
    return dueMillis <= RunningTime.getMillis(state.cluster())
        ? reset
        : new CompactionStep.Sleep(dueMillis);
  }

  /**
   * The store has the history by now, so a new primary uploads only the sealed files. The copies of
   * a follower are equally busy.
   */
  private @Nullable CompactionStep selectHandover(
      ClusterState state, IndexInfo index, ShardPlacement placement, long historyStart) {
    if (offeredStart != historyStart
        && targetEnd - historyStart >= minOfferedCount
        && placement.getVotersCount() > 1
        && RunningTime.isRolledOver(index)
        && !index.hasFollow()
        && Capability.SEALING_HANDOVERS.isActive(state.cluster())) {
      offeredStart = historyStart;
      remainingHandoverWaitCount = MAX_HANDOVER_WAIT_COUNT;
      return new CompactionStep.OfferSealing();
    }
    if (placement.getPreferredPrimary().isEmpty()) {
      remainingHandoverWaitCount = 0;
    }
    if (remainingHandoverWaitCount == 0) {
      return null;
    }
    remainingHandoverWaitCount--;
    return new CompactionStep.Wait(Blocker.COPY);
  }

  private static CompactionStep selectInstall(StoredCommit commit, Copy copy) {
    HistoryDemand demand = copy.demand.get();
    return !demand.isReady()
            || Math.min(copy.lineage.getEnd(), demand.copySeqNo()) < commit.getHistoryStart()
        ? new CompactionStep.Wait(Blocker.COPY)
        : new CompactionStep.Install();
  }

  private CompactionStep selectCompaction(ShardPlacement placement, Copy copy) {
    // Whoever is refused for lack of history must find a commit from which it can continue.
    if (placement.getCommit().getEnd() < targetEnd) {
      return new CompactionStep.Upload();
    }
    if (copy.demand.get().copySeqNo() < targetEnd) {
      return new CompactionStep.Wait(Blocker.COPY);
    }
    if (copy.demand.get().leaseSeqNo() < targetEnd) {
      return new CompactionStep.Wait(Blocker.RETENTION_LEASE);
    }
    if (placement.getCommitPinsList().stream()
        .anyMatch(pin -> pin.getCommit().getEnd() < targetEnd)) {
      return new CompactionStep.Wait(Blocker.PINNED_COMMIT);
    }
    return new CompactionStep.Compact(targetEnd);
  }

  /** Returns whether a merge may yet need replaced values or removed events from the history. */
  private boolean mayRestoreValues(ClusterState state, IndexInfo index, Copy copy) {
    IndexInfo visible = state.indices().getOrDefault(index.getMergedInto(), index);
    if (!(index.getStream().isEmpty() || index.getMayHaveDuplicates())
        || !(index.getIncomplete() || Completeness.mayLackWrites(state.cluster(), visible))) {
      return false;
    }
    if (scannedEnd != targetEnd) {
      hasRestorableValues = copy.holdsRestorableValues.test(targetEnd);
      scannedEnd = targetEnd;
    }
    return hasRestorableValues;
  }

  /**
   * Only digests tell two histories of the initial feature level apart, and compaction drops them.
   */
  private static boolean mayLogReset(ClusterState state, IndexInfo index, LogLineage lineage) {
    return !index.hasFollow()
        && !index.hasPendingDeletion()
        && !(lineage.getBranch(0).isInitialLevel()
            && Completeness.mayLackWrites(state.cluster(), index));
  }

  private static long computeDueMillis(IndexInfo index, ShardPlacement placement, Copy copy) {
    CompactionStatus status = copy.status;
    // A compaction rewrites the tombstones of the sealed prefix too.
    long retainedCount =
        status.liveCount() + status.tombstoneCount() - status.emptyOperationCount();
    if (status.garbageCount() >= Math.max(MIN_GARBAGE_COUNT, status.liveCount() / 2)
        || status.emptyOperationCount() >= Math.max(MIN_GARBAGE_COUNT, retainedCount / 2)) {
      return Long.MIN_VALUE;
    }
    long dueMillis = DeadlineQueue.NEVER;
    if (status.garbageCount() > 0) {
      dueMillis =
          DeadlineQueue.computeDeadline(
              placement.getGarbageSinceMillis(),
              getDelayMillis(index, IndexSettings.ERASURE_DELAY, DEFAULT_ERASURE_DELAY));
    }
    long unsealedCount = copy.lineage.getEnd() - status.historyStart();
    // A reset would keep a pending tail from being appended unchanged.
    if (RunningTime.isRolledOver(index)
        && !index.getIncomplete()
        && unsealedCount > status.historyStart() / RESEAL_GROWTH_DIVISOR) {
      long delayMillis = getDelayMillis(index, IndexSettings.SEAL_DELAY, DEFAULT_SEAL_DELAY);
      // Hundreds of streams roll over together.
      long spreadMillis = Math.floorMod(index.getUuid(), delayMillis / 2 + 1);
      dueMillis =
          Math.min(
              dueMillis,
              DeadlineQueue.computeDeadline(
                  RunningTime.getRolledOverMillis(index) + spreadMillis, delayMillis));
    }
    return dueMillis;
  }

  private static long getDelayMillis(IndexInfo index, String key, String defaultValue) {
    return Quantities.parseStoredDuration(key, index.getSettingsOrDefault(key, defaultValue))
        .toMillis();
  }
}
