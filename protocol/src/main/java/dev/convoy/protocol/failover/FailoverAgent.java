package dev.convoy.protocol.failover;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.Grant;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.LeaderRecords;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's part in leases, elections and switchovers. It lives as long as one controller leads
 * the cluster. The caller commits each call's transaction before it sends the messages that the
 * call returned. Times come from one monotonic clock. Not thread-safe.
 */
public final class FailoverAgent {
  /** A request that has no response by then counts as failed. */
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final BootWait bootWait;
  private final OwnGrant ownGrant;
  private final ElectionTimer timer;
  private final Peers peers;
  private final CompletenessMonitor completeness;
  private final WriteAbility ability;
  private final FallbackRenewer fallbackRenewer;
  private final Leases leases = new Leases();
  private final KeyLease keyLease = new KeyLease();
  private final WriteFence fence = new WriteFence();
  private LeaderAuthority authority = LeaderAuthority.NONE;
  private @Nullable ManualPromotion promotion;
  private ManualPromotion.@Nullable Failure promotionFailure;
  private @Nullable Election election;
  private long highestVotedEpoch;
  private long tickedEpoch;
  private long resumedAtNanos = Long.MIN_VALUE;

  /** A booted member was told at this time that no vote of it counts here. */
  private long minVoteRequestNanos = Long.MIN_VALUE;

  /** The grants that the previous leader gave up when it voted for this cluster. */
  private Grant releasedGrant = Grant.getDefaultInstance();

  /**
   * Create it in the controller's first transaction, before any command.
   *
   * @param isBoot whether a majority of the controllers may have been down since the state's boot
   */
  public FailoverAgent(Transaction transaction, boolean isBoot, long nowNanos) {
    Completeness.trackLineage(transaction);
    if (isBoot) {
      Boots.beginBoot(transaction, transaction.getPendingVersion() == 1);
      LeaderRecords.beginCheck(transaction);
    }
    bootWait = new BootWait(transaction.getCluster(), nowNanos);
    ownGrant = new OwnGrant(transaction.getCluster(), nowNanos);
    timer = new ElectionTimer(transaction.getCluster(), isBoot, nowNanos);
    // The votes that began this epoch are no reason to defer an election.
    highestVotedEpoch = transaction.getCluster().getEpoch();
    peers = new Peers(nowNanos);
    ability = new WriteAbility(nowNanos);
    fallbackRenewer = new FallbackRenewer(ownGrant, nowNanos);
    tickedEpoch = transaction.getCluster().getEpoch();
    completeness = new CompletenessMonitor(leases, peers);
  }

  /** Returns the part of this agent that another thread runs. */
  public FallbackRenewer getFallbackRenewer() {
    return fallbackRenewer;
  }

  /** Returns what the controller may promise once the last {@link #tick} is committed. */
  public LeaderAuthority getAuthority() {
    return authority;
  }

  /**
   * Discards the grants and votes that were requested before {@code nanos}, because the monotonic
   * clock may have stood still until then. That only lengthens this cluster's own grant and its
   * timers, so they keep running. The authority reflects the call after the next {@link #tick}.
   */
  public void recordResumption(long nanos) {
    if (nanos > resumedAtNanos) {
      resumedAtNanos = nanos;
      leases.discardGrants();
      fallbackRenewer.recordResumption(nanos);
      keyLease.discardConfirmations();
      completeness.awaitNewGrants(nanos);
      peers.resetIntervals();
      election = null;
    }
  }

  /**
   * Records whether some shard that new documents go to has the nodes and disks to take them, and
   * whether a commit of this controller is outstanding.
   */
  public void recordWriteAbility(boolean canWrite, boolean awaitsCommit, long nowNanos) {
    ability.recordCheck(canWrite, awaitsCommit, nowNanos);
  }

  /** Returns whether this leader lets its lease expire, because only another member can write. */
  public boolean isYielding() {
    return ability.isYielding();
  }

  /** On the leader, returns the members whose grants it awaits. */
  public List<String> listMissingGrantors(ClusterInfo cluster, long nowNanos) {
    return leases.listMissingGrantors(cluster, nowNanos);
  }

