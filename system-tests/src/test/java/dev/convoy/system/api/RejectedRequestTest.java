package dev.convoy.system.api;

import static dev.convoy.system.fixture.FreePorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.server.Node;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Shows, for every route that can change the catalog, that a rejected request changes nothing. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RejectedRequestTest {
  /** Each request is valid in part, or would be valid without one value. */
  private static final String REJECTED_REQUESTS =
      """
      PUT /new {"aliases": {"new-view": {}, "depots": {}}}
      PUT /new {"settings": {"index.lifecycle.name": "used"}}
      PUT /new?timeout=soon
      PUT /new?wait_for_active_shards=some
      DELETE /depots,.ds-trips-a-000001,.ds-trips-a-000002
      DELETE /depots,missing
      DELETE /depots,view
      DELETE /dep*
      DELETE /depots?purge=maybe
      DELETE /_snapshot/deleted/missing
      POST /_snapshot/deleted/missing/_restore
      DELETE /_restore/missing
      PUT|POST /_snapshot/backups {"type": "fs"}
      DELETE /_snapshot/missing
      POST /_snapshot/missing/_cleanup
      PUT|POST /_snapshot/missing/first
      PUT /_slm/policy/nightly {"schedule": "1d", "name": "nightly", "repository": "missing"}
      PUT|POST /_slm/policy/missing/_execute
      DELETE /_slm/policy/missing
      PUT /_data_stream/trips-new?timeout=soon
      PUT /_data_stream/unmatched
      DELETE /_data_stream/trips-a,missing
      DELETE /_data_stream/trips-*
      POST /trips-a/_rollover?timeout=soon
      POST /trips-a/_rollover {"conditions": {"max_age": "0s", "max_docs": "many"}}
      PUT|POST /depots,orders/_mapping {"properties": {"code": {"type": "keyword"}}}
      PUT|POST /depots,orders/_mappings {"properties": {"code": {"type": "keyword"}}}
      PUT /trips-a,depots/_settings {"max_result_window": 5, "lifecycle.name": "spare"}
      PUT /_settings {"max_result_window": 5, "lifecycle.name": "spare"}
      PUT /_cluster/settings {"persistent": {"cluster.max_shards": 500, "unknown": 1}}
      PUT /_cluster/settings?flat_settings=maybe {"persistent": {"cluster.max_shards": 500}}
      PUT|POST /depots/_alias/new-view,orders
      PUT|POST /depots,missing/_aliases/new-view
      DELETE /depots/_alias/view,%3Cview%3E
      DELETE /depots,east:orders/_aliases/view
      POST /_aliases {"actions": [{"remove": {"index": "depots", "alias": "view"}}, {"add": {"index": "depots", "alias": "orders"}}]}
      PUT|POST /_index_template/trips {"index_patterns": "trips-*"}
      PUT|POST /_index_template/spare?create=true {"index_patterns": "other-*"}
      DELETE /_index_template/*
      PUT|POST /_component_template/used {"template": {"mappings": {"properties": {"@timestamp": {"type": "long"}}}}}
      DELETE /_component_template/*
      PUT|POST /_ilm/policy/used {"policy": {"phases": {"delete": {"actions": {"delete": {}}}}}}
      DELETE /_ilm/policy/*
      PUT|POST /_ccr/auto_follow/new {"remote_cluster": "missing", "leader_index_patterns": ["*"]}
      DELETE /_ccr/auto_follow/missing
      POST /depots/_ccr/pause_follow
      POST /depots/_ccr/resume_follow
      POST /depots/_ccr/unfollow
      PUT|POST /_security/api_key {"name": "shipper", "indices": [{"names": ["*"], "privileges": ["read", "unknown"]}]}
      DELETE /_security/api_key/missing
      DELETE /_failover/group?unknown=1
      PUT /_failover/group {"clusters": ["convoy", "east", "west"]}
      """;

  /** These routes act on nodes, copies or the cluster's role, which are not part of the catalog. */
  private static final Pattern OTHER_ROUTE =
      Pattern.compile(
          "/_(nodes|tasks)/.*|/_failover/(?!group).*|/_cluster/controllers.*|.*/_(flush|refresh|forcemerge|repair)");

  private static final List<String> CATALOG_PATHS =
      List.of(
          "/_all",
          "/_data_stream?filter_path=*.name,*.indices",
          "/_alias",
          "/_index_template",
          "/_component_template",
          "/_ilm/policy",
          "/_ccr/auto_follow",
          "/_cluster/settings",
          "/_security/api_key",
          "/_nodes/node-0/_drain",
          "/_failover?filter_path=leader,epoch,group");

  private Node node;
  private RestClient client;

  @BeforeAll
  void startNode(@TempDir Path directory) throws IOException {
    String yaml =
        "{node_name: node-0, data_dir: data, http: {port: %d}, transport: {port: %d}}"
            .formatted(findFreePort(), findFreePort());
    NodeConfig config = ConfigParser.parse(yaml, directory);
    node = Node.start(config);
    client = new RestClient("http://" + config.http().advertisedAddress());
    TestCluster.waitUntilAsserted(() -> client.get("/_cluster/health"));
    for (String name : List.of("spare", "used")) {
      client.put(
          "/_ilm/policy/" + name,
          "{\"policy\":{\"phases\":{\"hot\":{\"actions\":{\"rollover\":{\"max_age\":\"1d\"}}}}}}");
      client.put(
          "/_component_template/" + name,
          Map.of("template", Map.of("settings", Map.of("lifecycle.name", name))));
    }
    client.put("/_index_template/spare", Map.of("index_patterns", "spare-*"));
    client.put(
        "/_index_template/trips",
        Map.of("index_patterns", "trips-*", "data_stream", Map.of(), "composed_of", "used"));
    client.put("/_data_stream/trips-a", null);
    client.post("/trips-a/_rollover", null);
    client.put("/depots", Map.of("aliases", Map.of("view", Map.of())));
    client.put("/orders/_doc/1", Map.of("code", 7));
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  @Test
  void everyCatalogRouteHasARejectedRequest() {
    var router = new Router();
    node.listRoutes()
        .forEach(
            route ->
                router.add(
                    route.method(),
                    route.pattern(),
                    route.privilege(),
                    route.parameters(),
                    route.handler()));
    List<String> coveredRoutes =
        listRequests()
            .map(request -> request.split(" ", 3))
            .map(
                parts ->
                    formatRoute(
                        router.findRoute(parts[0], parts[1].replaceFirst("\\?.*", "")).route()))
            .toList();

    assertThat(
            listChangeRoutes()
                .filter(route -> !OTHER_ROUTE.matcher(route.pattern()).matches())
                .map(RejectedRequestTest::formatRoute))
        .isNotEmpty()
        .isSubsetOf(coveredRoutes);
  }

  @ParameterizedTest
  @MethodSource("listRequests")
  void rejectedRequestChangesNothing(String request) {
    String[] parts = request.split(" ", 3);
    List<JsonNode> before = CATALOG_PATHS.stream().map(client::get).toList();

    RestClient.Response response =
        client.send(parts[0], parts[1], parts.length < 3 ? null : parts[2]);

    assertThat(response.status()).as("%s", response.body()).isIn(400, 404);
    assertThat(CATALOG_PATHS.stream().map(client::get)).isEqualTo(before);
  }

  private Stream<String> listRequests() {
    return REJECTED_REQUESTS
        .lines()
        .map(line -> line.split(" ", 2))
        .flatMap(parts -> Stream.of(parts[0].split("\\|")).map(method -> method + " " + parts[1]));
  }

  private Stream<Route> listChangeRoutes() {
    return node.listRoutes().stream()
        .filter(route -> !List.of("GET", "HEAD").contains(route.method()))
        .filter(route -> List.of(Privilege.ADMIN, Privilege.FOLLOW).contains(route.privilege()));
  }

  private static String formatRoute(Route route) {
    return route.method() + " " + route.pattern();
  }
}
