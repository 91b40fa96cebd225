package dev.convoy.cli.bench.workload;

import dev.convoy.model.Json;
import java.util.List;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/** A document type with its mappings and its search mix. */
public interface Schema {
  /** Returns the schema called {@code name}: {@code freight}, {@code history} or {@code logs}. */
  static Schema forName(String name) {
    return switch (name) {
      case "freight" -> new FreightSchema();
      case "history" -> new HistorySchema();
      case "logs" -> new LogSchema();
      default ->
          throw new IllegalArgumentException(
              "schema must be freight, history or logs, but is " + name);
    };
  }

  String getName();

  Event createEvent(
      Workload workload, long eventNumber, long timestampMillis, SplittableRandom random);

  /** Returns the search mix, whose percentages add up to 100. */
  List<SearchType> getSearchTypes();

  /** Creates a search whose stream and key come from one of the first {@code eventCount} events. */
  default Search createSearch(
      Workload workload, SearchType type, long eventCount, SplittableRandom random) {
    return workload.createSearchForEvent(
        type, random.nextLong(Math.max(1, eventCount)), eventCount);
  }

  default SearchType getSearchType(String name) {
    List<String> names = getSearchTypes().stream().map(SearchType::name).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException(
          "search type must be one of " + names + ", but is " + name);
    }
    return getSearchTypes().get(names.indexOf(name));
  }

  /** Returns the keyword field of the {@code terms} aggregation. It has at most ten values. */
  String getCategoryField();

  /** Returns the numeric field of the {@code avg} aggregation. */
  String getMetricField();

  default JsonNode loadMappings() {
    return Json.MAPPER.readTree(Schema.class.getResourceAsStream(getName() + "-mappings.json"));
  }
}
