package dev.convoy.system.search;

import static dev.convoy.system.search.DocumentGenerator.DOC_VALUES_FIELDS;
import static dev.convoy.system.search.DocumentGenerator.NUMBER_FIELDS;
import static dev.convoy.system.search.RandomJson.createObject;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** Search bodies with sorting, paging, source filtering and aggregations. */
final class SearchGenerator {
  private final RandomJson random;
  private final DocumentGenerator documents;
  private final QueryGenerator queries;

  SearchGenerator(long seed) {
    random = new RandomJson(seed);
    documents = new DocumentGenerator(random);
    queries = new QueryGenerator(random, documents);
  }

  /** {@code allowsScores} is false where the two systems route documents to different shards. */
  ObjectNode generateSearch(boolean allowsScores) {
    boolean hasAggregations = random.nextBoolean(45);
    return createObject(
        "query", queries.generateQuery(hasAggregations ? 1 : 3),
        "size", hasAggregations ? random.nextInt(0, 1) : random.nextInt(0, 25),
        "from", random.sample(20, random.nextInt(0, 30)),
        "sort", generateSort(),
        "track_scores", allowsScores ? random.sample(60, true) : null,
        "track_total_hits", random.sample(30, random.choose(List.of(true, false, 50))),
        "collapse", random.sample(8, createObject("field", random.choose("status", "quantity"))),
        "_source", random.sample(40, generateSourceFilter()),
        "aggs", hasAggregations ? generateAggregations(2) : null);
  }

  private Object generateSourceFilter() {
    Supplier<String> pattern =
        () -> random.choose("status", "sensor", "sensor.id", "t*", "*.lat", "*s");
    return random.choose(
        List.of(
            false,
            pattern.get(),
            random.generateList(1, 3, pattern),
            createObject(
                "includes",
                random.generateList(0, 2, pattern),
                "excludes",
                random.generateList(0, 2, pattern))));
  }

  private List<Object> generateSort() {
    List<Object> keys = new ArrayList<>(random.generateList(0, 2, this::generateSortKey));
    keys.add(createObject("serial", generateOrder()));
    return keys;
  }

  private ObjectNode generateSortKey() {
    if (random.nextBoolean(25)) {
      return createObject("@timestamp", "desc");
    }
    ObjectNode options = createObject("order", generateOrder());
    if (random.nextBoolean(8)) {
      return createObject("_geo_distance", options.put("location", "10,20").put("unit", "km"));
    }
    String field = random.choose(DOC_VALUES_FIELDS);
    String mode = field.equals("codes") ? "avg" : random.choose("min", "max");
    options.setAll(
        createObject("missing", random.sample(30, "_first"), "mode", random.sample(30, mode)));
    return createObject(field, options);
  }

  private String generateOrder() {
    return random.choose("asc", "desc");
  }

  private ObjectNode generateAggregations(int maxDepth) {
    ObjectNode aggregations = createObject();
    for (int i = random.nextInt(1, 2); i > 0; i--) {
      aggregations.set(
          "a" + i,
          maxDepth > 0 && random.nextBoolean(60)
              ? generateBuckets(maxDepth - 1)
              : generateMetric());
    }
    return aggregations;
  }

  private ObjectNode generateFieldOptions(List<String> fields) {
    String field = random.choose(fields);
    // OpenSearch does not round the missing value of a float field; -2.25 needs no rounding.
    Object missing = field.equals("sensor.celsius") ? -2.25 : documents.generateValue(field);
    return createObject("field", field, "missing", random.sample(15, missing));
  }

