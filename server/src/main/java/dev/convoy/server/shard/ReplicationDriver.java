package dev.convoy.server.shard;

import dev.convoy.model.ClusterState;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.replication.CopyHealth;
import dev.convoy.protocol.replication.CopyStatus;
import dev.convoy.protocol.replication.DamagedCopy;
import dev.convoy.protocol.replication.ReplicationNode;
import dev.convoy.protocol.replication.ReplicationSettings;
import dev.convoy.protocol.replication.boot.BootRecord;
import dev.convoy.protocol.replication.message.Sender;
import dev.convoy.server.packing.RetiredPackers;
import dev.convoy.storage.wal.WriteAheadLog;
import dev.convoy.transport.Action;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds cluster states, frames, fsyncs and ticks to the protocol, from the end of the boot on.
 * Confined to the protocol loop.
 */
final class ReplicationDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationDriver.class);

  private final ShardContext context;
  private final ReplicationMonitor monitor;
  private final ScheduledExecutorService diskThread;
  private final BootRecord bootRecord;
  private final NodeLog log;
  private final SetAsideQueue setAsideQueue;
  private final FlushScheduler flushScheduler;
  private final RetiredPackers retiredPackers;
  private long catalogFreshAtNanos = CopyStatus.NEVER;
  private int recordedFeatureLevel;

  /** A freshness that counts once the protocol has processed the state of that version. */
  private long pendingFreshAtNanos = CopyStatus.NEVER;

  private long pendingFreshVersion;

  /** {@code featureLevel} is the level with which {@code bootRecord} was written. */
  ReplicationDriver(
      ShardContext context,
      ReplicationMonitor monitor,
      ScheduledExecutorService diskThread,
      WriteAheadLog writeAheadLog,
      BootRecord bootRecord,
      int featureLevel) {
    this.context = context;
    this.monitor = monitor;
    this.diskThread = diskThread;
    this.bootRecord = bootRecord;
    this.recordedFeatureLevel = featureLevel;
    log = new NodeLog(context, writeAheadLog);
    setAsideQueue = new SetAsideQueue(context, log, diskThread);
    flushScheduler = new FlushScheduler(context);
    retiredPackers = new RetiredPackers(context.transport::send);
    var host = new NodeReplicationHost(context, log, setAsideQueue, monitor);
    context.protocol.startReplication(
        new ReplicationNode(
            context.nodeName,
            bootRecord.sessionId(),
            ReplicationSettings.createDefault(context.budgets.recordQueueBytes),
            host),
        bootRecord.sessionId());
  }

  void onCopiesRestored() {
    log.startRetention();
    onStateChanged(context.metadata.getState(), MetadataDelta.getDefaultInstance());
    publishDamagedCopies();
    LOGGER.info("boot {} holds {} copies", bootRecord.sessionId(), context.copies.listAll().size());
  }

  void onStateChanged(ClusterState state, MetadataDelta delta) {
    if (state.version() <= context.protocol.getState().version()) {
      return;
    }
    bootRecord.checkRegistered(state);
    context.protocol.processState(state, delta, catalogFreshAtNanos);
    if (FeatureLevel.getActiveNumber(state.cluster()) != recordedFeatureLevel) {
      recordedFeatureLevel = FeatureLevel.getActiveNumber(state.cluster());
      diskThread.execute(this::recordFeatureLevel);
    }
  }

  void onFrame(Sender sender, Action action, byte[] frame) {
    boolean isPacked = action == Action.REPLICATE_PACKED || action == Action.FOLLOW_PACKED;
    try {
      context
          .protocol
          .getReplication()
          .onFrame(
              sender,
              isPacked ? context.packing.unpackFrame(sender, frame, System.nanoTime()) : frame);
    } catch (CorruptDataException | UnsupportedFormatException unreadable) {
      LOGGER.warn("dropped a frame from {}: {}", sender, unreadable.getMessage());
      if (isPacked) {
        context.protocol.getReplication().onSourceFrameLost(sender.address());
      }
    }
  }

  /** The source at {@code address} runs an earlier release, and has packed a frame. */
  void onRetiredFrame(String address) {
    retiredPackers.addSource(address, System.nanoTime());
    context.protocol.getReplication().onSourceFrameLost(address);
  }

  void onDurable(long ticket) {
    log.onDurable(ticket);
  }

  /** Returns whether the flush wrote a log frame. */
  boolean flush() {
    long frameCount = log.getFrameCount();
    context.protocol.getReplication().flush();
    return log.getFrameCount() > frameCount;
  }

  void tick() {
    updateCatalogFreshness();
    context.protocol.getReplication().tick();
    context.memory.setWindowMemoryExhausted(
        context.protocol.getReplication().isWindowMemoryExhausted());
    context.memory.setStalledVoters(context.protocol.getReplication().getStalledVoters());
    context.packing.removeIdleChannels(System.nanoTime());
    retiredPackers.renewPauses(context.protocol.getState().cluster(), System.nanoTime());
    flushScheduler.tick();
    log.tick();
    setAsideQueue.tick();
    publishDamagedCopies();
  }

  /** Call it after the loop has ended and the log is durable. */
  void recordCleanShutdown() throws IOException {
    context.directory.writeBootRecord(
        bootRecord.recordShutdown(context.protocol.getReplication()),
        context.protocol.getState().cluster());
  }

  private void updateCatalogFreshness() {
    long processedVersion = context.protocol.getState().version();
    if (pendingFreshVersion <= processedVersion) {
      catalogFreshAtNanos = pendingFreshAtNanos;
      pendingFreshAtNanos = context.metadata.getCatalogFreshAtNanos();
      pendingFreshVersion = context.metadata.getState().version();
    }
    if (pendingFreshVersion <= processedVersion) {
      catalogFreshAtNanos = pendingFreshAtNanos;
    }
    context.protocol.getReplication().recordStateFreshness(catalogFreshAtNanos);
  }

  private void publishDamagedCopies() {
    List<DamagedCopy> copies =
        new ArrayList<>(context.protocol.getReplication().listDamagedCopies());
    for (ShardId shardId : setAsideQueue.listPendingDeletions()) {
      copies.add(
          new DamagedCopy(shardId, CopyHealth.REPLACEABLE, "the damaged files are being deleted"));
    }
    monitor.setDamagedCopies(copies);
  }

  private void recordFeatureLevel() {
    try {
      context.directory.writeBootRecord(bootRecord, context.metadata.getState().cluster());
    } catch (IOException failure) {
      LOGGER.warn("cannot update the boot record yet: {}", failure.toString());
      var _ = diskThread.schedule(this::recordFeatureLevel, 5, TimeUnit.SECONDS);
    }
  }
}
