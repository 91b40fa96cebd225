package dev.convoy.index.mapping;

import dev.convoy.model.ConvoyException;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/**
 * Limits on the definitions that a request adds. They are checked before the mapping is parsed, and
 * never for a stored mapping, which must stay readable.
 */
public final class MappingRequestLimits {
  /** A mapping holds the full path of each field, and so repeats the names of its objects. */
  private static final int MAX_PATH_LENGTH = 4096;

  /** Keeps a field of the greatest depth, at two levels per name, within the limit of JSON. */
  private static final int MAX_META_DEPTH = 32;

  /** Bounds the time of parsing, which is quadratic. */
  private static final int MAX_NUMBER_LENGTH = 400;

  private MappingRequestLimits() {}

  /**
   * Throws a 400 if {@code mapping} exceeds a limit or has an invalid {@code null_value}. Other
   * mistakes are left to the parser.
   */
  public static void checkMapping(JsonNode mapping) {
    JsonNode root = MappingNormalizer.unwrapRoot(mapping);
    checkDefinition("", root);
    for (JsonNode namedTemplate : root.path("dynamic_templates")) {
      namedTemplate.forEach(
          template -> checkDefinition("dynamic_templates", template.path("mapping")));
    }
  }

  /** Throws a 400 if the dotted {@code path} is too long for a new field. */
  public static void checkPathLength(String path) {
    if (path.length() > MAX_PATH_LENGTH) {
      throw ConvoyException.illegalArgument(
          "the path of field [%.100s...] has %d characters; the limit is %d"
              .formatted(path, path.length(), MAX_PATH_LENGTH));
    }
  }

  private static void checkDefinition(String path, JsonNode definition) {
    checkPathLength(path);
    if (measureDepth(definition.path("meta")) > MAX_META_DEPTH) {
      throw ConvoyException.illegalArgument(
          "[meta] of field [%s] is more than %d levels deep".formatted(path, MAX_META_DEPTH));
    }
    if (definition.has("format")) {
      DateFormat.checkNesting(MappingNormalizer.formatValue(definition.get("format")));
    }
    checkNullValue(path, definition);
    String prefix = path.isEmpty() ? "" : path + ".";
    for (String key : List.of("properties", "fields")) {
      definition.path(key).forEachEntry((name, child) -> checkDefinition(prefix + name, child));
    }
  }

  /** As in OpenSearch, only numbers and booleans are checked, and dates that would be misread. */
  private static void checkNullValue(String path, JsonNode definition) {
    FieldType type = DeclaredType.findIndexedType(MappingNormalizer.getTypeName(definition));
    if (type == null || !definition.hasNonNull("null_value")) {
      return;
    }
    String text = MappingNormalizer.formatValue(definition.get("null_value"));
    if ((type.isNumber() && !isValidNumber(type, text))
        || (type == FieldType.DATE && isMisreadDate(definition.path("format"), text))
        || (type == FieldType.BOOLEAN && !text.equals("true") && !text.equals("false"))) {
      throw Mapping.createParsingError(
          "[null_value] [%.100s] of field [%s] is not a valid [%s]"
              .formatted(text, path, type.getJsonName()));
    }
  }

  /** Returns whether {@code text} would be indexed as another time than a query reads it. */
  private static boolean isMisreadDate(JsonNode pattern, String text) {
    try {
      DateFormat format =
          pattern.isString() ? DateFormat.of(pattern.asString()) : DateFormat.DEFAULT;
      return !OptionalLong.of(format.parseLoggedMillis(text))
          .equals(format.tryParseMillis(text, ZoneOffset.UTC, false));
    } catch (ConvoyException invalid) {
      // The parser reports an invalid format, and an invalid date is never indexed.
      return false;
    }
  }

  private static boolean isValidNumber(FieldType type, String text) {
    if (text.length() > MAX_NUMBER_LENGTH) {
      return false;
    }
    try {
      double value = Double.parseDouble(text);
      if (type == FieldType.UNSIGNED_LONG) {
        return Long.toUnsignedString(Long.parseUnsignedLong(text)).equals(text);
      }
      return type.isIntegral()
          ? type.isInRange(new BigDecimal(text).longValueExact())
          : Double.isFinite(type.decodeDouble(type.encodeDouble(value)));
    } catch (NumberFormatException | ArithmeticException invalid) {
      return false;
    }
  }

  private static int measureDepth(JsonNode node) {
    return node.isContainer()
        ? 1 + node.valueStream().mapToInt(MappingRequestLimits::measureDepth).max().orElse(0)
        : 0;
  }
}
