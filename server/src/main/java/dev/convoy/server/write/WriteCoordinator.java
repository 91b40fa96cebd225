package dev.convoy.server.write;

import static java.util.Objects.requireNonNull;

import dev.convoy.index.document.EventTimestamps;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.request.LeaseRenewer;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.BulkWrite;
import dev.convoy.protocol.write.CoordinatorState;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.protocol.write.TargetResolution;
import dev.convoy.protocol.write.TargetResolution.Preparation;
import dev.convoy.protocol.write.WriteHost;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.metadata.client.CatalogBarrier;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.monitor.WriteStage;
import dev.convoy.server.monitor.WriteStageTimers;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.runtime.OnDemandTimer;
import dev.convoy.transport.TransportException;
import java.io.Closeable;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs writes in this cluster: creates missing targets, and hosts a {@link BulkWrite} per request.
 */
public final class WriteCoordinator implements Closeable {
  private static final int MAX_CREATED_TARGETS = 2000;
  private static final long PROGRESS_CHECK_INTERVAL_MILLIS = 100;

  /** Routing more items than this would delay the other connections of an I/O thread. */
  private static final int MAX_INLINE_ITEMS = 2000;

  /** A larger request runs in several steps, which bounds log records and messages. */
  public final long maxStepBytes;

  private final MetadataService metadata;
  private final PrimarySender sender;
  private final LeaseRenewer.Sender renewals;
  private final CoordinatorState sharedState;
  private final Executor workers;
  private final WriteStageTimers stages;
  private final ScheduledExecutorService timer;
  private final OnDemandTimer progressChecks;
  private final Set<RunningWrite> runningWrites = ConcurrentHashMap.newKeySet();
  private final Map<Command, CompletableFuture<CommandResult>> creations =
      new ConcurrentHashMap<>();

  private final LongAdder requestCount = new LongAdder();
  private final LongAdder primaryRequestCount = new LongAdder();

  public WriteCoordinator(
      String nodeName,
      MetadataService metadata,
      PrimarySender sender,
      LeaseRenewer.Sender renewals,
      HeapBudgets budgets,
      NodeExecutors executors) {
    this.metadata = metadata;
    this.sender = sender;
    this.renewals = renewals;
    sharedState = new CoordinatorState(nodeName, new SecureRandom());
    maxStepBytes = Math.min(4 << 20, budgets.maxDocumentBytes);
    workers = executors.requestWorkers;
    stages = executors.getWriteStages();
    timer = executors.createScheduler("write-coordinator");
    progressChecks =
        new OnDemandTimer(
            timer,
            Duration.ofMillis(PROGRESS_CHECK_INTERVAL_MILLIS),
            this::checkProgress,
            () -> !runningWrites.isEmpty());
    metadata.addListener(this::onStateChanged);
  }

