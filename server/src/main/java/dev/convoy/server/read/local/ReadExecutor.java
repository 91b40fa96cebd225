package dev.convoy.server.read.local;

import dev.convoy.index.search.common.CompilationAccount;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.model.ConvoyException;
import dev.convoy.server.runtime.CoarseTimer;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.runtime.ThreadTimes;
import io.netty.util.Timeout;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The threads that run reads. Limiting the reads in progress bounds their queue. */
public final class ReadExecutor implements Executor, AutoCloseable {
  public static final int MAX_ACTIVE_READS = 4_096;

  /** A read that takes longer on an I/O thread starts over on a search thread. */
  private static final long MAX_INLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  // With this backlog, this node takes no hedge of its own reads.
  private static final int MIN_BACKLOG_TASKS = 8;
  private static final long BACKLOG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int MAX_INLINE_REQUEST_BYTES = 2_048;
  private static final long MAX_BUSY_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Covers one garbage collection or preemption, which says nothing about the next read. */
  private static final long MAX_STALL_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long PAUSE_UNIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Limits a pause to 5 seconds. */
  private static final long MAX_PENALIZED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Clients that retry at once would otherwise spend the time that the throttle saves. */
  private static final Duration THROTTLED_REFUSAL_DELAY = Duration.ofSeconds(1);

  private static final Duration TAKEOVER_REFUSAL_DELAY = Duration.ofSeconds(5);

  private final ThreadLocal<InlineCredit> inlineCredit = ThreadLocal.withInitial(InlineCredit::new);
  private final CoarseTimer coarseTimer =
      new CoarseTimer(
          NodeExecutors.createThreadFactory("search-timer"), this, Duration.ofSeconds(2));
  private final Semaphore permits = new Semaphore(MAX_ACTIVE_READS);

  private final ForkJoinPool pool;

  private final SearchScheduler scheduler;
  private final Executor refusalDelayer;
  private final SearchResources resources;
  private final HeapBudgets budgets;
  private final ReadMetrics metrics = new ReadMetrics();

  public ReadExecutor(
      HeapBudgets budgets, NodeExecutors executors, BooleanSupplier isTakeoverPending) {
    this.budgets = budgets;
    pool = executors.createForkJoinPool("search", SearchScheduler.THREADS_PER_CORE);
    ScheduledExecutorService timer = executors.createScheduler("search-quantum");
    scheduler =
        new SearchScheduler(
            NodeExecutors.CORE_COUNT,
            this::startThread,
            task -> scheduleQuantum(timer, task, executors),
            System::nanoTime,
            ThreadTimes::readCurrentThread,
            isTakeoverPending);
    refusalDelayer =
        task ->
            executors
                .getDelayedExecutor(
                    isTakeoverPending.getAsBoolean()
                        ? TAKEOVER_REFUSAL_DELAY
                        : THROTTLED_REFUSAL_DELAY)
                .execute(task);
    executors.registerQueue("search-levels", scheduler::countWaitingTasks);
    resources =
        new SearchResources(
            budgets.searches,
            budgets.searchCache,
            new SliceThreads(
                NodeExecutors.CORE_COUNT,
                scheduler,
                executors.createCachedPool("search-slice"),
                SliceThreads::readProcessCpuNanos,
                System::nanoTime),
            scheduler::checkPreemption);
  }

  private void scheduleQuantum(
      ScheduledExecutorService timer, Runnable task, NodeExecutors executors) {
    var _ =
        timer.schedule(
            () -> {
              task.run();
              if (scheduler.hasWaitingTask() && !scheduler.isThrottled()) {
                executors.onSearchWait();
              }
            },
            scheduler.isThrottled()
                ? SearchThrottle.TIMER_NANOS
                : SearchScheduler.FIRST_QUANTUM_NANOS,
            TimeUnit.NANOSECONDS);
  }

  /** Two token buckets of an I/O thread, each as the time at which it is no longer empty. */
  private static final class InlineCredit {
    long busyUntilNanos = System.nanoTime();
    long stalledUntilNanos = busyUntilNanos;
  }

  /** Starts a read on a search thread, or fails with 429 if too many are in progress. */
  public <T> CompletableFuture<T> admit(Supplier<CompletableFuture<T>> read) {
    return admit(read, scheduler);
  }

  /**
   * Like {@link #admit}, but starts a small request on the calling I/O thread, which saves two
   * thread switches. The read must move to a search thread before it does much work.
   *
   * <p>Inline reads take at most two thirds of a thread's time; the excess starts on a search
   * thread. A page fault can still stall one, so a slow read also causes a pause that grows with
   * the square of its duration.
   */
  public <T> CompletableFuture<T> admitInline(
      int requestBytes, Supplier<CompletableFuture<T>> read) {
    InlineCredit credit = inlineCredit.get();
    long startNanos = System.nanoTime();
    // An I/O thread has a higher priority, and would take the cores from the reads that wait.
    if (requestBytes > MAX_INLINE_REQUEST_BYTES
        || scheduler.hasWaitingTask()
        || scheduler.isThrottled()
        || startNanos - credit.busyUntilNanos < 0
        || startNanos - credit.stalledUntilNanos < 0) {
      return admit(read);
    }
    CompletableFuture<T> result = admit(read, Runnable::run);
    long durationNanos = Math.min(System.nanoTime() - startNanos, MAX_PENALIZED_NANOS);
    credit.busyUntilNanos =
        Math.max(credit.busyUntilNanos, startNanos - MAX_BUSY_CREDIT_NANOS) + durationNanos * 3 / 2;
    credit.stalledUntilNanos =
        Math.max(credit.stalledUntilNanos, startNanos - MAX_STALL_CREDIT_NANOS)
            + durationNanos * (durationNanos / PAUSE_UNIT_NANOS);
    return result;
  }

