package dev.convoy.server.api.read;

import static dev.convoy.server.api.read.ReadCluster.COORDINATOR;
import static dev.convoy.server.api.read.ReadCluster.DATA_NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.server.api.read.ReadCluster.Response;
import dev.convoy.server.http.RequestContext;
import dev.convoy.server.read.local.PointInTime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The pages of scrolls and points in time under mapping changes and repeated requests. */
final class PinnedPagingTest extends ReadClusterTestCase {
  private static final List<String> IDS = List.of("first", "d1", "d2", "d3", "d4");

  @BeforeEach
  void writeDocuments() throws IOException {
    cluster.activateLatestLevel();
    for (int value = 1; value < IDS.size(); value++) {
      cluster.indexDocument(1, IDS.get(value), value, DATA_NODES);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "true,long,_last", "true,double,_last", "true,double,_first", "true,keyword,_last",
    "false,long,_last", "false,double,_first", "false,keyword,_last", "false,text,_last"
  })
  void laterMappingChangesNoPage(boolean isScroll, String laterType, String missing)
      throws IOException {
    cluster.rollOver(2);
    cluster.indexDocument(2, "d5", 5, DATA_NODES);
    cluster.addField(1, "weight", "long");
    String sort = "'size':1,'sort':[{'weight':{'missing':'" + missing + "'}},'value']";
    String pit = isScroll ? "" : "'pit':{'id':'" + openPointInTime() + "'},";
    Response page =
        send(isScroll ? "POST /events/_search?scroll=1h" : "POST /_search", "{" + pit + sort + "}");
    List<String> ids = new ArrayList<>();
    while (!page.listHitIds().isEmpty() && ids.size() <= 2 * IDS.size()) {
      ids.addAll(page.listHitIds());
      if (ids.size() == 2) {
        cluster.addField(2, "weight", laterType);
      }
      String after = ",'search_after':" + page.body().at("/hits/hits/0/sort");
      page = isScroll ? readNextPage(page) : send("POST /_search", "{" + pit + sort + after + "}");
    }

    assertThat(ids).containsExactly("first", "d1", "d2", "d3", "d4", "d5");
  }

  @Test
  void repeatedScrollIdReturnsTheSamePage() {
    Response page = readNextPage(startScroll());
    for (String id : IDS.subList(2, IDS.size())) {
      assertThat(readNextPage(page).listHitIds()).containsExactly(id);
      page = readNextPage(page);
      assertThat(page.listHitIds()).containsExactly(id);
    }
    assertThat(readNextPage(page).listHitIds()).isEmpty();
    assertThat(readNextPage(page).listHitIds()).isEmpty();
  }

  @Test
  void repeatedFirstIdIsRefusedAndMovesNothing() {
    Response first = startScroll();
    Response second = readNextPage(first);

    assertThat(readNextPage(first).formatError()).isEqualTo("404 search_context_missing_exception");
    assertThat(readNextPage(second).listHitIds()).containsExactly("d2");
  }

  @Test
  void outdatedScrollIdIsRefusedAndMovesNothing() {
    Response first = startScroll();
    Response second = readNextPage(first);
    Response fourth = readNextPage(readNextPage(second));

    assertThat(readNextPage(first).status()).isEqualTo(400);
    assertThat(readNextPage(second).status()).isEqualTo(400);
    assertThat(readNextPage(fourth).listHitIds()).containsExactly("d4");
  }

  @Test
  void unconfirmedPositionAfterTheFirstIdIsNotRetryable() {
    Response first = startScroll();
    // The owner stops after it has given out the position, while the page is rendered.
    cluster.requestContext =
        ReadCluster.createStub(
            RequestContext.class,
            (method, _) -> {
              if (method.equals("reserveResponse")) {
                cluster.getTransport(COORDINATOR).close();
              }
              return false;
            });

    assertThat(readNextPage(first).formatError()).isEqualTo("404 search_context_missing_exception");
  }

  @Test
  void closingAPointInTimeReleasesThePinsOfOtherCopies() {
    var opened = PointInTime.parse(openPointInTime());
    var shardId = new ShardId(1, 0);
    assertThat(opened.nodesByShard()).containsExactly(Map.entry(shardId, "b"));
    // The id names another node than the pin's, as it does if a hedged request wins.
    var hedged = new PointInTime(opened.id(), Map.of(shardId, "a"));

    var _ = cluster.sendRequest("a", "DELETE /_pit", "{'id':'" + hedged + "'}");

    // Closing does not wait for the other copies.
    assertTimeoutPreemptively(
        Duration.ofMinutes(1),
        () -> {
          while (send("POST /_search", "{'pit':{'id':'" + opened + "'}}").status() != 404) {
            assertThat(Thread.interrupted()).isFalse();
          }
        });
  }

  @Test
  void pointInTimeWithoutShardsClaimsNoFreshness() {
    String id = send("POST /absent-*/_pit?keep_alive=1h", "").body().get("id").asString();

    Response page = send("POST /_search", "{'pit':{'id':'" + id + "'}}");
    assertThat(page.body().at("/_freshness/staleness_ms").asLong()).isEqualTo(9_223_372_036_855L);
  }

  /** The coordinator has no copy, so its pinning request is encoded. */
  @Test
  void pagesKeepTheIncompleteFlagOfTheCatalogThatListedTheirShards() {
    var unrelated = IndexInfo.newBuilder().setUuid(3).setName("unrelated").setIncomplete(true);
    var promoted = cluster.metadata.getState().cluster().toBuilder().setEpoch(2);
    cluster.metadata.applyDelta(
        MetadataDelta.newBuilder().setCluster(promoted).addIndices(unrelated));
    String earlierId = openPointInTime();
    cluster.updateIndex(3, index -> index.setIncomplete(false));

    assertThat(List.of(earlierId, openPointInTime()))
        .map(id -> send("POST /_search", "{'pit':{'id':'" + id + "'}}").body())
        .map(page -> page.requiredAt("/_freshness/incomplete").asBoolean())
        .containsExactly(true, false);
  }

  private Response startScroll() {
    return send("POST /events/_search?scroll=1h", "{'size':1,'sort':'value'}");
  }

  private Response readNextPage(Response page) {
    String id = page.body().get("_scroll_id").asString();
    return cluster.sendRequest("c", "POST /_search/scroll", "{'scroll_id':'" + id + "'}");
  }

  private String openPointInTime() {
    return send("POST /events/_pit?keep_alive=1h", "").body().get("id").asString();
  }

  private Response send(String requestLine, String body) {
    return cluster.sendRequest(COORDINATOR, requestLine, body);
  }
}
