package dev.convoy.server.config;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Quantities;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One YAML mapping. It records the keys that were read, so that any other key is an error. */
final class ConfigSection {
  private static final int MAX_PORT = 65_535;

  private final String prefix;
  private final JsonNode node;
  private final Set<String> knownKeys = new TreeSet<>();

  private ConfigSection(String prefix, JsonNode node) {
    this.prefix = prefix;
    this.node = node;
  }

  /** Runs {@code reader} on a mapping, which is empty if {@code node} is absent. */
  static <T> T read(String path, JsonNode node, Function<ConfigSection, T> reader) {
    if (!node.isObject() && !node.isMissingNode() && !node.isNull()) {
      throw new ConfigException(
          (path.isEmpty() ? "the file" : "[" + path + "]") + " must hold `key: value` pairs");
    }
    var section = new ConfigSection(path.isEmpty() ? "" : path + ".", node);
    T result = reader.apply(section);
    for (String key : node.propertyNames()) {
      if (!section.knownKeys.contains(key)) {
        throw section.createError(key, "is not a known key; expected one of " + section.knownKeys);
      }
    }
    return result;
  }

  boolean hasKey(String key) {
    knownKeys.add(key);
    // A template with an unset variable leaves an empty value, which must not select the default.
    if (node.path(key).isNull()) {
      throw createError(key, "has no value; remove the key to use its default");
    }
    return node.has(key);
  }

  <T> T readSection(String key, Function<ConfigSection, T> reader) {
    knownKeys.add(key);
    return read(prefix + key, node.path(key), reader);
  }

  <T> List<T> readList(String key, Function<ConfigSection, T> reader) {
    if (hasKey(key) && !node.path(key).isArray()) {
      throw createError(key, "must be a list");
    }
    List<T> values = new ArrayList<>();
    for (JsonNode element : node.path(key)) {
      values.add(read(prefix + key + "." + values.size(), element, reader));
    }
    return List.copyOf(values);
  }

  /** Reads every key of this section as a section. */
  <T> Map<String, T> readEntries(Function<ConfigSection, T> reader) {
    Map<String, T> values = new TreeMap<>();
    node.propertyNames().forEach(key -> values.put(key, readSection(key, reader)));
    return Map.copyOf(values);
  }

  /** The key is required if {@code defaultValue} is null. */
  String getString(String key, @Nullable String defaultValue) {
    if (!hasKey(key)) {
      if (defaultValue == null) {
        throw createError(key, "is required");
      }
      return defaultValue;
    }
    if (node.path(key).isContainer() || node.path(key).asString().isBlank()) {
      throw createError(key, "must be a single, non-empty value");
    }
    return node.path(key).asString();
  }

  /** Refuses what a shell would expand: taken literally, it would name a new, empty directory. */
  Path getPath(String key, Path baseDirectory, String defaultValue) {
    String path = getString(key, defaultValue);
    if (path.startsWith("~") || path.startsWith("$") || path.contains("${")) {
      throw createError(key, "must not use ~ or a variable, because neither is expanded");
    }
    try {
      return baseDirectory.resolve(path);
    } catch (InvalidPathException invalid) {
      throw createError(key, "is not a valid path: " + invalid.getReason());
    }
  }

  String getName(String key, @Nullable String defaultValue) {
    return getMatching(
        key,
        defaultValue,
        "[A-Za-z0-9][\\w.-]{0,127}",
        "a name of ASCII letters, digits, ., - and _");
  }

  boolean getBoolean(String key, boolean defaultValue) {
    return Boolean.parseBoolean(
        getMatching(key, Boolean.toString(defaultValue), "(?i)true|false", "true or false"));
  }

  double getDecimal(String key, String defaultValue) {
    return Double.parseDouble(
        getMatching(key, defaultValue, "\\d+(\\.\\d+)?(E-\\d+)?", "a non-negative number"));
  }

  int getPort(String key, int defaultValue) {
    return checkPort(key, getMatching(key, Integer.toString(defaultValue), "\\d{1,9}", "a port"));
  }

  String getAddress(String key, @Nullable String defaultValue) {
    String address =
        getMatching(key, defaultValue, "([\\w.-]+|\\[[\\p{XDigit}:.]+]):\\d{1,9}", "host:port");
    checkPort(key, address.substring(address.lastIndexOf(':') + 1));
    return address;
  }

  @Nullable Long findByteSize(String key) {
    return getString(key, "").isEmpty() ? null : getByteSize(key, "");
  }

  long getByteSize(String key, String defaultValue) {
    try {
      return Quantities.parseByteSize(prefix + key, getString(key, defaultValue));
    } catch (ConvoyException invalid) {
      throw new ConfigException(invalid.getReason());
    }
  }

  ConfigException createError(String key, String problem) {
    return new ConfigException("[" + prefix + key + "] " + problem);
  }

  private String getMatching(
      String key, @Nullable String defaultValue, String regex, String expected) {
    String value = getString(key, defaultValue);
    if (!value.matches(regex)) {
      throw createError(key, "must be " + expected + " but was [" + value + "]");
    }
    return value;
  }

  private int checkPort(String key, String digits) {
    int port = Integer.parseInt(digits);
    if (port < 1 || port > MAX_PORT) {
      throw createError(key, "must have a port from 1 to " + MAX_PORT + " but had " + port);
    }
    return port;
  }
}
