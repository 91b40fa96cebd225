package dev.convoy.protocol.controller.lifecycle;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.leadership.UnfencedLeaders;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.ExpiredGenerations;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import dev.convoy.protocol.controller.merge.UnfollowedCopies;
import dev.convoy.protocol.controller.restore.DeletedIndices;
import dev.convoy.protocol.controller.state.DeadlineQueue;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.failover.CatalogLeases;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Deletes each index once it has reached the age that its own policy names. Only the cluster that
 * may write an index deletes it, and followers mirror the deletion.
 */
public final class Retention {
  private static final int MAX_DELETIONS_PER_TICK = 200;
  private static final int MAX_RECOMPUTED_DEADLINES_PER_TICK = 10_000;
  private static final long DELAYED_EXPIRY_RETRY_MILLIS = 1_000;

  /** An isolated voter takes events after a rollover, until its catalog lease has ended. */
  private static final long MIN_GENERATION_AGE_MILLIS =
      TimeUnit.NANOSECONDS.toMillis(CatalogLeases.DURATION_NANOS) + 1_000;

  private final DeadlineQueue<Long> deadlines = new DeadlineQueue<>();
  private ClusterState committedState;
  private LifecyclePolicies policies;
  private long unverifiedSince;
  private UnfencedLeaders unfencedLeaders;

  private boolean followsFrozenIndices;

  /**
   * The indices whose deadline may be outdated. A due one is checked again, so that only delays it.
   */
  private Iterator<Long> outdatedUuids = Collections.emptyIterator();

  public Retention(ClusterState state) {
    committedState = state;
    policies = new LifecyclePolicies(state);
    unfencedLeaders = UnfencedLeaders.of(state.cluster());
    updateAllDeadlines(state);
  }

  /**
   * Returns the running time at which the age of {@code index} was 0. Retention can count from a
   * later one; see {@link IndexAges#getRetentionStartMillis}.
   */
  public static long getAgeStartMillis(IndexInfo index) {
    long startMillis =
        RunningTime.isRolledOver(index)
            ? RunningTime.getRolledOverMillis(index)
            : RunningTime.getCreatedMillis(index);
    return index.hasRetentionStartRunningMillis()
        ? Math.max(startMillis, index.getRetentionStartRunningMillis())
        : startMillis;
  }

  /** Call it with every delta and the state after it. */
  public void trackChanges(ClusterState state, MetadataDelta delta) {
    committedState = state;
    if (Stream.concat(delta.getResourcesList().stream(), delta.getRemovedResourcesList().stream())
            .anyMatch(resource -> resource.getKind() == Resource.Kind.LIFECYCLE_POLICY)
        || (unverifiedSince != 0 && delta.getChangesCount() > 0)
        || (delta.hasCluster()
            && (state.cluster().getLeadership().getCatalogUnverifiedSince() != unverifiedSince
                || state.cluster().getFailover().hasFrozenFollow() != followsFrozenIndices
                || !UnfencedLeaders.of(state.cluster()).equals(unfencedLeaders)))) {
      policies = new LifecyclePolicies(state);
      unfencedLeaders = UnfencedLeaders.of(state.cluster());
      updateAllDeadlines(state);
    }
    delta.getIndicesList().forEach(index -> updateDeadline(state, index.getUuid()));
    delta.getRemovedIndicesList().forEach(uuid -> updateDeadline(state, uuid));
  }

  public void deleteExpiredIndices(Transaction transaction) {
    for (int count = 0;
        count < MAX_RECOMPUTED_DEADLINES_PER_TICK && outdatedUuids.hasNext();
        count++) {
      updateDeadline(committedState, outdatedUuids.next());
    }
    if (transaction.isCatalogBlocked()) {
      return;
    }

    long nowMillis = transaction.getRunningMillis();
    var currentPolicies = new LifecyclePolicies(transaction.getState());
    for (long uuid : deadlines.listDueKeys(nowMillis, MAX_DELETIONS_PER_TICK)) {
      // The queue lacks the changes of the current batch, so each index is checked again.
      IndexInfo index = transaction.getState().indices().get(uuid);
      if (index == null) {
        continue;
      }
      if (hasFutureTime(transaction.getState(), index)) {
        transaction.putIndex(
            IndexAges.clampFutureTimes(transaction.getCluster(), index, nowMillis));
        continue;
      }
      long deadlineMillis = computeDeadline(transaction.getState(), currentPolicies, index);
      if (deadlineMillis > nowMillis) {
        updateDeadline(transaction.getState(), uuid);
      } else if (UnreplicatedGenerations.shouldDelayExpiry(
              transaction, index, nowMillis - deadlineMillis)
          || UnfollowedCopies.findAwaitedMember(transaction, index).isPresent()) {
        deadlines.setDeadline(uuid, nowMillis + DELAYED_EXPIRY_RETRY_MILLIS);
      } else {
        removeExpiredIndex(transaction, index);
      }
    }
  }

  public static void removeExpiredIndex(Transaction transaction, IndexInfo index) {
    if (index.getStream().isEmpty()) {
      // Version 0 is that of a local index, whose UUID never returns.
      if (index.getOrigin().getVersion() != 0) {
        UnfollowedCopies.renewLocalBranch(transaction, List.of(index));
      }
      CatalogChanges.recordExpiry(transaction, index);
      index
          .getMergedUuidsList()
          .forEach(uuid -> CatalogChanges.recordExpiry(transaction, transaction.getIndex(uuid)));
    } else {
      ExpiredGenerations.recordExpiry(transaction, index);
    }
    DeletedIndices.recordIndex(transaction, index.getUuid(), /* isPurged= */ false);
    RetainedDeletions.deleteIndex(transaction, index, true);
  }

  private void updateAllDeadlines(ClusterState state) {
    unverifiedSince = state.cluster().getLeadership().getCatalogUnverifiedSince();
    followsFrozenIndices = state.cluster().getFailover().hasFrozenFollow();
    outdatedUuids = state.indices().keySet().iterator();
  }

  private void updateDeadline(ClusterState state, long uuid) {
    IndexInfo index = state.indices().get(uuid);
    if (index == null) {
      deadlines.setDeadline(uuid, DeadlineQueue.NEVER);
    } else {
      deadlines.setDeadline(
          uuid,
          hasFutureTime(state, index) ? Long.MIN_VALUE : computeDeadline(state, policies, index));
    }
  }

  private static boolean hasFutureTime(ClusterState state, IndexInfo index) {
    return !index.hasFollow()
        && IndexAges.hasFutureTime(index, RunningTime.getMillis(state.cluster()));
  }

  private static long computeDeadline(
      ClusterState state, LifecyclePolicies policies, IndexInfo index) {
    if (index.hasFollow()
        || !ClusterState.isVisible(index)
        || Streams.isWriteIndex(state, index)
        || UnfencedLeaders.of(state.cluster()).mayWriteTo(state, index)
        || policies.isPaused(index)) {
      return DeadlineQueue.NEVER;
    }
    LifecyclePolicy policy = policies.getPolicy(index);
    boolean awaitsRollover =
        !RunningTime.isRolledOver(index) && (policy.hasRollover() || !index.getStream().isEmpty());
    return awaitsRollover
        ? DeadlineQueue.NEVER
        : DeadlineQueue.computeDeadline(
            IndexAges.getRetentionStartMillis(state.cluster(), index),
            Math.max(
                policy.retentionMillis(),
                index.getStream().isEmpty() ? 0 : MIN_GENERATION_AGE_MILLIS));
  }
}
