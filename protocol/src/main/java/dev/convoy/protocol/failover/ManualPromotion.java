package dev.convoy.protocol.failover;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.ShardSurvey;
import dev.convoy.protocol.controller.CatalogMirror;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An operator's request to lead, and the progress of draining the current leader. */
public final class ManualPromotion {
  /** Covers a full lease, plus another one if a voter's controller changes meanwhile. */
  public static final Duration TIMEOUT = Duration.ofSeconds(40);

  /** A lagging successor takes over anyway; the rest arrives by tail recovery. */
  private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final boolean forced;
  private final long startNanos;
  private long switchoverVersion;
  private @Nullable ShardSurvey finalEnds;
  private boolean caughtUp;

  ManualPromotion(boolean forced, long nowNanos) {
    this.forced = forced;
    this.startNanos = nowNanos;
  }

  /**
   * Returns whether the caller should survey this cluster's shards for {@link #recordLocalEnds}.
   */
  public boolean needsLocalEnds() {
    return finalEnds != null && !caughtUp;
  }

  public void recordLocalEnds(Map<ShardId, Long> localEnds) {
    caughtUp =
        finalEnds != null
            && finalEnds.getSamplesList().stream()
                .allMatch(
                    sample ->
                        localEnds.getOrDefault(ShardId.fromKey(sample.getKey()), 0L)
                            >= sample.getEnd());
  }

  void recordResponse(FailoverMessage response) {
    if (response.hasFinalEnds()) {
      switchoverVersion = response.getSwitchoverVersion();
      finalEnds = response.getFinalEnds();
      caughtUp = false;
    }
  }

  /** Call when the leader changed: its successor must be drained anew. */
  void forgetFinalEnds() {
    switchoverVersion = 0;
    finalEnds = null;
    caughtUp = false;
  }

  boolean isForced() {
    return forced;
  }

  long getSwitchoverVersion() {
    return switchoverVersion;
  }

  boolean isDrained(ClusterInfo cluster) {
    return caughtUp && CatalogMirror.getAppliedVersion(cluster) >= switchoverVersion;
  }

  boolean isDraining(ClusterInfo cluster, long nowNanos) {
    return !isDrained(cluster) && nowNanos - startNanos < MAX_DRAIN_NANOS;
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - startNanos > TIMEOUT.toNanos();
  }
}
