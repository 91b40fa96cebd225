package dev.convoy.cli.bench.load;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** A histogram of durations that any thread records into and one thread reads by interval. */
public final class LatencyRecorder {
  private final Recorder recorder = new Recorder(3);
  private final Histogram measured = new Histogram(3);
  private double intervalMaxMillis = Double.NaN;

  void recordNanos(long durationNanos) {
    recorder.recordValue(durationNanos / 1000);
  }

  /** Ends an interval, retains its samples if {@code isMeasured}, and returns its p99 in ms. */
  public double finishInterval(boolean isMeasured) {
    Histogram interval = recorder.getIntervalHistogram();
    if (isMeasured) {
      measured.add(interval);
    }
    intervalMaxMillis = computePercentileMillis(interval, 100);
    return computePercentileMillis(interval, 99);
  }

  /** Returns the largest sample of the last finished interval, or NaN if it had none. */
  public double getIntervalMaxMillis() {
    return intervalMaxMillis;
  }

  /** Returns a percentile of the retained samples, or NaN if there are none. */
  public double getPercentileMillis(double percentile) {
    return computePercentileMillis(measured, percentile);
  }

  private static double computePercentileMillis(Histogram histogram, double percentile) {
    return histogram.getTotalCount() == 0
        ? Double.NaN
        : histogram.getValueAtPercentile(percentile) / 1000.0;
  }
}