  private ObjectNode generateMetric() {
    return switch (random.nextInt(0, 8)) {
      case 0 ->
          createObject(
              random.choose("value_count", "cardinality"), generateFieldOptions(DOC_VALUES_FIELDS));
      case 1 ->
          createObject(
              "top_hits",
              createObject("size", 2, "sort", generateSort(), "_source", generateSourceFilter()));
      case 2 ->
          createObject(
              random.choose("min", "max", "stats"),
              createObject("field", random.choose("@timestamp", "due")));
      case 4 ->
          createObject(random.choose("stats", "sum", "avg"), createObject("field", "unmapped"));
      // The estimate of OpenSearch is exact at the extremes only.
      case 3 ->
          createObject(
              "percentiles",
              generateFieldOptions(NUMBER_FIELDS)
                  .setAll(
                      createObject(
                          "percents", List.of(0, 100), "keyed", random.sample(30, false))));
      default ->
          createObject(
              random.choose("stats", "min", "max", "sum", "avg"),
              generateFieldOptions(NUMBER_FIELDS));
    };
  }

  private ObjectNode generateBuckets(int maxDepth) {
    ObjectNode children = random.nextBoolean(60) ? generateAggregations(maxDepth) : createObject();
    ObjectNode aggregation =
        switch (random.nextInt(0, 7)) {
          case 0 -> createObject("filter", queries.generateQuery(1));
          case 1 -> generateRanges();
          case 2 -> createObject("histogram", generateHistogram());
          case 3, 4 ->
              createObject(
                  "date_histogram", generateDateHistogram(maxDepth > 0 && children.isEmpty()));
          default -> createObject("terms", generateTerms(children));
        };
    return children.isEmpty() ? aggregation : aggregation.set("aggs", children);
  }

  /** Both systems are exact if {@code shard_size} covers every value. */
  private ObjectNode generateTerms(ObjectNode children) {
    String criterion = random.choose("_count", "_key", "metric");
    if (criterion.equals("metric")) {
      children.set(
          "metric", createObject(random.choose("max", "sum"), createObject("field", "quantity")));
    }
    return generateFieldOptions(DOC_VALUES_FIELDS)
        .setAll(
            createObject(
                "size", random.sample(60, random.nextInt(1, 12)),
                "shard_size", 5_000,
                "min_doc_count",
                    random.sample(25, children.isEmpty() ? random.choose(List.of(0, 3)) : 3),
                "order", random.sample(50, createObject(criterion, generateOrder()))));
  }

  private ObjectNode generateRanges() {
    boolean isDate = random.nextBoolean(30);
    // OpenSearch does not round the bounds on a float field as its range query does.
    String field = isDate ? "@timestamp" : random.choose("quantity", "codes", "price");
    Supplier<Object> bound =
        () -> isDate ? queries.generateDateMath() : documents.generateValue(field);
    List<ObjectNode> ranges =
        List.of(
            createObject("from", bound.get()),
            createObject("to", bound.get(), "key", random.sample(30, "low")),
            createObject("from", bound.get(), "to", bound.get()));
    return createObject(
        isDate ? "date_range" : "range",
        createObject("field", field, "ranges", ranges, "keyed", random.sample(20, true)));
  }

  private ObjectNode generateHistogram() {
    return generateFieldOptions(NUMBER_FIELDS)
        .setAll(
            createObject(
                "interval", random.choose(List.of(7.5, 20, 50)),
                "offset", random.sample(20, 2.5),
                "keyed", random.sample(15, true),
                "min_doc_count", random.sample(40, random.nextInt(0, 3)),
                "extended_bounds", random.sample(20, createObject("min", -60, "max", 120))));
  }

  private ObjectNode generateDateHistogram(boolean allowsManyBuckets) {
    boolean isShort = allowsManyBuckets && random.nextBoolean(50);
    ObjectNode interval =
        random.nextBoolean(60)
            ? createObject(
                "calendar_interval",
                isShort ? "1h" : random.choose("day", "1w", "month", "1q", "year"))
            : createObject(
                "fixed_interval",
                isShort ? random.choose("90m", "2h") : random.choose("36h", "1d", "5d"));
    return interval.setAll(
        createObject(
            "field", "@timestamp",
            "time_zone", queries.sampleTimeZone(),
            "offset", random.sample(15, random.choose("+6h", "-30m")),
            "format", random.sample(15, "yyyy-MM-dd HH:mm"),
            "min_doc_count", random.sample(50, 1),
            "order", random.sample(15, createObject(random.choose("_key", "_count"), "desc"))));
  }
}
