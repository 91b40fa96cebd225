package dev.convoy.simulation;

import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.request.LeaseRenewer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries the renewals of one node's request leases, and their responses. */
record SimulatedRenewals(NodeProcess node) implements LeaseRenewer.Sender {
  private static final long RENEWAL_TIMEOUT_NANOS = 5 * Scheduler.SECOND;

  @Override
  public void sendRenewal(
      String address, LeaseGrant renewal, Consumer<@Nullable ClockTime> callback) {
    World world = node.world;
    Machine machine = world.getMachine(address);
    var answer = new CompletableFuture<@Nullable ClockTime>();
    var _ = answer.thenAccept(reading -> node.loop.schedule(0, () -> callback.accept(reading)));
    node.loop.schedule(RENEWAL_TIMEOUT_NANOS, () -> answer.complete(null));
    Consumer<NodeProcess> handler =
        remote -> {
          ClockTime reading = remote.requestLeases.received.recordRenewal(renewal);
          world.network.send(machine.host, node.loop, () -> answer.complete(reading));
        };
    world.network.send(node.machine.host, machine.host, () -> machine.execute(handler));
  }
}
