package dev.convoy.server.runtime;

import static dev.convoy.server.runtime.ThreadPriorities.OVERLOAD_INTERVAL_COUNT;
import static dev.convoy.server.runtime.ThreadPriorities.RANKING_PERIOD_INTERVALS;
import static dev.convoy.server.runtime.ThreadPriorities.TRIAL_PERIOD_INTERVALS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.convoy.server.runtime.ThreadPriorities.Priority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test is the scheduler, and its time is simulated. */
class ThreadPrioritiesTest implements ThreadPriorities.Scheduler {
  private static final int FLUSHER = 1;

  private final Map<Integer, String> names =
      new HashMap<>(
          Map.of(FLUSHER, "shard-flush-0", 2, "replication", 3, "search-41", 4, "search-timer-0"));
  private double heapUsage;
  private final Map<Integer, Priority> assigned = new HashMap<>();
  private final ThreadPriorities priorities = new ThreadPriorities("east-1", this, () -> heapUsage);
  private final Set<Integer> relaxedThreadIds = new HashSet<>();
  private long nowNanos;
  private long idleNanos;
  private long flusherNanos;

  @BeforeEach
  void startWithIdleCores() {
    runIntervals(2 * RANKING_PERIOD_INTERVALS, 1, 0);
  }

  @Test
  void ranksThreadsByName() {
    assertThat(assigned)
        .isEqualTo(
            Map.of(
                FLUSHER,
                Priority.IDLE,
                2,
                Priority.CRITICAL,
                3,
                Priority.SECONDARY,
                4,
                Priority.NORMAL));
  }

  @Test
  void searchesGetLessOfTheTransportsTimeThanRecords() {
    names.putAll(Map.of(5, "transport-searc", 6, "transport-2-1"));
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);

