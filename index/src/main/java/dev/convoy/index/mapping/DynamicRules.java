package dev.convoy.index.mapping;

import static dev.convoy.index.mapping.Mapping.createParsingError;
import static dev.convoy.index.mapping.MappingNormalizer.requireObject;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.Wildcards;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Chooses the definition of an unmapped field from its values in one document. */
public final class DynamicRules {
  private static final Set<String> CONDITIONS =
      Set.of("match_mapping_type", "match", "unmatch", "path_match", "path_unmatch");
  private static final List<String> DETECTED_TYPES =
      List.of("*", "string", "long", "double", "boolean", "date", "object");
  private static final Set<String> OBJECT_PARAMETERS =
      Set.of("type", "properties", "dynamic", "enabled");
  private static final DateFormat ISO_DATE = DateFormat.of("strict_date_optional_time");
  private static final DateFormat SLASH_DATE =
      DateFormat.of("yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis");
  private static final Pattern INTEGER = Pattern.compile("[-+]?\\d{1,19}");
  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?(\\d++(\\.\\d*+)?|\\.\\d++)([eE][-+]?\\d++)?");

  /** Replaces {@code {name}} in validation. It is valid both as a type and as an analyzer. */
  private static final String SAMPLE_FIELD_NAME = "keyword";

  private final JsonNode root;

  DynamicRules(JsonNode root) {
    this.root = root;
  }

  /**
   * Returns the definition for a field after a value that starts with {@code token}. Throws a 400
   * if no type holds both this value and the earlier ones.
   *
   * @param current the definition for the field's earlier values in the same document, if any
   * @param text the value, if it is a string
   */
  public JsonNode extendDefinition(
      String path, @Nullable JsonNode current, JsonToken token, String text) {
    if (current == null) {
      return inferDefinition(path, token, text);
    }
    String currentName = MappingNormalizer.getTypeName(current);
    FieldType currentType = DeclaredType.findIndexedType(currentName);
    if (currentType == null || !currentType.isStoredAsLong()) {
      return current;
    }
    ObjectNode inferred = inferDefinition(path, token, text);
    String inferredName = MappingNormalizer.getTypeName(inferred);
    FieldType inferredType = DeclaredType.findIndexedType(inferredName);
    if (inferredType != currentType
        && !(inferredType != null && inferredType.isNumber() && currentType.isNumber())) {
      throw createParsingError(
          "new field [%s] of type [%s] also has a value of type [%s]"
              .formatted(path, currentName, inferredName));
    }
    return currentType.isIntegral() && inferredType != null && inferredType.isFloatingPoint()
        ? inferred
        : current;
  }

  /**
   * Returns the definition for an object that a dotted name implies. A template that would make it
   * a leaf is ignored.
   */
  public JsonNode inferObjectDefinition(String path) {
    ObjectNode definition = inferDefinition(path, JsonToken.START_OBJECT, "");
    return MappingNormalizer.isObjectField(definition)
        ? definition
        : Json.MAPPER.createObjectNode();
  }

  /**
   * Returns the definition for an array as a whole, or null if its elements decide. An array
   * matches a template for objects if that maps a {@code geo_point}, whose value it may be.
   */
  public @Nullable JsonNode findArrayDefinition(String path) {
    ObjectNode definition = selectDefinition(path, "object");
    return MappingNormalizer.getTypeName(definition).equals("geo_point") ? definition : null;
  }

  private ObjectNode inferDefinition(String path, JsonToken token, String text) {
    String detectedType =
        switch (token) {
          case START_OBJECT -> "object";
          case VALUE_NUMBER_INT -> "long";
          case VALUE_NUMBER_FLOAT -> "double";
          case VALUE_TRUE, VALUE_FALSE -> "boolean";
          default -> detectStringType(text);
        };
    ObjectNode definition = selectDefinition(path, detectedType);
    if (detectedType.equals("object") && MappingNormalizer.isObjectField(definition)) {
      // A template without a type also matches objects, to which its leaf parameters do not apply.
      return definition.retain(OBJECT_PARAMETERS);
    }
    if (detectedType.equals("date")
        && MappingNormalizer.getTypeName(definition).equals("date")
        && !definition.hasNonNull("format")
        && !ISO_DATE.canParse(text)) {
      definition.put("format", SLASH_DATE.getPattern());
    }
    return definition;
  }

  private ObjectNode selectDefinition(String path, String detectedType) {
    for (JsonNode namedTemplate : root.path("dynamic_templates")) {
      JsonNode template = namedTemplate.iterator().next();
      if (matchesTemplate(template, path, detectedType)) {
        String name = path.substring(path.lastIndexOf('.') + 1);
        return expandTemplate(template, detectedType, name);
      }
    }
    ObjectNode definition = Json.MAPPER.createObjectNode().put("type", getFieldType(detectedType));
    if (detectedType.equals("string")) {
      ObjectNode keyword = definition.putObject("fields").putObject("keyword");
      keyword.put("type", "keyword").put("ignore_above", 256);
    }
    return definition;
  }

