package dev.convoy.server.fuzz;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A search's cancellation flag that measures the work between two of its checks, which no budget
 * could stop. It counts the calling thread's CPU time, so other load has no effect.
 */
final class StepMeter implements BooleanSupplier {
  /** It includes garbage, of which compiling one regular expression can leave 500 MiB. */
  private static final long MAX_STEP_BYTES = 768L << 20;

  private static final long MAX_STEP_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final long cancellationNanos;
  private long remainingCheckCount;
  private final long startNanos = THREADS.getCurrentThreadCpuTime();
  private long lastNanos = startNanos;
  private long lastBytes = THREADS.getCurrentThreadAllocatedBytes();

  private StepMeter(long checkCount, long cancellationNanos) {
    this.remainingCheckCount = checkCount;
    this.cancellationNanos = cancellationNanos;
  }

  /** Gives a search the same outcome in every run, on which a fuzzer's later inputs depend. */
  static StepMeter cancelAfterChecks(int checkCount) {
    return new StepMeter(checkCount, Long.MAX_VALUE);
  }

  static StepMeter cancelAfterCpuMillis(int millis) {
    return new StepMeter(Long.MAX_VALUE, TimeUnit.MILLISECONDS.toNanos(millis));
  }

  @Override
  public boolean getAsBoolean() {
    endStep();
    return --remainingCheckCount < 0 || lastNanos - startNanos > cancellationNanos;
  }

  /** Throws an {@link AssertionError} if the work since the last call exceeds a limit. */
  void endStep() {
    long stepNanos = THREADS.getCurrentThreadCpuTime() - lastNanos;
    long stepBytes = THREADS.getCurrentThreadAllocatedBytes() - lastBytes;
    lastNanos += stepNanos;
    lastBytes += stepBytes;
    if (stepNanos > MAX_STEP_NANOS || stepBytes > MAX_STEP_BYTES) {
      throw new AssertionError(
          "%d ms of CPU time and %d MiB without a check of the budget"
              .formatted(TimeUnit.NANOSECONDS.toMillis(stepNanos), stepBytes >> 20));
    }
  }
}