    assertThat(assigned).containsEntry(5, Priority.URGENT).containsEntry(6, Priority.CRITICAL);
  }

  @Test
  void validationOutranksApplyingAndPacking() {
    names.putAll(Map.of(5, "write-worker-0", 6, "shard-worker-0", 7, "packer-0"));
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);

    assertThat(assigned)
        .containsAllEntriesOf(Map.of(5, Priority.CRITICAL, 6, Priority.URGENT, 7, Priority.NORMAL));
  }

  @Test
  void controllerAndRaftRankWithTheWritePath() {
    names.putAll(
        Map.of(
            5,
            "controller-lead",
            6,
            "east-1@group-87",
            7,
            "east-1-server-t",
            8,
            "metadata-snapsh"));
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);

    assertThat(assigned)
        .containsAllEntriesOf(
            Map.of(
                5,
                Priority.CRITICAL,
                6,
                Priority.CRITICAL,
                7,
                Priority.CRITICAL,
                8,
                Priority.NORMAL));
  }

  @Test
  void threadThatRunsSafepointsHasTheHighestPriority() {
    names.put(5, "VM Thread");
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);

    assertThat(assigned).containsEntry(5, Priority.HIGH);
  }

  @Test
  void backgroundWorkThatFillsTheSpareTimeStaysIdle() {
    runIntervals(100, 0, 0.5);

    assertThat(assigned).containsEntry(FLUSHER, Priority.IDLE);
  }

  @Test
  void shortStarvationGivesAMergeASmallWeightAndAFlushAnEqualOne() {
    names.putAll(Map.of(5, "C2 CompilerThre", 6, "shard-merge-0"));
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);

    runIntervals(1, 0, 0.01);
    assertThat(assigned)
        .containsAllEntriesOf(
            Map.of(FLUSHER, Priority.NORMAL, 5, Priority.NORMAL, 6, Priority.LOW));

    runIntervals(1, 0.5, 0);
    assertThat(assigned)
        .containsAllEntriesOf(Map.of(FLUSHER, Priority.IDLE, 5, Priority.IDLE, 6, Priority.IDLE));
  }

  @Test
  void flushThatFillsTheCoresReturnsToIdlePriorityAfterABurst() {
    runIntervals(1, 0, 0.01);
    runIntervals(TRIAL_PERIOD_INTERVALS, 0, 0.5);

    for (int count = 0; count < 100; count++) {
      assertThat(assigned).containsEntry(FLUSHER, Priority.IDLE);
      runIntervals(1, 0, 0.5);
    }
  }

  @Test
  void mergeCompetesAsAnEqualDuringALastingOverload() {
    names.put(5, "shard-merge-0");
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);
    int equalCount = 0;
    for (int count = 0; count < OVERLOAD_INTERVAL_COUNT + 100; count++) {
      runIntervals(1, 0, assigned.get(FLUSHER) == Priority.IDLE ? 0.01 : 0.5);
      equalCount += assigned.get(5) == Priority.NORMAL ? 1 : 0;
    }

    assertThat(equalCount).isEqualTo(98);
  }

  @Test
  void waitForABackgroundThreadsLockLiftsItsPriorityUntilTheNextInterval() {
    names.put(5, "shard-flush-1");
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);
    priorities.onLockWait(Thread.ofPlatform().name("search-41").unstarted(() -> {}));
    assertThat(assigned).containsEntry(FLUSHER, Priority.IDLE);

    priorities.onLockWait(Thread.ofPlatform().name("shard-flush-0").unstarted(() -> {}));
    assertThat(assigned).containsEntry(FLUSHER, Priority.NORMAL).containsEntry(5, Priority.IDLE);

    runIntervals(1, 1, 0);
    assertThat(assigned).containsEntry(FLUSHER, Priority.IDLE);
  }

  @Test
  void waitingSearchLiftsOnlyTheCompilerUntilTheNextInterval() {
    names.put(5, "C2 CompilerThre");
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);

    priorities.onSearchWait();
    assertThat(assigned).containsEntry(5, Priority.NORMAL).containsEntry(FLUSHER, Priority.IDLE);

    runIntervals(1, 1, 0);
    assertThat(assigned).containsEntry(5, Priority.IDLE);
  }

  @Test
  void threadThatABackgroundThreadStartedLosesItsInheritedNameAndPriority() {
    names.put(5, "shard-flush-0");
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);
    names.put(5, "shard-worker-1");
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);
    runIntervals(1, 0, 0);

    assertThat(assigned).containsEntry(5, Priority.URGENT);
  }

  @Test
  void collectorOutranksAllThreadsWhileTheHeapIsNearlyFull() {
    names.put(5, "ZWorkerYoung#0");
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);
    assertThat(assigned).containsEntry(5, Priority.NORMAL);

    heapUsage = 0.8;
    runIntervals(1, 0, 0);
    assertThat(assigned).containsEntry(5, Priority.HIGH);

    heapUsage = 0.5;
    runIntervals(1, 0, 0);
    assertThat(assigned).containsEntry(5, Priority.NORMAL);
  }

  @Test
  void coresAreSaturatedAfterAFailedTrialAndForSomeTimeAfterwards() {
    runIntervals(TRIAL_PERIOD_INTERVALS, 0, 0.01);
    assertThat(priorities.isSaturated()).isFalse();

    runIntervals(1, 0, 0.01);
    runIntervals(
        (int) ThreadPriorities.SATURATION_MEMORY.dividedBy(ThreadPriorities.INTERVAL) - 1, 1, 0);
    assertThat(priorities.isSaturated()).isTrue();

    runIntervals(1, 1, 0);
    assertThat(priorities.isSaturated()).isFalse();
  }

  @Test
  void loadSamplerHasTheHighestPriority() {
    names.put(5, "load-sampler");
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);

    assertThat(assigned).containsEntry(5, Priority.HIGH);
  }

  @Test
  void onlyTheCollectorsDirectorGetsLateTimers() {
    names.putAll(Map.of(5, "ZDirector", 6, "ZDriverMinor"));
    runIntervals(RANKING_PERIOD_INTERVALS, 1, 0);

    assertThat(relaxedThreadIds).containsExactly(5);
  }

  @Test
  void linuxGivesAThreadTheIdlePolicy() throws Exception {
    LinuxScheduler linux = LinuxScheduler.createIfSupported();
    assumeTrue(linux != null, "needs Linux and the default priority");
    var task =
        new FutureTask<>(
            () -> {
              Path self = Path.of("/proc/thread-self").toRealPath();
              int threadId = Integer.parseInt(self.getFileName().toString());
              assertThat(linux.listThreadIds()).contains(threadId);
              assertThat(linux.readThreadName(threadId)).isEqualTo("subject");
              assertThat(linux.readIdleNanos()).isPositive();
              assertThat(linux.trySetPriority(threadId, Priority.IDLE)).isTrue();
              String policy = Files.readString(self.resolve("stat")).split(" ", -1)[40];
              linux.trySetPriority(threadId, Priority.NORMAL);
              return policy;
            });
    Thread.ofPlatform().name("subject").start(task);

    assertThat(task.get()).isEqualTo("5");
  }

  private void runIntervals(int count, double idleCores, double flusherCores) {
    long intervalNanos = ThreadPriorities.INTERVAL.toNanos();
    for (int index = 0; index < count; index++) {
      nowNanos += intervalNanos;
      idleNanos += (long) (idleCores * (double) intervalNanos);
      flusherNanos += (long) (flusherCores * (double) intervalNanos);
      var _ = priorities.updatePriorities(nowNanos);
    }
  }

  @Override
  public List<Integer> listThreadIds() {
    return List.copyOf(names.keySet());
  }

  @Override
  public String readThreadName(int threadId) {
    return names.get(threadId);
  }

  @Override
  public long readCpuNanos(int threadId) {
    return threadId == FLUSHER ? flusherNanos : 0;
  }

  @Override
  public long readIdleNanos() throws IOException {
    return idleNanos;
  }

  @Override
  public void relaxTimers(int threadId, Duration slack) {
    relaxedThreadIds.add(threadId);
  }

  @Override
  public boolean trySetPriority(int threadId, Priority priority) {
    assigned.put(threadId, priority);
    return true;
  }
}
