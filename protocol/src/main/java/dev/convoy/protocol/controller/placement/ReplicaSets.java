package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes of each placement group's replica sets. Set {@code n} of a group is wherever
 * shard {@code n} of the group's newest write index is, so nothing but the placement is stored, and
 * a set follows every repair and election.
 */
public final class ReplicaSets {
  /** Each move spreads the generations of the set's streams over more nodes. */
  private static final long MIN_MOVE_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(50);

  /** A handover delays every bulk once, and the measurements of both nodes change with it. */
  static final long MIN_HANDOVER_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /** A cache, which is validated on each use because a transaction can be undone. */
  private final Map<Id, Long> newestIndexUuids = new HashMap<>();

  private final Map<Id, Long> nextMoveMillis = new HashMap<>();
  private final Map<Id, Long> nextHandoverMillis = new HashMap<>();

  /**
   * Names the write shards that belong on the same nodes.
   *
   * @param name the stream or index if it is in no group, and otherwise empty
   */
  record Id(int group, String name, int number) {
    static Id of(IndexInfo index, int number) {
      return of(index.getPlacementGroup(), index, number);
    }

    static Id of(int group, IndexInfo index, int number) {
      return new Id(group, group == 0 ? ClusterState.getAccessName(index) : "", number);
    }
  }

  /** Returns the shards of the streams' write indices. */
  static Map<Id, List<ShardPlacement>> listShardsBySet(Transaction transaction) {
    Map<Id, List<ShardPlacement>> shardsBySet = new LinkedHashMap<>();
    for (IndexInfo index : Streams.listWriteIndices(transaction.getState())) {
      for (ShardPlacement shard : transaction.listShards(index)) {
        shardsBySet
            .computeIfAbsent(Id.of(index, shard.getKey().getShard()), _ -> new ArrayList<>())
            .add(shard);
      }
    }
    return shardsBySet;
  }

  /** Returns null if {@code set} has no write shard, or is in no group. */
  @Nullable ShardPlacement findNewestShard(ClusterState state, Id set) {
    IndexInfo index = findNewestIndex(state, set);
    return index == null ? null : state.shards().get(new ShardId(index.getUuid(), set.number()));
  }

  /** Like {@link #findNewestShard}, but a set that its group needs again returns to its nodes. */
  @Nullable ShardPlacement findLastShard(ClusterState state, Id set) {
    ShardPlacement newest = findNewestShard(state, set);
    return newest != null
        ? newest
        : state.shards().get(new ShardId(newestIndexUuids.getOrDefault(set, 0L), set.number()));
  }

  void recordNewestShard(IndexInfo index, int number) {
    if (index.getPlacementGroup() != 0) {
      newestIndexUuids.put(Id.of(index, number), index.getUuid());
    }
  }

  /** Returns whether bulks contact a further primary for {@code writeIndex} until it rolls over. */
  public boolean isApartFromGroup(Transaction transaction, IndexInfo writeIndex) {
    ClusterState state = transaction.getState();
    IndexInfo newest = findNewestIndex(state, Id.of(writeIndex, 0));
    if (newest != null
        && IndexSettings.hasAutomaticShardCount(newest)
        && IndexSettings.hasAutomaticShardCount(writeIndex)
        && newest.getShardCount() != writeIndex.getShardCount()) {
      return true;
    }
    for (ShardPlacement shard : transaction.listShards(writeIndex)) {
      ShardPlacement model = findNewestShard(state, Id.of(writeIndex, shard.getKey().getShard()));
      if (model != null
          && !shard.getVotersList().contains(model.getPrimary())
          && transaction.getTopology().isStable(shard)
          && transaction.getTopology().isStable(model)) {
        return true;
      }
    }
    return false;
  }

  boolean mayMove(Id set, long runningMillis) {
    return runningMillis >= nextMoveMillis.getOrDefault(set, Long.MIN_VALUE);
  }

  void recordMove(Id set, long runningMillis) {
    nextMoveMillis.values().removeIf(millis -> millis <= runningMillis);
    nextMoveMillis.put(set, runningMillis + MIN_MOVE_INTERVAL_MILLIS);
  }

  /** Returns false if the primary of {@code set} has recently moved to a stronger node. */
  boolean tryRecordHandover(Id set, long runningMillis) {
    nextHandoverMillis.values().removeIf(millis -> millis <= runningMillis);
    return nextHandoverMillis.putIfAbsent(set, runningMillis + MIN_HANDOVER_INTERVAL_MILLIS)
        == null;
  }

  private @Nullable IndexInfo findNewestIndex(ClusterState state, Id set) {
    if (set.group() == 0) {
      return null;
    }
    IndexInfo cached = state.indices().get(newestIndexUuids.getOrDefault(set, 0L));
    if (cached != null && Streams.isWriteIndex(state, cached)) {
      return cached;
    }
    Optional<IndexInfo> newest =
        Streams.listWriteIndices(state).stream()
            .filter(
                index ->
                    index.getPlacementGroup() == set.group()
                        && index.getShardCount() > set.number())
            .max(Comparator.comparing(IndexInfo::getOrigin, CatalogMarks.ORIGIN_ORDER));
    newest.ifPresent(index -> recordNewestShard(index, set.number()));
    return newest.orElse(null);
  }
}
