package dev.convoy.server.read.local;

import dev.convoy.index.search.common.WireLists;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Sha256;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.server.rest.IndexLookup;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The shards of one stream's rolled-over generations. Searches name them by their positions in this
 * list, as a {@link ShardSet}. Thread-safe.
 */
public final class ShardList {
  private static final int MAX_SUBLIST_COUNT = 16;

  /** A hash of the shard ids, so that all nodes name an equal list alike. */
  public final long id;

  /** Newest first, and never empty. */
  public final List<ShardTarget> targets;

  /** Empty in a list that another node has sent. */
  public final List<Holder> holders;

  /** What this node last found out about its copies of the shards. */
  volatile @Nullable IdleShards localShards;

  private final Map<BitSet, ShardList> sublists = new ConcurrentHashMap<>(1);
  private volatile @Nullable Map<ShardId, Integer> positionsByShard;

  /** The copies that one node has in one role. {@code positions} must not be modified. */
  public record Holder(String node, boolean isLearner, boolean isSearchReplica, BitSet positions) {}

  public ShardList(List<ShardId> shardIds, List<Holder> holders) {
    this.holders = holders;
    targets = shardIds.stream().map(ShardTarget::ofAnyCopy).toList();
    var output = new ByteWriter(16 * shardIds.size());
    writeShardIds(output);
    id = ByteBuffer.wrap(Sha256.computeHash(output.toByteArray())).getLong();
  }

  public static ShardList readShardIds(ByteReader input) {
    return new ShardList(WireLists.readList(input, ByteReader::readShardId), List.of());
  }

  public void writeShardIds(ByteWriter output) {
    WireLists.writeList(output, targets, (target, _) -> output.writeShardId(target.shardId()));
  }

  /** Keeps what this node knows of its copies, if {@code previous} has the same shards. */
  public void inheritLocalShards(ShardList previous) {
    if (previous.id == id) {
      localShards = previous.localShards;
    }
  }

  public ShardSet selectAll() {
    var positions = new BitSet(targets.size());
    positions.set(0, targets.size());
    return new ShardSet(this, positions);
  }

  /** Returns the stream of the shards, or "" if {@code state} lacks the newest one. */
  public String findStream(ClusterState state) {
    IndexInfo index = IndexLookup.findIndex(state, targets.getFirst().shardId().indexUuid());
    return index == null ? "" : index.getStream();
  }

  /** Returns -1 if the list lacks the shard. */
  int findPosition(ShardId shardId) {
    Map<ShardId, Integer> positions = positionsByShard;
    if (positions == null) {
      positions = new HashMap<>();
      for (ShardTarget target : targets) {
        positions.put(target.shardId(), positions.size());
      }
      positionsByShard = positions;
    }
    return positions.getOrDefault(shardId, -1);
  }

  ShardList getSublist(BitSet positions) {
    if (sublists.size() > MAX_SUBLIST_COUNT) {
      sublists.clear();
    }
    return sublists.computeIfAbsent(
        positions,
        _ ->
            new ShardList(
                positions.stream().mapToObj(position -> targets.get(position).shardId()).toList(),
                List.of()));
  }
}
