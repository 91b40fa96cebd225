package dev.convoy.index.mapping;

import static dev.convoy.index.mapping.Mapping.createParsingError;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.DoubleNode;
import tools.jackson.databind.node.IntNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * Validates a mapping and returns its canonical tree: dotted names expanded, properties sorted,
 * parameters in one spelling, and {@code "type": "object"} only on objects without properties.
 */
final class MappingNormalizer {
  /** The content of this type is only kept in the source, like that of a disabled object. */
  static final String NESTED_TYPE = "nested";

  static final String ALIAS_TYPE = "alias";

  /** Has no effect, because the source is always stored as it was sent. */
  static final String SOURCE_HINT = "synthetic_source_keep";

  private static final int MAX_PATH_DEPTH = 64;

  /** By their JSON. Most fields of most mappings have one of a few definitions. */
  private static final Cache<String, ObjectNode> SHARED_LEAVES =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private MappingNormalizer() {}

  static ObjectNode normalizeRoot(JsonNode input) {
    return normalizeObject("", requireObject("mappings", unwrapRoot(input)));
  }

  /** Removes the type name that older clients put around a mapping. */
  static JsonNode unwrapRoot(JsonNode input) {
    return input.size() == 1 && input.has("_doc") ? input.get("_doc") : input;
  }

  static ObjectNode normalizeField(String path, JsonNode definition) {
    requireObject(path, definition);
    return isObjectField(definition)
        ? normalizeObject(path, definition)
        : normalizeLeaf(path, definition, true);
  }

  static boolean isObjectField(JsonNode definition) {
    String typeName = getTypeName(definition);
    return typeName.equals("object") || typeName.equals(NESTED_TYPE);
  }

  static String getTypeName(JsonNode definition) {
    return definition.has("type") ? formatValue(definition.get("type")) : "object";
  }

  /** Returns a string's content, or the JSON of any other value. */
  static String formatValue(JsonNode value) {
    return value.isString() ? value.stringValue() : value.toString();
  }

  static JsonNode requireObject(String name, JsonNode value) {
    if (!value.isObject()) {
      throw createParsingError("Expected map for [" + name + "] but got [" + value + "]");
    }
    return value;
  }

  private static ObjectNode normalizeObject(String path, JsonNode definition) {
    ObjectNode result = Json.MAPPER.createObjectNode();
    for (var entry : definition.properties()) {
      JsonNode value = normalizeObjectParameter(path, entry.getKey(), entry.getValue());
      if (!entry.getKey().equals("properties") || !value.isEmpty()) {
        result.set(entry.getKey(), value);
      }
    }
    if (getTypeName(definition).equals(NESTED_TYPE)) {
      return result;
    }
    if (path.isEmpty() || result.has("properties")) {
      result.remove("type");
    } else {
      result.put("type", "object");
    }
    return result;
  }

  private static JsonNode normalizeObjectParameter(String path, String name, JsonNode value) {
    if (name.equals("properties")) {
      return normalizeProperties(path, requireObject("properties", value));
    }
    if (name.equals("dynamic") && Set.of("true", "false", "strict").contains(formatValue(value))) {
      return StringNode.valueOf(formatValue(value));
    }
    if (path.isEmpty()) {
      return normalizeRootParameter(name, value);
    }
    return switch (name) {
      case "type" -> value;
      case "enabled" -> normalizeBoolean(name, value);
      case SOURCE_HINT -> normalizeSourceHint(value);
      default -> throw createUnsupportedError(path, "object", name, value);
    };
  }

  private static JsonNode normalizeRootParameter(String name, JsonNode value) {
    boolean supported =
        switch (name) {
          case "date_detection", "numeric_detection" -> true;
          case "_meta" -> value.isObject();
          case "_source", "_data_stream_timestamp" -> value.toString().equals("{\"enabled\":true}");
          case "dynamic_templates" -> {
            DynamicRules.validateTemplates(value);
            yield true;
          }
          default -> false;
        };
    if (!supported) {
      throw createParsingError(
          "Root mapping definition has unsupported parameters:  [" + name + " : " + value + "]");
    }
    return name.endsWith("_detection") ? normalizeBoolean(name, value) : value;
  }

