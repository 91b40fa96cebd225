package dev.convoy.protocol.failover;

import java.util.concurrent.TimeUnit;

/** The leader of {@code epoch} may acknowledge writes until {@code expiresAtNanos} on its clock. */
public record WriteLease(long epoch, long expiresAtNanos) {
  /** Long enough to outlast a controller failover in the leader or in a grantor. */
  public static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(15);

  public static final WriteLease NONE = new WriteLease(0, 0);

  private static final double MAX_CLOCK_RATE_ERROR = 0.05;

  /** Shortens an interval that another machine's clock measured, so that it is safe on this one. */
  public static long discountClockDrift(long nanos) {
    return nanos - (long) (Math.abs(nanos) * MAX_CLOCK_RATE_ERROR);
  }
}
