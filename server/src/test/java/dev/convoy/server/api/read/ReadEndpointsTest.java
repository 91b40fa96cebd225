package dev.convoy.server.api.read;

import static dev.convoy.server.api.read.ReadCluster.DATA_NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.server.Mutations;
import dev.convoy.server.api.read.ReadCluster.Response;
import dev.convoy.server.http.RequestContext;
import dev.convoy.server.read.local.ExpiringContexts;
import dev.convoy.server.read.local.Pin;
import dev.convoy.server.read.local.PointInTime;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

final class ReadEndpointsTest extends ReadClusterTestCase {
  @Test
  void targetThatAFormerLeaderMayAlsoHaveCreatedIsIncomplete() throws IOException {
    var promoted = ClusterInfo.newBuilder().setEpoch(2).setName("east").setLeader("east");
    cluster.rollOver(2);
    for (long uuid : List.of(1L, 2L)) {
      cluster.updateIndex(uuid, index -> index.setOrigin(IndexOrigin.newBuilder().setEpoch(2)));
    }
    var oldIndex = IndexInfo.newBuilder().setUuid(3).setName("old").setIncomplete(true);
    oldIndex.getOriginBuilder().setEpoch(1);
    cluster.metadata.applyDelta(
        MetadataDelta.newBuilder().setCluster(promoted).addIndices(oldIndex));
    Function<String, ReadCluster.Response> search =
        path -> cluster.sendRequest("a", "GET /" + path + "max_staleness=1m", "");

    for (String path :
        List.of("unknown-*/_search?", "events/_search?", "index-2/_search?expand_wildcards=all&")) {
      assertThat(search.apply(path).formatError()).isEqualTo("503 stale_follower_exception");
      var response = search.apply(path + "allow_incomplete&");
      assertThat(response.body().at("/_freshness/incomplete").asBoolean())
          .as("%s", response)
          .isTrue();
    }

    for (String path : List.of("_field_caps?fields=*", "_doc/1", "_source/1")) {
      Response response = cluster.sendRequest("a", "GET /unknown/" + path, "");
      assertThat(response.body().at("/error/_freshness/incomplete").asBoolean(false))
          .as("%s: %s", path, response)
          .isTrue();
    }
    assertThat(
            cluster
                .sendRequest("a", "GET /events/_field_caps?fields=*", "")
                .body()
                .at("/_freshness/incomplete")
                .asBoolean(false))
        .isTrue();

    cluster.updateIndex(3, index -> index.setIncomplete(false));
    assertThat(search.apply("unknown-*/_search?").status()).isEqualTo(200);
    assertThat(search.apply("events/_search?").status()).isEqualTo(200);
  }

