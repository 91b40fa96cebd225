package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.load.RecordedLoad.Activity.CONDITIONAL_UPDATES;
import static dev.convoy.system.load.RecordedLoad.Activity.FLUSHES;
import static dev.convoy.system.load.RecordedLoad.STREAM_PATTERN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.ShardCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SearchReplicaTest extends FaultScenario {
  SearchReplicaTest() {
    super(1, 6);
  }

  @Test
  void copiesBootstrappedRepeatedlyUnderLoadShowOnlyPrefixes() {
    load.start(FLUSHES, CONDITIONAL_UPDATES);
    for (int round = 0; round < 5; round++) {
      for (int replicaCount : List.of(0, 3)) {
        setSearchReplicaCount(STREAM_PATTERN, replicaCount);
        waitForStartedCopies(STREAM_PATTERN, (3 + replicaCount) * load.getStreams().size());
      }
      load.waitForFreshReads();
    }
    load.stopAndCheckPromises("home");
  }

  @Test
  void newReplicasWaitForTheStoreInsteadOfCopyingFromPeers() throws Exception {
    Workload workload = Workload.createFreight(1, 1, 1000);
    RestClient home = cluster.getClient("home");
    home.put(
        "/_index_template/freight",
        workload.formatIndexTemplate(Map.of("index.number_of_shards", "1")));
    for (int firstEvent = 0; firstEvent < 100_000; firstEvent += 5000) {
      home.post("/_bulk", workload.encodeBulk(firstEvent, 5000));
    }
    // Operations after the newest stored commit always come from a peer.
    home.post("/_flush", null);
    waitUntilAsserted(
        () ->
            assertThat(home.get("/_checkpoints").findValuesAsString("stored_checkpoint"))
                .containsOnly("99999"));
    assertThat(control.getTraffic().objectStoreBytes()).isGreaterThan(1_000_000);
    List<String> replicas = new ArrayList<>(cluster.listNodes("home"));
    replicas.removeAll(cluster.listCopyNodes("home", "freight-*"));
    String replicaRegex = String.join("|", replicas);
    long peerBytesBefore = cluster.sumBytesSent("home-\\d", replicaRegex);

    control.partition("home", "home-store");
    setSearchReplicaCount("freight-*", 3);
    Thread.sleep(FAULT_DURATION.multipliedBy(2));
    waitForStartedCopies("freight-*", 3);
    control.heal();
    waitForStartedCopies("freight-*", 6);

    assertThat(cluster.waitUntilConverged("freight-*"))
        .extracting(ShardCopy::checkpoint)
        .containsOnly(99_999L);
    assertThat(cluster.sumBytesSent("home-\\d", replicaRegex) - peerBytesBefore)
        .isLessThan(cluster.sumBytesSent("home-store", replicaRegex) / 20);
  }

  private void setSearchReplicaCount(String target, int count) {
    cluster
        .getClient("home")
        .put("/" + target + "/_settings", Map.of("index.number_of_search_replicas", count));
  }
}
