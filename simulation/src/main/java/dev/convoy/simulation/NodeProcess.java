package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.FollowScope;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.protocol.replication.CopyStatus;
import dev.convoy.protocol.replication.DamagedCopy;
import dev.convoy.protocol.replication.HistoryDemand;
import dev.convoy.protocol.replication.LogRetention;
import dev.convoy.protocol.replication.RebuildHost;
import dev.convoy.protocol.replication.RecordRequest;
import dev.convoy.protocol.replication.ReplicationHost;
import dev.convoy.protocol.replication.ReplicationNode;
import dev.convoy.protocol.replication.boot.BootValidator;
import dev.convoy.protocol.replication.log.LostLog;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.replication.message.ReplicationEvent;
import dev.convoy.protocol.replication.message.Sender;
import dev.convoy.protocol.request.RequestLeases;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One boot of a data node: the simulated host of a real {@link ReplicationNode}. */
final class NodeProcess implements ReplicationHost {
  private static final long HANDOVER_TIMEOUT_NANOS = SECOND;
  private static final long CONFIRMATION_RETRY_NANOS = 300 * MILLISECOND;
  private static final long LOG_SEGMENT_BYTES = 500;

  final Machine machine;
  final World world;
  final EventLoop loop;
  final MetadataClient metadata;
  final SimulatedStoreMaintenance storeMaintenance;
  final SimulatedDetours detours;
  final SimulatedLoad load;
  final RequestLeases requestLeases;
  final Map<ShardId, SimulatedCopy> copies = new LinkedHashMap<>();
  private final SimulatedLog log;
  private @Nullable ReplicationNode replication;

  private long lastCopyId;
  private boolean flushScheduled;

  NodeProcess(Machine machine) {
    this.machine = machine;
    world = machine.region.world;
    loop = new EventLoop(world.scheduler, machine.host);
    log =
        new SimulatedLog(
            world.scheduler,
            machine,
            loop,
            ticket -> callReplication(node -> node.onDurable(ticket)));
    metadata = new MetadataClient(this);
    storeMaintenance = new SimulatedStoreMaintenance(this);
    detours = new SimulatedDetours(this);
    load = new SimulatedLoad(loop);
    // The clock has a random origin.
    requestLeases = new RequestLeases(loop.getNanoTime(), loop::getNanoTime);
  }

  ClusterState getState() {
    return metadata.getState();
  }

  void startReplication(CommandResult registration) {
    if (!isRegistered(registration.getSessionId())) {
      // The metadata client is about to restart this process.
      return;
    }
    lastCopyId = registration.getSessionId() << 24;
    Disk disk = machine.disk;
    Function<LongPredicate, BootValidator> validateDisk =
        loadsRecords ->
            new BootValidator(
                disk.readContents(loadsRecords),
                getState(),
                machine.host.name,
                registration.getSessionId(),
                registration.getDiskIsCurrent());
    BootValidator validator =
        validateDisk.apply(validateDisk.apply(_ -> false).listCurrentCopyIds()::contains);
    disk.retainCopies(validator.listCurrentCopies());
    validator.listShardsWithObsoleteDamage().forEach(disk::deleteSetAside);
    validator
        .listShardsWithUnknownLoss()
        .forEach(shardId -> disk.recordLoss(shardId, LostLog.UNKNOWN));
    if (disk.isLogCorrupt) {
      disk.logSegments.clear();
      disk.isLogCorrupt = false;
    }
    disk.writeBootRecord(validator.getBootRecord());
    confirmBoot(validator);
  }

  private void confirmBoot(BootValidator validator) {
    Command confirmation = validator.getBootRecord().createConfirmation();
    if (replication == null) {
      metadata.submitCommand(confirmation, () -> restoreCopies(validator));
      loop.schedule(CONFIRMATION_RETRY_NANOS, () -> confirmBoot(validator));
    }
  }

