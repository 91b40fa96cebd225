package dev.convoy.protocol.controller.raft;

import dev.convoy.model.proto.RaftIdentity;
import dev.convoy.model.proto.RaftRevival;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import java.util.List;

/**
 * Decides whether two controllers' Raft logs belong to one history. Raft takes entries of equal
 * term and index for equal, which holds neither between clusters nor across a {@link RaftRevival}.
 */
public final class RaftIdentities {
  /** How a peer's log relates to the local one. Only {@link #SAME} may take part in Raft. */
  public enum Relation {
    SAME,
    OTHER_CLUSTER,
    /** The peer has missed a revival that the local log has passed. */
    PEER_OUTDATED,
    /** The local log is a prefix of the peer's history, and can take over its revival. */
    LOCAL_OUTDATED,
    /** The peer's history was revived without entries that the local log may hold. */
    LOCAL_ABANDONED
  }

  private RaftIdentities() {}

  public static Relation findRelation(RaftIdentity local, LogEntryId lastEntry, RaftIdentity peer) {
    if (!local.getClusterUuid().isEmpty()
        && !peer.getClusterUuid().isEmpty()
        && !local.getClusterUuid().equals(peer.getClusterUuid())) {
      return Relation.OTHER_CLUSTER;
    }
    RaftRevival revival = peer.getRevival();
    long missedCount = revival.getNumber() - local.getRevival().getNumber();
    if (missedCount == 0 && revival.getId() == local.getRevival().getId()) {
      return Relation.SAME;
    }
    boolean haveDiverged = haveDiverged(local.getRevival(), revival);
    if (missedCount < 0 && !haveDiverged) {
      return Relation.PEER_OUTDATED;
    }
    // The condition under which this controller could have voted in the revival's election.
    boolean wasElectable =
        missedCount == 1
            && !haveDiverged
            && lastEntry.compareTo(new LogEntryId(revival.getBaseTerm(), revival.getBaseIndex()))
                <= 0;
    return wasElectable || lastEntry.index() < 0
        ? Relation.LOCAL_OUTDATED
        : Relation.LOCAL_ABANDONED;
  }

  /** Returns whether neither revival precedes the other, as when a survivor had missed one. */
  public static boolean haveDiverged(RaftRevival first, RaftRevival second) {
    return !isInHistory(first, second) && !isInHistory(second, first);
  }

  /**
   * Returns whether the history before {@code revival} has elected a later leader, while the local
   * log has no change after the revival's base. No acknowledgement then depends on the local
   * revival.
   *
   * @param lastChange the local log's last entry, apart from uncommitted ones that only begin a
   *     term
   */
  public static boolean isSuperseded(
      RaftRevival revival, LogEntryId lastChange, RaftRevival leaderRevival, long leaderTerm) {
    return leaderRevival.getNumber() == revival.getNumber() - 1
        && leaderTerm > revival.getTerm()
        && lastChange.index() >= 0
        && lastChange.index() <= revival.getBaseIndex();
  }

  /**
   * Returns whether the local log has an entry of a later leader than that of the peer's {@code
   * revival}, while the peer's log has no change after the base. Its answer to a poll then counts
   * as a log that ends at the base.
   */
  public static boolean isPeerSuperseded(
      RaftRevival local, LogEntryId lastEntry, RaftRevival revival, LogEntryId peerEntry) {
    // The first entry after the base only begins a term.
    return !haveDiverged(local, revival)
        && isSuperseded(
            revival,
            new LogEntryId(peerEntry.term(), peerEntry.index() - 1),
            local,
            lastEntry.term());
  }

  private static boolean isInHistory(RaftRevival revival, RaftRevival latest) {
    return revival.getNumber() == 0
        || revival.getId() == latest.getId()
        || latest.getPreviousIdsList().contains(revival.getId());
  }

  /** Returns the successor of {@code previous} for a leader that won {@code term} with its log. */
  public static RaftRevival createRevival(
      RaftRevival previous, long id, long term, LogEntryId lastEntry) {
    return RaftRevival.newBuilder()
        .setNumber(previous.getNumber() + 1)
        .setId(id)
        .addAllPreviousIds(previous.getPreviousIdsList())
        .addAllPreviousIds(previous.getNumber() == 0 ? List.of() : List.of(previous.getId()))
        .setTerm(term)
        .setBaseTerm(lastEntry.term())
        .setBaseIndex(lastEntry.index())
        .build();
  }
}