  /** Starts a manual promotion. With {@code force} it leaves the group and needs no vote. */
  public void requestPromotion(boolean force, long nowNanos) {
    if (promotion == null || force) {
      promotion = new ManualPromotion(force, nowNanos);
    }
  }

  public boolean isPromoting() {
    return promotion != null;
  }

  /** Returns why the last manual promotion failed, or null if it succeeded. */
  public ManualPromotion.@Nullable Failure getPromotionFailure() {
    return promotionFailure;
  }

  /** Returns the survey that a switchover needs next, on either side, or null. */
  public @Nullable EndSurvey planEndSurvey(ClusterState state) {
    long fenceVersion = fence.getUnconfirmedVersion();
    if (fenceVersion != 0) {
      return new EndSurvey(state, fenceVersion, result -> fence.recordSurvey(fenceVersion, result));
    }
    return promotion == null ? null : promotion.planEndSurvey(state);
  }

  /**
   * Answers another cluster.
   *
   * @param confirmedAtNanos from {@link LeadershipConfirmation}
   */
  public FailoverMessage handleRequest(
      Transaction transaction, FailoverMessage request, long nowNanos, long confirmedAtNanos) {
    timer.restartLease(ownGrant.collectRenewals(nowNanos));
    FailoverMessage.Builder response = FailoverMessage.newBuilder();
    if (observeMessage(transaction, request, /* isResponse= */ false, nowNanos)) {
      ownGrant.releaseGrant(transaction, request.getReleasedGrant(), nowNanos);
      if (mayHaveLeader(transaction.getCluster(), request, nowNanos)) {
        timer.deferElection(nowNanos);
      }
      switch (request.getKind()) {
        case LEASE ->
            response.setLeaseNanos(grantLease(transaction, request, nowNanos, confirmedAtNanos));
        case PRE_VOTE -> response.setGranted(mayVote(transaction.getCluster(), request, nowNanos));
        case VOTE -> castVote(transaction, request, response, nowNanos);
        case SWITCHOVER -> fence.handleRequest(transaction, request, response, nowNanos);
        case STATUS, KEYS, UNRECOGNIZED -> {}
      }
      if (election == null
          && promotion == null
          && confirmedAtNanos != Long.MIN_VALUE
          && BootWait.knowsNoRival(transaction.getCluster(), request)) {
        response.setNoRivalAgeNanos(Math.max(0, nowNanos - confirmedAtNanos));
        minVoteRequestNanos = nowNanos;
      }
      response.setIsAbleSuccessor(ability.isAbleSuccessor(transaction.getCluster(), nowNanos));
      Peers.addEpochs(transaction.getCluster(), request, response);
      KeyLease.answerRequest(transaction.getState(), request, response, nowNanos, confirmedAtNanos);
    }
    return response
        .mergeFrom(Peers.createResponse(transaction.getCluster(), request).build())
        .build();
  }

  /**
   * Returns whether the sender of {@code request} is promoting itself, or leads and may request no
   * lease only because this controller has let its requests time out.
   */
  private boolean mayHaveLeader(ClusterInfo cluster, FailoverMessage request, long nowNanos) {
    return request.getWonEpoch() > cluster.getEpoch()
        || (Leadership.hasGroup(cluster)
            && OwnGrant.isFromLeader(cluster, request)
            && fallbackRenewer.getStallNanos(nowNanos) >= REQUEST_TIMEOUT.toNanos());
  }

  /** Completes {@code request}. {@code response} is null after a failure or a timeout. */
  public void handleResponse(
      Transaction transaction,
      PeerRequest request,
      @Nullable FailoverMessage response,
      long nowNanos) {
    // A wrong seed address must not let one cluster answer for two.
    boolean answered =
        response != null
            && response.getCluster().equals(request.cluster())
            && observeResponse(transaction, response, nowNanos);
    peers.completeRequest(request, answered);
    if (response == null || !answered || request.sentAtNanos() < resumedAtNanos) {
      return;
    }
    keyLease.recordResponse(transaction, request, response);
    ClusterInfo cluster = transaction.getCluster();
    bootWait.recordResponse(request, response);
    ability.recordResponse(response);
    if (response.getLeaseNanos() > 0) {
      leases.recordGrant(request, response);
    }
    if (response.getEpoch() == cluster.getEpoch()) {
      peers.recordAnswerInEpoch(request.cluster(), nowNanos);
      timer.recordAnswerInEpoch(cluster, request);
      if (Leadership.isLeader(cluster)) {
        completeness.recordResponse(transaction, request, nowNanos);
      }
      if (promotion != null) {
        promotion.recordResponse(response);
      }
    }
    if (election != null && request.sentAtNanos() >= minVoteRequestNanos) {
      election.recordResponse(cluster, request, response);
      if (!response.getGranted()
          && request.message().getProposedEpoch() == election.getProposedEpoch()
          && response.getVotedEpoch() >= election.getProposedEpoch()) {
        election = null;
      }
    }
  }

