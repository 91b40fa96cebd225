package dev.convoy.server.write;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.WriteItem;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.LeaderWriteRequest;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.ClusterSettings;
import dev.convoy.protocol.controller.Following;
import dev.convoy.protocol.controller.Leadership;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.BulkWrite;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Runs a client's writes, and sends those that belong to the leader cluster there. It is both ends
 * of {@link Action#LEADER_WRITE}.
 *
 * <p>A write makes one hop and is never sent again once it may have arrived, because the leader
 * could not recognize the repetition. The transport refuses the action from a cluster with a
 * limited follow scope.
 */
public final class LeaderForwarder {
  private static final int MAX_ITEMS_PER_REQUEST = 10_000;

  /** What the leader may take beyond the write's timeout, such as for a refresh. */
  private static final Duration RESPONSE_ALLOWANCE = Duration.ofSeconds(15);

  /** How long a former leader may take to say what became of a write. */
  private static final Duration LAST_ANSWER_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration STATE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STATE_POLL_INTERVAL = Duration.ofMillis(20);

  private final WriteCoordinator coordinator;
  private final MetadataService metadata;
  private final Transport transport;
  private final Function<CheckpointToken, CompletableFuture<?>> refresher;
  private final MemoryBudget budget;
  private final NodeExecutors executors;
  private final LongAdder forwardedCount = new LongAdder();

  private final Set<SentRequest> sentRequests = ConcurrentHashMap.newKeySet();

  /** An unanswered request to the leader of {@code epoch}. */
  private record SentRequest(long epoch, CompletableFuture<byte[]> response) {}

  /** {@code refresher} completes once the copies in this cluster have reached a checkpoint. */
  LeaderForwarder(
      WriteCoordinator coordinator,
      MetadataService metadata,
      Transport transport,
      Function<CheckpointToken, CompletableFuture<?>> refresher,
      MemoryBudget budget,
      NodeExecutors executors) {
    this.coordinator = coordinator;
    this.metadata = metadata;
    this.transport = transport;
    this.refresher = refresher;
    this.budget = budget;
    this.executors = executors;
    metadata.addListener(this::onStateChanged);
    transport.registerRequestHandler(Action.LEADER_WRITE, (_, payload) -> handleRequest(payload));
  }

  /**
   * Gives every item a result, refreshes if asked to, and completes with a token that covers them.
   *
   * @param executor where routing and encoding run
   */
  public CompletableFuture<CheckpointToken> write(
      List<BulkItem> items, WriteOptions options, Executor executor) {
    return waitForUnknownTargets(items)
        .thenCompose(_ -> coordinator.write(items, options, executor))
        .thenCompose(
            token -> {
              List<BulkItem> refused = listReadOnlyItems(items);
              return refused.isEmpty() || !isForwardingEnabled(metadata.getState().cluster())
                  ? CompletableFuture.completedFuture(token)
                  : forwardItems(refused, options, token);
            })
        .thenCompose(token -> refreshIfRequested(token, options, executor));
  }

  /** Completes with {@code token} once this cluster's copies show it. Never fails. */
  public CompletableFuture<CheckpointToken> refreshCopies(CheckpointToken token) {
    long startNanos = System.nanoTime();
    // The leader may have written to an index that this cluster has yet to hear of.
    Predicate<ClusterState> knowsIndices =
        state ->
            metadata.getCatalogFreshAtNanos() >= startNanos
                || state.shards().keySet().containsAll(token.committedEnds().keySet());
    return waitForState(knowsIndices, startNanos)
        .thenCompose(_ -> refresher.apply(token))
        .handle((_, _) -> token);
  }

  long getForwardedItemCount() {
    return forwardedCount.sum();
  }

  private CompletableFuture<CheckpointToken> refreshIfRequested(
      CheckpointToken token, WriteOptions options, Executor executor) {
    return options.refresh()
        ? refreshCopies(token).thenApplyAsync(Function.identity(), executor)
        : CompletableFuture.completedFuture(token);
  }

  /**
   * A follower may not have heard of an index that the leader has already acknowledged writes to.
   * Other writes to an unknown name are forwarded anyway, because they would create it.
   */
  private CompletableFuture<?> waitForUnknownTargets(List<BulkItem> items) {
    ClusterState state = metadata.getState();
    if (Leadership.isLeader(state.cluster()) || !isForwardingEnabled(state.cluster())) {
      return CompletableFuture.completedFuture(state);
    }
    List<BulkItem> waiting = items.stream().filter(item -> needsUnknownIndex(state, item)).toList();
    long startNanos = System.nanoTime();
    Predicate<ClusterState> isCurrent =
        newState ->
            metadata.getCatalogFreshAtNanos() >= startNanos
                || waiting.stream().noneMatch(item -> needsUnknownIndex(newState, item));
    return waitForState(isCurrent, startNanos)
        .thenAccept(
            lastState -> {
              if (!isCurrent.test(lastState)) {
                ConvoyException error = createLeaderError("the index is unknown here");
                waiting.forEach(item -> item.fail(error));
              }
            });
  }

  private static boolean needsUnknownIndex(ClusterState state, BulkItem item) {
    return item.getResult() == null
        && (item.getWrite().type() == WriteItem.Type.DELETE || item.getTarget().startsWith(".ds-"))
        && BulkWrite.isMissingTarget(state, item.getTarget());
  }

  private static boolean isForwardingEnabled(ClusterInfo cluster) {
    return FeatureLevel.BRANCHES.isActive(cluster)
        && ClusterSettings.areFollowerWritesForwarded(cluster);
  }

  /** These items passed the access check, and are known not to be stored. */
  private static List<BulkItem> listReadOnlyItems(List<BulkItem> items) {
    return items.stream().filter(item -> item.hasFailedWith(ErrorCode.FOLLOWER_READ_ONLY)).toList();
  }

  /** Sends consecutive parts of {@code items}, one at a time, which keeps their order. */
  private CompletableFuture<CheckpointToken> forwardItems(
      List<BulkItem> items, WriteOptions options, CheckpointToken earlierToken) {
    if (items.isEmpty()) {
      return CompletableFuture.completedFuture(earlierToken);
    }
    List<BulkItem> part = items.subList(0, measurePart(items));
    List<BulkItem> remaining = items.subList(part.size(), items.size());
    return forwardPart(part, options)
        .thenCompose(token -> writeRefusedItemsHere(part, options, joinTokens(earlierToken, token)))
        .thenCompose(token -> forwardItems(remaining, options, token))
        .exceptionally(
            failure -> {
              ConvoyException error = RestErrors.translate(failure);
              ConvoyException refusal =
                  error.isServerFailure() ? createLeaderError(error.getReason()) : error;
              boolean mayBeStored =
                  error instanceof TransportException lost
                      ? lost.isPossiblyDelivered()
                      : error.isServerFailure() && !error.hasCode(ErrorCode.NO_WRITABLE_LEADER);
              ConvoyException partError =
                  mayBeStored ? WriteErrors.createUnknownOutcome(refusal) : refusal;
              part.stream()
                  .filter(
                      item ->
                          item.getResult() == null
                              || item.hasFailedWith(ErrorCode.FOLLOWER_READ_ONLY))
                  .forEach(item -> item.fail(partError));
              remaining.forEach(item -> item.fail(refusal));
              return earlierToken;
            });
  }

  private CompletableFuture<CheckpointToken> forwardPart(
      List<BulkItem> items, WriteOptions options) {
    ClusterState state = metadata.getState();
    byte[] payload = LeaderWriteCodec.encodeRequest(state, items, options);
    forwardedCount.add(items.size());
    CompletableFuture<byte[]> response =
        sendToFirstReachable(
            listLeaderAddresses(state, items.getFirst().getTarget()),
            payload,
            options.timeout().plus(RESPONSE_ALLOWANCE));
    var sent = new SentRequest(state.cluster().getEpoch(), response);
    sentRequests.add(sent);
    return response
        .whenComplete((_, _) -> sentRequests.remove(sent))
        .thenApplyAsync(
            bytes -> LeaderWriteCodec.decodeResponse(bytes, items), executors.requestWorkers);
  }

  private CompletableFuture<byte[]> sendToFirstReachable(
      List<String> addresses, byte[] payload, Duration timeout) {
    if (addresses.isEmpty()) {
      return CompletableFuture.failedFuture(
          new TransportException("no address of it is known", false));
    }
    return transport
        .request(addresses.getFirst(), Action.LEADER_WRITE, payload, timeout)
        .exceptionallyCompose(
            failure ->
                addresses.size() > 1
                        && RestErrors.translate(failure) instanceof TransportException lost
                        && !lost.isPossiblyDelivered()
                    ? sendToFirstReachable(addresses.subList(1, addresses.size()), payload, timeout)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A switchover ends with the former leader refusing the writes that waited there. */
  private CompletableFuture<CheckpointToken> writeRefusedItemsHere(
      List<BulkItem> items, WriteOptions options, CheckpointToken earlierToken) {
    List<BulkItem> refused = listReadOnlyItems(items);
    if (refused.isEmpty()) {
      return CompletableFuture.completedFuture(earlierToken);
    }
    refused.forEach(BulkItem::clearResult);
    return coordinator
        .write(refused, options)
        .thenApply(
            token -> {
              ConvoyException error = createLeaderError("it no longer leads");
              listReadOnlyItems(refused).forEach(item -> item.fail(error));
              return joinTokens(earlierToken, token);
            });
  }

  /** A primary of {@code target} comes first, which spreads the load and can save a hop there. */
  private static List<String> listLeaderAddresses(ClusterState state, String target) {
    List<String> addresses =
        new ArrayList<>(
            ClusterSettings.getRemoteSeeds(state.cluster())
                .getOrDefault(state.cluster().getLeader(), List.of()));
    Collections.shuffle(addresses, ThreadLocalRandom.current());
    StreamInfo stream = state.streams().get(target);
    IndexInfo index =
        stream == null
            ? state.indicesByName().get(target)
            : state.indices().get(stream.getIndexUuidsList().getLast());
    ShardPlacement shard =
        index == null ? null : state.shards().get(new ShardId(index.getUuid(), 0));
    if (shard != null && shard.getUpstream().getCluster().equals(state.cluster().getLeader())) {
      addresses.remove(shard.getUpstream().getTransportAddress());
      addresses.addFirst(shard.getUpstream().getTransportAddress());
    }
    return addresses;
  }

  private int measurePart(List<BulkItem> items) {
    int maxCount = Math.min(items.size(), MAX_ITEMS_PER_REQUEST);
    long byteCount = 0;
    for (int count = 0; count < maxCount; count++) {
      byteCount += items.get(count).getWrite().sourceLength();
      if (byteCount > coordinator.maxStepBytes) {
        return Math.max(1, count);
      }
    }
    return maxCount;
  }

  /** A leader that has gone dark answers nothing, so its replacement ends the wait. */
  private void onStateChanged(ClusterState state, MetadataDelta delta) {
    for (SentRequest sent : List.copyOf(sentRequests)) {
      if (sent.epoch != state.cluster().getEpoch() && sentRequests.remove(sent)) {
        var error = new TransportException("it was replaced", true);
        executors
            .getDelayedExecutor(LAST_ANSWER_TIMEOUT)
            .execute(() -> sent.response.completeExceptionally(error));
      }
    }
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
    List<BulkItem> items = LeaderWriteCodec.decodeItems(request);
    WriteOptions options = LeaderWriteCodec.decodeOptions(request);
    // The follower may have heard of this cluster's promotion before this node.
    return waitForState(
            state -> state.cluster().getEpoch() >= request.getEpoch(), System.nanoTime())
        .thenCompose(
            state -> {
              if (!state.cluster().getUuid().equals(request.getLeaderUuid())) {
                throw new ConvoyException(
                    ErrorCode.NO_WRITABLE_LEADER,
                    "its address belongs to cluster UUID [%s], not [%s]"
                        .formatted(state.cluster().getUuid(), request.getLeaderUuid()));
              }
              // A name that the catalog lacks must not become a local index of a former leader.
              if (!Leadership.isLeader(state.cluster())) {
                items.forEach(
                    item ->
                        item.fail(Following.createWriteError(state.cluster(), item.getTarget())));
              }
              return coordinator.write(items, options);
            })
        .thenCompose(token -> refreshIfRequested(token, options, executors.requestWorkers))
        .thenApplyAsync(
            token -> LeaderWriteCodec.encodeResponse(items, token), executors.requestWorkers);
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

  private static CheckpointToken joinTokens(CheckpointToken first, CheckpointToken second) {
    var joined = new CheckpointToken.Builder(first.epoch());
    joined.addToken(first);
    joined.addToken(second);
    return joined.build(/* usesMarks= */ true);
  }

  private static ConvoyException createLeaderError(String cause) {
    return new ConvoyException(
        ErrorCode.NO_WRITABLE_LEADER,
        "the leader cluster did not confirm the forwarded write: " + cause);
  }
}
