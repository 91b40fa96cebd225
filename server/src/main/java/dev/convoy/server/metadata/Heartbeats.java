package dev.convoy.server.metadata;

import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.protocol.failover.WriteLease;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's heartbeats to every controller. The responses name the Raft leader and carry the catalog
 * freshness and the write lease, both dated from the heartbeat's send time.
 */
final class Heartbeats {
  private static final Duration LEADER_INTERVAL = Duration.ofMillis(100);
  private static final Duration STANDBY_INTERVAL = Duration.ofMillis(400);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long NEVER_FRESH_NANOS = TimeUnit.DAYS.toNanos(365);
  private static final int MAX_PENDING_VERSIONS = 64;

  private final String nodeName;
  private final Transport transport;
  private final ControllerDirectory controllers;
  private final Set<String> startedControllers = ConcurrentHashMap.newKeySet();
  private final LeaderClient client;
  private final Async timer;
  private final Supplier<@Nullable LeaderSession> localSession;

  /** Freshness that counts once the node's state reaches the key's version. */
  private final TreeMap<Long, Long> freshAtNanosByVersion = new TreeMap<>();

  private volatile long sessionId;
  private volatile long catalogFreshAtNanos = System.nanoTime() - NEVER_FRESH_NANOS;
  private volatile WriteLease lease = WriteLease.NONE;
  private long stateVersion;
  private long leaderTerm;

  Heartbeats(
      String nodeName,
      Transport transport,
      ControllerDirectory controllers,
      LeaderClient client,
      Async timer,
      Supplier<@Nullable LeaderSession> localSession) {
    this.nodeName = nodeName;
    this.transport = transport;
    this.controllers = controllers;
    this.client = client;
    this.timer = timer;
    this.localSession = localSession;
  }

  /** Starts the heartbeats to each controller that gets none yet. */
  void startMissing() {
    for (String name : controllers.getAddresses().keySet()) {
      if (startedControllers.add(name)) {
        sendHeartbeat(name, true);
      }
    }
  }

  void setSessionId(long newSessionId) {
    sessionId = newSessionId;
  }

  long getCatalogFreshAtNanos() {
    return catalogFreshAtNanos;
  }

  WriteLease getLease() {
    return lease;
  }

  /** Call after a state of {@code version} has become visible on this node. */
  synchronized void recordStateVersion(long version) {
    stateVersion = version;
    Collection<Long> reached = freshAtNanosByVersion.headMap(version, true).values();
    long newest = reached.stream().reduce(catalogFreshAtNanos, Math::max);
    catalogFreshAtNanos = newest;
    reached.clear();
  }

  /** A node that hears no responses learns of no placement, so it must not count as alive. */
  private void sendHeartbeat(String controller, boolean previousWasAnswered) {
    String address = Objects.requireNonNull(controllers.getAddresses().get(controller));
    byte[] payload =
        ControllerHeartbeat.newBuilder()
            .setNode(nodeName)
            .setSessionId(previousWasAnswered ? sessionId : 0)
            .build()
            .toByteArray();
    long sentAtNanos = System.nanoTime();
    Async.addCallbacks(
        transport
            .request(address, Action.CONTROLLER_HEARTBEAT, payload, TIMEOUT)
            .thenApply(bytes -> MetadataCodec.parse(ControllerStatus.parser(), bytes)),
        status -> {
          LeaderSession session = localSession.get();
          timer.schedule(
              status.getLeader() || (session != null && session.needsConfirmationFrom(controller))
                  ? LEADER_INTERVAL
                  : STANDBY_INTERVAL,
              () -> sendHeartbeat(controller, true));
          if (session != null && !controller.equals(nodeName)) {
            session.recordPeerTerm(controller, status.getRaftTerm(), sentAtNanos);
          }
          if (status.getLeader() && recordLeaderStatus(status, sentAtNanos)) {
            client.setLeader(address);
          }
        },
        _ -> timer.schedule(LEADER_INTERVAL, () -> sendHeartbeat(controller, false)));
  }

  /** Returns whether the sender is the newest leader that this node has heard from. */
  private synchronized boolean recordLeaderStatus(ControllerStatus status, long sentAtNanos) {
    if (status.hasCatalogAgeNanos()) {
      freshAtNanosByVersion.merge(
          status.getStateVersion(),
          sentAtNanos + WriteLease.discountClockDrift(-status.getCatalogAgeNanos()),
          Math::max);
      if (freshAtNanosByVersion.size() > MAX_PENDING_VERSIONS) {
        freshAtNanosByVersion.pollLastEntry();
      }
      recordStateVersion(stateVersion);
    }
    var offered =
        new WriteLease(
            status.getLeaseEpoch(),
            sentAtNanos + WriteLease.discountClockDrift(status.getLeaseRemainingNanos()));
    if (offered.epoch() > lease.epoch()
        || (offered.epoch() == lease.epoch()
            && offered.expiresAtNanos() > lease.expiresAtNanos())) {
      lease = offered;
    }

    leaderTerm = Math.max(leaderTerm, status.getRaftTerm());
    return status.getRaftTerm() == leaderTerm;
  }
}
