package dev.convoy.server.write;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.metadata.CatalogBarrier;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import java.io.Closeable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Runs a client's writes: creates missing targets, routes the items and collects their results. */
public final class WriteCoordinator implements Closeable {
  /** While it is encoded, a source of very short values takes tens of times its size. */
  final long maxDocumentBytes;

  /** A larger request runs as consecutive slices, which bounds log records and messages. */
  private final long maxSliceBytes;

  private static final int MAX_SLICE_ITEMS = 10_000;
  private static final int MAX_CREATED_TARGETS = 2000;
  private static final long EXPIRY_INTERVAL_MILLIS = 100;
  private static final long REROUTE_DELAY_MILLIS = 10;

  private final String nodeName;
  private final MetadataService metadata;
  private final PrimarySender sender;
  private final ScheduledExecutorService timer;
  private final AtomicLong lastRequestNumber = new AtomicLong();
  private final Set<WriteOperation> operations = ConcurrentHashMap.newKeySet();
  private final Map<String, CompletableFuture<CommandResult>> creations = new ConcurrentHashMap<>();
  private WriteOperation.@Nullable Context context;

  public WriteCoordinator(
      String nodeName,
      MetadataService metadata,
      PrimarySender sender,
      HeapBudgets budgets,
      NodeExecutors executors) {
    maxDocumentBytes = budgets.maxDocumentBytes;
    maxSliceBytes = Math.min(4 << 20, maxDocumentBytes);
    timer = executors.createScheduler("write-coordinator");
    this.nodeName = nodeName;
    this.metadata = metadata;
    this.sender = sender;
    metadata.addListener(this::onStateChanged);
    var _ =
        timer.scheduleWithFixedDelay(
            () -> operations.forEach(WriteOperation::checkDeadlines),
            EXPIRY_INTERVAL_MILLIS,
            EXPIRY_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Gives every item a result, then completes with the committed ends of the written shards. */
  public CompletableFuture<CheckpointToken> write(List<BulkItem> items, WriteOptions options) {
    var router = new ItemRouter(metadata.getState(), options.permittedNames());
    Map<String, Boolean> missingTargets = router.findMissingTargets(items);
    if (missingTargets.isEmpty()) {
      return writeSlices(router, items, options, new HashMap<>());
    }
    return createTargets(missingTargets, items)
        .thenComposeAsync(
            _ -> {
              var updatedRouter = new ItemRouter(metadata.getState(), options.permittedNames());
              return writeSlices(updatedRouter, items, options, new HashMap<>());
            },
            timer);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  /** Fails the items of a target that cannot be created. Concurrent requests share a command. */
  private CompletableFuture<?> createTargets(
      Map<String, Boolean> missingTargets, List<BulkItem> items) {
    List<String> names = missingTargets.keySet().stream().filter(missingTargets::get).toList();
    if (names.size() > MAX_CREATED_TARGETS) {
      throw ConvoyException.illegalArgument(
          "one request may create at most %d indices and streams but this one names %d"
              .formatted(MAX_CREATED_TARGETS, names.size()));
    }
    Map<String, CompletableFuture<?>> results = new HashMap<>();
    if (names.size() < missingTargets.size()) {
      CompletableFuture<?> barrier = CatalogBarrier.waitUntilCurrent(metadata, timer);
      missingTargets.keySet().forEach(name -> results.put(name, barrier));
    }
    for (String name : names) {
      CompletableFuture<CommandResult> creation =
          creations.computeIfAbsent(
              name, _ -> metadata.submit(Command.newBuilder().setAutoCreate(name).build()));
      results.put(name, creation.whenComplete((_, _) -> creations.remove(name, creation)));
    }
    return CompletableFuture.allOf(results.values().toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) -> {
              for (BulkItem item : items) {
                CompletableFuture<?> result = results.get(item.getTarget());
                if (item.getResult() == null
                    && result != null
                    && result.isCompletedExceptionally()) {
                  item.fail(RestErrors.translate(result.exceptionNow()));
                }
              }
              return items;
            });
  }

  private CompletableFuture<CheckpointToken> writeSlices(
      ItemRouter router, List<BulkItem> items, WriteOptions options, Map<ShardId, Long> ends) {
    if (items.isEmpty()) {
      return CompletableFuture.completedFuture(new CheckpointToken(router.getEpoch(), ends));
    }
    int sliceSize = measureSlice(items);
    long deadlineNanos = System.nanoTime() + options.timeout().toNanos();
    return writeSlice(router, items.subList(0, sliceSize), 0, deadlineNanos, ends)
        .thenCompose(
            _ -> writeSlices(router, items.subList(sliceSize, items.size()), options, ends));
  }

  /**
   * A create with an explicit id visits the generations of its stream's retry window in order, so
   * that it is stored once across a rollover. Every other item finishes at position 0.
   */
  private CompletableFuture<Boolean> writeSlice(
      ItemRouter router,
      List<BulkItem> items,
      int windowPosition,
      long deadlineNanos,
      Map<ShardId, Long> ends) {
    List<ShardBatch> batches = router.groupByShard(items, windowPosition);
    return startOperation(batches, deadlineNanos)
        .thenCompose(
            _ -> {
              for (ShardBatch batch : batches) {
                if (batch.committedEnd > 0) {
                  ends.put(batch.shardId, batch.committedEnd);
                }
              }
              List<BulkItem> remaining = items.stream().filter(BulkItem::wasRolledOver).toList();
              if (remaining.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
                return CompletableFuture.completedFuture(remaining.isEmpty());
              }
              remaining.forEach(BulkItem::clearResult);
              int nextPosition = windowPosition + 1;
              if (remaining.stream().allMatch(item -> router.hasGeneration(item, nextPosition))) {
                return writeSlice(router, remaining, nextPosition, deadlineNanos, ends);
              }
              // A primary knows of a rollover that this node has yet to see.
              return CompletableFuture.supplyAsync(
                      metadata::getState,
                      CompletableFuture.delayedExecutor(
                          REROUTE_DELAY_MILLIS, TimeUnit.MILLISECONDS, timer))
                  .thenCompose(
                      state ->
                          writeSlice(router.withState(state), remaining, 0, deadlineNanos, ends));
            });
  }

  private int measureSlice(List<BulkItem> items) {
    int maxCount = Math.min(items.size(), MAX_SLICE_ITEMS);
    long bytes = 0;
    for (int count = 0; count < maxCount; count++) {
      bytes += items.get(count).getWrite().sourceLength();
      if (bytes > maxSliceBytes) {
        return Math.max(1, count);
      }
    }
    return maxCount;
  }

  private CompletableFuture<?> startOperation(List<ShardBatch> batches, long deadlineNanos) {
    ClusterState state = metadata.getState();
    NodeInfo node = state.nodes().get(nodeName);
    if (node == null) {
      throw ConvoyException.shardUnavailable("node [" + nodeName + "] has not joined its cluster");
    }
    var requestId = new RequestId(node.getSessionId(), lastRequestNumber.incrementAndGet());
    var operation = new WriteOperation(getContext(state), requestId, batches, deadlineNanos);
    operations.add(operation);
    operation.sendToNewPrimaries();
    return operation.getCompletion().thenRun(() -> operations.remove(operation));
  }

  /** A region failover can roll a log back, so committed ends are remembered per epoch. */
  private synchronized WriteOperation.Context getContext(ClusterState state) {
    long epoch = state.cluster().getEpoch();
    if (context == null || context.epoch() != epoch) {
      context =
          new WriteOperation.Context(
              metadata::getState, sender, timer, epoch, new ConcurrentHashMap<>());
    }
    return context;
  }

  private void onStateChanged(ClusterState state, MetadataDelta delta) {
    Map<ShardId, Long> committedEnds = getContext(state).committedEnds();
    delta.getRemovedShardsList().forEach(key -> committedEnds.remove(ShardId.fromKey(key)));
    if (!operations.isEmpty() && !timer.isShutdown()) {
      timer.execute(() -> operations.forEach(WriteOperation::sendToNewPrimaries));
    }
  }
}