  private void restoreCopies(BootValidator validator) {
    long sessionId = validator.getBootRecord().sessionId();
    if (replication != null || !isRegistered(sessionId)) {
      return;
    }
    var node = new ReplicationNode(machine.host.name, sessionId, world.scenario.settings(), this);
    replication = node;
    validator.restoreCopies(
        node, machine.disk.getLostLogs(), copy -> openCopy(copy.getShardId(), copy.getCopyId()));
    var retention = new LogRetention(node, log, LOG_SEGMENT_BYTES, Long.MAX_VALUE);
    loop.scheduleRepeatedly(
        ReplicationNode.TICK_INTERVAL.toNanos(), () -> callReplication(_ -> tick(node, retention)));
    callReplication(
        _ -> node.onStateChanged(getState(), getState().toSnapshot(), CopyStatus.NEVER));
  }

  private boolean isRegistered(long sessionId) {
    NodeInfo self = getState().nodes().get(machine.host.name);
    return self != null && self.getSessionId() == sessionId;
  }

  /** Delivers an event. Like a busy server, the node may handle several before it flushes. */
  void callReplication(Consumer<ReplicationNode> event) {
    ReplicationNode node = replication;
    if (node == null) {
      return;
    }
    event.accept(node);
    if (!flushScheduled) {
      flushScheduled = true;
      loop.schedule(
          world.scheduler.random.nextLong(MILLISECOND),
          () -> {
            flushScheduled = false;
            node.flush();
          });
    }
  }

  /** Returns whether {@code copy} has on disk everything that it ever acknowledged. */
  boolean isReliable(SimulatedCopy copy) {
    return replication != null && replication.listReliableCopies().containsKey(copy.getCopyId());
  }

  /** Returns whether no copy is active, or holds the log back. */
  List<ShardId> listActiveShards() {
    return replication == null ? List.of() : replication.listActiveShards();
  }

  boolean isIdle() {
    return replication != null
        && replication.listActiveShards().isEmpty()
        && replication.areAllVotersSubscribed()
        && machine.disk.logSegments.size() <= 1;
  }

  /** Hands primaries over, for a random time, and then stops cleanly. */
  void startShutdown(Runnable exitListener) {
    long delayNanos = world.scheduler.sampleNanos(MILLISECOND, HANDOVER_TIMEOUT_NANOS);
    loop.execute(() -> callReplication(ReplicationNode::startHandover));
    loop.schedule(
        delayNanos,
        () -> {
          machine.stopProcess(true);
          exitListener.run();
        });
  }

  void close(boolean clean) {
    world.scheduler.trace(machine, () -> clean ? "shut down" : "crashed");
    if (clean && replication != null) {
      replication.flush();
      machine.disk.writeBootRecord(machine.disk.getBootRecord().recordShutdown(replication));
    }
    loop.kill();
    log.close(clean);
  }

  boolean isReplicating() {
    return replication != null;
  }

  List<DamagedCopy> listDamagedCopies() {
    return replication == null ? List.of() : replication.listDamagedCopies();
  }

  /** Returns the duration of a few file operations. */
  long sampleDiskNanos() {
    return world.scheduler.sampleNanos(MILLISECOND, 200 * MILLISECOND) + machine.diskDelayNanos;
  }

  /** The result is not the shard's current copy if a newer one exists. */
  SimulatedCopy openCopy(ShardId shardId, long copyId) {
    var copy = new SimulatedCopy(this, shardId, copyId);
    copies.merge(shardId, copy, (current, _) -> current.getCopyId() > copyId ? current : copy);
    return copy;
  }

  @Override
  public long getNanoTime() {
    return loop.getNanoTime();
  }

  @Override
  public long getWallTimeMillis() {
    return loop.getWallTimeMillis();
  }

  @Override
  public void send(String address, boolean crossCluster, byte[] frame) {
    Machine destination = world.getMachine(address);
    var sender =
        new Sender(
            machine.host.name,
            machine.info.getTransportAddress(),
            crossCluster,
            FollowScope.UNLIMITED);
    world.network.send(
        machine.host,
        destination.host,
        () ->
            destination.execute(
                process -> process.callReplication(node -> node.onFrame(sender, frame))));
  }

  @Override
  public void writeLog(byte[] frame, long ticket, boolean syncsPosition) {
    log.append(frame, ticket);
  }

