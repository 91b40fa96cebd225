package dev.convoy.system.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

class UpdateBulkTest {
  private static final int DOCUMENT_COUNT = 3000;
  private static final int DOCUMENTS_PER_BULK = 20;

  @RegisterExtension final TestCluster cluster = new TestCluster(1, 1, "-Xmx384m");

  @Test
  void smallUpdatesOfLargeDocumentsRunInOrderWithoutExhaustingTheHeap() {
    RestClient client = cluster.getClient("home");
    client.put(
        "/manifests",
        "{\"mappings\":{\"dynamic\":false,\"properties\":{\"step\":{\"type\":\"long\"}}}}");
    String source = "{\"manifest\":\"" + "pallet ".repeat(20_000) + "\"}";
    Set<String> loadStatuses = new HashSet<>();
    for (int first = 0; first < DOCUMENT_COUNT; first += DOCUMENTS_PER_BULK) {
      String bulk = formatBulk("index", first, DOCUMENTS_PER_BULK, source);
      // Loading can outrun the flushes of so small a heap, and then correctly gets 429.
      TestCluster.waitUntilAsserted(
          () -> {
            List<String> statuses =
                client
                    .send("POST", "/manifests/_bulk", bulk)
                    .parseJson()
                    .findValuesAsString("status");
            loadStatuses.addAll(statuses);
            assertThat(statuses).doesNotContain("429");
          });
    }
    assertThat(loadStatuses).isSubsetOf("200", "201", "429");
    client.post("/manifests/_flush", null);

    String updates =
        formatBulk("update", 0, DOCUMENT_COUNT, "{\"doc\":{\"step\":1}}")
            + formatBulk("update", 0, DOCUMENT_COUNT, "{\"doc\":{\"step\":2}}");
    JsonNode response = client.post("/manifests/_bulk?refresh", updates);

    assertThat(response.findValuesAsString("result"))
        .hasSize(2 * DOCUMENT_COUNT)
        .containsOnly("updated");
    assertThat(client.get("/manifests/_count?q=step:2").required("count").asInt())
        .isEqualTo(DOCUMENT_COUNT);
  }

  private static String formatBulk(String action, int firstId, int count, String source) {
    return IntStream.range(firstId, firstId + count)
        .mapToObj(id -> "{\"%s\":{\"_id\":\"%d\"}}\n%s\n".formatted(action, id, source))
        .collect(Collectors.joining());
  }
}
