package dev.convoy.server.metadata.leader;

import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.protocol.controller.raft.BootDetector;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.transport.Action;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks the controllers whether a new Raft leader follows a boot, or only a controller failover. */
final class BootPoll {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  private BootPoll() {}

  /** The verdicts of a {@link BootDetector}. */
  record Result(boolean isBoot, boolean isFromCopies) {}

  static CompletableFuture<Result> detectBoot(LeaderContext context) {
    if (context.raft().isRevivalPending()) {
      // The processes may have kept running while committed entries were lost.
      return CompletableFuture.completedFuture(new Result(true, false));
    }
    Set<String> members = context.raft().getMembers();
    var result = new CompletableFuture<Result>();
    var detector = new BootDetector(members.size());
    for (String member : members) {
      var _ =
          context
              .transport()
              .request(
                  Objects.requireNonNull(context.controllers().getAddresses().get(member)),
                  Action.CONTROLLER_HEARTBEAT,
                  ControllerHeartbeat.getDefaultInstance().toByteArray(),
                  PROBE_TIMEOUT)
              .thenApply(bytes -> MetadataCodec.parse(ControllerStatus.parser(), bytes))
              .whenComplete(
                  (status, _) -> {
                    if (detector.recordAnswer(status)) {
                      result.complete(new Result(detector.isBoot(), detector.isBootFromCopies()));
                    }
                  });
    }
    return result;
  }
}
