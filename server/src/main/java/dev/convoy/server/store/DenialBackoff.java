package dev.convoy.server.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.model.ShardId;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits the repairs that denied reads cause. A reader that may not list a bucket is denied a
 * missing object, which one repair replaces. If the replacement is denied too, the cause is
 * probably a permission, and further repairs are requested with exponential backoff. Thread-safe.
 */
final class DenialBackoff {
  private static final long MIN_DELAY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofHours(1).toNanos();
  private static final int DELAY_FACTOR = 4;

  private record Source(String cluster, ShardId shardId) {
    Source(Recovery recovery) {
      this(recovery.getSourceCluster(), recovery.getShardId());
    }
  }

  private record Report(String objectName, long sentAtNanos, long delayNanos) {}

  private final LongSupplier nanoClock;
  private final Cache<Source, Report> lastReports;

  DenialBackoff(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastReports =
        Caffeine.newBuilder()
            .ticker(nanoClock::getAsLong)
            .expireAfterAccess(Duration.ofNanos(2 * MAX_DELAY_NANOS))
            .build();
  }

  /** Returns whether the denied read of {@code objectName} is to be reported as damage now. */
  synchronized boolean tryReport(Recovery recovery, String objectName) {
    long nowNanos = nanoClock.getAsLong();
    Report last = lastReports.getIfPresent(new Source(recovery));
    if (last != null && last.objectName.equals(objectName)) {
      // No repair has replaced the object, so the last report may have been lost.
      return true;
    }
    if (last != null && nowNanos - last.sentAtNanos < last.delayNanos) {
      return false;
    }
    long delayNanos =
        last == null ? MIN_DELAY_NANOS : Math.min(DELAY_FACTOR * last.delayNanos, MAX_DELAY_NANOS);
    lastReports.put(new Source(recovery), new Report(objectName, nowNanos, delayNanos));
    return true;
  }

  /** Call it once {@code recovery} has read a whole commit. */
  void reset(Recovery recovery) {
    lastReports.invalidate(new Source(recovery));
  }
}
