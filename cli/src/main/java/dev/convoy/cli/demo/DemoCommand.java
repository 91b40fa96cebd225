package dev.convoy.cli.demo;

import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.emulator.Traffic;
import dev.convoy.cli.local.ClusterManifest;
import dev.convoy.cli.local.ClusterManifest.Region;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.cli.local.Polling;
import dev.convoy.cli.local.TemporaryCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The {@code convoy demo} command. */
@Command(
    name = "demo",
    showDefaultValues = true,
    description = "Starts three regions, writes events at home and searches both followers.")
public final class DemoCommand implements Callable<Integer> {
  private static final int STREAM_COUNT = 8;
  private static final String ROW_FORMAT = "%5s %10s %7s | %9s %7s %7s | %9s %7s %7s | %8s %9s%n";

  @Option(names = "--seconds", paramLabel = "N", description = "Duration of the load.")
  private int durationSeconds = 60;

  @Option(names = "--rate", paramLabel = "N", description = "Events per second.")
  private int eventsPerSecond = 1200;

  @Override
  public Integer call() throws InterruptedException {
    if (durationSeconds < 1 || eventsPerSecond < 1) {
      throw new IllegalArgumentException("--seconds and --rate must be at least 1");
    }
    System.out.println("Starting the regions home, east and west with three nodes each...");
    try (TemporaryCluster temporary = TemporaryCluster.start(3, 3, List.of())) {
      ClusterManifest manifest = temporary.getCluster().readManifest();
      Workload workload = Workload.createFreight(1, STREAM_COUNT, eventsPerSecond);
      createStreams(manifest, workload);
      printIntroduction(manifest);
      try (DemoLoad load = new DemoLoad(manifest, workload)) {
        load.start();
        printLiveFigures(temporary.getCluster(), load);
        load.stop();
        printSummary(manifest, workload, load);
      }
    }
    return 0;
  }

  private static void createStreams(ClusterManifest manifest, Workload workload) {
    RestClient home = manifest.regions().getFirst().createClient();
    home.put("/_index_template/freight", workload.formatIndexTemplate(Map.of()));
    workload.getStreamNames().forEach(stream -> home.put("/_data_stream/" + stream, null));
    manifest.regions().forEach(region -> waitUntilEventCount(region, workload, 0));
  }

  private static void waitUntilEventCount(Region region, Workload workload, long minimumCount) {
    Polling.waitUntil(
        region.name() + " holds " + minimumCount + " events",
        Duration.ofMinutes(2),
        () -> countEvents(region, workload) >= minimumCount);
  }

  private static long countEvents(Region region, Workload workload) {
    String path = "/" + String.join(",", workload.getStreamNames()) + "/_count";
    return region.createClient().get(path).path("count").asLong();
  }

  private void printIntroduction(ClusterManifest manifest) {
    System.out.printf(
        """

        Console:  %s/_console
        Try:      curl '%s/freight-*/_search?size=1&max_staleness=2s&pretty'

        Writing %,d events/s at home and searching east and west for %d s. Ctrl-C stops earlier.
        Times are means; lag is the staleness that the follower reports with each search.

        """,
        manifest.getRegion("home").createClient().baseUrl(),
        manifest.getRegion("east").createClient().baseUrl(),
        eventsPerSecond,
        durationSeconds);
    System.out.printf("%-24s | %-25s | %-25s | %s%n", "home", "east", "west", "MB sent between");
    System.out.printf(
        ROW_FORMAT,
        "time",
        "events",
        "ack ms",
        "searches",
        "took ms",
        "lag ms",
        "searches",
        "took ms",
        "lag ms",
        "zones",
        "regions");
  }

  private void printLiveFigures(LocalCluster cluster, DemoLoad load) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int second = 1; second <= durationSeconds; second++) {
      TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(second) - System.nanoTime());
      Traffic traffic = cluster.getTraffic();
      DemoLoad.Follower east = load.getFollowers().getFirst();
      DemoLoad.Follower west = load.getFollowers().getLast();
      System.out.printf(
          ROW_FORMAT,
          second + "s",
          "%,d".formatted(load.getAcknowledgedCount()),
          load.getAcknowledgementMillis().formatMeanAndReset(),
          "%,d".formatted(east.searchMillis().getTotalCount()),
          east.searchMillis().formatMeanAndReset(),
          east.stalenessMillis().formatMeanAndReset(),
          "%,d".formatted(west.searchMillis().getTotalCount()),
          west.searchMillis().formatMeanAndReset(),
          west.stalenessMillis().formatMeanAndReset(),
          "%.1f".formatted(traffic.crossZoneBytes() / 1e6),
          "%.1f".formatted(traffic.crossRegionBytes() / 1e6));
      load.takeLastError().ifPresent(error -> System.out.println("      error: " + error));
    }
  }

  private static void printSummary(ClusterManifest manifest, Workload workload, DemoLoad load) {
    System.out.printf("%nHome acknowledged %,d events.%n", load.getAcknowledgedCount());
    for (Region region : manifest.regions()) {
      waitUntilEventCount(region, workload, load.getAcknowledgedCount());
      JsonNode newest =
          region
              .createClient()
              .post("/freight-*/_search", "{\"size\":1,\"sort\":[{\"@timestamp\":\"desc\"}]}")
              .at("/hits/hits/0/_source");
      System.out.printf(
          "%s holds %,d. The newest: shipment %s, %s at %s%n",
          region.name(),
          countEvents(region, workload),
          newest.path("shipment_id").asString(""),
          newest.path("status").asString(""),
          newest.path("@timestamp").asString(""));
    }
  }
}
