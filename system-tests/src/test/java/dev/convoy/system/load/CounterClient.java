package dev.convoy.system.load;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.history.History.Increment;
import dev.convoy.system.history.History.Outcome;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** A counter document in a plain index, which concurrent clients update by compare-and-set. */
record CounterClient(RestClient client) {
  private static final String DOCUMENT_PATH = "/counters/_doc/shared";

  void createCounter() {
    client.put(DOCUMENT_PATH, Map.of("value", 0));
  }

  long readValue() {
    return client.get(DOCUMENT_PATH).requiredAt("/_source/value").asLong();
  }

  Increment incrementCounter() {
    JsonNode document = client.get(DOCUMENT_PATH);
    long newValue = document.requiredAt("/_source/value").asLong() + 1;
    String path =
        "%s?if_seq_no=%s&if_primary_term=%s"
            .formatted(
                DOCUMENT_PATH, document.required("_seq_no"), document.required("_primary_term"));
    int status = EventWriter.sendOrTimeOut(client, "PUT", path, Map.of("value", newValue)).status();
    return new Increment(newValue, Outcome.fromStatus(status));
  }
}
