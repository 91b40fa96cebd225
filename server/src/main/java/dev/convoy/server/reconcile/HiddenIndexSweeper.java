package dev.convoy.server.reconcile;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.merge.HiddenIndexErasure;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Runs a {@link HiddenIndexErasure} for each primary of a hidden index on this node. */
final class HiddenIndexSweeper {
  private final BlockingMergeHost host;
  private final Set<Long> hiddenUuids = ConcurrentHashMap.newKeySet();
  private final Map<Primary, HiddenIndexErasure> erasures = new HashMap<>();

  private record Primary(ShardId shardId, long term) {}

  HiddenIndexSweeper(NodeServices node) {
    this.host = new BlockingMergeHost(node);
  }

  /** Thread-safe. */
  void trackChanges(MetadataDelta delta) {
    delta.getRemovedIndicesList().forEach(hiddenUuids::remove);
    for (IndexInfo index : delta.getIndicesList()) {
      if (index.getMergedInto() != 0) {
        hiddenUuids.add(index.getUuid());
      } else {
        hiddenUuids.remove(index.getUuid());
      }
    }
  }

  List<ShardPlacement> listShards(ClusterState state) {
    return hiddenUuids.stream()
        .flatMap(
            uuid ->
                state
                    .shards()
                    .subMap(new ShardId(uuid, 0), new ShardId(uuid, Integer.MAX_VALUE))
                    .values()
                    .stream())
        .toList();
  }

  /** Returns a status that has only its {@code swept_target_start}. */
  CopyStatus sweepShard(ShardId shardId, long term) throws IOException {
    var primary = new Primary(shardId, term);
    erasures.keySet().removeIf(other -> other.shardId.equals(shardId) && other.term != term);
    HiddenIndexErasure erasure =
        erasures.computeIfAbsent(primary, _ -> new HiddenIndexErasure(host, shardId, term));
    host.runAttempt(() -> erasure.eraseDocuments(() -> {}));
    return CopyStatus.newBuilder().setSweptTargetStart(erasure.getSweptTargetStart()).build();
  }

  void retainShards(Set<ShardId> shardIds) {
    erasures.keySet().removeIf(primary -> !shardIds.contains(primary.shardId));
  }
}
