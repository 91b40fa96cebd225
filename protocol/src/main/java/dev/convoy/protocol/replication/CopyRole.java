package dev.convoy.protocol.replication;

import dev.convoy.model.proto.ShardReport;
import java.util.List;

/**
 * The part that a copy plays in its shard's current term. {@link Kind#canBecome} is the transition
 * table, and journal/replication-protocol.md has the diagram.
 *
 * <p>A rebuild is not a role: a follower's primary keeps serving its backups during one.
 */
sealed interface CopyRole permits CopyRole.Passive, Candidate, Primary, ResignedPrimary {
  Kind getKind();

  /** Adds what the controller has yet to record: when it is new, and again if {@code repeat}. */
  default void collectReports(boolean repeat, List<ShardReport> reports) {}

  enum Kind {
    /** Has not seen a placement yet. */
    UNASSIGNED,
    /** A voter or learner that is not the primary. */
    BACKUP,
    SEARCH_REPLICA,
    /** The placement's primary before it has won the election. */
    CANDIDATE,
    /** Has the best log, but inherited records are not committed until a majority joins. */
    ELECTED_PRIMARY,
    /** Has committed in its term. */
    ACTIVE_PRIMARY,
    /** Has given up its term and waits for the next one. */
    RESIGNED_PRIMARY,
    /** Was replaced, or is no longer placed on this node. */
    CLOSED;

    /** Within a term no transition leads back, so a copy is elected at most once per term. */
    boolean canBecome(Kind next, boolean isNewTerm) {
      if (this == CLOSED || next == CLOSED) {
        return this != CLOSED;
      }
      boolean isFirstRoleOfTerm = next == BACKUP || next == SEARCH_REPLICA || next == CANDIDATE;
      return switch (isNewTerm ? UNASSIGNED : this) {
        case UNASSIGNED -> isFirstRoleOfTerm;
        case BACKUP -> next == SEARCH_REPLICA;
        case SEARCH_REPLICA -> next == BACKUP;
        case CANDIDATE -> next == ELECTED_PRIMARY || next == RESIGNED_PRIMARY;
        case ELECTED_PRIMARY -> next == ACTIVE_PRIMARY || next == RESIGNED_PRIMARY;
        case ACTIVE_PRIMARY -> next == RESIGNED_PRIMARY;
        case RESIGNED_PRIMARY, CLOSED -> false;
      };
    }
  }

  /** The roles that have no state of their own. */
  enum Passive implements CopyRole {
    UNASSIGNED(Kind.UNASSIGNED),
    BACKUP(Kind.BACKUP),
    SEARCH_REPLICA(Kind.SEARCH_REPLICA),
    CLOSED(Kind.CLOSED);

    private final Kind kind;

    Passive(Kind kind) {
      this.kind = kind;
    }

    @Override
    public Kind getKind() {
      return kind;
    }
  }
}
