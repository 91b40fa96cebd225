package dev.convoy.protocol.replication;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.following.ImportedCommits;
import dev.convoy.protocol.replication.log.LogSummary;
import dev.convoy.protocol.replication.log.Quorum;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.replication.log.TermHistory;
import dev.convoy.protocol.replication.message.ReplicationEvent;
import dev.convoy.protocol.replication.message.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a shard on this node: reconciles its {@link CopyRole}, {@link CopyIntake} and feeds
 * with its placement. Every event but a tick enters through {@link #handleEvent}.
 */
final class ShardCopy {
  /**
   * Frozen copies are activated by the thousand, so they become idle at this tick after an event.
   * The host polls them after the first.
   */
  private static final int EARLY_MAINTENANCE_TICK = 2;

  final ShardId shardId;
  final CopyHost host;
  final CopyStatus status;
  final ShardLog log;
  final List<Feed> feeds;
  final CopyIntake intake;
  final CopyFreeze freeze;

  private final NodeContext node;
  private final Runnable durableListener = this::onDurable;
  private ShardPlacement placement = ShardPlacement.getDefaultInstance();
  private IndexInfo index = IndexInfo.getDefaultInstance();
  private Quorum.Voters voters = Quorum.Voters.of(placement);
  private boolean shouldSyncLogPosition;
  private CopyRole role = CopyRole.Passive.UNASSIGNED;

  /** The kind of {@link #role} at the last {@link #setRole}. */
  private CopyRole.Kind roleKind = role.getKind();

  /** The placement under which the log last adopted a primary's term history, in this boot. */
  private ShardPlacement adoptedPlacement = ShardPlacement.getDefaultInstance();

  private boolean writable;
  private boolean wasRebuilt;

  private @Nullable IdleGroup idleGroup;
  private boolean isInFrozenGroup;
  private boolean hadRecentEvent = true;
  private long ticksSinceEvent;
  private int eventDepth;

  // The epoch whose leader lists the index as complete, or 0.
  private long completeEpoch;

  /** Creates a copy and registers it with the node, in place of any closed one. */
  ShardCopy(
      NodeContext node,
      RecoveredCopy recovered,
      long placementVersion,
      CopyHost host,
      boolean abstaining) {
    this.node = node;
    this.shardId = recovered.getShardId();
    this.host = host;
    this.status = host.getStatus();
    this.log = new ShardLog(recovered, placementVersion, host, node.logWriter);
    this.feeds = node.getFeeds(shardId);
    this.intake = new CopyIntake(node, this, abstaining);
    this.freeze = new CopyFreeze(node, this);
    status.setKnownCommittedEnd(log.getCommittedEnd());
    node.copies.put(shardId, this);
    node.activity.activeCopies.add(this);
  }

  /**
   * Runs {@code event} on an active copy, keeps the copy active until its next maintenance tick
   * without an event, and checks its invariants. Calls may nest.
   */
  void handleEvent(Runnable event) {
    hadRecentEvent = true;
    ticksSinceEvent = 0;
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
      if (isInFrozenGroup) {
        updateFrozenGroup();
      }
      checkInvariants();
    }
  }

  ShardPlacement getPlacement() {
    return placement;
  }

  Quorum.Voters getVoters() {
    return voters;
  }

  /** A frozen index changes its role without an event. */
  IndexInfo getIndex() {
    index = FrozenLogs.applyRole(index, node.state.cluster().getFailover().getFrozenFollow());
    return index;
  }

  CopyRole getRole() {
    return role;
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

  /** Returns whether the log is frozen, or is retained by a follower and so has no upstream. */
  boolean needsNoVouches() {
    return freeze.hasFinalLog() || (getIndex().hasFollow() && ClusterState.isDeleted(getIndex()));
  }

  @Nullable Primary findLeaderPrimary() {
    return getIndex().hasFollow() ? null : findActivePrimary();
  }

  boolean isIdleAndFrozen() {
    return idleGroup != null && idleGroup.key instanceof IdleGroup.Frozen;
  }

  void setIdleGroup(@Nullable IdleGroup group) {
    for (Feed feed : feeds) {
      feed.session.moveFeed(feed, idleGroup, group);
    }
    Subscription subscription = intake.findSubscription();
    if (subscription != null) {
      subscription.setIdleGroup(group);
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

  LogSummary summarizeLog() {
    return log.summarize(intake.isAbstaining(), node.damagedShards.findLostLog(shardId));
  }

  void recordAdoptedTerm() {
    adoptedPlacement = placement;
  }

  /** Returns the primary of the log's last term, or "" if it is unknown. */
  String findPrimaryOfLastTerm() {
    return adoptedPlacement.getTerm() == log.getHistory().findTerm(log.getEnd())
        ? adoptedPlacement.getPrimary()
        : "";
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
    TermHistory retainedHistory = findRetainedHistory(newPlacement);
    boolean wasFrozen = FrozenLogs.isFrozen(index);
    setPlacement(newPlacement, newIndex);
    updateCompleteEpoch(wasFrozen);
    if (isNewTerm) {
      enterTerm();
      if (retainedHistory != null) {
        becomePrimary(retainedHistory);
      }
    } else if (role instanceof CopyRole.Passive passive && passive != getPassiveRole()) {
      setRole(getPassiveRole(), false);
      intake.onRoleAssigned(false);
    } else {
      resignIfTermIsObsolete();
    }
    reconcileRole();
  }

  /**
   * Closes this copy and continues with {@code replacement}, which abstains until it has caught up,
   * except as {@link CopyIntake#inheritVote} allows.
   *
   * @param rebuilt false if this copy failed
   */
  void replaceWith(RecoveredCopy replacement, CopyHost replacementHost, boolean rebuilt) {
    CopyRole previousRole = role;
    Subscription leaseSubscription = rebuilt ? intake.detachLeaseSubscription() : null;
    close();
    var successor = new ShardCopy(node, replacement, log.placementVersion, replacementHost, true);
    successor.intake.adoptLeaseSubscription(leaseSubscription);
    successor.handleEvent(() -> successor.inheritStateFrom(this, previousRole, rebuilt));
  }

  /** Takes every step that the current placement, votes and checkpoints allow. Idempotent. */
  void reconcileRole() {
    intake.startSalvageIfDue();
    if (role instanceof Candidate candidate && candidate.countVotes() && freeze.admitWinner()) {
      becomePrimary(log.getHistory());
    }
    boolean leads = findLeaderPrimary() != null;
    if (leads) {
      status.setStale(false);
    }
    intake.finishRepairIfDue();
    intake.updateSubscription();
    setWritable(leads && !isHandoverPending() && !FrozenLogs.isClosed(index));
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

  void append(RecordBatch batch) {
    checkActive();
    log.append(batch, durableListener);
    if (shouldSyncLogPosition) {
      node.logWriter.requestPositionSync();
    }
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
      } else if (getIndex().hasFollow()) {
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

  boolean isHandoverPending() {
    Primary primary = findActivePrimary();
    return primary != null && primary.isHandingOver();
  }

  /** Visits an active copy. This is no event, so it does not keep the copy active. */
  void tick(
      long nowNanos, boolean hasWriteLease, boolean isNodeMaintenance, List<ShardReport> reports) {
    boolean isEarlyMaintenance =
        ++ticksSinceEvent == EARLY_MAINTENANCE_TICK && isSettledAndFrozen();
    boolean maintenance = isNodeMaintenance || isEarlyMaintenance;
    hadRecentEvent &= !isEarlyMaintenance;
    log.evictAppliedRecords(feeds, node.windowMemory.getRetainedBytes());
    log.countTick();
    if (writable && log.isStalled()) {
      host.onCommitStalled(log.getCommitDelay());
    }

    if (maintenance || intake.isRebuilding()) {
      resignIfTermIsObsolete();
    }
    if (role instanceof Primary primary) {
      primary.advanceHandover(maintenance);
    }
    if (maintenance || (role instanceof Candidate candidate && candidate.isRecountDue())) {
      reconcileRole();
    }
    intake.tick(maintenance);
    Primary primary = findLeaderPrimary();
    if (freeze.hasFinalLog()) {
      recordFrozenFreshness();
    } else if (primary != null && hasWriteLease) {
      status.recordFreshness(
          primary.findConfirmedAtNanos(nowNanos), log.getCommittedEnd(), host.getAppliedEnd());
    }
    updateFrozenGroup();
    int reportCount = reports.size();
    role.collectReports(maintenance, reports);
    freeze.collectReports(maintenance, reports);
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
    intake.cancelRebuild();
    intake.closeSubscription();
    intake.closeLeaseSubscription();
    detachFeeds();
    log.close();
    node.removeCopy(this);
  }

  void checkActive() {
    if (idleGroup != null) {
      throw new CopyInvariantException(shardId, "an idle copy changed outside handleEvent");
    }
  }

  private void checkInvariants() {
    if (isClosed()) {
      return;
    }
    log.checkInvariants();
    boolean hasSource = intake.findSubscription() != null || intake.isRebuilding();
    boolean isConsistent =
        role.getKind() == roleKind
            && (role instanceof CopyRole.Passive) != placement.getPrimary().equals(node.nodeName)
            && (!writable || (findLeaderPrimary() != null && !hasSource));
    if (!isConsistent) {
      throw new CopyInvariantException(
          shardId,
          "role %s contradicts primary [%s], writable %b, with a source %b"
              .formatted(role.getKind(), placement.getPrimary(), writable, hasSource));
    }
  }

  /** The copy leaves the group within the event that changes it, so before the group advances. */
  private void updateFrozenGroup() {
    boolean isMember =
        freeze.hasFinalLog()
            && !isClosed()
            && !intake.isRebuilding()
            && host.getAppliedEnd() == log.getEnd();
    if (isMember != isInFrozenGroup) {
      isInFrozenGroup = isMember;
      status.setFrozenGroup(isMember ? node.activity.frozenCopies : null);
    }
  }

  /** Excludes the copies whose maintenance ticks pace a retry or a handover. */
  private boolean isSettledAndFrozen() {
    return isInFrozenGroup
        && (role instanceof Primary primary ? primary.isIdle() : intake.findSubscription() != null);
  }

  private void recordFrozenFreshness() {
    status.allowReadsFrom(log.getEnd());
    if (!intake.isRebuilding()) {
      status.setStale(false);
    }
    status.recordFreshness(
        node.activity.getStateFreshAtNanos(), log.getEnd(), host.getAppliedEnd());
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
        && intake.isAbstaining()
        && !freeze.hasFrozenLog()
        && Quorum.isVoter(placement, node.nodeName)) {
      emitEvent(
          ReplicationEvent.Type.ABSTENTION,
          "the log, with end " + log.getEnd() + ", may lack acknowledged records");
    }
    freeze.onNewTerm();
    detachFeeds();
    setRole(isPrimary ? new Candidate(node, this) : getPassiveRole(), true);
    intake.onRoleAssigned(isPrimary || !wasPassive);
  }

  private void setPlacement(ShardPlacement newPlacement, IndexInfo newIndex) {
    node.peerDependencies.onPlacementChanged(shardId, placement, newPlacement);
    placement = newPlacement;
    index = newIndex;
    voters = Quorum.Voters.of(placement);
    shouldSyncLogPosition =
        CopyFailurePolicy.shouldSyncLogPosition(placement, index, node.nodeName);
  }

  private void inheritStateFrom(ShardCopy previous, CopyRole previousRole, boolean rebuilt) {
    setPlacement(previous.placement, previous.getIndex());
    if (rebuilt) {
      intake.inheritVote(previous);
    }
    updateCompleteEpoch(false);
    enterTerm();
    wasRebuilt = rebuilt;
    // The damage may have come with the download, and would then come again.
    if (!rebuilt && previous.wasRebuilt) {
      intake.maximizeRebuildBackoff();
    }
    if (rebuilt
        && previous.status.isReadable(previous.log.getCommittedEnd())
        && (getIndex().hasFollow() || log.getEnd() >= previous.log.getCommittedEnd())) {
      status.setStale(true);
      status.allowReadsFrom(0);
    }
    if (role instanceof Candidate && (!rebuilt || previousRole instanceof ResignedPrimary)) {
      resign("the copy was replaced", null);
    } else if (previousRole instanceof Primary && log.getEnd() <= previous.log.getEnd()) {
      // In this term, the backups' logs of the refused history would count as more recent.
      resign(
          "the upstream's history is not longer than the one that it replaces",
          previous.log.getHistory());
    } else if (previousRole instanceof Primary) {
      becomePrimary(previous.log.getHistory());
    }
    reconcileRole();
  }

  private void becomePrimary(TermHistory history) {
    var primary = new Primary(node, this);
    setRole(primary, false);
    primary.startTerm(history);
    recordAdoptedTerm();
  }

  /** No other primary can have acted between two consecutive terms of this copy. */
  private @Nullable TermHistory findRetainedHistory(ShardPlacement next) {
    return role instanceof ResignedPrimary resigned
            && next.getTerm() == placement.getTerm() + 1
            && next.getPrimary().equals(node.nodeName)
            && next.getRepairTerm() != next.getTerm()
        ? resigned.findRetainedHistory()
        : null;
  }

  private void resignIfTermIsObsolete() {
    if (!isElected()) {
      return;
    }
    if (intake.isRebuildingFromFormerUpstream()) {
      // The import may still record a stored commit. A new term fences that report.
      resign("the upstream changed during a rebuild", null);
      intake.cancelRebuild();
    } else if (freeze.hasObsoleteConfirmation()) {
      resign("the index was unfrozen during its confirmation", null);
    } else if (!intake.isRebuilding()
        && getIndex().hasFollow()
        && ImportedCommits.awaitsInstall(
            placement.getCommit(), log.getEnd(), node.state.cluster().getEpoch())) {
      // The next election installs or discards that commit.
      resign("a failed rebuild has left a stored commit beyond the log", null);
    }
  }

  private void resign(String reason, @Nullable TermHistory retainedHistory) {
    setRole(new ResignedPrimary(this, retainedHistory), false);
    detachFeeds();
    emitEvent(ReplicationEvent.Type.RESIGNATION, reason);
  }

  /**
   * A mark from before a former leader's tail was recovered does not cover that tail. A frozen
   * index has none.
   */
  private void updateCompleteEpoch(boolean wasFrozen) {
    long previousEpoch = completeEpoch;
    long epoch =
        index.hasFollow() ? index.getFollow().getListedEpoch() : node.state.cluster().getEpoch();
    completeEpoch = index.getIncomplete() ? 0 : epoch;
    if (!wasFrozen
        && completeEpoch != previousEpoch
        && completeEpoch > Math.max(1, index.getOrigin().getEpoch())) {
      status.discardFreshnessBefore(node.host.getNanoTime());
    }
  }

  private void tryDeactivate() {
    if (intake.isRebuilding()
        || log.getWindow().getByteCount() > 0
        || !feeds.stream().allMatch(Feed::isIdle)
        || !(role instanceof CopyRole.Passive
            || (role instanceof Primary primary && primary.isIdle()))
        || !host.isIdle()) {
      return;
    }
    Subscription subscription = intake.findSubscription();
    Primary leaderPrimary = findLeaderPrimary();
    if (needsNoVouches()) {
      // A subscription that was refused is repeated by the next maintenance tick.
      if (host.getAppliedEnd() != log.getEnd()
          || (subscription != null) != (role instanceof CopyRole.Passive)
          || (role instanceof Primary
              && placement.hasUpstream()
              && freeze.hasFinalLog()
              && freeze.mustAnnounceLog())) {
        return;
      }
      if (freeze.hasFinalLog()) {
        node.activity.deactivateFrozenCopy(this);
      } else {
        node.activity.deactivateDetachedCopy(this);
      }
    } else if (leaderPrimary != null) {
      node.activity.tryDeactivate(
          this,
          new IdleGroup.VoterSessions(
              leaderPrimary.listVoterSessions(), placement.getVotersCount()));
    } else if (subscription != null && subscription.isIdle()) {
      node.activity.tryDeactivate(this, new IdleGroup.Source(subscription.getSession()));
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

  void onDurable() {
    handleEvent(this::processDurableEnd);
  }

  private void processDurableEnd() {
    intake.onDurable();
    updateCommittedEnd();
  }

  private void detachFeeds() {
    // Backwards, because a refused feed removes itself.
    for (int position = feeds.size() - 1; position >= 0; position--) {
      feeds.get(position).detach();
    }
  }
}
