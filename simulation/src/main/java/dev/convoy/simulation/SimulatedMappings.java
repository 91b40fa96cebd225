package dev.convoy.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.SourceObject;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.PutMapping;
import dev.convoy.protocol.controller.Controller;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Mappings of flat fields. A mapped field accepts one value: the name of its type. */
final class SimulatedMappings {
  private static final String FIELD_PREFIX = "typed";

  private SimulatedMappings() {}

  static Controller createController(String name, ClusterState state, RandomGenerator random) {
    return new Controller(
        name, state, (current, update, _, _) -> mergeJson(current, update), random);
  }

  /** Implements the controller's mapping merger. A field keeps its type. */
  static String mergeJson(String current, String update) {
    if (current.isEmpty() || update.isEmpty()) {
      return current + update;
    }
    SourceObject merged = SourceObject.parse(update.getBytes(UTF_8));
    SourceObject existing = SourceObject.parse(current.getBytes(UTF_8));
    merged.mergeFrom(SourceObject.parse(existing.toBytes()));
    return existing.mergeFrom(merged) ? new String(existing.toBytes(), UTF_8) : current;
  }

  static Map<String, String> parseTypes(IndexInfo index) {
    var types = new TreeMap<String, String>();
    for (var field : Json.MAPPER.readTree(index.getMappingJson()).path("properties").properties()) {
      if (field.getKey().startsWith(FIELD_PREFIX)) {
        types.put(field.getKey(), field.getValue().path("type").asString());
      }
    }
    return types;
  }

  /** Two leaders that have not heard of each other's change give the next field different types. */
  static Command createNextField(IndexInfo index, String type) {
    var update =
        PutMapping.newBuilder()
            .addIndexUuids(index.getUuid())
            .setDynamic(true)
            .setMappingJson(
                "{\"properties\":{\"%s%d\":{\"type\":\"%s\"}}}"
                    .formatted(FIELD_PREFIX, parseTypes(index).size(), type));
    return Command.newBuilder().setPutMapping(update).build();
  }

  /** Maps the fields of {@code record} that {@code types} lacks, as the real parser does. */
  static void addDynamicFields(DocumentRecord record, Map<String, String> types) {
    Json.MAPPER
        .readTree(record.source().toByteArray())
        .propertyStream()
        .filter(field -> field.getKey().startsWith(FIELD_PREFIX))
        .forEach(field -> types.putIfAbsent(field.getKey(), field.getValue().asString()));
  }

  static boolean isValid(DocumentRecord record, Map<String, String> types) {
    return Json.MAPPER
        .readTree(record.source().toByteArray())
        .propertyStream()
        .filter(field -> types.containsKey(field.getKey()))
        .allMatch(field -> field.getValue().asString().equals(types.get(field.getKey())));
  }
}
