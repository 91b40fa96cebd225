package dev.convoy.index.directory;

import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.IndexInfo;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Decides when an uncovered copy is indexed: once it is flushed and has been idle for a delay. The
 * delay grows with each attempt, so a copy that takes occasional writes costs little. A copy
 * without columns waits for its sealed files. Not thread-safe.
 */
final class IndexingSchedule {
  private static final long INITIAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** A write index or a plain index is likely to change again after a shorter pause. */
  private static final long WRITABLE_DELAY_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** Indexing an operation takes about a hundredth of this. */
  private static final long REPEAT_DELAY_NANOS_PER_OPERATION = 100_000;

  private final Map<CopyCoverage.Copy, Timer> timers = new WeakHashMap<>();

  private static final class Timer {
    long end = -1;
    long idleSinceNanos;
    long delayNanos = INITIAL_DELAY_NANOS;
  }

  boolean isDue(CopyCoverage.Copy copy, IndexInfo index, long nowNanos) {
    Timer timer = timers.computeIfAbsent(copy, _ -> new Timer());
    long end = copy.getAnnouncedEnd();
    if (timer.end != end) {
      timer.end = end;
      timer.idleSinceNanos = nowNanos;
    }
    return copy.index.getFlushedEnd() == end
        && !copy.index.lacksColumns()
        && nowNanos - timer.idleSinceNanos
            >= Math.max(
                timer.delayNanos,
                end == 0 || RunningTime.isRolledOver(index) ? 0 : WRITABLE_DELAY_NANOS);
  }

  void recordAttempt(CopyCoverage.Copy copy) {
    Timer timer = Objects.requireNonNull(timers.get(copy));
    timer.delayNanos =
        Math.max(
            Math.min(2 * timer.delayNanos, MAX_BACKOFF_NANOS),
            timer.end * REPEAT_DELAY_NANOS_PER_OPERATION);
    timer.end = -1;
  }
}
