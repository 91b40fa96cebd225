package dev.convoy.server.metadata.client;

import dev.convoy.protocol.replication.CopyStatus;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the monotonic clock has stood still, as it does while a machine is suspended, from
 * the wall clock's advance against it. Every earlier time then seems more recent than it is, so no
 * lease or freshness may rest on one. A wall clock that is set forward looks the same, and costs
 * one renewal. Thread-safe.
 */
public final class SuspensionDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(SuspensionDetector.class);

  /** Well within the margin that a lease has for the rates of clocks. */
  private static final long TOLERANCE_MILLIS = 50;

  private final LongSupplier wallMillis;
  private final LongSupplier monotonicNanos;
  private volatile long offsetMillis;
  private volatile long resumedAtNanos = CopyStatus.NEVER;

  public SuspensionDetector(LongSupplier wallMillis, LongSupplier monotonicNanos) {
    this.wallMillis = wallMillis;
    this.monotonicNanos = monotonicNanos;
    offsetMillis = readMaxOffsetMillis();
  }

  /**
   * Reads the clocks, and returns a time after the last suspension, or {@link CopyStatus#NEVER}.
   */
  public long getResumedAtNanos() {
    if (Math.abs(readMinOffsetMillis() - offsetMillis) > TOLERANCE_MILLIS) {
      updateOffset();
    }
    return resumedAtNanos;
  }

  private synchronized void updateOffset() {
    long advanceMillis = readMinOffsetMillis() - offsetMillis;
    if (advanceMillis > TOLERANCE_MILLIS) {
      long newOffsetMillis = readMaxOffsetMillis();
      // A reader that sees the new offset must see the new time.
      resumedAtNanos = monotonicNanos.getAsLong();
      offsetMillis = newOffsetMillis;
      LOGGER.warn(
          "the wall clock has gained {} ms on the monotonic clock; discarding this node's leases",
          advanceMillis);
    } else {
      offsetMillis = Math.min(offsetMillis, readMaxOffsetMillis());
    }
  }

  /** A pause between the two readings can only lower the result. */
  private long readMinOffsetMillis() {
    return wallMillis.getAsLong() - TimeUnit.NANOSECONDS.toMillis(monotonicNanos.getAsLong());
  }

  /** A pause between the two readings can only raise the result. */
  private long readMaxOffsetMillis() {
    return -TimeUnit.NANOSECONDS.toMillis(monotonicNanos.getAsLong()) + wallMillis.getAsLong();
  }
}
