package dev.convoy.simulation;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.write.WriteDetours;
import org.jspecify.annotations.Nullable;

/** Hosts one node's {@link WriteDetours}, and carries messages directly or through a relay. */
final class SimulatedDetours implements WriteDetours.Host {
  private final NodeProcess node;
  private final WriteDetours detours;

  SimulatedDetours(NodeProcess node) {
    this.node = node;
    detours = new WriteDetours(node.machine.host.name, this);
    node.loop.scheduleRepeatedly(WriteDetours.TICK_INTERVAL.toNanos(), detours::tick);
  }

  WriteDetours.Request startRequest(NodeInfo target, Runnable onAbandoned) {
    return detours.startRequest(target, onAbandoned);
  }

  void sendRequest(Machine target, @Nullable NodeInfo relay, Runnable delivery) {
    sendMessage(node.machine, relay, target, delivery);
  }

  void sendResponse(Machine source, @Nullable NodeInfo relay, Runnable delivery) {
    sendMessage(source, relay, node.machine, () -> node.loop.execute(delivery));
  }

  @Override
  public ClusterState getState() {
    return node.getState();
  }

  @Override
  public long getNowNanos() {
    return node.loop.getNanoTime();
  }

  @Override
  public void sendProbe(NodeInfo target, @Nullable NodeInfo relay, Runnable onAnswer) {
    Machine machine = node.world.getMachine(target.getTransportAddress());
    sendRequest(machine, relay, () -> machine.execute(_ -> sendResponse(machine, relay, onAnswer)));
  }

  private void sendMessage(
      Machine source, @Nullable NodeInfo relay, Machine destination, Runnable delivery) {
    Network network = node.world.network;
    if (relay == null) {
      network.send(source.host, destination.host, delivery);
    } else {
      Machine middle = node.world.getMachine(relay.getTransportAddress());
      network.send(
          source.host,
          middle.host,
          () -> middle.execute(_ -> network.send(middle.host, destination.host, delivery)));
    }
  }
}
