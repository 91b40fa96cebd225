package dev.convoy.simulation;

import java.util.function.Supplier;

/** The properties that every run must have. */
enum Invariant {
  /** An acknowledged write is on the disks of a majority. Checked until the first fault. */
  MAJORITY_DURABLE,
  /** A primary holds every write acknowledged in its epoch, and in the end so does every copy. */
  ACKNOWLEDGED_WRITES_SURVIVE,
  /**
   * A copy applies each record exactly once, directly after the one that its primary logged before.
   */
  GAP_FREE_PREFIX,
  /** Within an epoch, no two records are committed at one position of a shard. */
  SINGLE_COMMITTED_HISTORY,
  /** A stream always has a write index, and its order of indices is one that the leader had. */
  STREAM_ORDER,
  /** A commit in an object store, and a copy built from it, equal a committed prefix. */
  BOOTSTRAP_EQUALS_SOURCE,
  /** A reader that claims freshness as of some time has every write acknowledged before it. */
  NO_SILENT_GAP,
  /** A primary that a majority confirms has every write acknowledged before it asked. */
  REALTIME_READ_IS_CURRENT,
  /**
   * A Raft leader has every entry that its cluster committed, whatever disks the controllers return
   * with.
   */
  COMMITTED_METADATA_SURVIVES,

  /**
   * A Raft leader records a boot after a majority of the controllers was down at once, unless a
   * leader outlived that.
   */
  BOOTS_ARE_DETECTED,

  /** An epoch has one leader, and acknowledges no write after a later epoch has. */
  SINGLE_WRITABLE_REGION,
  /**
   * Only a later change replaces an acknowledged change of the catalog. Outages alone never give a
   * group a leader that acknowledges without it.
   */
  ACKNOWLEDGED_CATALOG_CHANGES_STAY,
  /** A node that holds the catalog lease has every change that its cluster has acknowledged. */
  LEASED_CATALOG_IS_CURRENT,
  /** In the end, each id has the one document that its operations give in origin order. */
  DOCUMENTS_ARE_SEQUENTIAL,
  /** The leaders of two epochs never both commit a conditional write over one version. */
  CONDITIONS_HOLD,
  /** A leader commits a retried or replayed event at most once, and a refused one never. */
  EVENTS_ARE_STORED_ONCE,
  /** No write is logged and committed after its client got an answer, except in a former log. */
  ANSWERED_WRITES_ARE_FINAL,
  /** A merge appends no document that violates the leader's mapping. */
  DOCUMENTS_MATCH_MAPPING,
  /** The conflict stream has every value that was overwritten unseen, and none that was deleted. */
  CONFLICTS_ARE_RECORDED,
  /** Once faults stop, writes succeed, and all copies become equal and fresh. */
  LIVENESS,
  /** A placement's acknowledged end quarantines no shard unless its voters have lost writes. */
  NO_NEEDLESS_QUARANTINE,
  /** Retention deletes no index before its age in true time has reached the policy's. */
  NO_EARLY_DELETION,
  /**
   * Within the lease period, a leader keeps the data and history that an unreachable or paused
   * member may need or may have extended. Only fault scripts check it.
   */
  KEPT_FOR_SUCCESSORS,
  /**
   * Garbage collection deletes no object of a current or pinned commit, a snapshot or a restore.
   */
  REACHABLE_OBJECTS_STAY,
  /** A deletion's snapshot that reports success has every write that its epoch has committed. */
  SNAPSHOTS_ARE_COMPLETE,
  /** A restored index is read whole, keeps its documents and is merged with no other by name. */
  RESTORES_ARE_COMPLETE,
  /** The primary of a frozen index commits nothing beyond its recorded log. */
  FROZEN_LOGS_STAY,
  /** The catalog excludes a frozen generation from no search that one of its events matches. */
  FROZEN_RANGES_COVER_EVENTS,
  /**
   * A write goes to what its name was last made to mean, or gets a retryable status. A complete
   * read of that name has it.
   */
  NAMES_REACH_THEIR_WRITES,
  /** The protocol throws no exception, including those of its own assertions. */
  NO_EXCEPTION;

  void check(boolean condition, Supplier<String> description) {
    if (!condition) {
      throw new ViolationException(this, description.get());
    }
  }

  /** Ends a run. */
  static final class ViolationException extends RuntimeException {
    final Invariant invariant;

    private ViolationException(Invariant invariant, String description) {
      super(description);
      this.invariant = invariant;
    }
  }
}