  /**
   * Advances timers and returns the requests to send. Call it after every event and several times a
   * second.
   *
   * @param isBehind whether following is paused or stale here, which ranks this cluster last
   */
  public List<PeerRequest> tick(Transaction transaction, long nowNanos, BooleanSupplier isBehind) {
    Completeness.trackLineage(transaction);
    Members.removeUnreachable(transaction);
    updateTimer(transaction.getCluster(), nowNanos);
    KeyLease.removeArrivedChanges(transaction);
    bootWait.advance(transaction, ownGrant, nowNanos);
    RoleChanges.applyBatch(transaction);
    ownGrant.tick(transaction, nowNanos);
    fence.tick(transaction, nowNanos);
    advanceCandidacy(transaction, nowNanos, isBehind);
    if (Leadership.isLeader(transaction.getCluster())) {
      renewAuthority(transaction, nowNanos);
    }
    ClusterInfo cluster = transaction.getCluster();
    authority =
        new LeaderAuthority(
            leases.getHeldLease(),
            completeness.getTrustedLease(),
            keyLease.getConfirmedAtNanos(cluster),
            true);

    ability.tick(cluster, peers, nowNanos);
    List<String> grantors =
        Leadership.isLeader(cluster) && !Leadership.hasResigned(cluster) && !ability.isYielding()
            ? Members.listGrantors(cluster)
            : List.of();
    fallbackRenewer.recordAgentTick(!grantors.isEmpty(), nowNanos);
    for (String peer : ClusterSettings.getRemoteSeeds(cluster).keySet()) {
      // Grants whose responses are lost would keep the peer from voting and give no lease.
      boolean requestsLease = grantors.contains(peer) && peers.hasAnsweredLastRequest(peer);
      peers.sendIfDue(
          cluster,
          peer,
          requestsLease ? FailoverMessage.Kind.LEASE : FailoverMessage.Kind.STATUS,
          nowNanos,
          request ->
              KeyLease.addMarks(
                  cluster,
                  peer,
                  requestsLease && !leases.holdsGrant(cluster, peer, nowNanos)
                      ? request.setReleasedGrant(releasedGrant)
                      : request));
    }
    return peers.takeRequests();
  }

  private void updateTimer(ClusterInfo cluster, long nowNanos) {
    if (promotion != null) {
      // It may wait for this cluster's grant to expire.
      ownGrant.stopRenewals();
    }
    timer.restartLease(ownGrant.collectRenewals(nowNanos));
    // The time that this cluster needs to enter an epoch is no silence of that epoch's leader.
    if (cluster.getEpoch() != tickedEpoch || RoleChanges.isPending(cluster)) {
      tickedEpoch = cluster.getEpoch();
      timer.restartLease(nowNanos);
    }
  }

  private void renewAuthority(Transaction transaction, long nowNanos) {
    LeaderRecords.confirmByMembers(transaction, peers::hasAnsweredLastRequest);
    WriteLease previous = leases.getHeldLease();
    leases.renewLease(
        transaction.getCluster(),
        grant -> ownGrant.tryGrant(transaction, grant, nowNanos),
        nowNanos);
    if (!leases.getHeldLease().equals(previous)) {
      timer.restartLease(nowNanos);
    }
    completeness.tick(transaction, nowNanos);
  }

  private boolean observeResponse(
      Transaction transaction, FailoverMessage response, long nowNanos) {
    String lineage = transaction.getCluster().getCatalog().getLineage();
    LeaderDiscovery.joinLineage(transaction, response);
    if (!transaction.getCluster().getCatalog().getLineage().equals(lineage)) {
      highestVotedEpoch = 0;
      keyLease.discardConfirmations();
      restartTimers(nowNanos);
    }
    if (!observeMessage(transaction, response, /* isResponse= */ true, nowNanos)) {
      return false;
    }
    MemberDiscovery.recordDescription(transaction, response);
    return true;
  }

