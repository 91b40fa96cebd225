package dev.convoy.server.metadata.raft;

import dev.convoy.model.proto.RaftIdentity;
import dev.convoy.model.proto.RaftRevival;
import dev.convoy.protocol.controller.raft.RaftIdentities;
import dev.convoy.protocol.controller.raft.RaftIdentities.Relation;
import dev.convoy.protocol.controller.raft.VoteGuard;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import java.io.IOException;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies {@link RaftIdentities} to the files of one boot: it begins and joins revivals, and finds
 * out that the files were abandoned. Thread-safe.
 */
final class RaftPeerGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftPeerGuard.class);

  private final RaftDirectory directory;
  private final VoteGuard voteGuard;

  /** Applies if this controller wins the election of its term. It is on the disk too. */
  private @Nullable RaftRevival proposedRevival;

  /** The highest term in which this controller has sent a message as the leader. */
  private volatile long lastLedTerm;

  /** The highest term in which this controller has taken a message from another leader. */
  private volatile long lastFollowedTerm;

  private volatile boolean isAbandoned;

  RaftPeerGuard(RaftDirectory directory, VoteGuard voteGuard) {
    this.directory = directory;
    this.voteGuard = voteGuard;
  }

  RaftIdentity getIdentity() {
    return directory.getIdentity();
  }

  synchronized void loadProposedRevival() throws IOException {
    proposedRevival = directory.readProposedRevival();
  }

  /** Returns whether a Raft leader has shown that the local files must be replaced. */
  boolean isAbandoned() {
    return isAbandoned;
  }

  /** Does not block. {@code peer} is null for an earlier release, which is never refused. */
  Relation findRelation(@Nullable RaftIdentity peer, LogEntryId lastEntry) {
    return peer == null
        ? Relation.SAME
        : RaftIdentities.findRelation(getIdentity(), lastEntry, peer);
  }

  /** As {@link #findRelation}, after joining the peer's revival if the local log allows it. */
  Relation admitPeer(@Nullable RaftIdentity peer, boolean isLeader, LogEntryId lastEntry)
      throws IOException {
    if (peer == null || findRelation(peer, lastEntry) == Relation.SAME) {
      return Relation.SAME;
    }
    synchronized (this) {
      Relation relation = findRelation(peer, lastEntry);
      if (relation == Relation.LOCAL_OUTDATED) {
        joinRevival(peer.getRevival());
        return Relation.SAME;
      }
      isAbandoned |= isLeader && relation == Relation.LOCAL_ABANDONED;
      return relation;
    }
  }

  /**
   * As {@link #admitPeer}, for a candidate in {@code term}. An empty log holds nothing of the
   * revival that it has joined, and leaves it for a later candidate that an operator has trusted.
   * It stays for any other, because a leader's first entries may be on their way.
   */
  synchronized Relation admitCandidate(@Nullable RaftIdentity peer, long term, LogEntryId lastEntry)
      throws IOException {
    RaftRevival joined = getIdentity().getRevival();
    if (peer != null && lastEntry.index() < 0) {
      boolean isTrusted = peer.getReliesOnTrust() && term > joined.getTerm();
      if (isTrusted && findRelation(peer, lastEntry) == Relation.PEER_OUTDATED) {
        joinRevival(peer.getRevival());
      } else if (!peer.getReliesOnTrust()
          && RaftIdentities.haveDiverged(joined, peer.getRevival())) {
        return Relation.LOCAL_ABANDONED;
      }
    }
    return admitPeer(peer, false, lastEntry);
  }

  /** See {@link RaftIdentities#isSuperseded}. */
  synchronized void abandonRevivalIfSuperseded(
      LogEntryId lastChange, RaftRevival leaderRevival, long leaderTerm) {
    isAbandoned |=
        RaftIdentities.isSuperseded(
            getIdentity().getRevival(), lastChange, leaderRevival, leaderTerm);
  }

  /**
   * Records that this controller's election in {@code term} may rest on an operator's word. A vote
   * that arrives after the election was won has not contributed to it. The greatest {@code
   * baseEntry} of the votes applies.
   */
  synchronized void recordTrustedVote(long term, LogEntryId baseEntry) throws IOException {
    if (term > Math.max(lastLedTerm, lastFollowedTerm)
        && (proposedRevival == null
            || proposedRevival.getTerm() < term
            || (proposedRevival.getTerm() == term
                && baseEntry.index() > proposedRevival.getBaseIndex()))) {
      RaftRevival revival =
          RaftIdentities.createRevival(
              getIdentity().getRevival(), new SecureRandom().nextLong(), term, baseEntry);
      directory.writeProposedRevival(revival);
      proposedRevival = revival;
    }
  }

  /** Call it before each message that this controller sends as the leader of {@code term}. */
  void beginRevivalIfProposed(long term) throws IOException {
    if (term <= lastLedTerm) {
      return;
    }
    synchronized (this) {
      beginRevivalIfElected(term);
      lastLedTerm = Math.max(lastLedTerm, term);
    }
  }

  /**
   * Call it before each request for a vote. An entry of the proposal's term shows that this
   * controller won that election, although a crash or a failed write may have followed.
   */
  synchronized void beginRevivalIfElected(long lastEntryTerm) throws IOException {
    RaftRevival revival = proposedRevival;
    if (revival != null && revival.getTerm() == lastEntryTerm) {
      if (revival.getNumber() > getIdentity().getRevival().getNumber()) {
        directory.writeRevival(revival);
        LOGGER.warn("reviving the metadata from Raft entry {}", revival.getBaseIndex());
      }
      discardProposedRevival();
    }
  }

  /** Call it before Ratis gets a message from the leader of {@code term}. */
  void recordLeaderTerm(long term) throws IOException {
    if (term <= lastFollowedTerm) {
      return;
    }
    synchronized (this) {
      if (proposedRevival != null && proposedRevival.getTerm() <= term) {
        discardProposedRevival();
      }
      lastFollowedTerm = Math.max(lastFollowedTerm, term);
    }
  }

  private void joinRevival(RaftRevival revival) throws IOException {
    directory.writeRevival(revival);
    voteGuard.discardPeerLogs(new LogEntryId(revival.getBaseTerm(), revival.getBaseIndex()));
  }

  private void discardProposedRevival() throws IOException {
    directory.deleteProposedRevival();
    proposedRevival = null;
  }
}
