package dev.convoy.server.read.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.server.runtime.ThreadTimes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Slices get only the cores that nothing else needs. */
final class SliceThreadsTest {
  private static final int CORE_COUNT = 4;

  private final List<Runnable> searchThreads = new ArrayList<>();
  private final List<Runnable> sliceThreads = new ArrayList<>();
  private long nowNanos;
  private long cpuNanos;
  private final SearchScheduler scheduler =
      new SearchScheduler(
          CORE_COUNT,
          searchThreads::add,
          _ -> {},
          () -> nowNanos,
          () -> ThreadTimes.ZERO,
          () -> false);
  private final SliceThreads slices =
      new SliceThreads(CORE_COUNT, scheduler, sliceThreads::add, () -> cpuNanos, () -> nowNanos);

  @Test
  void slicesFillIdleCoresAndYieldToNewSearches() {
    scheduler.execute(() -> {});
    assertThat(startSlices()).isEqualTo(CORE_COUNT - 1);
    assertThat(slices.isOversubscribed()).isFalse();

    scheduler.execute(() -> {});
    assertThat(slices.isOversubscribed()).isTrue();
    sliceThreads.removeFirst().run();
    assertThat(slices.isOversubscribed()).isFalse();
    assertThat(startSlices()).isZero();
  }

  @Test
  void nodeThatIsBusyWithOtherWorkStartsFewerSlices() {
    advanceClocks(CORE_COUNT);
    assertThat(startSlices()).isZero();

    advanceClocks(2);
    assertThat(startSlices()).isOne();
  }

  @Test
  void timeOfSearchesIsNoOtherWork() {
    scheduler.execute(() -> advanceClocks(1));
    searchThreads.removeFirst().run();

    assertThat(startSlices()).isEqualTo(CORE_COUNT - 1);
  }

  private void advanceClocks(int busyCoreCount) {
    nowNanos += SliceThreads.SAMPLE_NANOS;
    cpuNanos += busyCoreCount * SliceThreads.SAMPLE_NANOS;
  }

  private int startSlices() {
    int count = 0;
    while (slices.tryStartTask(() -> {})) {
      count++;
    }
    return count;
  }
}
