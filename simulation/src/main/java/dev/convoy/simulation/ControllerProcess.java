package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;

import com.google.protobuf.TextFormat;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Epochs;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.placement.WriteTargets;
import dev.convoy.protocol.failover.CatalogLeases;
import dev.convoy.protocol.failover.LeadershipConfirmation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One term of a region's Raft leader: runs batches on the real {@link Controller} and commits them.
 */
final class ControllerProcess {
  private static final long TICK_NANOS = 100 * MILLISECOND;
  private static final long NODE_TIMEOUT_NANOS = 1000 * MILLISECOND;

  private static final long RAFT_TERM = 1;
  private static final String RAFT_PEER = RaftGroup.MEMBERS.getLast();
  private static final Set<String> RAFT_MEMBERS = Set.copyOf(RaftGroup.MEMBERS);

  final Region region;
  final EventLoop loop;
  final Controller controller;
  final FailoverHost failover;
  final CatalogHost catalog;
  final WriteTargets writeTargets;
  private final CatalogLeases catalogLeases;
  private final World world;

  private final LeadershipConfirmation confirmation = new LeadershipConfirmation(RAFT_TERM);
  private final long startNanos;
  private final Map<Long, Long> heartbeatNanosBySession = new HashMap<>();
  private final Map<Long, CommandResult> batchReceipts = new HashMap<>();
  private final List<Runnable> queuedTasks = new ArrayList<>();
  private final List<Runnable> commitCallbacks = new ArrayList<>();
  private @Nullable MetadataDelta uncommittedDelta;
  private ClusterState committedState;

  /** The states of the next delta that directly follow an update from the leader's catalog. */
  private final List<ClusterState> mirroredStates = new ArrayList<>();

  private boolean deposed;
  private boolean losesCommands;
  private long stallNanos;
  private boolean stallsOnlyNewEpoch;
  private boolean isStalled;
  private long batchStartNanos;

  ControllerProcess(Region region, boolean isBoot) {
    this.region = region;
    world = region.world;
    loop = new EventLoop(world.scheduler, new Host(region.name + "-controller", region.name));
    loop.host.wallClockOffsetMillis =
        world.scheduler.sampleElement(region.machines).host.wallClockOffsetMillis;
    startNanos = loop.getNanoTime();
    writeTargets = new WriteTargets(startNanos);
    committedState = region.getState();
    catalogLeases = new CatalogLeases(committedState.version(), startNanos);
    controller =
        new Controller(
            region.name,
            region.getState(),
            (current, update, _, _) -> SimulatedMappings.mergeJson(current, update),
            world.scheduler.random.split());

    region.controllerLoops.add(loop);
    if (region.getState().version() == 0
        && world.scenario.faults().contains(Scenario.Fault.UPGRADE)) {
      controller.update(
          loop.getWallTimeMillis(),
          transaction ->
              transaction.updateCluster(
                  cluster -> cluster.setFeatureLevel(FeatureLevel.MIN_SUPPORTED.getNumber())));
    }
    failover = new FailoverHost(this, isBoot);
    if (!region.restoredUuid.isEmpty()) {
      controller.execute(
          Command.newBuilder()
              .setCheckBoot(Boots.createRestoreEvidence(region.restoredUuid))
              .build(),
          loop.getWallTimeMillis());
    }
    catalog = new CatalogHost(this);
    SimulatedSurveyor.start(this);
    loop.scheduleRepeatedly(TICK_NANOS, () -> submitTask(this::runMaintenance));
  }

  ClusterState getCommittedState() {
    return committedState;
  }

  boolean isCommitting() {
    return uncommittedDelta != null;
  }

  /**
   * Makes a batch take {@code durationNanos}, as a long transaction would.
   *
   * @param onlyNewEpoch whether that is the batch which enters the next epoch, or else the next one
   */
  void stallBatch(long durationNanos, boolean onlyNewEpoch) {
    stallNanos = durationNanos;
    stallsOnlyNewEpoch = onlyNewEpoch;
  }

  /** Runs {@code task} in the next batch. */
  void submitTask(Runnable task) {
    queuedTasks.add(task);
    if (queuedTasks.size() == 1) {
      loop.schedule(0, this::runBatch);
    }
  }

  void runAfterCommit(Runnable callback) {
    commitCallbacks.add(callback);
  }

