package dev.convoy.protocol.write;

import static dev.convoy.model.WriteErrors.hasCode;
import static java.util.Objects.requireNonNull;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one request as a sequence of {@link WritePlan}s until every item has a result. Not
 * thread-safe.
 *
 * <p>A create with an id is stored once because a rolled-over generation takes no such create. An
 * id that its check finds absent therefore stays absent, and the write index orders the remaining
 * creates of that id. If that index has rolled over too, or a tail has raised its check round, the
 * item starts again with all its checks.
 *
 * <p>Items whose outcome depends on a former leader's tail delay no item of another id. They run
 * again at the end, once the tail is merged, or keep their 503 at the timeout.
 */
public final class BulkWrite {
  private static final int MAX_STEP_ITEMS = 10_000;

  /** One shard's merge can end long before the last tail arrives. */
  private static final Duration TAIL_RETRY_INTERVAL = Duration.ofSeconds(1);

  private final WriteHost host;
  private final CoordinatorState coordinator;
  private final Request request;
  private final Consumer<CheckpointToken> completion;
  private final CheckpointToken.Builder token;

  /** Every item before this position has a result. */
  private int firstPendingPosition;

  private int maxStepItems = MAX_STEP_ITEMS;

  /** Such a request can overload a primary by itself, and a client's retry would do so again. */
  private boolean hasFilledRecords;

  private long deadlineNanos;
  private @Nullable WriteOperation operation;

  /**
   * The state that a primary has shown to be outdated, while this request waits for a newer one.
   */
  private @Nullable ClusterState outdatedState;

  /** When the items that wait for a tail run again at the latest, while nothing else is left. */
  private OptionalLong tailRetryNanos = OptionalLong.empty();

  /**
   * One request.
   *
   * @param timeout how long to wait for a shard without any item finishing
   * @param maxStepBytes the size of the sources and id checks of one step
   */
  public record Request(
      List<BulkItem> items, WriteAccess access, Duration timeout, long maxStepBytes) {}

  /** {@code completion} gets a token that covers every result. */
  public BulkWrite(
      WriteHost host,
      CoordinatorState coordinator,
      Request request,
      Consumer<CheckpointToken> completion) {
    this.host = host;
    this.coordinator = coordinator;
    this.request = request;
    this.completion = completion;
    this.token = new CheckpointToken.Builder(host.getState().cluster().getEpoch());
  }

  public void start() {
    ClusterState state = host.getState();
    var resolution = new TargetResolution(state, request.access);
    if (Leadership.isLeader(state.cluster()) && host.isWriteLeaseLost()) {
      // A successor may have given the names another meaning, so no refusal may rest on them.
      resolution.failPermittedItems(request.items, WriteErrors.createLeaseError(state.cluster()));
    }
    resolution.resolveItems(request.items);
    new ItemOrder(host.getState()).propagateFailures(request.items);
    resetDeadline();
    startStep();
  }

  /** Reacts to a new cluster state and to the time. Call it about ten times a second. */
  public void checkProgress() {
    if (operation != null) {
      operation.checkProgress();
    } else if (tailRetryNanos.isPresent()) {
      checkTailWait();
    } else if (outdatedState != null && host.getNowNanos() - deadlineNanos >= 0) {
      failPendingItems(
          ConvoyException.shardUnavailable(
              "the stream's new write index was not known before the timeout"));
    } else if (outdatedState != null && host.getState().version() != outdatedState.version()) {
      startStep();
    }
  }

  private void checkTailWait() {
    ClusterInfo cluster = host.getState().cluster();
    if (host.getNowNanos() - deadlineNanos >= 0 || host.isWriteLeaseLost()) {
      tailRetryNanos = OptionalLong.empty();
      completeRequest();
    } else if (host.getNowNanos() - tailRetryNanos.getAsLong() >= 0
        || !OutstandingTails.awaitsFormerLeader(cluster)) {
      tailRetryNanos = OptionalLong.empty();
      request.items.stream().filter(BulkWrite::awaitsTail).forEach(BulkItem::clearResult);
      new TargetResolution(host.getState(), request.access).resolveItemsAgain(request.items);
      new ItemOrder(host.getState()).propagateFailures(request.items);
      firstPendingPosition = 0;
      startStep();
    }
  }

