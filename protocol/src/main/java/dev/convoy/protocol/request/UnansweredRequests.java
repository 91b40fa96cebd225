package dev.convoy.protocol.request;

import dev.convoy.protocol.request.RequestLeases.Lease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The attempts of one operation that may still take effect. Not thread-safe. */
public final class UnansweredRequests {
  private final List<Lease> leases = new ArrayList<>(1);

  public void addRequest(Lease lease) {
    leases.add(lease);
  }

  /** The receiver has ordered or refused the request, or the request was never delivered. */
  public void removeRequest(Lease lease) {
    leases.remove(lease);
  }

  /** Returns how long the report of a failure must wait. */
  public Duration getRemainingTime() {
    leases.removeIf(lease -> lease.getRemainingNanos() == 0);
    return Duration.ofNanos(leases.stream().mapToLong(Lease::getRemainingNanos).max().orElse(0));
  }
}
