package dev.convoy.protocol.request;

import dev.convoy.protocol.request.RequestLeases.Lease;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Renews the lease of a request that cannot be repeated, while its sender waits. Not thread-safe.
 *
 * <p>One renewal is outstanding at a time, so the lease of a silent receiver ends before its
 * connection times out. While the receiver answers, the lease grows with the request's age, and so
 * comes to cover any delay of a link or a queue.
 */
public final class LeaseRenewer {
  private static final long RENEWAL_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private final RequestLeases leases;
  private final String address;
  private final Lease lease;
  private final Sender sender;

  // These two are ages of the lease.
  private long renewalDueNanos;
  private long lastAnswerNanos;

  private boolean isRenewalOutstanding;
  private boolean isStopped;

  /** Sends renewals to the receiver's {@link ReceivedLeases}. */
  @FunctionalInterface
  public interface Sender {
    /** {@code callback} gets the receiver's clock reading, or null after a failure. */
    void sendRenewal(ClockTime expiry, Consumer<@Nullable ClockTime> callback);
  }

  public LeaseRenewer(RequestLeases leases, String address, Lease lease, Sender sender) {
    this.leases = leases;
    this.address = address;
    this.lease = lease;
    this.sender = sender;
    renewalDueNanos = lease.getExpiry().equals(ClockTime.UNKNOWN) ? 0 : RENEWAL_INTERVAL_NANOS;
  }

  /** Call it after sending the request, and then about ten times a second. */
  public void renewIfDue() {
    if (isStopped || isRenewalOutstanding || lease.getAgeNanos() < renewalDueNanos) {
      return;
    }
    isRenewalOutstanding = true;
    renewalDueNanos = lease.getAgeNanos() + RENEWAL_INTERVAL_NANOS;
    lease.renew(lastAnswerNanos);
    ClockTime expiry = lease.getExpiry();
    sender.sendRenewal(expiry, reading -> handleResponse(expiry, reading));
  }

  public void stop() {
    isStopped = true;
  }

  private void handleResponse(ClockTime sentExpiry, @Nullable ClockTime reading) {
    isRenewalOutstanding = false;
    if (reading == null) {
      return;
    }
    leases.recordReading(address, reading);
    if (reading.clockId() != sentExpiry.clockId() && lastAnswerNanos == 0) {
      // The request waits for its first valid expiry.
      renewalDueNanos = 0;
    }
    lastAnswerNanos = lease.getAgeNanos();
    renewIfDue();
  }
}
