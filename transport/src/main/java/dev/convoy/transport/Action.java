package dev.convoy.transport;

/** The kinds of message between nodes. The wire format uses {@link #getCode}. */
public enum Action {
  RAFT(1, Purpose.METADATA, false),
  CONTROLLER_HEARTBEAT(2, Purpose.METADATA, false),
  CONTROLLER_COMMAND(3, Purpose.METADATA, false),
  METADATA_FETCH(4, Purpose.METADATA, false),
  CATALOG_FETCH(5, Purpose.METADATA, true),
  FAILOVER(6, Purpose.METADATA, true),
  STORE_COMMAND(40, Purpose.METADATA, true),
  SHARD_SURVEY(7, Purpose.METADATA, false),

  REPLICATE(10, Purpose.REPLICATION, false),
  FOLLOW(11, Purpose.FOLLOWING, true),
  REPLICATE_PACKED(83, Purpose.REPLICATION, false),
  FOLLOW_PACKED(84, Purpose.FOLLOWING, true),
  /** Only earlier releases send these two. The answer is {@link #PAUSE_PACKING}. */
  RETIRED_REPLICATE_PACKED(80, Purpose.REPLICATION, false),
  RETIRED_FOLLOW_PACKED(81, Purpose.FOLLOWING, true),
  PAUSE_PACKING(82, Purpose.ADMINISTRATION, true),
  SHARD_WRITE(12, Purpose.FORWARDING, false),
  RELAY(58, Purpose.FORWARDING, false),
  LEADER_WRITE(65, Purpose.FORWARDING, true),
  /** Has another connection than the write that it renews, so that it waits behind none. */
  LEASE_RENEWAL(66, Purpose.ADMINISTRATION, true),
  SHARD_ADMIN(13, Purpose.ADMINISTRATION, false),
  TAIL_FETCH(17, Purpose.FOLLOWING, true),
  FORK_FETCH(18, Purpose.FOLLOWING, true),
  REPAIR_FETCH(96, Purpose.ADMINISTRATION, false),

  RECORD_LOOKUP(45, Purpose.FORWARDING, false),

  SEARCH(20, Purpose.SEARCH, false),
  GET(21, Purpose.SEARCH, false),
  PIN_SNAPSHOTS(22, Purpose.SEARCH, false),
  RELEASE_SNAPSHOTS(23, Purpose.SEARCH, false),
  SCROLL_POSITION(24, Purpose.SEARCH, false),
  SEARCH_SAMPLES(25, Purpose.SEARCH, false),
  CANCEL_READ(70, Purpose.SEARCH, false),
  READ_PROGRESS(71, Purpose.SEARCH, false),
  PINNED_MAPPINGS(26, Purpose.SEARCH, false),

  NODE_OVERVIEW(50, Purpose.ADMINISTRATION, false),
  REGION_OVERVIEW(51, Purpose.ADMINISTRATION, true),
  FOLLOWER_LAG(52, Purpose.ADMINISTRATION, true),
  NODE_TASKS(53, Purpose.ADMINISTRATION, false),
  IMPAIRMENT_SURVEY(56, Purpose.ADMINISTRATION, false),
  LINK_PROBE(57, Purpose.ADMINISTRATION, true),
  NODE_STATISTICS(30, Purpose.ADMINISTRATION, false),
  CLOCK_READ(55, Purpose.METADATA, true);

  /** What bytes are counted under. Actions of one purpose share a connection per node pair. */
  public enum Purpose {
    METADATA,
    REPLICATION,
    FOLLOWING,
    FORWARDING,
    SEARCH,
    ADMINISTRATION
  }

  private final int code;
  private final Purpose purpose;
  private final boolean crossCluster;

  Action(int code, Purpose purpose, boolean crossCluster) {
    this.code = code;
    this.purpose = purpose;
    this.crossCluster = crossCluster;
  }

  public int getCode() {
    return code;
  }

  public Purpose getPurpose() {
    return purpose;
  }

  /** Returns whether a node of another cluster may send this action. */
  public boolean isCrossCluster() {
    return crossCluster;
  }

  /** Returns whether the handler compresses its response, once for all nodes that ask for it. */
  boolean hasCompressedResponse() {
    return this == METADATA_FETCH || this == CATALOG_FETCH;
  }

  /**
   * Returns whether the response is bulk data that the requester would ask for again after a
   * timeout. The timeout then waits while the connection is busy receiving responses.
   */
  boolean isTransfer() {
    return switch (this) {
      case METADATA_FETCH, CATALOG_FETCH, TAIL_FETCH, FORK_FETCH, REPAIR_FETCH, RECORD_LOOKUP ->
          true;
      default -> false;
    };
  }

  /** Returns whether this action's handler enforces a limited follow scope, and so accepts one. */
  public boolean enforcesFollowScope() {
    return switch (this) {
      case CATALOG_FETCH, FAILOVER, STORE_COMMAND, FOLLOW, FORK_FETCH -> true;
      default -> false;
    };
  }
}
