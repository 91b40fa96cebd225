package dev.convoy.server.search;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.shard.ShardService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Searches a restarted node's own indices before its HTTP port opens. Clients return to a node at
 * once, and their searches would queue behind class loading, the interpreter and the catch-up.
 */
public record SearchWarmUp(
    String nodeName, Router router, MetadataService metadata, ShardService shards) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SearchWarmUp.class);

  private static final int MIN_SEARCH_COUNT = 3_000;

  /** Blocks until the copies have caught up and enough searches have run, or one fails. */
  public void runSearches() {
    ClusterState state = metadata.getState();
    List<ShardId> shardIds = new ArrayList<>();
    long operationCount = 0;
    for (ShardPlacement placement : state.shards().values()) {
      if (placement.getVotersList().contains(nodeName)) {
        shardIds.add(ShardId.fromKey(placement.getKey()));
        operationCount += placement.getCommit().getEnd();
      }
    }
    // Old generations may not be in the page cache, and should stay out of it.
    List<IndexInfo> indices =
        shardIds.stream()
            .map(shardId -> state.indices().get(shardId.indexUuid()))
            .filter(index -> index != null && isCurrent(state, index))
            .toList();
    if (operationCount < SlowStart.MIN_OPERATION_COUNT || indices.isEmpty()) {
      return;
    }
    long startNanos = System.nanoTime();
    int searchCount = 0;
    try {
      for (int round = 0;
          System.nanoTime() - startNanos < SlowStart.MAX_DURATION.toNanos()
              && (searchCount < MIN_SEARCH_COUNT || !shardIds.stream().allMatch(this::isStarted));
          round++) {
        searchCount += searchIndex(indices.get(round % indices.size()));
      }
    } catch (RuntimeException failure) {
      LOGGER.info("a warm-up search failed: {}", failure.toString());
    }
    LOGGER.info(
        "ran {} warm-up searches in {} ms",
        searchCount,
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
  }

  private static boolean isCurrent(ClusterState state, IndexInfo index) {
    StreamInfo stream = state.streams().get(index.getStream());
    return stream == null || stream.getIndexUuidsList().getLast() == index.getUuid();
  }

  private boolean isStarted(ShardId shardId) {
    ShardService.LocalCopy copy = shards.findCopy(shardId);
    return copy != null && copy.getState() != ShardService.State.RECOVERING;
  }

  /** Finds one document, then others with each of its keywords. Returns the number of searches. */
  private int searchIndex(IndexInfo index) {
    Mapping mapping = Mapping.parse(index.getMappingJson());
    JsonNode source =
        sendSearch(index, Json.MAPPER.createObjectNode().put("size", 1)).at("/hits/hits/0/_source");
    int searchCount = 1;
    for (Map.Entry<String, JsonNode> property : source.properties()) {
      MappedField field = mapping.findField(property.getKey());
      if (field != null
          && field.type() == FieldType.KEYWORD
          && field.indexed()
          && property.getValue().isString()) {
        ObjectNode body = Json.MAPPER.createObjectNode();
        ArrayNode filters = body.putObject("query").putObject("bool").putArray("filter");
        filters.addObject().putObject("term").set(field.name(), property.getValue());
        if (!index.getStream().isEmpty()) {
          filters
              .addObject()
              .putObject("range")
              .putObject(Mapping.TIMESTAMP_FIELD)
              .put("gte", "now-1h");
          body.putObject("sort").put(Mapping.TIMESTAMP_FIELD, "desc");
        }
        sendSearch(index, body);
        searchCount++;
      }
    }
    return searchCount;
  }

  private JsonNode sendSearch(IndexInfo index, ObjectNode body) {
    Route route = router.findRoute("POST", "/_search").route();
    // A random preference also reaches other nodes, as the searches of the slow start will.
    String preference = Integer.toString(ThreadLocalRandom.current().nextInt());
    var request =
        new RestRequest(
            route,
            Map.of("target", index.getName(), "timeout", "3s", "preference", preference),
            Json.MAPPER.writeValueAsBytes(body),
            _ -> true,
            System.nanoTime());
    RestResponse response = route.handler().handle(request).join();
    return Json.MAPPER.readTree(response.buffer(), 0, response.length());
  }
}
