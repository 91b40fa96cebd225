package dev.convoy.protocol.request;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The expiries of the running requests that a {@link LeaseRenewer} renews, by lease id.
 * Thread-safe.
 */
public final class ReceivedLeases {
  private final Map<Long, ClockTime> expiries = new ConcurrentHashMap<>();

  public void addLease(long leaseId, ClockTime expiry) {
    expiries.put(leaseId, expiry);
  }

  /** Ignores a renewal that has overtaken its request, because another one follows. */
  public void renewLease(long leaseId, ClockTime expiry) {
    expiries.replace(leaseId, expiry);
  }

  public ClockTime getExpiry(long leaseId) {
    return expiries.getOrDefault(leaseId, ClockTime.UNKNOWN);
  }

  public void removeLease(long leaseId) {
    expiries.remove(leaseId);
  }
}
