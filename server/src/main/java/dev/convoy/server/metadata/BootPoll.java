package dev.convoy.server.metadata;

import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.protocol.failover.NodeLeaseTracker;
import dev.convoy.transport.Action;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Asks the controllers whether a new Raft leader follows a boot, or only a controller failover. */
final class BootPoll {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  private BootPoll() {}

  /**
   * Completes with false once a majority has {@link NodeLeaseTracker#hasWitnessedBoot witnessed}
   * the recorded boot, and with true if the answers show no such majority.
   */
  static CompletableFuture<Boolean> detectBoot(LeaderContext context) {
    Set<String> members = context.raft().getMembers();
    var isBoot = new CompletableFuture<Boolean>();
    var witnessCount = new AtomicInteger();
    var pendingCount = new AtomicInteger(members.size());
    for (String member : members) {
      var _ =
          context
              .transport()
              .request(
                  Objects.requireNonNull(context.controllers().getAddresses().get(member)),
                  Action.CONTROLLER_HEARTBEAT,
                  ControllerHeartbeat.getDefaultInstance().toByteArray(),
                  PROBE_TIMEOUT)
              .thenApply(
                  bytes -> MetadataCodec.parse(ControllerStatus.parser(), bytes).getBootWitnessed())
              .exceptionally(_ -> false)
              .thenAccept(
                  isWitness -> {
                    if (isWitness && witnessCount.incrementAndGet() > members.size() / 2) {
                      isBoot.complete(false);
                    } else if (pendingCount.decrementAndGet() == 0) {
                      isBoot.complete(true);
                    }
                  });
    }
    return isBoot;
  }
}