  @Test
  void pointInTimeIgnoresLaterWritesOnEveryCoordinator() throws IOException {
    String id =
        cluster.sendRequest("a", "POST /events/_pit?keep_alive=1h", "").body().get("id").asString();
    cluster.indexDocument(1, "first", 1, DATA_NODES);
    cluster.indexDocument(1, "second", 8, DATA_NODES);
    cluster.getCopy("a", 1).index.forceMerge(1);
    String search = "{'pit':{'id':'" + id + "'}}";
    Response response = cluster.sendRequest("c", "POST /_search", search);
    assertThat(response.listHitIds()).containsExactly("first");
    assertThat(response.body().at("/hits/hits/0/_source/value").asInt()).isZero();
    cluster.permittedNames = "other"::equals;
    assertThat(cluster.sendRequest("c", "POST /_search", search).status()).isEqualTo(403);
    cluster.permittedNames = ReadCluster.STREAM::equals;
    assertThat(cluster.sendRequest("b", "DELETE /_pit", "{'id':'" + id + "'}").status())
        .isEqualTo(200);
    assertThat(cluster.sendRequest("c", "POST /_search", search).formatError())
        .isEqualTo("404 search_context_missing_exception");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{'sort':'tag'}", "{'query':{'match':{'note':'a'}}}"})
  void scrollReturnsEachTiedDocumentOnce(String body) throws IOException {
    List<String> expected = new ArrayList<>(List.of("first"));
    cluster.rollOver(2);
    for (int i = 0; i < 20; i++) {
      cluster.indexDocument(1 + i % 2, "d" + i, i / 3, DATA_NODES);
      expected.add("d" + i);
    }
    cluster.getCopy("a", 1).index.flush();
    Response page = cluster.sendRequest("a", "POST /events/_search?scroll=1h&size=4", body);
    String next = "";
    List<String> ids = new ArrayList<>();
    for (int i = 0; !page.listHitIds().isEmpty(); i++) {
      ids.addAll(page.listHitIds());
      assertThat(page.body().at("/hits/total/value").asInt()).isEqualTo(expected.size());
      cluster.indexDocument(2, "late" + i, i, DATA_NODES);
      next = "/_search/scroll?scroll_id=" + page.body().get("_scroll_id").asString();
      page = cluster.sendRequest(DATA_NODES.get(i % 3), "GET " + next, "");
    }
    assertThat(ids).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(cluster.sendRequest("b", "DELETE " + next, "").body().get("num_freed").asInt())
        .isOne();
    assertThat(cluster.sendRequest("b", "GET " + next, "").status()).isEqualTo(404);
  }

  @Test
  void slicesOfAScrollDivideTheDocuments() throws IOException {
    cluster.rollOver(2);
    cluster.indexDocument(2, "second", 1, DATA_NODES);

    List<List<String>> slices = new ArrayList<>();
    for (int id = 0; id < 2; id++) {
      String body = "{'slice':{'id':%d,'max':2}}".formatted(id);
      slices.add(cluster.sendRequest("a", "POST /events/_search?scroll=1h", body).listHitIds());
    }

    assertThat(slices).containsExactlyInAnyOrder(List.of("first"), List.of("second"));
  }

  @Test
  void disconnectStopsTheSearchOnAnotherNode() throws IOException {
    cluster.metadata.applyDelta(
        MetadataDelta.newBuilder()
            .setCluster(
                cluster.metadata.getState().cluster().toBuilder()
                    .setFeatureLevel(FeatureLevel.LATEST.getNumber())));
    int generationCount = 300;
    var openedCount = new AtomicInteger();
    for (long uuid = 2; uuid <= generationCount; uuid++) {
      cluster.rollOver(uuid);
      ShardIndex engine = cluster.getCopy("b", uuid).index;
      cluster.getCopy("b", uuid).index =
          ReadCluster.createStub(
              ShardIndex.class,
              (method, _) -> {
                if (!method.equals("acquireSnapshot")) {
                  return false;
                }
                openedCount.incrementAndGet();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
                return ShardReadException.attributeFailure(
                    new ShardId(0, 0), engine::acquireSnapshot);
              });
    }
    cluster.requestContext =
        ReadCluster.createStub(RequestContext.class, (_, _) -> openedCount.get() > 0);

    Response response =
        cluster.sendRequest("a", "GET /events/_search?preference=_only_nodes:b&timeout=10m", "");

    assertThat(response.formatError()).isEqualTo("503 task_cancelled_exception");
    assertThat(openedCount).hasValueLessThan(generationCount / 2);
  }

  @Test
  void onlyAReaderOfItsIndicesClosesAContext() {
    String pitId =
        cluster.sendRequest("a", "POST /events/_pit?keep_alive=1h", "").body().get("id").asString();
    String scrollId =
        cluster
            .sendRequest("a", "POST /events/_search?scroll=1h", "")
            .body()
            .get("_scroll_id")
            .asString();
    var forged = new PointInTime(PointInTime.parse(pitId).id(), Map.of(new ShardId(99, 0), "a"));

    cluster.permittedNames = "other"::equals;
    assertThat(cluster.sendRequest("b", "DELETE /_pit", "{'id':'" + pitId + "'}").status())
        .isEqualTo(403);
    assertThat(cluster.sendRequest("b", "DELETE /_pit", "{'id':'" + forged + "'}").status())
        .isEqualTo(404);
    assertThat(cluster.sendRequest("b", "DELETE /_search/scroll/" + scrollId, "").status())
        .isEqualTo(403);

    cluster.permittedNames = ReadCluster.STREAM::equals;
    assertThat(
            cluster
                .sendRequest("c", "POST /_search", "{'pit':{'id':'" + pitId + "'}}")
                .listHitIds())
        .containsExactly("first");
    assertThat(cluster.sendRequest("c", "POST /_search/scroll/" + scrollId, "").listHitIds())
        .isEmpty();
  }

  @Test
  void deletedGenerationFailsAPointInTimeOnlyWithoutPartialResults() throws IOException {
    cluster.rollOver(2);
    cluster.indexDocument(2, "second", 8, DATA_NODES);
    String id =
        cluster.sendRequest("a", "POST /events/_pit?keep_alive=1h", "").body().get("id").asString();
    cluster.metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addRemovedIndices(1)
            .addRemovedShards(new ShardId(1, 0).toKey()));

    String search = "{'pit':{'id':'" + id + "'}}";
    assertThat(cluster.sendRequest("c", "POST /_search", search).formatError())
        .isEqualTo("404 index_not_found_exception");
    Response partial =
        cluster.sendRequest("c", "POST /_search?allow_partial_search_results", search);
    assertThat(partial.listHitIds()).containsExactly("second");
    assertThat(partial.body().at("/_shards/failed").asInt()).isOne();
  }

