package dev.convoy.system.api;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import co.elastic.clients.elasticsearch.ElasticsearchClient;
import co.elastic.clients.elasticsearch._types.Level;
import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.hc.core5.http.HttpHost;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch.cluster.health.ClusterHealthLevel;
import org.opensearch.client.opensearch.core.search.Pit;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** The generated Java clients, which throw if a response lacks a key that they require. */
class TypedClientTest {
  @RegisterExtension static final TestCluster cluster = new TestCluster(2, 1);

  private final RestClient home = cluster.getClient("home");
  private final RestClient east = cluster.getClient("east");
  private final SoftAssertions calls = new SoftAssertions();

  @AfterEach
  void checkCalls() {
    calls.assertAll();
  }

  @Test
  void elasticsearchClientCallsEveryEndpoint() throws IOException {
    String name = "elastic";
    String stream = name + "-stream";
    try (var client = ElasticsearchClient.of(builder -> builder.host(home.baseUrl()));
        var follower = ElasticsearchClient.of(builder -> builder.host(east.baseUrl()))) {
      var indices = client.indices();
      check(
          () ->
              client
                  .ilm()
                  .putLifecycle(
                      r ->
                          r.name(name)
                              .policy(
                                  p ->
                                      p.phases(
                                          s ->
                                              s.hot(
                                                      h ->
                                                          h.actions(
                                                              a -> a.rollover(o -> o.maxDocs(9L))))
                                                  .delete(
                                                      d ->
                                                          d.minAge(t -> t.time("30d"))
                                                              .actions(a -> a.delete(x -> x)))))));
      check(
          () ->
              client
                  .cluster()
                  .putComponentTemplate(
                      r ->
                          r.name(name)
                              .template(t -> t.settings(s -> s.lifecycle(l -> l.name(name))))));
      check(
          () ->
              indices.putIndexTemplate(
                  r -> r.name(name).indexPatterns(stream).composedOf(name).dataStream(d -> d)));
      check(() -> indices.createDataStream(r -> r.name(stream)));
      check(
          () ->
              indices.create(
                  r ->
                      r.index(name)
                          .aliases(name + "-alias", a -> a.isHidden(false))
                          .mappings(m -> m.source(s -> s))));
      check(
          () ->
              indices.putMapping(
                  r ->
                      r.index(name)
                          .source(s -> s)
                          .properties("location", p -> p.geoPoint(g -> g))));
      check(() -> indices.putAlias(r -> r.index(name).name(name + "-second")));
      check(
          () ->
              indices.updateAliases(
                  r ->
                      r.actions(
                          a ->
                              a.add(
                                  d -> d.index(stream).alias(name + "-second").isHidden(false)))));
      check(
          () ->
              indices.putSettings(
                  r -> r.index(name).settings(s -> s.refreshInterval(t -> t.time("2s")))));
      check(() -> client.create(r -> r.index(name).id("1").document(Map.of("location", "60,10"))));
      check(() -> indices.refresh(r -> r.index(name)));
      check(
          () ->
              client
                  .search(
                      r ->
                          r.index(name)
                              .sort(
                                  s ->
                                      s.geoDistance(
                                          g ->
                                              g.field("location")
                                                  .location(
                                                      l -> l.latlon(p -> p.lat(60).lon(10))))),
                      Object.class)
                  .hits()
                  .hits()
                  .getFirst());
      check(() -> client.mget(r -> r.index(name).ids("1", "2"), Object.class));
      check(
          () ->
              client.msearch(
                  r ->
                      r.searches(s -> s.header(h -> h.index(name)).body(b -> b))
                          .searches(s -> s.header(h -> h.index("absent")).body(b -> b)),
                  Object.class));
      check(() -> client.fieldCaps(r -> r.index(name).fields("*")));
      check(
          () -> {
            String id =
                client.openPointInTime(r -> r.index(name).keepAlive(t -> t.time("1m"))).id();
            client.search(r -> r.pit(p -> p.id(id)), Object.class);
            return client.closePointInTime(r -> r.id(id));
          });
      check(() -> indices.flush(r -> r.index(name)));
      check(() -> indices.forcemerge(r -> r.index(name)));
      check(() -> indices.getAlias());
      check(() -> indices.getMapping());
      check(() -> indices.getSettings());
      check(() -> indices.getDataStream());
      check(() -> indices.getIndexTemplate());
      check(() -> indices.resolveIndex(r -> r.name("*")).dataStreams().getFirst());
      check(() -> client.cluster().getComponentTemplate());
      check(() -> client.ilm().getLifecycle().lifecycles().get(name).policy());
      check(() -> client.ilm().explainLifecycle(r -> r.index(name + "*")));
      check(() -> client.cluster().health(r -> r.level(Level.Indices)));
      check(() -> client.cluster().getSettings());
      check(() -> client.cluster().allocationExplain(r -> r.index(name).shard(0).primary(true)));
      check(() -> client.nodes().stats());
      check(() -> client.tasks().list());
      check(() -> client.cat().indices());
      check(() -> client.cat().shards());
      check(() -> client.cat().nodes());
      check(() -> client.cat().allocation());
      check(() -> client.cat().health());
      check(() -> client.cat().recovery());

      waitUntilAsserted(() -> assertThat(ApiAssertions.countDocuments(east, name)).isOne());
      check(() -> follower.ccr().stats().followStats().indices().getFirst().shards().getFirst());
      check(() -> follower.ccr().followStats(r -> r.index(name)).indices().getFirst());
      check(() -> client.ccr().stats());
      check(
          () ->
              follower
                  .ccr()
                  .putAutoFollowPattern(
                      r -> r.name(name).remoteCluster("home").leaderIndexPatterns("absent-*")));
      check(() -> follower.ccr().getAutoFollowPattern().patterns().getFirst());
      check(() -> follower.ccr().deleteAutoFollowPattern(r -> r.name(name)));
      check(() -> follower.ccr().pauseFollow(r -> r.index(name)));
      check(() -> follower.ccr().resumeFollow(r -> r.index(name)));

      var snapshots = client.snapshot();
      check(
          () ->
              snapshots.createRepository(
                  r ->
                      r.name(name)
                          .repository(
                              p -> p.s3(s -> s.settings(t -> t.bucket("convoy").basePath(name))))));
      check(
          () ->
              snapshots.create(
                  r -> r.repository(name).snapshot("first").indices(name).waitForCompletion(true)));
      check(() -> snapshots.getRepository());
      check(() -> snapshots.get(r -> r.repository(name).snapshot("*")).snapshots().getFirst());
      check(() -> snapshots.get(r -> r.repository(name).snapshot("*").indexNames(false)));
      check(() -> snapshots.status(r -> r.repository(name).snapshot("first")));
      check(
          () ->
              snapshots.restore(
                  r ->
                      r.repository(name)
                          .snapshot("first")
                          .renamePattern("(.+)")
                          .renameReplacement("$1-restored")
                          .waitForCompletion(true)));
      check(() -> indices.delete(r -> r.index(name + "-restored")));
      check(() -> snapshots.get(r -> r.repository("deleted").snapshot("*")).snapshots().getFirst());
      check(() -> snapshots.delete(r -> r.repository(name).snapshot("first")));
      check(() -> snapshots.cleanupRepository(r -> r.name(name)));
      check(
          () ->
              client
                  .slm()
                  .putLifecycle(
                      r ->
                          r.policyId(name)
                              .name(name)
                              .repository(name)
                              .schedule("1000h")
                              .config(c -> c.indices(name))));
      check(() -> client.slm().executeLifecycle(r -> r.policyId(name)));
      check(() -> snapshots.status());
      check(() -> snapshots.get(r -> r.repository(name).snapshot("*")));
      waitUntilAsserted(
          () -> assertThat(home.get("/_slm/policy").path(name).has("last_success")).isTrue());
      check(() -> client.slm().getLifecycle());
      home.post(
          "/_security/api_key",
          Map.of(
              "name",
              name,
              "indices",
              List.of(Map.of("names", List.of(name), "privileges", List.of("read")))));
      check(() -> client.security().getApiKey().apiKeys().getFirst());
      check(() -> client.slm().deleteLifecycle(r -> r.policyId(name)));
      check(() -> client.deleteByQuery(r -> r.index(name).query(q -> q.matchAll(m -> m))));
      check(() -> indices.deleteDataStream(r -> r.name(stream)));
    }
  }

