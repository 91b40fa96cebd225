package dev.convoy.server.runtime;

import dev.convoy.server.monitor.MonitorRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ranks a node's threads by their names: requests and replication, then searches, then background
 * work. See docs/threading.md and journal/short-tails.md.
 *
 * <p>Background threads have idle priority only while the cores have time to spare. They compete as
 * equals once they would starve, so no flush waits for the end of an overload, and no lock stays
 * with a thread that cannot run. Confined to its timer, except where noted.
 */
final class ThreadPriorities {
  static final Duration INTERVAL = Duration.ofMillis(200);

  /**
   * The cores must have been idle enough for this many intervals before a return to idle priority.
   */
  static final int RECOVERY_INTERVAL_COUNT = 5;

  /** The part of one core below which background threads count as starved. */
  private static final double MIN_SPARE_CORES = 0.1;

  /** The soft limit of ZGC, which it exceeds only when it falls behind the allocations. */
  private static final double MAX_HEAP_USAGE = 0.75;

  // Linux keeps 15 characters of a name.
  private static final Pattern URGENT_NAMES =
      Pattern.compile(
          "http|transport|replication|wal-write|shard-worker|id-check|request-worker|thread-priority");
  private static final Pattern COLLECTOR_NAMES = Pattern.compile("ZWorker|ZDriver");
  private static final Pattern SEARCH_NAMES = Pattern.compile("search-(\\d|slice)");
  private static final Pattern BACKGROUND_NAMES =
      Pattern.compile(
          "shard-(flush|merge|compact)|store-upload|term-directory|segment-scrub|time-ranges|C2 Compiler");

  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriorities.class);

  private final Scheduler scheduler;
  private final DoubleSupplier heapUsage;
  private final Set<Integer> collectorThreadIds = new HashSet<>();
  private Priority collectorPriority = Priority.NORMAL;

  /** The threads whose names are final. A thread starts with its creator's name and priority. */
  private final Set<Integer> rankedThreadIds = new HashSet<>();

  private Set<Integer> listedThreadIds = Set.of();
  private final Map<Integer, Long> cpuNanosByBackgroundThread = new ConcurrentHashMap<>();
  private volatile boolean isBackgroundIdle;
  private final AtomicBoolean isLifted = new AtomicBoolean();
  private long intervalCount;
  private int spareIntervalCount;
  private long idleNanos;
  private long updatedAtNanos;

  enum Priority {
    /** Nine times the weight of {@link #NORMAL}. */
    HIGH,
    /** As {@link #NORMAL}, but preempts other threads when it wakes. */
    URGENT,
    NORMAL,
    /** A third of the weight of {@link #NORMAL}. */
    SEARCH,
    /** Runs only when no other thread can. */
    IDLE
  }

  /** The operating system's view of this process. A thread may end at any time. */
  interface Scheduler {
    List<Integer> listThreadIds();

    String readThreadName(int threadId);

    long readCpuNanos(int threadId);

    /** Returns the total time for which the process's cores have been idle. */
    long readIdleNanos() throws IOException;

    /** Thread 0 is the caller. */
    boolean trySetPriority(int threadId, Priority priority);
  }

  /** {@code heapUsage} returns the used part of the heap. */
  ThreadPriorities(Scheduler scheduler, DoubleSupplier heapUsage) {
    this.heapUsage = heapUsage;
    this.scheduler = scheduler;
  }

  /** Has no effect unless the process may raise a thread's priority again. */
  static void start(
      HeapBudgets budgets,
      NodeExecutors executors,
      MonitorRegistry monitor,
      Consumer<ThreadPriorities> onStarted) {
    // Other processes of the same scheduling group could keep an idle thread from reaching a
    // safepoint, and so pause the whole JVM.
    if (!budgets.isProductionSize()) {
      return;
    }
    ScheduledExecutorService timer = executors.createScheduler("thread-priority");
    timer.execute(
        () -> {
          try {
            LinuxScheduler scheduler = LinuxScheduler.createIfSupported();
            if (scheduler == null
                || !scheduler.trySetPriority(0, Priority.IDLE)
                || !scheduler.trySetPriority(0, Priority.URGENT)) {
              LOGGER.info(
                  "all threads have the same priority; see LimitNICE in docs/deployment.md");
              timer.shutdown();
              return;
            }
            Runtime runtime = Runtime.getRuntime();
            var priorities =
                new ThreadPriorities(
                    scheduler,
                    () ->
                        (double) (runtime.totalMemory() - runtime.freeMemory())
                            / (double) budgets.heapBytes);
            onStarted.accept(priorities);
            monitor.addGauge(
                "convoy.background.idle.priority", () -> priorities.isBackgroundIdle ? 1 : 0);
            var _ =
                timer.scheduleWithFixedDelay(
                    () -> priorities.updatePriorities(System.nanoTime()),
                    0,
                    INTERVAL.toNanos(),
                    TimeUnit.NANOSECONDS);
          } catch (IOException | RuntimeException failure) {
            LOGGER.warn("all threads have the same priority: {}", failure.toString());
          }
        });
  }

  /** Call it once per {@link #INTERVAL}. */
  void updatePriorities(long nowNanos) {
    boolean shouldBeIdle = false;
    try {
      shouldBeIdle = hasSpareTime(nowNanos);
    } catch (IOException | RuntimeException failure) {
      LOGGER.debug("cannot read the idle time of the cores", failure);
    }
    if (isLifted.getAndSet(false) || shouldBeIdle != isBackgroundIdle) {
      isBackgroundIdle = shouldBeIdle;
      setBackgroundPriority(getBackgroundPriority());
    }
    updateCollectorPriority();
    if (intervalCount++ % RECOVERY_INTERVAL_COUNT == 0) {
      rankNewThreads();
    }
  }

  /**
   * Lifts all background threads until the next interval if {@code owner} is one of them, because
   * Java does not know which of the system's threads it is. Thread-safe.
   */
  void onLockWait(Thread owner) {
    if (isBackgroundIdle
        && !isLifted.get()
        && BACKGROUND_NAMES.matcher(owner.getName()).lookingAt()
        && !BACKGROUND_NAMES.matcher(Thread.currentThread().getName()).lookingAt()) {
      setBackgroundPriority(Priority.NORMAL);
      isLifted.set(true);
    }
  }

  /** As an equal among the threads of an overload, ZGC runs out of heap and stalls them all. */
  private void updateCollectorPriority() {
    Priority priority = heapUsage.getAsDouble() > MAX_HEAP_USAGE ? Priority.HIGH : Priority.NORMAL;
    if (priority != collectorPriority) {
      collectorPriority = priority;
      collectorThreadIds.forEach(id -> scheduler.trySetPriority(id, priority));
    }
  }

  private void setBackgroundPriority(Priority priority) {
    cpuNanosByBackgroundThread.keySet().forEach(id -> scheduler.trySetPriority(id, priority));
  }

  private boolean hasSpareTime(long nowNanos) throws IOException {
    long previousIdleNanos = idleNanos;
    idleNanos = scheduler.readIdleNanos();
    double minSpareNanos = MIN_SPARE_CORES * (double) (nowNanos - updatedAtNanos);
    updatedAtNanos = nowNanos;
    long spareNanos = idleNanos - previousIdleNanos;
    spareIntervalCount = spareNanos >= minSpareNanos ? spareIntervalCount + 1 : 0;
    for (var thread : cpuNanosByBackgroundThread.entrySet()) {
      long cpuNanos = scheduler.readCpuNanos(thread.getKey());
      spareNanos += Math.max(0, cpuNanos - thread.setValue(cpuNanos));
    }
    // What background threads get as equals says nothing about the time that others leave.
    return isBackgroundIdle
        ? spareNanos >= minSpareNanos
        : spareIntervalCount >= RECOVERY_INTERVAL_COUNT;
  }

  private void rankNewThreads() {
    Set<Integer> threadIds = Set.copyOf(scheduler.listThreadIds());
    rankedThreadIds.retainAll(threadIds);
    collectorThreadIds.retainAll(threadIds);
    cpuNanosByBackgroundThread.keySet().retainAll(threadIds);
    for (int threadId : threadIds) {
      if (!rankedThreadIds.contains(threadId)) {
        rankThread(threadId);
        if (listedThreadIds.contains(threadId)) {
          rankedThreadIds.add(threadId);
        }
      }
    }
    listedThreadIds = threadIds;
  }

  private void rankThread(int threadId) {
    String name = scheduler.readThreadName(threadId);
    Priority priority = Priority.NORMAL;
    cpuNanosByBackgroundThread.remove(threadId);
    if (BACKGROUND_NAMES.matcher(name).lookingAt()) {
      cpuNanosByBackgroundThread.put(threadId, scheduler.readCpuNanos(threadId));
      priority = getBackgroundPriority();
    } else if (COLLECTOR_NAMES.matcher(name).lookingAt()) {
      collectorThreadIds.add(threadId);
      priority = collectorPriority;
    } else if (SEARCH_NAMES.matcher(name).lookingAt()) {
      priority = Priority.SEARCH;
    } else if (URGENT_NAMES.matcher(name).lookingAt()) {
      priority = Priority.URGENT;
    }
    scheduler.trySetPriority(threadId, priority);
  }

  private Priority getBackgroundPriority() {
    return isBackgroundIdle ? Priority.IDLE : Priority.NORMAL;
  }
}
