package dev.convoy.system.api;

import static dev.convoy.system.api.ApiAssertions.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/**
 * A template with the types and keys of ECS, on a follower, in a sealed generation and after a
 * failover.
 */
class ExportedTemplateTest {
  private static final String EVENT =
      """
      {"@timestamp": "2026-03-14T08:15:00Z", "message": "Door opened", "path": "/var/log/a.log", "dataset": "depot",
       "load": 0.12345, "half": 1.2345, "speed": "fast", "blob": "%s", "labels": {"a": 1, "a.b": "x\\"y"}, "stops": [{"city": "Oslo"}],
       "labels.dotted": "a value that is long enough to be stored as words, and has a \\"quote\\"", "labels.n": 7, "code": "AB-1",
       "seen": "2026-03-14T08:15:00.123456789Z"}
      """
          .formatted("QUFB".repeat(10_000));

  @RegisterExtension final TestCluster cluster = new TestCluster(2, 1);

  @Test
  void answersAlikeInEveryState() {
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    putTemplates(home);
    String token = "";
    for (int id = 0; id < 50; id++) {
      token = home.put("/logs/_create/" + id, EVENT).required("_checkpoint").asString();
    }
    checkAnswers(east, token, 50);

    home.post("/logs/_delete_by_query?q=_id:0", null);
    token = home.post("/logs/_doc", EVENT).required("_checkpoint").asString();
    home.post("/logs/_rollover", null);
    home.post("/logs/_forcemerge", null);
    checkAnswers(home, token, 50);

    east.post("/_failover/promote", null);
    east.post("/logs/_rollover", null);
    token = east.post("/logs/_doc", EVENT).required("_checkpoint").asString();
    checkAnswers(east, token, 51);
    checkAnswers(home, token, 51);

    assertError(east.send("GET", "/logs/_count?q=blob:1", null), 400, "blob");
    assertError(east.send("GET", "/logs/_count?q=_exists_:labels.a%5C*", null), 400, "flattened");
    for (String field : List.of("blob", "labels", "labels.a")) {
      assertError(east.send("GET", "/logs/_search?sort=" + field, null), 400, "no doc values");
    }
    assertError(
        east.send(
            "PUT",
            "/_ilm/policy/other",
            "{\"policy\":{\"phases\":{\"warm\":{\"actions\":{\"readonly\":{}}}}}}"),
        400,
        "[readonly]");
  }

  @Test
  void streamChangesFromMillisecondsToNanosecondsAndItemsNameTheirTemplates() {
    RestClient home = cluster.getClient("home");
    String template =
        """
        {"index_patterns": ["metrics"], "data_stream": {}, "template": {"lifecycle": {"data_retention": "7d"},
         "mappings": {"properties": {"@timestamp": {"type": "%s"}},
          "dynamic_templates": [{"gauge": {"match": "-", "mapping": {"type": "double"}}}]}}}
        """;
    home.put("/_index_template/metrics", template.formatted("date"));
    home.put("/metrics/_create/second", "{\"@timestamp\": \"2026-03-14T08:15:00.002Z\"}");
    home.put("/_index_template/metrics", template.formatted("date_nanos"));
    home.post("/metrics/_rollover", null);
    JsonNode bulk =
        cluster
            .getClient("east")
            .post(
                "/metrics/_bulk?refresh=true",
                """
                {"create": {"_id": "third", "dynamic_templates": {"values.load": "gauge", "absent": "gauge"}}}
                {"@timestamp": "2026-03-14T08:15:00.002000001Z", "values": {"load": 1, "count": 1}}
                {"create": {"_id": "first"}}
                {"@timestamp": "2026-03-14T08:15:00.001999999Z"}
                {"create": {"dynamic_templates": {"other": "counter"}}}
                {"@timestamp": "2026-03-14T08:15:00Z", "other": 1}
                """);

    assertThat(bulk.findValues("status").stream().map(JsonNode::asInt)).startsWith(201, 201, 400);
    JsonNode capabilities = home.get("/metrics/_field_caps?fields=values.*,absent").get("fields");
    assertThat(capabilities.get("values.load").propertyNames()).containsExactly("double");
    assertThat(capabilities.get("values.count").propertyNames()).containsExactly("long");
    assertThat(capabilities.has("absent")).isFalse();
    assertThat(home.get("/metrics/_search?sort=@timestamp:desc").findValuesAsString("_id"))
        .containsExactly("third", "second", "first");
    assertThat(
            home.post(
                    "/metrics/_search",
                    "{\"sort\": \"@timestamp\", \"search_after\": [1773476100001999999]}")
                .findValuesAsString("_id"))
        .containsExactly("second", "third");
  }

