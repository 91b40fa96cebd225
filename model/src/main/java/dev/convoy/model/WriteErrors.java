package dev.convoy.model;

import dev.convoy.model.proto.ClusterInfo;

/** The errors that several parts of the write path produce. */
public final class WriteErrors {
  /** A rolled-over generation does not hold the event of a create, and will never take it. */
  public static final WriteResult.Failure ROLLED_OVER =
      new WriteResult.Failure(
          new ConvoyException(ErrorCode.INDEX_ROLLED_OVER, "the backing index was rolled over"));

  private WriteErrors() {}

  public static ConvoyException createLeaseError(ClusterInfo cluster) {
    return new ConvoyException(
        ErrorCode.NO_WRITABLE_LEADER,
        "cluster [" + cluster.getName() + "] has lost its write lease");
  }

  /** Returns the 503 for a write that ended with {@code cause} and may have been logged before. */
  public static ConvoyException createUnknownOutcome(ConvoyException cause) {
    boolean isLeaderless =
        cause.hasCode(ErrorCode.NO_WRITABLE_LEADER) || cause.hasCode(ErrorCode.FOLLOWER_READ_ONLY);
    return new ConvoyException(
        isLeaderless ? ErrorCode.NO_WRITABLE_LEADER : ErrorCode.SHARD_UNAVAILABLE,
        cause.getReason() + "; the write is not acknowledged but may have been stored");
  }

  public static ConvoyException createExistenceConflict(String id, long version) {
    return new ConvoyException(
        ErrorCode.VERSION_CONFLICT,
        "["
            + id
            + "]: version conflict, document already exists (current version ["
            + version
            + "])");
  }

  /** {@code subject} is an id or the name of an index. */
  public static ConvoyException createOutstandingTailError(String subject) {
    return new ConvoyException(
        ErrorCode.TAIL_OUTSTANDING,
        "[%s]: the outcome depends on writes that a former leader has yet to hand over; see [GET /_failover]"
            .formatted(subject));
  }

  /** Returns the 503 for a write that would miss a document in {@code omittedIndex}. */
  public static ConvoyException createSplitNameError(String id, String omittedIndex) {
    return ConvoyException.shardUnavailable(
        "[%s]: a merge has split this name, and the document may be in [%s]; write to that index, or copy its documents and delete it"
            .formatted(id, omittedIndex));
  }

  public static boolean hasCode(WriteResult result, ErrorCode code) {
    return result instanceof WriteResult.Failure(ConvoyException error) && error.hasCode(code);
  }
}
