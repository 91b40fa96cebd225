package dev.convoy.protocol.replication;

import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.RetentionLeases;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.StoredCommit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The primary's part in one term: the election, the global checkpoint and the reports. */
final class Primary {
  private final NodeContext node;
  private final ShardCopy copy;
  private final long term;
  private final LeaseKeeper leaseKeeper = new LeaseKeeper();
  private final ToLongFunction<String> durableEndOfVoter = this::findDurableEnd;
  private final Set<String> bootstrappedVoters = new HashSet<>();
  private Phase phase = Phase.CANDIDATE;
  private long termStart;
  private boolean termDurable;
  private long previousLogEnd;
  private @Nullable String nominee;
  private boolean reportDue;
  private boolean restoreAttempted;
  private boolean discardsCommit;
  private boolean pausedForHandover;

  private enum Phase {
    CANDIDATE,
    /** Has the best log, but inherited records are not committed until a majority joins. */
    ELECTED,
    ACTIVE,
    RESIGNED
  }

  Primary(NodeContext node, ShardCopy copy) {
    this.node = node;
    this.copy = copy;
    this.term = copy.getPlacement().getTerm();
  }

  boolean isElected() {
    return phase == Phase.ELECTED || phase == Phase.ACTIVE;
  }

  boolean isActive() {
    return phase == Phase.ACTIVE;
  }

  /** Returns whether all voters are subscribed, and no handover is pending. */
  boolean isIdle() {
    ShardPlacement placement = copy.getPlacement();
    String preferred = placement.getPreferredPrimary();
    return isActive()
        && !isHandingOver()
        && (preferred.isEmpty() || preferred.equals(node.nodeName))
        && placement.getOutgoingVotersCount() == 0
        && placement.getVotersList().contains(node.nodeName)
        && listVoterSessions().size() == placement.getVotersCount() - 1;
  }

  /** Returns the sessions that determine {@link #findConfirmedAtNanos}. */
  Set<SourceSession> listVoterSessions() {
    Set<SourceSession> sessions = new HashSet<>();
    for (String voter : copy.getPlacement().getVotersList()) {
      Feed feed = findFeed(voter);
      if (feed != null) {
        sessions.add(feed.session);
      }
    }
    return sessions;
  }

  void countVotes() {
    if (phase != Phase.CANDIDATE || copy.isRebuilding()) {
      return;
    }
    ShardPlacement placement = copy.getPlacement();
    // Nothing precedes the first term, and its primary has not restarted.
    String winner =
        term == 1
            ? node.nodeName
            : Election.findWinner(
                placement, collectVotes(), voter -> !node.state.nodes().containsKey(voter));
    if (!node.nodeName.equals(winner)) {
      nominate(winner);
    } else if (copy.log.getEnd() < placement.getCommit().getEnd()) {
      restoreOrDiscardCommit();
    } else {
      startTerm(copy.log.getHistory());
    }
  }

  void startTerm(TermHistory history) {
    phase = Phase.ELECTED;
    nominee = null;
    termStart = copy.log.getEnd();
    previousLogEnd = termStart;

    copy.log.reset(
        termStart,
        history.startTerm(term, termStart),
        () -> {
          termDurable = true;
          copy.stopAbstaining();
          updateCommittedEnd();
        });
  }

  /**
   * Returns whether {@code voter} should download the stored commit instead of replaying history.
   * Only an active primary uploads a lost commit again, so until then a voter gets one attempt.
   */
  boolean grantBootstrapAttempt(String voter) {
    return isActive()
        || !Quorum.isVoter(copy.getPlacement(), voter)
        || bootstrappedVoters.add(voter);
  }

  /** Gives up the term for good and asks the controller for a new one. */
  void resign() {
    phase = Phase.RESIGNED;
    nominate(node.nodeName);
  }

  /** Returns whether the log is frozen, so that a successor can draw level. */
  boolean isHandingOver() {
    return node.shuttingDown ? copy.getPlacement().getVotersCount() > 1 : pausedForHandover;
  }

  /** Passes the role to the preferred primary, or to any voter if this node is shutting down. */
  void advanceHandover(boolean maintenance) {
    String preferred = copy.getPlacement().getPreferredPrimary();
    if (maintenance && isActive()) {
      // An attempt that did not lead to a new term ends after one maintenance interval.
      nominee = null;
      pausedForHandover =
          !pausedForHandover
              && !preferred.equals(node.nodeName)
              && findDurableEnd(preferred) >= previousLogEnd;
    }
    if (!isActive() || !isHandingOver() || nominee != null) {
      return;
    }
    List<String> candidates =
        new ArrayList<>(
            node.shuttingDown ? copy.getPlacement().getVotersList() : List.of(preferred));
    candidates.removeIf(
        voter -> voter.equals(node.nodeName) || findDurableEnd(voter) < copy.log.getEnd());
    if (!candidates.isEmpty()) {
      nominate(candidates.get(Math.floorMod(copy.shardId.indexUuid(), candidates.size())));
    }
  }

