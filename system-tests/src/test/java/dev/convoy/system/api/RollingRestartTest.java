package dev.convoy.system.api;

import static dev.convoy.system.api.ApiAssertions.BULK_ITEM;
import static dev.convoy.system.api.ApiAssertions.countDocuments;
import static dev.convoy.system.api.ApiAssertions.listItemStatuses;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

class RollingRestartTest {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1, 3);

  @Test
  @Timeout(600)
  void noWriteFailsWhileEachNodeRestarts() {
    cluster
        .getClient("home")
        .put("/events?wait_for_active_shards=all", "{\"settings\":{\"number_of_shards\":6}}");
    List<String> nodes = cluster.listNodes("home");
    List<Integer> statuses = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      String node = nodes.get(i);
      RestClient client = cluster.getClient(nodes.get((i + 1) % nodes.size()));
      var restart = CompletableFuture.runAsync(() -> restartNode(node), Thread::startVirtualThread);
      while (!restart.isDone()) {
        statuses.addAll(listItemStatuses(client.post("/events/_bulk", BULK_ITEM.repeat(10))));
      }
      restart.join();
    }
    assertThat(statuses.stream().distinct()).containsExactly(201);
    assertThat(countDocuments(cluster.getClient("home"), "events")).isEqualTo(statuses.size());
  }

  private static void restartNode(String node) {
    cluster.getControl().stop(node);
    cluster.getControl().start(node);
    cluster.waitUntilGreen(node);
  }
}
