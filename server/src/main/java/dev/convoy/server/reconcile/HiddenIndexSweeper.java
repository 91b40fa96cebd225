package dev.convoy.server.reconcile;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.merge.HiddenIndexErasure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Runs a {@link HiddenIndexErasure} for each primary of a hidden index on this node. */
final class HiddenIndexSweeper {
  private final String nodeName;
  private final BlockingMergeHost host;
  private final Set<Long> hiddenUuids = ConcurrentHashMap.newKeySet();
  private final Map<Primary, HiddenIndexErasure> erasures = new HashMap<>();

  private record Primary(ShardId shardId, long term) {}

  HiddenIndexSweeper(String nodeName, NodeServices node) {
    this.nodeName = nodeName;
    this.host = new BlockingMergeHost(node);
  }

  /** Thread-safe. */
  void trackIndices(Collection<IndexInfo> changedIndices) {
    changedIndices.stream()
        .filter(index -> !ClusterState.isVisible(index))
        .forEach(index -> hiddenUuids.add(index.getUuid()));
  }

  void eraseDocuments() throws IOException {
    ClusterState state = host.getState();
    var primaries = new ArrayList<Primary>();
    for (long uuid : hiddenUuids) {
      state
          .shards()
          .subMap(new ShardId(uuid, 0), new ShardId(uuid, Integer.MAX_VALUE))
          .forEach(
              (shardId, shard) -> {
                if (shard.getPrimary().equals(nodeName) && Leadership.isLeader(state.cluster())) {
                  primaries.add(new Primary(shardId, shard.getTerm()));
                }
              });
    }
    erasures.keySet().retainAll(primaries);
    for (Primary primary : primaries) {
      HiddenIndexErasure erasure =
          erasures.computeIfAbsent(
              primary, _ -> new HiddenIndexErasure(host, primary.shardId, primary.term));
      host.runAttempt(() -> erasure.eraseDocuments(() -> {}));
    }
  }
}
