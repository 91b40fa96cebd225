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
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ranks a node's threads by their names: requests and replication, then searches, then background
 * work. See docs/threading.md and journal/short-tails.md.
 *
 * <p>Background threads have idle priority while the cores have time to spare. Once they would
 * starve they get a small weight, and under a lasting overload an equal one, so no flush waits for
 * its end and no lock stays with a thread that cannot run. Confined to its timer, except where
 * noted.
 */
final class ThreadPriorities {
  static final Duration INTERVAL = Duration.ofMillis(200);

  /**
   * What starved threads get with a weight says nothing about the time that others leave, so they
   * try idle priority for one of this many intervals.
   */
  static final int TRIAL_PERIOD_INTERVALS = 5;

  /** A shorter shortage is a burst, in which writes need the cores more than any merge. */
  static final int OVERLOAD_INTERVAL_COUNT = 150;

  private static final int OVERLOAD_TRIAL_PERIOD_INTERVALS = 50;

  /** Work that is omitted meanwhile would saturate the cores again at once. */
  static final Duration SATURATION_MEMORY = Duration.ofSeconds(10);

  static final int RANKING_PERIOD_INTERVALS = 5;

  /** The part of one core below which background threads count as starved. */
  private static final double MIN_SPARE_CORES = 0.1;

  /** With so many idle cores, starvation is unlikely and the timer saves its wake-ups. */
  private static final double MIN_RELAXED_IDLE_CORES = 1.5;

  private static final Duration RELAXED_INTERVAL = Duration.ofSeconds(1);

  /** The soft limit of ZGC, which it exceeds only when it falls behind the allocations. */
  private static final double MAX_HEAP_USAGE = 0.75;

  /** ZGC's director polls every 10 ms, although allocations wake it too. */
  private static final Duration DIRECTOR_TIMER_SLACK = Duration.ofMillis(90);

  /** Linux keeps no more of a thread's name. */
  private static final int MAX_NAME_LENGTH = 15;

  private static final Pattern URGENT_NAMES =
      Pattern.compile("http|transport-searc|shard-worker|id-check|request-worker|thread-priority");

  /**
   * Every acknowledgement waits for these threads. As equals on a saturated node, each got a tenth
   * of a core: a follower fell behind its leader, and a primary queued writes for seconds.
   */
  private static final Pattern CRITICAL_NAMES =
      Pattern.compile("transport|replication|wal-write|write-worker");

  /** Leases, elections and takeovers wait for these threads, and for those of Ratis. */
  private static final Pattern CONTROL_NAMES =
      Pattern.compile("controller-|lease-renewal|raft-handler|catalog-decoder|metadata-(?!snapsh)");

  /** Ratis's threads have the node's name and one of these. */
  private static final List<String> RAFT_NAME_SUFFIXES =
      List.of("@group-", "-server-thread", "-client-thread");

  private static final Pattern COLLECTOR_NAMES = Pattern.compile("ZWorker|ZDriver");
  private static final Pattern SECONDARY_NAMES =
      Pattern.compile("search-(\\d|slice)|ForkJoinPool-\\d");

  /** Cold code and full memory tails prolong a shortage, and only these threads end them. */
  private static final Pattern RELIEVING_NAMES = Pattern.compile("C2 Compiler|shard-flush");

