package dev.convoy.protocol.replication;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.replication.log.LogSummary;
import dev.convoy.protocol.replication.message.Wire;
import org.jspecify.annotations.Nullable;

/** Decides whether, and from which position, a copy serves a subscriber. */
final class FeedAdmission {
  private FeedAdmission() {}

  static boolean canServe(ShardCopy copy, Feed feed, NodeContext node) {
    boolean sameTerm = feed.term == copy.getPlacement().getTerm();
    return switch (feed.mode) {
      case VOTER ->
          sameTerm
              && copy.getRole() instanceof Primary primary
              && (feed.subscriberLog.lostLog() == null || primary.hasAppliedInheritedRecords());
      case FOLLOWER ->
          copy.status.isActivePrimary()
              && isInSameEpoch(feed, node.state.cluster())
              && MemberReports.mayServeHistory(node.state.cluster(), feed.session.clusterUuid)
              && feed.session.receiver.followScope().includesIndex(copy.getIndex());
      case SEARCH_REPLICA -> sameTerm && copy.status.isReadable(copy.log.getCommittedEnd());
    };
  }

  /**
   * A follower that took records of a later epoch could be promoted to an epoch below them, and its
   * writes would then lose to those records. One in a later epoch would take a tail without a
   * merge.
   */
  private static boolean isInSameEpoch(Feed feed, ClusterInfo cluster) {
    return feed.term == cluster.getEpoch();
  }

  /** Returns the end of the part of the subscriber's log that it keeps. */
  static long findStart(ShardCopy copy, Feed feed) {
    LogSummary subscriber = feed.subscriberLog;
    return switch (feed.mode) {
      case FOLLOWER -> subscriber.end();
      case SEARCH_REPLICA -> subscriber.committedEnd();
      case VOTER -> {
        long committedEnd = subscriber.committedEnd();
        long sharedEnd = Math.max(committedEnd, Math.min(subscriber.end(), copy.log.getEnd()));
        yield copy.log.getHistory().findDivergence(subscriber.history(), committedEnd, sharedEnd);
      }
    };
  }

  static Wire.@Nullable Refusal findRefusal(
      ShardCopy copy, Feed feed, long start, NodeContext node) {
    if (start > feed.findLimit(copy)) {
      boolean hasWholeHistory =
          switch (feed.mode) {
            case VOTER -> true;
            case SEARCH_REPLICA -> copy.status.isActivePrimary();
            case FOLLOWER -> !copy.getIndex().hasFollow();
          };
      return hasWholeHistory ? Wire.Refusal.DIVERGED : Wire.Refusal.SOURCE_BEHIND;
    }
    long missingCount = copy.getPlacement().getCommit().getEnd() - start;
    // Regions that return after a failover never had the chance to take a lease on this leader.
    boolean precedesPromotion =
        copy.getIndex().hasOrigin()
            && copy.getIndex().getOrigin().getEpoch() < node.state.cluster().getEpoch();
    boolean retained =
        feed.mode == Wire.Mode.FOLLOWER
            ? LeaseKeeper.isRetained(copy.getPlacement(), feed.session.clusterUuid, start)
                || (start > 0 && precedesPromotion)
            : start > 0 && missingCount <= Math.max(node.settings.maxReplayOperations(), start / 2);
    return missingCount <= 0 || retained || !copy.grantBootstrapAttempt(feed.getSubscriber())
        ? null
        : Wire.Refusal.HISTORY_GONE;
  }
}
