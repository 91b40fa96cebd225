package dev.convoy.cli.bench.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Streams over a search response without materializing its sources. */
public final class SearchAnswerParser {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

  private final byte[] body;
  private final JsonParser parser;
  private final LongStream.Builder timestamps = LongStream.builder();
  private final IntStream.Builder checksums = IntStream.builder();
  private final Map<String, Long> categoryCounts = new HashMap<>();
  private final List<SearchAnswer.Interval> intervals = new ArrayList<>();
  private long totalHits = -1;
  private boolean isTotalExact;
  private boolean isIncomplete;
  private long stalenessMillis = SearchAnswer.NO_FRESHNESS;

  private SearchAnswerParser(byte[] body, JsonParser parser) {
    this.body = body;
    this.parser = parser;
  }

  /**
   * Parses {@code body}.
   *
   * @throws IllegalStateException if the response declares itself partial
   */
  public static SearchAnswer parse(byte[] body) {
    try (JsonParser parser = MAPPER.createParser(body)) {
      return new SearchAnswerParser(body, parser).parseResponse();
    }
  }

  private SearchAnswer parseResponse() {
    parser.nextToken();
    while (advanceToMemberValue()) {
      switch (parser.currentName()) {
        case "hits" -> parseHitsObject();
        case "aggregations" -> parseAggregations(MAPPER.readTree(parser));
        case "_freshness" -> parseFreshness(MAPPER.readTree(parser));
        case "_shards" -> {
          JsonNode shards = MAPPER.readTree(parser);
          if (shards.path("failed").asInt(0) > 0) {
            throw new IllegalStateException("partial search response: " + shards);
          }
        }
        default -> parser.skipChildren();
      }
    }
    return new SearchAnswer(
        totalHits,
        isTotalExact,
        timestamps.build().toArray(),
        checksums.build().toArray(),
        Map.copyOf(categoryCounts),
        List.copyOf(intervals),
        stalenessMillis,
        isIncomplete);
  }

  private void parseFreshness(JsonNode freshness) {
    // A copy that does not know its staleness, or may lack a former leader's writes, promises
    // nothing.
    long reported = freshness.path("staleness_ms").longValue(-1);
    isIncomplete = freshness.path("incomplete").booleanValue(false);
    stalenessMillis =
        reported < 0 || isIncomplete
            ? SearchAnswer.UNBOUNDED_STALENESS
            : Math.min(reported, SearchAnswer.UNBOUNDED_STALENESS);
  }

  private void parseHitsObject() {
    while (advanceToMemberValue()) {
      switch (parser.currentName()) {
        case "total" -> {
          JsonNode total = MAPPER.readTree(parser);
          totalHits = total.path("value").asLong(-1);
          isTotalExact = total.path("relation").asString("").equals("eq");
        }
        case "hits" -> {
          while (parser.nextToken() == JsonToken.START_OBJECT) {
            parseHit();
          }
        }
        default -> parser.skipChildren();
      }
    }
  }

  private void parseHit() {
    long timestamp = 0;
    int checksum = 0;
    while (advanceToMemberValue()) {
      switch (parser.currentName()) {
        case "_source" -> {
          int start = (int) parser.currentTokenLocation().getByteOffset();
          int end = (int) parser.skipChildren().currentLocation().getByteOffset();
          checksum = SearchAnswer.computeChecksum(body, start, end - start);
        }
        case "sort" -> {
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            timestamp = parser.getLongValue();
          }
        }
        default -> parser.skipChildren();
      }
    }
    timestamps.add(timestamp);
    checksums.add(checksum);
  }

  private void parseAggregations(JsonNode aggregations) {
    for (JsonNode bucket : aggregations.path("categories").path("buckets")) {
      categoryCounts.merge(
          bucket.path("key").asString(""), bucket.path("doc_count").asLong(-1), Long::sum);
    }
    for (JsonNode bucket : aggregations.path("intervals").path("buckets")) {
      intervals.add(
          new SearchAnswer.Interval(
              bucket.path("key").asLong(-1),
              bucket.path("doc_count").asLong(-1),
              bucket.path("average").path("value").doubleValue(Double.NaN)));
    }
  }

  private boolean advanceToMemberValue() {
    return parser.nextName() != null && parser.nextToken() != null;
  }
}
