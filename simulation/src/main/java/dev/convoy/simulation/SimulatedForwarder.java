package dev.convoy.simulation;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.ForwardedWrite;
import dev.convoy.protocol.write.ForwardedWrite.Request;
import dev.convoy.protocol.write.ForwardedWrite.Response;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a client's bulk on a node of any region, and hosts both ends of its {@link ForwardedWrite}.
 */
final class SimulatedForwarder implements ForwardedWrite.Host {
  /** Two events, so that some requests take several parts. */
  private static final int MAX_PART_BYTES = 50;

  private static final long RESPONSE_TIMEOUT_NANOS = 20 * Scheduler.SECOND;
  private static final long POLL_INTERVAL_NANOS = 100 * Scheduler.MILLISECOND;

  private final NodeProcess node;
  private final World world;
  private boolean isFinished;

  SimulatedForwarder(NodeProcess node) {
    this.node = node;
    world = node.world;
  }

  void writeItems(List<BulkItem> items, Runnable completion) {
    new SimulatedBulk(node, items, token -> forwardItems(items, token, completion)).start();
  }

  @Override
  public ClusterState getState() {
    return node.getState();
  }

  @Override
  public int drawRandomInt() {
    return world.scheduler.random.nextInt();
  }

  @Override
  public RequestLeases getLeases() {
    return node.requestLeases;
  }

  @Override
  public Duration getResponseTimeout() {
    return Duration.ofNanos(RESPONSE_TIMEOUT_NANOS);
  }

  @Override
  public void sendRenewal(
      String address, LeaseGrant renewal, Consumer<@Nullable ClockTime> callback) {
    new SimulatedRenewals(node).sendRenewal(address, renewal, callback);
  }

  @Override
  public void sendToLeader(
      String address, Request request, LeaseGrant lease, Consumer<Response> callback) {
    Machine machine = world.getMachine(address);
    if (machine.getProcess() == null) {
      node.loop.schedule(
          Scheduler.MILLISECOND,
          () -> callback.accept(new ForwardedWrite.Lost("connection refused", false)));
      return;
    }
    boolean breaksConnection = world.faultsStarted && world.scheduler.sampleBoolean(0.1);
    node.loop.schedule(
        breaksConnection ? Scheduler.MILLISECOND : RESPONSE_TIMEOUT_NANOS,
        () -> callback.accept(new ForwardedWrite.Lost("no response", true)));
    var received =
        new Request(
            request.leaderUuid(), request.epoch(), BulkItem.copyWithoutResults(request.items()));
    String lineage = getState().cluster().getCatalog().getLineage();
    Consumer<NodeProcess> handler =
        remote -> {
          Consumer<Response> responder =
              response -> {
                ClockTime reading = remote.requestLeases.readClock();
                world.network.send(
                    machine.host,
                    node.loop,
                    () -> {
                      node.requestLeases.recordReading(address, reading);
                      callback.accept(response);
                    });
              };
          remote.loop.schedule(
              received.isEpochKnown(remote.getState()) ? 0 : POLL_INTERVAL_NANOS,
              () -> answerRequest(remote, received, lease, lineage, responder));
        };
    world.network.send(
        node.machine.host, machine.host, SimulatedBulk.runOnce(() -> machine.execute(handler)));
  }

  @Override
  public void writeLocally(List<BulkItem> items, Consumer<Response> callback) {
    new SimulatedBulk(
            node, items, token -> callback.accept(new ForwardedWrite.Answered(items, token)))
        .start();
  }

  @Override
  public void scheduleTask(Duration delay, Runnable task) {
    node.loop.schedule(delay.toNanos(), task);
  }

  private void forwardItems(List<BulkItem> items, CheckpointToken token, Runnable completion) {
    var write =
        new ForwardedWrite(
            this,
            ForwardedWrite.listForwardedItems(getState().cluster(), items),
            MAX_PART_BYTES,
            token,
            _ -> {
              isFinished = true;
              completion.run();
            });
    write.start();
    pollProgress(write);
  }

  private void pollProgress(ForwardedWrite write) {
    if (!isFinished) {
      write.checkProgress();
      node.loop.schedule(POLL_INTERVAL_NANOS, () -> pollProgress(write));
    }
  }

  /** Runs on {@code remote}, which has received this forwarder's {@code request}. */
  private void answerRequest(
      NodeProcess remote,
      Request request,
      LeaseGrant lease,
      String senderLineage,
      Consumer<Response> responder) {
    ClusterInfo cluster = remote.getState().cluster();
    try {
      request.admitItems(cluster);
      Invariant.SINGLE_WRITABLE_REGION.check(
          request.items().getFirst().getResult() != null
              || cluster.getCatalog().getLineage().equals(senderLineage),
          () ->
              "%s takes a write that a cluster of another lineage forwarded"
                  .formatted(cluster.getName()));
      world.countEvent("forwarded requests");
      new SimulatedBulk(
              remote,
              request.items(),
              lease,
              () -> isFinished && getState().cluster().getEpoch() == request.epoch(),
              token -> responder.accept(new ForwardedWrite.Answered(request.items(), token)))
          .start();
    } catch (ConvoyException refusal) {
      responder.accept(new ForwardedWrite.Failed(refusal));
    }
  }
}
