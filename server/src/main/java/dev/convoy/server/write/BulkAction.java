package dev.convoy.server.write;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.Quantities;
import dev.convoy.model.WriteItem;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/** The content of one action line, as far as it could be read. */
final class BulkAction {
  static final Map<String, WriteItem.Type> TYPES_BY_NAME =
      Map.of(
          "create", WriteItem.Type.CREATE,
          "index", WriteItem.Type.INDEX,
          "update", WriteItem.Type.UPDATE,
          "delete", WriteItem.Type.DELETE);

  /** Far above any valid line. The tree of a line takes tens of times its size. */
  private static final int MAX_LINE_BYTES = 16 << 10;

  /** Null if the line does not even start like an action. */
  WriteItem.@Nullable Type type;

  @Nullable String target;
  @Nullable String id;
  long ifSeqNo = WriteItem.UNCONDITIONAL;
  long ifPrimaryTerm = WriteItem.UNCONDITIONAL;

  /** Why the line is invalid, or null. */
  @Nullable String problem;

  /** Parses any action line. {@link PlainActionScanner} is faster on the usual ones. */
  static BulkAction parse(byte[] body, int start, int end) {
    var action = new BulkAction();
    if (end - start > MAX_LINE_BYTES) {
      action.problem = "it is longer than " + MAX_LINE_BYTES + " bytes";
    }
    try {
      action.type = readType(body, start, end);
      if (action.problem != null) {
        return action;
      }
      JsonNode line = Json.MAPPER.readTree(body, start, end - start);
      if (action.type == null || line.size() != 1 || !line.iterator().next().isObject()) {
        action.problem = "expected one of [create, delete, index, update] with an object as value";
      } else {
        line.iterator().next().forEachEntry(action::readParameter);
      }
    } catch (JacksonException malformed) {
      action.problem = Json.describeError(malformed);
    } catch (ConvoyException invalid) {
      action.problem = invalid.getReason();
    }
    return action;
  }

  private static WriteItem.@Nullable Type readType(byte[] body, int start, int end) {
    try (JsonParser parser = Json.MAPPER.createParser(body, start, end - start)) {
      String name = parser.nextToken() == JsonToken.START_OBJECT ? parser.nextName() : null;
      return name == null ? null : TYPES_BY_NAME.get(name);
    }
  }

  private void readParameter(String name, JsonNode value) {
    // Logstash spells an absent parameter as null.
    if (value.isNull()) {
      return;
    }
    if (value.isContainer()) {
      throw ConvoyException.illegalArgument("parameter [" + name + "] must be a simple value");
    }
    String text = value.asString();
    switch (name) {
      case "_index" -> target = text;
      case "_id" -> id = text;
      case "if_seq_no" -> ifSeqNo = parseCondition(name, text);
      case "if_primary_term" -> ifPrimaryTerm = parseCondition(name, text);
      default -> WriteOptions.checkNeutral(name, text);
    }
  }

  /** Parses {@code if_seq_no} or {@code if_primary_term}. */
  static long parseCondition(String name, @Nullable String text) {
    return text == null ? WriteItem.UNCONDITIONAL : Quantities.parseCount(name, text);
  }
}
