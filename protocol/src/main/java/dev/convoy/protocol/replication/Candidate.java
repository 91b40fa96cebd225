package dev.convoy.protocol.replication;

import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.replication.log.AcknowledgedEnds;
import dev.convoy.protocol.replication.log.Election;
import dev.convoy.protocol.replication.log.LogSummary;
import dev.convoy.protocol.replication.log.Quorum;
import dev.convoy.protocol.replication.message.ReplicationEvent;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The placement's primary while it collects votes. A voter's subscription is its vote. */
final class Candidate implements CopyRole {
  private final NodeContext node;
  private final ShardCopy copy;

  /** No earlier term has written in an incarnation above this one. */
  private final long initialIncarnation;

  private final RecordCollector collector;
  private @Nullable String nominee;
  private boolean reportDue;
  private boolean blockedByLoss;
  private boolean blockedByCompactedCopy;
  private boolean blockedByAcknowledgedEnd;
  private @Nullable ShardReport incarnationRequest;
  private boolean restoreAttempted;
  private @Nullable StoredCommit damagedCommit;
  private boolean discardsCommit;

  Candidate(NodeContext node, ShardCopy copy) {
    this.node = node;
    this.copy = copy;
    this.initialIncarnation = node.state.cluster().getIncarnation();
    this.collector = new RecordCollector(node, copy, this);
  }

  @Override
  public Kind getKind() {
    return Kind.CANDIDATE;
  }

  /** Returns whether the last count found that no voter is known to hold all committed records. */
  boolean isBlockedByLoss() {
    return blockedByLoss || blockedByCompactedCopy || blockedByAcknowledgedEnd;
  }

  /** Returns whether the requested incarnation has begun, or a repair may be able to continue. */
  boolean isRecountDue() {
    return collector.isThrottled()
        || (incarnationRequest != null
            && (incarnationRequest.hasEndIncarnation() ? isLossRecorded() : hasNewIncarnation()));
  }

  /** Returns whether this copy has won. Otherwise nominates a better voter, if there is one. */
  boolean countVotes() {
    incarnationRequest = null;
    ShardPlacement placement = copy.getPlacement();
    NavigableMap<String, LogSummary> votes = collectOtherVotes();
    if (node.damagedShards.isSettingAside(copy.shardId)) {
      nominate(votes.isEmpty() ? null : votes.firstKey());
      return false;
    }
    if (copy.intake.isRebuilding()) {
      return false;
    }
    votes.put(node.nodeName, copy.summarizeLog());
    // A majority of the voters that a repair has kept need not include the most recent log.
    if (placement.getAcceptsDataLoss()
        && !Quorum.isUnanimous(placement, voter -> votes.containsKey(voter) || !isAlive(voter))) {
      return false;
    }
    Election.Outcome outcome =
        isNewShard()
            ? new Election.Winner(node.nodeName)
            : Election.countVotes(
                placement,
                votes,
                voter -> !node.state.nodes().containsKey(voter),
                CopyFailurePolicy.mayElectDespiteLoss(placement, copy.getIndex())
                    || copy.freeze.isSafeFollowerLog());
    if (outcome == Election.NoWinner.POSSIBLE_LOSS && !blockedByLoss) {
      copy.emitEvent(
          ReplicationEvent.Type.QUARANTINE,
          "no voter is known to hold every committed operation; votes: " + votes);
    }
    blockedByLoss = outcome == Election.NoWinner.POSSIBLE_LOSS;
    String winner = outcome instanceof Election.Winner(String voter) ? voter : null;
    if (!node.nodeName.equals(winner)) {
      nominate(winner);
      return false;
    }
    // A download is faster than fetching the same records, so it gets the first attempt.
    if (shouldCollectRecords(votes)
        && (restoreAttempted || copy.log.getEnd() >= placement.getCommit().getEnd())
        && !collector.collectRecords(!Election.hasReliableMajority(placement, votes))) {
      return false;
    }
    if (copy.log.getEnd() < placement.getCommit().getEnd()) {
      restoreOrDiscardCommit();
      return false;
    }
    if (mayHaveReturnedFromSnapshots(votes) && !collector.collectAvailableRecords()) {
      return false;
    }
    if (quarantineIfCompactedCopyIsAhead() || quarantineIfBelowAcknowledgedEnd(votes)) {
      return false;
    }
    // The recorded log has lost nothing, and its term reuses no sequence number.
    if (!isNewShard() && !copy.freeze.hasFrozenLog()) {
      requestIncarnationIfNeeded(votes);
      if (incarnationRequest != null) {
        return false;
      }
      copy.emitEvent(ReplicationEvent.Type.ELECTION, "won with the votes " + votes);
    }
    return true;
  }

