package dev.convoy.protocol.failover;

import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ClusterInfo;
import java.util.concurrent.TimeUnit;

/** The leader of {@code epoch} may acknowledge writes until {@code expiresAtNanos} on its clock. */
public record WriteLease(long epoch, long expiresAtNanos) {
  /** Long enough to outlast a controller failover in the leader or in a grantor. */
  public static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A follower outside a group grants this lease for reads. Its promotion waits it out. */
  public static final long READ_DURATION_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** Applies below {@link Capability#LONG_READ_LEASES}. A second Raft election can outlast it. */
  static final long SHORT_READ_DURATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  public static final WriteLease NONE = new WriteLease(0, 0);

  private static final double MAX_CLOCK_RATE_ERROR = 0.05;

  /** Returns the duration of a lease that {@code grantor} grants. */
  static long getDurationNanos(ClusterInfo grantor, boolean inGroup) {
    if (inGroup) {
      return DURATION_NANOS;
    }
    return Capability.LONG_READ_LEASES.isActive(grantor)
        ? READ_DURATION_NANOS
        : SHORT_READ_DURATION_NANOS;
  }

  /** Returns the expiry, or {@link Long#MIN_VALUE} if this is a lease of another epoch. */
  public long getExpiryNanos(ClusterInfo cluster) {
    return epoch == cluster.getEpoch() ? expiresAtNanos : Long.MIN_VALUE;
  }

  /** Shortens an interval that another machine's clock measured, so that it is safe on this one. */
  public static long discountClockDrift(long nanos) {
    return nanos - (long) (Math.abs(nanos) * MAX_CLOCK_RATE_ERROR);
  }
}
