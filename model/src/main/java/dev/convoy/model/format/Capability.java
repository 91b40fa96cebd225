package dev.convoy.model.format;

import dev.convoy.model.proto.ClusterInfo;

/**
 * A format or rule that a node of an earlier release would misread or ignore. Test it once, where
 * the format is encoded or the request is admitted. Readers accept it at every level. One that no
 * other cluster can misread need only await its own nodes; see {@code Upgrades}.
 */
public enum Capability {
  /** Placements have a {@code created_version}, which their copies record in the log. */
  PLACEMENT_VERSIONS(FeatureLevel.CAPABILITIES),

  /** Detached indices and snapshot repositories in the cluster state, and restored indices. */
  RESTORES(FeatureLevel.CAPABILITIES),
  /** A leader retains the copies of deleted backing, merged and formerly local indices too. */
  RETAINED_TAILS(FeatureLevel.CAPABILITIES),

  /** A follower outside a group grants read leases of 8 s, and waits as long after a boot. */
  LONG_READ_LEASES(FeatureLevel.CAPABILITIES),

  /** Segments are in version 5 with value orders and impacts, and sealed ones in version 2. */
  SEARCH_INDEXES(FeatureLevel.CAPABILITIES),

  /** The store command {@code offer_sealing}. */
  SEALING_HANDOVERS(FeatureLevel.CAPABILITIES),
  /** The impairments THROTTLED, CPU_STEAL and SLOW_COMMITS. */
  SLOW_NODES(FeatureLevel.CAPABILITIES),

  /** The catalog lists the values that merges could not index, whose reads are incomplete. */
  UNINDEXED_VALUES(FeatureLevel.CORRECTIONS),

  /** A node's hits have the names of their matching queries. */
  NAMED_QUERIES(FeatureLevel.CAPABILITIES),

  /** A search names the shards of a set by their positions, and a set can fail as a whole. */
  SHARD_POSITIONS(FeatureLevel.CAPABILITIES),

  /** Placements have {@code automatic_replicas}. */
  AUTOMATIC_REPLICAS(FeatureLevel.CAPABILITIES),

  /** The action RELAY, which carries writes around a failed link. */
  WRITE_RELAYS(FeatureLevel.CAPABILITIES),

  /** An alias can have a write index, which makes its JSON an object. */
  WRITE_ALIASES(FeatureLevel.CAPABILITIES),

  /** The field types, settings and keys that templates and policies of Elasticsearch have. */
  EXPORTED_TEMPLATES(FeatureLevel.CAPABILITIES),

  /** Puts and deletes with the client's version, in requests, records and merges. */
  EXTERNAL_VERSIONS(FeatureLevel.CAPABILITIES),

  /** A backup that nobody searches may write segments that hold only the history. */
  OMITTED_COLUMNS(FeatureLevel.CAPABILITIES),

  /** Replication frames are packed, in a format with one symbol per variable. */
  PACKED_FRAMES(FeatureLevel.CAPABILITIES),

  /** Old generations are frozen, and then have no role, tail source or upstream of their own. */
  FROZEN_GENERATIONS(FeatureLevel.CAPABILITIES),

  /** A session whose copies are all frozen probes rarely, and its source waits for that. */
  DORMANT_SESSIONS(FeatureLevel.CAPABILITIES),

  /** A member of a failover group ends its wait after a boot once the others know of no rival. */
  SHORT_BOOT_WAIT(FeatureLevel.CAPABILITIES),

  /** Tail recovery raises the write index's {@code check_round} instead of rolling it over. */
  CHECK_ROUNDS(FeatureLevel.CAPABILITIES),

  /** A request carries the ids once that a node must check in several generations. */
  SHARED_ID_CHECKS(FeatureLevel.CAPABILITIES),

  /** Lifetimes have a replayed source. */
  LATE_TAILS(FeatureLevel.CAPABILITIES),

  /** A generation that has only inherited {@code stream_was_local} can be frozen. */
  FROZEN_JOINED_STREAMS(FeatureLevel.CORRECTIONS),

  /** Changes of settings and aliases carry their values, and wait for a skipped index. */
  CHANGE_VALUES(FeatureLevel.CORRECTIONS),

  /** A sealed record keeps its operation set if a join has refused one of those operations. */
  SEALED_OPERATION_SETS(FeatureLevel.CORRECTIONS),

  /** Another operation replaces a removal of snapshots that fails to delete its objects. */
  REPLACEABLE_REMOVALS(FeatureLevel.CORRECTIONS),

  /** A restored cluster takes the snapshots of its earlier UUIDs into its repository's catalog. */
  ADOPTED_SNAPSHOTS(FeatureLevel.CORRECTIONS),

  /** The primary of a plain index answers id checks, which the writes to a split name send. */
  PLAIN_ID_CHECKS(FeatureLevel.CORRECTIONS),

  /** The members of a group confirm each other's API keys, and a revocation waits for them. */
  KEY_LEASES(FeatureLevel.CORRECTIONS),

  /** A placement keeps a sampled committed end, below which an election quarantines the shard. */
  ACKNOWLEDGED_ENDS(FeatureLevel.CORRECTIONS),
  ;

  private final FeatureLevel level;

  Capability(FeatureLevel level) {
    this.level = level;
  }

  public FeatureLevel getLevel() {
    return level;
  }

  /** Returns whether every node of every cluster connected to {@code cluster} supports this. */
  public boolean isActive(ClusterInfo cluster) {
    return level.isActive(cluster);
  }
}
