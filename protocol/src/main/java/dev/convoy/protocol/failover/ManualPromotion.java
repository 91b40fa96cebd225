package dev.convoy.protocol.failover;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.model.proto.ShardSurvey;
import dev.convoy.protocol.controller.following.CatalogMirror;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.leadership.UnfollowedIndexGuard;
import dev.convoy.protocol.controller.state.Transaction;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** An operator's request to lead, and the progress of draining the current leader. */
public final class ManualPromotion {
  /** Covers a full lease, plus another one if a voter's controller changes meanwhile. */
  public static final Duration TIMEOUT = Duration.ofSeconds(40);

  /** How long a switchover may stop the leader's writes before it fails. */
  public static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  /** A forced successor then takes over anyway, and the rest arrives by tail recovery. */
  private static final Duration FORCED_DRAIN_TIMEOUT = Duration.ofSeconds(5);

  private static final long LEADER_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final boolean forced;
  private final long startNanos;
  private @Nullable Long drainStartNanos;
  private long switchoverVersion;
  private @Nullable ShardSurvey finalEnds;

  /** A local state version with the fenced leader's catalog, and so with its last branch, or 0. */
  private long minStateVersion;

  private ClusterState surveyedState = ClusterState.EMPTY;
  private boolean caughtUp;
  private boolean followsEveryShard;
  private boolean leaderSilent;
  private boolean hasRecheckedSkippedIndices;
  private @Nullable Failure failure;

  /** Why a promotion ended without a change of leader. */
  public enum Failure {
    /** No majority voted in time. */
    NOT_ELECTED,
    /** The leader is reachable, and following is paused or stale here. */
    NOT_FOLLOWING,
    /** The leader is reachable, and this cluster did not get all its writes in time. */
    NOT_CAUGHT_UP,
    /** The leader is unreachable, and would answer complete reads beside this cluster. */
    UNLISTED,
    /** This cluster has an unfollowed index, which the promotion would join with the leader's. */
    UNFOLLOWED_INDEX
  }

  /** What the promotion needs next. */
  enum Step {
    WAIT,
    REQUEST_VOTES,
    /** Lead without a group and without a vote, once this cluster's grant has expired. */
    TAKE_OVER,
    FINISH
  }

  ManualPromotion(boolean forced, long nowNanos) {
    this.forced = forced;
    this.startNanos = nowNanos;
  }

  /** On the first call, makes a follower find out whether its leader still has a skipped index. */
  void recheckSkippedIndices(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    if (!hasRecheckedSkippedIndices
        && !forced
        && !Leadership.isLeader(cluster)
        && Following.skipsIndices(cluster.getCatalog())) {
      hasRecheckedSkippedIndices = true;
      Following.retrySkippedNames(transaction);
    }
  }

  /** Asks a reachable leader to stop its writes, and returns the next step. */
  Step advance(ClusterState state, Peers peers, BooleanSupplier isBehind, long nowNanos) {
    ClusterInfo cluster = state.cluster();
    boolean isLeader = Leadership.isLeader(cluster);
    if (isLeader
        && !Leadership.isHandingOver(cluster)
        && !(forced && Leadership.hasGroup(cluster))) {
      return Step.FINISH;
    }
    // Every step checks this, because a user can unfollow an index while the promotion waits.
    if (!forced && UnfollowedIndexGuard.blocksPromotion(state)) {
      return recordFailure(Failure.UNFOLLOWED_INDEX);
    }
    if (nowNanos - startNanos > TIMEOUT.toNanos()) {
      return recordFailure(Failure.NOT_ELECTED);
    }
    if (Boots.isWaiting(cluster) && !Leadership.isJoining(cluster)) {
      return Step.WAIT;
    }
    long answeredAtNanos = peers.getAnsweredAtNanos(cluster.getLeader());
    leaderSilent =
        isLeader
            || Leadership.isJoining(cluster)
            || nowNanos - answeredAtNanos >= LEADER_SILENCE_NANOS;
    if (!leaderSilent && !forced && drainStartNanos == null && isBehind.getAsBoolean()) {
      // An earlier answer does not show that the leader is still reachable.
      return answeredAtNanos - startNanos > LEADER_SILENCE_NANOS
              && !Following.awaitsSkippedNames(cluster)
          ? recordFailure(Failure.NOT_FOLLOWING)
          : Step.WAIT;
    }
    if (!isLeader) {
      peers.sendIfDue(
          cluster,
          cluster.getLeader(),
          FailoverMessage.Kind.SWITCHOVER,
          nowNanos,
          request -> request.setSwitchoverVersion(switchoverVersion).setForced(forced));
    }
    if (!leaderSilent) {
      return advanceDrain(nowNanos);
    }
    if (forced) {
      return Step.TAKE_OVER;
    }
    if (Leadership.hasGroup(cluster)) {
      return Step.REQUEST_VOTES;
    }
    return cluster.getLeadership().getUnlisted() && !isLeader
        ? recordFailure(Failure.UNLISTED)
        : Step.TAKE_OVER;
  }

