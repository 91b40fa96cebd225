package dev.convoy.system.api;

import static dev.convoy.system.api.ApiAssertions.BULK_ITEM;
import static dev.convoy.system.api.ApiAssertions.EVENT;
import static dev.convoy.system.api.ApiAssertions.assertError;
import static dev.convoy.system.api.ApiAssertions.countDocuments;
import static dev.convoy.system.api.ApiAssertions.listItemStatuses;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The write, catalog and administration endpoints. */
class SingleNodeApiTest {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1, 1);
  private static RestClient client;

  @BeforeAll
  static void createCatalog() {
    client = cluster.getClient("home");
    ApiAssertions.putStreamTemplate(client, "events");
    client.put("/_data_stream/events", null);
    client.put("/plain", null);
  }

  @Test
  void storesTheValidItemsOfABulk() {
    String body =
        String.join(
            BULK_ITEM,
            "",
            "{\"create\":\n" + EVENT + "\n",
            "{\"create\":{}}\n{\"speed\":\n",
            BULK_ITEM.replace(":1}", ":\"fast\"}"),
            BULK_ITEM.replace("{}", "{\"_index\":\"UPPER\"}"),
            "");
    JsonNode response = client.post("/events-mixed/_bulk", body);
    assertThat(response.path("errors").asBoolean()).isTrue();
    assertThat(listItemStatuses(response))
        .containsExactly(201, 400, 201, 400, 201, 400, 201, 400, 201);
    assertThat(String.join("\n", response.findValuesAsString("reason")))
        .containsSubsequence("line [3]", "[speed]", "lowercase");
    assertThat(countDocuments(client, "events-mixed")).isEqualTo(5);
  }

  @Test
  void zeroTimeoutDoesNotFailAWriteToAHealthyShard() {
    client.post("/zero-timeout/_doc", EVENT);
    for (int attempt = 0; attempt < 100; attempt++) {
      assertThat(client.send("POST", "/zero-timeout/_doc?timeout=0s", EVENT).status())
          .isEqualTo(201);
    }
  }

  @Test
  void refusesInputThatWouldBeIgnored() {
    client.put("/kept/_doc/1", EVENT);
    String query = "{\"query\":{\"term\":{\"speed\":2}}}";
    assertError(client.send("DELETE", "/kept", query), 400, "takes no body");
    assertError(client.send("DELETE", "/kept/_doc/1", "{\"if_seq_no\":7}"), 400, "takes no body");
    assertError(
        client.send("POST", "/_failover/promote", "{\"force\":true}"), 400, "takes no body");
    assertError(
        client.send("POST", "/kept/_search?default_operator=AND", query), 400, "requires [q]");
    assertError(client.send("POST", "/kept/_search", query + query), 400, "railing");
    assertThat(
            client
                .post("/kept/_mget", "{\"docs\":[{\"_id\":\"2\"}],\"ids\":\"1\"}")
                .findValues("found"))
        .map(JsonNode::asBoolean)
        .containsExactly(false, true);
  }

  @Test
  void requireDataStreamCreatesNoPlainIndex() {
    String bulk =
        Stream.of(
                "'_index':'events-required','dynamic_templates':{}",
                "'_index':'plain'",
                "'_index':'untemplated'",
                "'_index':'lifted','require_data_stream':false")
            .map(parameters -> BULK_ITEM.replace("{}", "{" + parameters.replace('\'', '"') + "}"))
            .collect(Collectors.joining());
    assertThat(listItemStatuses(client.post("/_bulk?require_data_stream=true", bulk)))
        .containsExactly(201, 404, 404, 201);
    assertThat(client.send("HEAD", "/untemplated", null).status()).isEqualTo(404);
  }

  @Test
  void changesADocumentConditionally() {
    client.put("/orders", "{\"settings\":{\"number_of_shards\":5}}");
    JsonNode created = client.post("/orders/_doc", "\uFEFF{\"state\":\"new\"}");
    String id = created.path("_id").asString();
    String condition =
        "?if_seq_no="
            + created.path("_seq_no")
            + "&if_primary_term="
            + created.path("_primary_term");

    JsonNode updated =
        client.post("/orders/_update/" + id + condition, "{\"doc\":{\"paid\":true}}");
    JsonNode document =
        client.get(
            "/orders/_doc/" + id + "?min_checkpoint=" + updated.path("_checkpoint").asString());
    assertThat(document.path("_source")).hasToString("{\"state\":\"new\",\"paid\":true}");
    assertError(
        client.send("PUT", "/orders/_doc/" + id + condition, "{}"), 409, "version_conflict");
    assertError(client.send("PUT", "/orders/_create/" + id, "{}"), 409, "already exists");
    assertThat(client.delete("/orders/_doc/" + id + "?refresh").path("result").asString())
        .isEqualTo("deleted");
    assertThat(client.send("DELETE", "/orders/_doc/" + id, null).status()).isEqualTo(404);
    assertThat(countDocuments(client, "orders")).isZero();
  }

  @Test
  void rollsOverOnlyWhenAConditionIsMetAndStillRefusesADuplicateId() {
    client.put("/events-rolling/_create/1?refresh", EVENT);
    String path = "/events-rolling/_rollover";
    JsonNode early =
        client.post(
            path, "{\"conditions\":{\"max_docs\":2,\"max_age\":\"1d\",\"max_size\":\"1gb\"}}");
    JsonNode dryRun = client.post(path + "?dry_run", "{\"conditions\":{\"max_docs\":1}}");
    JsonNode due = client.post(path, "{\"conditions\":{\"max_docs\":1}}");

    assertThat(List.of(early, dryRun, due))
        .map(response -> response.path("rolled_over").asBoolean())
        .containsExactly(false, false, true);
    assertThat(dryRun.path("conditions")).hasToString("{\"[max_docs: 1]\":true}");
    assertThat(dryRun.path("new_index")).isEqualTo(due.path("new_index"));
    assertThat(client.get("/_data_stream/events-rolling").findValuesAsString("index_name"))
        .containsExactly(due.path("old_index").asString(), due.path("new_index").asString());
    assertError(client.send("PUT", "/events-rolling/_create/1", EVENT), 409, "already exists");
    assertThat(client.put("/events-rolling/_create/2", EVENT).path("_index"))
        .isEqualTo(due.path("new_index"));
    String updatePath = "/" + due.path("old_index").asString() + "/_update/";
    assertThat(client.post(updatePath + 1, "{\"doc\":{\"speed\":2}}").path("_version").asInt())
        .isEqualTo(2);
    assertError(
        client.send("POST", updatePath + 2, "{\"doc\":{},\"upsert\":" + EVENT + "}"),
        400,
        "backing index");
    client.delete("/_data_stream/events-rolling");
    assertThat(client.send("HEAD", "/events-rolling", null).status()).isEqualTo(404);
  }

  @Test
  void updatesAndReportsAnIndex() {
    client.put("/depots/_doc/1", "{\"docks\":4}");
    client.put("/depots/_mapping", "{\"properties\":{\"code\":{\"type\":\"keyword\"}}}");
    client.put("/depots/_settings", "{\"index\":{\"number_of_replicas\":1}}");
    assertThat(client.post("/depots/_flush", null).at("/_shards/successful").asInt()).isOne();
    client.put("/depots/_doc/2", "{\"docks\":5}");
    client.post("/depots/_forcemerge?max_num_segments=1", null);

    JsonNode index = client.get("/depots").path("depots");
    assertThat(index.path("mappings").findValuesAsString("type"))
        .containsExactly("keyword", "long");
    assertThat(index.at("/settings/index/number_of_replicas").asString()).isEqualTo("1");
    assertThat(client.get("/depots/_stats").at("/_all/primaries/segments/count").asInt()).isOne();
    assertThat(client.send("GET", "/_cat/indices/depots?v&h=index,health,docs.count", null).body())
        .isEqualTo("index  health docs.count\ndepots yellow 2\n");
    assertThat(client.get("/_cat/indices/depots?format=json").get(0).has("creation.date"))
        .isFalse();
    JsonNode dates = client.get("/_cat/indices/depots?format=json&h=creation.date*").get(0);
    assertThat(dates.required("creation.date").asLong())
        .isEqualTo(index.requiredAt("/settings/index/creation_date").asLong())
        .isEqualTo(Instant.parse(dates.required("creation.date.string").asString()).toEpochMilli());
    JsonNode allocation = client.get("/_cat/allocation?format=json&bytes=b");
    assertThat(allocation.findValuesAsString("node")).containsExactly("home-0", "UNASSIGNED");
    JsonNode usage = allocation.get(0);
    assertThat(usage.required("shards").asInt()).isPositive();
    assertThat(usage.required("disk.indices").asLong())
        .isPositive()
        .isLessThan(usage.required("disk.used").asLong());
    assertThat(usage.required("disk.used").asLong() + usage.required("disk.avail").asLong())
        .isEqualTo(usage.required("disk.total").asLong());
    assertThat(client.get("/_cat/allocation/home-*?format=json")).hasSize(1);
    assertThat(client.get("/_cat/allocation/other?format=json")).isEmpty();
    assertThat(
            client
                .send("GET", "/_cluster/health/depots?wait_for_status=green&timeout=50ms", null)
                .status())
        .isEqualTo(408);
    client.delete("/depots");
    assertThat(client.send("GET", "/_cluster/health/depots?timeout=50ms", null).status())
        .isEqualTo(408);
    assertError(client.send("GET", "/depots", null), 404, "index_not_found_exception");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PUT    | /plain                  |                                    | 400 | resource_already_exists
          PUT    | /new                    | {"aliases":{"a":{"filter":{}}}}    | 400 | [filter]
          PUT    | /new                    | {"settings":{"colour":1}}          | 400 | index.colour
          PUT    | /new                    | [1]                                | 400 | JSON object
          PUT    | /_index_template/t      | {"index_patterns":                 | 400 | malformed JSON
          GET    | /_index_template/none   |                                    | 404 | [none]
          DELETE | /pl*                    |                                    | 400 | Wildcard
          DELETE | /events                 |                                    | 400 | /_data_stream/events
          DELETE | /none/_doc/1            |                                    | 404 | index_not_found
          PUT    | /events/_doc/1          | {}                                 | 400 | op_type of create
          POST   | /events/_doc            | {}                                 | 400 | @timestamp
          POST   | /plain/_doc?pipeline=p  | {}                                 | 400 | [pipeline]
          POST   | /_bulk                  |                                    | 400 | body is required
          POST   | /plain/_rollover        |                                    | 400 | not a data stream
          POST   | /events/_rollover       | {"conditions":{"max_docs":"many"}} | 400 | [max_docs]
          PUT    | /_cluster/settings      | {"transient":{"a":1}}              | 400 | [transient]
          GET    | /_cat/shards?s=colour   |                                    | 400 | [colour]
          """)
  void namesTheCauseOfARefusal(
      String method, String path, String body, int status, String expected) {
    assertError(client.send(method, path, body), status, expected);
  }

  @Test
  void timesEachStageOfABulk() {
    client.post("/events-timed/_bulk", BULK_ITEM);
    client.post("/events-timed/_bulk", BULK_ITEM);
    String metrics = client.send("GET", "/metrics", null).body();
    for (String stage :
        "receive parse route primaries render primary_request queue validate loop commit respond fsync"
            .split(" ", -1)) {
      assertThat(metrics)
          .containsPattern("convoy_write_stage_seconds_count\\{.*stage=\"" + stage + "\"} [1-9]");
    }
  }

  @Test
  void exportsEveryMetricThatTheAlertRulesUse() throws IOException {
    String rules = Files.readString(Path.of("../docs/alerts.yml"));
    List<String> names =
        Pattern.compile("convoy_\\w+")
            .matcher(rules)
            .results()
            .map(MatchResult::group)
            .map(name -> "\n" + name + "{")
            .toList();
    assertThat(names).isNotEmpty();
    assertThat(client.send("GET", "/metrics", null).body()).contains(names);
  }
}