  private static final Pattern BACKGROUND_NAMES =
      Pattern.compile(
          "shard-(flush|merge|compact)|store-(upload|copy)|term-directory|segment-scrub|time-ranges"
              + "|write-warm-up|C2 Compiler");

  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriorities.class);

  private final Scheduler scheduler;
  private final List<String> raftNamePrefixes;
  private final DoubleSupplier heapUsage;
  private final Set<Integer> collectorThreadIds = new HashSet<>();
  private Priority collectorPriority = Priority.NORMAL;

  /** The threads whose names are final. A thread starts with its creator's name and priority. */
  private final Set<Integer> rankedThreadIds = new HashSet<>();

  private Set<Integer> listedThreadIds = Set.of();
  private final Map<Integer, BackgroundThread> backgroundThreads = new ConcurrentHashMap<>();
  private volatile Priority backgroundPriority = Priority.NORMAL;
  private volatile boolean isSaturated;
  private long saturatedAtNanos;
  private long rankedAtNanos;

  /** The intervals since background threads last had enough time at idle priority. */
  private volatile long starvedIntervalCount;

  private long idleNanos;
  private long updatedAtNanos;

  enum Priority {
    /** Nine times the weight of {@link #NORMAL}. */
    HIGH,
    /** As {@link #URGENT}, with three times its weight. */
    CRITICAL,
    /** As {@link #NORMAL}, but preempts other threads when it wakes. */
    URGENT,
    NORMAL,
    /** A third of the weight of {@link #NORMAL}. */
    SECONDARY,
    /** A tenth of that weight. */
    LOW,
    /** Runs only when no other thread can. */
    IDLE
  }

  private static final class BackgroundThread {
    final String name;
    final AtomicBoolean isLifted = new AtomicBoolean();
    long cpuNanos;

    BackgroundThread(String name, long cpuNanos) {
      this.name = name;
      this.cpuNanos = cpuNanos;
    }
  }

  /** The operating system's view of this process. A thread may end at any time. */
  interface Scheduler {
    List<Integer> listThreadIds();

    String readThreadName(int threadId);

    long readCpuNanos(int threadId);

    /** Returns the total time for which the process's cores have been idle. */
    long readIdleNanos() throws IOException;

    /** Lets the thread's timers expire up to {@code slack} late, if the process may do that. */
    void relaxTimers(int threadId, Duration slack);

    /** Thread 0 is the caller. */
    boolean trySetPriority(int threadId, Priority priority);
  }

  /** {@code heapUsage} returns the used part of the heap. */
  ThreadPriorities(String nodeName, Scheduler scheduler, DoubleSupplier heapUsage) {
    raftNamePrefixes =
        RAFT_NAME_SUFFIXES.stream()
            .map(nodeName::concat)
            .map(name -> name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH)))
            .toList();
    this.heapUsage = heapUsage;
    this.scheduler = scheduler;
  }

  /** Has no effect unless the process may raise a thread's priority again. */
  static void start(
      String nodeName,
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
                    nodeName,
                    scheduler,
                    () ->
                        (double) (runtime.totalMemory() - runtime.freeMemory())
                            / (double) budgets.heapBytes);
            priorities.rankedAtNanos = System.nanoTime();
            priorities.rankNewThreads();
            onStarted.accept(priorities);
            monitor.addGauge(
                "convoy.background.idle.priority",
                () -> priorities.starvedIntervalCount == 0 ? 1 : 0);
            priorities.runTimer(timer);
          } catch (IOException | RuntimeException failure) {
            LOGGER.warn("all threads have the same priority: {}", failure.toString());
          }
        });
  }

  private void runTimer(ScheduledExecutorService timer) {
    Duration delay = updatePriorities(System.nanoTime());
    var _ = timer.schedule(() -> runTimer(timer), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns the time until the next call. */
  Duration updatePriorities(long nowNanos) {
    Priority previous = backgroundPriority;
    long previousNanos = updatedAtNanos;
    long previousIdleNanos = idleNanos;
    boolean hasSpareTime = false;
    try {
      hasSpareTime = measureSpareCores(nowNanos) >= MIN_SPARE_CORES;
    } catch (IOException | RuntimeException failure) {
      LOGGER.debug("cannot read the idle time of the cores", failure);
    }
    long count = hasSpareTime ? 0 : starvedIntervalCount + 1;
    starvedIntervalCount = count;
    if (count > TRIAL_PERIOD_INTERVALS) {
      saturatedAtNanos = nowNanos;
      isSaturated = true;
    } else if (nowNanos - saturatedAtNanos >= SATURATION_MEMORY.toNanos()) {
      isSaturated = false;
    }
    backgroundPriority =
        count
                    % (count < OVERLOAD_INTERVAL_COUNT
                        ? TRIAL_PERIOD_INTERVALS
                        : OVERLOAD_TRIAL_PERIOD_INTERVALS)
                == 0
            ? Priority.IDLE
            : count < OVERLOAD_INTERVAL_COUNT ? Priority.LOW : Priority.NORMAL;
    backgroundThreads.forEach(
        (id, thread) -> {
          if (thread.isLifted.getAndSet(false) || backgroundPriority != previous) {
            scheduler.trySetPriority(id, getBackgroundPriority(thread.name));
          }
        });
    updateCollectorPriority();
    if (nowNanos - rankedAtNanos >= RANKING_PERIOD_INTERVALS * INTERVAL.toNanos()) {
      rankedAtNanos = nowNanos;
      rankNewThreads();
    }
    double idleCores =
        (double) (idleNanos - previousIdleNanos) / (double) (nowNanos - previousNanos);
    return hasSpareTime && idleCores >= MIN_RELAXED_IDLE_CORES ? RELAXED_INTERVAL : INTERVAL;
  }

  /** Returns whether the cores recently had no spare time for over a second. Thread-safe. */
  boolean isSaturated() {
    return isSaturated;
  }

  /**
   * Lifts {@code owner} until the next interval if it is a background thread. Only its name tells
   * which of the system's threads it is. Thread-safe.
   */
  void onLockWait(Thread owner) {
    if (BACKGROUND_NAMES.matcher(owner.getName()).lookingAt()
        && !BACKGROUND_NAMES.matcher(Thread.currentThread().getName()).lookingAt()) {
      liftThreads(owner.getName()::startsWith);
    }
  }

  /**
   * Lifts the optimizing compiler until the next interval. Deoptimized methods are interpreted
   * until it runs, and cold ones wait for its queue's lock. Thread-safe.
   */
  void onSearchWait() {
    liftThreads(name -> name.startsWith("C2 Compiler"));
  }

  private void liftThreads(Predicate<String> nameFilter) {
    if (backgroundPriority == Priority.NORMAL) {
      return;
    }
    backgroundThreads.forEach(
        (id, thread) -> {
          if (nameFilter.test(thread.name) && !thread.isLifted.get()) {
            scheduler.trySetPriority(id, Priority.NORMAL);
            thread.isLifted.set(true);
          }
        });
  }

  /** As an equal among the threads of an overload, ZGC runs out of heap and stalls them all. */
  private void updateCollectorPriority() {
    Priority priority = heapUsage.getAsDouble() > MAX_HEAP_USAGE ? Priority.HIGH : Priority.NORMAL;
    if (priority != collectorPriority) {
      collectorPriority = priority;
      collectorThreadIds.forEach(id -> scheduler.trySetPriority(id, priority));
    }
  }

  /** Returns the idle time since the last call, with the time of threads at idle priority. */
  private double measureSpareCores(long nowNanos) throws IOException {
    long previousIdleNanos = idleNanos;
    idleNanos = scheduler.readIdleNanos();
    long spareNanos = idleNanos - previousIdleNanos;
    long intervalNanos = nowNanos - updatedAtNanos;
    updatedAtNanos = nowNanos;
    for (var entry : backgroundThreads.entrySet()) {
      BackgroundThread thread = entry.getValue();
      long previousCpuNanos = thread.cpuNanos;
      thread.cpuNanos = scheduler.readCpuNanos(entry.getKey());
      if (backgroundPriority == Priority.IDLE) {
        spareNanos += Math.max(0, thread.cpuNanos - previousCpuNanos);
      }
    }
    return (double) spareNanos / (double) intervalNanos;
  }

  private void rankNewThreads() {
    Set<Integer> threadIds = Set.copyOf(scheduler.listThreadIds());
    rankedThreadIds.retainAll(threadIds);
    collectorThreadIds.retainAll(threadIds);
    backgroundThreads.keySet().retainAll(threadIds);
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
    backgroundThreads.remove(threadId);
    if (CONTROL_NAMES.matcher(name).lookingAt()
        || raftNamePrefixes.stream().anyMatch(name::startsWith)) {
      priority = Priority.CRITICAL;
    } else if (BACKGROUND_NAMES.matcher(name).lookingAt()) {
      backgroundThreads.put(threadId, new BackgroundThread(name, scheduler.readCpuNanos(threadId)));
      priority = getBackgroundPriority(name);
    } else if (COLLECTOR_NAMES.matcher(name).lookingAt()) {
      collectorThreadIds.add(threadId);
      priority = collectorPriority;
    } else if (name.equals("load-sampler") || name.equals("VM Thread")) {
      // The sampler's delays must show a throttled process, and not the process's other threads.
      // All threads wait for the VM thread at a safepoint.
      priority = Priority.HIGH;
    } else if (name.equals("ZDirector")) {
      scheduler.relaxTimers(threadId, DIRECTOR_TIMER_SLACK);
    } else if (SECONDARY_NAMES.matcher(name).lookingAt()) {
      priority = Priority.SECONDARY;
    } else if (URGENT_NAMES.matcher(name).lookingAt()) {
      priority = Priority.URGENT;
    } else if (CRITICAL_NAMES.matcher(name).lookingAt()) {
      priority = Priority.CRITICAL;
    }
    scheduler.trySetPriority(threadId, priority);
  }

  private Priority getBackgroundPriority(String name) {
    return backgroundPriority == Priority.LOW && RELIEVING_NAMES.matcher(name).lookingAt()
        ? Priority.NORMAL
        : backgroundPriority;
  }
}
