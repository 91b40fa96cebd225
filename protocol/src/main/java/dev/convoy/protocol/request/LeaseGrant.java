package dev.convoy.protocol.request;

import dev.convoy.model.proto.LeaseRenewal;

/** A request's lease as its receiver gets it, with the request or in a renewal. */
public record LeaseGrant(long leaseId, ClockTime expiry) {
  public static LeaseGrant fromProto(LeaseRenewal lease) {
    return new LeaseGrant(lease.getLeaseId(), ClockTime.fromProto(lease.getExpiry()));
  }

  public LeaseRenewal toProto() {
    return LeaseRenewal.newBuilder().setLeaseId(leaseId).setExpiry(expiry.toProto()).build();
  }
}
