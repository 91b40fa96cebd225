package dev.convoy.cli.bench.load;

import java.util.concurrent.atomic.AtomicLong;

/** Counts failures of one kind and prints the first few, and then ever fewer. Thread-safe. */
public final class FailureCounter {
  private static final int MAX_PRINTED_FAILURES = 5;

  private final String label;
  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicLong reportCount = new AtomicLong();

  public FailureCounter(String label) {
    this.label = label;
  }

  public void recordFailures(long count, Object cause) {
    failureCount.addAndGet(count);
    long reportNumber = reportCount.incrementAndGet();
    if (reportNumber <= MAX_PRINTED_FAILURES || Long.bitCount(reportNumber) == 1) {
      System.err.println(label + ": " + cause);
    }
  }

  public long getCount() {
    return failureCount.get();
  }
}