  private static boolean awaitsTail(BulkItem item) {
    return item.hasFailedWith(ErrorCode.TAIL_OUTSTANDING);
  }

  private void completeRequest() {
    // The items that a follower has refused are forwarded next, and the steps have skipped them.
    new ItemOrder(host.getState()).propagateFailures(request.items);
    completion.accept(token.build());
  }

  private void startStep() {
    outdatedState = null;
    List<BulkItem> items = request.items;
    while (firstPendingPosition < items.size()
        && items.get(firstPendingPosition).getResult() != null) {
      firstPendingPosition++;
    }
    if (firstPendingPosition == items.size()) {
      if (items.stream().anyMatch(BulkWrite::awaitsTail)) {
        tailRetryNanos = OptionalLong.of(host.getNowNanos() + TAIL_RETRY_INTERVAL.toNanos());
      } else {
        completeRequest();
      }
      return;
    }
    var plan = new WritePlan(host, coordinator, request.access);
    plan.addItems(
        items.subList(firstPendingPosition, items.size()), maxStepItems, request.maxStepBytes);
    List<ShardBatch> checks = plan.listChecks();
    runChecks(
        plan,
        checks,
        () -> {
          List<ShardBatch> writes = plan.listWrites();
          runBatches(plan, writes, () -> finishStep(plan, checks, writes));
        });
  }

  private void runChecks(WritePlan plan, List<ShardBatch> checks, Runnable continuation) {
    runBatches(
        plan,
        checks,
        () -> {
          List<ShardBatch> comparisons = new ArrayList<>();
          for (ShardBatch batch : checks) {
            if (batch.index.getStream().isEmpty()) {
              applySplitCheckResults(batch);
            } else {
              applyCheckResults(plan.state, batch, comparisons);
            }
          }
          if (comparisons.isEmpty()) {
            continuation.run();
          } else {
            runChecks(plan, comparisons, continuation);
          }
        });
  }

  private void runBatches(WritePlan plan, List<ShardBatch> batches, Runnable continuation) {
    if (batches.isEmpty()) {
      continuation.run();
      return;
    }
    operation =
        new WriteOperation(
            host,
            coordinator,
            plan.state,
            batches,
            deadlineNanos,
            () -> {
              operation = null;
              continuation.run();
            });
    operation.start(hasFilledRecords);
  }

  /** Fails the items whose id is in another part of their split name, or could not be checked. */
  private static void applySplitCheckResults(ShardBatch batch) {
    for (int i = 0; i < batch.items.size(); i++) {
      if (!isGenerationClosed(batch.getResult(i))) {
        String id = requireNonNull(batch.writes.get(i).id());
        batch.items.get(i).fail(WriteErrors.createSplitNameError(id, batch.index.getName()));
      }
    }
  }

  /**
   * A conflict in one generation overrides the failure of another. A deleted one holds nothing.
   *
   * @param comparisons gets the creates whose conflicting event a tail may have deleted. They are
   *     sent again with their sources, from which the primary tells a retry from a new version.
   */
  private void applyCheckResults(
      ClusterState state, ShardBatch batch, List<ShardBatch> comparisons) {
    boolean needsSources =
        batch.isIdCheck()
            && IntStream.range(0, batch.items.size())
                .anyMatch(i -> hasCode(batch.getResult(i), ErrorCode.VERSION_CONFLICT))
            && (OutstandingTails.mayChangeDocuments(state.cluster(), batch.index)
                || OutstandingTails.mayRemoveEvents(state, batch.index));
    var comparison = new ShardBatch(batch.shardId, batch.index);
    for (int i = 0; i < batch.items.size(); i++) {
      WriteResult result = batch.getResult(i);
      BulkItem item = batch.items.get(i);
      boolean isConflict = hasCode(result, ErrorCode.VERSION_CONFLICT);
      if (isConflict && needsSources) {
        comparison.addItem(item, item.getWrite());
      } else if (isConflict || (item.getResult() == null && !isGenerationClosed(result))) {
        item.complete(result, createDestination(batch));
        if (!awaitsTail(item)) {
          recordProgress(batch);
        }
      }
    }
    if (!comparison.items.isEmpty()) {
      comparisons.add(comparison);
    }
  }

