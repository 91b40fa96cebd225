package dev.convoy.system.reconcile;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.model.Json;
import dev.convoy.system.fixture.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Counts the cross-region bytes of a tail's recovery. Runs only when named with {@code -Dtest}. */
@Execution(ExecutionMode.CONCURRENT)
class TailBytesBenchmark {
  private static final int TAIL_EVENT_COUNT = 100_000;
  private static final int BULK_EVENT_COUNT = 1_000;

  @RegisterExtension final TestCluster cluster = new TestCluster(3, 1);

  private final Workload workload = Workload.createFreight(1, 1, 1000);
  private int eventCount;

  /** Without a write on the new leader the tail is fast-forwarded; otherwise it is joined. */
  @ParameterizedTest
  @ValueSource(ints = {0, BULK_EVENT_COUNT, TAIL_EVENT_COUNT})
  void recoverTail(int newLeaderEventCount) {
    LocalCluster control = cluster.getControl();
    JsonNode template = Json.MAPPER.readTree(workload.formatIndexTemplate(Map.of()));
    cluster.getClient("home").put("/plain", template.required("template"));
    long bytesBeforePrefix = control.getTraffic().crossRegionBytes();
    writeEvents("home", TAIL_EVENT_COUNT);
    waitUntilCounted(cluster.listRegions());
    double bytesPerEvent =
        (control.getTraffic().crossRegionBytes() - bytesBeforePrefix) / 2.0 / TAIL_EVENT_COUNT;

    cluster.getClient("east").post("/plain/_ccr/pause_follow", null);
    cluster.getClient("west").post("/plain/_ccr/pause_follow", null);
    writeEvents("home", TAIL_EVENT_COUNT);
    control.kill("home");
    cluster.getClient("west").post("/plain/_ccr/resume_follow", null);
    cluster.getClient("east").post("/_failover/promote", null);
    writeEvents("east", newLeaderEventCount);
    waitUntilAsserted(
        () ->
            assertThat(cluster.getClient("west").get("/plain/_count").required("count").asInt())
                .isEqualTo(eventCount - TAIL_EVENT_COUNT));

    long bytesBefore = control.getTraffic().crossRegionBytes();
    long bytesToWestBefore = cluster.sumBytesSent("east.*", "west.*");
    long bytesToHomeBefore = cluster.sumBytesSent("east.*", "home.*");
    control.start("home");
    long startNanos = System.nanoTime();
    waitUntilCounted(cluster.listRegions());
    long movedBytes = control.getTraffic().crossRegionBytes() - bytesBefore;
    // East and west lack the tail, and home lacks the new leader's events.
    double differenceBytes = bytesPerEvent * (2 * TAIL_EVENT_COUNT + newLeaderEventCount);
    System.out.printf(
        "MEASURED %d events on the new leader: %d B, %.2fx the difference of %.0f B, in %d ms%n",
        newLeaderEventCount,
        movedBytes,
        movedBytes / differenceBytes,
        differenceBytes,
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    System.out.printf(
        "MEASURED east sent %d B to west and %d B to home%n",
        cluster.sumBytesSent("east.*", "west.*") - bytesToWestBefore,
        cluster.sumBytesSent("east.*", "home.*") - bytesToHomeBefore);
    cluster.waitUntilConverged("plain");
  }

  private void writeEvents(String region, int count) {
    for (int end = eventCount + count; eventCount < end; eventCount += BULK_EVENT_COUNT) {
      String body =
          new String(workload.encodeBulk(eventCount, BULK_EVENT_COUNT), UTF_8)
              .replaceAll("\"_index\":\"[^\"]*\"", "\"_index\":\"plain\"");
      assertThat(cluster.getClient(region).post("/_bulk", body).findValues("error")).isEmpty();
    }
  }

  private void waitUntilCounted(List<String> regions) {
    for (String region : regions) {
      RestClient client = cluster.getClient(region);
      waitUntilAsserted(
          () ->
              assertThat(client.get("/plain/_count?max_staleness=2s").required("count").asInt())
                  .isEqualTo(eventCount));
    }
  }
}
