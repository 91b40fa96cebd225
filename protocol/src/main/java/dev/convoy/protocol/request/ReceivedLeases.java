package dev.convoy.protocol.request;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The receiver's side of {@link RequestLeases}. It keeps each renewal until its expiry, because one
 * can overtake a large request. Thread-safe.
 */
public final class ReceivedLeases {
  private static final int MAX_RENEWALS = 100_000;
  private static final long CLEANUP_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Supplier<ClockTime> clock;
  private final Map<Long, ClockTime> renewedExpiries = new ConcurrentHashMap<>();
  private ClockTime nextCleanup = ClockTime.UNKNOWN;

  ReceivedLeases(Supplier<ClockTime> clock) {
    this.clock = clock;
  }

  /** Returns the clock reading for the response. */
  public synchronized ClockTime recordRenewal(LeaseGrant renewal) {
    ClockTime now = clock.get();
    if (now.getNanosUntil(nextCleanup) == 0) {
      renewedExpiries.values().removeIf(expiry -> now.getNanosUntil(expiry) == 0);
      nextCleanup = new ClockTime(now.clockId(), now.nanos() + CLEANUP_INTERVAL_NANOS);
    }
    if (renewedExpiries.size() < MAX_RENEWALS) {
      renewedExpiries.put(renewal.leaseId(), renewal.expiry());
    }
    return now;
  }

  /** Returns for how long a request may still take effect. One without a lease has no limit. */
  public long getRemainingNanos(@Nullable LeaseGrant lease) {
    if (lease == null) {
      return Long.MAX_VALUE;
    }
    ClockTime now = clock.get();
    return Math.max(
        now.getNanosUntil(lease.expiry()),
        now.getNanosUntil(renewedExpiries.getOrDefault(lease.leaseId(), ClockTime.UNKNOWN)));
  }

  public boolean hasExpired(@Nullable LeaseGrant lease) {
    return getRemainingNanos(lease) == 0;
  }
}
