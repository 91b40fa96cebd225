package dev.convoy.server.api.write;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.LeaderWriteRequest;
import dev.convoy.protocol.controller.catalog.Revocations;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.request.LeaseRenewer;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.ForwardedWrite;
import dev.convoy.protocol.write.ForwardedWrite.Response;
import dev.convoy.protocol.write.TargetResolution;
import dev.convoy.protocol.write.WriteAccess;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.metadata.client.CatalogBarrier;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.runtime.OnDemandTimer;
import dev.convoy.server.write.LeaderWriteCodec;
import dev.convoy.server.write.RequestTasks;
import dev.convoy.server.write.WriteCoordinator;
import dev.convoy.server.write.WriteOptions;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a client's writes, and hosts a {@link ForwardedWrite} for those that belong to the leader
 * cluster. It is both ends of {@link Action#LEADER_WRITE}, which the transport refuses from a
 * cluster with a limited follow scope.
 */
public final class LeaderForwarder {
  /** What the leader may take beyond the write's timeout, such as for a refresh. */
  private static final Duration RESPONSE_ALLOWANCE = Duration.ofSeconds(15);

  private static final Duration STATE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STATE_POLL_INTERVAL = Duration.ofMillis(20);

  private static final Duration PROGRESS_CHECK_INTERVAL = Duration.ofMillis(100);

  private final WriteCoordinator coordinator;
  private final MetadataService metadata;
  private final Transport transport;
  private final Function<CheckpointToken, CompletableFuture<?>> refresher;
  private final MemoryBudget budget;
  private final NodeExecutors executors;
  private final RequestLeases leases;
  private final LeaseRenewer.Sender renewals;
  private final OnDemandTimer progressChecks;
  private final LongAdder forwardedCount = new LongAdder();

  private final Set<RunningForward> runningForwards = ConcurrentHashMap.newKeySet();

  /** {@code refresher} completes once the copies in this cluster show a checkpoint, or fails. */
  public LeaderForwarder(
      WriteCoordinator coordinator,
      MetadataService metadata,
      Transport transport,
      LeaseRenewer.Sender renewals,
      Function<CheckpointToken, CompletableFuture<?>> refresher,
      MemoryBudget budget,
      NodeExecutors executors) {
    this.coordinator = coordinator;
    this.metadata = metadata;
    this.transport = transport;
    this.renewals = renewals;
    this.refresher = refresher;
    this.budget = budget;
    this.executors = executors;
    leases = metadata.getRequestLeases();
    Runnable checkProgress = () -> runningForwards.forEach(RunningForward::requestProgressCheck);
    progressChecks =
        new OnDemandTimer(
            executors.createScheduler("leader-forwarder"),
            PROGRESS_CHECK_INTERVAL,
            checkProgress,
            () -> !runningForwards.isEmpty());
    metadata.addListener((_, _) -> checkProgress.run());
    transport.registerRequestHandler(Action.LEADER_WRITE, (_, payload) -> handleRequest(payload));
  }

  /**
   * Gives every item a result, refreshes if asked to, and completes with a token that covers them.
   *
   * @param executor where routing and encoding run
   */
  public CompletableFuture<CheckpointToken> write(
      List<BulkItem> items, WriteOptions options, Executor executor) {
    ClusterState state = metadata.getState();
    boolean wasLeader = Leadership.isLeader(state.cluster());
    return waitForLeaderCatalog(state, items, options)
        .thenCompose(_ -> writeIfAuthorized(items, options, executor, wasLeader))
        .thenCompose(token -> forwardItems(items, options, token))
        .thenCompose(token -> refreshIfRequested(items, token, options, executor));
  }

  /** Completes with {@code token} once this cluster's copies show it, and fails at a timeout. */
  public CompletableFuture<CheckpointToken> refreshCopies(CheckpointToken token) {
    return tryRefreshCopies(token)
        .thenApply(
            isRefreshed -> {
              if (!isRefreshed) {
                throw createRefreshError();
              }
              return token;
            });
  }

  /**
   * This cluster may have been elected since the request was authorized. It has its predecessor's
   * revocations only once it holds the write lease.
   */
  private CompletableFuture<CheckpointToken> writeIfAuthorized(
      List<BulkItem> items, WriteOptions options, Executor executor, boolean wasLeader) {
    return CatalogBarrier.waitForLeaseBeforeWrite(metadata, options.timeout(), executor)
        .thenRun(options.credentialCheck())
        .exceptionally(
            refusal -> {
              ConvoyException error = RestErrors.translate(refusal);
              items.stream()
                  .filter(item -> item.getResult() == null)
                  .forEach(item -> item.fail(error));
              return null;
            })
        .thenCompose(_ -> coordinator.write(items, options, executor, wasLeader));
  }

  private static ConvoyException createRefreshError() {
    return ConvoyException.shardUnavailable(
        "the write is stored, but [refresh] timed out before every serving copy showed it");
  }

  /** Completes with whether this cluster's copies have reached {@code token}. Never fails. */
  private CompletableFuture<Boolean> tryRefreshCopies(CheckpointToken token) {
    long startNanos = System.nanoTime();
    // The leader may have written to an index that this cluster has yet to hear of.
    Predicate<ClusterState> knowsIndices =
        state ->
            (metadata.getCatalogFreshAtNanos() >= startNanos
                    && !ForwardedWrite.mayLackIndexAfterFailover(state, token))
                || state.shards().keySet().containsAll(token.committedEnds().keySet());
    return waitForState(knowsIndices, startNanos)
        .thenCompose(state -> refresher.apply(token).thenApply(_ -> knowsIndices.test(state)))
        .exceptionally(_ -> false);
  }

  long getForwardedItemCount() {
    return forwardedCount.sum();
  }

  private CompletableFuture<CheckpointToken> refreshIfRequested(
      List<BulkItem> items, CheckpointToken token, WriteOptions options, Executor executor) {
    return options.refresh()
        ? tryRefreshCopies(token)
            .thenApplyAsync(
                isRefreshed -> {
                  if (!isRefreshed) {
                    ConvoyException error = createRefreshError();
                    items.stream()
                        .filter(item -> item.getResult() instanceof WriteResult.Success)
                        .forEach(item -> item.fail(error));
                  }
                  return token;
                },
                executor)
        : CompletableFuture.completedFuture(token);
  }

  /** A follower may not have heard of a name that the leader has already acknowledged. */
  private CompletableFuture<?> waitForLeaderCatalog(
      ClusterState state, List<BulkItem> items, WriteAccess access) {
    List<BulkItem> waiting =
        Leadership.isLeader(state.cluster())
            ? List.of()
            : new TargetResolution(state, access).listItemsNeedingLeader(items);
    if (waiting.isEmpty()) {
      return CompletableFuture.completedFuture(state);
    }
    long startNanos = System.nanoTime();
    Function<ClusterState, List<BulkItem>> listUnconfirmed =
        newState ->
            metadata.getCatalogFreshAtNanos() >= startNanos
                ? List.of()
                : new TargetResolution(newState, access).listItemsNeedingLeader(waiting);
    return waitForState(newState -> listUnconfirmed.apply(newState).isEmpty(), startNanos)
        .thenAccept(
            lastState -> {
              ConvoyException error = ForwardedWrite.createLeaderError("the name is unknown here");
              listUnconfirmed.apply(lastState).forEach(item -> item.fail(error));
            });
  }

  private CompletableFuture<CheckpointToken> forwardItems(
      List<BulkItem> items, WriteOptions options, CheckpointToken localToken) {
    List<BulkItem> forwarded =
        ForwardedWrite.listForwardedItems(metadata.getState().cluster(), items);
    if (forwarded.isEmpty()) {
      return CompletableFuture.completedFuture(localToken);
    }
    forwardedCount.add(forwarded.size());
    var forward = new RunningForward(forwarded, options, localToken);
    runningForwards.add(forward);
    progressChecks.start();
    forward.tasks.runSerialized(forward.write::start);
    return forward.completion.whenComplete((_, _) -> runningForwards.remove(forward));
  }

  private CompletableFuture<byte[]> handleRequest(byte[] payload) {
    // The message, its parsed form and the items each hold the sources.
    return runWithReservation(
        3L * payload.length,
        () ->
            CompletableFuture.completedFuture(payload)
                .thenApplyAsync(LeaderWriteCodec::parseRequest, executors.requestWorkers)
                .thenCompose(
                    request ->
                        runWithReservation(
                            (long) request.getItemsCount() * WriteEndpoints.ITEM_OVERHEAD_BYTES,
                            () -> writeForwarded(request))));
  }

  private CompletableFuture<byte[]> writeForwarded(LeaderWriteRequest request) {
    LeaseGrant lease = request.hasLease() ? LeaseGrant.fromProto(request.getLease()) : null;
    ForwardedWrite.Request forwarded = LeaderWriteCodec.decodeRequest(request);
    List<BulkItem> items = forwarded.items();
    WriteOptions options = LeaderWriteCodec.decodeOptions(request);
    return CatalogBarrier.waitForLeaseBeforeWrite(
            metadata, options.timeout(), executors.requestWorkers)
        .thenCompose(_ -> waitForState(forwarded::isEpochKnown, System.nanoTime()))
        .thenCompose(
            state -> {
              forwarded.admitItems(state.cluster());
              if (request.hasCredential() && Leadership.isLeader(state.cluster())) {
                try {
                  Revocations.checkForwardedCredential(state, request.getCredential());
                } catch (ConvoyException refusal) {
                  items.forEach(item -> item.fail(refusal));
                }
              }
              return coordinator.write(
                  items,
                  options,
                  executors.requestWorkers,
                  Leadership.isLeader(state.cluster()),
                  lease);
            })
        .thenCompose(token -> refreshIfRequested(items, token, options, executors.requestWorkers))
        .thenApplyAsync(
            token -> LeaderWriteCodec.encodeResponse(items, token, leases.readClock()),
            executors.requestWorkers);
  }

  private <T> CompletableFuture<T> runWithReservation(
      long byteCount, Supplier<CompletableFuture<T>> task) {
    budget.reserve(byteCount);
    return CompletableFuture.completedFuture(task)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> budget.release(byteCount));
  }

  /** Completes with a state that meets {@code condition}, or with the last one at the timeout. */
  private CompletableFuture<ClusterState> waitForState(
      Predicate<ClusterState> condition, long startNanos) {
    ClusterState state = metadata.getState();
    CompletableFuture<ClusterState> current = CompletableFuture.completedFuture(state);
    return condition.test(state) || System.nanoTime() - startNanos > STATE_TIMEOUT.toNanos()
        ? current
        : current.thenComposeAsync(
            _ -> waitForState(condition, startNanos),
            executors.getDelayedExecutor(STATE_POLL_INTERVAL));
  }

  private static Response translateFailure(Throwable failure) {
    ConvoyException error = RestErrors.translate(failure);
    return error instanceof TransportException lost
        ? new ForwardedWrite.Lost(lost.getReason(), lost.isPossiblyDelivered())
        : new ForwardedWrite.Failed(error);
  }

  private final class RunningForward implements ForwardedWrite.Host {
    final CompletableFuture<CheckpointToken> completion = new CompletableFuture<>();
    final RequestTasks tasks = new RequestTasks(executors.requestWorkers, completion);
    final ForwardedWrite write;
    private final WriteOptions options;
    private final AtomicBoolean isCheckQueued = new AtomicBoolean();

    RunningForward(List<BulkItem> items, WriteOptions options, CheckpointToken localToken) {
      this.options = options;
      write =
          new ForwardedWrite(
              this, items, coordinator.maxStepBytes, localToken, completion::complete);
    }

    @Override
    public ClusterState getState() {
      return metadata.getState();
    }

    @Override
    public int drawRandomInt() {
      return ThreadLocalRandom.current().nextInt();
    }

    @Override
    public RequestLeases getLeases() {
      return leases;
    }

    @Override
    public Duration getResponseTimeout() {
      return options.timeout().plus(RESPONSE_ALLOWANCE);
    }

    @Override
    public void sendRenewal(
        String address, LeaseGrant renewal, Consumer<@Nullable ClockTime> callback) {
      renewals.sendRenewal(
          address, renewal, reading -> tasks.submitTask(() -> callback.accept(reading)));
    }

    @Override
    public void sendToLeader(
        String address,
        ForwardedWrite.Request request,
        LeaseGrant lease,
        Consumer<Response> callback) {
      byte[] payload = LeaderWriteCodec.encodeRequest(getState(), request, lease, options);
      deliverResponse(
          transport
              .request(address, Action.LEADER_WRITE, payload, getResponseTimeout())
              .thenApplyAsync(
                  bytes ->
                      LeaderWriteCodec.decodeResponse(
                          bytes,
                          request.items(),
                          reading -> leases.recordReading(address, reading)),
                  executors.requestWorkers),
          callback);
    }

    @Override
    public void writeLocally(List<BulkItem> items, Consumer<Response> callback) {
      boolean isLeader = Leadership.isLeader(getState().cluster());
      deliverResponse(
          writeIfAuthorized(items, options, executors.requestWorkers, isLeader)
              .thenApply(token -> new ForwardedWrite.Answered(items, token)),
          callback);
    }

    @Override
    public void scheduleTask(Duration delay, Runnable task) {
      executors.getDelayedExecutor(delay).execute(() -> tasks.submitTask(task));
    }

    void requestProgressCheck() {
      if (isCheckQueued.compareAndSet(false, true)) {
        tasks.submitTask(
            () -> {
              isCheckQueued.set(false);
              write.checkProgress();
            });
      }
    }

    private void deliverResponse(CompletableFuture<Response> outcome, Consumer<Response> callback) {
      var _ =
          outcome
              .exceptionally(LeaderForwarder::translateFailure)
              .thenAccept(response -> tasks.submitTask(() -> callback.accept(response)));
    }
  }
}
