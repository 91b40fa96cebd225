package dev.convoy.protocol.replication;

import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a shard on this node: reconciles its {@link CopyRole}, source and feeds with its
 * placement. Every event but a tick enters through {@link #handleEvent}.
 */
final class ShardCopy {
  private static final long UNKNOWN_END = Long.MAX_VALUE;
  private static final long MIN_REBUILD_BACKOFF_NANOS = Duration.ofMillis(250).toNanos();
  private static final long MAX_REBUILD_BACKOFF_NANOS = Duration.ofSeconds(8).toNanos();

  final ShardId shardId;
  final CopyHost host;
  final CopyStatus status;
  final ShardLog log;
  final List<Feed> feeds;

  private final NodeContext node;
  private final Runnable durableListener = this::onDurable;
  private ShardPlacement placement = ShardPlacement.getDefaultInstance();
  private IndexInfo index = IndexInfo.getDefaultInstance();
  private CopyRole role = CopyRole.Passive.UNASSIGNED;

  /** The kind of {@link #role} at the last {@link #setRole}. */
  private CopyRole.Kind roleKind = role.getKind();

  private @Nullable Subscription subscription;
  private @Nullable Rebuild rebuild;
  private long rebuildBackoffNanos;

  /** Whether the copy may have lost what it acknowledged. A search replica always abstains. */
  private boolean abstaining;

  /** The end of the source's log when it accepted the subscription. */
  private long catchUpEnd = UNKNOWN_END;

  private boolean writable;
  private boolean preferOwnZone = true;
  private @Nullable IdleGroup idleGroup;
  private boolean hadRecentEvent = true;
  private int eventDepth;

  // The epoch whose leader lists the index as complete, or 0.
  private long completeEpoch;

  /** Creates a copy and registers it with the node, in place of any closed one. */
  ShardCopy(NodeContext node, RecoveredCopy recovered, CopyHost host, boolean abstaining) {
    this.node = node;
    this.shardId = recovered.getShardId();
    this.host = host;
    this.status = host.getStatus();
    this.log = new ShardLog(recovered, host, node.logWriter);
    this.feeds = node.getFeeds(shardId);
    this.abstaining = abstaining;
    status.setKnownCommittedEnd(log.getCommittedEnd());
    node.copies.put(shardId, this);
    node.activity.activeCopies.add(this);
  }

  /**
   * Runs {@code event} on an active copy, keeps the copy active for at least one maintenance
   * interval, and checks its invariants. Calls may nest.
   */
  void handleEvent(Runnable event) {
    hadRecentEvent = true;
    if (idleGroup != null) {
      node.activity.activate(this, idleGroup);
    }
    eventDepth++;
    try {
      event.run();
    } finally {
      eventDepth--;
    }
    if (eventDepth == 0) {
      checkInvariants();
    }
  }

  ShardPlacement getPlacement() {
    return placement;
  }

  IndexInfo getIndex() {
    return index;
  }

  boolean isElected() {
    return role instanceof Primary;
  }

  boolean isClosed() {
    return role == CopyRole.Passive.CLOSED;
  }

  boolean isQuarantined() {
    return role instanceof Candidate candidate && candidate.isBlockedByLoss();
  }

  @Nullable Primary findActivePrimary() {
    return role instanceof Primary primary && primary.isActive() ? primary : null;
  }

  @Nullable Primary findLeaderPrimary() {
    return index.hasFollow() ? null : findActivePrimary();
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
    return !(role instanceof Primary primary) || primary.grantBootstrapAttempt(subscriber);
  }

  boolean isWritable() {
    return writable;
  }

  boolean isRebuilding() {
    return rebuild != null;
  }

  boolean isBeingReplaced() {
    return rebuild != null && rebuild.isInstalling();
  }

  /** Returns whether the log is durable up to where its source's was when it subscribed. */
  boolean hasCaughtUp() {
    return log.getDurableEnd() >= catchUpEnd;
  }

  LogSummary summarizeLog() {
    return log.summarize(abstaining, node.damagedShards.findLostLog(shardId));
  }

  void stopAbstaining() {
    abstaining = false;
  }

  ShardReport.Builder createReport() {
    return ShardReport.newBuilder().setKey(shardId.toKey()).setTerm(placement.getTerm());
  }

  void emitEvent(ReplicationEvent.Type type, String detail) {
    node.host.onEvent(new ReplicationEvent(type, shardId, placement.getTerm(), detail));
  }

  /** The only assignment of the role. */
  void setRole(CopyRole next, boolean isNewTerm) {
    if (!roleKind.canBecome(next.getKind(), isNewTerm)) {
      throw new CopyInvariantException(
          shardId,
          "role %s cannot become %s in term %d"
              .formatted(roleKind, next.getKind(), placement.getTerm()));
    }
    role = next;
    roleKind = next.getKind();
    if (roleKind == CopyRole.Kind.ACTIVE_PRIMARY) {
      status.recordActivation(placement.getTerm(), log.getEnd());
    } else {
      setWritable(false);
    }
    status.setActivePrimary(roleKind == CopyRole.Kind.ACTIVE_PRIMARY);
  }

  void updatePlacement(ShardPlacement newPlacement, IndexInfo newIndex) {
    boolean isNewTerm = newPlacement.getTerm() != placement.getTerm();
    placement = newPlacement;
    index = newIndex;
    updateCompleteEpoch();
    if (isNewTerm) {
      enterTerm();
    } else if (role instanceof CopyRole.Passive passive && passive != getPassiveRole()) {
      setRole(getPassiveRole(), false);
      catchUpEnd = UNKNOWN_END;
    } else if (isElected() && rebuild != null && rebuild.isFromFormerUpstream()) {
      // The import may still record a stored commit. A new term fences that report.
      cancelRebuild();
      resign("the upstream changed during a rebuild");
    }
    reconcileRole();
  }

  /**
   * Closes this copy and continues with {@code replacement}, which abstains until it has caught up.
   *
   * @param rebuilt false if this copy failed
   */
  void replaceWith(RecoveredCopy replacement, CopyHost replacementHost, boolean rebuilt) {
    CopyRole previousRole = role;
    close();
    var successor = new ShardCopy(node, replacement, replacementHost, true);
    successor.handleEvent(() -> successor.inheritStateFrom(this, previousRole, rebuilt));
  }

  /** Takes every step that the current placement, votes and checkpoints allow. Idempotent. */
  void reconcileRole() {
    if (rebuild == null
        && !isElected()
        && node.damagedShards.isSalvageDue(shardId, placement, node.nodeName)) {
      closeSubscription();
      scheduleRebuild(null);
    }
    if (role instanceof Candidate candidate && candidate.countVotes()) {
      becomePrimary(log.getHistory());
    }
    boolean leads = findLeaderPrimary() != null;
    if (leads) {
      status.setStale(false);
    }
    finishRepairIfDue();
    updateSubscription();
    setWritable(leads && !isHandoverPending());
    // Backwards, because a refused feed removes itself.
    for (int position = feeds.size() - 1; position >= 0; position--) {
      feeds.get(position).attachIfReady(this);
    }
  }

  void onFeedAdded(Feed feed) {
    if (role instanceof Primary primary && feed.mode == Wire.Mode.FOLLOWER) {
      primary.requestReport();
    }
    reconcileRole();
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
    checkActive();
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

  /** A follower's primary keeps its own terms, and its log is already known to be a prefix. */
  void adoptUpstreamLog(FeedStart start) {
    catchUpEnd = start.catchUpEnd();
    status.recordUpstreamMatch(placement.getTerm());
  }

  void adoptSourceLog(FeedStart start) {
    if (start.fromSeqNo() < log.getEnd()) {
      emitEvent(
          ReplicationEvent.Type.TRUNCATION,
          "from end " + log.getEnd() + " to " + start.fromSeqNo());
      // Where the source knows no terms, truncation cannot tell committed records from others.
      if (start.history().findTerm(start.fromSeqNo()) == 0 && !abstaining) {
        abstaining = true;
        emitEvent(
            ReplicationEvent.Type.ABSTENTION, "the truncated records may have been committed");
      }
    }
    abstaining |= role == CopyRole.Passive.SEARCH_REPLICA;
    catchUpEnd = start.catchUpEnd();
    status.allowReadsFrom(start.catchUpEnd());
    log.reset(start.fromSeqNo(), start.history(), durableListener);
  }

  void append(RecordBatch batch) {
    checkActive();
    log.append(batch, durableListener);
    for (Feed feed : feeds) {
      // Other feeds are pulled by their probes, which batches them.
      if (feed.mode == Wire.Mode.VOTER) {
        feed.schedule();
      }
    }
  }

  void updateCommittedEnd() {
    if (role instanceof Primary primary) {
      primary.updateCommittedEnd();
    }
  }

  void commit(long end) {
    checkActive();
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
    status.setStale(true);
    // A follower's extra operations were acknowledged by a former leader, so they stay readable.
    if (request.diverged() && !index.hasFollow()) {
      status.refuseReads();
    }
    scheduleRebuild(request);
  }

  /** Unless it is replaced, the copy subscribes again within a second. */
  void finishRebuild(boolean failed) {
    rebuild = null;
    rebuildBackoffNanos =
        failed
            ? Math.clamp(
                2 * rebuildBackoffNanos, MIN_REBUILD_BACKOFF_NANOS, MAX_REBUILD_BACKOFF_NANOS)
            : 0;
    closeSubscription();
  }

  boolean isHandoverPending() {
    Primary primary = findActivePrimary();
    return primary != null && primary.isHandingOver();
  }

  /** Visits an active copy. This is no event, so it does not keep the copy active. */
  void tick(long nowNanos, boolean hasWriteLease, boolean maintenance, List<ShardReport> reports) {
    log.evictAppliedRecords(feeds, node.settings.retainedBytes());
    if (rebuild != null) {
      rebuild.startIfDue();
    }
    if (role instanceof Primary primary) {
      primary.advanceHandover(maintenance);
    }
    if (maintenance || (role instanceof Candidate candidate && candidate.isRecountDue())) {
      reconcileRole();
    }
    if (maintenance && subscription != null) {
      subscription.reportProgress();
    }
    Primary primary = findLeaderPrimary();
    if (primary != null && hasWriteLease) {
      status.recordFreshness(
          primary.findConfirmedAtNanos(nowNanos), log.getCommittedEnd(), host.getAppliedEnd());
    }
    int reportCount = reports.size();
    role.collectReports(maintenance, reports);
    checkInvariants();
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
    setRole(CopyRole.Passive.CLOSED, false);
    cancelRebuild();
    closeSubscription();
    detachFeeds();
    log.close();
    node.removeCopy(this);
  }

  private void checkActive() {
    if (idleGroup != null) {
      throw new CopyInvariantException(shardId, "an idle copy changed outside handleEvent");
    }
  }

  private void checkInvariants() {
    if (isClosed()) {
      return;
    }
    log.checkInvariants();
    boolean isConsistent =
        role.getKind() == roleKind
            && (role instanceof CopyRole.Passive) != placement.getPrimary().equals(node.nodeName)
            && (!writable
                || (findLeaderPrimary() != null && subscription == null && rebuild == null));
    if (!isConsistent) {
      throw new CopyInvariantException(
          shardId,
          "role %s contradicts primary [%s], writable %b, subscribed %b, rebuilding %b"
              .formatted(
                  role.getKind(),
                  placement.getPrimary(),
                  writable,
                  subscription != null,
                  rebuild != null));
    }
  }

  private CopyRole.Passive getPassiveRole() {
    return Quorum.isVoterOrLearner(placement, node.nodeName)
        ? CopyRole.Passive.BACKUP
        : CopyRole.Passive.SEARCH_REPLICA;
  }

  private void enterTerm() {
    boolean wasPassive = role instanceof CopyRole.Passive;
    boolean isPrimary = placement.getPrimary().equals(node.nodeName);
    if (role == CopyRole.Passive.UNASSIGNED
        && abstaining
        && Quorum.isVoter(placement, node.nodeName)) {
      emitEvent(
          ReplicationEvent.Type.ABSTENTION,
          "the log, with end " + log.getEnd() + ", may lack acknowledged records");
    }
    detachFeeds();
    setRole(isPrimary ? new Candidate(node, this) : getPassiveRole(), true);
    catchUpEnd = UNKNOWN_END;
    preferOwnZone = true;
    rebuildBackoffNanos = 0;
    if (isPrimary || !wasPassive || (rebuild != null && !rebuild.isUsefulInNextTerm())) {
      cancelRebuild();
    }
  }

  private void inheritStateFrom(ShardCopy previous, CopyRole previousRole, boolean rebuilt) {
    placement = previous.placement;
    index = previous.index;
    updateCompleteEpoch();
    enterTerm();
    if (rebuilt
        && previous.status.isReadable(previous.log.getCommittedEnd())
        && (index.hasFollow() || log.getEnd() >= previous.log.getCommittedEnd())) {
      status.setStale(true);
      status.allowReadsFrom(0);
    }
    if (role instanceof Candidate && (!rebuilt || previousRole instanceof ResignedPrimary)) {
      resign("the copy was replaced");
    } else if (previousRole instanceof Primary) {
      // An election would prefer the backups' logs, which the upstream has just refused.
      becomePrimary(previous.log.getHistory());
    }
    reconcileRole();
  }

  private void becomePrimary(TermHistory history) {
    var primary = new Primary(node, this);
    setRole(primary, false);
    primary.startTerm(history);
  }

  private void resign(String reason) {
    setRole(new ResignedPrimary(this), false);
    detachFeeds();
    emitEvent(ReplicationEvent.Type.RESIGNATION, reason);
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
        || !(role instanceof CopyRole.Passive
            || (role instanceof Primary primary && primary.isIdle()))
        || !host.isIdle()) {
      return;
    }
    Primary leaderPrimary = findLeaderPrimary();
    if (leaderPrimary != null) {
      node.activity.tryDeactivate(
          this, new IdleGroup.VoterSessions(leaderPrimary.listVoterSessions()));
    } else if (subscription != null && subscription.isIdle()) {
      node.activity.tryDeactivate(this, new IdleGroup.Source(subscription.getSession()));
    }
  }

  private @Nullable SourceTarget findTarget() {
    if (isClosed() || node.damagedShards.isSettingAside(shardId)) {
      return null;
    }
    if (role instanceof CopyRole.Passive) {
      return SourceTarget.findInCluster(node.state, placement, node.nodeName, preferOwnZone);
    }
    boolean hasCapacity = log.getWindow().getByteCount() <= node.settings.maxBufferedBytes();
    return findActivePrimary() != null && !isHandoverPending() && hasCapacity
        ? SourceTarget.findUpstream(index, placement)
        : null;
  }

  private void scheduleRebuild(@Nullable RebuildRequest request) {
    rebuild = new Rebuild(node, this, request, node.host.getNanoTime() + rebuildBackoffNanos);
    rebuild.startIfDue();
  }

  private void cancelRebuild() {
    if (rebuild != null && rebuild.tryCancel()) {
      finishRebuild(false);
    }
  }

  private void finishRepairIfDue() {
    LostLog lostLog = node.damagedShards.findLostLog(shardId);
    if (lostLog != null && CopyFailurePolicy.isRepaired(this, lostLog)) {
      node.damagedShards.deleteDamage(shardId);
      emitEvent(
          ReplicationEvent.Type.REPAIR,
          "a log with end " + log.getEnd() + " replaces one with " + lostLog);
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
    handleEvent(this::processDurableEnd);
  }

  private void processDurableEnd() {
    if (abstaining && role == CopyRole.Passive.BACKUP && hasCaughtUp()) {
      abstaining = false;
      finishRepairIfDue();
    }
    updateCommittedEnd();
  }

  private void detachFeeds() {
    // Backwards, because a refused feed removes itself.
    for (int position = feeds.size() - 1; position >= 0; position--) {
      feeds.get(position).detach();
    }
  }
}
