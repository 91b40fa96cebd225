package dev.convoy.server.reconcile;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ForkRequest;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.PrimaryLookupRequest;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.protocol.controller.RoleChanges;
import dev.convoy.server.copy.Corruption;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.reconcile.TailRecovery.Task;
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

  private final String nodeName;
  private final NodeServices node;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_RECOVERIES, true);
  private final Set<ShardId> runningShards = new HashSet<>();
  private volatile boolean isClosed;

  private Reconciler(String nodeName, NodeServices node) {
    this.nodeName = nodeName;
    this.node = node;
  }

  public static Reconciler start(
      String nodeName,
      MetadataService metadata,
      ShardService shards,
      Transport transport,
      WriteCoordinator coordinator) {
    var node = new NodeServices(metadata, shards, transport, coordinator);
    var reconciler = new Reconciler(nodeName, node);
    reconciler.registerHandler(
        Action.TAIL_FETCH,
        (_, bytes) -> reconciler.answerTailRequest(TailRequest.parseFrom(bytes)));
    reconciler.registerHandler(
        Action.FORK_FETCH,
        (sender, bytes) -> reconciler.answerForkRequest(sender, ForkRequest.parseFrom(bytes)));
    reconciler.registerHandler(
        Action.PRIMARY_LOOKUP,
        (_, bytes) -> PrimaryLookup.answerRequest(node, PrimaryLookupRequest.parseFrom(bytes)));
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
        Thread.ofVirtual().name("reconcile-" + shardId).start(() -> recoverShard(shardId));
      }
    }
  }

  private void recoverShard(ShardId shardId) {
    Map<Task, TailRecovery> recoveries = new HashMap<>();
    List<Task> tasks = listTasksOrStop(shardId);
    for (int attempt = 1; !tasks.isEmpty(); attempt++) {
      recoveries.keySet().retainAll(tasks);
      for (Task task : tasks) {
        permits.acquireUninterruptibly();
        try {
          recoveries.computeIfAbsent(task, _ -> new TailRecovery(node, task)).recoverTail();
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

  private synchronized List<Task> listTasksOrStop(ShardId shardId) {
    List<Task> tasks = listTasks(node.metadata().getState(), shardId);
    if (tasks.isEmpty()) {
      runningShards.remove(shardId);
    }
    return tasks;
  }

  private List<Task> listTasks(ClusterState state, ShardId shardId) {
    ShardPlacement placement = state.shards().get(shardId);
    if (isClosed || placement == null || !placement.getPrimary().equals(nodeName)) {
      return List.of();
    }
    return placement.getTailSourcesList().stream()
        .filter(
            source ->
                !source.getTransportAddress().isEmpty()
                    || source.getCluster().equals(state.cluster().getName()))
        .map(
            source ->
                new Task(
                    shardId,
                    state.cluster().getEpoch(),
                    placement.getTerm(),
                    source.getCluster(),
                    source.getTransportAddress()))
        .toList();
  }

  private TailResponse answerTailRequest(TailRequest request) throws IOException {
    ClusterState state = node.metadata().getState();
    if (state.cluster().getEpoch() != request.getEpoch()
        || RoleChanges.isPending(state.cluster())) {
      throw ConvoyException.shardUnavailable(
          "the source has not finished entering epoch " + request.getEpoch());
    }
    PrimaryAccess primary = openPrimary(state, ShardId.fromKey(request.getKey()));
    try {
      return TailExport.readTail(primary.getIndex(), request);
    } catch (IOException | RuntimeException failure) {
      primary.copy().reportFailure(failure);
      // With several voters this copy is discarded, and another one answers the retry.
      if (Corruption.isCauseOf(failure)
          && requireNonNull(state.shards().get(primary.copy().getShardId())).getVotersCount()
              == 1) {
        return TailResponse.newBuilder().setCorruption(failure.toString()).build();
      }
      throw failure;
    }
  }

  private Message answerForkRequest(Peer sender, ForkRequest request) throws IOException {
    sender.followScope().checkIndex(node.metadata().getState(), request.getKey().getIndexUuid());
    var primary = openPrimary(node.metadata().getState(), ShardId.fromKey(request.getKey()));
    return PrefixRollback.findFork(primary.getIndex(), request);
  }

  private PrimaryAccess openPrimary(ClusterState state, ShardId shardId) {
    long term = state.shards().getOrDefault(shardId, ShardPlacement.getDefaultInstance()).getTerm();
    return PrimaryAccess.open(node.shards(), shardId, term);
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
