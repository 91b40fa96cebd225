package dev.convoy.simulation;

import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One cluster with its object store. */
final class Region {
  private static final long ELECTION_INTERVAL_NANOS = 100 * Scheduler.MILLISECOND;

  final World world;
  final String name;
  final List<Machine> machines;

  final ObjectStore store = new ObjectStore();
  final RaftGroup raft;
  MetadataLog metadata = new MetadataLog();

  /** The writes that have committed on this region's disks, for the checkers. */
  final Map<ShardId, HighWaterMarks> committedMarks = new HashMap<>();

  /** The disks that are detached while the region runs on empty ones. */
  @Nullable Disks intactDisks;

  /** The UUID that an operator declares restored when the region boots, or "". */
  String restoredUuid = "";

  final List<EventLoop> controllerLoops = new ArrayList<>();
  private int stopCount;
  private ControllerProcess controller;

  /** A deposed Raft leader keeps answering until it tries to commit or is killed. */
  private @Nullable ControllerProcess deposedController;

  /** A copy of all that a region has made durable, apart from its object store. */
  record Disks(
      MetadataLog metadata, List<Disk> nodeDisks, Map<ShardId, HighWaterMarks> committedMarks) {}

  Region(World world, String name, int nodeCount) {
    this.world = world;
    this.name = name;
    this.machines =
        IntStream.range(0, nodeCount).mapToObj(index -> new Machine(this, index)).toList();
    if (world.scenario.hasWrongClocks()) {
      WallClockFaults.skewRegion(world.scheduler, machines);
    }
    this.raft = new RaftGroup(this, world.scheduler);
    this.controller = bootControllers();
  }

  ClusterState getState() {
    return metadata.getLatestState();
  }

  ControllerProcess getController() {
    return controller;
  }

  Machine getMachine(String nodeName) {
    return machines.get(Integer.parseInt(nodeName.substring(name.length() + 1)));
  }

  @Nullable SimulatedCopy findCopy(String nodeName, ShardId shardId) {
    NodeProcess process = getMachine(nodeName).getProcess();
    return process == null ? null : process.copies.get(shardId);
  }

  void sendToController(Host source, Consumer<ControllerProcess> request) {
    ControllerProcess target =
        deposedController != null
                && (world.network.isBlocked(source, controller.loop.host)
                    || (world.scheduler.random.nextBoolean()
                        && !world.network.isBlocked(source, deposedController.loop.host)))
            ? deposedController
            : controller;
    world.network.send(source, target.loop, () -> request.accept(target));
  }

  /** Runs an operator's command. It is lost if the controller refuses it or fails. */
  void submitCommand(Command.Builder command) {
    ControllerProcess target = controller;
    target.loop.execute(
        () -> target.executeCommand(world.scheduler.random.nextLong(), command.build(), _ -> {}));
  }

  /** Ends the controller's term now, and starts a successor after {@code electionNanos}. */
  void replaceController(long electionNanos, long deposedLifetimeNanos) {
    ControllerProcess previous = controller;
    if (previous.isDeposed()) {
      return;
    }
    previous.depose();
    deposedController = previous;
    scheduleElection(electionNanos);
    world.scheduler.schedule(
        deposedLifetimeNanos,
        () -> {
          previous.loop.kill();
          deposedController = null;
        });
  }

  /** Stops one member of {@link #raft}. A leader that cannot commit without it ends its term. */
  void stopController(String member, boolean isClean) {
    if (raft.isRequiredByLeader(member)) {
      replaceController(ELECTION_INTERVAL_NANOS, 0);
    }
    raft.stopMember(member, isClean);
  }

  private void scheduleElection(long delayNanos) {
    int expectedStopCount = stopCount;
    world.scheduler.schedule(
        delayNanos,
        () -> {
          if (stopCount != expectedStopCount) {
            return;
          }
          ControllerProcess elected = raft.tryElectLeader();
          if (elected == null) {
            scheduleElection(ELECTION_INTERVAL_NANOS);
          } else {
            controller = elected;
          }
        });
  }

  private ControllerProcess bootControllers() {
    RaftGroup.MEMBERS.forEach(raft::startMember);
    return Stream.generate(() -> Optional.ofNullable(raft.tryElectLeader()))
        .limit(1000)
        .flatMap(Optional::stream)
        .findFirst()
        .orElseThrow();
  }

  int getStopCount() {
    return stopCount;
  }

  /** Kills every process, including the controllers. */
  void stop() {
    stopCount++;
    if (!controller.isDeposed()) {
      controller.depose();
    }
    controllerLoops.forEach(EventLoop::kill);
    controllerLoops.clear();
    RaftGroup.MEMBERS.forEach(member -> raft.stopMember(member, false));
    machines.forEach(machine -> machine.stopProcess(false));
    world.network.resetConnections(name);
  }

  void boot() {
    controller = bootControllers();
    machines.forEach(Machine::startProcess);
  }

  Disks copyDisks() {
    return new Disks(
        metadata.createSnapshot(),
        machines.stream().map(machine -> machine.disk.createSnapshot()).toList(),
        Map.copyOf(committedMarks));
  }

  Disks createEmptyDisks() {
    return new Disks(new MetadataLog(), machines.stream().map(_ -> new Disk()).toList(), Map.of());
  }

  /** The region must be stopped. */
  void installDisks(Disks disks) {
    metadata = disks.metadata.createSnapshot();
    for (int index = 0; index < machines.size(); index++) {
      machines.get(index).disk = disks.nodeDisks.get(index).createSnapshot();
    }
    committedMarks.clear();
    committedMarks.putAll(disks.committedMarks);
    world.catalogs.recordStart(this);
  }

  @Override
  public String toString() {
    return name;
  }
}