  /** Returns null unless the promotion has finished and failed. */
  @Nullable Failure getFailure() {
    return failure;
  }

  /** Returns whether the promotion waits for this cluster's grant to expire, so none is renewed. */
  boolean withholdsGrant(ClusterInfo cluster, Peers peers) {
    return leaderSilent
        && (forced || !Leadership.hasGroup(cluster))
        && !peers.hasAnsweredLastRequest(cluster.getLeader());
  }

  /** Adds what the leader needs to know before it gives up its lease. */
  FailoverMessage.Builder describeProgress(FailoverMessage.Builder voteRequest) {
    return voteRequest.setForced(forced).setSwitchoverVersion(caughtUp ? switchoverVersion : 0);
  }

  /** Returns what this cluster has taken over from the leader that sent {@code leaderVote}. */
  Leadership.Handover classifyHandover(ClusterState state, FailoverMessage leaderVote) {
    ClusterInfo cluster = state.cluster();
    if (!caughtUp
        || hasNewTerm(state)
        || !followsEveryShard
        || leaderVote.getSwitchoverVersion() != switchoverVersion) {
      return Leadership.Handover.NONE;
    }
    return leaderVote.getCompletionId() != 0
            && leaderVote.getCompletionId() == Completeness.getCompletionId(cluster)
            && Members.getMember(cluster, leaderVote.getCluster())
                .getBoot()
                .equals(MemberDiscovery.getSenderBoot(leaderVote))
        ? Leadership.Handover.COMPLETE
        : Leadership.Handover.DRAINED;
  }

  /** Returns a survey of the local ends if they have yet to reach the leader's, or else null. */
  @Nullable EndSurvey planEndSurvey(ClusterState state) {
    long surveyedVersion = switchoverVersion;
    if (finalEnds == null
        || caughtUp
        || CatalogMirror.getAppliedVersion(state.cluster()) < surveyedVersion) {
      return null;
    }
    if (minStateVersion == 0) {
      minStateVersion = state.version();
    }
    return new EndSurvey(
        state, minStateVersion, result -> recordLocalEnds(surveyedVersion, state, result.ends()));
  }

  /** Compares the leader's final ends with those of a survey that began in {@code state}. */
  private void recordLocalEnds(
      long surveyedVersion, ClusterState state, Map<ShardId, Long> localEnds) {
    if (finalEnds == null || surveyedVersion != switchoverVersion) {
      return;
    }
    surveyedState = state;
    // The final ends omit the frozen shards, so their records stand for them.
    caughtUp = state.unfrozenIndices().values().stream().noneMatch(FrozenLogs::isFinal);
    followsEveryShard =
        !Capability.FROZEN_GENERATIONS.isActive(state.cluster())
            || !Following.skipsIndices(state.cluster().getCatalog());
    for (ShardSample sample : finalEnds.getSamplesList()) {
      IndexInfo index = state.indices().get(sample.getKey().getIndexUuid());
      if (state.cluster().getCatalog().getPartial() && (index == null || !index.hasFollow())) {
        // An index outside this cluster's patterns is adopted after the promotion.
        followsEveryShard = false;
      } else if (localEnds.getOrDefault(ShardId.fromKey(sample.getKey()), 0L) < sample.getEnd()) {
        caughtUp = false;
      }
    }
  }

  void recordResponse(FailoverMessage response) {
    if (response.hasFinalEnds()) {
      switchoverVersion = response.getSwitchoverVersion();
      finalEnds = response.getFinalEnds();
      minStateVersion = 0;
      caughtUp = false;
    }
  }

  /** Call when the leader changed: its successor must be drained anew. */
  void forgetFinalEnds() {
    switchoverVersion = 0;
    finalEnds = null;
    caughtUp = false;
  }

  /** A follower's election may lose operations that the survey has counted. */
  private boolean hasNewTerm(ClusterState state) {
    return surveyedState.listUnfrozenShards().stream()
        .anyMatch(
            shard ->
                state.shards().getOrDefault(ShardId.fromKey(shard.getKey()), shard).getTerm()
                    != shard.getTerm());
  }

  private Step advanceDrain(long nowNanos) {
    if (drainStartNanos == null) {
      drainStartNanos = nowNanos;
    }
    long drainNanos = nowNanos - drainStartNanos;
    if (caughtUp || (forced && drainNanos >= FORCED_DRAIN_TIMEOUT.toNanos())) {
      return Step.REQUEST_VOTES;
    }
    return drainNanos < DRAIN_TIMEOUT.toNanos() ? Step.WAIT : recordFailure(Failure.NOT_CAUGHT_UP);
  }

  private Step recordFailure(Failure cause) {
    failure = cause;
    return Step.FINISH;
  }
}
