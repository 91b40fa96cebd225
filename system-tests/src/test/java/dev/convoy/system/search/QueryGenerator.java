package dev.convoy.system.search;

import static dev.convoy.system.search.DocumentGenerator.DOC_VALUES_FIELDS;
import static dev.convoy.system.search.DocumentGenerator.TEXT_FIELDS;
import static dev.convoy.system.search.RandomJson.createObject;

import java.time.ZoneId;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** Queries of every supported type over the fields of {@link DocumentGenerator}. */
record QueryGenerator(RandomJson random, DocumentGenerator documents) {
  private static final List<String> TIME_ZONES =
      ZoneId.getAvailableZoneIds().stream().sorted().toList();

  ObjectNode generateQuery(int maxDepth) {
    if (maxDepth > 0 && random.nextBoolean(40)) {
      return generateCompound(maxDepth - 1);
    }
    ObjectNode leaf = generateLeaf();
    // OpenSearch scores a boolean term by its frequency; Convoy gives it a constant score.
    return leaf.toString().contains("open") ? createLeaf("constant_score", "filter", leaf) : leaf;
  }

  private ObjectNode generateLeaf() {
    String field = random.nextBoolean(4) ? "unmapped" : random.choose(DOC_VALUES_FIELDS);
    Object value = documents.generateValue(field);
    return switch (random.nextInt(0, 15)) {
      case 0 -> createObject("match_all", createObject("boost", sampleBoost()));
      case 1 -> createLeaf("term", field, createObject("value", value, "boost", sampleBoost()));
      case 2 -> createLeaf(random.choose("term", "match"), field, value);
      case 3 ->
          createLeaf(
              "terms", field, random.generateList(0, 20, () -> documents.generateValue(field)));
      case 4, 5 -> generateRange(field);
      case 6 -> generateDateRange();
      case 7 ->
          createLeaf("exists", "field", random.choose(field, "sensor", "message", "location"));
      case 8 ->
          createLeaf(
              "ids", "values", random.generateList(0, 9, () -> "d" + random.nextInt(0, 999)));
      case 9 -> generatePattern();
      case 10, 11, 12 -> generateTextQuery();
      case 13 -> generateGeoQuery();
      default -> generateQueryString();
    };
  }

  String sampleTimeZone() {
    return random.sample(
        60,
        random.choose(
            "Europe/Berlin", "America/New_York", "+05:30", "-08:00", random.choose(TIME_ZONES)));
  }

  String generateDateMath() {
    return documents.generateValue("@timestamp")
        + "||"
        + random.choose("", "+1d", "-3h", "-1w+90m", "-1M")
        + random.choose("", "/d", "/h", "/w", "/M");
  }

  private static ObjectNode createLeaf(String type, String field, Object body) {
    return createObject(type, createObject(field, body));
  }

  private Double sampleBoost() {
    return random.sample(20, random.nextInt(1, 8) / 2.0);
  }

  private ObjectNode generateCompound(int maxDepth) {
    if (random.nextBoolean(10)) {
      return createObject(
          "constant_score",
          createObject("filter", generateQuery(maxDepth), "boost", sampleBoost()));
    }
    ObjectNode bool = createObject("boost", sampleBoost());
    for (String occurrence : List.of("must", "filter", "should", "must_not")) {
      if (random.nextBoolean(35)) {
        int maxCount = occurrence.equals("should") ? 4 : 2;
        bool.setAll(
            createObject(
                occurrence, random.generateList(1, maxCount, () -> generateQuery(maxDepth))));
      }
    }
    if (bool.has("should")) {
      bool.setAll(createObject("minimum_should_match", sampleMinimumShouldMatch()));
    }
    return createObject("bool", bool);
  }

  private String sampleMinimumShouldMatch() {
    return random.sample(30, random.choose("1", "2", "-1", "50%", "-25%", "2<75%"));
  }

