package dev.convoy.system.api;

import static dev.convoy.system.api.ApiAssertions.EVENT;
import static dev.convoy.system.api.ApiAssertions.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FollowedCatalogTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(2, 1);

  @Test
  void componentTemplatesAndAliasesWorkOnAFollowerAndAfterItsPromotion() {
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    home.put(
        "/_component_template/base",
        """
        {"template": {"aliases": {"all": {}}, "mappings": {"properties": {"depot": {"type": "keyword"}}}}}
        """);
    home.put(
        "/_index_template/events",
        """
        {"index_patterns": ["events-*"], "data_stream": {}, "composed_of": ["base"]}
        """);
    home.post("/events-a/_doc", EVENT);
    home.post("/events-a/_rollover", null);
    home.post("/events-a/_doc", EVENT);
    assertError(home.send("PUT", "/all/_doc/1", EVENT), 400, "op_type of create");
    waitForCount(east, 2);
    assertError(east.send("DELETE", "/events-a/_alias/all", null), 403, "home");

    east.post("/_failover/promote", null);
    east.post("/events-b/_doc", EVENT);
    assertThat(east.get("/events-b/_mapping").findPath("depot").path("type").asString())
        .isEqualTo("keyword");
    waitForCount(home, 3);
    east.delete("/_data_stream/events-a");
    assertThat(east.get("/_alias/all").propertyNames()).containsExactly("events-b");
    waitForCount(home, 1);
  }

  private static void waitForCount(RestClient client, int expectedCount) {
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(client.get("/all/_count").required("count").asInt())
                .isEqualTo(expectedCount));
  }
}
