package dev.convoy.server.shard;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.ReplicationNode;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.store.CommitStore;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The threads, services and memory accounting that the copies of one node share. */
final class ShardContext {
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** What a node needs whatever its heap: its own objects and the buffers of flushes and merges. */
  private static final long RESERVED_HEAP_BYTES = 192 << 20;

  /** Memory tails are flushed, largest first, once they take more than this together. */
  static final long TAIL_BUDGET_BYTES =
      Math.max(MAX_HEAP_BYTES / 10, (MAX_HEAP_BYTES - RESERVED_HEAP_BYTES) / 4);

  private static final long QUEUE_BUDGET_BYTES = Math.min(32 << 20, MAX_HEAP_BYTES / 32);

  final String nodeName;
  final DataDirectory directory;
  final Transport transport;
  final MetadataService metadata;
  final @Nullable CommitStore commitStore;
  final ProtocolLoop loop;
  final Map<ShardId, HostedCopy> copies = new ConcurrentHashMap<>();
  final ActivationWaiters activationWaiters = new ActivationWaiters(Duration.ofMillis(100));

  /** Short tasks: validating writes, applying records and reading history. */
  final ExecutorService workers = createPool("shard-worker", 1);

  /** Flushes and file removal, which must not queue behind a long merge. */
  final ExecutorService flushers = createPool("shard-flush", 4);

  final ExecutorService mergers = createPool("shard-merge", 8);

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
      ProtocolLoop loop) {
    this.nodeName = nodeName;
    this.directory = directory;
    this.transport = transport;
    this.metadata = metadata;
    this.commitStore = commitStore;
    this.loop = loop;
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
    return queuedBytes.get() > QUEUE_BUDGET_BYTES || tailBytes.get() > TAIL_BUDGET_BYTES * 5 / 4;
  }

  /** Returns whether client writes are refused. Catching up is throttled before that happens. */
  boolean isOverloaded() {
    return queuedBytes.get() > 4 * QUEUE_BUDGET_BYTES || areTailsFull();
  }

  /** While this holds, committed records stay encoded, which takes a fraction of the heap. */
  boolean areTailsFull() {
    return tailBytes.get() > TAIL_BUDGET_BYTES * 7 / 4;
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

  private static ExecutorService createPool(String name, int coresPerThread) {
    int threadCount = Math.max(2, Runtime.getRuntime().availableProcessors() / coresPerThread);
    return Executors.newFixedThreadPool(
        threadCount, Thread.ofPlatform().name(name + "-", 0).daemon().factory());
  }
}
