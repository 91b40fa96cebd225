package dev.convoy.server.console;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Overview;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Summarizes this node's copies on request, so that a node that nobody watches does no work. */
final class NodeSampler {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_RATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(70);

  private final ShardService shards;
  private Map<ShardId, Long> primaryEnds = Map.of();
  private Overview latest = Overview.getDefaultInstance();
  private long sampledAtNanos = System.nanoTime() - MAX_RATE_INTERVAL_NANOS;

  NodeSampler(ShardService shards) {
    this.shards = shards;
  }

  synchronized Overview sampleCopies() {
    long elapsedNanos = System.nanoTime() - sampledAtNanos;
    if (elapsedNanos < MIN_INTERVAL_NANOS) {
      return latest;
    }
    Overview.Builder overview = Overview.newBuilder().setRespondingNodeCount(1);
    Map<ShardId, Long> ends = new HashMap<>();
    long operationCount = 0;
    for (LocalCopy copy : shards.listCopies()) {
      addCopy(overview, copy);
      if (copy.isActivePrimary()) {
        long end = copy.getIndex().getAppliedEnd();
        ends.put(copy.getShardId(), end);
        // A primary that has just moved here did not apply its whole history in this interval.
        operationCount += Math.max(0, end - primaryEnds.getOrDefault(copy.getShardId(), end));
      }
    }
    primaryEnds = ends;
    sampledAtNanos += elapsedNanos;
    latest =
        overview
            .setOperationsPerSecond(
                elapsedNanos < MAX_RATE_INTERVAL_NANOS
                    ? operationCount * 1e9 / elapsedNanos
                    : Double.NaN)
            .build();
    return latest;
  }

  private static void addCopy(Overview.Builder overview, LocalCopy copy) {
    ShardService.State state = copy.getState();
    switch (state) {
      case STARTED -> overview.setStartedCopyCount(overview.getStartedCopyCount() + 1);
      case RECOVERING -> overview.setRecoveringCopyCount(overview.getRecoveringCopyCount() + 1);
      case STALE -> overview.setStaleCopyCount(overview.getStaleCopyCount() + 1);
    }
    if (state != ShardService.State.RECOVERING) {
      overview.setStalenessNanos(Math.max(overview.getStalenessNanos(), copy.getStalenessNanos()));
    }
  }
}
