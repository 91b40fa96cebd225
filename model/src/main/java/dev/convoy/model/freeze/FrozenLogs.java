package dev.convoy.model.freeze;

import com.google.protobuf.ByteString;
import dev.convoy.model.format.EntryInterner;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexInfoOrBuilder;
import dev.convoy.model.proto.LogEnd;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Reads and writes the record that makes a generation's logs immutable.
 *
 * <p>The leader first <em>closes</em> an index to writes. Its primaries then confirm where their
 * logs end, and the last confirmation makes the record <em>final</em>. Followers mirror only final
 * records, and their own primaries confirm them again. An index is <em>frozen</em> in a cluster
 * that has every confirmation.
 */
public final class FrozenLogs {
  private static final int BYTES_PER_SHARD = 2 * Long.BYTES;

  private FrozenLogs() {}

  /** Returns whether {@code index} takes no write. That includes every later stage. */
  public static boolean isClosed(IndexInfoOrBuilder index) {
    return !index.getFrozenLogs().isEmpty();
  }

  public static boolean isFinal(IndexInfoOrBuilder index) {
    return index.getFreezeId() != 0;
  }

  public static boolean isFrozen(IndexInfoOrBuilder index) {
    return isFinal(index) && index.getUnconfirmedShardsCount() == 0;
  }

  /** Returns whether this cluster's primary of {@code shard} has confirmed its recorded log. */
  public static boolean isConfirmed(IndexInfoOrBuilder index, int shard) {
    return isClosed(index) && !index.getUnconfirmedShardsList().contains(shard);
  }

  /** Returns whether the clusters of both entries hold the same operations, and take no more. */
  public static boolean haveSameLogs(IndexInfo first, IndexInfo second) {
    return isFrozen(first)
        && isFrozen(second)
        && first.getFrozenLogs().equals(second.getFrozenLogs());
  }

  /** Returns whether both entries are frozen, and copies of one version of a leader's entry. */
  public static boolean haveSameVersion(IndexInfo first, IndexInfo second) {
    return haveSameLogs(first, second) && first.getFreezeId() == second.getFreezeId();
  }

  /** {@code index} must be final, or {@code shard} confirmed. */
  public static LogEnd getLogEnd(IndexInfoOrBuilder index, int shard) {
    ByteBuffer logs =
        index.getFrozenLogs().asReadOnlyByteBuffer().position(shard * BYTES_PER_SHARD);
    return LogEnd.newBuilder().setEnd(logs.getLong()).setDigest(logs.getLong()).build();
  }

  public static IndexInfo.Builder closeIndex(IndexInfo.Builder index) {
    return clearConfirmations(
        index.setFrozenLogs(
            ByteString.copyFrom(new byte[index.getShardCount() * BYTES_PER_SHARD])));
  }

  public static IndexInfo.Builder confirmShard(IndexInfo.Builder index, int shard, LogEnd log) {
    byte[] logs = index.getFrozenLogs().toByteArray();
    ByteBuffer.wrap(logs)
        .position(shard * BYTES_PER_SHARD)
        .putLong(log.getEnd())
        .putLong(log.getDigest());
    List<Integer> unconfirmed =
        index.getUnconfirmedShardsList().stream().filter(other -> other != shard).toList();
    index.setFrozenLogs(ByteString.copyFrom(logs)).clearUnconfirmedShards();
    unconfirmed.forEach(index::addUnconfirmedShards);
    return index;
  }

  public static IndexInfo.Builder clearConfirmations(IndexInfo.Builder index) {
    index.clearUnconfirmedShards();
    IntStream.range(0, index.getShardCount()).forEach(index::addUnconfirmedShards);
    return index;
  }

  public static IndexInfo.Builder clearRecord(IndexInfo.Builder index) {
    return index
        .clearFrozenLogs()
        .clearUnconfirmedShards()
        .clearFreezeId()
        .clearHasCompleteRanges();
  }

  /**
   * Returns {@code index} in the role that its cluster has, if it is frozen, and otherwise as it
   * is.
   *
   * @param role the cluster's {@code frozen_follow}, which is empty on a leader
   */
  public static IndexInfo applyRole(IndexInfo index, FollowInfo role) {
    FollowInfo current = index.getFollow();
    if (!isFrozen(index)
        || (current.getListedEpoch() == role.getListedEpoch()
            && current.getRemoteCluster().equals(role.getRemoteCluster()))) {
      return index;
    }
    Map<String, String> overrides =
        index.hasFollow() ? current.getLocalSettingsMap() : index.getLocalSettingsMap();
    IndexInfo.Builder updated = index.toBuilder().clearFollow();
    if (overrides.isEmpty()) {
      return EntryInterner.buildWithoutEmptyMaps(
          role.getRemoteCluster().isEmpty() ? updated : updated.setFollow(role));
    }
    updated.clearLocalSettings();
    return (role.getRemoteCluster().isEmpty()
            ? updated.putAllLocalSettings(overrides)
            : updated.setFollow(role.toBuilder().putAllLocalSettings(overrides)))
        .build();
  }
}
