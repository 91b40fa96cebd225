package dev.convoy.server.shard;

import dev.convoy.model.ClusterState;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.FollowScope;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.replication.CopyStatus;
import dev.convoy.protocol.replication.ReplicationNode;
import dev.convoy.protocol.replication.ReplicationSettings;
import dev.convoy.protocol.replication.Sender;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.copy.FailStop;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.copy.ShardWrite;
import dev.convoy.server.copy.ShardWriteResponse;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.store.CommitStore;
import dev.convoy.storage.wal.WriteAheadLog;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and stops the shard copies of a node, and feeds events to their protocol loop. */
public final class DataNode implements ShardService, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataNode.class);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

  private final Transport transport;
  private final ShardContext context;
  private final DiskRecovery recovery;
  private final FlushScheduler flushScheduler;
  private final WriteQueue writeQueue;

  // Confined to the protocol loop, and read by close() once that has ended.
  private BootRecord bootRecord;
  private Set<ShardId> quarantinedShards = Set.of();
  private long catalogFreshAtNanos = CopyStatus.NEVER;
  private @Nullable Long shutdownDeadlineNanos;

  private DataNode(
      NodeConfig config,
      Transport transport,
      MetadataService metadata,
      @Nullable CommitStore commitStore,
      HeapBudgets budgets,
      NodeExecutors executors)
      throws IOException {
    var loop = new ProtocolLoop(this::tick, this::flush);
    var directory = new DataDirectory(config.dataDir());
    this.transport = transport;
    this.context =
        new ShardContext(
            config.nodeName(),
            directory,
            transport,
            metadata,
            commitStore,
            loop,
            budgets,
            executors);
    this.writeQueue = new WriteQueue(context.workers);
    this.bootRecord = readBootRecord(directory);
    this.recovery = new DiskRecovery(directory, context.engineResources, new LogListener());
    this.flushScheduler = new FlushScheduler(context, recovery.getLog());
  }

  /** Replays the log and returns. Copies appear once the controller has registered this boot. */
  public static DataNode start(
      NodeConfig config,
      Transport transport,
      MetadataService metadata,
      @Nullable CommitStore commitStore,
      HeapBudgets budgets,
      NodeExecutors executors)
      throws IOException {
    var node = new DataNode(config, transport, metadata, commitStore, budgets, executors);
    ProtocolLoop loop = node.context.loop;
    for (Action action : List.of(Action.REPLICATE, Action.FOLLOW)) {
      transport.registerMessageHandler(
          action,
          (peer, frame) -> {
            var sender =
                action.isCrossCluster()
                    ? new Sender(peer.node(), peer.address(), true, peer.followScope())
                    : new Sender(peer.node(), peer.address(), false, FollowScope.UNLIMITED);
            loop.execute(() -> node.onFrame(sender, frame));
          });
    }
    metadata.addListener((state, delta) -> loop.execute(() -> node.onStateChanged(state, delta)));
    var _ =
        metadata
            .register(node.bootRecord.sessionId())
            .thenAccept(registration -> loop.execute(() -> node.onRegistered(registration)));
    loop.start();
    return node;
  }

  @Override
  public CompletableFuture<List<ShardWriteResponse>> write(List<ShardWrite> writes) {
    if (writes.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    var future = new CompletableFuture<List<ShardWriteResponse>>();
    var responses = new ShardWriteResponse[writes.size()];
    var remainingCount = new AtomicInteger(responses.length);
    writeQueue.submit(
        writes.stream().mapToInt(write -> write.items().size()).sum(),
        () -> {
          for (int index = 0; index < responses.length; index++) {
            int position = index;
            submitOnceActive(
                writes.get(index),
                response -> {
                  responses[position] = response;
                  if (remainingCount.decrementAndGet() == 0) {
                    future.complete(Arrays.asList(responses));
                  }
                });
          }
          context.loop.wakeUp();
        });
    return future;
  }

  /** Returns whether writes wait so long for a worker that new ones should be refused. */
  public boolean hasWriteBacklog() {
    return writeQueue.isBacklogged();
  }

  @Override
  public @Nullable LocalCopy findCopy(ShardId shardId) {
    return context.copies.get(shardId);
  }

  @Override
  public CompletableFuture<?> waitUntilStateIsProcessed() {
    return context.processedState.version() >= context.metadata.getState().version()
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.runAsync(() -> {}, context.loop);
  }

  @Override
  public Collection<? extends LocalCopy> listCopies() {
    return Collections.unmodifiableCollection(context.copies.values());
  }

  /** Hands primaries over and records a clean shutdown. Call it while the transport still runs. */
  @Override
  public void close() throws IOException {
    context.loop.execute(
        () -> {
          shutdownDeadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
          if (context.isReplicating()) {
            context.getReplication().startHandover();
          } else {
            context.loop.stop();
          }
        });
    try {
      context.loop.awaitTermination();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while stopping replication", interrupted);
    }
    recovery.getLog().close();
    if (context.isReplicating()) {
      context.directory.writeBootRecord(
          new BootRecord(
              bootRecord.clusterUuid(),
              bootRecord.nodeName(),
              bootRecord.sessionId(),
              context.getReplication().listReliableCopies()));
    }
    for (HostedCopy copy : context.copies.values()) {
      copy.closeIndex();
    }
    List.of(context.workers, context.flushers, context.mergers).forEach(ExecutorService::close);
    recovery.closeUnrestoredCopies();
    context.directory.close();
  }

  private static BootRecord readBootRecord(DataDirectory directory) throws IOException {
    try {
      return directory.readBootRecord();
    } catch (CorruptDataException corruption) {
      LOGGER.error("treating the previous shutdown as unclean", corruption);
      return BootRecord.NONE;
    }
  }

  private @Nullable PrimaryWrites findWrites(ShardId shardId) {
    HostedCopy copy = context.copies.get(shardId);
    return copy == null ? null : copy.getWrites();
  }

  /** The first term needs no votes, so it starts within a round trip of the shard's creation. */
  private void submitOnceActive(ShardWrite write, Consumer<ShardWriteResponse> responder) {
    if (write.term() > 1 || findWrites(write.shardId()) != null) {
      submitWrite(write, responder);
      return;
    }
    var _ =
        context
            .activationWaiters
            .waitUntilActive(write.shardId(), () -> findWrites(write.shardId()) != null)
            .thenRunAsync(
                () -> {
                  submitWrite(write, responder);
                  context.loop.wakeUp();
                },
                context.workers);
  }

  private void submitWrite(ShardWrite write, Consumer<ShardWriteResponse> responder) {
    PrimaryWrites writes = findWrites(write.shardId());
    if (writes == null) {
      responder.accept(new ShardWriteResponse.Retry(false));
    } else {
      writes.submit(
          write,
          (writer, index) -> writer.prepare(write.requestId(), write.items(), index),
          responder,
          0);
    }
  }

  private void onRegistered(MetadataService.Registration registration) {
    ClusterState state = context.metadata.getState();
    BootRecord previous = bootRecord;
    bootRecord =
        new BootRecord(
            state.cluster().getUuid(), context.nodeName, registration.sessionId(), Map.of());
    previous.checkSuccessor(bootRecord);
    var replication =
        new ReplicationNode(
            context.nodeName,
            registration.sessionId(),
            ReplicationSettings.DEFAULT,
            new NodeReplicationHost(context, transport, flushScheduler));
    context.startReplication(replication, registration.sessionId());
    try {
      quarantinedShards =
          recovery.quarantineSoleCopies(state, context.nodeName, previous.sessionId() == 0);
      // From here on a crash must count as unclean.
      context.directory.writeBootRecord(bootRecord);
      recovery.restoreCopies(
          quarantinedShards,
          (copy, index) ->
              replication.restoreCopy(
                  copy,
                  HostedCopy.install(context, copy.getShardId(), copy.getCopyId(), index),
                  registration.diskIsCurrent()
                      && previous.reliableLogEnds().getOrDefault(copy.getCopyId(), -1L)
                          == copy.getEnd()));
      flushScheduler.writeCheckpoint();
      onStateChanged(state, MetadataDelta.getDefaultInstance());
      context.directory.deleteRebuildsExcept(context.copies.keySet());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    LOGGER.info("boot {} holds {} copies", registration.sessionId(), context.copies.size());
  }

  private void onStateChanged(ClusterState state, MetadataDelta delta) {
    if (!context.isReplicating() || state.version() <= context.protocolState.version()) {
      return;
    }
    NodeInfo self = state.nodes().get(context.nodeName);
    if (self == null || self.getSessionId() != bootRecord.sessionId()) {
      throw new IllegalStateException(
          "node [%s] was removed, or another process has registered under its name"
              .formatted(context.nodeName));
    }
    context.protocolState = state;
    MetadataDelta.Builder quarantine = MetadataDelta.newBuilder().setVersion(state.version());
    quarantinedShards.forEach(shardId -> quarantine.addRemovedShards(shardId.toKey()));
    context
        .getReplication()
        .onStateChanged(state.apply(quarantine.build()), delta, catalogFreshAtNanos);
    context.processedState = state;
  }

  private void onFrame(Sender sender, byte[] frame) {
    try {
      if (context.isReplicating()) {
        context.getReplication().onFrame(sender, frame);
      }
    } catch (CorruptDataException malformed) {
      LOGGER.warn("dropped a malformed frame from {}", sender, malformed);
    }
  }

  private void tick() {
    if (!context.isReplicating()) {
      return;
    }
    long freshAtNanos = context.metadata.getCatalogFreshAtNanos();
    if (context.metadata.getState().version() == context.protocolState.version()) {
      catalogFreshAtNanos = freshAtNanos;
    }
    context.getReplication().tick();
    flushScheduler.tick();
    if (shutdownDeadlineNanos != null
        && (!context.getReplication().isHandoverPending()
            || System.nanoTime() - shutdownDeadlineNanos > 0)) {
      context.loop.stop();
    }
  }

  private void flush() {
    if (context.isReplicating()) {
      context.getReplication().flush();
      context.dispatchApplies();
    }
  }

  private final class LogListener implements WriteAheadLog.Listener {
    @Override
    public void onDurable(long ticket) {
      context.loop.execute(
          () -> {
            flushScheduler.onDurable(ticket);
            context.getReplication().onDurable(ticket);
          });
    }

    @Override
    public void onFailure(IOException failure) {
      FailStop.haltNode("the write-ahead log", failure);
    }
  }
}
