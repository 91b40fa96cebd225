package dev.convoy.system.history;

/** The guarantees that {@link HistoryChecker} verifies from what clients sent and received. */
public enum Promise {
  /** An acknowledged event is in the final history, with the id and position it was given. */
  ACKNOWLEDGED_WRITES_SURVIVE,
  /** No event is stored twice, however often the cluster or a client with its own id retried. */
  NO_DUPLICATES,
  /** Every stored event was sent, unchanged, to that stream and was not refused with a 4xx. */
  NO_PHANTOM_WRITES,
  /** Every read shows, of each shard, a gap-free and duplicate-free prefix of the final history. */
  READS_ARE_PREFIXES,
  /** A read with {@code max_staleness} holds every write acknowledged before that bound. */
  MAX_STALENESS_HOLDS,
  /**
   * A read holds every write that is older than its reported staleness, unless a failover left it
   * incomplete.
   */
  REPORTED_STALENESS_HOLDS,
  /** A read with {@code min_checkpoint} holds the write that returned the token. */
  READ_YOUR_WRITES,
  /** Every stream has a write index, and its backing indices are in the leader's order. */
  STREAMS_MATCH_LEADER,
  /** In the end every copy in every region has the same documents, ids and sequence numbers. */
  COPIES_ARE_IDENTICAL,
  /** No region acknowledges a write while another one leads. */
  SINGLE_WRITABLE_REGION,
  /** Of the conditional writes against one version at most one succeeds, and it stays. */
  NO_LOST_UPDATES,
  /** A realtime get, a 404, a 409 and a read with {@code max_staleness=0} are not out of date. */
  DOCUMENT_READS_ARE_CURRENT,
  /** A document ends as its last write or delete left it. */
  LAST_WRITE_SURVIVES,
  /** The pages of a scroll or point in time hold each event of its snapshot once, and no other. */
  PAGES_MATCH_SNAPSHOT
}