  void updateCommittedEnd() {
    if (!isElected()) {
      return;
    }
    long end = Quorum.findMajorityValue(copy.getPlacement(), durableEndOfVoter);
    // Below termStart a voter's last term is still an old one, and a later election could lose it.
    if (end >= termStart) {
      copy.commit(end);
      if (phase == Phase.ELECTED) {
        phase = Phase.ACTIVE;
        reportDue = true;
        copy.status.allowReadsFrom(termStart);
        copy.advance();
      }
    }
  }

  /** Returns a time before which no later term can have been won. */
  long findConfirmedAtNanos(long nowNanos) {
    return findMajoritySessionValue(nowNanos, SourceSession::getConfirmedAtNanos);
  }

  /** Returns the last number of {@link Confirmations} that a majority echoed in this term. */
  long findConfirmedNumber() {
    return findMajoritySessionValue(Long.MAX_VALUE, SourceSession::getConfirmedNumber);
  }

  void requestConfirmation(long number) {
    for (Feed feed : copy.feeds) {
      if (isOfThisTerm(feed)) {
        feed.session.requestConfirmation(number);
      }
    }
  }

  /** Adds what the controller has yet to record: when it is new, and again if {@code repeat}. */
  void collectReports(boolean repeat, List<ShardReport> reports) {
    if (!repeat && !reportDue) {
      return;
    }
    reportDue = false;
    if (nominee != null) {
      reports.add(createReport().setNominatePrimary(nominee).build());
    }
    // A diverged voter cannot join until it has rebuilt, and only an active primary uploads again.
    boolean blockedByDamage =
        repeat && phase == Phase.ELECTED && copy.getPlacement().getDamagedObjectsCount() > 0;
    if (blockedByDamage || (discardsCommit && phase == Phase.CANDIDATE)) {
      reports.add(createReport().setCommit(StoredCommit.getDefaultInstance()).build());
    }
    if (!isActive()) {
      return;
    }
    ShardPlacement placement = copy.getPlacement();
    if (placement.getOutgoingVotersCount() > 0) {
      reports.add(createReport().setVoterChangeCommitted(true).build());
    }
    for (String learner : placement.getLearnersList()) {
      // Under load a learner is never level, so it only has to reach the end of the last check.
      if (findDurableEnd(learner) >= previousLogEnd) {
        reports.add(createReport().setLearnerCaughtUp(learner).build());
      }
    }
    previousLogEnd = copy.log.getEnd();
    List<RetentionLease> leases = leaseKeeper.computeLeases(copy, node.host);
    if (!leases.equals(placement.getLeasesList())) {
      reports.add(
          createReport().setLeases(RetentionLeases.newBuilder().addAllLeases(leases)).build());
    }
  }

  /** Makes the next tick report, so that a follower that just arrived gets its lease promptly. */
  void requestReport() {
    reportDue = true;
  }

  /**
   * A stored commit beyond every log was imported and never installed, so no copy here can upload
   * it again. After a failed download it is discarded if another region has its operations.
   */
  private void restoreOrDiscardCommit() {
    ShardPlacement placement = copy.getPlacement();
    if (restoreAttempted && (copy.getIndex().hasFollow() || placement.getTailSourcesCount() > 0)) {
      reportDue |= !discardsCommit;
      discardsCommit = true;
    } else {
      restoreAttempted = true;
      copy.startRebuild(new RebuildRequest(term, false, "", null, placement.getCommit()));
    }
  }

  private void nominate(@Nullable String voter) {
    reportDue |= !Objects.equals(nominee, voter);
    nominee = voter;
  }

  private ShardReport.Builder createReport() {
    return ShardReport.newBuilder().setKey(copy.shardId.toKey()).setTerm(term);
  }

  private Map<String, LogSummary> collectVotes() {
    Map<String, LogSummary> votes = new TreeMap<>();
    for (Feed feed : copy.feeds) {
      String voter = feed.session.receiver.node();
      if (isOfThisTerm(feed) && Quorum.isVoter(copy.getPlacement(), voter)) {
        votes.put(voter, feed.subscriberLog);
      }
    }
    votes.put(node.nodeName, copy.summarizeLog());
    return votes;
  }

  private long findMajoritySessionValue(long ownValue, ToLongFunction<SourceSession> getValue) {
    return Quorum.findMajorityValue(
        copy.getPlacement(),
        voter -> {
          if (voter.equals(node.nodeName)) {
            return ownValue;
          }
          Feed feed = findFeed(voter);
          return feed == null ? CopyStatus.NEVER : getValue.applyAsLong(feed.session);
        });
  }

  private long findDurableEnd(String voter) {
    if (voter.equals(node.nodeName)) {
      return termDurable ? copy.log.getDurableEnd() : -1;
    }
    Feed feed = findFeed(voter);
    return feed == null ? -1 : feed.getAcknowledgedEnd();
  }

  private @Nullable Feed findFeed(String voter) {
    // The newest feed counts: one from the voter's previous address may not have timed out yet.
    for (int index = copy.feeds.size() - 1; index >= 0; index--) {
      Feed feed = copy.feeds.get(index);
      if (isOfThisTerm(feed) && feed.session.receiver.node().equals(voter)) {
        return feed;
      }
    }
    return null;
  }

  private boolean isOfThisTerm(Feed feed) {
    return feed.mode == Wire.Mode.VOTER && feed.term == term;
  }
}
