package dev.convoy.server.metadata.client;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.MetadataFetchRequest;
import dev.convoy.model.proto.SenderCluster;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks;
import dev.convoy.protocol.controller.state.ChangedKeys;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Action;
import java.io.Closeable;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node's copy of the cluster state, which it keeps current by long-polling the Raft leader. */
public final class StateReplica implements Closeable {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(30);

  private final LeaderClient client;
  private final String diskClusterUuid;
  private final ControllerDirectory controllers;
  private final Async thread;
  private final List<ListenerSubscription> subscriptions = new ArrayList<>();
  private final List<ListenerSubscription> earlySubscriptions = new ArrayList<>();
  private final VersionWaiters waiters = new VersionWaiters();
  private final long leaseHolderId = new SecureRandom().nextLong();
  private final CompletableFuture<ConvoyException> rollback = new CompletableFuture<>();
  private volatile ClusterState state = ClusterState.EMPTY;

  public StateReplica(
      LeaderClient client,
      String diskClusterUuid,
      ControllerDirectory controllers,
      NodeExecutors executors) {
    this.diskClusterUuid = diskClusterUuid;
    this.controllers = controllers;
    thread = new Async(executors, "metadata-listeners");
    this.client = client;
  }

  public ClusterState getState() {
    return state;
  }

  /** Returns the cluster's original UUID, or "" if the node has neither a state nor data. */
  public String getClusterUuid() {
    return state.version() == 0
        ? diskClusterUuid
        : MetadataRollbacks.getPosition(state).getClusterUuid();
  }

  public SenderCluster describeCluster() {
    return SenderCluster.newBuilder()
        .setUuid(getClusterUuid())
        .addAllControllers(controllers.getAddresses().keySet())
        .build();
  }

  /** Returns the id under which this process holds the catalog lease. */
  public long getLeaseHolderId() {
    return leaseHolderId;
  }

  /** Completes if the controllers have lost this state. It then never changes again. */
  public CompletableFuture<ConvoyException> getRollback() {
    return rollback;
  }

  public VersionWaiters getWaiters() {
    return waiters;
  }

  /** A listener that is added late first gets the whole state. */
  public void addListener(MetadataService.Listener listener) {
    addSubscription(listener, subscriptions);
  }

  /** See {@link MetadataService#addEarlyListener}. A failed change is repeated with the next. */
  public void addEarlyListener(MetadataService.Listener listener) {
    addSubscription(listener, earlySubscriptions);
  }

  private void addSubscription(
      MetadataService.Listener listener, List<ListenerSubscription> group) {
    thread.execute(
        () -> {
          var subscription = new ListenerSubscription(listener);
          group.add(subscription);
          if (state.version() > 0) {
            subscription.deliverChange(state, state.toSnapshot());
          }
        });
  }

  /** Fetches a state of at least {@code minVersion}, and then every later one. */
  public void fetchFrom(long minVersion) {
    var request =
        MetadataFetchRequest.newBuilder()
            .setLeaseHolderId(leaseHolderId)
            .setSenderCluster(describeCluster())
            .setKnownVersion(state.version())
            .setPosition(MetadataRollbacks.getPosition(state))
            .setMinVersion(Math.max(minVersion, state.version() + 1));
    Async.addCallbacks(
        MessageParts.fetchMessage(
            sendRequest(request),
            part -> sendRequest(MetadataFetchRequest.newBuilder().setNextPart(part))),
        response ->
            thread.execute(
                () -> {
                  try {
                    if (response.isEmpty()) {
                      subscriptions.forEach(subscription -> subscription.retryFailedChange(state));
                    } else {
                      applyDelta(
                          MetadataCodec.decompress(response, MetadataDelta.newBuilder()).build());
                    }
                  } finally {
                    fetchFrom(minVersion);
                  }
                }),
        failure -> {
          if (failure instanceof ConvoyException error
              && error.hasCode(ErrorCode.METADATA_ROLLED_BACK)) {
            rollback.complete(error);
          } else {
            thread.schedule(LeaderClient.RETRY_DELAY, () -> fetchFrom(minVersion));
          }
        });
  }

  @Override
  public void close() {
    thread.close();
  }

  private CompletableFuture<byte[]> sendRequest(MetadataFetchRequest.Builder request) {
    return client.request(Action.METADATA_FETCH, request.build().toByteArray(), FETCH_TIMEOUT);
  }

  private void applyDelta(MetadataDelta received) {
    ClusterState previous = state;
    boolean replacesState = received.getBaseVersion() != previous.version();
    // Each registration starts a poll, so another one may have advanced the state meanwhile.
    if (replacesState
        && (received.getBaseVersion() != 0 || received.getVersion() <= previous.version())) {
      return;
    }
    ClusterState next = (replacesState ? ClusterState.EMPTY : previous).apply(received);
    MetadataDelta delta =
        replacesState
            ? ChangedKeys.mergeDeltas(previous, next, List.of(previous.toSnapshot(), received))
            : received;
    earlySubscriptions.forEach(subscription -> subscription.deliverChange(next, delta));
    state = next;
    subscriptions.forEach(subscription -> subscription.deliverChange(next, delta));
    waiters.advance(next.version());
  }
}
