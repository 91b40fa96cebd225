package dev.convoy.server.shard;

import dev.convoy.index.engine.EngineResources;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.ReplicationNode;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.store.CommitStore;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The threads, services and memory accounting that the copies of one node share. */
final class ShardContext {
  private static final long MAX_UNTHROTTLED_QUEUE_BYTES = 32 << 20;

  final String nodeName;
  final DataDirectory directory;
  final Transport transport;
  final MetadataService metadata;
  final @Nullable CommitStore commitStore;
  final ProtocolLoop loop;
  final HeapBudgets budgets;
  final EngineResources engineResources;
  final Map<ShardId, HostedCopy> copies = new ConcurrentHashMap<>();
  final ActivationWaiters activationWaiters = new ActivationWaiters(Duration.ofMillis(100));

  final ExecutorService workers;
  final ExecutorService flushers;
  final ExecutorService mergers;

  /** Bytes that wait for an fsync or to be applied. */
  final AtomicLong queuedBytes = new AtomicLong();

  /** The heap in all memory tails: measured at each tick, and raised by each apply in between. */
  final AtomicLong tailBytes = new AtomicLong();

  /** The newest state that every copy's status reflects. */
  volatile ClusterState processedState = ClusterState.EMPTY;

  // Confined to the protocol loop.
  ClusterState protocolState = ClusterState.EMPTY;
  private final List<HostedCopy> copiesToApply = new ArrayList<>();
  private @Nullable ReplicationNode replication;
  private long lastCopyId;

  ShardContext(
      String nodeName,
      DataDirectory directory,
      Transport transport,
      MetadataService metadata,
      @Nullable CommitStore commitStore,
      ProtocolLoop loop,
      HeapBudgets budgets,
      NodeExecutors executors) {
    this.nodeName = nodeName;
    this.directory = directory;
    this.transport = transport;
    this.metadata = metadata;
    this.commitStore = commitStore;
    this.loop = loop;
    this.budgets = budgets;
    engineResources = budgets.createEngineResources();
    workers = executors.shardWorkers;
    flushers = executors.flushers;
    mergers = executors.mergers;
  }

  void startReplication(ReplicationNode node, long sessionId) {
    replication = node;
    lastCopyId = sessionId << Integer.SIZE;
  }

  boolean isReplicating() {
    return replication != null;
  }

  ReplicationNode getReplication() {
    return Objects.requireNonNull(replication);
  }

  long allocateCopyId() {
    return ++lastCopyId;
  }

  /** Returns whether replication should slow down. */
  boolean isCongested() {
    return queuedBytes.get() > Math.min(MAX_UNTHROTTLED_QUEUE_BYTES, budgets.recordQueueBytes / 2)
        || tailBytes.get() > budgets.tailThrottleBytes;
  }

  /** Returns whether client writes are refused. Catching up is throttled before that happens. */
  boolean isOverloaded() {
    return queuedBytes.get() > budgets.recordQueueBytes || areTailsFull();
  }

  /** While this holds, committed records stay encoded, which takes a fraction of the heap. */
  boolean areTailsFull() {
    return tailBytes.get() > budgets.tailLimitBytes;
  }

  void scheduleApply(HostedCopy copy) {
    copiesToApply.add(copy);
  }

  /** Most shards get a few events at a time, so one task applies the records of all of them. */
  void dispatchApplies() {
    if (!copiesToApply.isEmpty()) {
      List<HostedCopy> batch = List.copyOf(copiesToApply);
      copiesToApply.clear();
      workers.execute(() -> batch.forEach(copy -> copy.applier.applyOrDelegate()));
    }
  }
}
