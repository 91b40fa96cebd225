package dev.convoy.server.reconcile;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.catalog.ConflictStreamName;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.server.http.RestErrors;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the deletes of documents in the conflict entries and hidden indices that this node leads.
 * Those shards have no garbage before that, so an erasure report must await a sweep. The failure of
 * one shard does not stop the others.
 */
final class ErasureSweeps {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErasureSweeps.class);
  private static final long MIN_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();

  /** The pause is this multiple of the last sweep's duration. */
  private static final int PAUSE_FACTOR = 20;

  /** With the wait for the copy's applied end, this stays below the timeout of a report. */
  private static final long REPORT_TIMEOUT_MILLIS = 4_000;

  private static final CopyStatus PENDING =
      CopyStatus.newBuilder().setIsErasurePending(true).build();

  private final String nodeName;
  private final NodeServices node;
  private final ConflictSweeper conflicts;
  private final HiddenIndexSweeper hiddenIndices;

  /** Completes with the result for each shard of a sweep that has not started yet. */
  private final AtomicReference<CompletableFuture<Map<ShardId, CopyStatus>>> nextSweep =
      new AtomicReference<>(new CompletableFuture<>());

  private volatile @Nullable Thread thread;
  private volatile boolean isClosed;

  private interface ShardSweep {
    CopyStatus sweepShard(ShardId shardId, long term) throws IOException;
  }

  ErasureSweeps(String nodeName, NodeServices node) {
    this.nodeName = nodeName;
    this.node = node;
    conflicts = new ConflictSweeper(node);
    hiddenIndices = new HiddenIndexSweeper(node);
  }

  void trackChanges(MetadataDelta delta) {
    hiddenIndices.trackChanges(delta);
  }

  /** Runs on the calling thread until {@link #close}. */
  void runSweeps() {
    thread = Thread.currentThread();
    while (!isClosed) {
      long startNanos = System.nanoTime();
      CompletableFuture<Map<ShardId, CopyStatus>> sweep =
          nextSweep.getAndSet(new CompletableFuture<>());
      ClusterState state = node.metadata().getState();
      Map<ShardId, CopyStatus> results = new HashMap<>();
      sweepShards(state, ConflictStream.listShards(state), conflicts::sweepShard, results);
      sweepShards(state, hiddenIndices.listShards(state), hiddenIndices::sweepShard, results);
      conflicts.retainShards(results.keySet());
      hiddenIndices.retainShards(results.keySet());
      sweep.complete(results);
      // The steps of a sweep can consume the permit of a request that arrived meanwhile.
      if (nextSweep.get().getNumberOfDependents() == 0) {
        long pauseNanos = PAUSE_FACTOR * (System.nanoTime() - startNanos);
        LockSupport.parkNanos(Math.clamp(pauseNanos, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS));
      }
    }
  }

  /** See {@link Reconciler#sweepShard}. */
  CompletableFuture<CopyStatus> requestSweep(ShardId shardId) {
    ClusterState state = node.metadata().getState();
    IndexInfo index = state.findIndex(shardId.indexUuid());
    if (index == null
        || (index.getMergedInto() == 0 && !index.getStream().equals(ConflictStreamName.NAME))
        || !isLedHere(
            state, state.shards().getOrDefault(shardId, ShardPlacement.getDefaultInstance()))) {
      return CompletableFuture.completedFuture(CopyStatus.getDefaultInstance());
    }
    CompletableFuture<CopyStatus> result =
        nextSweep.get().thenApply(results -> results.getOrDefault(shardId, PENDING));
    LockSupport.unpark(thread);
    return result.completeOnTimeout(PENDING, REPORT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  void close() {
    isClosed = true;
  }

  private void sweepShards(
      ClusterState state,
      List<ShardPlacement> shards,
      ShardSweep sweep,
      Map<ShardId, CopyStatus> results) {
    for (ShardPlacement shard : shards) {
      if (!isLedHere(state, shard)) {
        continue;
      }
      ShardId shardId = ShardId.fromKey(shard.getKey());
      try {
        results.put(shardId, sweep.sweepShard(shardId, shard.getTerm()));
      } catch (IOException | RuntimeException | InternalError failure) {
        // A read of a damaged mapped file throws an InternalError.
        LOGGER.debug("the erasure in shard {} failed and is retried", shardId, failure);
        results.put(
            shardId,
            PENDING.toBuilder()
                .setCompactionObstacle(RestErrors.translate(failure).getReason())
                .build());
      }
    }
  }

  private boolean isLedHere(ClusterState state, ShardPlacement shard) {
    return Leadership.isLeader(state.cluster()) && shard.getPrimary().equals(nodeName);
  }
}
