package dev.convoy.server.metadata.client;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.zip.Deflater;

/**
 * Measures the CPU time of compressing a fixed text, which takes about a millisecond. The code is
 * native, so the result does not depend on the JIT compiler. One thread measures, and any reads.
 */
final class ProcessorSpeed {
  private static final int TEXT_BYTES = 32 << 10;
  private static final int SAMPLE_COUNT = 18;

  private final byte[] text = new byte[TEXT_BYTES];
  private final byte[] output = new byte[TEXT_BYTES];
  private final long[] samplesNanos = new long[SAMPLE_COUNT];
  private int nextSample;
  private volatile int runsPerSecond;

  ProcessorSpeed() {
    var random = new SplittableRandom(0);
    for (int offset = 0; offset < text.length; offset++) {
      text[offset] = (byte) ('a' + random.nextInt(16));
    }
  }

  /**
   * Returns 0 before the first measurement. It is a mean, because other guests on the same physical
   * core slow a processor down for much of the time.
   */
  int getRunsPerSecond() {
    return runsPerSecond;
  }

  /** Returns the CPU time that it took, in nanoseconds. */
  long measureOnce() {
    // The first run loads the caches.
    long firstNanos = compressText();
    long secondNanos = compressText();
    samplesNanos[nextSample] = Math.min(firstNanos, secondNanos);
    nextSample = (nextSample + 1) % SAMPLE_COUNT;
    Arrays.stream(samplesNanos)
        .filter(nanos -> nanos > 0)
        .average()
        .ifPresent(nanos -> runsPerSecond = (int) (1e9 / nanos));
    return firstNanos + secondNanos;
  }

  private long compressText() {
    try (var deflater = new Deflater()) {
      deflater.setInput(text);
      deflater.finish();
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      deflater.deflate(output);
      return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }
  }
}
