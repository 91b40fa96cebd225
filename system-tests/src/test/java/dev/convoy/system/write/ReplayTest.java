package dev.convoy.system.write;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.write.EventBatches.getMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A replayed event is stored once in any retained generation. */
class ReplayTest {
  private static final int GENERATION_COUNT = 48;
  private static final int EVENTS_PER_GENERATION = 20;
  private static final int EVENT_COUNT = GENERATION_COUNT * EVENTS_PER_GENERATION;

  @RegisterExtension final TestCluster cluster = new TestCluster(2, 1);

  private EventBatches home;
  private final List<String> generations = new ArrayList<>();

  @BeforeEach
  void writeGenerations() {
    home = new EventBatches(cluster.getClient("home"), "events");
    home.createStream(2);
    for (int generation = 0; generation < GENERATION_COUNT; generation++) {
      assertThat(home.createEvents(generation * EVENTS_PER_GENERATION, EVENTS_PER_GENERATION))
          .containsOnly(201);
      generations.add(home.rollOver());
    }
    assertThat(home.createEvents(0, EVENT_COUNT)).containsOnly(409);
    home.waitUntilGenerationsAreFinished();
    // The first generation has left the retry window once its id can name another event.
    waitUntilAsserted(() -> assertThat(home.createEvent(0, getMillis(1))).isEqualTo(201));
  }

  @Test
  void anOldEventConflictsByIdAndTimestampUntilItIsDeleted() {
    RestClient client = home.client();
    String oldest = "/" + generations.getFirst();
    assertThat(home.createEvents(0, EVENT_COUNT)).containsOnly(409);
    assertThat(home.createEvent(1, Instant.ofEpochMilli(getMillis(1)).toString())).isEqualTo(409);

    String updates =
        """
        {"update":{"_id":"2"}}
        {"doc":{"@timestamp":"2099-01-01"}}
        {"update":{"_id":"2"}}
        {"doc":{"note":"corrected"}}
        """;
    assertThat(client.post(oldest + "/_bulk", updates).findValuesAsString("status"))
        .containsExactly("400", "200");
    assertThat(home.createEvent(2, getMillis(2))).isEqualTo(409);

    String deleteThenCreate =
        """
        {"create":{"_index":"events","_id":"3"}}
        {"@timestamp":%1$d}
        {"delete":{"_id":"3"}}
        {"create":{"_index":"events","_id":"3"}}
        {"@timestamp":%1$d}
        """
            .formatted(getMillis(3));
    assertThat(client.post(oldest + "/_bulk", deleteThenCreate).findValuesAsString("status"))
        .containsExactly("409", "200", "201");
    assertThat(home.countEvents()).isEqualTo(EVENT_COUNT + 1);
  }

  @Test
  void timestampsCountInEveryFormatAndWithoutAColumn() {
    var custom = new EventBatches(home.client(), "custom");
    home.client()
        .put(
            "/_index_template/custom",
            """
        {"index_patterns": "custom", "data_stream": {}, "template": {"mappings": {"properties": {
          "@timestamp": {"type": "date", "format": "dd/MM/yyyy", "index": false, "doc_values": false}}}}}
        """);
    assertThat(custom.createEvent(0, "08/01/2027")).isEqualTo(201);
    assertThat(custom.createEvent(1, "08/01/2027")).isEqualTo(201);
    for (int i = 0; i < 12; i++) {
      custom.rollOver();
    }
    waitUntilAsserted(() -> assertThat(custom.createEvent(0, "09/01/2027")).isEqualTo(201));

    for (String source :
        List.of(
            "{\"@timestamp\":\"08\\/01\\/2027\"}",
            "{\"a\":{\"@timestamp\":1}, \"@timestamp\": [\"08/01/2027\"]}")) {
      assertThat(home.client().send("PUT", "/custom/_create/1", source).status()).isEqualTo(409);
    }
  }

  @Test
  void replayAcrossARegionFailoverAddsNoDocument() {
    var east = new EventBatches(cluster.getClient("east"), "events");
    waitUntilAsserted(() -> assertThat(east.countEvents()).isEqualTo(EVENT_COUNT + 1));
    cluster.getControl().partition("home", "east");
    assertThat(home.createEvents(EVENT_COUNT, 10)).containsOnly(201);
    east.client().post("/_failover/promote", null);

    assertThat(east.createEvents(0, EVENT_COUNT)).containsOnly(409);
    for (int i = 0; i < 12; i++) {
      east.rollOver();
    }
    // Only time ranges can lead from the tail to these copies, and to the tombstone.
    east.waitUntilGenerationsAreFinished();
    east.rollOver();
    assertThat(east.createEvents(EVENT_COUNT, 5)).containsOnly(201);
    east.client().post("/events/_delete_by_query?allow_incomplete&q=number:" + EVENT_COUNT, null);
    east.client().post("/events/_flush", null);
    east.rollOver();
    east.waitUntilGenerationsAreFinished();
    cluster.getControl().heal();

    waitUntilAsserted(() -> assertThat(east.countEvents()).isEqualTo(EVENT_COUNT + 10));
    assertThat(east.createEvents(EVENT_COUNT, 1)).containsOnly(201);
    assertThat(east.createEvents(0, EVENT_COUNT + 10)).containsOnly(409);
  }

  @Test
  void deletingGenerationsFailsNeitherCreatesNorADeletionByQuery() {
    RestClient client = home.client();
    var deletionByQuery =
        CompletableFuture.supplyAsync(
            () ->
                client.post(
                    "/events/_delete_by_query?scroll_size=5&q=number:%3C" + EVENT_COUNT, null),
            Thread::startVirtualThread);
    var retention =
        CompletableFuture.runAsync(
            () -> generations.forEach(name -> client.delete("/" + name)),
            Thread::startVirtualThread);
    int createdCount = 0;
    do {
      // This timestamp sends a check to one of the generations that are being deleted.
      assertThat(
              home.createEvent(
                  EVENT_COUNT + createdCount, getMillis(createdCount * 7 % EVENT_COUNT)))
          .isEqualTo(201);
      createdCount++;
    } while (!retention.isDone());

    retention.join();
    assertThat(deletionByQuery.join().required("failures")).isEmpty();
    assertThat(home.countEvents()).isEqualTo(createdCount + 1);
  }
}
