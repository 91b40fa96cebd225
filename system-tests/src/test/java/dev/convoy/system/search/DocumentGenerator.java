package dev.convoy.system.search;

import static dev.convoy.system.search.RandomJson.createObject;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Documents with every field type, missing values, arrays and many ties. */
record DocumentGenerator(RandomJson random) {
  static final String MAPPING =
      """
      {"properties": {
        "@timestamp": {"type": "date"}, "serial": {"type": "long"}, "status": {"type": "keyword"},
        "tags": {"type": "keyword"}, "quantity": {"type": "long"}, "codes": {"type": "integer"},
        "price": {"type": "double"}, "open": {"type": "boolean"}, "message": {"type": "text"},
        "due": {"type": "date", "format": "yyyy-MM-dd"}, "location": {"type": "geo_point"},
        "title": {"type": "text", "fields": {"raw": {"type": "keyword"}}},
        "sensor": {"properties": {"celsius": {"type": "float"}, "id": {"type": "keyword"}}}}}
      """;
  static final List<String> KEYWORD_FIELDS = List.of("status", "tags", "sensor.id", "title.raw");
  static final List<String> NUMBER_FIELDS = List.of("quantity", "codes", "price", "sensor.celsius");
  static final List<String> TEXT_FIELDS = List.of("message", "title");
  static final List<String> DOC_VALUES_FIELDS =
      Stream.of(KEYWORD_FIELDS, NUMBER_FIELDS, List.of("@timestamp", "due", "open"))
          .flatMap(List::stream)
          .toList();

  /** The following 20 days contain the end of summer time in Europe and in America. */
  private static final Instant START = Instant.parse("2026-10-20T00:00:00Z");

  String generateWord() {
    return random.choose(
        "pallet", "Pallet", "parcel", "dock", "door", "delayed", "seal", "the", "at", "Zürich",
        "7");
  }

  String generateText(int minWordCount, int maxWordCount) {
    return String.join(" ", random.generateList(minWordCount, maxWordCount, this::generateWord));
  }

  Object generateValue(String field) {
    return switch (field) {
      case "@timestamp" ->
          START.plus(Duration.ofMinutes(random.nextInt(0, 2_880) * 10L)).toString();
      case "due" -> LocalDate.of(2026, 1, 1).plusDays(random.nextInt(0, 60) * 7L).toString();
      case "status" -> random.choose("loaded", "Loaded", "delayed", "at_hub", "held*", "é", "");
      case "tags" -> "tag" + random.nextInt(0, 11);
      case "sensor.id" -> "S-" + random.nextInt(0, 150);
      case "quantity" -> random.nextInt(-20, 200);
      case "codes" -> random.nextInt(0, 30);
      case "price" -> random.nextInt(0, 400) / 4.0 + 0.1;
      case "sensor.celsius" -> random.nextInt(-150, 150) / 10.0;
      case "open" -> random.nextBoolean(30);
      case "message" -> generateText(1, 12);
      case "location" ->
          generatePoint(random.nextInt(-600, 600) / 10.0, random.nextInt(-1_800, 1_800) / 10.0);
      default -> generateText(1, 2);
    };
  }

  Object generatePoint(double latitude, double longitude) {
    return random.choose(
        List.of(
            createObject("lat", latitude, "lon", longitude),
            List.of(longitude, latitude),
            latitude + "," + longitude));
  }

  /** {@code serial} is unique, so that sorting on it makes the order of hits total. */
  ObjectNode generateDocument(int serial) {
    ObjectNode document = createObject("serial", serial, "@timestamp", generateValue("@timestamp"));
    for (String field :
        List.of("status", "quantity", "price", "open", "message", "due", "location", "title")) {
      document.setAll(createObject(field, random.sample(80, generateValue(field))));
    }
    for (String field : List.of("tags", "codes")) {
      document.setAll(createObject(field, random.generateList(0, 3, () -> generateValue(field))));
    }
    ObjectNode sensor =
        createObject(
            "celsius",
            generateValue("sensor.celsius"),
            "id",
            random.sample(90, generateValue("sensor.id")));
    return document.setAll(createObject("sensor", random.sample(70, sensor)));
  }

  /**
   * Returns a bulk body that creates, replaces and deletes documents with ids below {@code
   * idCount}.
   */
  String generateBulk(int operationCount, int idCount) {
    var body = new StringBuilder();
    for (int i = 0; i < operationCount; i++) {
      int serial = random.nextInt(0, idCount - 1);
      boolean isDelete = random.nextBoolean(10);
      body.append(createObject(isDelete ? "delete" : "index", createObject("_id", "d" + serial)));
      body.append(isDelete ? "\n" : "\n" + generateDocument(serial) + "\n");
    }
    return body.toString();
  }
}
