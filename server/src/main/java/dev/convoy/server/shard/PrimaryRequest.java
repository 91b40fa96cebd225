package dev.convoy.server.shard;

import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.server.monitor.WriteStage;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Collects the responses to one coordinator's writes on this node, and times their stages. */
final class PrimaryRequest {
  private final ShardContext context;
  private final CompletableFuture<List<ShardWriteResponse>> future = new CompletableFuture<>();
  private final ShardWriteResponse[] responses;
  private final AtomicInteger remainingCount;
  private volatile long stageStartNanos = System.nanoTime();

  PrimaryRequest(int writeCount, ShardContext context) {
    this.context = context;
    responses = new ShardWriteResponse[writeCount];
    remainingCount = new AtomicInteger(writeCount);
  }

  CompletableFuture<List<ShardWriteResponse>> getFuture() {
    return future;
  }

  void onValidationStarted() {
    finishStage(WriteStage.QUEUE);
  }

  /** Wakes the protocol loop, which then logs all records of the request with one flush. */
  void onValidationFinished() {
    finishStage(WriteStage.VALIDATE);
    context.loop.execute(() -> finishStage(WriteStage.LOOP));
  }

  /** Thread-safe. Call it once for each {@code position}. */
  void addResponse(int position, ShardWriteResponse response) {
    responses[position] = response;
    if (remainingCount.decrementAndGet() == 0) {
      long committedNanos = context.writeStages.finishStage(WriteStage.COMMIT, stageStartNanos);
      context.completions.execute(
          () -> {
            future.complete(Arrays.asList(responses));
            context.writeStages.finishStage(WriteStage.RESPOND, committedNanos);
          });
    }
  }

  private void finishStage(WriteStage stage) {
    stageStartNanos = context.writeStages.finishStage(stage, stageStartNanos);
  }
}
