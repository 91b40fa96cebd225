package dev.convoy.server.store;

import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.store.MaintenancePlanner;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.client.MetadataService;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the work of a {@link MaintenancePlanner}, and probes a store that has not answered.
 */
final class StoreMaintenance implements MetadataService.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreMaintenance.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Finds objects that an upload wrote after its shard had been deleted and swept. */
  private static final Duration SWEEP_INTERVAL = Duration.ofMinutes(10);

  /** Reveals the restore of an older backup even if nothing was uploaded since. */
  private static final Duration POSITION_INTERVAL = Duration.ofMinutes(1);

  /** A new primary of written shards needs its first seconds of CPU time for their writes. */
  static final Duration TAKEOVER_DELAY = Duration.ofSeconds(10);

  private final StoreControl control;
  private final ObjectCommitStore store;
  private final MonitoredStore localStore;
  private final ShardService shards;
  private final MaintenancePlanner planner;
  private final BooleanSupplier ownsPrefix;
  private final CommitVerifier verifier;
  private final Set<ShardId> shardsToCollect = new LinkedHashSet<>();
  private final Map<ShardId, Future<?>> repairImports = new HashMap<>();
  private final Map<ShardId, Future<?>> repairFlushes = new HashMap<>();
  private final LongSupplier nanoClock;
  private final List<RetriedTask> tasks;
  private volatile long lastRemovalVersion;
  private volatile long verificationStartNanos;
  private long nextSweepNanos;
  private long nextRecheckNanos;
  private long nextPositionNanos;

  StoreMaintenance(
      String nodeName,
      StoreControl control,
      ObjectCommitStore store,
      MonitoredStore localStore,
      BooleanSupplier ownsPrefix,
      BootMarker bootMarker,
      LeaderMarker leaderMarker,
      ShardService shards,
      LongSupplier nanoClock) {
    this.control = control;
    this.store = store;
    this.localStore = localStore;
    this.shards = shards;
    this.nanoClock = nanoClock;
    this.ownsPrefix = ownsPrefix;
    planner = new MaintenancePlanner(nodeName);
    verifier =
        new CommitVerifier(control, store.getLocalRepository(), store.getDeferredCollections());
    nextSweepNanos = nanoClock.getAsLong();
    nextRecheckNanos = nextSweepNanos;
    verificationStartNanos = nextSweepNanos - TAKEOVER_DELAY.toNanos();
    nextPositionNanos = nextSweepNanos + POSITION_INTERVAL.toNanos();
    tasks =
        List.of(
            new RetriedTask(this::probeStore, Duration.ofSeconds(4)),
            new RetriedTask(this::checkEndedBoots, Duration.ofSeconds(4)),
            new RetriedTask(bootMarker::recordBoot, Duration.ofSeconds(4)),
            new RetriedTask(leaderMarker::updateRecord, Duration.ofSeconds(4)),
            new RetriedTask(this::repairDamagedShards, Duration.ofSeconds(10)),
            new RetriedTask(this::sweepDeletedShards, SWEEP_INTERVAL),
            new RetriedTask(store::runDueCollections, Duration.ofSeconds(30)),
            new RetriedTask(this::collectIdleShards, SWEEP_INTERVAL),
            new RetriedTask(() -> scanRestoredShards(nodeName), Duration.ofSeconds(30)),
            new RetriedTask(this::verifyCommits, Duration.ofSeconds(30)),
            new RetriedTask(this::storePositionIfDue, POSITION_INTERVAL));
  }

  @Override
  public synchronized void onStateChanged(ClusterState state, MetadataDelta delta) {
    planner.trackChanges(state, delta);
    if (MaintenancePlanner.mayReleaseDirectory(delta)) {
      lastRemovalVersion = state.version();
      store.setSweepPending(true);
      for (ShardKey key : delta.getRemovedShardsList()) {
        store.forgetAttempts(ShardId.fromKey(key));
        store.getDeferredCollections().removeShard(ShardId.fromKey(key));
      }
    }
    planner.takeInheritedShards().forEach(shardId -> collectInheritedShard(state, shardId));
    planner.takeRestoredShards().forEach(store::scheduleRestoreScan);
  }

  void runUntilInterrupted() {
    trackInitialState();
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        runDueTasks();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  void runDueTasks() throws InterruptedException {
    for (RetriedTask task : tasks) {
      task.runIfDue();
    }
  }

  private void collectInheritedShard(ClusterState state, ShardId shardId) {
    ShardPlacement placement = StoreControl.getPlacement(state, shardId);
    // The planner has every inherited shard with a stored commit verified.
    if (placement.getCommit().getManifestKey().isEmpty()) {
      store.scheduleCollection(shardId);
      return;
    }
    store.getDeferredCollections().addShard(shardId, placement.getTerm());
    IndexInfo index = state.indexTable().findOutline(shardId.indexUuid());
    long nowNanos = nanoClock.getAsLong();
    // A series of takeovers leaves the verification at least half of the time.
    if (index != null
        && !RunningTime.isRolledOver(index)
        && nowNanos - verificationStartNanos >= TAKEOVER_DELAY.toNanos()) {
      verificationStartNanos = nowNanos + TAKEOVER_DELAY.toNanos();
    }
  }

  /** The lock keeps a verification from preceding the deferral of the shard's collection. */
  private synchronized List<ShardId> takeUnverifiedShards() {
    return planner.takeUnverifiedShards();
  }

  private void probeStore() throws IOException {
    ClusterInfo cluster = control.getState().cluster();
    if (!cluster.getUuid().isEmpty()) {
      localStore.probeIfNeeded(ObjectKey.formatClusterDirectory(cluster) + "probe/");
    }
  }

  private void checkEndedBoots() throws IOException, InterruptedException {
    if (planner.isSweeper(control.getState())) {
      store.getPositionMarker().checkEndedBoots();
    }
  }

  private void storePositionIfDue() throws IOException, InterruptedException {
    if (nanoClock.getAsLong() - nextPositionNanos >= 0 && planner.isSweeper(control.getState())) {
      nextPositionNanos = nanoClock.getAsLong() + POSITION_INTERVAL.toNanos();
      store.getPositionMarker().storePosition();
    }
  }

  private synchronized void trackInitialState() {
    ClusterState state = control.getState();
    onStateChanged(
        state,
        MetadataDelta.newBuilder()
            .addAllShards(state.shards().values())
            .addAllDetachedIndices(state.detachedIndices().values())
            .build());
  }

  /** After a failed repair the damage stays reported, so another one starts. */
  private void repairDamagedShards() {
    repairImports.forEach(
        (shardId, repair) -> {
          if (!store.isDownloading(shardId)) {
            repair.cancel(false);
          }
        });
    repairImports.values().removeIf(Future::isDone);
    repairFlushes.values().removeIf(Future::isDone);
    for (ShardId shardId : planner.listDamagedShards()) {
      if (!repairImports.containsKey(shardId) && !repairFlushes.containsKey(shardId)) {
        startRepair(shardId);
      }
    }
  }

  private void startRepair(ShardId shardId) {
    ShardPlacement placement = StoreControl.getPlacement(control.getState(), shardId);
    ShardService.LocalCopy copy = shards.findCopy(shardId);
    switch (MaintenancePlanner.selectRepair(
        placement, store.isDownloading(shardId), copy != null && copy.isActivePrimary())) {
      case IMPORT ->
          repairImports.put(
              shardId,
              store.importCommit(
                  shardId,
                  placement.getTerm(),
                  placement.getUpstream().getCluster(),
                  StoredCommit.getDefaultInstance(),
                  HighWaterMarks.fromCommit(placement.getCommit())));
      case UPLOAD -> repairFlushes.put(shardId, Objects.requireNonNull(copy).flush());
      case NONE -> {}
    }
  }

  /** Until the claim is confirmed, another cluster may still delete objects under the prefix. */
  private void verifyCommits() throws IOException, InterruptedException {
    if (ownsPrefix.getAsBoolean() && nanoClock.getAsLong() - verificationStartNanos >= 0) {
      verifier.addShards(takeUnverifiedShards());
      verifier.verifyNextShards();
    }
  }

  /** Until the claim is confirmed, another cluster may still store objects under the prefix. */
  private void scanRestoredShards(String nodeName) throws IOException, InterruptedException {
    if (ownsPrefix.getAsBoolean()) {
      store.runDueRestoreScans(nodeName);
    }
  }

  private void collectIdleShards() throws IOException {
    shardsToCollect.addAll(planner.takeUnpinnedShards());
    if (nanoClock.getAsLong() - nextRecheckNanos >= 0) {
      nextRecheckNanos = nanoClock.getAsLong() + MaintenancePlanner.RECHECK_INTERVAL.toNanos();
      shardsToCollect.addAll(planner.selectShardsToRecheck(control.getState()));
    }
    for (ShardId shardId :
        shardsToCollect.stream().limit(CollectionQueue.MAX_SHARDS_PER_RUN).toList()) {
      shardsToCollect.remove(shardId);
      try {
        store.getCollector().collectShard(shardId);
      } catch (IOException failure) {
        // It goes to the end of the set, so that it does not block the other shards.
        shardsToCollect.add(shardId);
        throw failure;
      }
    }
  }

  private void sweepDeletedShards() throws IOException, InterruptedException {
    long removalVersion = lastRemovalVersion;
    List<ShardId> removedShards = planner.takeRemovedShards();
    long scheduledNanos = nextSweepNanos;
    // After a failure, or once this node is the sweeper again, a full listing finds what it missed.
    nextSweepNanos = nanoClock.getAsLong();
    if (!planner.isSweeper(control.getState())) {
      completeSweep(removalVersion);
      return;
    }
    store.getCollector().collectDeletedShards(removedShards);
    // The sooner a listing follows a boot, the fewer deleted indices can pass for forgotten ones.
    if (nextSweepNanos - scheduledNanos >= 0
        || control.getState().cluster().getHistory().hasUnsweptBootVersion()) {
      store.setSweepPending(true);
      store.getCollector().collectDeletedShards();
      nextSweepNanos = nanoClock.getAsLong() + SWEEP_INTERVAL.toNanos();
    } else {
      nextSweepNanos = scheduledNanos;
    }
    completeSweep(removalVersion);
  }

  private synchronized void completeSweep(long removalVersion) {
    store.setSweepPending(removalVersion != lastRemovalVersion);
  }

  @FunctionalInterface
  private interface BlockingTask {
    void run() throws IOException, InterruptedException;
  }

  /** A task whose delay doubles with each failure, independently of the other tasks. */
  private final class RetriedTask {
    private final BlockingTask task;
    private final long maxDelayNanos;
    private long delayNanos;
    private long dueAtNanos = nanoClock.getAsLong();

    RetriedTask(BlockingTask task, Duration maxDelay) {
      this.task = task;
      maxDelayNanos = maxDelay.toNanos();
    }

    void runIfDue() throws InterruptedException {
      if (nanoClock.getAsLong() - dueAtNanos < 0) {
        return;
      }
      try {
        task.run();
        delayNanos = 0;
      } catch (IOException | RuntimeException failure) {
        if (delayNanos == 0) {
          LOGGER.warn("object store maintenance failed and is retried: {}", failure.toString());
        }
        delayNanos = Math.clamp(2 * delayNanos, INTERVAL.toNanos(), maxDelayNanos);
      }
      dueAtNanos = nanoClock.getAsLong() + delayNanos;
    }
  }
}