  private static ObjectNode normalizeProperties(String parentPath, JsonNode properties) {
    ObjectNode result = Json.MAPPER.createObjectNode();
    String prefix = parentPath.isEmpty() ? "" : parentPath + ".";
    for (var entry : properties.properties()) {
      String path = prefix + entry.getKey();
      if (Mapping.splitPath(path).size() > MAX_PATH_DEPTH) {
        throw createParsingError(
            "field [" + path + "] is more than " + MAX_PATH_DEPTH + " levels deep");
      }
      List<String> names = Mapping.splitPath(entry.getKey());
      if (Mapping.isMetadataField(prefix + names.getFirst())) {
        throw createParsingError("Field [" + names.getFirst() + "] is a metadata field");
      }
      ObjectNode definition = shareIfLeaf(normalizeField(path, entry.getValue()));
      for (String name : names.subList(1, names.size()).reversed()) {
        ObjectNode parent = Json.MAPPER.createObjectNode();
        parent.putObject("properties").set(name, definition);
        definition = parent;
      }
      MappingMerger.EXPLICIT.mergeProperty(prefix, result, names.getFirst().intern(), definition);
    }
    return MappingMerger.sortProperties(result);
  }

  private static ObjectNode shareIfLeaf(ObjectNode definition) {
    return isObjectField(definition)
        ? definition
        : SHARED_LEAVES.get(definition.toString(), _ -> definition);
  }

  private static ObjectNode normalizeLeaf(
      String path, JsonNode definition, boolean allowMultiFields) {
    String typeName = getTypeName(definition);
    FieldType type = DeclaredType.findIndexedType(typeName);
    DeclaredType declaredType = DeclaredType.findByJsonName(typeName);
    boolean needsOwnValue =
        typeName.equals(ALIAS_TYPE)
            || declaredType == DeclaredType.DATE_NANOS
            || (declaredType != null && declaredType.isFlattened());
    if (needsOwnValue && !allowMultiFields) {
      throw createParsingError("multi-field [" + path + "] cannot have type [" + typeName + "]");
    }
    if (typeName.equals(ALIAS_TYPE)) {
      return normalizeAlias(path, definition);
    }
    if (type == null) {
      throw createParsingError(
          "No handler for type [" + typeName + "] declared on field [" + path + "]");
    }
    ObjectNode result = Json.MAPPER.createObjectNode().put("type", typeName);
    for (var entry : definition.properties()) {
      String name = entry.getKey();
      JsonNode value = entry.getValue();
      boolean isSupported =
          switch (name) {
            case "scaling_factor" -> declaredType == DeclaredType.SCALED_FLOAT;
            case "value" -> declaredType == DeclaredType.CONSTANT_KEYWORD && value.isValueNode();
            default ->
                isSupported(type, name, value)
                    && (declaredType == null || declaredType.allowsParameter(name));
          };
      if (!isSupported || (name.equals("fields") && !allowMultiFields)) {
        throw createUnsupportedError(path, typeName, name, value);
      }
      if (!value.isNull()) {
        result.set(name, normalizeLeafParameter(path, name, value));
      }
    }
    if (declaredType == DeclaredType.SCALED_FLOAT && !result.has("scaling_factor")) {
      throw createParsingError(
          "field [" + path + "] of type [scaled_float] requires [scaling_factor]");
    }
    return result;
  }

  private static ObjectNode normalizeAlias(String path, JsonNode definition) {
    if (definition.size() != 2 || !definition.path("path").isString()) {
      throw createParsingError("alias [" + path + "] takes exactly the parameter [path]");
    }
    return Json.MAPPER
        .createObjectNode()
        .put("type", ALIAS_TYPE)
        .set("path", definition.get("path"));
  }

  static boolean takesIgnoreMalformed(FieldType type) {
    return type.isNumber()
        || type == FieldType.DATE
        || type == FieldType.GEO_POINT
        || type == FieldType.IP;
  }

