package dev.convoy.server.store;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommitPin;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.metadata.MetadataService;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reconciles the store with the cluster state. A shard's primary repairs damaged objects and
 * deletes those that only a released pin kept. One node per cluster deletes the objects of deleted
 * shards.
 */
final class StoreMaintenance implements MetadataService.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMaintenance.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(10);

  /** Finds objects that an upload wrote after its shard had been deleted and swept. */
  private static final Duration SWEEP_INTERVAL = Duration.ofMinutes(10);

  private final String nodeName;
  private final StoreControl control;
  private final ObjectCommitStore store;
  private final ShardService shards;
  private final Set<ShardId> damagedShards = ConcurrentHashMap.newKeySet();
  private final Set<ShardId> shardsWithOldPins = ConcurrentHashMap.newKeySet();
  private final Map<ShardId, Future<?>> repairImports = new HashMap<>();
  private final Map<ShardId, Future<?>> repairFlushes = new HashMap<>();
  private final AtomicBoolean shardsRemoved = new AtomicBoolean();
  private long nextSweepNanos = System.nanoTime();

  StoreMaintenance(
      String nodeName, StoreControl control, ObjectCommitStore store, ShardService shards) {
    this.nodeName = nodeName;
    this.control = control;
    this.store = store;
    this.shards = shards;
  }

  @Override
  public void onStateChanged(ClusterState state, MetadataDelta delta) {
    delta.getShardsList().forEach(this::trackPlacement);
    if (delta.getRemovedShardsCount() > 0) {
      shardsRemoved.set(true);
    }
  }

  void runUntilInterrupted() {
    control.getState().shards().values().forEach(this::trackPlacement);
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        try {
          repairDamagedShards();
          sweepDeletedShards();
          collectUnpinnedCommits();
        } catch (IOException | RuntimeException e) {
          LOG.warn("Object store maintenance failed and will be retried: {}", e.toString());
          Thread.sleep(FAILURE_BACKOFF);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void trackPlacement(ShardPlacement placement) {
    if (isLocalPrimary(placement) && placement.getDamagedObjectsCount() > 0) {
      damagedShards.add(ShardId.fromKey(placement.getKey()));
    }
    if (isLocalPrimary(placement) && !listOldPins(placement).isEmpty()) {
      shardsWithOldPins.add(ShardId.fromKey(placement.getKey()));
    }
  }

  private void repairDamagedShards() {
    removeFinishedRepairs();
    for (ShardId shardId : List.copyOf(damagedShards)) {
      damagedShards.remove(shardId);
      ShardPlacement placement = StoreControl.getPlacement(control.getState(), shardId);
      trackPlacement(placement);
      if (damagedShards.contains(shardId)
          && !repairImports.containsKey(shardId)
          && !repairFlushes.containsKey(shardId)) {
        startRepair(shardId, placement);
      }
    }
  }

  /** After a failed repair the damage stays reported, so another one starts. */
  private void startRepair(ShardId shardId, ShardPlacement placement) {
    LocalCopy copy = shards.findCopy(shardId);
    if (store.isDownloading(shardId) && placement.hasUpstream()) {
      // This primary is itself waiting for the imported commit, so only the leader has the files.
      String leader = placement.getUpstream().getCluster();
      repairImports.put(
          shardId,
          store.importCommit(
              shardId, placement.getTerm(), leader, StoredCommit.getDefaultInstance()));
    } else if (copy != null && copy.isActivePrimary()) {
      // A flush also uploads, and keeps a new primary from storing an older commit.
      repairFlushes.put(shardId, copy.flush());
    }
  }

  private void removeFinishedRepairs() {
    repairImports.forEach(
        (shardId, repair) -> {
          if (!store.isDownloading(shardId)) {
            repair.cancel(false);
          }
        });
    repairImports.values().removeIf(Future::isDone);
    repairFlushes.values().removeIf(Future::isDone);
  }

  private void collectUnpinnedCommits() throws IOException, InterruptedException {
    for (ShardId shardId : List.copyOf(shardsWithOldPins)) {
      List<CommitPin> pins = listOldPins(StoreControl.getPlacement(control.getState(), shardId));
      if (pins.isEmpty()) {
        store.getCollector().collectShard(shardId);
        shardsWithOldPins.remove(shardId);
        trackPlacement(StoreControl.getPlacement(control.getState(), shardId));
      } else if (pins.stream()
          .anyMatch(pin -> pin.getExpiresMillis() < System.currentTimeMillis())) {
        store.getCollector().removeExpiredPins(shardId);
      }
    }
  }

  private void sweepDeletedShards() throws IOException, InterruptedException {
    if (shardsRemoved.getAndSet(false)) {
      nextSweepNanos = System.nanoTime();
    }
    if (System.nanoTime() - nextSweepNanos >= 0 && isFirstLiveDataNode()) {
      store.getCollector().collectDeletedShards();
      nextSweepNanos = System.nanoTime() + SWEEP_INTERVAL.toNanos();
    }
  }

  private boolean isFirstLiveDataNode() {
    return control.getState().nodes().values().stream()
        .filter(node -> node.getAlive() && node.getHoldsData())
        .map(NodeInfo::getName)
        .limit(1)
        .anyMatch(nodeName::equals);
  }

  private boolean isLocalPrimary(ShardPlacement placement) {
    return placement.getPrimary().equals(nodeName);
  }

  private static List<CommitPin> listOldPins(ShardPlacement placement) {
    return placement.getCommitPinsList().stream()
        .filter(pin -> !pin.getCommit().equals(placement.getCommit()))
        .toList();
  }
}
