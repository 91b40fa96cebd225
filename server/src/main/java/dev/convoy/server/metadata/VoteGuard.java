package dev.convoy.server.metadata;

import dev.convoy.model.proto.ControllerStatus;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Keeps a controller that booted from an old or empty disk from electing a leader that lacks
 * committed entries. A boot cannot tell whether its disk is current, so every boot first polls
 * enough other controllers to meet every majority that it may have been part of. It then supports
 * only candidates, itself included, whose log reaches the best one that it saw.
 */
final class VoteGuard {
  private final int requiredPeerCount;
  private final Set<String> polledPeers = new HashSet<>();
  private TermIndex minLastEntry = TermIndex.INITIAL_VALUE;
  private long highestTerm;

  /** With {@code trustLocalLog} an operator vouches for the disk, and nothing is checked. */
  VoteGuard(int controllerCount, boolean trustLocalLog) {
    int majority = controllerCount / 2 + 1;
    requiredPeerCount =
        trustLocalLog ? 0 : Math.min(controllerCount - 1, controllerCount - majority + 1);
  }

  static TermIndex getLastEntry(ControllerStatus status) {
    return TermIndex.valueOf(status.getLastLogTerm(), status.getLastLogIndex());
  }

  /** Call after discarding a corrupt log, so that controllers cannot found a new, empty cluster. */
  synchronized void requireExistingLog() {
    minLastEntry = TermIndex.valueOf(1, 0);
  }

  synchronized boolean isPollComplete() {
    return polledPeers.size() >= requiredPeerCount;
  }

  synchronized boolean isTermCurrent(long term) {
    return isPollComplete() && term >= highestTerm;
  }

  /** A disk that forgot a newer term would let a deposed leader commit again. */
  void checkLeader(long term) throws IOException {
    if (!isTermCurrent(term)) {
      throw new RaftRpc.RpcFailure("the other controllers have not confirmed term " + term);
    }
  }

  synchronized void recordPeer(String name, ControllerStatus status) {
    if (!isPollComplete() && polledPeers.add(name)) {
      minLastEntry = Collections.max(List.of(minLastEntry, getLastEntry(status)));
      highestTerm = Math.max(highestTerm, status.getRaftTerm());
    }
  }

  synchronized void checkCandidate(RequestVoteRequestProto request) throws IOException {
    if (!isPollComplete()) {
      throw new RaftRpc.RpcFailure(
          "abstaining until %d other controllers have answered; so far %s"
              .formatted(requiredPeerCount, polledPeers));
    }
    TermIndex lastEntry =
        TermIndex.valueOf(
            request.getCandidateLastEntry().getTerm(), request.getCandidateLastEntry().getIndex());
    // A lost disk may also have held a vote in any term up to highestTerm.
    if (lastEntry.compareTo(minLastEntry) < 0
        || (!request.getPreVote() && request.getCandidateTerm() <= highestTerm)) {
      throw new RaftRpc.RpcFailure(
          "abstaining: a candidate needs entry %s and a term above %d but has %s and %d"
              .formatted(minLastEntry, highestTerm, lastEntry, request.getCandidateTerm()));
    }
  }
}
