package dev.convoy.system.security;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.security.SecurityFiles;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.Route;
import dev.convoy.server.security.ApiKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Calls every registered route with missing, incorrect and insufficient credentials. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EndpointSecurityTest {
  private static final String RESTRICTED_INDEX = "payroll";
  private static final String RESTRICTED_VALUE = "confidential";

  private final Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
  private final ListAppender<ILoggingEvent> log = new ListAppender<>();
  private final List<ApiKey> keys = new ArrayList<>();
  private SecurityFiles files;
  private SecuredNode home;

  @BeforeAll
  void startNode(@TempDir Path directory) throws Exception {
    log.start();
    rootLogger.addAppender(log);
    files = SecurityFiles.openOrCreate(directory);
    keys.add(files.getAdminKey());
    home = SecuredNode.start(files, "home");
    for (int id = 1; id <= 2; id++) {
      home.admin()
          .put("/payroll/_doc/" + id + "?refresh", Map.of(RESTRICTED_VALUE, RESTRICTED_VALUE));
    }
    home.admin().put("/payroll/_alias/events-alias", null);
  }

  @AfterAll
  void stopNodeAndCheckLog() {
    home.node().close();
    rootLogger.detachAppender(log);
    assertThat(log.list).isNotEmpty();
    assertHasNoSecret(log.list.toString());
  }

  @Test
  void onlyTheExpectedRoutesNeedNoCredential() {
    assertThat(listRoutes(route -> route.privilege() == Privilege.PUBLIC))
        .extracting(Route::pattern)
        .allMatch(path -> path.equals("/_failover/writable") || path.startsWith("/_console"));
    assertThat(
            listRoutes(
                route ->
                    List.of(Privilege.PUBLIC, Privilege.AUTHENTICATED).contains(route.privilege())))
        .extracting(Route::method)
        .isSubsetOf("GET", "HEAD");
  }

  @Test
  void everyOtherRouteRefusesAMissingOrIncorrectCredential() {
    Predicate<Route> isProtected = route -> route.privilege() != Privilege.PUBLIC;
    String incorrect = "ApiKey " + ApiKey.generate(ApiKey.ADMIN_NAME).encode();
    assertStatus(home.admin().withAuthorization(null), isProtected, 401);
    assertStatus(home.admin().withAuthorization(incorrect), isProtected, 401);
  }

  @ParameterizedTest
  @CsvSource({
    "READ,write follow",
    "WRITE,read follow",
    "READ,create_doc",
    "READ_AND_WRITE,read create_doc follow",
    "READ_AND_WRITE,write follow",
    "FOLLOW,read write",
    "ADMIN,read write follow"
  })
  void everyRouteRefusesAKeyWithOnlyOtherPrivileges(Privilege required, String granted) {
    assertStatus(
        createKey("*", granted.split(" ", -1)), route -> route.privilege() == required, 403);
  }

  @Test
  void noRouteChangesOrRevealsAnIndexOutsideTheKeysPatterns() {
    RestClient client = createKey("events-*", "admin");
    assertStatus(
        client,
        route -> List.of(Privilege.ADMIN, Privilege.FOLLOW).contains(route.privilege()),
        403);
    // Requests with several items report the refusal per item, with status 200.
    assertThat(listRoutes(route -> route.pattern().contains("{target}")))
        .allSatisfy(
            route ->
                assertThat(callRoute(client, route))
                    .satisfiesAnyOf(
                        response -> assertThat(response.status()).isEqualTo(403),
                        response -> assertThat(response.body()).contains("security_exception")));
    assertThat(home.node().listRoutes())
        .allSatisfy(
            route -> assertThat(callRoute(client, route).body()).doesNotContain(RESTRICTED_VALUE));
    assertThat(listRoutes(route -> !route.pattern().contains("{target}")))
        .allSatisfy(
            route -> assertThat(callRoute(client, route).body()).doesNotContain(RESTRICTED_INDEX));
  }

  @Test
  void writeThroughAnAliasNeedsThePrivilegeOnBothNames() {
    for (String pattern : List.of("events-*", RESTRICTED_INDEX)) {
      assertThat(createKey(pattern, "write").send("POST", "/events-alias/_doc", "{}").status())
          .isEqualTo(403);
    }
  }

  @Test
  void shipperCanCheckTheHealthWithoutSeeingAnIndex() {
    assertThat(
            createKey("*", "create_doc").get("/_cluster/health?level=indices").required("indices"))
        .isEmpty();
  }

  @Test
  void namesAndContextsInARequestBodyAreCheckedToo() {
    RestClient client = createKey("events-*", "admin");
    JsonNode scroll = home.admin().get("/payroll/_search?scroll=5m&size=1");
    JsonNode pointInTime = home.admin().post("/payroll/_search/point_in_time?keep_alive=5m", null);
    Map<String, Object> bodies =
        Map.of(
            "/_bulk",
            "{\"delete\":{\"_index\":\"payroll\",\"_id\":\"1\"}}\n",
            "/events-alias/_search",
            "{}",
            "/_msearch",
            "{\"index\":\"payroll\"}\n{}\n",
            "/_mget",
            Map.of("docs", List.of(Map.of("_index", RESTRICTED_INDEX, "_id", "1"))),
            "/_search/scroll",
            Map.of("scroll_id", scroll.required("_scroll_id")),
            "/_search",
            Map.of("pit", Map.of("id", pointInTime.required("pit_id"))));
    assertThat(bodies)
        .allSatisfy(
            (path, body) ->
                assertThat(client.send("POST", path, body).body())
                    .contains("security_exception")
                    .doesNotContain(RESTRICTED_VALUE));
  }

  @Test
  void appendOnlyKeyAddsDocumentsButChangesNone() {
    RestClient shipper = createKey("scans", "create_doc");
    String bulk =
        """
        {"create":{"_id":"1"}}
        {"depot":"Bergen"}
        {"index":{}}
        {"depot":"Bergen"}
        {"index":{"_id":"1"}}
        {"depot":"Oslo"}
        {"update":{"_id":"1"}}
        {"doc":{"depot":"Oslo"}}
        {"delete":{"_id":"1"}}
        {"create":{"_index":"payroll"}}
        {}
        """;

    JsonNode response = shipper.post("/scans/_bulk?refresh", bulk);

    assertThat(response.findValuesAsString("status"))
        .containsExactly("201", "201", "403", "403", "403", "403");
    assertThat(shipper.send("DELETE", "/scans/_doc/1", null).status()).isEqualTo(403);
    assertThat(home.admin().get("/scans/_count?q=depot:Bergen").required("count").asInt())
        .isEqualTo(2);
  }

  @Test
  void onlyItsOwnerCanOpenTheDataDirectory() throws IOException {
    assertThat(Files.getPosixFilePermissions(home.config().dataDir()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void noResponseHoldsASecretOrItsHash() {
    createKey("*", "read");
    assertThat(listRoutes(route -> route.method().equals("GET")))
        .allSatisfy(route -> assertHasNoSecret(callRoute(home.admin(), route).body()));
  }

  @Test
  void keysAndRevocationsReachAFollowerAndSurviveItsPromotion() throws Exception {
    SecuredNode leader = SecuredNode.start(files, "north");
    SecuredNode follower = SecuredNode.start(files, "south");
    try (var _ = follower.node()) {
      RestClient shipper;
      try (var _ = leader.node()) {
        shipper = follower.admin().withAuthorization(createKeyHeader(leader, "events", "write"));
        RestClient reader =
            follower.admin().withAuthorization(createKeyHeader(leader, "events", "read"));
        leader.admin().post("/events/_doc", Map.of("depot", "Bergen"));
        follower.followEverything(leader);
        waitUntilAsserted(
            () -> assertThat(reader.get("/events/_count").path("count").asInt()).isEqualTo(1));

        leader.admin().delete("/_security/api_key/" + keys.getLast().name());
        waitUntilAsserted(
            () -> assertThat(reader.send("GET", "/events/_count", null).status()).isEqualTo(401));
      }
      follower.admin().post("/_failover/promote", null);
      assertThat(shipper.send("POST", "/events/_doc", Map.of("depot", "Oslo")).status())
          .isEqualTo(201);
    }
  }

  private RestClient createKey(String pattern, String... privileges) {
    return home.admin().withAuthorization(createKeyHeader(home, pattern, privileges));
  }

  private String createKeyHeader(SecuredNode node, String pattern, String... privileges) {
    String name = "key-" + keys.size();
    var grant = Map.of("names", List.of(pattern), "privileges", List.of(privileges));
    JsonNode created =
        node.admin().post("/_security/api_key", Map.of("name", name, "indices", List.of(grant)));
    keys.add(new ApiKey(name, created.required("api_key").asString()));
    return "ApiKey " + created.required("encoded").asString();
  }

  private List<Route> listRoutes(Predicate<Route> filter) {
    return home.node().listRoutes().stream().filter(filter).toList();
  }

  private void assertStatus(RestClient client, Predicate<Route> filter, int expectedStatus) {
    assertThat(listRoutes(filter))
        .isNotEmpty()
        .allSatisfy(
            route -> assertThat(callRoute(client, route).status()).isEqualTo(expectedStatus));
  }

  private void assertHasNoSecret(String text) {
    keys.forEach(
        key -> assertThat(text).doesNotContain(key.secret(), key.encode(), key.computeHash()));
  }

  /** Sends a well-formed request, so that validation cannot hide a missing privilege check. */
  private static RestClient.Response callRoute(RestClient client, Route route) {
    String path =
        route
            .pattern()
            .replace("{target}", RESTRICTED_INDEX)
            .replace("{metric}", "docs")
            .replaceAll("\\{\\w+}", "1");
    String operation = path.replaceAll(".*/([a-z_]+)(/1)?$", "$1");
    String query =
        switch (operation) {
          case "_pit", "point_in_time" -> route.method().equals("POST") ? "?keep_alive=1m" : "";
          case "_field_caps" -> "?fields=*";
          default -> "";
        };
    String body =
        switch (operation) {
          case "_bulk" -> "{\"index\":{}}\n{}\n";
          case "_msearch" -> "{}\n{}\n";
          case "_mget" -> "{\"ids\":[\"1\"]}";
          case "_delete_by_query" -> "{\"query\":{\"match_all\":{}}}";
          default ->
              route.privilege() == Privilege.WRITE && route.takesBody() ? "{\"doc\":{}}" : null;
        };
    return client.send(route.method(), path + query, body);
  }
}