  @Override
  public void report(List<ShardReport> reports) {
    metadata.submitCommand(
        Command.newBuilder()
            .setReportShards(ShardReports.newBuilder().addAllReports(reports))
            .build(),
        () -> {});
  }

  @Override
  public SimulatedCopy createCopy(ShardId shardId) {
    return openCopy(shardId, ++lastCopyId);
  }

  @Override
  public RebuildHost createRebuildHost(ShardId shardId) {
    return new SimulatedRebuild(requireNonNull(copies.get(shardId)), ++lastCopyId);
  }

  @Override
  public void setAside(ShardId shardId, long copyId, long flushedEnd, Consumer<LostLog> callback) {
    SimulatedCopy failed = copies.remove(shardId);
    loop.schedule(
        5 * sampleDiskNanos(),
        () ->
            log.runWhenDurable(
                () -> {
                  if (failed != null) {
                    checkDiskHolds(List.of(failed));
                  }
                  LostLog lostLog = machine.disk.setAside(shardId, copyId, flushedEnd);
                  callReplication(_ -> callback.accept(lostLog));
                }));
  }

  @Override
  public void deleteSetAside(ShardId shardId) {
    machine.disk.deleteSetAside(shardId);
  }

  @Override
  public void fetchCommittedRecords(
      String address, RecordRequest request, RebuildHost.Callback<RecordBatch> callback) {
    new SimulatedRecordFetch(this, world.getMachine(address), request, callback).sendRequest();
  }

  @Override
  public void onEvent(ReplicationEvent event) {
    world.countEvent(event.type().name().toLowerCase(Locale.ROOT) + " events");
    world.scheduler.trace(machine, event::toString);
    Invariant.NO_EXCEPTION.check(
        event.type() != ReplicationEvent.Type.INVARIANT_VIOLATION, event::toString);
    Invariant.NO_NEEDLESS_QUARANTINE.check(
        world.hasRestoredMajority
            || !event.detail().startsWith(ReplicationEvent.ACKNOWLEDGED_END_PREFIX),
        event::toString);
  }

  @Override
  public boolean isDiskFull() {
    return machine.diskSpace != Machine.DiskSpace.SUFFICIENT;
  }

  @Override
  public boolean hasWriteLease() {
    return metadata.hasWriteLease();
  }

  @Override
  public boolean isCongested() {
    return log.getUnsyncedFrameCount() > 20;
  }

  @Nullable HistoryDemand findHistoryDemand(ShardId shardId) {
    return replication == null ? null : replication.findHistoryDemand(shardId);
  }

  private void tick(ReplicationNode node, LogRetention retention) {
    node.recordStateFreshness(metadata.getCatalogFreshAtNanos());
    node.tick();
    retention.startSegmentIfDue();
    int segmentCount = machine.disk.logSegments.size();
    retention.deleteObsoleteSegments();
    if (machine.disk.logSegments.size() < segmentCount) {
      checkDiskHolds(copies.values());
    }
    copies.values().forEach(SimulatedCopy::tick);
    if (world.scheduler.sampleBoolean(0.05)) {

      world.reads.checkCatalog(this);
    }
  }

  /** Checks that a restart would find everything that {@code expectedCopies} have applied. */
  private void checkDiskHolds(Collection<SimulatedCopy> expectedCopies) {
    Map<Long, Long> recoveredEnds =
        machine.disk.recoverCopies().stream()
            .collect(
                Collectors.toMap(
                    RecoveredCopy::getCopyId,
                    copy -> copy.hasLostOperations() ? copy.getFlushedEnd() : copy.getEnd()));
    for (SimulatedCopy copy : expectedCopies) {
      // An installed replacement hides the copy that it is about to replace.
      Invariant.ACKNOWLEDGED_WRITES_SURVIVE.check(
          recoveredEnds.getOrDefault(copy.getCopyId(), 0L) >= copy.getAppliedEnd()
              || machine.disk.hasNewerCopy(copy.shardId, copy.getCopyId()),
          () -> "the disk of %s no longer holds %s".formatted(copy, copy.getApplied()));
    }
  }
}
