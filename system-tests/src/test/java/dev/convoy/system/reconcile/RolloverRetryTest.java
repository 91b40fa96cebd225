package dev.convoy.system.reconcile;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RolloverRetryTest {
  private static final int ROUND_COUNT = 15;
  private static final int NEW_IDS_PER_BULK = 20;

  @RegisterExtension final TestCluster cluster = new TestCluster(1, 3);

  @Test
  void createsThatRaceEachOtherAndARolloverAreStoredOnce() {
    List<Documents> nodes =
        cluster.listNodes("home").stream()
            .map(node -> new Documents(cluster.getClient(node), "events"))
            .toList();
    nodes.getFirst().createStream();
    int idCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      var rollover =
          CompletableFuture.runAsync(nodes.get(round % 3)::rollOver, Thread::startVirtualThread);
      do {
        idCount += NEW_IDS_PER_BULK;
        createThroughEveryNode(nodes, idCount);
      } while (!rollover.isDone());
      rollover.join();
    }

    int expectedCount = idCount;
    waitUntilAsserted(
        () ->
            assertThat(cluster.getClient("home").get("/events/_count").path("count").asInt())
                .isEqualTo(expectedCount));
  }

  /** Sends the newest ids below {@code idCount}, and retries those of the previous call. */
  private static void createThroughEveryNode(List<Documents> nodes, int idCount) {
    List<String> documents =
        IntStream.range(Math.max(0, idCount - 2 * NEW_IDS_PER_BULK), idCount)
            .mapToObj(id -> id + "=event")
            .toList();
    var responses =
        nodes.stream()
            .map(
                node ->
                    CompletableFuture.supplyAsync(
                        () -> node.sendBulk("create", documents), Thread::startVirtualThread))
            .toList();

    assertThat(responses.stream().flatMap(response -> response.join().stream()))
        .containsOnly(201, 409)
        .filteredOn(status -> status == 201)
        .hasSize(NEW_IDS_PER_BULK);
  }
}