  /**
   * Returns whether reads that wait for a copy should leave their permits to those that can run.
   */
  public boolean isShortOfPermits() {
    return permits.availablePermits() < MAX_ACTIVE_READS / 2;
  }

  public boolean isBacklogged() {
    return scheduler.hasBacklog(MIN_BACKLOG_TASKS, BACKLOG_DELAY_NANOS);
  }

  /** Returns whether the caller must refuse a new read because too many wait for a thread. */
  public boolean isOverloaded() {
    return scheduler.isOverloaded();
  }

  /** Returns the fraction of this node's reads that should go to less loaded copies. */
  public double getShedRatio() {
    return scheduler.getShedRatio();
  }

  public static ConvoyException createOverloadError() {
    return SearchScheduler.createOverloadError();
  }

  public boolean isSearchThread() {
    return scheduler.isSchedulerThread();
  }

  public ReadMetrics getMetrics() {
    return metrics;
  }

  public HeapBudgets getBudgets() {
    return budgets;
  }

  /** Returns one search thread's part of the heap for open segments. */
  long getMaxBatchBytes() {
    return budgets.loadedSegmentBytes / pool.getParallelism();
  }

  public SearchBudget createBudget(long deadlineNanos, BooleanSupplier cancellation) {
    return new SearchBudget(resources, deadlineNanos, cancellation);
  }

  /**
   * Runs {@code planner}, which must be repeatable, within {@code budget}. Returns null if it takes
   * too long for the calling thread, and must start over on a search thread.
   */
  public <T> @Nullable T tryPlanRead(SearchBudget budget, Supplier<T> planner) {
    Supplier<T> attempt = () -> CompilationAccount.runCompilation(budget, planner);
    return isSearchThread() ? attempt.get() : budget.runTrial(MAX_INLINE_NANOS, attempt);
  }

  /**
   * Runs {@code read}, which must be repeatable, on this node's shards. An attempt that is given up
   * releases its heap.
   *
   * @param isShort whether an I/O thread may try the read itself
   */
  <T> CompletableFuture<T> runShardRead(
      boolean isShort, SearchBudget budget, Function<SearchBudget, T> read) {
    Supplier<T> attempt =
        () -> {
          try (SearchBudget attemptBudget = budget.createChild()) {
            T result = read.apply(attemptBudget);
            budget.adoptMemory(attemptBudget);
            return result;
          }
        };
    try {
      boolean isInline = isShort && !isSearchThread();
      T result = isInline ? budget.runTrial(MAX_INLINE_NANOS, attempt) : null;
      if (isInline && result == null) {
        metrics.increment(ReadMetrics.Counter.RESTARTS);
      }
      return result == null
          ? scheduler.runPreemptibly(
              attempt, () -> budget.isCancelled() || budget.getRemainingNanos() < 0)
          : CompletableFuture.completedFuture(result);
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  private <T> CompletableFuture<T> admit(Supplier<CompletableFuture<T>> read, Executor executor) {
    if (pool.isShutdown()) {
      throw createStoppingError();
    }
    boolean isRefused = isOverloaded();
    if (isRefused && !scheduler.isThrottled()) {
      throw createOverloadError();
    }
    if (!permits.tryAcquire()) {
      throw ConvoyException.overloaded(
          "this node already has [" + MAX_ACTIVE_READS + "] reads in progress");
    }
    Supplier<CompletableFuture<T>> step =
        isRefused ? () -> CompletableFuture.failedFuture(createOverloadError()) : read;
    return CompletableFuture.completedFuture(step)
        .thenComposeAsync(Supplier::get, isRefused ? refusalDelayer : executor)
        .whenComplete((_, _) -> permits.release());
  }

  private void startThread(Runnable task) {
    try {
      pool.execute(task);
    } catch (RejectedExecutionException shutdown) {
      throw createStoppingError();
    }
  }

  /** The coordinator then tries another copy. */
  private static ConvoyException createStoppingError() {
    return ConvoyException.shardUnavailable("the node is stopping");
  }

  /** Runs the next step of a read that was admitted. */
  @Override
  public void execute(Runnable task) {
    scheduler.execute(task);
  }

  /** For a task that is usually cancelled: it runs up to 10 ms late, but no thread is woken now. */
  public Timeout scheduleCoarsely(Runnable task, long delayNanos) {
    return coarseTimer.scheduleTask(task, delayNanos);
  }

  public Future<?> schedule(Runnable task, long delayNanos) {
    return pool.schedule(() -> scheduler.execute(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    coarseTimer.close();
    // An interrupt would close the file channels that a search shares with the shard's writer.

    pool.shutdown();
  }
}
