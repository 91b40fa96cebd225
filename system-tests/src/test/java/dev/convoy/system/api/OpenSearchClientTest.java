package dev.convoy.system.api;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.HealthStatus;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch._types.SortOrder;
import org.opensearch.client.opensearch.core.BulkRequest;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;
import tools.jackson.databind.JsonNode;

/** The official OpenSearch Java client against a leader and its follower. */
class OpenSearchClientTest {
  @RegisterExtension static final TestCluster cluster = new TestCluster(2, 1);

  @AutoClose private final OpenSearchTransport leaderTransport = createTransport("home");
  @AutoClose private final OpenSearchTransport followerTransport = createTransport("east");
  private final OpenSearchClient leader = new OpenSearchClient(leaderTransport);
  private final OpenSearchClient follower = new OpenSearchClient(followerTransport);
  private final RestClient east = cluster.getClient("east");

  @Test
  void writesAndRollsOverAtHomeAndSearchesTheFollower() throws IOException {
    leader
        .indices()
        .putIndexTemplate(
            request ->
                request
                    .name("freight")
                    .indexPatterns("freight*")
                    .dataStream(stream -> stream)
                    .template(
                        template ->
                            template.mappings(
                                mapping ->
                                    mapping.properties(
                                        "parity", field -> field.keyword(keyword -> keyword)))));
    writeEvents(0, 3);
    assertThat(leader.indices().rollover(request -> request.alias("freight")).rolledOver())
        .isTrue();
    writeEvents(3, 6);

    waitUntilAsserted(() -> assertThat(ApiAssertions.countDocuments(east, "freight")).isEqualTo(6));
    var response =
        follower.search(
            request ->
                request
                    .index("freight")
                    .query(
                        query ->
                            query.term(term -> term.field("parity").value(FieldValue.of("odd"))))
                    .sort(
                        sort ->
                            sort.field(field -> field.field("@timestamp").order(SortOrder.Desc))),
            Object.class);
    assertThat(response.hits().hits())
        .map(Hit::source)
        .containsExactly(createEvent(5), createEvent(3), createEvent(1));
    assertThat(
            follower
                .indices()
                .getDataStream(request -> request.name("freight"))
                .dataStreams()
                .getFirst()
                .indices())
        .hasSize(2);
    assertThat(
            follower
                .indices()
                .getIndexTemplate(request -> request.name("freight"))
                .indexTemplates())
        .hasSize(1);
    east.put(
        "/_cluster/settings", Map.of("persistent", Map.of("cluster.follower_writes", "reject")));
    ApiAssertions.assertError(
        east.send("POST", "/freight/_bulk", ApiAssertions.BULK_ITEM), 403, "[home]");
    ApiAssertions.assertError(
        east.send("POST", "/freight-new/_bulk", ApiAssertions.BULK_ITEM), 403, "[home]");
  }

  @Test
  void pausesAndResumesFollowing() throws IOException {
    leader.index(request -> request.index("paused").document(createEvent(0)));
    waitUntilAsserted(() -> assertThat(ApiAssertions.countDocuments(east, "paused")).isOne());
    // A copy that is paused before its first freshness mark has no bound on its lag.
    waitUntilAsserted(() -> east.get("/paused/_count?max_staleness=1m"));
    east.post("/pause*/_ccr/pause_follow", null);
    waitUntilAsserted(
        () ->
            assertThat(east.get("/paused/_ccr/stats").path("lag_millis").asLong(0))
                .isGreaterThan(1000));
    leader.index(request -> request.index("paused").document(createEvent(1)));
    assertThat(east.get("/paused/_ccr/stats").at("/indices/0/status").asString())
        .isEqualTo("paused");
    JsonNode seenByLeader = cluster.getClient("home").get("/paused/_ccr/stats");
    assertThat(seenByLeader.path("lag_millis").asLong(0)).isGreaterThan(1000);
    assertThat(seenByLeader.at("/followers/0/name").asString()).isEqualTo("east");
    assertThat(seenByLeader.at("/followers/0/paused_indices").asInt()).isOne();

    east.post("/paused/_ccr/resume_follow", null);
    waitUntilAsserted(() -> assertThat(ApiAssertions.countDocuments(east, "paused")).isEqualTo(2));
    JsonNode shard = east.get("/paused/_ccr/stats").at("/indices/0/shards/0");
    assertThat(shard.path("follower_global_checkpoint").asLong()).isOne();
    assertThat(cluster.getClient("home").get("/_traffic").path("cost").asDouble()).isPositive();
  }

  @Test
  void parsesTheAdministrationResponses() throws IOException {
    assertThat(leader.info().version().distribution()).isEqualTo("convoy");
    assertThat(leader.indices().create(request -> request.index("depots")).shardsAcknowledged())
        .isTrue();
    leader.index(request -> request.index("depots").id("1").document(createEvent(1)));
    assertThat(leader.indices().refresh(request -> request.index("depots")).shards().failed())
        .isZero();
    assertThat(leader.get(request -> request.index("depots").id("1"), Object.class).source())
        .isEqualTo(createEvent(1));
    assertThat(
            leader
                .indices()
                .get(request -> request.index("depots"))
                .get("depots")
                .mappings()
                .properties())
        .containsKey("parity");
    assertThat(
            leader
                .indices()
                .stats(request -> request.index("depots"))
                .all()
                .primaries()
                .docs()
                .count())
        .isOne();
    assertThat(
            leader
                .cluster()
                .health(request -> request.waitForStatus(HealthStatus.Green))
                .numberOfNodes())
        .isOne();
    assertThat(
            leader
                .cat()
                .indices(request -> request.index("depots"))
                .valueBody()
                .getFirst()
                .docsCount())
        .isEqualTo("1");
    assertThat(leader.indices().delete(request -> request.index("depots")).acknowledged()).isTrue();
    assertThatThrownBy(() -> leader.count(request -> request.index("depots")))
        .isInstanceOf(OpenSearchException.class)
        .hasMessageContaining("index_not_found_exception");
  }

  private void writeEvents(int from, int to) throws IOException {
    BulkRequest.Builder bulk = new BulkRequest.Builder().index("freight");
    for (int number = from; number < to; number++) {
      Map<String, String> event = createEvent(number);
      bulk.operations(operation -> operation.create(create -> create.document(event)));
    }
    assertThat(leader.bulk(bulk.build()).items())
        .hasSize(to - from)
        .allMatch(item -> item.status() == 201);
  }

  private static Map<String, String> createEvent(int number) {
    return Map.of(
        "@timestamp",
        "2026-01-01T00:00:0" + number + "Z",
        "parity",
        number % 2 == 0 ? "even" : "odd");
  }

  private static OpenSearchTransport createTransport(String region) {
    return ApacheHttpClient5TransportBuilder.builder(
            HttpHost.create(URI.create(cluster.getClient(region).baseUrl())))
        .build();
  }
}
