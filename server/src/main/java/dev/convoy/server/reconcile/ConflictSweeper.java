package dev.convoy.server.reconcile;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.merge.Conflict;
import dev.convoy.protocol.merge.ConflictErasure;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs a {@link ConflictErasure} for each shard of the conflict stream that this node leads. */
final class ConflictSweeper {
  private final String nodeName;
  private final NodeServices node;
  private final BlockingMergeHost host;
  private final Map<ShardId, Sweep> sweeps = new HashMap<>();

  /** {@code erasure} has the entries of a log that ends at {@code end}. */
  private record Sweep(long term, long end, ConflictErasure erasure) {}

  ConflictSweeper(String nodeName, NodeServices node) {
    this.nodeName = nodeName;
    this.node = node;
    this.host = new BlockingMergeHost(node);
  }

  void eraseEntries() throws IOException {
    ClusterState state = host.getState();
    List<ShardPlacement> shards =
        Leadership.isLeader(state.cluster())
            ? ConflictStream.listShards(state).stream()
                .filter(shard -> shard.getPrimary().equals(nodeName))
                .toList()
            : List.of();
    sweeps
        .keySet()
        .retainAll(shards.stream().map(shard -> ShardId.fromKey(shard.getKey())).toList());
    for (ShardPlacement shard : shards) {
      sweepShard(ShardId.fromKey(shard.getKey()), shard.getTerm());
    }
  }

  private void sweepShard(ShardId shardId, long term) throws IOException {
    ShardContents contents = host.openPrimary(shardId, term);
    long end = contents.getLineage().getEnd();
    IndexInfo generation = requireNonNull(host.getState().indices().get(shardId.indexUuid()));
    Sweep sweep = sweeps.get(shardId);
    if (sweep == null || sweep.term != term || sweep.end != end) {
      sweep =
          new Sweep(
              term,
              end,
              new ConflictErasure(host, generation, ConflictStream.readEntries(contents, end)));
      sweeps.put(shardId, sweep);
    }
    List<Conflict> erased = host.computeResult(sweep.erasure::findErasedEntries);
    node.conflicts()
        .deleteEntries(requireNonNull(host.getState().indices().get(shardId.indexUuid())), erased);
  }
}
