package dev.convoy.model;

/**
 * Identifies one shard's part of a client request, so that a coordinator's retry is stored once.
 * Unique among the records of one shard and epoch.
 *
 * @param sessionId the coordinating node's {@code NodeInfo.session_id}
 * @param number starts at a random value, and increases with every request of that session
 */
public record RequestId(long sessionId, long number) {
  /** For records that no coordinator retries. Sessions start at 1. */
  public static final RequestId INTERNAL = new RequestId(0, 0);
}