  @Test
  void openSearchClientCallsEveryEndpoint() throws IOException {
    String name = "open";
    String stream = name + "-stream";
    try (var transport =
        ApacheHttpClient5TransportBuilder.builder(HttpHost.create(URI.create(home.baseUrl())))
            .build()) {
      var client = new OpenSearchClient(transport);
      var indices = client.indices();
      check(
          () ->
              client
                  .cluster()
                  .putComponentTemplate(
                      r -> r.name(name).template(t -> t.settings(s -> s.numberOfShards(1)))));
      check(
          () ->
              indices.putIndexTemplate(
                  r ->
                      r.name(name)
                          .indexPatterns(stream)
                          .composedOf(name)
                          .dataStream(d -> d.timestampField(t -> t.name("@timestamp")))));
      check(() -> indices.createDataStream(r -> r.name(stream)));
      check(() -> indices.putMapping(r -> r.index(stream).source(s -> s)));
      check(
          () ->
              indices.create(r -> r.index(name).aliases(name + "-alias", a -> a.isHidden(false))));
      check(
          () ->
              indices.putMapping(
                  r -> r.index(name).properties("location", p -> p.geoPoint(g -> g))));
      check(() -> indices.putAlias(r -> r.index(name).name(name + "-second")));
      check(
          () ->
              indices.putSettings(
                  r -> r.index(name).settings(s -> s.refreshInterval(t -> t.time("2s")))));
      check(() -> client.create(r -> r.index(name).id("1").document(Map.of("location", "60,10"))));
      check(() -> indices.refresh(r -> r.index(name)));
      check(
          () ->
              client
                  .search(
                      r ->
                          r.index(name)
                              .sort(
                                  s ->
                                      s.geoDistance(
                                          g ->
                                              g.field("location")
                                                  .location(
                                                      l -> l.latlon(p -> p.lat(60).lon(10))))),
                      Object.class)
                  .hits()
                  .hits()
                  .getFirst());
      check(() -> client.mget(r -> r.index(name).ids("1", "2"), Object.class));
      check(
          () ->
              client.msearch(
                  r ->
                      r.searches(s -> s.header(h -> h.index(name)).body(b -> b))
                          .searches(s -> s.header(h -> h.index("absent")).body(b -> b)),
                  Object.class));
      check(() -> client.fieldCaps(r -> r.index(name).fields("*")));
      check(
          () -> {
            String id = client.createPit(r -> r.index(name).keepAlive(t -> t.time("1m"))).pitId();
            client.search(r -> r.pit(new Pit.Builder().id(id).build()), Object.class);
            return client.deletePit(r -> r.pitId(List.of(id)));
          });
      check(() -> indices.flush(r -> r.index(name)));
      check(() -> indices.forcemerge(r -> r.index(name)));
      check(() -> indices.getAlias());
      check(() -> indices.getMapping());
      check(() -> indices.getSettings());
      check(() -> indices.getDataStream());
      check(() -> indices.getIndexTemplate());
      check(() -> indices.resolveIndex(r -> r.name("*")).dataStreams().getFirst());
      check(() -> client.cluster().getComponentTemplate());
      check(() -> client.cluster().health(r -> r.level(ClusterHealthLevel.Indices)));
      check(() -> client.cluster().getSettings());
      check(() -> client.cluster().allocationExplain(r -> r.index(name).shard(0).primary(true)));
      check(() -> client.nodes().stats());
      check(() -> client.tasks().list());
      check(() -> client.cat().indices());
      check(() -> client.cat().shards());
      check(() -> client.cat().nodes());
      check(() -> client.cat().allocation());
      check(() -> client.cat().health());
      check(() -> client.cat().recovery());

      var snapshots = client.snapshot();
      home.put(
          "/_snapshot/" + name,
          Map.of("type", "s3", "settings", Map.of("bucket", "convoy", "base_path", name)));
      check(
          () ->
              snapshots.create(
                  r -> r.repository(name).snapshot("first").indices(name).waitForCompletion(true)));
      check(() -> snapshots.getRepository());
      check(() -> snapshots.get(r -> r.repository(name).snapshot("*")).snapshots().getFirst());
      check(() -> snapshots.status(r -> r.repository(name).snapshot("first")));
      check(
          () ->
              snapshots.restore(
                  r ->
                      r.repository(name)
                          .snapshot("first")
                          .renamePattern("(.+)")
                          .renameReplacement("$1-restored")
                          .waitForCompletion(true)));
      check(() -> indices.delete(r -> r.index(name + "-restored")));
      check(() -> snapshots.get(r -> r.repository("deleted").snapshot("*")).snapshots().getFirst());
      check(() -> snapshots.delete(r -> r.repository(name).snapshot("first")));
      check(() -> snapshots.cleanupRepository(r -> r.repository(name)));
      check(() -> snapshots.create(r -> r.repository(name).snapshot("second").indices(name)));
      check(() -> snapshots.status());
      check(() -> snapshots.get(r -> r.repository(name).snapshot("*")));
      check(() -> client.deleteByQuery(r -> r.index(name).query(q -> q.matchAll(m -> m))));
      check(() -> indices.deleteDataStream(r -> r.name(stream)));
    }
  }

  /** Records a call that throws, so that one run reports every failure. */
  private void check(Callable<?> call) {
    calls.assertThatCode(call::call).doesNotThrowAnyException();
  }
}
