package dev.convoy.server.shard;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.LogReplay;
import dev.convoy.protocol.replication.log.LostLog;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.replication.log.SavedLog;
import dev.convoy.server.copy.Corruption;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves failed copies, with their records from the shared log, to the {@link DamageDirectory}. One
 * pass over the log serves all copies that wait. Confined to the protocol loop; the files are
 * changed on one thread, in the order of the calls.
 */
final class SetAsideQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(SetAsideQueue.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final ShardContext context;
  private final NodeLog log;
  private final DamageDirectory damage;
  private final Executor diskThread;
  private final List<Request> requests = new ArrayList<>();
  private final Map<ShardId, Integer> pendingDeletionCounts = new LinkedHashMap<>();
  private final BlockingQueue<ShardId> queuedDeletions = new LinkedBlockingQueue<>();
  private boolean isRunning;

  /** {@code copy} is null if the files could not be opened at boot. */
  private record Request(
      ShardId shardId,
      long copyId,
      long flushedEnd,
      @Nullable HostedCopy copy,
      Consumer<LostLog> callback) {}

  SetAsideQueue(ShardContext context, NodeLog log, Executor diskThread) {
    this.context = context;
    this.log = log;
    this.damage = context.directory.getDamageDirectory();
    this.diskThread = diskThread;
  }

  void setAside(ShardId shardId, long copyId, long flushedEnd, Consumer<LostLog> callback) {
    HostedCopy copy = context.copies.find(shardId);
    if (copy != null) {
      copy.withdraw();
    }
    requests.add(new Request(shardId, copyId, flushedEnd, copy, callback));
  }

  void deleteSetAside(ShardId shardId) {
    pendingDeletionCounts.merge(shardId, 1, Integer::sum);
    queuedDeletions.add(shardId);
    diskThread.execute(this::deleteQueuedShards);
  }

  /** Lists the shards whose loss a boot could still read, because its deletion is not durable. */
  Set<ShardId> listPendingDeletions() {
    return pendingDeletionCounts.keySet();
  }

  void tick() {
    if (isRunning || requests.isEmpty()) {
      return;
    }
    isRunning = true;
    Map<Request, RecoveredCopy> batch = new LinkedHashMap<>();

    requests.forEach(
        request ->
            batch.put(
                request,
                new RecoveredCopy(request.shardId, request.copyId, request.flushedEnd, 0)));
    requests.clear();
    Map<RecoveredCopy, EvictedRecords> evictedRecords = new HashMap<>();
    for (RecoveredCopy records : batch.values()) {
      String name = "records-" + records.getShardId() + "." + records.getCopyId();
      evictedRecords.put(
          records, new EvictedRecords(context.directory.getScratchDirectory().resolve(name)));
    }
    var replay = new LogReplay(batch.values());
    replay.limitLoadedBytes(
        context.budgets.tailFlushBytes / 4,
        (records, batches) -> requireNonNull(evictedRecords.get(records)).appendRecords(batches));
    var _ =
        log.replayInto(replay)
            .whenCompleteAsync(
                (_, logFailure) -> {
                  batch.forEach(
                      (request, records) -> {
                        try (EvictedRecords evicted = requireNonNull(evictedRecords.get(records))) {
                          moveCopy(request, records, evicted.getContent(), logFailure);
                        }
                      });
                  context.loop.execute(() -> isRunning = false);
                },
                diskThread);
  }

  /** Runs on {@link #diskThread}. One fsync serves all queued deletions. */
  private void deleteQueuedShards() {
    List<ShardId> batch = new ArrayList<>();
    if (queuedDeletions.drainTo(batch) == 0) {
      return;
    }
    for (ShardId shardId : batch) {
      try {
        damage.deleteShard(shardId);
      } catch (IOException failure) {
        LOGGER.warn("could not delete the damaged files of shard {}", shardId, failure);
      }
    }
    try {
      damage.syncDeletions();
      damage.deleteUnneededLogs();
    } catch (IOException failure) {
      LOGGER.warn("could not complete the deletion of {} damaged shards", batch.size(), failure);
    }
    context.loop.execute(() -> batch.forEach(this::finishDeletion));
  }

  private void finishDeletion(ShardId shardId) {
    pendingDeletionCounts.merge(shardId, -1, Integer::sum);
    pendingDeletionCounts.remove(shardId, 0);
  }

  private void moveCopy(
      Request request,
      RecoveredCopy records,
      SavedLog.Content evictedRecords,
      @Nullable Throwable logFailure) {
    try {
      if (request.copy != null) {
        request.copy.closeIndex();
      }
      if (logFailure != null) {
        if (!Corruption.isCauseOf(logFailure)) {
          throw new IOException("cannot read the write-ahead log", logFailure);
        }
        LOGGER.error(
            "the write-ahead log is corrupt, so shard {} keeps only its start",
            request.shardId,
            logFailure);
        damage.recordUnknownLoss(List.of(request.shardId));
      }
      damage.addCopy(
          context.directory.getCopyDirectory(request.shardId, request.copyId),
          records,
          evictedRecords);
      LostLog lostLog = damage.readLostLog(request.shardId);
      context.loop.execute(() -> request.callback.accept(lostLog));
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn(
          "setting shard {} aside failed and is retried: {}", request.shardId, failure.toString());
      CompletableFuture.delayedExecutor(RETRY_DELAY.toNanos(), TimeUnit.NANOSECONDS, context.loop)
          .execute(() -> requests.add(request));
    }
  }
}
