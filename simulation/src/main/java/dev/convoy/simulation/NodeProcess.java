package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.ClusterState;
import dev.convoy.model.FollowScope;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.protocol.replication.RecoveredCopy;
import dev.convoy.protocol.replication.ReplicationHost;
import dev.convoy.protocol.replication.ReplicationNode;
import dev.convoy.protocol.replication.Sender;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One boot of a data node: the simulated host of a real {@link ReplicationNode}. */
final class NodeProcess implements ReplicationHost {
  private static final long HANDOVER_TIMEOUT_NANOS = SECOND;

  final Machine machine;
  final World world;
  final EventLoop loop;
  final MetadataClient metadata;
  final Map<ShardId, SimulatedCopy> copies = new LinkedHashMap<>();
  private final SimulatedLog log;
  private @Nullable ReplicationNode replication;
  private @Nullable Checkpoint checkpoint;
  private long lastCopyId;
  private boolean flushScheduled;

  private record Checkpoint(long ticket, Map<Long, Long> requiredEnds) {}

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
  }

  ClusterState getState() {
    return metadata.getState();
  }

  void startReplication(CommandResult registration) {
    var node =
        new ReplicationNode(
            machine.host.name, registration.getSessionId(), world.scenario.settings(), this);
    replication = node;
    lastCopyId = registration.getSessionId() << 24;
    Disk disk = machine.disk;
    for (RecoveredCopy recovered : disk.recoverCopies()) {
      boolean reliable =
          registration.getDiskIsCurrent()
              && disk.reliableLogEnds.getOrDefault(recovered.getCopyId(), -1L)
                  == recovered.getEnd();
      SimulatedCopy copy = openCopy(recovered.getShardId(), recovered.getCopyId());
      world.scheduler.trace(
          copy, () -> "restored with log end " + recovered.getEnd() + ", reliable " + reliable);
      node.restoreCopy(recovered, copy, reliable);
    }
    disk.sessionId = registration.getSessionId();
    disk.reliableLogEnds = Map.of();
    writeCheckpoint(node);
    loop.scheduleRepeatedly(
        ReplicationNode.TICK_INTERVAL.toNanos(), () -> callReplication(this::tick));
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

  boolean isIdle() {
    return replication != null && replication.listActiveShards().isEmpty();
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
      machine.disk.reliableLogEnds = replication.listReliableCopies();
    }
    loop.kill();
    log.close(clean);
  }

  SimulatedCopy installCopy(ShardId shardId, History history) {
    machine.disk.writeCopy(++lastCopyId, shardId, history);
    return openCopy(shardId, lastCopyId);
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
  public void writeLog(byte[] frame, long ticket) {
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
    return installCopy(shardId, History.EMPTY);
  }

  @Override
  public boolean hasWriteLease() {
    return metadata.hasWriteLease();
  }

  @Override
  public boolean isCongested() {
    return log.getLastTicket() - log.getDurableTicket() > 20;
  }

  @Override
  public long getLeasePeriodMillis(IndexInfo index) {
    return world.scenario.retentionLeaseMillis();
  }

  private SimulatedCopy openCopy(ShardId shardId, long copyId) {
    var copy = new SimulatedCopy(this, shardId, copyId);
    copies.put(shardId, copy);
    return copy;
  }

  private void tick(ReplicationNode node) {
    node.tick();
    copies.values().forEach(SimulatedCopy::tick);
    if (world.scheduler.sampleBoolean(0.05)) {
      trimLog(node);
      world.histories.checkCatalogFreshness(
          getState(), loop.toTrueNanos(metadata.getCatalogFreshAtNanos()));
    }
  }

  private void trimLog(ReplicationNode node) {
    Checkpoint pending = checkpoint;
    if (pending == null) {
      writeCheckpoint(node);
    } else if (pending.ticket <= log.getDurableTicket()
        && copies.values().stream()
            .allMatch(
                copy ->
                    copy.getFlushed().getEnd()
                        >= pending.requiredEnds.getOrDefault(copy.getCopyId(), 0L))) {
      log.deleteBefore(pending.ticket);
      checkpoint = null;
    }
  }

  private void writeCheckpoint(ReplicationNode node) {
    if (!copies.isEmpty()) {
      node.flush();
      Map<Long, Long> requiredEnds = node.writeCheckpoint();
      checkpoint = new Checkpoint(log.getLastTicket(), requiredEnds);
    }
  }
}