  private ObjectNode generateRange(String field) {
    return createLeaf("range", field, generateBounds(() -> documents.generateValue(field)));
  }

  private ObjectNode generateDateRange() {
    ObjectNode bounds =
        generateBounds(() -> random.choose(generateDateMath(), "2026-10-25", "2026-11-01T01"));
    return createLeaf(
        "range", "@timestamp", bounds.setAll(createObject("time_zone", sampleTimeZone())));
  }

  private ObjectNode generateBounds(Supplier<Object> bound) {
    Object lower = random.sample(70, bound.get());
    return createObject(
        random.choose("gt", "gte"),
        lower,
        random.choose("lt", "lte"),
        random.sample(lower == null ? 100 : 50, bound.get()));
  }

  private ObjectNode generatePattern() {
    String type = random.choose("prefix", "wildcard", "term");
    String value =
        type.equals("wildcard")
            ? random.choose("*ed", "l?aded", "tag1*", "S-*1", "held\\*", "*a*e*", "pa*")
            : random.choose("lo", "LOADED", "tag1", "S-1", "held*", "pa", "door");
    return createLeaf(
        type,
        random.choose("status", "tags", "sensor.id", "message"),
        createObject("value", value, "case_insensitive", random.sample(30, true)));
  }

  private ObjectNode generateTextQuery() {
    ObjectNode body = createObject("query", documents.generateText(1, 3), "boost", sampleBoost());
    boolean isPhrase = random.nextBoolean(30);
    body.setAll(
        isPhrase
            ? createObject("slop", random.sample(50, random.nextInt(0, 3)))
            : createObject(
                "operator",
                random.sample(30, "and"),
                "minimum_should_match",
                sampleMinimumShouldMatch()));
    if (random.nextBoolean(70)) {
      return createLeaf(isPhrase ? "match_phrase" : "match", random.choose(TEXT_FIELDS), body);
    }
    body.setAll(
        createObject(
            "type", isPhrase ? "phrase" : random.choose("best_fields", "most_fields"),
            "fields", random.sample(90, List.of("message", random.choose("title^2", "tit*"))),
            "tie_breaker", random.sample(30, 0.3)));
    return createObject("multi_match", body);
  }

  private ObjectNode generateGeoQuery() {
    double latitude = random.nextInt(-50, 20) + 0.05;
    double longitude = random.nextInt(-179, 179) + 0.05;
    if (random.nextBoolean(50)) {
      return createObject(
          "geo_distance",
          createObject(
              "distance", random.choose("800km", "2000mi", "3000000"),
              "location", documents.generatePoint(latitude, longitude)));
    }
    return createLeaf(
        "geo_bounding_box",
        "location",
        createObject(
            "top_left", documents.generatePoint(latitude + random.nextInt(1, 60), longitude),
            "bottom_right", documents.generatePoint(latitude, random.nextInt(-179, 179) + 0.25)));
  }

  private ObjectNode generateQueryString() {
    return createObject(
        "query_string",
        createObject(
            "query",
                String.join(
                    random.choose(" ", " AND ", " OR ", " AND NOT "),
                    random.generateList(1, 3, this::generateStringClause)),
            "default_field", random.sample(80, random.choose(TEXT_FIELDS)),
            "default_operator", random.sample(30, "AND")));
  }

  private String generateStringClause() {
    return random.choose(
        documents.generateWord(),
        "\"" + documents.generateText(2, 2) + "\"",
        "title:" + documents.generateWord(),
        "message:(" + documents.generateText(2, 3) + ")^2",
        "status:delayed",
        "(-tags:tag3)",
        "quantity:[10 TO 90}",
        "price:>=" + random.nextInt(0, 100),
        "@timestamp:[2026-10-25 TO *]",
        "message:Pa*",
        "sensor.id:S\\-1?",
        "_exists_:sensor",
        "due:*",
        "sensor:*",
        "open:true");
  }
}