  @Test
  void scrollsAnIndexWhoseTimestampIsText() throws IOException {
    cluster.rollOver(2);
    cluster.updateIndex(
        2,
        index ->
            index.setMappingJson(index.getMappingJson().replace("date", "text")).clearStream());
    cluster.indexDocument(2, "second", 8, DATA_NODES);
    assertThat(cluster.sendRequest("a", "POST /index-2/_search?scroll=1m", "").listHitIds())
        .containsExactly("second");
  }

  @Test
  void indexFieldMatchesStreamName() {
    String body = "{'query':{'term':{'_index':'events'}}}";
    assertThat(cluster.sendRequest("a", "POST /_search", body).listHitIds())
        .containsExactly("first");
  }

  @Test
  void indexSettingRaisesResultWindow() {
    assertThat(searchStream("size=20000").status()).isEqualTo(400);
    cluster.updateIndex(1, index -> index.putSettings("index.max_result_window", "20000"));
    assertThat(searchStream("size=20000").listHitIds()).hasSize(1);
  }

  @Test
  void unusedContextExpires() {
    var disposed = new CompletableFuture<String>();
    var contexts = new ExpiringContexts<String>(disposed::complete);
    var pin = new Pin(UUID.randomUUID(), Duration.ofMillis(1));
    contexts.addIfAbsent(pin, () -> "snapshot");
    assertThat(disposed).succeedsWithin(Duration.ofMinutes(1)).isEqualTo("snapshot");
    assertThatThrownBy(() -> contexts.renew(pin)).hasMessageContaining("expired");
  }

  @Test
  void multiSearchAcceptsBlankLinesAndFailsItemsAlone() {
    String body = "\uFEFF{}\r\n{'size':1}\r\n\r\n{'index':'absent'}\n{}\n\n{'query':{'fuzzy':{}}}";
    JsonNode responses =
        cluster.sendRequest("a", "POST /events/_msearch", body).body().get("responses");
    assertThat(responses.valueStream().map(item -> item.get("status").asInt()))
        .containsExactly(200, 404, 400);
  }

  @Test
  void multiSearchKeepsThePositionsOfSearchesWithBlankHeaders() {
    String body = "{}\n{}\n\n{}\n\n{}\n";
    assertThat(cluster.sendRequest("a", "POST /events/_msearch", body).body().get("responses"))
        .hasSize(3);
  }

  @Test
  void sourceIncludesReplaceThePatternsOfTheSourceParameter() {
    assertThat(searchStream("_source=value&_source_includes=tag").body().findValue("_source"))
        .hasToString("{\"tag\":\"t\"}");
  }

  @Test
  void multiGetAnswersEachItem() {
    String body =
        "{'docs':[{'_id':'first','_source':'tag'},{'_id':'absent'},{'_id':'1','_index':'events'}]}";
    JsonNode documents = cluster.sendRequest("c", "POST /index-1/_mget", body).body().get("docs");
    assertThat(documents.at("/0/_source")).hasToString("{\"tag\":\"t\"}");
    assertThat(documents.at("/1/found")).hasToString("false");
    assertThat(documents.at("/2/error/reason").asString()).contains("data stream");
  }

  @Test
  void mutatedSearchesNeverCauseInternalError() {
    byte[] valid =
        ReadCluster.toJson(
                """
                {'query':{'bool':{'should':[{'range':{'@timestamp':{'lt':'now-15m/d','time_zone':'+01:00'}}},
                {'query_string':{'query':'note:(a* OR b)^2 AND value:[0 TO 9]'}},{'terms':{'value':[0,1e3]}}],
                'minimum_should_match':'2<-50%'}},'sort':[{'value':{'missing':12}}],'search_after':[-1.0],
                'aggs':{'h':{'date_histogram':{'field':'@timestamp','fixed_interval':'15m','offset':'-1m',
                'extended_bounds':{'max':9000000}},'aggs':{'t':{'terms':{'field':'tag','order':{'_key':'asc'}}},
                'p':{'percentiles':{'field':'value','percents':[5e1]}},'k':{'top_hits':{'_source':'t*'}}}}}}
                """)
            .getBytes(StandardCharsets.UTF_8);
    assertThat(cluster.startRequest("a", "POST /events/_search", valid).join().listHitIds())
        .hasSize(1);
    var random = new Random(1);
    for (int i = 0; i < 5_000; i++) {
      byte[] body = Mutations.mutateBytes(random, valid);
      Response response = cluster.startRequest("a", "POST /events/_search", body).join();
      assertThat(response.status())
          .as("%s for %s", response, new String(body, StandardCharsets.UTF_8))
          .isIn(200, 400);
    }
  }
}
