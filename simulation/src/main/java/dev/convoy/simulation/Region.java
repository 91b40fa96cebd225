package dev.convoy.simulation;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One cluster with its object store. */
final class Region {
  final World world;
  final String name;
  final List<Machine> machines;
  final MetadataLog metadata = new MetadataLog();
  final ObjectStore store = new ObjectStore();
  private ControllerProcess controller;

  /** A deposed Raft leader keeps answering until it tries to commit or is killed. */
  private @Nullable ControllerProcess deposedController;

  Region(World world, String name, int nodeCount) {
    this.world = world;
    this.name = name;
    this.machines =
        IntStream.range(0, nodeCount).mapToObj(index -> new Machine(this, index)).toList();
    if (world.scenario.hasWrongClocks()) {
      WallClockFaults.skewRegion(world.scheduler, machines);
    }
    this.controller = new ControllerProcess(this, true);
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
        deposedController != null && world.scheduler.random.nextBoolean()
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
    world.scheduler.schedule(electionNanos, () -> controller = new ControllerProcess(this, false));
    world.scheduler.schedule(
        deposedLifetimeNanos,
        () -> {
          previous.loop.kill();
          deposedController = null;
        });
  }

  @Override
  public String toString() {
    return name;
  }
}
