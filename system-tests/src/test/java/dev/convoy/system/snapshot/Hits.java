package dev.convoy.system.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Writes documents with unique tokens, and reads them back. */
final class Hits {
  private static final int MAX_HIT_COUNT = 10_000;

  private Hits() {}

  static void putStreamTemplate(RestClient client, String settingsJson) {
    client.put(
        "/_index_template/events",
        """
        {"index_patterns": ["events*"], "data_stream": {},
         "template": {"settings": %s, "mappings": {"properties": {"token": {"type": "keyword"}}}}}
        """
            .formatted(settingsJson));
  }

  /** Creates {@code count} documents, and returns the tokens of the acknowledged ones by id. */
  static Map<String, String> createDocuments(RestClient client, String target, int count) {
    List<String> tokens = Stream.generate(() -> UUID.randomUUID().toString()).limit(count).toList();
    String body =
        tokens.stream()
            .map("{\"create\":{}}\n{\"@timestamp\":1800000000000,\"token\":\"%s\"}\n"::formatted)
            .collect(Collectors.joining());
    JsonNode items =
        client.send("POST", "/" + target + "/_bulk?refresh=true", body).parseJson().path("items");
    Map<String, String> tokensById = new HashMap<>();
    for (int position = 0; position < items.size(); position++) {
      JsonNode result = items.get(position).required("create");
      if (result.required("status").asInt() == 201) {
        tokensById.put(result.required("_id").asString(), tokens.get(position));
      }
    }
    return tokensById;
  }

  /** Returns every hit with its index, id, versions and source, ordered by token. */
  static List<JsonNode> readHits(RestClient client, String target) {
    JsonNode response =
        client.post(
            "/" + target + "/_search?max_staleness=0",
            """
            {"size": %d, "sort": ["token"], "seq_no_primary_term": true, "version": true}
            """
                .formatted(MAX_HIT_COUNT));
    assertThat(response.requiredAt("/hits/hits").size()).isLessThan(MAX_HIT_COUNT);
    return response.requiredAt("/hits/hits").valueStream().toList();
  }

  /** Fails for a repeated id. */
  static Map<String, String> readTokensById(RestClient client, String target) {
    return readHits(client, target).stream()
        .collect(
            Collectors.toMap(
                hit -> hit.required("_id").asString(),
                hit -> hit.requiredAt("/_source/token").asString()));
  }

  static JsonNode restoreDeleted(RestClient client, String snapshot, String body) {
    return client.post(
        "/_snapshot/deleted/" + snapshot + "/_restore?wait_for_completion=true", body);
  }

  static String formatRename(String name) {
    return "{\"rename_pattern\": \".+\", \"rename_replacement\": \"%s\"}".formatted(name);
  }

  /** Registers the repository {@code backups} on home, in that region's own bucket. */
  static void putRepository(TestCluster cluster) throws IOException {
    Path config = cluster.getControl().getDirectory().resolve("home-0/node.yaml");
    String bucket =
        ConfigParser.parse(Files.readString(config), config.getParent()).objectStore().bucket();
    cluster
        .getClient("home")
        .put(
            "/_snapshot/backups",
            "{\"type\": \"s3\", \"settings\": {\"bucket\": \"%s\"}}".formatted(bucket));
  }

  static List<Path> listRepositoryObjects(TestCluster cluster) throws IOException {
    Path directory = cluster.getStoreDirectory("home");
    return listShardObjects(directory).stream()
        .filter(path -> directory.relativize(path).toString().contains("/snapshots/"))
        .toList();
  }

  /** Returns the chunks and manifests of the store in {@code directory}. */
  static List<Path> listShardObjects(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> file.getFileName().toString().matches("\\d+-[0-9a-f]{64}"))
          .toList();
    }
  }
}
