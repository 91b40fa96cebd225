package dev.convoy.simulation;

import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.RaftBootMessage;
import dev.convoy.model.proto.RaftIdentity;
import dev.convoy.model.proto.RaftMemberStatus;
import dev.convoy.model.proto.RaftStopRecord;
import dev.convoy.protocol.controller.raft.StopWitness;
import dev.convoy.protocol.controller.raft.VoteGuard;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.protocol.failover.NodeLeaseTracker;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One boot of a member of a {@link RaftGroup}: the host of a real {@link VoteGuard} and {@link
 * StopWitness}.
 */
final class RaftPeer {
  final String name;
  final VoteGuard guard;
  final NodeLeaseTracker tracker = new NodeLeaseTracker();

  /** The loops of the terms that this process has led. They end with it. */
  final List<EventLoop> leaderLoops = new ArrayList<>();

  long term;
  LogEntryId lastEntry;
  private final StopWitness witness = new StopWitness();
  private final long bootId;

  /** What a member has made durable. Its last entry stands for its log. */
  record Files(long term, LogEntryId lastEntry, @Nullable RaftStopRecord stop) {
    static final Files EMPTY = new Files(0, LogEntryId.NONE, null);
  }

  RaftPeer(String name, long bootId, Files files) {
    this.name = name;
    this.bootId = bootId;
    term = files.term;
    lastEntry = files.lastEntry;
    guard = new VoteGuard(name);
    String clusterUuid = lastEntry.equals(LogEntryId.NONE) ? "" : "uuid";
    guard.recordLocalLog(
        RaftIdentity.newBuilder().setClusterUuid(clusterUuid).build(),
        RaftGroup.MEMBERS,
        term,
        lastEntry,
        files.stop);
  }

  void pollPeer(RaftPeer peer) {
    guard.recordPeer(peer.name, peer.answerProbe(name, guard.createPollMessage(bootId)));
    // The operator follows the runbook. No checker excuses a lost entry.
    if (guard.isBlockedByEmptyDisks()) {
      guard.trustDisk();
    }
  }

  ControllerStatus.Builder createStatus() {
    return ControllerStatus.newBuilder()
        .setRaftTerm(term)
        .setLastLogTerm(lastEntry.term())
        .setLastLogIndex(lastEntry.index())
        .setBootWitnessed(tracker.hasWitnessedBoot());
  }

  boolean grantsVote(RaftPeer candidate, long candidateTerm) {
    return candidate.lastEntry.compareTo(lastEntry) >= 0
        && guard.maySupport(candidate.lastEntry, candidateTerm, false);
  }

  /**
   * Announces the stop to {@code informedPeers}, which is empty for a crash, and returns the disk.
   */
  Files recordStop(List<RaftPeer> informedPeers) {
    if (!guard.isLogCurrent(term, lastEntry)) {
      return new Files(term, lastEntry, null);
    }
    var announcement = RaftBootMessage.newBuilder().setStopId(bootId).build();
    informedPeers.forEach(peer -> peer.answerProbe(name, announcement));
    List<String> names = informedPeers.stream().map(peer -> peer.name).toList();
    return new Files(
        term,
        lastEntry,
        VoteGuard.createStopRecord(bootId, RaftGroup.MEMBERS, term, lastEntry, names));
  }

  private ControllerStatus answerProbe(String sender, RaftBootMessage message) {
    return createStatus()
        .setMember(
            RaftMemberStatus.newBuilder().setStopConfirmed(witness.recordMessage(sender, message)))
        .build();
  }
}