  private void finishStep(WritePlan plan, List<ShardBatch> checks, List<ShardBatch> writes) {
    boolean isStateOutdated = false;
    boolean wasRecordFull = false;
    int finishedCount = 0;
    for (ShardBatch batch : writes) {
      BulkItem.Destination destination = createDestination(batch);
      int earlierCount = finishedCount;
      for (int i = 0; i < batch.items.size(); i++) {
        WriteResult result = batch.getResult(i);
        BulkItem item = batch.items.get(i);
        if (isGenerationClosed(result) && item.getTarget().equals(batch.index.getStream())) {
          isStateOutdated = true;
        } else if (hasCode(result, ErrorCode.RECORD_FULL)) {
          wasRecordFull = true;
        } else {
          item.complete(result, destination);
          finishedCount += awaitsTail(item) ? 0 : 1;
        }
      }
      if (finishedCount > earlierCount) {
        recordProgress(batch);
      }
    }
    ItemOrder order = plan.order;
    checks.forEach(batch -> order.addResults(batch.items));
    writes.forEach(batch -> order.addResults(batch.items));
    if (order.hasFailures()) {
      order.failSuccessors(listPendingItems());
    }
    hasFilledRecords |= wasRecordFull;
    // Sending all remaining updates for each full record would take quadratic time.
    maxStepItems =
        Math.clamp(2L * (wasRecordFull ? finishedCount : maxStepItems), 1, MAX_STEP_ITEMS);
    if (isStateOutdated) {
      outdatedState = plan.state;
      checkProgress();
    } else {
      startStep();
    }
  }

  private void recordProgress(ShardBatch batch) {
    if (batch.commit != null && batch.commit.committedEnd() > 0) {
      token.addShard(batch.shardId, batch.commit.branch(), batch.commit.committedEnd());
      token.addIndexOrigin(batch.index.getOrigin());
      if (!batch.index.getStream().isEmpty()
          && batch.writes.stream().anyMatch(write -> write.type() == WriteItem.Type.DELETE)
          && OutstandingTails.mayMergeEvents(host.getState(), batch.index)) {
        token.markUnmergedDeletes();
      }
    }
    resetDeadline();
  }

  private void resetDeadline() {
    deadlineNanos = host.getNowNanos() + request.timeout.toNanos();
  }

  private void failPendingItems(ConvoyException error) {
    listPendingItems().forEach(item -> item.fail(error));
    startStep();
  }

  private List<BulkItem> listPendingItems() {
    return request.items.stream()
        .skip(firstPendingPosition)
        .filter(item -> item.getResult() == null)
        .toList();
  }

  private static BulkItem.Destination createDestination(ShardBatch batch) {
    var sourceId = new ShardId(ClusterState.getSourceUuid(batch.index), batch.shardId.shard());
    return new BulkItem.Destination(batch.index.getName(), sourceId, batch.voterCount);
  }

  /** Returns whether the generation neither holds the event nor ever will. */
  private static boolean isGenerationClosed(WriteResult result) {
    return hasCode(result, ErrorCode.INDEX_ROLLED_OVER)
        || hasCode(result, ErrorCode.INDEX_NOT_FOUND);
  }
}
