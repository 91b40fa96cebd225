package dev.convoy.system.write;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Writes that reach a cluster which does not lead, or stops leading. */
class FollowerWriteTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(3, 1);

  @Test
  void followerForwardsEveryKindOfWriteUnlessItIsToldToReject() {
    RestClient east = cluster.getClient("east");

    JsonNode created = east.post("/depots/_doc?refresh", Map.of("city", "Bergen"));
    String id = created.required("_id").asString();
    assertThat(east.get("/depots/_doc/" + id).requiredAt("/_source/city").asString())
        .isEqualTo("Bergen");
    String update =
        "/depots/_update/%s?if_seq_no=%s&if_primary_term=%s"
            .formatted(id, created.required("_seq_no"), created.required("_primary_term"));
    String token =
        east.post(update, Map.of("doc", Map.of("city", "Oslo"))).required("_checkpoint").asString();
    assertThat(east.send("POST", update, Map.of("doc", Map.of())).status()).isEqualTo(409);
    assertThat(
            cluster
                .getClient("west")
                .get("/depots/_count?q=city:Oslo&min_checkpoint=" + token)
                .required("count")
                .asInt())
        .isEqualTo(1);
    cluster.getClient("home").put("/depots/_doc/2", Map.of("city", "Oslo"));
    assertThat(
            east.post("/depots/_delete_by_query?q=city:Oslo&refresh", null)
                .required("deleted")
                .asInt())
        .isEqualTo(2);
    assertThat(east.get("/depots/_count").required("count").asInt()).isZero();

    for (int number = 0; number < 5; number++) {
      cluster.getClient("home").put("/new-" + number + "/_doc/1", Map.of());
      assertThat(
              cluster
                  .getClient("west")
                  .delete("/new-" + number + "/_doc/1")
                  .required("result")
                  .asString())
          .isEqualTo("deleted");
    }

    east.put(
        "/_cluster/settings", Map.of("persistent", Map.of("cluster.follower_writes", "reject")));
    RestClient.Response refusal = east.send("POST", "/depots/_doc", Map.of());
    assertThat(refusal.status()).isEqualTo(403);
    assertThat(refusal.body()).contains("leader cluster [home]");
  }

  @Test
  void tokenOfARepeatedDeletionByQueryCoversTheFirstOne() {
    EventBatches home = getEvents("home");
    RestClient east = cluster.getClient("east");
    home.createStream(1);
    home.createEvents(0, 10);
    assertThat(getEvents("east").countEvents()).isEqualTo(10);
    cluster.getControl().partition("home", "east");

    home.client().post("/events/_delete_by_query?q=number:3", null);
    JsonNode repeated = home.client().post("/events/_delete_by_query?q=number:3", null);

    String read =
        "/events/_count?timeout=1s&min_checkpoint=" + repeated.required("_checkpoint").asString();
    assertThat(east.send("GET", read, null).status()).isEqualTo(503);
    cluster.getControl().heal();
    waitUntilAsserted(() -> assertThat(east.get(read).required("count").asInt()).isEqualTo(9));
  }

  @Test
  void switchoverRefusesNoWriteForGoodInAnyRegion() {
    getEvents("home").createStream(1);
    var nextNumber = new AtomicInteger();
    var isSwitched = new AtomicBoolean();
    List<CompletableFuture<Void>> shippers =
        cluster.listRegions().stream()
            .map(
                region ->
                    CompletableFuture.runAsync(
                        () -> shipEvents(getEvents(region), nextNumber, isSwitched),
                        Thread::startVirtualThread))
            .toList();

    try {
      waitUntilAsserted(() -> assertThat(nextNumber).hasValueGreaterThan(100));
      cluster.getClient("east").post("/_failover/promote", null);
    } finally {
      isSwitched.set(true);
    }

    shippers.forEach(CompletableFuture::join);
    waitUntilAsserted(
        () -> assertThat(getEvents("east").countEvents()).isEqualTo(nextNumber.get()));
  }

  @Test
  void isolatedLeaderAndItsFollowersHoldNoWriteUntilItsTimeout() {
    getEvents("home").createStream(1);
    assertThat(getEvents("west").createEvents(0, 1)).containsOnly(201);
    String write = "/events/_doc?timeout=1h";
    Map<String, Integer> event = Map.of("@timestamp", 1);

    cluster.getControl().partition("home", "east");
    cluster.getControl().partition("home", "west");

    assertThat(cluster.getClient("west").send("POST", write, event).status()).isEqualTo(503);
    RestClient east = cluster.getClient("east");
    waitUntilAsserted(() -> east.get("/_failover/writable"));
    assertThat(cluster.getClient("home").send("POST", write, event).status()).isEqualTo(503);
    assertThat(east.send("POST", "/events/_delete_by_query?q=*&timeout=1s", null).status())
        .isEqualTo(503);
    assertThat(east.send("POST", "/events/_delete_by_query?q=*&allow_incomplete", null).status())
        .isEqualTo(200);
  }

  /** Retries a 503, as shippers do. The last bulk is sent after the switchover. */
  private static void shipEvents(
      EventBatches events, AtomicInteger nextNumber, AtomicBoolean isSwitched) {
    int retryCount = 0;
    for (boolean isLast = false; !isLast; ) {
      isLast = isSwitched.get();
      long startNanos = System.nanoTime();
      int firstNumber = nextNumber.getAndAdd(5);
      List<Integer> statuses = events.createEvents(firstNumber, 5);
      for (; statuses.contains(503); retryCount++) {
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isLessThan(TestCluster.LIVENESS_TIMEOUT);
        statuses = events.createEvents(firstNumber, 5);
      }
      assertThat(statuses).isSubsetOf(201, 409);
    }
    System.out.printf(
        "MEASURED %d bulks to %s got 503 during a switchover%n", retryCount, events.client());
  }

  private EventBatches getEvents(String region) {
    return new EventBatches(cluster.getClient(region), "events");
  }
}
