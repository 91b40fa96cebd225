package dev.convoy.protocol.replication.message;

import dev.convoy.model.ShardId;

/** A step of the protocol that an operator needs in order to reconstruct a shard's failover. */
public record ReplicationEvent(Type type, ShardId shardId, long term, String detail) {
  /** Begins the detail of a quarantine whose only evidence is the placement's acknowledged end. */
  public static final String ACKNOWLEDGED_END_PREFIX = "an earlier primary reported committed end";

  /** The lower-case name is the {@code type} tag of the metric that counts events. */
  public enum Type {
    /** This copy won the election of a term after the first. */
    ELECTION,
    /** This candidate passed the next term to a voter with a better log. */
    NOMINATION,
    RESIGNATION,
    /** An election was refused because it could lose committed operations. */
    QUARANTINE,
    /** Uncommitted records of an earlier term were discarded. */
    TRUNCATION,
    /** This voter's vote counts towards no majority until it has caught up. */
    ABSTENTION,
    REBUILD,
    REBUILD_FAILURE,
    DAMAGE,
    /** The replacement of a damaged copy has caught up. */
    REPAIR,
    /** A bug. The copy is treated as damaged. */
    INVARIANT_VIOLATION
  }
}