  @Override
  public void collectReports(boolean repeat, List<ShardReport> reports) {
    if (!repeat && !reportDue) {
      return;
    }
    reportDue = false;
    if (nominee != null) {
      reports.add(copy.createReport().setNominatePrimary(nominee).build());
    }
    if (incarnationRequest != null) {
      reports.add(incarnationRequest);
    }
    if (discardsCommit) {
      reports.add(copy.createReport().setCommit(StoredCommit.getDefaultInstance()).build());
    }
  }

  /**
   * Returns whether an operator has accepted the loss of the stored commit, or it was imported from
   * another region. A leader's own writes are in no other store.
   */
  boolean mayDiscardDamagedCommit() {
    ShardPlacement placement = copy.getPlacement();
    if (placement.getAcceptsDataLoss() || copy.getIndex().hasFollow()) {
      return true;
    }
    return placement.getTailSourcesCount() > 0
        && HighWaterMarks.fromCommit(placement.getCommit()).getEnds().keySet().stream()
            .noneMatch(branch -> branch.epoch() == node.state.cluster().getEpoch());
  }

  /** A download has just found objects missing or corrupt, and this log has all that is intact. */
  void recordDamagedCommit(StoredCommit commit) {
    damagedCommit = commit;
  }

  /**
   * Returns whether the best log may lack committed records that a copy without a vote holds. A
   * missed boot does not prove that: a crash between a registration and the write of the boot
   * record leaves the same evidence as an old disk. It says nothing about a copy that has since
   * caught up with a primary or won an election, and so no longer abstains.
   */
  private boolean shouldCollectRecords(NavigableMap<String, LogSummary> votes) {
    ShardPlacement placement = copy.getPlacement();
    if (placement.getAcceptsDataLoss()) {
      return CopyFailurePolicy.shouldCollectRecords(copy, node.state.cluster());
    }
    return node.hasMissedBoot
        && copy.summarizeLog().abstaining()
        && !isNewShard()
        && !copy.getIndex().hasFollow()
        && !Election.hasReliableMajority(placement, votes);
  }

  /**
   * Returns whether the voters may lack committed records although they look as after a crash. A
   * shard that follows, or has yet to recover its tails, gets such records from another cluster.
   */
  private boolean mayHaveReturnedFromSnapshots(NavigableMap<String, LogSummary> votes) {
    return copy.summarizeLog().abstaining()
        && !isNewShard()
        && !copy.getIndex().hasFollow()
        && copy.getPlacement().getTailSourcesCount() == 0
        && !copy.freeze.hasFrozenLog()
        && !shouldCollectRecords(votes)
        && !Election.hasReliableMajority(copy.getPlacement(), votes);
  }

  /**
   * No copy can upload a stored commit again that is beyond every log. It is discarded after any
   * failed download if the upstream has its operations, and otherwise only on proof of its damage:
   * an outage passes, and the placement's report of damage may have outlived its cause.
   */
  private void restoreOrDiscardCommit() {
    ShardPlacement placement = copy.getPlacement();
    if ((restoreAttempted && CopyFailurePolicy.hasUpstream(placement, copy.getIndex()))
        || (placement.getCommit().equals(damagedCommit)
            && mayDiscardDamagedCommit()
            && !quarantineIfCompactedCopyIsAhead())) {
      reportDue |= !discardsCommit;
      discardsCommit = true;
    } else {
      restoreAttempted = true;
      copy.intake.startRebuild(
          new RebuildRequest(placement.getTerm(), false, "", null, placement.getCommit()));
    }
  }

  /** Returns whether the election is refused, because its winner would reset such a copy. */
  private boolean quarantineIfCompactedCopyIsAhead() {
    Map<String, Long> ends = collector.findCompactedCopiesAhead();
    if (!ends.isEmpty() && !blockedByCompactedCopy) {
      copy.emitEvent(
          ReplicationEvent.Type.QUARANTINE,
          ("the best voter has committed end %d and end %d, and cannot fetch the operations of the"
                  + " compacted copies with the committed ends %s. To keep them, stop and remove"
                  + " the voters %s and repair with [accept_data_loss]. To discard them, stop and"
                  + " remove the nodes %s")
              .formatted(
                  copy.log.getCommittedEnd(),
                  copy.log.getEnd(),
                  ends,
                  copy.getPlacement().getVotersList(),
                  ends.keySet()));
    }
    blockedByCompactedCopy = !ends.isEmpty();
    return blockedByCompactedCopy;
  }

