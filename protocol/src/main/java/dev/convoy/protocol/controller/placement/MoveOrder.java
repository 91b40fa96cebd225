package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The order in which the shards of plain indices and rolled-over generations move. A stream's
 * generations are adjacent, so they move to the same node. The shards of one index, and streams
 * with similar names, are scattered, because they tend to be equally busy.
 */
final class MoveOrder {
  private MoveOrder() {}

  /**
   * One shard number of a plain index, or of the rolled-over generations of a stream. Not every
   * generation has a shard of that number.
   */
  record Group(int rank, boolean isStream, List<Long> indexUuids, int shard) {
    List<ShardId> listShardIds() {
      return indexUuids.stream().map(uuid -> new ShardId(uuid, shard)).toList();
    }
  }

  /** Returns the groups by rank. It visits no frozen index. */
  static List<Group> listGroups(ClusterState state) {
    List<Group> groups = new ArrayList<>();
    Map<String, Integer> maxShardCounts = new HashMap<>();
    for (IndexInfo outline : state.indexTable().getFrozenOutlines()) {
      maxShardCounts.merge(outline.getStream(), outline.getShardCount(), Math::max);
    }
    for (IndexInfo index : state.unfrozenIndices().values()) {
      if (!index.getStream().isEmpty()) {
        maxShardCounts.merge(index.getStream(), index.getShardCount(), Math::max);
      } else if (ClusterState.isVisible(index)) {
        addGroups(groups, index.getName(), false, List.of(index.getUuid()), index.getShardCount());
      }
    }
    for (StreamInfo stream : state.streams().values()) {
      addGroups(
          groups,
          stream.getName(),
          true,
          stream.getIndexUuidsList().subList(0, stream.getIndexUuidsCount() - 1),
          maxShardCounts.getOrDefault(stream.getName(), 0));
    }
    groups.sort(Comparator.comparingInt(Group::rank));
    return groups;
  }

  private static void addGroups(
      List<Group> groups, String name, boolean isStream, List<Long> indexUuids, int shardCount) {
    for (int shard = 0; shard < shardCount; shard++) {
      int rank = new SplittableRandom(((long) name.hashCode() << Integer.SIZE) + shard).nextInt();
      groups.add(new Group(rank, isStream, indexUuids, shard));
    }
  }
}
