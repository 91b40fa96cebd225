package dev.convoy.server.read.local;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ConvoyException;
import dev.convoy.server.runtime.ThreadTimes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A multilevel feedback queue that keeps expensive searches from delaying cheap ones. Thread-safe.
 *
 * <p>Each level has its own queue and runs {@code levelCapacity} tasks, so the operating system
 * shares the cores between the levels. A task starts in the first level. While its level has more
 * tasks than that, a task that has run for the level's quantum moves down and keeps its thread. If
 * the lower level is full, the task is preempted: it releases its thread and heap, and later starts
 * again from that level's queue. Without contention no task moves or repeats any work.
 *
 * <p>Under a lasting overload, a {@link SearchThrottle} shrinks the levels and the queues.
 */
final class SearchScheduler implements Executor {
  static final long FIRST_QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  static final long SECOND_QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** One per level, and one for tasks that overfill a level because they cannot be preempted. */
  static final int THREADS_PER_CORE = 4;

  /**
   * A pause of the JVM or the thread can demote a cheap search. It finishes within this many
   * deadline checks, instead of waiting for the quantum of an expensive one.
   */
  private static final int MAX_OVERFULL_CHECKS = 32;

  /** A shorter queue was delayed by a pause, and refuses nothing. */
  static final int MIN_REFUSAL_TASKS = 64;

  /** So few threads would reach the end of a longer queue only after its tasks' deadlines. */
  private static final int MIN_THROTTLED_REFUSAL_TASKS = 4;

  /**
   * A queue may delay its tasks by this much until it has not emptied for {@link #MAX_BURST_NANOS},
   * which is about the time that a loaded JVM needs to compile the read path.
   */
  static final long MAX_BURST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  static final long MAX_BURST_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** After a burst a queue adds delay and no throughput, so its limit halves at this interval. */
  private static final double DELAY_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(1);

  // The limits of the first two levels under a lasting overload.
  private static final long FIRST_LEVEL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SECOND_LEVEL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final Logger LOGGER = LoggerFactory.getLogger(SearchScheduler.class);

  private static final ThreadLocal<@Nullable Task> CURRENT_TASK = new ThreadLocal<>();

  private final SearchThrottle throttle;
  private final Executor threads;
  private final Executor timer;
  private final LongSupplier clock;

  // Guarded by this.
  private final List<Level> levels =
      List.of(
          new Level(FIRST_QUANTUM_NANOS),
          new Level(SECOND_QUANTUM_NANOS),
          new Level(Long.MAX_VALUE));
  private final AtomicInteger runningCount = new AtomicInteger();
  private long finishedTaskNanos;
  private boolean isTimerSet;
  private long secondLevelSinceNanos;

  // The first level's queue, for threads that do not take the lock.
  private volatile int newTaskCount;
  private volatile long oldestNewTaskNanos;
  private volatile long newTasksSinceNanos;
  private volatile ShedRatio shedRatio;

  /**
   * {@code running} is in order of arrival in the level, except that {@link Task#hasPassedQueue}
   * comes last.
   */
  private record Level(long quantumNanos, Queue<Task> waiting, List<Task> running) {
    Level(long quantumNanos) {
      this(quantumNanos, new ArrayDeque<>(), new ArrayList<>());
    }
  }

  private static final class Task {
    final Runnable work;
    final BooleanSupplier isExpired;

    /** The outcome of a preempted task, or null. */
    final @Nullable CompletableFuture<?> result;

    volatile int level;
    volatile boolean overfillsLevel;
    long queuedNanos;
    long startNanos;

    /** It moved down while others waited for its level, and must not keep them from starting. */
    boolean hasPassedQueue;

    // Confined to the task's thread.
    boolean isPreemptible;
    int overfullCheckCount;
    long runningSinceNanos;

    Task(
        Runnable work,
        BooleanSupplier isExpired,
        @Nullable CompletableFuture<?> result,
        int level) {
      this.result = result;
      this.work = work;
      this.isExpired = isExpired;
      this.level = level;
    }
  }

  private static final class PreemptedException extends RuntimeException {
    PreemptedException() {
      super(null, null, false, false);
    }
  }

  /**
   * Creates a scheduler without tasks.
   *
   * @param threads runs {@link #THREADS_PER_CORE} times {@code levelCapacity} tasks at once
   * @param timer runs a task after {@link #FIRST_QUANTUM_NANOS}, or {@link
   *     SearchThrottle#TIMER_NANOS} if throttled
   * @param threadTimes describes the calling thread
   */
  SearchScheduler(
      int levelCapacity,
      Executor threads,
      Executor timer,
      LongSupplier clock,
      Supplier<ThreadTimes> threadTimes,
      BooleanSupplier isTakeoverPending) {
    throttle =
        new SearchThrottle(
            levelCapacity,
            THREADS_PER_CORE * levelCapacity,
            threadTimes,
            isTakeoverPending,
            clock.getAsLong());
    this.threads = threads;
    this.timer = timer;
    this.clock = clock;
    shedRatio = ShedRatio.createIdle(clock.getAsLong());
  }

