package dev.convoy.server.read.coordinator;

import dev.convoy.model.Json;
import dev.convoy.server.http.RestRequest;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps the text of the document ids and search patterns that a read spells as JSON numbers. A tree
 * holds a number's value, in which the ids 7.10 and 7.1 are the same.
 */
public final class NumericIds {
  private static final Set<String> TEXT_KEYS =
      Set.of("ids", "_id", "prefix", "wildcard", "query_string");

  /** Below these, {@code prefix} or {@code wildcard} is the name of a field. */
  private static final Set<String> FIELD_QUERIES =
      Set.of(
          "term",
          "terms",
          "match",
          "match_phrase",
          "range",
          "geo_distance",
          "geo_bounding_box",
          "_geo_distance",
          "prefix",
          "wildcard");

  private NumericIds() {}

  public static ObjectNode parseBody(RestRequest request) {
    return restoreText(request.parseBody(), request.body(), 0, request.body().length);
  }

  /** Replaces such numbers in {@code tree}, which was parsed from the given range, by strings. */
  public static ObjectNode restoreText(ObjectNode tree, byte[] json, int offset, int length) {
    if (!hasTextKey(tree)) {
      return tree;
    }
    try (JsonParser parser = Json.MAPPER.createParser(json, offset, length)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        boolean losesText =
            token == JsonToken.VALUE_NUMBER_FLOAT
                || (token == JsonToken.VALUE_NUMBER_INT && parser.getString().equals("-0"));
        if (losesText
            && (isId(parser.streamReadContext()) || isPattern(parser.streamReadContext()))) {
          replaceValue(tree, parser.streamReadContext(), parser.getString());
        }
      }
    }
    return tree;
  }

  private static boolean hasTextKey(JsonNode node) {
    if (node.isArray()) {
      for (int index = 0; index < node.size(); index++) {
        if (hasTextKey(node.get(index))) {
          return true;
        }
      }
    } else if (node instanceof ObjectNode object) {
      for (Map.Entry<String, JsonNode> entry : object.properties()) {
        if (TEXT_KEYS.contains(entry.getKey()) || hasTextKey(entry.getValue())) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isId(TokenStreamContext context) {
    TokenStreamContext object = context.inArray() ? context.getParent() : context;
    String outerName = object.getParent().currentName();
    return switch (String.valueOf(object.currentName())) {
      case "_id" -> true;
      case "ids" -> object.getParent().inRoot();
      case "values" -> "ids".equals(outerName);
      case "value", "query" -> "_id".equals(outerName);
      default -> false;
    };
  }

  private static boolean isPattern(TokenStreamContext context) {
    if (context.inArray()) {
      return false;
    }
    TokenStreamContext parent = context.getParent();
    return isPatternQuery(parent)
        || switch (String.valueOf(context.currentName())) {
          case "value", "prefix", "wildcard" ->
              !parent.inRoot() && isPatternQuery(parent.getParent());
          case "query" -> isQuery(parent, "query_string");
          default -> false;
        };
  }

  private static boolean isPatternQuery(TokenStreamContext context) {
    return isQuery(context, "prefix") || isQuery(context, "wildcard");
  }

  private static boolean isQuery(TokenStreamContext context, String type) {
    return type.equals(context.currentName())
        && !FIELD_QUERIES.contains(String.valueOf(context.getParent().currentName()));
  }

  private static void replaceValue(ObjectNode tree, TokenStreamContext context, String text) {
    JsonNode container = findContainer(tree, context);
    if (container instanceof ArrayNode array) {
      array.set(context.getCurrentIndex(), text);
    } else {
      ((ObjectNode) container).put(context.currentName(), text);
    }
  }

  private static JsonNode findContainer(ObjectNode tree, TokenStreamContext context) {
    TokenStreamContext parent = context.getParent();
    if (parent.inRoot()) {
      return tree;
    }
    JsonNode outer = findContainer(tree, parent);
    return parent.inArray()
        ? outer.path(parent.getCurrentIndex())
        : outer.path(parent.currentName());
  }
}