  private static ObjectNode expandTemplate(JsonNode template, String detectedType, String name) {
    var definition =
        (ObjectNode)
            replaceText(
                applyTemplate(template, detectedType),
                text ->
                    text.replace("{dynamic_type}", getFieldType(detectedType))
                        .replace("{name}", name));
    // A template for all types may disable doc values, which a text field never has.
    if (hasDynamicType(template.path("mapping"))
        && detectedType.equals("string")
        && MappingNormalizer.formatValue(definition.path("doc_values")).equals("false")) {
      definition.remove("doc_values");
    }
    return definition;
  }

  /** Returns a copy of {@code node} with {@code replacer} applied to each key and string. */
  private static JsonNode replaceText(JsonNode node, UnaryOperator<String> replacer) {
    if (node.isObject()) {
      ObjectNode copy = Json.MAPPER.createObjectNode();
      node.forEachEntry(
          (key, value) -> copy.set(replacer.apply(key), replaceText(value, replacer)));
      return copy;
    }
    if (node.isArray()) {
      ArrayNode copy = Json.MAPPER.createArrayNode();
      node.forEach(element -> copy.add(replaceText(element, replacer)));
      return copy;
    }
    return node.isString() ? StringNode.valueOf(replacer.apply(node.stringValue())) : node;
  }

  static void validateTemplates(JsonNode templates) {
    if (!templates.isArray()
        || !templates.valueStream().allMatch(entry -> entry.isObject() && entry.size() == 1)) {
      throw createParsingError(
          "[dynamic_templates] must be an array of objects with one named template");
    }
    for (JsonNode namedTemplate : templates) {
      JsonNode template = namedTemplate.iterator().next();
      requireObject("dynamic_templates.mapping", template.path("mapping"));
      if (MappingNormalizer.getTypeName(template.path("mapping"))
          .equals(MappingNormalizer.ALIAS_TYPE)) {
        throw createParsingError("a dynamic template cannot map an [alias]");
      }
      for (var entry : template.properties()) {
        boolean isCondition = CONDITIONS.contains(entry.getKey()) && entry.getValue().isString();
        if (!isCondition && !entry.getKey().equals("mapping")) {
          throw createParsingError("unsupported dynamic template parameter [" + entry + "]");
        }
      }
      String detectedType = template.path("match_mapping_type").asString("*");
      if (!DETECTED_TYPES.contains(detectedType)) {
        throw createParsingError(
            "[match_mapping_type] is [" + detectedType + "], expected one of " + DETECTED_TYPES);
      }
      ConvoyException error = findUnexpandedError(template);
      if (error != null && !hasValidExpansion(template, detectedType)) {
        throw error;
      }
    }
  }

  /**
   * Returns why {@code template} is invalid with its placeholders in place and {@code *} read as a
   * string, or null. Nodes below feature level 3 cannot read a mapping with such a template.
   */
  static @Nullable ConvoyException findUnexpandedError(JsonNode template) {
    return findDefinitionError(
        applyTemplate(template, template.path("match_mapping_type").asString("*")));
  }

  private static boolean hasValidExpansion(JsonNode template, String typePattern) {
    return DETECTED_TYPES.stream()
        .filter(type -> !type.equals("*") && Wildcards.matches(typePattern, type))
        .anyMatch(
            type -> findDefinitionError(expandTemplate(template, type, SAMPLE_FIELD_NAME)) == null);
  }

  private static @Nullable ConvoyException findDefinitionError(JsonNode definition) {
    try {
      MappingNormalizer.normalizeField("dynamic_templates", definition);
      return null;
    } catch (ConvoyException error) {
      return error;
    }
  }

  private String detectStringType(String text) {
    if (DECIMAL.matcher(text).matches()) {
      if (!root.path("numeric_detection").asBoolean(false)) {
        return "string";
      }
      return INTEGER.matcher(text).matches() && new BigInteger(text).bitLength() < Long.SIZE
          ? "long"
          : "double";
    }
    boolean detectDates = root.path("date_detection").asBoolean(true);
    return detectDates && (ISO_DATE.canParse(text) || SLASH_DATE.canParse(text))
        ? "date"
        : "string";
  }

  private static String getFieldType(String detectedType) {
    return switch (detectedType) {
      case "string", "*" -> "text";
      case "double" -> "float";
      default -> detectedType;
    };
  }

  private static ObjectNode applyTemplate(JsonNode template, String detectedType) {
    var definition = (ObjectNode) template.path("mapping").deepCopy();
    if (hasDynamicType(definition)) {
      definition.put("type", getFieldType(detectedType));
    }
    return definition;
  }

  private static boolean hasDynamicType(JsonNode definition) {
    return definition.path("type").asString("{dynamic_type}").equals("{dynamic_type}");
  }

  private static boolean matchesTemplate(JsonNode template, String path, String detectedType) {
    String name = path.substring(path.lastIndexOf('.') + 1);
    return Wildcards.matches(template.path("match_mapping_type").asString("*"), detectedType)
        && Wildcards.matches(template.path("match").asString("*"), name)
        && Wildcards.matches(template.path("path_match").asString("*"), path)
        && !Wildcards.matches(template.path("unmatch").asString(""), name)
        && !Wildcards.matches(template.path("path_unmatch").asString(""), path);
  }
}
