package dev.convoy.system.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.cli.client.RestClient;
import dev.convoy.model.Json;
import dev.convoy.system.history.Event;
import dev.convoy.system.history.History;
import dev.convoy.system.history.History.EventGroup;
import dev.convoy.system.history.History.Fingerprint;
import dev.convoy.system.history.History.PagedRead;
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
import tools.jackson.databind.node.ObjectNode;

/** Reads through one node and records each successful response. */
record StreamReader(History history, EventWriter writer, String node, RestClient client) {
  private static final String FINGERPRINT_REQUEST =
      """
      {"size": 0, "aggs": {"indices": {"terms": {"field": "_index", "size": 1000},
        "aggs": {"id_kinds": {"terms": {"field": "has_client_id"},
          "aggs": {"tokens": {"sum": {"field": "token"}}}}}}}}
      """;

  /** Each matches every event, through another index structure. */
  private static final List<String> QUERIES =
      List.of(
          "{\"match_all\": {}}",
          "{\"match\": {\"message\": \"pallet\"}}",
          "{\"match_phrase\": {\"message\": \"of events\"}}",
          "{\"range\": {\"@timestamp\": {\"gte\": 0}}}",
          "{\"terms\": {\"has_client_id\": [true, false]}}");

  private static final int PAGE_SIZE = 1000;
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
    JsonNode response = client.post(path.toString(), createRequest(random));
    history.reads().add(parseRead(response, stream, sentNanos, maxStaleness, checkpointEvents));
  }

  /** Pages through a scroll or a point in time while writes, flushes and faults continue. */
  void readPages(String stream, RandomGenerator random) {
    ObjectNode request = createRequest(random).put("size", PAGE_SIZE).put("_source", "event");
    // In ascending order, later pages would show events that are newer than the snapshot.
    request.putObject("sort").put("@timestamp", random.nextBoolean() ? "asc" : "desc");
    boolean isScroll = random.nextBoolean();
    long sentNanos = System.nanoTime();
    if (!isScroll) {
      JsonNode opened = client.post("/" + stream + "/_pit?keep_alive=10s", null);
      request.putObject("pit").put("keep_alive", "10s").set("id", opened.required("id"));
    }
    JsonNode page =
        client.post(isScroll ? "/" + stream + "/_search?scroll=10s" : "/_search", request);
    Read firstPage = parseRead(page, stream, sentNanos, null, List.of());
    request.remove("aggs");
    Map<EventGroup, Fingerprint> hits = new HashMap<>();
    while (!page.requiredAt("/hits/hits").isEmpty()) {
      for (JsonNode hit : page.requiredAt("/hits/hits")) {
        long number = hit.requiredAt("/_source/event").asLong();
        hits.merge(
            new EventGroup(hit.required("_index").asString(), Event.hasClientId(number)),
            new Fingerprint(1, Event.computeToken(number)),
            Fingerprint::add);
        request.set("search_after", hit.required("sort"));
      }
      page =
          isScroll
              ? client.post(
                  "/_search/scroll",
                  Map.of("scroll", "10s", "scroll_id", page.required("_scroll_id")))
              : client.post("/_search", request);
    }
    history.pagedReads().add(new PagedRead(firstPage, hits));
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

  private static ObjectNode createRequest(RandomGenerator random) {
    ObjectNode request = (ObjectNode) Json.MAPPER.readTree(FINGERPRINT_REQUEST);
    return request.set("query", Json.MAPPER.readTree(QUERIES.get(random.nextInt(QUERIES.size()))));
  }

  private Read parseRead(
      JsonNode response,
      String stream,
      long sentNanos,
      Duration maxStaleness,
      List<Event> checkpointEvents) {
    return new Read(
        node,
        stream,
        sentNanos,
        maxStaleness,
        parseStaleness(response),
        response.requiredAt("/_freshness/incomplete").asBoolean(),
        checkpointEvents,
        parseFingerprints(response));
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
