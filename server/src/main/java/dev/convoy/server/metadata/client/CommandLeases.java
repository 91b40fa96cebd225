package dev.convoy.server.metadata.client;

import dev.convoy.model.proto.CommandRequest;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.protocol.failover.CatalogLeases;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.protocol.request.UnansweredRequests;
import dev.convoy.transport.TransportException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain RequestLeases leases} of the attempts of one command, which run one at a time.
 * Only a user's change has any: the controller validates a node's reports against its state.
 */
public final class CommandLeases {
  private final RequestLeases leases;
  private final CommandRequest request;
  private final UnansweredRequests unansweredRequests = new UnansweredRequests();
  private RequestLeases.@Nullable Lease lease;

  public CommandLeases(RequestLeases leases, CommandRequest request) {
    this.leases = leases;
    this.request = request;
  }

  /** Returns the payload of an attempt that waits up to {@code timeout} for its answer. */
  public byte[] startAttempt(String controllerAddress, Duration timeout) {
    if (!request.hasPromotion() && !CatalogLeases.isUserChange(request.getCommand())) {
      return request.toByteArray();
    }
    lease = leases.grantLease(RequestLeases.Kind.COMMAND, controllerAddress, timeout, null);
    unansweredRequests.addRequest(lease);
    return request.toBuilder().setLease(lease.getGrant().toProto()).build().toByteArray();
  }

  /** Returns false if the controller has refused the attempt's lease, so that it is repeated. */
  public boolean acceptResult(CommandResult result) {
    if (lease != null && result.hasLeaseRefusedAt()) {
      lease.recordReading(ClockTime.fromProto(result.getLeaseRefusedAt()));
      lease.recordResponse();
    }
    finishAttempt(true);
    return !result.hasLeaseRefusedAt();
  }

  public void recordFailure(Throwable failure) {
    finishAttempt(!(failure instanceof TransportException lost && lost.isPossiblyDelivered()));
  }

  /** Returns how long the report of a failure must wait, since only a success leaves a receipt. */
  public Duration getRemainingTime() {
    return unansweredRequests.getRemainingTime();
  }

  private void finishAttempt(boolean isSettled) {
    if (lease != null && isSettled) {
      unansweredRequests.removeRequest(lease);
    }
    lease = null;
  }
}