  @Override
  public void execute(Runnable work) {
    submitTask(new Task(work, () -> false, null, 0));
  }

  boolean isSchedulerThread() {
    return CURRENT_TASK.get() != null;
  }

  /**
   * Runs {@code work}, which must be repeatable, on the calling thread if that is a scheduler's.
   *
   * @param isExpired whether {@code work} would now fail at once, and so need not wait for its
   *     level
   */
  <T> CompletableFuture<T> runPreemptibly(Supplier<T> work, BooleanSupplier isExpired) {
    var result = new CompletableFuture<T>();
    runAttempt(work, isExpired, result);
    return result;
  }

  /** Ends the calling thread's work if it is preemptible and overfills its level. */
  void checkPreemption() {
    Task task = CURRENT_TASK.get();
    if (task != null
        && task.isPreemptible
        && task.overfillsLevel
        && ++task.overfullCheckCount > MAX_OVERFULL_CHECKS) {
      throw new PreemptedException();
    }
  }

  /** Unless {@link #isThrottled}, a task waits only while at least {@code levelCapacity} run. */
  int countRunningTasks() {
    return runningCount.get();
  }

  /** Returns the total time for which tasks have run so far. */
  synchronized long getBusyNanos() {
    long busyNanos = finishedTaskNanos;
    for (Level level : levels) {
      for (Task task : level.running) {
        busyNanos += clock.getAsLong() - task.startNanos;
      }
    }
    return busyNanos;
  }

  /**
   * Returns whether at least {@code minCount} tasks wait to start, one of them for over {@code
   * delayNanos}. A shorter queue was delayed by a pause, and not by overload.
   */
  boolean hasBacklog(int minCount, long delayNanos) {
    return newTaskCount >= minCount && clock.getAsLong() - oldestNewTaskNanos > delayNanos;
  }

  boolean hasWaitingTask() {
    return newTaskCount > 0;
  }

  boolean isThrottled() {
    return throttle.isActive();
  }

  /**
   * Returns whether the caller must refuse a new read because too many wait for a thread. A true
   * result counts as a refusal.
   */
  boolean isOverloaded() {
    return refusesTask(
        newTaskCount, oldestNewTaskNanos, newTasksSinceNanos, FIRST_LEVEL_DELAY_NANOS);
  }

  /** See {@link ShedRatio}. */
  double getShedRatio() {
    return shedRatio.getRatio(clock.getAsLong());
  }

  synchronized int countWaitingTasks() {
    int count = 0;
    for (Level level : levels) {
      count += level.waiting.size();
    }
    return count;
  }

  private <T> void runAttempt(
      Supplier<T> work, BooleanSupplier isExpired, CompletableFuture<T> result) {
    Task task = CURRENT_TASK.get();
    if (task == null) {
      execute(() -> runAttempt(work, isExpired, result));
      return;
    }
    try {
      result.complete(callPreemptibly(task, work));
    } catch (PreemptedException preempted) {
      if (task.level == 1 && isSecondLevelFull()) {
        result.completeExceptionally(createOverloadError());
      } else {
        submitTask(
            new Task(() -> runAttempt(work, isExpired, result), isExpired, result, task.level));
      }
    } catch (Throwable failure) {
      result.completeExceptionally(failure);
    }
  }

  static ConvoyException createOverloadError() {
    return ConvoyException.overloaded("this node receives reads faster than it answers them");
  }

  private synchronized boolean isSecondLevelFull() {
    Queue<Task> waiting = levels.get(1).waiting;
    return !waiting.isEmpty()
        && refusesTask(
            waiting.size(),
            waiting.element().queuedNanos,
            secondLevelSinceNanos,
            SECOND_LEVEL_DELAY_NANOS);
  }

  /** The oldest task of a queue arrived at {@code oldestNanos}, and it was last empty earlier. */
  private boolean refusesTask(
      int waitingCount, long oldestNanos, long emptyNanos, long minLimitNanos) {
    boolean isThrottled = isThrottled();
    if (waitingCount < (isThrottled ? MIN_THROTTLED_REFUSAL_TASKS : MIN_REFUSAL_TASKS)) {
      return false;
    }
    long nowNanos = clock.getAsLong();
    long overloadNanos = Math.max(0, nowNanos - emptyNanos - MAX_BURST_NANOS);
    double limitNanos =
        isThrottled
            ? 0
            : (double) MAX_BURST_DELAY_NANOS
                * Math.pow(0.5, (double) overloadNanos / DELAY_HALF_LIFE_NANOS);
    boolean isRefused = nowNanos - oldestNanos > Math.max(minLimitNanos, (long) limitNanos);
    if (isRefused) {
      throttle.recordRefusal();
    }
    return isRefused;
  }

  private static <T> T callPreemptibly(Task task, Supplier<T> work) {
    task.isPreemptible = true;
    try {
      return work.get();
    } finally {
      task.isPreemptible = false;
    }
  }

  private void submitTask(Task task) {
    List<Task> started;
    synchronized (this) {
      task.queuedNanos = clock.getAsLong();
      Queue<Task> waiting = levels.get(task.level).waiting;
      if (task.level == 1 && waiting.isEmpty()) {
        secondLevelSinceNanos = task.queuedNanos;
      }
      waiting.add(task);
      started = rebalanceLevels();
    }
    started.forEach(this::startThread);
  }

