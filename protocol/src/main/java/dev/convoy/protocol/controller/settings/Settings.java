package dev.convoy.protocol.controller.settings;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Wildcards;
import dev.convoy.model.proto.SettingsChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;

/** Flattens, merges and validates settings. Keys are dotted and lists are comma-separated. */
public final class Settings {
  private static final String INDEX_PREFIX = "index.";

  private Settings() {}

  /** Flattens nested settings. A null value removes its key. A key must have one value. */
  public static SettingsChange flatten(JsonNode settings) {
    return flattenWithKeys(settings, key -> key, true);
  }

  /** As {@link #flatten}, adding the {@code index.} prefix where it is missing. */
  public static SettingsChange flattenIndexSettings(JsonNode settings) {
    return flattenWithKeys(settings, Settings::addIndexPrefix, true);
  }

  /** As {@link #flattenIndexSettings}, for a stored template, where a key's last value wins. */
  public static SettingsChange flattenStoredIndexSettings(JsonNode settings) {
    return flattenWithKeys(settings, Settings::addIndexPrefix, false);
  }

  /** Returns {@code settings} with {@code change} applied. Removed keys may contain wildcards. */
  public static Map<String, String> applyChange(
      Map<String, String> settings, SettingsChange change) {
    Map<String, String> result = new TreeMap<>(settings);
    for (String pattern : change.getRemovedList()) {
      result.keySet().removeIf(key -> Wildcards.matches(pattern, key));
    }
    result.putAll(change.getUpdatedMap());
    return result;
  }

  public static long parseInteger(String key, String text, long min, long max) {
    String problem = "Failed to parse value [%s] for setting [%s]".formatted(text, key);
    try {
      long value = Long.parseLong(text);
      if (value < min || value > max) {
        throw ConvoyException.illegalArgument(
            problem + (value < min ? " must be >= " + min : " must be <= " + max));
      }
      return value;
    } catch (NumberFormatException malformed) {
      throw ConvoyException.illegalArgument(problem);
    }
  }

  static Validator requireInteger(int min, int max) {
    return (key, value) -> parseInteger(key, value, min, max);
  }

  public static Validator requireOneOf(String... values) {
    List<String> allowed = List.of(values);
    return (key, value) -> {
      if (!allowed.contains(value)) {
        throw ConvoyException.illegalArgument(
            "setting [%s] must be one of %s but was [%s]".formatted(key, allowed, value));
      }
    };
  }

  public static ConvoyException createError(String reason) {
    return new ConvoyException(ErrorCode.INVALID_SETTINGS, reason);
  }

  private static String addIndexPrefix(String key) {
    return key.startsWith(INDEX_PREFIX) ? key : INDEX_PREFIX + key;
  }

  private static SettingsChange flattenWithKeys(
      JsonNode settings, UnaryOperator<String> normalizeKey, boolean refusesConflicts) {
    if (!settings.isObject() && !settings.isMissingNode() && !settings.isNull()) {
      throw createError("settings must be an object but were " + settings.getNodeType());
    }
    SettingsChange.Builder change = SettingsChange.newBuilder();
    Map<String, Optional<String>> valuesByKey = new HashMap<>();
    visitFields(
        settings,
        "",
        (path, value) -> {
          String key = normalizeKey.apply(path);
          Optional<String> previous = valuesByKey.put(key, value);
          if (refusesConflicts && previous != null && !previous.equals(value)) {
            throw createError(
                "setting [%s] occurs twice, as [%s] and as [%s]"
                    .formatted(key, previous.orElse("null"), value.orElse("null")));
          }
          value.ifPresentOrElse(text -> change.putUpdated(key, text), () -> change.addRemoved(key));
        });
    return change.build();
  }

  /** Passes the dotted path and the value of each leaf to {@code visitor}. A null is empty. */
  private static void visitFields(
      JsonNode object, String prefix, BiConsumer<String, Optional<String>> visitor) {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      String path = prefix + field.getKey();
      if (field.getValue().isObject()) {
        visitFields(field.getValue(), path + ".", visitor);
      } else if (field.getValue().isNull()) {
        visitor.accept(path, Optional.empty());
      } else {
        visitor.accept(
            path, Optional.of(String.join(",", JsonFields.getStrings(object, field.getKey()))));
      }
    }
  }

  /** Throws a {@link ConvoyException} unless a value is valid. */
  @FunctionalInterface
  public interface Validator {
    void validate(String key, String value);
  }
}