  private boolean observeMessage(
      Transaction transaction, FailoverMessage message, boolean isResponse, long nowNanos) {
    Completeness.trackLineage(transaction);
    ClusterInfo before = transaction.getCluster();
    if (!LeaderDiscovery.observeMessage(transaction, message, isResponse)) {
      if (LeaderDiscovery.isJoinerAhead(before, message)) {
        // As after a vote for a candidate that never took over, this leader begins a later epoch.
        recordVotedEpoch(message.getEpoch(), nowNanos);
      }
      return false;
    }
    ClusterInfo after = transaction.getCluster();
    if (Leadership.hasGroup(after) && LeaderDiscovery.hasSameMembers(after, message)) {
      transaction.getGroupPeers().add(message.getCluster());
    } else {
      transaction.getGroupPeers().remove(message.getCluster());
    }
    if (after.getEpoch() != before.getEpoch()
        || after.getFailover().getGroupConfirmed() != before.getFailover().getGroupConfirmed()) {
      restartTimers(nowNanos);
    }
    recordVotedEpoch(message.getVotedEpoch(), nowNanos);
    return true;
  }

  private void restartTimers(long nowNanos) {
    timer.restartLease(nowNanos);
    peers.resetIntervals();
    election = null;
    if (promotion != null) {
      promotion.forgetFinalEnds();
    }
  }

  /** Returns the duration granted to the sender of {@code request}, or 0. */
  private long grantLease(
      Transaction transaction, FailoverMessage request, long nowNanos, long confirmedAtNanos) {
    ClusterInfo cluster = transaction.getCluster();
    Grant grant = OwnGrant.describeGrant(cluster, request);
    if (!OwnGrant.isFromLeader(cluster, request)
        || Leadership.hasResigned(cluster)
        || (promotion != null && promotion.withholdsGrant(cluster, peers))) {
      return 0;
    }
    // The leader is alive even if this cluster cannot grant yet, as in the wait after a boot.
    timer.restartLease(nowNanos);
    return ownGrant.tryGrant(transaction, grant, nowNanos)
        ? OwnGrant.getGrantedNanos(grant, confirmedAtNanos, nowNanos)
        : 0;
  }

  private void recordVotedEpoch(long votedEpoch, long nowNanos) {
    if (votedEpoch > highestVotedEpoch
        && (election == null || election.getProposedEpoch() < votedEpoch)) {
      timer.deferElection(nowNanos);
      election = null;
    }
    highestVotedEpoch = Math.max(highestVotedEpoch, votedEpoch);
  }

  private boolean mayVote(ClusterInfo cluster, FailoverMessage request, long nowNanos) {
    FailoverInfo failover = cluster.getFailover();
    String candidate = request.getCluster();
    if (request.getEpoch() < cluster.getEpoch()
        || request.getProposedEpoch() <= request.getEpoch()
        || Boots.isWaiting(cluster)) {
      return false;
    }
    if (request.getProposedEpoch() <= failover.getVotedEpoch()) {
      return request.getProposedEpoch() == failover.getVotedEpoch()
          && failover.getVotedFor().equals(candidate);
    }
    if (fence.mayReleaseLease(cluster, request, nowNanos)) {
      return true;
    }
    return failover.getGroupList().contains(candidate)
        && !ownGrant.isHeldByOther(cluster, candidate, nowNanos)
        && (timer.hasLeaseEnded(nowNanos)
            || request.getLeaseReleased()
            || candidate.equals(cluster.getLeader()));
  }

  private void castVote(
      Transaction transaction,
      FailoverMessage request,
      FailoverMessage.Builder response,
      long nowNanos) {
    ClusterInfo before = transaction.getCluster();
    if (!mayVote(before, request, nowNanos)) {
      return;
    }
    response.setGranted(true);
    timer.recordVote(nowNanos);
    if (Leadership.isLeader(before)) {
      ownGrant.releaseGrant(transaction, OwnGrant.describeGrant(before), nowNanos);
      if (leases.getTrustedUntilNanos(before) > nowNanos) {
        response.setCompletionId(fence.getUnchangedCompletionId(before));
      }
    }
    transaction.updateCluster(
        cluster ->
            cluster
                .getFailoverBuilder()
                .setVotedEpoch(request.getProposedEpoch())
                .setVotedFor(request.getCluster()));
    election = null;
    recordVotedEpoch(request.getProposedEpoch(), nowNanos);
  }

