package dev.convoy.simulation;

import static dev.convoy.protocol.replication.CopyStatus.NEVER;
import static dev.convoy.simulation.Scheduler.MILLISECOND;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.protocol.controller.Leadership;
import dev.convoy.protocol.failover.WriteLease;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node process's registration, heartbeats, write lease and view of the cluster state. */
final class MetadataClient {
  private static final long HEARTBEAT_INTERVAL_NANOS = 300 * MILLISECOND;

  private final NodeProcess node;
  private final Region region;
  private final EventLoop loop;
  private final long registrationId;
  private final Map<Long, Long> leaseExpiryByEpoch = new HashMap<>();
  private @Nullable CommandResult registration;
  private ClusterState state = ClusterState.EMPTY;
  private long catalogFreshAtNanos = NEVER;
  private int unansweredHeartbeatCount;

  MetadataClient(NodeProcess node) {
    this.node = node;
    region = node.machine.region;
    loop = node.loop;
    registrationId = region.world.scheduler.random.nextLong();
    loop.schedule(0, this::sendHeartbeat);
    loop.scheduleRepeatedly(HEARTBEAT_INTERVAL_NANOS, this::sendHeartbeat);
  }

  ClusterState getState() {
    return state;
  }

  long getCatalogFreshAtNanos() {
    return catalogFreshAtNanos;
  }

  boolean hasWriteLease() {
    ClusterInfo cluster = state.cluster();
    return !Leadership.isFenced(cluster)
        && (!Leadership.hasGroup(cluster)
            || leaseExpiryByEpoch.getOrDefault(cluster.getEpoch(), NEVER) > loop.getNanoTime());
  }

  /**
   * Calls {@code callback}, possibly never or twice, once this node's state includes the command.
   */
  void submitCommand(Command command, Runnable callback) {
    sendCommand(
        region.world.scheduler.random.nextLong(),
        command,
        result -> {
          adoptState(result.getVersion());
          callback.run();
        });
  }

  /** The delay makes nodes learn of one change at different times. */
  void fetchState(long version) {
    if (version > state.version()) {
      loop.schedule(
          region.world.scheduler.sampleNanos(MILLISECOND / 10, 100 * MILLISECOND),
          () -> adoptState(version));
    }
  }

  private void adoptState(long version) {
    if (registration != null && version >= registration.getVersion() && version > state.version()) {
      long baseVersion = state.version();
      state = region.metadata.getState(version);
      if (state.nodes().getOrDefault(loop.host.name, NodeInfo.getDefaultInstance()).getSessionId()
          != registration.getSessionId()) {
        // The node was removed, or an earlier boot's registration arrived late. It exits and
        // restarts.
        loop.schedule(
            0,
            () -> {
              node.machine.stopProcess(false);
              node.machine.startProcess();
            });
      }
      if (baseVersion == 0) {
        node.startReplication(registration);
      }
      node.callReplication(
          replication ->
              replication.onStateChanged(
                  state, region.metadata.computeDelta(baseVersion, version), catalogFreshAtNanos));
    }
  }

  private void sendCommand(long commandId, Command command, Consumer<CommandResult> callback) {
    region.sendToController(
        loop.host,
        controller ->
            controller.executeCommand(
                commandId,
                command,
                result ->
                    region.world.network.send(
                        controller.loop.host, loop, () -> callback.accept(result))));
  }

  private void sendHeartbeat() {
    if (registration == null) {
      RegisterNode.Builder request =
          RegisterNode.newBuilder()
              .setNode(node.machine.info)
              .setPreviousSessionId(node.machine.disk.sessionId);
      sendCommand(
          registrationId,
          Command.newBuilder().setRegisterNode(request).build(),
          result -> {
            registration = result;
            fetchState(result.getVersion());
          });
      return;
    }
    // A node that hears no responses learns of no placement, so it must not count as alive.
    long sessionId = unansweredHeartbeatCount++ < 3 ? registration.getSessionId() : 0;
    long sentAtNanos = loop.getNanoTime();
    region.sendToController(
        loop.host,
        controller -> {
          controller.recordHeartbeat(sessionId);
          ClusterState committed = controller.getCommittedState();
          WriteLease lease = controller.failover.getLease();
          boolean grantsLease =
              lease.epoch() == committed.cluster().getEpoch()
                  && !Leadership.isFenced(committed.cluster());
          long expiresAtNanos =
              controller.loop.convertTime(
                  grantsLease ? lease.expiresAtNanos() : NEVER, sentAtNanos);
          long freshAtNanos =
              controller.loop.convertTime(controller.catalog.getFreshAtNanos(), sentAtNanos);
          region.world.network.send(
              controller.loop.host,
              loop,
              () -> {
                unansweredHeartbeatCount = 0;
                leaseExpiryByEpoch.merge(lease.epoch(), expiresAtNanos, Math::max);
                fetchState(committed.version());
                if (state.version() >= committed.version()) {
                  catalogFreshAtNanos = Math.max(catalogFreshAtNanos, freshAtNanos);
                }
              });
        });
  }
}