  /** Gives every item a result, then completes with a token that covers them. */
  public CompletableFuture<CheckpointToken> write(List<BulkItem> items, WriteOptions options) {
    return write(items, options, workers, Leadership.isLeader(metadata.getState().cluster()));
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  public ClusterState getState() {
    return metadata.getState();
  }

  public void registerMetrics(MonitorRegistry monitor) {
    monitor.addCounter("convoy.bulk.requests", requestCount::sum);
    monitor.addCounter("convoy.bulk.primary.requests", primaryRequestCount::sum);
  }

  /**
   * Starts on the calling thread, and continues on {@code executor}.
   *
   * @param wasLeader whether this cluster led when the request arrived
   */
  public CompletableFuture<CheckpointToken> write(
      List<BulkItem> items, WriteOptions options, Executor executor, boolean wasLeader) {
    return write(items, options, executor, wasLeader, null);
  }

  /** Runs a forwarded request. See {@link WriteHost#getCallerLease}. */
  public CompletableFuture<CheckpointToken> write(
      List<BulkItem> items,
      WriteOptions options,
      Executor executor,
      boolean wasLeader,
      @Nullable LeaseGrant callerLease) {
    Map<String, Preparation> preparations =
        new TargetResolution(metadata.getState(), options).listPreparations(items);
    var write =
        new RunningWrite(
            items, options, executor, wasLeader, callerLease, prepareTargets(preparations));
    requestCount.increment();
    runningWrites.add(write);
    progressChecks.start();
    write.tasks.runSerialized(write::checkProgress);
    if (!write.preconditions.isEmpty()) {
      var _ =
          CompletableFuture.allOf(write.preconditions.values().toArray(CompletableFuture<?>[]::new))
              .whenComplete((_, _) -> write.tasks.submitTask(write::checkProgress));
    }
    return write.completion.whenComplete((_, _) -> runningWrites.remove(write));
  }

  /** Returns where the work of a request runs. A small one stays on its connection's thread. */
  public Executor selectExecutor(int itemCount, Executor ioThread) {
    return itemCount <= MAX_INLINE_ITEMS ? ioThread : workers;
  }

  /** Returns, by name, what a target must wait for. Concurrent requests share a command. */
  private Map<String, CompletableFuture<?>> prepareTargets(Map<String, Preparation> preparations) {
    if (preparations.isEmpty()) {
      return Map.of();
    }
    List<String> names =
        preparations.keySet().stream()
            .filter(name -> preparations.get(name) != Preparation.CONFIRM_CATALOG)
            .toList();
    if (names.size() > MAX_CREATED_TARGETS) {
      throw ConvoyException.illegalArgument(
          "one request may create at most %d indices and streams but this one names %d"
              .formatted(MAX_CREATED_TARGETS, names.size()));
    }
    Map<String, CompletableFuture<?>> results = new HashMap<>();
    if (names.size() < preparations.size()) {
      CompletableFuture<?> barrier = CatalogBarrier.waitUntilCurrent(metadata, timer);
      preparations.keySet().forEach(name -> results.put(name, barrier));
    }
    for (String name : names) {
      Command command = requireNonNull(preparations.get(name)).createCommand(name);
      CompletableFuture<CommandResult> creation =
          creations.computeIfAbsent(command, metadata::submit);
      results.put(name, creation.whenComplete((_, _) -> creations.remove(command, creation)));
    }
    return results;
  }

  private static ShardWriteResponse translateFailure(Throwable failure) {
    ConvoyException error = RestErrors.translate(failure);
    return error instanceof TransportException lost
        ? new ShardWriteResponse.Retry(lost.isPossiblyDelivered())
        : new ShardWriteResponse.Failed(error);
  }

  private void checkProgress() {
    runningWrites.forEach(RunningWrite::requestProgressCheck);
  }

  private void onStateChanged(ClusterState state, MetadataDelta delta) {
    sharedState.onStateChanged(state, delta);
    if (!runningWrites.isEmpty()) {
      timer.execute(this::checkProgress);
    }
  }

  /** One request. Its tasks run on its executor, one at a time. */
  private final class RunningWrite implements WriteHost {
    final CompletableFuture<CheckpointToken> completion = new CompletableFuture<>();
    final Map<String, CompletableFuture<?>> preconditions;

    final RequestTasks tasks;
    private final List<BulkItem> items;
    private final WriteOptions options;
    private final boolean wasLeader;
    private final @Nullable LeaseGrant callerLease;
    private final BulkWrite bulk;
    private final long startDeadlineNanos;
    private final AtomicBoolean isCheckQueued = new AtomicBoolean();
    private boolean started;

    RunningWrite(
        List<BulkItem> items,
        WriteOptions options,
        Executor executor,
        boolean wasLeader,
        @Nullable LeaseGrant callerLease,
        Map<String, CompletableFuture<?>> preconditions) {
      this.items = items;
      this.options = options;
      this.wasLeader = wasLeader;
      this.callerLease = callerLease;
      this.tasks = new RequestTasks(executor, completion);
      this.preconditions = preconditions;
      var request = new BulkWrite.Request(items, options, options.timeout(), maxStepBytes);
      bulk = new BulkWrite(this, sharedState, request, completion::complete);
      startDeadlineNanos = System.nanoTime() + options.timeout().toNanos();
    }

    @Override
    public ClusterState getState() {
      return metadata.getState();
    }

    @Override
    public long getNowNanos() {
      return System.nanoTime();
    }

    @Override
    public RequestLeases getLeases() {
      return metadata.getRequestLeases();
    }

    @Override
    public @Nullable LeaseGrant getCallerLease() {
      return callerLease;
    }

    @Override
    public void sendRenewal(
        String address, LeaseGrant renewal, Consumer<@Nullable ClockTime> callback) {
      renewals.sendRenewal(
          address, renewal, reading -> tasks.submitTask(() -> callback.accept(reading)));
    }

    @Override
    public boolean isWriteLeaseLost() {
      return metadata.isWriteLeaseLost();
    }

    @Override
    public int drawRandomInt() {
      return ThreadLocalRandom.current().nextInt();
    }

    @Override
    public Function<WriteItem, OptionalLong> getTimestampParser(IndexInfo index) {
      return EventTimestamps.forIndex(index)::findMillis;
    }

    @Override
    public void sendWrites(
        NodeInfo node,
        List<ShardWrite> writes,
        Duration timeout,
        Consumer<List<ShardWriteResponse>> callback) {
      primaryRequestCount.increment();
      long sentNanos = System.nanoTime();
      var _ =
          sender
              .send(node, writes, timeout)
              .exceptionally(
                  failure -> Collections.nCopies(writes.size(), translateFailure(failure)))
              .thenAccept(
                  responses -> {
                    stages.finishStage(WriteStage.PRIMARY_REQUEST, sentNanos);
                    tasks.submitTask(() -> callback.accept(responses));
                  });
    }

    @Override
    public void scheduleTask(Duration delay, Runnable task) {
      var _ = timer.schedule(() -> tasks.submitTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    void requestProgressCheck() {
      if (isCheckQueued.compareAndSet(false, true)) {
        tasks.submitTask(this::checkProgress);
      }
    }

    void checkProgress() {
      isCheckQueued.set(false);
      if (started) {
        bulk.checkProgress();
      } else if (preconditions.values().stream().allMatch(CompletableFuture::isDone)
          || isWriteLeaseLost()
          || System.nanoTime() - startDeadlineNanos >= 0) {
        started = true;
        if (!preconditions.isEmpty()) {
          // A forbidden item must get its 403: with a follower's refusal it would be forwarded.
          items.stream()
              .filter(item -> item.getResult() == null)
              .filter(item -> options.permitsWrite(item.getTarget(), item.getWrite().onlyAdds()))
              .forEach(this::checkPrecondition);
        }
        bulk.start();
      }
    }

    private void checkPrecondition(BulkItem item) {
      CompletableFuture<?> precondition = preconditions.get(item.getTarget());
      if (precondition != null && !precondition.isDone()) {
        item.fail(
            isWriteLeaseLost()
                ? WriteErrors.createLeaseError(getState().cluster())
                : ConvoyException.shardUnavailable(
                    "no controller answered for [" + item.getTarget() + "] before the timeout"));
      } else if (precondition != null && mayExistOnSuccessor(item.getTarget(), precondition)) {
        item.fail(
            new ConvoyException(
                ErrorCode.NO_WRITABLE_LEADER,
                "[%s] is unknown here, and this cluster may have stopped leading"
                    .formatted(item.getTarget())));
      } else if (precondition != null && precondition.isCompletedExceptionally()) {
        item.fail(RestErrors.translate(precondition.exceptionNow()));
      }
    }

    /** A request that began on the leader has not waited for its successor's catalog. */
    private boolean mayExistOnSuccessor(String target, CompletableFuture<?> precondition) {
      // Without the lease, the controller can be far ahead of this node's state.
      boolean hasLease = metadata.hasCatalogLease();
      ClusterState state = getState();
      if (!wasLeader || (hasLease && Leadership.isLeader(state.cluster()))) {
        return false;
      }
      if (!precondition.isCompletedExceptionally()) {
        return TargetResolution.isMissingTarget(state, target);
      }
      ConvoyException error = RestErrors.translate(precondition.exceptionNow());
      return error.isIndexNotFound() || error.hasCode(ErrorCode.INVALID_INDEX_NAME);
    }
  }
}
