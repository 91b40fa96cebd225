package dev.convoy.protocol.request;

import dev.convoy.protocol.request.RequestLeases.Lease;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Renews a lease while its sender waits, so that a slow link or a long queue costs no second
 * transmission. Not thread-safe.
 *
 * <p>One renewal is outstanding at a time, so the lease of a silent receiver soon ends.
 */
public final class LeaseRenewer {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** A renewal is due after half of a lease, and loses one round trip to the two delays. */
  private static final int ROUND_TRIPS_PER_LEASE = 3;

  private final Lease lease;
  private final Sender sender;

  /** An age of the lease. */
  private long renewalDueNanos;

  private long roundTripNanos;
  private boolean isRenewalOutstanding;
  private boolean isStopped;

  /** Sends renewals to the {@link ReceivedLeases} of another node, or of this one. */
  @FunctionalInterface
  public interface Sender {
    /** {@code callback} gets the receiver's clock reading, or null after a failure. */
    void sendRenewal(String address, LeaseGrant renewal, Consumer<@Nullable ClockTime> callback);
  }

  public LeaseRenewer(Lease lease, Sender sender) {
    this.lease = lease;
    this.sender = sender;
    renewalDueNanos = lease.getDurationNanos() / 2;
  }

  /** Call it about ten times a second. A lease without a clock reading is due at once. */
  public void renewIfDue() {
    long ageNanos = lease.getAgeNanos();
    if (isStopped || isRenewalOutstanding || ageNanos < renewalDueNanos) {
      return;
    }
    isRenewalOutstanding = true;
    lease.renew(ROUND_TRIPS_PER_LEASE * roundTripNanos);
    renewalDueNanos =
        ageNanos + Math.max(MIN_INTERVAL_NANOS, (lease.getDurationNanos() - ageNanos) / 2);
    LeaseGrant renewal = lease.getGrant();
    sender.sendRenewal(
        lease.getAddress(), renewal, reading -> handleResponse(renewal, ageNanos, reading));
  }

  /** Call it before waiting for the end of the lease. */
  public void stop() {
    isStopped = true;
  }

  private void handleResponse(LeaseGrant renewal, long sentAgeNanos, @Nullable ClockTime reading) {
    isRenewalOutstanding = false;
    if (reading == null) {
      return;
    }
    lease.recordReading(reading);
    if (reading.clockId() != renewal.expiry().clockId() && roundTripNanos == 0) {
      // The request waits for its first valid expiry.
      renewalDueNanos = 0;
    }
    roundTripNanos = Math.max(1, lease.getAgeNanos() - sentAgeNanos);
    renewIfDue();
  }
}