  private void advanceCandidacy(Transaction transaction, long nowNanos, BooleanSupplier isBehind) {
    ClusterInfo cluster = transaction.getCluster();
    if (promotion != null) {
      promotion.recheckSkippedIndices(transaction);
      switch (promotion.advance(transaction.getState(), peers, isBehind, nowNanos)) {
        case WAIT -> {}
        case REQUEST_VOTES -> advanceElection(transaction, nowNanos);
        case TAKE_OVER -> takeOver(transaction, nowNanos);
        case FINISH -> {
          promotionFailure = promotion.getFailure();
          promotion = null;
        }
      }
    } else if (timer.isTakeoverDue(cluster, highestVotedEpoch, nowNanos)) {
      takeOver(transaction, nowNanos);
    } else if (!Boots.isWaiting(cluster)
        && timer.isElectionDue(
            cluster,
            highestVotedEpoch,
            () -> election == null ? countSkippedRounds(isBehind, nowNanos) : 0,
            nowNanos)) {
      advanceElection(transaction, nowNanos);
    } else {
      election = null;
    }
  }

  /** A member that cannot write ranks behind one that merely lacks writes. */
  private int countSkippedRounds(BooleanSupplier isBehind, long nowNanos) {
    if (!ability.canWrite()) {
      return 2;
    }
    return ability.isBackingOff(nowNanos) || isBehind.getAsBoolean() ? 1 : 0;
  }

  /** Leads without a group, once no other leader can count on this cluster's grant. */
  private void takeOver(Transaction transaction, long nowNanos) {
    ClusterInfo cluster = transaction.getCluster();
    if (!ownGrant.isHeldByOther(cluster, cluster.getName(), nowNanos)) {
      transaction.updateCluster(updated -> updated.getFailoverBuilder().clearGroup());
      promote(
          transaction,
          Election.proposeEpoch(cluster, highestVotedEpoch),
          Leadership.Handover.NONE,
          nowNanos);
    }
  }

  private void advanceElection(Transaction transaction, long nowNanos) {
    if (election == null) {
      election = new Election(Election.proposeEpoch(transaction.getCluster(), highestVotedEpoch));
    }
    election.removeExpiredVotes(transaction.getCluster(), nowNanos);
    FailoverMessage leaderVote = election.getLeaderVote();
    if (leaderVote != null) {
      releasedGrant = OwnGrant.describeGrant(transaction.getCluster(), leaderVote);
      ownGrant.releaseGrant(transaction, releasedGrant, nowNanos);
    }
    ClusterInfo cluster = transaction.getCluster();
    ManualPromotion manual = promotion;
    boolean isElected =
        election.advance(
            cluster,
            peers,
            Leadership.isLeader(cluster) || timer.hasLeaseEnded(nowNanos),
            nowNanos,
            request ->
                (manual == null ? request : manual.describeProgress(request))
                    .setReleasedGrant(releasedGrant));
    if (isElected
        && !ownGrant.isHeldByOther(cluster, cluster.getName(), nowNanos)
        && (!Leadership.isLeader(cluster)
            || timer.hasLeaseEnded(nowNanos)
            || fence.tryStopWrites(transaction, nowNanos))) {
      promote(
          transaction,
          election.getProposedEpoch(),
          manual == null || leaderVote == null
              ? Leadership.Handover.NONE
              : manual.classifyHandover(transaction.getState(), leaderVote),
          nowNanos);
    }
  }

  private void promote(
      Transaction transaction, long proposedEpoch, Leadership.Handover handover, long nowNanos) {
    ownGrant.stopRenewals();
    fallbackRenewer.recordVictory(proposedEpoch, nowNanos);
    Leadership.promote(transaction, Election.drawEpoch(transaction, proposedEpoch), handover);
    restartTimers(nowNanos);
  }
}
