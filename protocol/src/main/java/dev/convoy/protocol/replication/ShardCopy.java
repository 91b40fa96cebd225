package dev.convoy.protocol.replication;

import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One copy of a shard on this node: reconciles its role, source and feeds with its placement. */
final class ShardCopy {
  private static final long UNKNOWN_END = Long.MAX_VALUE;

  final ShardId shardId;
  final CopyHost host;
  final CopyStatus status;
  final ShardLog log;
  final List<Feed> feeds;

  private final NodeContext node;
  private final Runnable durableListener = this::onDurable;
  private ShardPlacement placement = ShardPlacement.getDefaultInstance();
  private IndexInfo index = IndexInfo.getDefaultInstance();
  private @Nullable Primary primary;
  private @Nullable Subscription subscription;
  private @Nullable RebuildRequest rebuild;
  // The copy may have lost what it acknowledged, until its log is durable up to catchUpEnd.
  private boolean abstaining;
  private long catchUpEnd = UNKNOWN_END;
  private boolean writable;
  private boolean preferOwnZone = true;
  private @Nullable IdleGroup idleGroup;
  private boolean hadRecentEvent = true;

  // The epoch whose leader lists the index as complete, or 0.
  private long completeEpoch;

  ShardCopy(NodeContext node, RecoveredCopy recovered, CopyHost host, boolean abstaining) {
    this.node = node;
    this.shardId = recovered.getShardId();
    this.host = host;
    this.status = host.getStatus();
    this.log = new ShardLog(recovered, host, node.logWriter);
    this.feeds = node.getFeeds(shardId);
    this.abstaining = abstaining;
    status.setKnownCommittedEnd(log.getCommittedEnd());
    node.activity.activeCopies.add(this);
  }

  ShardPlacement getPlacement() {
    return placement;
  }

  IndexInfo getIndex() {
    return index;
  }

  boolean isElected() {
    return primary != null && primary.isElected();
  }

  @Nullable Primary findActivePrimary() {
    return status.isActivePrimary() ? primary : null;
  }

  @Nullable Primary findLeaderPrimary() {
    return index.hasFollow() ? null : findActivePrimary();
  }

  /** Keeps this copy active for at least one maintenance interval. */
  void activate() {
    hadRecentEvent = true;
    if (idleGroup != null) {
      node.activity.activate(this, idleGroup);
    }
  }

  void setIdleGroup(@Nullable IdleGroup group) {
    for (Feed feed : feeds) {
      feed.session.moveFeed(feed, idleGroup, group);
    }
    if (subscription != null) {
      subscription.setIdle(group != null);
    }
    status.setIdleGroup(group);
    idleGroup = group;
  }

  boolean grantBootstrapAttempt(String subscriber) {
    return primary == null || primary.grantBootstrapAttempt(subscriber);
  }

  boolean isWritable() {
    return writable;
  }

  boolean isRebuilding() {
    return rebuild != null;
  }

  LogSummary summarizeLog() {
    return log.summarize(abstaining);
  }

  void stopAbstaining() {
    abstaining = false;
  }

  void updatePlacement(ShardPlacement newPlacement, IndexInfo newIndex) {
    activate();
    boolean termChanged = newPlacement.getTerm() != placement.getTerm();
    placement = newPlacement;
    index = newIndex;
    updateCompleteEpoch();
    if (termChanged) {
      detachFeeds();
      setWritable(false);
      catchUpEnd = UNKNOWN_END;
      preferOwnZone = true;
      boolean isPrimary = placement.getPrimary().equals(node.nodeName);
      // A backup's download stays useful under another primary.
      if (isPrimary || primary != null || (rebuild != null && rebuild.diverged())) {
        cancelRebuild();
      }
      primary = isPrimary ? new Primary(node, this) : null;
    } else if (primary != null && isRebuildingFromFormerUpstream()) {
      // The import may still record a stored commit. A new term fences that report.
      cancelRebuild();
      primary.resign();
      detachFeeds();
    }
    advance();
  }