  /** Calls {@code callback} after the commit, unless the controller refuses the command. */
  void executeCommand(long commandId, Command command, Consumer<CommandResult> callback) {
    if (losesCommands) {
      return;
    }
    submitTask(
        () -> {
          try {
            updateLeaseHeld();
            boolean repeatsAcceptedLoss =
                command.hasAcceptLoss()
                    && controller.getState().cluster().getLeadership().getLossAccepted();
            CommandResult known = region.metadata.receipts.get(commandId);
            CommandResult result =
                known != null
                    ? known
                    : batchReceipts.computeIfAbsent(
                        commandId, _ -> controller.execute(command, loop.getWallTimeMillis()));
            recordHeartbeat(result.getSessionId());
            if (command.hasAcceptLoss()) {
              world.exemptions.recordAcceptedLoss(region, repeatsAcceptedLoss);
            }
            runAfterCommit(() -> answerCommand(command, result, callback));
          } catch (ConvoyException refusal) {
            world.scheduler.trace(loop.host, () -> "refused: " + refusal.getMessage());
            if (refusal.hasCode(ErrorCode.WRITES_BLOCKED) && !world.faultsStarted) {
              // The setup waits for the first lease.
              loop.schedule(TICK_NANOS, () -> executeCommand(commandId, command, callback));
            }
          }
        });
  }

  private void answerCommand(
      Command command, CommandResult result, Consumer<CommandResult> callback) {
    if (!CatalogLeases.isUserChange(command)) {
      callback.accept(result);
      return;
    }
    MetadataLog log = region.metadata;
    catalogLeases.waitUntilApplied(
        result.getVersion(),
        loop.getNanoTime(),
        () -> {
          log.acknowledgedVersion = Math.max(log.acknowledgedVersion, result.getVersion());
          callback.accept(result);
        });
  }

  void recordHeartbeat(long sessionId) {
    heartbeatNanosBySession.put(sessionId, loop.getNanoTime());
  }

  /** The verdict lasts until the next maintenance tick finds the node's heartbeats. */
  void declareDead(String nodeName) {
    loop.execute(
        () -> submitTask(() -> controller.setNodeAlive(nodeName, false, loop.getWallTimeMillis())));
  }

  /** Returns the latest time at which no successor existed. */
  long getConfirmedAtNanos() {
    return confirmation.getConfirmedAtNanos(RAFT_MEMBERS, loop.getNanoTime());
  }

  /** Returns a time before which the committed state holds every catalog change, or NEVER. */
  long getCatalogFreshAtNanos() {
    return failover
        .getAuthority()
        .getCatalogFreshAtNanos(
            committedState.cluster(), getConfirmedAtNanos(), catalog.getMirroredAtNanos());
  }

  ControllerStatus answerHeartbeat(ControllerHeartbeat heartbeat) {
    long confirmedAtNanos = getConfirmedAtNanos();
    long nowNanos = loop.getNanoTime();
    return catalogLeases
        .grantLease(
            heartbeat,
            confirmedAtNanos,
            nowNanos,
            () ->
                failover
                    .getAuthority()
                    .createStatus(
                        committedState, confirmedAtNanos, catalog.getMirroredAtNanos(), nowNanos))
        .setAnnouncedEpoch(catalogLeases.getAnnouncedEpoch(committedState, nowNanos))
        .build();
  }

  boolean isDeposed() {
    return deposed;
  }

  /** An entry in flight may still commit, without anyone learning its results. */
  void depose() {
    deposed = true;
    // Its first commit would stop it, and with it the renewal of leases.
    losesCommands = world.scheduler.sampleBoolean(0.7);
    if (uncommittedDelta != null && world.scheduler.random.nextBoolean()) {
      appendToLog(uncommittedDelta);
    }
  }

  private void updateLeaseHeld() {
    controller.setLeaseHeld(
        failover
            .getAuthority()
            .holdsWriteLease(controller.getState().cluster(), loop.getNanoTime()));
  }

  private void exchangeHeartbeats() {
    region.raft.answerHeartbeats(this);
    confirmation.recordPeerTerm(RAFT_PEER, deposed ? RAFT_TERM + 1 : RAFT_TERM, loop.getNanoTime());
  }

  private void runMaintenance() {
    exchangeHeartbeats();
    updateLeaseHeld();
    for (NodeInfo node : controller.getState().nodes().values()) {
      Long heardNanos = heartbeatNanosBySession.get(node.getSessionId());
      boolean alive =
          heardNanos != null
              ? loop.getNanoTime() - heardNanos < NODE_TIMEOUT_NANOS
              : node.getAlive() && loop.getNanoTime() - startNanos < NODE_TIMEOUT_NANOS;
      if (alive != node.getAlive()) {
        controller.setNodeAlive(node.getName(), alive, loop.getWallTimeMillis());
      }
    }
    controller.update(
        loop.getWallTimeMillis(),
        transaction -> writeTargets.checkShards(transaction, loop.getNanoTime()));
    controller.tick(loop.getWallTimeMillis());
    catalog.tick();
  }

