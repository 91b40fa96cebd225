package dev.convoy.server.api.read;

import dev.convoy.model.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Builds typical searches from a stream's events, for a {@link SearchWarmUp} without samples. */
public final class DerivedSearches {
  /** Fetches the events. */
  public static final String EVENT_SEARCH =
      "{\"size\":2,\"sort\":\"_doc\",\"track_total_hits\":false}";

  private static final int MAX_FIELD_COUNT = 8;
  private static final int MAX_VALUE_LENGTH = 64;
  private static final String HISTOGRAM =
      ",\"aggs\":{\"minutes\":{\"date_histogram\":{\"field\":\"@timestamp\",\"fixed_interval\":\"1m\"}}}";

  private DerivedSearches() {}

  /** Returns bodies that search for the short top-level strings of the event {@code source}. */
  public static List<String> listBodies(JsonNode source) {
    List<String> bodies = new ArrayList<>();
    source.properties().stream()
        .filter(field -> !field.getKey().equals("@timestamp") && field.getValue().isString())
        .filter(field -> field.getValue().asString().length() <= MAX_VALUE_LENGTH)
        .limit(MAX_FIELD_COUNT)
        .map(field -> Json.MAPPER.writeValueAsString(Map.ofEntries(field)))
        .forEach(
            clause -> {
              bodies.add(
                  """
      {"query":{"bool":{"filter":[{"match":%s},{"range":{"@timestamp":{"gte":%s,"lte":%<s}}}]}},
       "sort":[{"@timestamp":"desc"}]%s}"""
                      .formatted(
                          clause, source.path("@timestamp"), bodies.isEmpty() ? HISTOGRAM : ""));
              bodies.add(
                  "{\"query\":{\"term\":%s},\"sort\":{\"@timestamp\":\"desc\"},\"size\":20}"
                      .formatted(clause));
            });
    return bodies;
  }
}
