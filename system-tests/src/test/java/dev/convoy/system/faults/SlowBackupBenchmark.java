package dev.convoy.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.emulator.LinkConditions;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.ShardCopy;
import dev.convoy.system.fixture.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Times acknowledgements with one impaired copy. Runs only when named with {@code -Dtest}. */
@Execution(ExecutionMode.SAME_THREAD)
class SlowBackupBenchmark {
  private static final int BULK_SIZE = 50;
  private static final long BULK_INTERVAL_NANOS = 10_000_000;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(1, 3, "-Xms2g", "-Xmx2g", "-XX:+AlwaysPreTouch", "-XX:TieredStopAtLevel=4");

  private final Workload workload = Workload.createFreight(1, 1, 5000);
  private long eventCount;

  @BeforeEach
  void warmUp() throws Exception {
    cluster
        .getClient("home")
        .put(
            "/_index_template/freight",
            workload.formatIndexTemplate(Map.of("index.number_of_shards", "1")));
    cluster.getClient("home").put("/_data_stream/freight-000", null);
    measureLatency("warm-up", cluster.getClient("home"), 2000);
  }

  @Test
  void measureAcknowledgements() throws Exception {
    LocalCluster control = cluster.getControl();
    for (int round = 0; round < 3; round++) {
      cluster.waitUntilGreen("home");
      cluster.waitUntilConverged("freight-*");
      List<String> nodes = cluster.listCopyNodes("home", "freight-*");
      RestClient primary = cluster.getClient(nodes.getFirst());
      String backup = nodes.get(1 + round % 2);
      measureLatency("normal", primary, 1000);
      control.setLink(backup, "home", LinkConditions.DEFAULT.withRoundTrip(Duration.ofMillis(200)));
      measureLatency("slow backup", primary, 1000);
      control.setLink(backup, "home", LinkConditions.DEFAULT);
      control.pause(backup);
      measureLatency("paused backup", primary, 1000);
      control.resume(backup);
    }
    assertThat(cluster.waitUntilConverged("freight-*"))
        .extracting(ShardCopy::checkpoint)
        .containsOnly(eventCount - 1);
  }

  /** The maximum latency is the time without acknowledgements. */
  @Test
  void measurePrimaryFailures() throws Exception {
    LocalCluster control = cluster.getControl();
    for (int round = 0; round < 12; round++) {
      boolean isKilled = round % 2 == 0;
      cluster.waitUntilGreen("home");
      cluster.waitUntilConverged("freight-*");
      List<String> nodes = cluster.listCopyNodes("home", "freight-*");
      String primary = nodes.getFirst();
      var fault =
          CompletableFuture.runAsync(
              isKilled ? () -> control.kill(primary) : () -> control.pause(primary),
              CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS));
      measureLatency(
          isKilled ? "killed primary" : "paused primary", cluster.getClient(nodes.get(1)), 600);
      fault.join();
      if (isKilled) {
        control.start(primary);
      } else {
        control.resume(primary);
      }
    }
  }

  /** Sends bulks open-loop and measures from the intended send time. */
  private void measureLatency(String phase, RestClient client, int bulkCount) throws Exception {
    List<Future<Long>> latencies = new ArrayList<>();
    long startNanos = System.nanoTime();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int bulk = 0; bulk < bulkCount; bulk++, eventCount += BULK_SIZE) {
        byte[] body = workload.encodeBulk(eventCount, BULK_SIZE);
        long intendedNanos = startNanos + bulk * BULK_INTERVAL_NANOS;
        TimeUnit.NANOSECONDS.sleep(intendedNanos - System.nanoTime());
        latencies.add(
            executor.submit(
                () -> {
                  assertThat(client.post("/_bulk", body).required("errors").asBoolean()).isFalse();
                  return System.nanoTime() - intendedNanos;
                }));
      }
    }
    Histogram histogram = new Histogram(3);
    for (Future<Long> latency : latencies) {
      histogram.recordValue(latency.get());
    }
    System.out.printf(
        "MEASURED %s: p50 %.1f ms, p99 %.1f ms, maximum %.1f ms%n",
        phase,
        histogram.getValueAtPercentile(50) / 1e6,
        histogram.getValueAtPercentile(99) / 1e6,
        histogram.getMaxValue() / 1e6);
  }
}
