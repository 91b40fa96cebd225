package dev.convoy.server.snapshot;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.NameExpression;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads the fields of a request's body. Each failure is a 400 that names the field. */
final class BodyFields {
  private BodyFields() {}

  /** The field is required if {@code defaultValue} is null. */
  static String readString(JsonNode body, String key, @Nullable String defaultValue) {
    if (body.hasNonNull(key)) {
      return checkString(key, body.path(key));
    }
    if (defaultValue == null) {
      throw ConvoyException.illegalArgument("[" + key + "] is required");
    }
    return defaultValue;
  }

  static boolean readBoolean(JsonNode body, String key, boolean defaultValue) {
    return body.hasNonNull(key)
        ? Boolean.parseBoolean(readScalar(body, key, "true|false", "true or false"))
        : defaultValue;
  }

  static int readCount(JsonNode body, String key) {
    return Integer.parseInt(readScalar(body, key, "[1-9]\\d{0,8}", "a positive integer"));
  }

  /** Returns {@code indices}, a string or an array, as a valid {@link NameExpression}. */
  static String readIndices(JsonNode body) {
    JsonNode indices = body.path("indices");
    String text =
        indices.isArray()
            ? indices
                .valueStream()
                .map(name -> checkString("indices", name))
                .collect(Collectors.joining(","))
            : readString(body, "indices", "");
    // As in Elasticsearch, -* selects nothing.
    String expression = text.isEmpty() ? "*" : text.startsWith("-") ? "*," + text : text;
    var _ = NameExpression.parse(expression);
    return expression;
  }

  private static String readScalar(JsonNode body, String key, String regex, String expected) {
    JsonNode value = body.path(key);
    String text = value.isString() ? value.asString() : value.toString();
    if (!text.matches(regex)) {
      throw ConvoyException.illegalArgument("[%s] must be %s".formatted(key, expected));
    }
    return text;
  }

  private static String checkString(String key, JsonNode value) {
    if (!value.isString()) {
      throw ConvoyException.illegalArgument(
          "[%s] must be a string but was %s".formatted(key, value.getNodeType()));
    }
    return value.asString();
  }
}
