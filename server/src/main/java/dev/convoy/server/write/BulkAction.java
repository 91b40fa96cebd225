package dev.convoy.server.write;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.Quantities;
import dev.convoy.model.WriteItem;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The content of one action line, as far as it could be read. */
final class BulkAction {
  static final Map<String, WriteItem.Type> TYPES_BY_NAME =
      Map.of(
          "create", WriteItem.Type.CREATE,
          "index", WriteItem.Type.INDEX,
          "update", WriteItem.Type.UPDATE,
          "delete", WriteItem.Type.DELETE);

  /** Far above any valid line. The parser keeps every key to detect duplicates. */
  private static final int MAX_LINE_BYTES = 16 << 10;

  /** Null if the line does not even start like an action. */
  WriteItem.@Nullable Type type;

  /** The line's only key if it is valid JSON and that key's value is an object, or else null. */
  @Nullable String name;

  @Nullable String target;
  @Nullable String id;
  long ifSeqNo = WriteItem.UNCONDITIONAL;
  long ifPrimaryTerm = WriteItem.UNCONDITIONAL;

  /** Why the line is invalid, or null. */
  @Nullable String problem;

  private boolean hasInvalidParameter;

  /** Parses any action line. {@link PlainActionScanner} is faster on the usual ones. */
  static BulkAction parse(byte[] body, int start, int end) {
    var action = new BulkAction();
    try (JsonParser parser = Json.MAPPER.createParser(body, start, end - start)) {
      String firstKey = parser.nextToken() == JsonToken.START_OBJECT ? parser.nextName() : null;
      action.type = firstKey == null ? null : TYPES_BY_NAME.get(firstKey);
      if (end - start > MAX_LINE_BYTES) {
        action.problem = "it is longer than " + MAX_LINE_BYTES + " bytes";
        return action;
      }
      if (firstKey != null && parser.nextToken() == JsonToken.START_OBJECT) {
        action.readParameters(parser);
        if (parser.nextToken() == JsonToken.END_OBJECT) {
          if (parser.nextToken() != null) {
            action.problem = "more content follows the action; end each line with a line feed";
            return action;
          }
          action.name = firstKey;
        }
      }
      if (!action.isWellFormed()) {
        action.problem = "expected one of [create, delete, index, update] with an object as value";
      }
    } catch (JacksonException malformed) {
      action.problem = Json.describeError(malformed);
    }
    return action;
  }

  /** Returns whether a line is no JSON value, or an action apart from its name. */
  static boolean mayBeMalformedAction(byte[] body, int start, int end) {
    try (JsonParser parser = Json.MAPPER.createParser(body, start, end - start)) {
      parser.nextToken();
      parser.skipChildren();
      BulkAction action = parse(body, start, end);
      return parser.nextToken() != null
          || (action.name != null && !action.name.equals("doc") && !action.hasInvalidParameter);
    } catch (JacksonException malformed) {
      return true;
    }
  }

  /** Returns whether the line has the shape of a known action. Its parameters may be invalid. */
  boolean isWellFormed() {
    return type != null && name != null;
  }

  private void readParameters(JsonParser parser) {
    for (String key = parser.nextName(); key != null; key = parser.nextName()) {
      parser.nextToken();
      try {
        readParameter(key, parser);
      } catch (ConvoyException invalid) {
        problem = Objects.requireNonNullElse(problem, invalid.getReason());
        hasInvalidParameter = true;
      }
      parser.skipChildren();
    }
  }

  private void readParameter(String key, JsonParser parser) {
    // Logstash spells an absent parameter as null.
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      return;
    }
    if (parser.currentToken().isStructStart()) {
      throw ConvoyException.illegalArgument("parameter [" + key + "] must be a simple value");
    }
    // The token's text keeps a number as written, so that the ids 7.1 and 7.10 differ.
    String text = parser.getString();
    switch (key) {
      case "_index" -> target = text;
      case "_id" -> id = text;
      case "if_seq_no" -> ifSeqNo = parseCondition(key, text);
      case "if_primary_term" -> ifPrimaryTerm = parseCondition(key, text);
      default -> WriteOptions.checkNeutral(key, text);
    }
  }

  /** Parses {@code if_seq_no} or {@code if_primary_term}. */
  static long parseCondition(String name, @Nullable String text) {
    return text == null ? WriteItem.UNCONDITIONAL : Quantities.parseCount(name, text);
  }
}