  /** Continues where {@code previous}, which this copy replaces, stopped. */
  void succeed(ShardCopy previous, boolean rebuilt) {
    placement = previous.placement;
    index = previous.index;
    updateCompleteEpoch();
    if (rebuilt
        && previous.status.isReadable(previous.log.getCommittedEnd())
        && (index.hasFollow() || log.getEnd() >= previous.log.getCommittedEnd())) {
      status.setStale(true);
      status.allowReadsFrom(0);
    }
    if (previous.primary != null) {
      primary = new Primary(node, this);
      if (!rebuilt) {
        primary.resign();
      } else if (previous.isElected()) {
        // An election would prefer the backups' logs, which the upstream has just refused.
        primary.startTerm(previous.log.getHistory());
      }
    }
    advance();
  }

  /** Takes every step that the current placement, votes and checkpoints allow. Idempotent. */
  void advance() {
    if (primary != null) {
      primary.countVotes();
    }
    boolean active = primary != null && primary.isActive();
    status.setActivePrimary(active);
    if (active) {
      status.recordActivation(placement.getTerm(), log.getEnd());
    }
    if (active && !index.hasFollow()) {
      status.setStale(false);
    }
    updateSubscription();
    setWritable(active && !index.hasFollow() && !isHandoverPending());
    attachFeeds();
  }

  void onFeedAdded(Feed feed) {
    if (primary != null && feed.mode == Wire.Mode.FOLLOWER) {
      primary.requestReport();
    }
    advance();
  }

  void updateSubscription() {
    SourceTarget target = findTarget();
    if (subscription != null && !subscription.getTarget().equals(target)) {
      closeSubscription();
    }
    if (subscription == null && target != null && rebuild == null) {
      subscription = new Subscription(node, this, target);
    }
  }

  /** Unless the caller reopens it, the subscription is retried in the next maintenance tick. */
  void closeSubscription() {
    activate();
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }

  void onSourceBehind() {
    // Only the primary can tell a lagging source from a diverged search replica.
    preferOwnZone = false;
    closeSubscription();
  }

  void adoptSourceLog(FeedStart start, boolean votes) {
    // Where the source knows no terms, truncation cannot tell committed records from others.
    boolean truncatesBlindly =
        start.fromSeqNo() < log.getEnd() && start.history().findTerm(start.fromSeqNo()) == 0;
    abstaining |= !votes || truncatesBlindly;
    catchUpEnd = votes ? start.catchUpEnd() : UNKNOWN_END;
    status.allowReadsFrom(start.catchUpEnd());
    log.reset(start.fromSeqNo(), start.history(), durableListener);
  }

  void append(RecordBatch batch) {
    activate();
    log.append(batch, durableListener);
    for (Feed feed : feeds) {
      // Other feeds are pulled by their probes, which batches them.
      if (feed.mode == Wire.Mode.VOTER) {
        feed.schedule();
      }
    }
  }

  void updateCommittedEnd() {
    if (primary != null) {
      primary.updateCommittedEnd();
    }
  }

  void commit(long end) {
    if (log.commit(end)) {
      raiseKnownCommittedEnd(end);
      if (writable) {
        host.acknowledgeWrites(end);
      } else if (index.hasFollow()) {
        // A follower appends once per tick, so no later append would carry this end in time.
        for (Feed feed : feeds) {
          if (feed.mode == Wire.Mode.VOTER) {
            feed.sendCommittedEnd();
          }
        }
      }
    }
  }

  void raiseKnownCommittedEnd(long end) {
    if (end > status.getKnownCommittedEnd()) {
      status.setKnownCommittedEnd(end);
    }
  }

  void startRebuild(RebuildRequest request) {
    rebuild = request;
    status.setStale(true);
    // A follower's extra operations were acknowledged by a former leader, so they stay readable.
    if (request.diverged() && !index.hasFollow()) {
      status.refuseReads();
    }
    host.startRebuild(request);
  }

  /** Ends a rebuild that the host has finished or aborted. */
  void finishRebuild() {
    rebuild = null;
    closeSubscription();
  }

  boolean isHandoverPending() {
    return primary != null && primary.isActive() && primary.isHandingOver();
  }

