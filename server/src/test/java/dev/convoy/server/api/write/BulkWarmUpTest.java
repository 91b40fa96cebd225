package dev.convoy.server.api.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Json;
import dev.convoy.server.http.RestResponse;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class BulkWarmUpTest {
  /** A warm-up whose items fail would compile the wrong paths. */
  @Test
  void everyItemTakesThePathOfASuccessfulCreate() {
    RestResponse response = BulkWarmUp.runBulks();

    JsonNode body = Json.MAPPER.readTree(response.buffer(), 0, response.length());
    assertThat(body.findValuesAsString("status"))
        .hasSize(BulkWarmUp.ITEM_COUNT)
        .containsOnly("201");
  }
}
