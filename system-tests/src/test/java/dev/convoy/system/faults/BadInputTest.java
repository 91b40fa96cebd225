package dev.convoy.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.client.RestClient.Response;
import dev.convoy.system.fixture.ShardCopy;
import dev.convoy.system.fixture.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

class BadInputTest {
  private static final String VALID_ITEM = "{\"create\":{}}\n{\"weight\":1}\n";

  @RegisterExtension static final TestCluster cluster = new TestCluster(1, 3);
  private final RestClient client = cluster.getClient("home");

  @Test
  void malformedAndMistypedItemsFailAlone() {
    client.put("/parcels", "{\"mappings\":{\"properties\":{\"weight\":{\"type\":\"long\"}}}}");
    String body =
        VALID_ITEM
            + "{\"create\":{}}\n{\"weight\":\n"
            + VALID_ITEM
            + "{\"create\":{}}\n{\"weight\":\"heavy\"}\n"
            + VALID_ITEM;
    // Two of the nodes forward the items to the primary.
    for (String node : cluster.listNodes("home")) {
      JsonNode items = cluster.getClient(node).post("/parcels/_bulk", body).required("items");
      assertThat(items.findValuesAsString("status"))
          .containsExactly("201", "400", "201", "400", "201");
      assertThat(items.at("/1/create/error/reason").asString()).contains("parse");
      assertThat(items.at("/3/create/error/reason").asString()).contains("weight", "long");
    }
    assertThat(cluster.waitUntilConverged("parcels"))
        .extracting(ShardCopy::checkpoint)
        .containsExactly(8L, 8L, 8L);
    assertThat(client.get("/parcels/_count").required("count").asInt()).isEqualTo(9);
  }

  @Test
  void oversizedBodyIsRefusedAndTheNodeKeepsServing() {
    String body = VALID_ITEM.repeat((101 << 20) / VALID_ITEM.length());
    Response response = client.send("POST", "/oversized/_bulk", body);
    assertThat(response.status()).isEqualTo(413);
    assertThat(response.parseJson().at("/error/reason").asString())
        .contains("request body exceeds the limit");
    assertThat(client.send("GET", "/oversized/_count", null).status()).isEqualTo(404);
    assertThat(client.post("/oversized/_bulk", VALID_ITEM).required("errors").asBoolean())
        .isFalse();
  }
}
