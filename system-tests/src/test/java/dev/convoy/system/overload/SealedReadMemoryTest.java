package dev.convoy.system.overload;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SealedReadMemoryTest {
  private static final int SOURCE_BYTES = 900_000;

  @RegisterExtension final TestCluster cluster = new TestCluster(1, 1, "-Xmx256m");

  @Test
  void getsOfCompressibleDocumentsRetainNoSources() {
    String text = "-".repeat(SOURCE_BYTES);
    int documentCount = 300;
    getClient().put("/dumps", Map.of("mappings", Map.of("dynamic", false)));
    for (int id = 0; id < documentCount; id++) {
      writeDocument("/dumps/_doc/" + id, Map.of("data", text));
    }
    getClient().post("/dumps/_forcemerge", null);

    for (int id = 0; id < documentCount; id++) {
      assertThat(getClient().get("/dumps/_doc/" + id).at("/_source/data").asString())
          .hasSameSizeAs(text);
    }
  }

  /** Repeats a write that gets 429. */
  private void writeDocument(String path, Map<String, ?> source) {
    waitUntilAsserted(
        () -> assertThat(getClient().send("PUT", path, source).isSuccessful()).isTrue());
  }

  private RestClient getClient() {
    return cluster.getClient("home");
  }
}
