package dev.convoy.protocol.failover;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.leadership.Members;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Renews the {@link KeyLease} while a long transaction stalls the {@link FailoverAgent} of this
 * cluster or of another member. Both sides read only their committed states, so a response counts
 * only if it has no change that would have to be stored. Thread-safe.
 */
public final class FallbackKeyLease {
  /** Exceeds the timeout of one of the agent's requests. */
  private static final long MIN_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final KeyLease lease = new KeyLease();
  private final Peers peers = new Peers(0);

  /**
   * Answers a request of kind {@code KEYS}.
   *
   * @param confirmedAtNanos from {@link LeadershipConfirmation}
   */
  public static FailoverMessage answerRequest(
      ClusterState committed, FailoverMessage request, long nowNanos, long confirmedAtNanos) {
    FailoverMessage.Builder response = Peers.createResponse(committed.cluster(), request);
    KeyLease.answerRequest(committed, request, response, nowNanos, confirmedAtNanos);
    return response.build();
  }

  /** Returns the requests to send, given the agent's {@code authority}. */
  public synchronized List<PeerRequest> tick(
      ClusterInfo committed, LeaderAuthority authority, long nowNanos) {
    if (committed.getFailover().getGroupConfirmed()
        && Capability.KEY_LEASES.isActive(committed)
        && authority.keysConfirmedAtNanos() < nowNanos - MIN_AGE_NANOS) {
      for (String member : Members.listGrantors(committed)) {
        peers.sendIfDue(
            committed,
            member,
            FailoverMessage.Kind.KEYS,
            nowNanos,
            request -> KeyLease.addMarks(committed, member, request));
      }
    }
    return peers.takeRequests();
  }

  /** Completes {@code request}. {@code response} is null after a failure or a timeout. */
  public synchronized void handleResponse(
      ClusterState committed, PeerRequest request, @Nullable FailoverMessage response) {
    peers.completeRequest(request, response != null);
    if (response != null
        && response.hasKeyChangesAgeNanos()
        && FallbackRenewer.isFromKnownBoot(committed.cluster(), request, response)
        && !KeyLease.hasNewChanges(committed, response)) {
      lease.countResponse(request, response);
    }
  }

  /**
   * Returns {@code authority} with the later of its own confirmation and this one.
   *
   * @param resumedAtNanos as in {@link FailoverAgent#recordResumption}
   */
  public synchronized LeaderAuthority extendAuthority(
      LeaderAuthority authority, ClusterInfo committed, long resumedAtNanos) {
    long nanos = lease.getConfirmedAtNanos(committed);
    return nanos > Math.max(resumedAtNanos, authority.keysConfirmedAtNanos())
        ? authority.withKeysConfirmedAt(nanos)
        : authority;
  }
}
