package dev.convoy.server.shard;

import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.server.monitor.WriteStage;
import dev.convoy.server.runtime.GroupingExecutor;
import dev.convoy.server.runtime.NodeExecutors;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Runs one coordinator's writes on this node, collects their responses and times their stages. */
final class PrimaryRequest {
  /** About half a millisecond of validation, which is worth waking another thread. */
  private static final int MIN_ITEMS_PER_WORKER = 128;

  /** The protocol loop encodes this many results in less time than it takes to wake a worker. */
  private static final int MAX_INLINE_RESULTS = 1_024;

  /** A group waits for the previous commit, unless that is slower than this. */
  private static final Duration MAX_GROUP_WAIT = Duration.ofMillis(8);

  /** One worker validates a group, so further requests go to the others. */
  private static final int MAX_GROUP_ITEMS = 512;

  private final ShardContext context;
  private final WriteMeter meter;
  private final List<ShardWrite> writes;
  private final WriteQueue queue;
  private final BiConsumer<ShardWrite, PrimaryWrites.Requester> submitter;
  private final int itemCount;
  private final CompletableFuture<List<ShardWriteResponse>> future = new CompletableFuture<>();

  /** Completes before the response is sent, and so before a sequential client's next request. */
  private final CompletableFuture<Boolean> committed = new CompletableFuture<>();

  private final ShardWriteResponse[] responses;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final AtomicInteger unvalidatedCount;
  private final AtomicInteger unansweredCount;
  private final long arrivalNanos = System.nanoTime();
  private volatile long stageStartNanos = arrivalNanos;
  private volatile long workerDelayNanos;
  private final AtomicLong longestDeferralNanos = new AtomicLong();
  private volatile boolean isGrouped;

  /** {@code submitter} validates one write, and later responds to its second argument. */
  PrimaryRequest(
      ShardContext context,
      WriteMeter meter,
      WriteQueue queue,
      List<ShardWrite> writes,
      BiConsumer<ShardWrite, PrimaryWrites.Requester> submitter) {
    this.context = context;
    this.meter = meter;
    this.queue = queue;
    this.writes = writes;
    this.submitter = submitter;
    itemCount = writes.stream().mapToInt(write -> write.items().size()).sum();
    responses = new ShardWriteResponse[writes.size()];
    unvalidatedCount = new AtomicInteger(writes.size());
    unansweredCount = new AtomicInteger(writes.size());
  }

  /** Returns the executor of small requests, whose groups share a log frame and its messages. */
  static GroupingExecutor createGroups(ShardContext context) {
    return new GroupingExecutor(
        context.writeWorkers, MAX_GROUP_WAIT, context.loop::runEnqueuedInline);
  }

  /** Throws a 429 if the queue is too long. Only a small request joins {@code groups}. */
  CompletableFuture<List<ShardWriteResponse>> start(@Nullable GroupingExecutor groups) {
    meter.recordOffer(itemCount, context.memory.isOverloaded());
    Runnable task =
        () -> {
          finishStage(WriteStage.QUEUE);
          workerDelayNanos = System.nanoTime() - arrivalNanos;
          if (queue.getItemCount() == 0) {
            startHelpers();
          }
          validateWrites();
        };
    if (groups != null
        && itemCount < 2 * MIN_ITEMS_PER_WORKER
        && queue.getItemCount() < MAX_GROUP_ITEMS) {
      isGrouped = true;
      queue.submit(itemCount, task, timedTask -> groups.execute(timedTask, committed));
    } else {
      queue.submit(itemCount, task);
    }
    return future;
  }

  private void startHelpers() {
    int maxWorkerCount = Math.min(writes.size(), NodeExecutors.CORE_COUNT);
    try {
      for (int count = Math.min(maxWorkerCount, itemCount / MIN_ITEMS_PER_WORKER);
          count > 1;
          count--) {
        context.writeWorkers.execute(this::validateWrites);
      }
    } catch (RejectedExecutionException _) {
      // The node is stopping, and this thread validates all writes.
    }
  }

  /** Takes writes until none is left, so a helper that starts late delays nothing. */
  private void validateWrites() {
    int validatedCount = 0;
    for (int index; (index = nextIndex.getAndIncrement()) < writes.size(); validatedCount++) {
      submitter.accept(writes.get(index), new WriteRequester(index));
    }
    if (validatedCount > 0 && unvalidatedCount.addAndGet(-validatedCount) == 0) {
      finishStage(WriteStage.VALIDATE);
      // Only this wakes the loop, so that it logs all records of the request or group in one flush.
      context.loop.enqueue(() -> finishStage(WriteStage.LOOP));
      if (!isGrouped) {
        context.loop.wakeUp();
      }
    }
  }

  private void addResponse(int position, ShardWriteResponse response) {
    responses[position] = response;
    if (unansweredCount.decrementAndGet() == 0) {
      committed.complete(true);
      long committedNanos = context.writeStages.finishStage(WriteStage.COMMIT, stageStartNanos);
      (itemCount <= MAX_INLINE_RESULTS ? context.shortCompletions : context.completions)
          .execute(
              () -> {
                meter.recordAnswer(
                    workerDelayNanos + longestDeferralNanos.get(),
                    System.nanoTime() - arrivalNanos);
                future.complete(Arrays.asList(responses));
                context.writeStages.finishStage(WriteStage.RESPOND, committedNanos);
              });
    }
  }

  private void finishStage(WriteStage stage) {
    stageStartNanos = context.writeStages.finishStage(stage, stageStartNanos);
  }

  private final class WriteRequester implements PrimaryWrites.Requester {
    private final int index;

    WriteRequester(int index) {
      this.index = index;
    }

    @Override
    public void respond(ShardWriteResponse response) {
      addResponse(index, response);
    }

    /** Deferrals keep the workers free, so the wait for a worker alone would show no backlog. */
    @Override
    public void onDeferred(CompletableFuture<?> end) {
      long startNanos = System.nanoTime();
      queue.recordDeferral(writes.get(index).items().size(), end);
      var _ =
          end.thenRun(
              () ->
                  longestDeferralNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max));
    }
  }
}