  private void startThread(Task firstTask) {
    threads.execute(
        () -> {
          for (Task task = firstTask; task != null; task = finishTask(task)) {
            CURRENT_TASK.set(task);
            task.runningSinceNanos = clock.getAsLong();
            throttle.sampleThread(task.runningSinceNanos);
            try {
              task.work.run();
            } catch (Throwable failure) {
              LOGGER.error("a search task failed", failure);
            }
          }
          CURRENT_TASK.set(null);
        });
  }

  /** Returns the next task for the calling thread, or null. */
  private @Nullable Task finishTask(Task task) {
    throttle.sampleThread(clock.getAsLong());
    List<Task> started;
    synchronized (this) {
      levels.get(task.level).running.remove(task);
      runningCount.decrementAndGet();
      long nowNanos = clock.getAsLong();
      finishedTaskNanos += nowNanos - task.startNanos;
      throttle.recordFinishedTask(nowNanos - task.runningSinceNanos, nowNanos);
      started = rebalanceLevels();
    }
    Task next = started.isEmpty() ? null : started.removeLast();
    started.forEach(this::startThread);
    return next;
  }

  private void onTimer() {
    List<Task> started;
    List<Task> refused = new ArrayList<>();
    synchronized (this) {
      isTimerSet = false;
      for (Level level : levels.subList(1, levels.size())) {
        while (isThrottled() && level.waiting.size() > MIN_THROTTLED_REFUSAL_TASKS) {
          refused.add(level.waiting.remove());
        }
        for (Iterator<Task> tasks = level.waiting.iterator(); tasks.hasNext(); ) {
          Task task = tasks.next();
          if (task.isExpired.getAsBoolean()) {
            tasks.remove();
            task.level = 0;
            task.queuedNanos = clock.getAsLong();
            levels.getFirst().waiting.add(task);
          }
        }
      }
      started = rebalanceLevels();
    }
    started.forEach(this::startThread);
    refused.forEach(
        task -> requireNonNull(task.result).completeExceptionally(createOverloadError()));
  }

  /** Returns the tasks that the caller must now run. Called under the lock. */
  private List<Task> rebalanceLevels() {
    long nowNanos = clock.getAsLong();
    List<Task> started = new ArrayList<>(1);
    throttle.updateLimit(countWaitingTasks(), nowNanos);
    int maxRunningCount = throttle.getMaxRunningCount(nowNanos);
    int levelCapacity = Math.max(1, Math.ceilDiv(maxRunningCount, THREADS_PER_CORE));
    levels.forEach(level -> demoteTasks(level, levelCapacity, nowNanos));
    // Each demotion frees a slot of the first level, which would otherwise take every free thread.
    // Without a thread for each level, the long tasks would take them all instead.
    for (Level level : maxRunningCount < levels.size() ? levels : levels.reversed()) {
      startWaitingTasks(level, levelCapacity, maxRunningCount, nowNanos, started);
      for (int index = 0; index < level.running.size(); index++) {
        Task task = level.running.get(index);
        if (task.overfillsLevel != (index >= levelCapacity)) {
          task.overfillsLevel = index >= levelCapacity;
        }
      }
      if (!isTimerSet && !level.waiting.isEmpty()) {
        isTimerSet = true;
        timer.execute(this::onTimer);
      }
    }
    Queue<Task> newTasks = levels.getFirst().waiting;
    if (!newTasks.isEmpty()) {
      oldestNewTaskNanos = newTasks.element().queuedNanos;
      if (newTaskCount == 0) {
        newTasksSinceNanos = nowNanos;
      }
    }
    newTaskCount = newTasks.size();
    shedRatio = shedRatio.update(nowNanos, !newTasks.isEmpty());
    return started;
  }

  private void startWaitingTasks(
      Level level, int levelCapacity, int maxRunningCount, long nowNanos, List<Task> started) {
    int index = 0;
    while (index < level.running.size() && !level.running.get(index).hasPassedQueue) {
      index++;
    }
    while (!level.waiting.isEmpty()
        && index < levelCapacity
        && runningCount.get() < maxRunningCount) {
      Task task = level.waiting.remove();
      task.startNanos = nowNanos;
      level.running.add(index++, task);
      runningCount.incrementAndGet();
      started.add(task);
    }
    if (level.waiting.isEmpty()) {
      level.running.forEach(task -> task.hasPassedQueue = false);
    }
  }

  private void demoteTasks(Level level, int levelCapacity, long nowNanos) {
    int index = 0;
    while (index < level.running.size()
        && level.running.size() + level.waiting.size() > levelCapacity) {
      Task task = level.running.get(index);
      if (nowNanos - task.startNanos < level.quantumNanos) {
        index++;
      } else {
        level.running.remove(index);
        int lowerLevel = task.level + 1;
        task.level = lowerLevel;
        task.hasPassedQueue = !levels.get(lowerLevel).waiting.isEmpty();
        levels.get(lowerLevel).running.add(task);
      }
    }
  }
}