  private void runBatch() {
    if (isStalled || uncommittedDelta != null || queuedTasks.isEmpty()) {
      return;
    }
    batchStartNanos = world.scheduler.getNowNanos();
    controller.advanceTime(loop.getNanoTime());
    drainTasks(queuedTasks);
    failover.tick();
    if (stallNanos > 0
        && (!stallsOnlyNewEpoch
            || controller.getState().cluster().getEpoch() != committedState.cluster().getEpoch())) {
      world.countEvent("stalled batches");
      isStalled = true;
      runOtherThreads(loop.getNanoTime() + stallNanos);
      stallNanos = 0;
    } else {
      commitBatch();
    }
  }

  /** Does the work of the server's other threads until a stalled batch ends at {@code endNanos}. */
  private void runOtherThreads(long endNanos) {
    if (loop.getNanoTime() < endNanos) {
      exchangeHeartbeats();
      failover.sendFallbackRequests();
      loop.schedule(TICK_NANOS, () -> runOtherThreads(endNanos));
    } else {
      isStalled = false;
      commitBatch();
      runBatch();
    }
  }

  private void commitBatch() {
    MetadataDelta delta = controller.takeDelta();
    uncommittedDelta = delta;
    List<ClusterState> intermediateStates = List.copyOf(mirroredStates);
    mirroredStates.clear();
    List<Runnable> callbacks = new ArrayList<>(commitCallbacks);
    commitCallbacks.clear();
    if (delta == null) {
      drainTasks(callbacks);
    } else {
      world.retention.checkDelta(committedState, intermediateStates, delta, batchStartNanos);
      loop.schedule(
          world.scheduler.sampleNanos(MILLISECOND, 30 * MILLISECOND),
          () -> finishCommit(delta, callbacks));
    }
  }

  /** Call it after each response to a poll of another cluster's catalog. */
  void recordCatalogResponse() {
    if (!Leadership.isLeader(controller.getState().cluster())) {
      mirroredStates.add(controller.getState());
    }
  }

  private void finishCommit(MetadataDelta delta, List<Runnable> callbacks) {
    if (isDeposed()) {
      return;
    }
    appendToLog(delta);
    uncommittedDelta = null;
    committedState = region.getState();
    for (Machine machine : region.machines) {
      world.network.send(
          loop.host,
          machine.host,
          () -> machine.execute(node -> node.metadata.fetchState(delta.getVersion())));
    }
    drainTasks(callbacks);
    runBatch();
  }

  private void appendToLog(MetadataDelta delta) {
    if (delta.getCluster().getEpoch() > Math.max(1, region.getState().cluster().getEpoch())) {
      world.scheduler.trace(
          loop.host,
          () ->
              "EPOCH %s, led by %s"
                  .formatted(
                      Epochs.format(delta.getCluster().getEpoch()),
                      delta.getCluster().getLeader()));
    }
    if (delta.getShardsList().stream().anyMatch(shard -> shard.getAutomaticReplicasCount() > 0)) {
      world.countEvent("commits with automatic replicas");
    }
    if (delta.getIndicesList().stream()
        .anyMatch(index -> !index.getStream().isEmpty() && index.getShardCount() > 1)) {
      world.countEvent("commits with several replica sets");
    }
    region.raft.commitEntry();
    region.metadata.append(delta);
    if (!world.hasJoined(region)) {
      delta.getIndicesList().forEach(index -> world.catalogs.indicesOfJoiners.add(index.getUuid()));
    }
    world.exemptions.recordCommit(region, committedState.cluster(), region.getState().cluster());
    world.scheduler.trace(loop.host, () -> formatDelta(delta));
    if (delta.hasCluster()
        || delta.getStreamsCount() + delta.getIndicesCount() + delta.getRemovedShardsCount() > 0) {
      world.catalogs.checkState(committedState, region.getState());
      world.freezes.checkState(region, committedState, region.getState());
    }
  }

  private static void drainTasks(List<Runnable> tasks) {
    List<Runnable> batch = List.copyOf(tasks);
    tasks.clear();
    batch.forEach(Runnable::run);
  }

  private static String formatDelta(MetadataDelta delta) {
    TextFormat.Printer printer = TextFormat.printer().emittingSingleLine(true);
    var text = new StringBuilder(printer.printToString(delta.toBuilder().clearShards()));
    delta
        .getShardsList()
        .forEach(
            shard ->
                text.append('\n')
                    .append(ShardId.fromKey(shard.getKey()))
                    .append(' ')
                    .append(printer.printToString(shard.toBuilder().clearKey())));
    return text.toString();
  }
}
