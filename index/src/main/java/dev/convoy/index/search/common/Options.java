package dev.convoy.index.search.common;

import dev.convoy.index.mapping.DateFormat;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A JSON object of a request. An unknown key or a wrong type throws a 400 that names it. Numbers
 * and booleans may be quoted, and a null counts as absent.
 */
public final class Options {
  private static final int MAX_NUMBER_DIGITS = 400;

  private final String name;
  private final JsonNode node;

  private Options(String name, JsonNode node) {
    this.name = name;
    this.node = node;
  }

  /** Wraps {@code node}, which errors cite as {@code name}. */
  public static Options parse(String name, JsonNode node, String... supportedKeys) {
    List<String> supported = Arrays.asList(supportedKeys);
    for (String key : requireObject(name, node).propertyNames()) {
      if (!supported.contains(key)) {
        throw createError("[%s] does not support [%s]".formatted(name, key));
      }
    }
    return new Options(name, node);
  }

  /**
   * Returns {@code node} without the options that only spell out what Convoy does anyway, as Java
   * clients do. Any other value of such an option stays, so that {@link #parse} refuses it.
   *
   * @param defaults the JSON text of each option's default
   */
  public static JsonNode removeDefaults(JsonNode node, Map<String, String> defaults) {
    boolean hasDefault = false;
    for (String key : defaults.keySet()) {
      hasDefault |= node.has(key);
    }
    if (!hasDefault || !(node instanceof ObjectNode object)) {
      return node;
    }
    ObjectNode copy = object.objectNode().setAll(object);
    defaults.forEach(
        (key, json) -> {
          if (node.path(key).toString().equals(json)) {
            copy.remove(key);
          }
        });
    return copy;
  }

  /** Wraps {@code node} without checking its keys. */
  public static Options wrap(String name, JsonNode node) {
    return new Options(name, requireObject(name, node));
  }

  /** Returns the only property of {@code node} whose key is not among {@code otherKeys}. */
  public static Map.Entry<String, JsonNode> getSingleEntry(
      String name, JsonNode node, String... otherKeys) {
    Map.Entry<String, JsonNode> single = null;
    for (Map.Entry<String, JsonNode> entry : requireObject(name, node).properties()) {
      if (Arrays.asList(otherKeys).contains(entry.getKey())) {
        continue;
      }
      if (single != null) {
        throw createError(
            "[%s] does not support [%s] together with [%s]"
                .formatted(name, entry.getKey(), single.getKey()));
      }
      single = entry;
    }
    if (single == null) {
      throw createError("[" + name + "] must not be empty");
    }
    return single;
  }

  public static JsonNode requireObject(String name, JsonNode node) {
    if (!node.isObject()) {
      throw createError("[" + name + "] must be an object");
    }
    return node;
  }

  /** Returns an array's elements, a single value as one element, and nothing for an absent one. */
  public static List<JsonNode> toList(JsonNode node) {
    if (node.isArray()) {
      return List.copyOf(node.values());
    }
    return isAbsent(node) ? List.of() : List.of(node);
  }

  /** Returns a string, number or boolean as text. */
  public static String toText(String name, JsonNode node) {
    if (node.isContainer() || isAbsent(node)) {
      throw createError("[" + name + "] must be a string, a number or a boolean");
    }
    return node.asString();
  }

  /** Parses a decimal number whose length and exponent are small enough for exact arithmetic. */
  public static BigDecimal parseDecimal(String name, String text) {
    try {
      if (text.length() <= MAX_NUMBER_DIGITS) {
        var value = new BigDecimal(text.strip());
        if (Math.abs((long) value.scale()) <= MAX_NUMBER_DIGITS) {
          return value;
        }
      }
    } catch (NumberFormatException malformed) {
      // Reported below, like a number that is out of range.
    }
    throw createNumberError(name, text);
  }

  static ConvoyException createNumberError(String name, String text) {
    return createError("[%s] must be a number but was [%.64s]".formatted(name, text));
  }

  public static boolean parseBoolean(String name, String text) {
    if (!text.equals("true") && !text.equals("false")) {
      throw createError("[%s] must be [true] or [false] but was [%.64s]".formatted(name, text));
    }
    return text.equals("true");
  }

  public static ConvoyException createError(String reason) {
    return new ConvoyException(ErrorCode.SEARCH_PARSING, reason);
  }

  public boolean has(String key) {
    return node.hasNonNull(key);
  }

  /** Returns the value, or a missing node. */
  public JsonNode get(String key) {
    JsonNode value = node.get(key);
    return value == null || value.isNull() ? MissingNode.getInstance() : value;
  }

  public JsonNode require(String key) {
    if (!has(key)) {
      throw createError("[%s] requires [%s]".formatted(name, key));
    }
    return node.path(key);
  }

  public String getString(String key) {
    return toText(key, require(key));
  }

  public String getString(String key, String defaultValue) {
    return has(key) ? getString(key) : defaultValue;
  }

  public @Nullable String findString(String key) {
    return has(key) ? getString(key) : null;
  }

  public List<String> getStrings(String key) {
    return has(key)
        ? toList(get(key)).stream().map(element -> toText(key, element)).toList()
        : List.of();
  }

  /** Returns one of {@code choices}, ignoring case. The first is the default. */
  public String getChoice(String key, String... choices) {
    String value = getString(key, choices[0]).toLowerCase(Locale.ROOT);
    if (!Arrays.asList(choices).contains(value)) {
      throw createError(
          "[%s] does not support [%s] value [%s]; supported values are %s"
              .formatted(name, key, value, Arrays.toString(choices)));
    }
    return value;
  }

  public boolean getBoolean(String key, boolean defaultValue) {
    return has(key) ? parseBoolean(key, getString(key)) : defaultValue;
  }

  public double getDouble(String key) {
    return parseDecimal(key, getString(key)).doubleValue();
  }

  public double getDouble(String key, double defaultValue) {
    return has(key) ? getDouble(key) : defaultValue;
  }

  /** Returns a non-negative integer. */
  public int getCount(String key, int defaultValue) {
    double value = get(key).isInt() ? get(key).intValue() : getDouble(key, defaultValue);
    if (value < 0 || value != (int) value) {
      throw ConvoyException.illegalArgument(
          "[%s] must be a non-negative 32-bit integer but was [%s]".formatted(key, getString(key)));
    }
    return (int) value;
  }

  /** Returns the {@code time_zone} option, which defaults to UTC. */
  public ZoneId getTimeZone() {
    try {
      return has("time_zone") ? ZoneId.of(getString("time_zone")) : ZoneOffset.UTC;
    } catch (DateTimeException unknown) {
      throw ConvoyException.illegalArgument("invalid [time_zone]: " + unknown.getMessage());
    }
  }

  /** Returns the {@code format} option. */
  public @Nullable DateFormat findDateFormat() {
    if (!has("format")) {
      return null;
    }
    DateFormat.checkNesting(getString("format"));
    return DateFormat.of(getString("format"));
  }

  private static boolean isAbsent(JsonNode node) {
    return node.isMissingNode() || node.isNull();
  }
}
