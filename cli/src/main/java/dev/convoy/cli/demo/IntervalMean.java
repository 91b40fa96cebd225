package dev.convoy.cli.demo;

import java.util.DoubleSummaryStatistics;

/** The mean of the samples since it was last read. Thread-safe. */
final class IntervalMean {
  private DoubleSummaryStatistics interval = new DoubleSummaryStatistics();
  private long totalCount;

  synchronized void addSample(double value) {
    interval.accept(value);
    totalCount++;
  }

  synchronized long getTotalCount() {
    return totalCount;
  }

  synchronized String formatMeanAndReset() {
    String mean = interval.getCount() == 0 ? "-" : "%.1f".formatted(interval.getAverage());
    interval = new DoubleSummaryStatistics();
    return mean;
  }
}