  private static void checkAnswers(RestClient client, String token, int expectedCount) {
    JsonNode response =
        client.post(
            "/logs/_search?min_checkpoint=" + token,
            """
        {"size": 1,
         "query": {"query_string": {"default_operator": "and",
           "query": "message:door path:*log* dataset:depot load:0.123 half:1.2344 NOT _exists_:speed labels.a:1 labels.a.b:x?y labels.dotted:*words* labels:7 reference:ab-1 kind:door seen:\\"2026-03-14T08:15:00.123456789Z\\""}},
         "sort": "seen",
         "aggs": {"load": {"max": {"field": "load"}}, "half": {"max": {"field": "half"}}}}
        """);
    assertThat(response.at("/hits/total/value").asInt()).isEqualTo(expectedCount);
    assertThat(response.at("/hits/hits/0/sort/0").asLong()).isEqualTo(1_773_476_100_123_456_789L);
    assertThat(response.at("/aggregations/load/value").asDouble()).isEqualTo(0.123);
    assertThat(response.at("/aggregations/half/value").asDouble()).isEqualTo(1.234375);
    assertThat(response.at("/hits/hits/0/_source/stops/0/city").asString()).isEqualTo("Oslo");
  }

  private static void putTemplates(RestClient client) {
    client.put(
        "/_ilm/policy/logs",
        """
        {"policy": {"deprecated": false, "phases": {
          "hot": {"actions": {"rollover": {"max_age": "1d"}, "forcemerge": {"max_num_segments": 1}}},
          "warm": {"min_age": "2d", "actions": {"set_priority": {"priority": 50}, "forcemerge": {"max_num_segments": 1}}},
          "cold": {"min_age": "7d", "actions": {}},
          "delete": {"min_age": "30d", "actions": {"delete": {}}}}}}
        """);
    client.put(
        "/_component_template/fields",
        """
        {"deprecated": false, "template": {"mappings": {"properties": {
          "message": {"type": "match_only_text"},
          "path": {"type": "wildcard", "fields": {"text": {"type": "match_only_text"}}},
          "tags": {"type": "keyword", "synthetic_source_keep": "none"},
          "dataset": {"type": "constant_keyword"},
          "load": {"type": "scaled_float", "scaling_factor": 1000},
          "half": {"type": "half_float"},
          "speed": {"type": "long"},
          "blob": {"type": "binary"},
          "labels": {"type": "flattened"},
          "code": {"type": "keyword", "normalizer": "folded"},
          "reference": {"type": "alias", "path": "code"},
          "kind": {"type": "constant_keyword", "value": "door"},
          "seen": {"type": "date_nanos"},
          "stops": {"type": "nested", "properties": {"city": {"type": "keyword"}}}}}}}
        """);
    client.put(
        "/_index_template/logs",
        """
        {"index_patterns": ["logs"], "allow_auto_create": true,
         "data_stream": {"hidden": false, "allow_custom_routing": false},
         "composed_of": ["fields", "logs@custom"], "ignore_missing_component_templates": ["logs@custom"],
         "template": {"settings": {"index": {
           "lifecycle.name": "logs", "mapping.ignore_malformed": true, "query.default_field": ["*"],
           "analysis.normalizer.folded": {"type": "custom", "filter": ["lowercase"]},
           "routing.allocation.include._tier_preference": "data_hot"}}}}
        """);
  }
}
