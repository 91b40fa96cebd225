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
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shards of one stream's rolled-over generations that a search routes, sends and checks as one
 * unit. Any copy may answer for them, from any checkpoint. Thread-safe.
 */
public final class ShardSet {
  /** A hash of the shard ids, so that all coordinators name an equal set alike. */
  public final long id;

  /** Newest first, and never empty. */
  public final List<ShardTarget> targets;

  /** The nodes with a copy of every shard, learners excepted. Only a coordinator knows them. */
  public final Set<String> holders;

  /** Whether no other node has a copy of any shard. */
  public final boolean isUniform;

  /** What this node last found out about its copies of the shards. */
  volatile @Nullable IdleShards localShards;

  public ShardSet(List<ShardId> shardIds, Set<String> holders, boolean isUniform) {
    this.holders = Set.copyOf(holders);
    this.isUniform = isUniform;
    targets = shardIds.stream().map(ShardTarget::ofAnyCopy).toList();
    var output = new ByteWriter(16 * shardIds.size());
    writeShardIds(output);
    id = ByteBuffer.wrap(Sha256.computeHash(output.toByteArray())).getLong();
  }

  public static ShardSet readShardIds(ByteReader input) {
    return new ShardSet(WireLists.readList(input, ByteReader::readShardId), Set.of(), false);
  }

  /** Returns the stream of the shards, or "" if {@code state} lacks the newest one. */
  public String findStream(ClusterState state) {
    IndexInfo index = IndexLookup.findIndex(state, targets.getFirst().shardId().indexUuid());
    return index == null ? "" : index.getStream();
  }

  public void writeShardIds(ByteWriter output) {
    WireLists.writeList(output, targets, (target, _) -> output.writeShardId(target.shardId()));
  }
}
