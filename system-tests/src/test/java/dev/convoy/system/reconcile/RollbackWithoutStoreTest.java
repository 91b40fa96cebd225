package dev.convoy.system.reconcile;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A failover between clusters that have no {@code object_store}. */
class RollbackWithoutStoreTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(2, 3);

  @Test
  void everyCopyOfAFormerLeaderWithATailFollowsAgain() throws IOException {
    cluster.restartWithoutStores();
    getOrders("home").writeAll("index", "1=shared");
    cluster.waitUntilConverged("orders");
    cluster.getControl().partition("home", "east");
    getOrders("home").writeAll("index", "2=tail");
    cluster.getControl().kill("home");
    cluster.getControl().heal();
    waitUntilAsserted(() -> cluster.getClient("east").post("/_failover/promote", null));
    getOrders("east").writeAll("index", "3=promoted");

    cluster.getControl().start("home");

    getOrders("east").waitUntilContains("*", "shared", "tail", "promoted");
    getOrders("home").waitUntilContains("*", "shared", "tail", "promoted");
    assertThat(cluster.waitUntilConverged("orders")).hasSize(cluster.getNodeCount());

    // The replacement must be durable without the leader.
    cluster.getControl().kill("east");
    cluster.getControl().kill("home");
    cluster.getControl().start("home");
    waitUntilAsserted(
        () ->
            assertThat(cluster.getClient("home").get("/orders/_count").path("count").asInt())
                .isEqualTo(3));
  }

  private Documents getOrders(String region) {
    return new Documents(cluster.getClient(region), "orders");
  }
}
