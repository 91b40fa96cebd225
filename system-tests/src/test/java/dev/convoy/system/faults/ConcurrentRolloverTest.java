package dev.convoy.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.emulator.LinkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ConcurrentRolloverTest extends FaultScenario {
  ConcurrentRolloverTest() {
    super(2, 3, 400);
  }

  @Test
  void followerPromotedDuringFailingRolloversAcceptsWritesInEveryStream() throws Exception {
    load.start();
    control.setLink("home", "east", LinkConditions.DEFAULT.withFailRate(0.33));
    control.setLink("home", "east-2", new LinkConditions(Duration.ofSeconds(1), null, 0.33));
    rollOverAllStreams();
    load.waitForWrites("home");
    Thread.sleep(Duration.ofSeconds(2));
    rollOverAllStreams();

    control.kill("home");
    cluster.getClient("east").post("/_failover/promote", null);
    waitForWritesAfter("promoted", "east");
    control.setLink("home", "east", LinkConditions.DEFAULT);
    control.setLink("home", "east-2", LinkConditions.DEFAULT);
    // Without a failover group nothing fences the former leader, so its clients must move first.
    load.stopWritingTo("home");
    control.start("home");
    load.stopAndCheckPromises("east");
  }

  private void rollOverAllStreams() throws Exception {
    RestClient home = cluster.getClient("home");
    List<Callable<JsonNode>> rollovers = new ArrayList<>();
    for (String stream : load.getStreams()) {
      rollovers.add(() -> home.post("/" + stream + "/_rollover", null));
    }
    long startNanos = System.nanoTime();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<JsonNode> response : executor.invokeAll(rollovers)) {
        assertThat(response.get().required("rolled_over").asBoolean()).isTrue();
      }
    }
    load.reportDuration("400 rollovers finished", Duration.ofNanos(System.nanoTime() - startNanos));
  }
}
