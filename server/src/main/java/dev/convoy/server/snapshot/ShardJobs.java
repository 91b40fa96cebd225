package dev.convoy.server.snapshot;

import dev.convoy.model.ShardId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one job for each shard that the cluster state lists as due, a bounded number at a time. A
 * job that fails is repeated for as long as its shard is due. Without due shards, it costs nothing.
 *
 * @param <T> what a job needs to know of its shard
 */
final class ShardJobs<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardJobs.class);
  private static final Duration PASS_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);

  /** A job counts as failing after this long, so that one interruption is no problem. */
  private static final Duration REPORT_DELAY = Duration.ofSeconds(2);

  /** The last failure of a job that has not succeeded since {@code sinceNanos}. */
  record Failure<T>(T task, String reason, long sinceNanos) {}

  private final ScheduledExecutorService thread;
  private final int maxRunningCount;
  private final Supplier<Map<ShardId, T>> dueShardsSupplier;
  private final Function<T, CompletableFuture<?>> job;
  private final AtomicBoolean isPassRequested = new AtomicBoolean();
  private final Map<ShardId, Failure<T>> failures = new ConcurrentHashMap<>();

  // Confined to the thread.
  private final Set<ShardId> runningShards = new HashSet<>();
  private final SequencedMap<ShardId, T> waitingShards = new LinkedHashMap<>();
  private Duration retryDelay = PASS_DELAY;
  private boolean isRetryScheduled;

  ShardJobs(
      ScheduledExecutorService thread,
      int maxRunningCount,
      Supplier<Map<ShardId, T>> dueShardsSupplier,
      Function<T, CompletableFuture<?>> job) {
    this.thread = thread;
    this.maxRunningCount = maxRunningCount;
    this.dueShardsSupplier = dueShardsSupplier;
    this.job = job;
  }

  /** Call it when other shards may be due. Any thread may call it. */
  void requestPass() {
    if (isPassRequested.compareAndSet(false, true)) {
      schedulePass(PASS_DELAY, () -> isPassRequested.set(false));
    }
  }

  /** Returns the failures of the due jobs that keep failing. Any thread may call it. */
  List<Failure<T>> listLastingFailures() {
    return failures.values().stream()
        .filter(failure -> System.nanoTime() - failure.sinceNanos >= REPORT_DELAY.toNanos())
        .toList();
  }

  private void schedulePass(Duration delay, Runnable onStart) {
    if (!thread.isShutdown()) {
      var _ =
          thread.schedule(
              () -> {
                onStart.run();
                runPass();
              },
              delay.toNanos(),
              TimeUnit.NANOSECONDS);
    }
  }

  /** A shard keeps its position in the queue, so that failing jobs cannot starve the others. */
  private void runPass() {

    Map<ShardId, T> dueShards = dueShardsSupplier.get();
    failures.keySet().retainAll(dueShards.keySet());
    waitingShards.keySet().retainAll(dueShards.keySet());
    waitingShards.putAll(dueShards);
    waitingShards.keySet().removeAll(runningShards);
    startJobs();
  }

  private void startJobs() {
    while (runningShards.size() < maxRunningCount && !waitingShards.isEmpty()) {
      Map.Entry<ShardId, T> next = waitingShards.pollFirstEntry();
      runningShards.add(next.getKey());
      var _ =
          CompletableFuture.completedFuture(next.getValue())
              .thenCompose(job::apply)
              .whenCompleteAsync(
                  (_, failure) -> finishJob(next.getKey(), next.getValue(), failure), thread);
    }
  }

  private void finishJob(ShardId shardId, T task, @Nullable Throwable failure) {
    runningShards.remove(shardId);
    if (failure == null) {
      retryDelay = PASS_DELAY;
      failures.remove(shardId);
    } else {
      Throwable cause =
          failure instanceof CompletionException
              ? Objects.requireNonNullElse(failure.getCause(), failure)
              : failure;
      String reason = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
      failures.compute(
          shardId,
          (_, last) ->
              new Failure<>(task, reason, last == null ? System.nanoTime() : last.sinceNanos));
      LOGGER.debug("the job of shard {} is repeated: {}", shardId, failure.toString());
    }
    startJobs();
    // A job that succeeded for an earlier term leaves its shard due.
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      schedulePass(retryDelay, () -> isRetryScheduled = false);
      retryDelay = Collections.min(List.of(retryDelay.multipliedBy(2), MAX_RETRY_DELAY));
    }
  }
}
