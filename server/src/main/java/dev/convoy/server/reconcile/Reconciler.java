package dev.convoy.server.reconcile;

import com.google.protobuf.Message;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.ForkRequest;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.protocol.merge.RecordLookup;
import dev.convoy.protocol.merge.Rollback;
import dev.convoy.protocol.merge.TailExport;
import dev.convoy.protocol.merge.TailRecovery;
import dev.convoy.protocol.merge.TailTask;
import dev.convoy.protocol.replication.CopyFailurePolicy;
import dev.convoy.server.copy.Corruption;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.write.WriteCoordinator;
import dev.convoy.transport.Action;
import dev.convoy.transport.Peer;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Runs a {@link TailRecovery} for every tail source of this node's primaries, and answers those of
 * other nodes. The placement is the only record of pending work, so every failure is just retried.
 */
public final class Reconciler implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Reconciler.class);
  private static final int MAX_CONCURRENT_RECOVERIES = 64;
  private static final long INITIAL_BACKOFF_NANOS = Duration.ofMillis(20).toNanos();
  private static final int MAX_BACKOFF_DOUBLINGS = 7;
  private static final int ATTEMPTS_PER_WARNING = 16;

  private static final long ERASURE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  /** Erasure pauses for this multiple of its last duration, up to a maximum. */
  private static final int ERASURE_PAUSE_FACTOR = 20;

  private static final long MAX_ERASURE_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  private final String nodeName;
  private final NodeServices node;
  private final Executor executor;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_RECOVERIES, true);
  private final Set<ShardId> runningShards = new HashSet<>();
  private volatile boolean isClosed;

  private Reconciler(String nodeName, NodeServices node, Executor executor) {
    this.executor = executor;
    this.nodeName = nodeName;
    this.node = node;
  }

  public static Reconciler start(
      String nodeName,
      MetadataService metadata,
      ShardService shards,
      Transport transport,
      WriteCoordinator coordinator,
      NodeExecutors executors,
      MonitorRegistry monitor) {
    var node =
        new NodeServices(
            metadata, shards, transport, new ConflictStream(metadata, coordinator, monitor));
    var reconciler =
        new Reconciler(nodeName, node, executors.createVirtualThreadExecutor("reconcile"));
    reconciler.registerHandler(
        Action.TAIL_FETCH,
        (_, bytes) -> reconciler.answerTailRequest(TailRequest.parseFrom(bytes)));
    reconciler.registerHandler(
        Action.FORK_FETCH,
        (sender, bytes) -> reconciler.answerForkRequest(sender, ForkRequest.parseFrom(bytes)));
    reconciler.registerHandler(
        Action.RECORD_LOOKUP,
        (_, bytes) -> reconciler.answerRecordRequest(RecordRequest.parseFrom(bytes)));
    reconciler.executor.execute(reconciler::eraseConflicts);
    metadata.addListener(reconciler::onStateChanged);
    ClusterState state = metadata.getState();
    reconciler.onStateChanged(state, state.toSnapshot());
    return reconciler;
  }

  /** Threads end after their current attempt. An interrupt would close the index's files. */
  @Override
  public void close() {
    isClosed = true;
  }

  private synchronized void onStateChanged(ClusterState state, MetadataDelta delta) {
    for (ShardPlacement placement : delta.getShardsList()) {
      ShardId shardId = ShardId.fromKey(placement.getKey());
      if (placement.getTailSourcesCount() > 0
          && !listTasks(state, shardId).isEmpty()
          && runningShards.add(shardId)) {
        executor.execute(() -> recoverShard(shardId));
      }
    }
  }

  private void eraseConflicts() {
    var sweeper = new ConflictSweeper(nodeName, node);
    while (!isClosed) {
      long startNanos = System.nanoTime();
      try {
        sweeper.eraseEntries();
      } catch (IOException | RuntimeException failure) {
        LOGGER.debug("the erasure of conflict entries failed and is retried", failure);
      }
      long pauseNanos = ERASURE_PAUSE_FACTOR * (System.nanoTime() - startNanos);
      LockSupport.parkNanos(
          Math.clamp(pauseNanos, ERASURE_INTERVAL_NANOS, MAX_ERASURE_INTERVAL_NANOS));
    }
  }

  private void recoverShard(ShardId shardId) {
    var host = new BlockingMergeHost(node);
    Map<TailTask, TailRecovery> recoveries = new HashMap<>();
    List<TailTask> tasks = listTasksOrStop(shardId);
    for (int attempt = 1; !tasks.isEmpty(); attempt++) {
      recoveries.keySet().retainAll(tasks);
      for (TailTask task : tasks) {
        permits.acquireUninterruptibly();
        try {
          TailRecovery recovery =
              recoveries.computeIfAbsent(task, _ -> new TailRecovery(host, task));
          host.runAttempt(() -> recovery.startAttempt(() -> {}));
        } catch (IOException | RuntimeException failure) {
          LOGGER
              .atLevel(attempt % ATTEMPTS_PER_WARNING == 0 ? Level.WARN : Level.DEBUG)
              .log("attempt {} of tail recovery {} failed: {}", attempt, task, failure.toString());
        } finally {
          permits.release();
        }
      }
      LockSupport.parkNanos(INITIAL_BACKOFF_NANOS << Math.min(attempt, MAX_BACKOFF_DOUBLINGS));
      tasks = listTasksOrStop(shardId);
    }
  }

  private synchronized List<TailTask> listTasksOrStop(ShardId shardId) {
    List<TailTask> tasks = listTasks(node.metadata().getState(), shardId);
    if (tasks.isEmpty()) {
      runningShards.remove(shardId);
    }
    return tasks;
  }

  private List<TailTask> listTasks(ClusterState state, ShardId shardId) {
    return isClosed ? List.of() : TailTask.listTasks(state, shardId, nodeName);
  }

  private TailResponse answerTailRequest(TailRequest request) throws IOException {
    ShardId shardId = ShardId.fromKey(request.getKey());
    LocalCopy copy = node.shards().findCopy(shardId);
    try {
      return ResponseCompression.compressTail(
          TailExport.answerRequest(new BlockingMergeHost(node), request));
    } catch (IOException | RuntimeException failure) {
      if (copy == null || failure instanceof ConvoyException) {
        throw failure;
      }
      copy.reportFailure(failure);
      // With several voters this copy is discarded, and another one answers the retry.
      IndexInfo index = node.metadata().getState().indices().get(shardId.indexUuid());
      if (Corruption.isCauseOf(failure)
          && index != null
          && CopyFailurePolicy.isOnlyCopy(getPlacement(shardId), index, nodeName)) {
        return TailResponse.newBuilder().setCorruption(failure.toString()).build();
      }
      throw failure;
    }
  }

  private Message answerForkRequest(Peer sender, ForkRequest request) throws IOException {
    ShardId shardId = ShardId.fromKey(request.getKey());
    sender.followScope().checkIndex(node.metadata().getState(), shardId.indexUuid());
    ShardContents contents =
        new BlockingMergeHost(node).openPrimary(shardId, getPlacement(shardId).getTerm());
    return ResponseCompression.compressFork(request, Rollback.answerRequest(contents, request));
  }

  private RecordResponse answerRecordRequest(RecordRequest request) throws IOException {
    var host = new BlockingMergeHost(node);
    return host.computeResult(responder -> RecordLookup.answerRequest(host, request, responder));
  }

  private ShardPlacement getPlacement(ShardId shardId) {
    return node.metadata()
        .getState()
        .shards()
        .getOrDefault(shardId, ShardPlacement.getDefaultInstance());
  }

  private void registerHandler(Action action, BlockingHandler handler) {
    node.transport()
        .registerRequestHandler(
            action,
            (sender, payload) ->
                Blocking.callAsync(() -> handler.answerRequest(sender, payload).toByteArray()));
  }

  @FunctionalInterface
  private interface BlockingHandler {
    Message answerRequest(Peer sender, byte[] payload) throws IOException;
  }
}