  void tick(long nowNanos, boolean hasWriteLease, boolean maintenance, List<ShardReport> reports) {
    evictAppliedRecords();
    if (primary != null) {
      primary.advanceHandover(maintenance);
    }
    if (maintenance) {
      advance();
      if (subscription != null) {
        subscription.reportProgress();
      }
    }
    int reportCount = reports.size();
    if (primary != null) {
      if (findLeaderPrimary() != null && hasWriteLease) {
        status.recordFreshness(
            primary.findConfirmedAtNanos(nowNanos), log.getCommittedEnd(), host.getAppliedEnd());
      }
      primary.collectReports(maintenance, reports);
    }
    if (maintenance) {
      // A report is repeated until the controller has recorded it.
      if (!hadRecentEvent && reports.size() == reportCount) {
        tryDeactivate();
      }
      hadRecentEvent = false;
    }
  }

  /** Withdraws this copy from the protocol. */
  void close() {
    activate();
    node.activity.activeCopies.remove(this);
    cancelRebuild();
    closeSubscription();
    detachFeeds();
    setWritable(false);
    status.setActivePrimary(false);
    log.close();
  }

  /** A mark from before a former leader's tail was recovered does not cover that tail. */
  private void updateCompleteEpoch() {
    long previousEpoch = completeEpoch;
    long epoch =
        index.hasFollow() ? index.getFollow().getListedEpoch() : node.state.cluster().getEpoch();
    completeEpoch = index.getIncomplete() ? 0 : epoch;
    if (completeEpoch != previousEpoch
        && completeEpoch > Math.max(1, index.getOrigin().getEpoch())) {
      status.discardFreshnessBefore(node.host.getNanoTime());
    }
  }

  private void tryDeactivate() {
    if (rebuild != null
        || log.getWindow().getByteCount() > 0
        || !feeds.stream().allMatch(Feed::isIdle)
        || (primary != null && !primary.isIdle())
        || !host.isIdle()) {
      return;
    }
    for (RetentionLease lease : placement.getLeasesList()) {
      if (primary != null && lease.getIdleSinceMillis() != 0) {
        node.activity.addLeaseExpiry(
            shardId, lease.getIdleSinceMillis() + node.host.getLeasePeriodMillis(index));
      }
    }
    Primary leaderPrimary = findLeaderPrimary();
    if (leaderPrimary != null) {
      node.activity.tryDeactivate(this, leaderPrimary.listVoterSessions());
    } else if (subscription != null && subscription.isIdle()) {
      node.activity.tryDeactivate(this, subscription.getSession());
    }
  }

  private @Nullable SourceTarget findTarget() {
    if (primary == null) {
      return SourceTarget.findInCluster(node.state, placement, node.nodeName, preferOwnZone);
    }
    boolean hasCapacity = log.getWindow().getByteCount() <= node.settings.maxBufferedBytes();
    return primary.isActive() && !primary.isHandingOver() && hasCapacity
        ? SourceTarget.findUpstream(index, placement)
        : null;
  }

  private boolean isRebuildingFromFormerUpstream() {
    String remoteCluster = rebuild == null ? null : rebuild.remoteCluster();
    return remoteCluster != null && !remoteCluster.equals(index.getFollow().getRemoteCluster());
  }

  private void cancelRebuild() {
    if (rebuild != null) {
      finishRebuild();
      host.cancelRebuild();
    }
  }

  private void setWritable(boolean value) {
    if (value != writable) {
      writable = value;
      if (value) {
        host.startWrites(placement.getTerm(), log.getEnd());
        host.acknowledgeWrites(log.getCommittedEnd());
      } else {
        host.stopWrites();
      }
    }
  }

  private void onDurable() {
    if (log.getDurableEnd() >= catchUpEnd) {
      abstaining = false;
    }
    updateCommittedEnd();
  }

  // Both loops run backwards because a refused feed removes itself.
  private void attachFeeds() {
    for (int position = feeds.size() - 1; position >= 0; position--) {
      feeds.get(position).attachIfReady(this);
    }
  }

  private void detachFeeds() {
    for (int position = feeds.size() - 1; position >= 0; position--) {
      feeds.get(position).detach();
    }
  }

  private void evictAppliedRecords() {
    LogWindow window = log.getWindow();
    if (window.getByteCount() == 0) {
      return;
    }
    long appliedEnd = host.getAppliedEnd();
    long retainedFrom = appliedEnd;
    for (Feed feed : feeds) {
      retainedFrom = Math.min(retainedFrom, feed.getRetainedFrom());
    }
    window.evictBefore(retainedFrom);
    if (window.getByteCount() > node.settings.retainedBytes()) {
      window.evictBefore(appliedEnd);
    }
  }
}