  /**
   * Returns whether the election is refused, because the controllers know of committed operations
   * beyond the best log. A crash cannot cause that, and a reliable majority holds all of them.
   */
  private boolean quarantineIfBelowAcknowledgedEnd(NavigableMap<String, LogSummary> votes) {
    long requiredEnd = AcknowledgedEnds.getRequiredEnd(node.state, copy.getPlacement());
    boolean isBelow =
        copy.log.getEnd() < requiredEnd
            && !Election.hasReliableMajority(copy.getPlacement(), votes);
    if (isBelow && !blockedByAcknowledgedEnd) {
      copy.emitEvent(
          ReplicationEvent.Type.QUARANTINE,
          ("%s %d, but the best voter has end %d, as after a restore of volume snapshots. To continue"
                  + " with what the other copies hold, repair with [accept_data_loss]; votes: %s")
              .formatted(
                  ReplicationEvent.ACKNOWLEDGED_END_PREFIX, requiredEnd, copy.log.getEnd(), votes));
    }
    blockedByAcknowledgedEnd = isBelow;
    return isBelow;
  }

  /**
   * Sequence numbers that are used again need new origins. Without a reliable majority they may be
   * those of lost writes. Without the former primary's log they may be those of its uncommitted
   * records, which a restore of the cluster can still commit.
   */
  private void requestIncarnationIfNeeded(NavigableMap<String, LogSummary> votes) {
    if (copy.getIndex().hasFollow() || isLossRecorded()) {
      return;
    }
    String formerPrimary = copy.findPrimaryOfLastTerm();
    LogSummary formerLog = votes.get(formerPrimary);
    if (!Election.hasReliableMajority(copy.getPlacement(), votes)) {
      incarnationRequest = copy.createReport().setEndIncarnation(initialIncarnation).build();
      reportDue = true;
    } else if (!hasNewIncarnation()
        && (formerLog == null
            || formerLog.abstaining()
            || LogSummary.BY_RECENCY.compare(formerLog, copy.summarizeLog()) > 0)) {
      incarnationRequest =
          copy.createReport().setObservedIncarnation(initialIncarnation + 1).build();
      // In a handover the missing vote is about to arrive, so the request waits for the next
      // repetition.
      reportDue |= formerLog != null || !isAlive(formerPrimary);
    }
  }

  /**
   * While a local restore fills a shard, every log is a prefix of the commit that the winner needs.
   */
  private boolean isNewShard() {
    StoredCommit commit = copy.getPlacement().getCommit();
    boolean isBeingFilled =
        ClusterState.isDeleted(copy.getIndex())
            && commit.getEnd() > 0
            && commit.getManifestKey().isEmpty();
    return isBeingFilled || Election.isNewShard(copy.getPlacement(), copy.getIndex());
  }

  private boolean isAlive(String nodeName) {
    NodeInfo info = node.state.nodes().get(nodeName);
    return info != null && info.getAlive();
  }

  /** Unlike any other new incarnation, one that records a loss also requests the members' tails. */
  private boolean isLossRecorded() {
    return MemberReports.isLossRecordedAfter(node.state.cluster(), initialIncarnation);
  }

  private boolean hasNewIncarnation() {
    return node.state.cluster().getIncarnation() > initialIncarnation;
  }

  private void nominate(@Nullable String voter) {
    if (voter != null && !voter.equals(nominee)) {
      reportDue = true;
      copy.emitEvent(ReplicationEvent.Type.NOMINATION, "node [" + voter + "] has a better log");
    }
    nominee = voter;
  }

  private NavigableMap<String, LogSummary> collectOtherVotes() {
    NavigableMap<String, LogSummary> votes = new TreeMap<>();
    for (Feed feed : copy.feeds) {
      if (feed.isVoterOf(copy.getPlacement().getTerm())
          && Quorum.isVoter(copy.getPlacement(), feed.getSubscriber())) {
        votes.put(feed.getSubscriber(), feed.subscriberLog);
      }
    }
    return votes;
  }
}
