package dev.convoy.server.admin;

import static dev.convoy.server.api.read.ReadCluster.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.copy.DiskSpace;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.copy.ShardService.State;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.runtime.NodeExecutors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeMetricsTest {
  private int stateReadCount;

  @Test
  void scrapeVisitsEachCopyOnce(@TempDir Path directory) throws IOException {
    NodeConfig config = ConfigParser.parse("{data_dir: .}", directory);
    var monitor = new MonitorRegistry("home", "node-0");
    List<LocalCopy> copies =
        List.of(
            createCopy(State.STARTED, 2), createCopy(State.STARTED, 1), createCopy(State.STALE, 9));
    MetadataService metadata =
        createStub(
            MetadataService.class,
            (method, _) ->
                switch (method) {
                  case "getState" -> ClusterState.EMPTY;
                  case "submit" -> new CompletableFuture<>();
                  default -> null;
                });
    try (var executors = new NodeExecutors(monitor);
        var disk = new DiskMonitor(config, metadata, new DiskSpace(), executors, monitor)) {
      new NodeMetrics(
              config,
              monitor,
              metadata,
              createStub(ShardService.class, (_, _) -> copies),
              new NodeStatisticsService.Sources(List::of, List::of, disk, List::of))
          .scrape();
    }

    assertThat(stateReadCount).isEqualTo(copies.size());
    var meters = monitor.getMeters();
    assertThat(meters.get("convoy.copies").tag("state", "started").gauge().value()).isEqualTo(2);
    assertThat(meters.get("convoy.copies").tag("state", "recovering").gauge().value()).isZero();
    assertThat(meters.get("convoy.primaries").gauge().value()).isEqualTo(1);
    assertThat(meters.get("convoy.max.staleness.seconds").gauge().value()).isEqualTo(2);
  }

  private LocalCopy createCopy(State state, long stalenessSeconds) {
    return createStub(
        LocalCopy.class,
        (method, _) ->
            switch (method) {
              case "getState" -> {
                stateReadCount++;
                yield state;
              }
              case "isActivePrimary" -> state == State.STALE;
              default -> stalenessSeconds * 1_000_000_000;
            });
  }
}
