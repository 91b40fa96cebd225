package dev.convoy.cli.bench.workload;

import dev.convoy.model.Json;
import java.util.List;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/** A document type with its mappings and its search mix. */
public interface Schema {
  /** Returns the schema called {@code name}: {@code freight} or {@code logs}. */
  static Schema forName(String name) {
    return switch (name) {
      case "freight" -> new FreightSchema();
      case "logs" -> new LogSchema();
      default ->
          throw new IllegalArgumentException("schema must be freight or logs, but is " + name);
    };
  }

  String getName();

  Event createEvent(long timestampMillis, SplittableRandom random);

  /** Returns the search mix, whose percentages add up to 100. */
  List<SearchType> getSearchTypes();

  /** Returns the keyword field of the {@code terms} aggregation. It has at most ten values. */
  String getCategoryField();

  /** Returns the numeric field of the {@code avg} aggregation. */
  String getMetricField();

  default JsonNode loadMappings() {
    return Json.MAPPER.readTree(Schema.class.getResourceAsStream(getName() + "-mappings.json"));
  }
}