  private static boolean isSupported(FieldType type, String parameter, JsonNode value) {
    boolean isNumber = type.isNumber();
    return switch (parameter) {
      case "type", "index", "store", "meta", SOURCE_HINT -> true;
      case "fields" -> type != FieldType.GEO_POINT;
      case "doc_values" -> type != FieldType.TEXT;
      case "null_value" -> value.isValueNode() && (type.isStoredAsTerm() || type.isStoredAsLong());
      case "ignore_above",
          "eager_global_ordinals",
          Normalizers.PARAMETER,
          Normalizers.FILTERS_PARAMETER ->
          type == FieldType.KEYWORD;
      case "analyzer", "search_analyzer" -> type == FieldType.TEXT;
      case "norms" -> formatValue(value).equals(String.valueOf(type == FieldType.TEXT));
      case "format" -> type == FieldType.DATE;
      case "coerce" -> isNumber;
      case "ignore_malformed" -> takesIgnoreMalformed(type);
      default -> false;
    };
  }

  private static JsonNode normalizeLeafParameter(String path, String name, JsonNode value) {
    String text = formatValue(value);
    return switch (name) {
      case "type", "null_value" -> value;
      case "value", Normalizers.PARAMETER -> StringNode.valueOf(text);
      case Normalizers.FILTERS_PARAMETER -> {
        var _ = Normalizers.getAnalyzer(text);
        yield StringNode.valueOf(text);
      }
      case "meta" -> requireObject(name, value);
      case SOURCE_HINT -> normalizeSourceHint(value);
      case "scaling_factor" -> {
        double factor = value.asDouble(Double.NaN);
        if (!(factor > 0 && Double.isFinite(factor) && Double.isFinite(1 / factor))) {
          throw createParsingError(
              "[scaling_factor] must be a positive number, got [" + text + "]");
        }
        yield DoubleNode.valueOf(factor);
      }
      case "fields" -> normalizeMultiFields(path, requireObject(name, value));
      case "format" -> StringNode.valueOf(DateFormat.of(text).getPattern());
      case "analyzer", "search_analyzer" -> {
        Analyzers.getByName(text);
        yield value;
      }
      case "ignore_above" -> {
        if (!text.matches("\\d{1,10}") || Long.parseLong(text) > Integer.MAX_VALUE) {
          throw createParsingError(
              "[ignore_above] must be a non-negative integer, got [" + text + "]");
        }
        yield IntNode.valueOf(Integer.parseInt(text));
      }
      default -> normalizeBoolean(name, value);
    };
  }

  private static ObjectNode normalizeMultiFields(String path, JsonNode fields) {
    ObjectNode result = Json.MAPPER.createObjectNode();
    for (var entry : fields.properties()) {
      String name = entry.getKey();
      if (Mapping.splitPath(name).size() > 1) {
        throw createParsingError(
            "Field name ["
                + name
                + "] which is a multi field of ["
                + path
                + "] cannot contain '.'");
      }
      result.set(name, normalizeLeaf(path + "." + name, entry.getValue(), false));
    }
    return MappingMerger.sortProperties(result);
  }

  private static JsonNode normalizeSourceHint(JsonNode value) {
    if (!Set.of("none", "arrays", "all").contains(formatValue(value))) {
      throw createParsingError(
          "[" + SOURCE_HINT + "] must be none, arrays or all, got [" + value + "]");
    }
    return value;
  }

  private static JsonNode normalizeBoolean(String name, JsonNode value) {
    return switch (formatValue(value)) {
      case "true" -> BooleanNode.TRUE;
      case "false" -> BooleanNode.FALSE;
      default ->
          throw createParsingError("[" + name + "] must be true or false, got [" + value + "]");
    };
  }

  private static ConvoyException createUnsupportedError(
      String path, String typeName, String parameter, JsonNode value) {
    return createParsingError(
        "unsupported parameter [%s] with value [%s] on mapper [%s] of type [%s]"
            .formatted(parameter, formatValue(value), path, typeName));
  }
}
