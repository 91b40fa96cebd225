package dev.convoy.cli.bench.load;

import dev.convoy.cli.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Measures the time from an acknowledgement until the event is searchable, by polling every search
 * region for a sample of events. A probe's result is that of its slowest region, and overestimates
 * by up to one polling interval.
 */
public final class VisibilityProbes {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Sample(long acknowledgedNanos, long delayNanos) {}

  private final SearchClient client;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final LatencyRecorder latency = new LatencyRecorder();
  private final FailureCounter timeouts = new FailureCounter("visibility probe timed out");
  private final List<Sample> samples = new ArrayList<>();
  private boolean isEnabled;
  private long nextProbeNanos;
  private long probeCount;

  public VisibilityProbes(SearchClient client) {
    this.client = client;
  }

  public synchronized void start() {
    isEnabled = true;
    nextProbeNanos = System.nanoTime();
  }

  /** Stops sampling and waits for the running probes. */
  public void stop() {
    synchronized (this) {
      isEnabled = false;
    }
    executor.close();
  }

  synchronized void offerEvent(long eventNumber, long acknowledgedNanos) {
    if (!isEnabled || acknowledgedNanos - nextProbeNanos < 0) {
      return;
    }
    nextProbeNanos = acknowledgedNanos + PROBE_INTERVAL_NANOS;
    long probeNumber = probeCount++;
    List<CompletableFuture<Long>> delays =
        client.topology().getSearchRegions().stream()
            .map(
                region ->
                    CompletableFuture.supplyAsync(
                        () -> measureDelay(region, probeNumber, eventNumber, acknowledgedNanos),
                        executor))
            .toList();
    executor.execute(
        () ->
            recordSample(
                new Sample(
                    acknowledgedNanos,
                    delays.stream().mapToLong(CompletableFuture::join).max().orElseThrow())));
  }

  public LatencyRecorder getLatency() {
    return latency;
  }

  public long getTimeoutCount() {
    return timeouts.getCount();
  }

  /** Returns the median delay of the events acknowledged in an interval, or NaN without samples. */
  public synchronized double computeMedianMillis(long startNanos, long endNanos) {
    long[] delays =
        samples.stream()
            .filter(
                sample ->
                    sample.acknowledgedNanos() >= startNanos
                        && sample.acknowledgedNanos() < endNanos)
            .mapToLong(Sample::delayNanos)
            .sorted()
            .toArray();
    return delays.length == 0 ? Double.NaN : delays[delays.length / 2] / 1e6;
  }

  private synchronized void recordSample(Sample sample) {
    samples.add(sample);
    latency.recordNanos(sample.delayNanos());
  }

  private long measureDelay(
      Region region, long probeNumber, long eventNumber, long acknowledgedNanos) {
    Workload workload = client.workload();
    String body = workload.formatProbeBody(eventNumber);
    byte[] source = workload.encodeSource(eventNumber);
    while (true) {
      boolean isVisible =
          client
              .searchStream(region, probeNumber, workload.getStreamIndex(eventNumber), body)
              .handle((answer, failure) -> failure == null && answer.containsSource(source))
              .join();
      long delayNanos = System.nanoTime() - acknowledgedNanos;
      if (isVisible) {
        return delayNanos;
      }
      if (delayNanos > TIMEOUT_NANOS) {
        timeouts.recordFailures(1, "event " + eventNumber + " in " + region.name());
        return delayNanos;
      }
      // Backing off keeps a lagging server's polling load logarithmic in its lag.
      RequestScheduler.sleepUntil(
          System.nanoTime() + Math.max(MIN_POLL_INTERVAL_NANOS, delayNanos / 8));
    }
  }
}
