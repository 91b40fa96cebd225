package dev.convoy.protocol.controller.settings;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Strict reading of catalog documents. Every failure is a 400 that names the field. */
public final class JsonFields {
  private JsonFields() {}

  public static JsonNode parseObject(String json, String description, String... supportedFields) {
    try {
      return checkObject(Json.MAPPER.readTree(json), description, supportedFields);
    } catch (JacksonException malformed) {
      throw createParseError(
          "malformed %s: %s".formatted(description, Json.describeError(malformed)));
    }
  }

  /** Returns the object in field {@code name}, or a missing or null node. */
  public static JsonNode getObject(JsonNode parent, String name, String... supportedFields) {
    return checkObject(parent.path(name), name, supportedFields);
  }

  /** Returns the values of a field that holds an array or a single value. */
  public static List<String> getStrings(JsonNode parent, String name) {
    if (!parent.hasNonNull(name)) {
      return List.of();
    }
    JsonNode value = parent.path(name);
    return (value.isArray() ? value.valueStream() : Stream.of(value))
        .map(element -> formatScalar(name, element))
        .toList();
  }

  /** Fails unless field {@code name} is absent or holds one of {@code values}. */
  public static void checkOneOf(JsonNode parent, String name, String... values) {
    getStrings(parent, name).forEach(value -> Settings.requireOneOf(values).validate(name, value));
  }

  public static String formatScalar(String name, JsonNode value) {
    if (!value.isValueNode() || value.isNull()) {
      throw createParseError(
          "[%s] must hold a string, number or boolean but was %s"
              .formatted(name, value.getNodeType()));
    }
    return value.asString();
  }

  private static JsonNode checkObject(JsonNode node, String name, String... supportedFields) {
    if (!node.isObject() && !node.isMissingNode() && !node.isNull()) {
      throw createParseError("[%s] must be an object".formatted(name));
    }
    for (String field : node.propertyNames()) {
      if (!Arrays.asList(supportedFields).contains(field)) {
        throw createParseError("[%s] unknown or unsupported field [%s]".formatted(name, field));
      }
    }
    return node;
  }

  private static ConvoyException createParseError(String reason) {
    return new ConvoyException(ErrorCode.CONTENT_PARSE, reason);
  }
}
