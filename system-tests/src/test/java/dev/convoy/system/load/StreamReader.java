package dev.convoy.system.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.history.Event;
import dev.convoy.system.history.History;
import dev.convoy.system.history.History.EventGroup;
import dev.convoy.system.history.History.Fingerprint;
import dev.convoy.system.history.History.Read;
import dev.convoy.system.history.History.StreamSample;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Reads through one node and records each successful response. */
record StreamReader(History history, EventWriter writer, String node, RestClient client) {
  private static final String FINGERPRINT_REQUEST =
      """
      {"size": 0, "aggs": {"indices": {"terms": {"field": "_index", "size": 1000},
        "aggs": {"id_kinds": {"terms": {"field": "has_client_id"},
          "aggs": {"tokens": {"sum": {"field": "token"}}}}}}}}
      """;
  private static final List<Duration> STALENESS_BOUNDS =
      List.of(Duration.ofMillis(300), Duration.ofSeconds(1), Duration.ofSeconds(3));

  /** Searches with no freshness condition, {@code max_staleness} or {@code min_checkpoint}. */
  void readStream(String stream, RandomGenerator random) {
    StringJoiner path = new StringJoiner("&", "/" + stream + "/_search?", "");
    if (random.nextBoolean()) {
      path.add("preference=_only_nodes:" + node);
    }
    Duration maxStaleness = null;
    List<Event> checkpointEvents = List.of();
    Optional<EventWriter.Checkpoint> checkpoint = writer.getLatestCheckpoint();
    int mode = random.nextInt(4);
    if (mode == 0 && checkpoint.isPresent()) {
      path.add("min_checkpoint=" + URLEncoder.encode(checkpoint.get().token(), UTF_8));
      checkpointEvents =
          checkpoint.get().events().stream()
              .filter(event -> event.stream().equals(stream))
              .toList();
    } else if (mode == 1) {
      maxStaleness = STALENESS_BOUNDS.get(random.nextInt(STALENESS_BOUNDS.size()));
      path.add("max_staleness=" + maxStaleness.toMillis() + "ms");
    }

    long sentNanos = System.nanoTime();
    JsonNode response = client.post(path.toString(), FINGERPRINT_REQUEST);
    history
        .reads()
        .add(
            new Read(
                node,
                stream,
                sentNanos,
                maxStaleness,
                parseStaleness(response),
                response.requiredAt("/_freshness/incomplete").asBoolean(),
                checkpointEvents,
                parseFingerprints(response)));
  }

  void sampleStreams() {
    fetchBackingIndices(client)
        .forEach(
            (stream, indices) ->
                history.streamSamples().add(new StreamSample(node, stream, indices)));
  }

  static Map<String, List<String>> fetchBackingIndices(RestClient client) {
    Map<String, List<String>> indicesByStream = new TreeMap<>();
    for (JsonNode stream :
        client.get("/_data_stream/" + RecordedLoad.STREAM_PATTERN).required("data_streams")) {
      indicesByStream.put(
          stream.required("name").asString(),
          stream.required("indices").findValuesAsString("index_name"));
    }
    return indicesByStream;
  }

  private static Duration parseStaleness(JsonNode response) {
    JsonNode freshness = response.required("_freshness");
    if (freshness.required("staleness_ms").isNull()) {
      return null;
    }
    // The server may round down to whole milliseconds.
    return Duration.ofMillis(freshness.required("staleness_ms").asLong()).plusMillis(1);
  }

  private static Map<EventGroup, Fingerprint> parseFingerprints(JsonNode response) {
    Map<EventGroup, Fingerprint> fingerprints = new HashMap<>();
    for (JsonNode index : response.requiredAt("/aggregations/indices/buckets")) {
      for (JsonNode bucket : index.requiredAt("/id_kinds/buckets")) {
        fingerprints.put(
            new EventGroup(index.required("key").asString(), bucket.required("key").asInt() == 1),
            new Fingerprint(
                bucket.required("doc_count").asInt(),
                (long) bucket.requiredAt("/tokens/value").asDouble()));
      }
    }
    return fingerprints;
  }
}
