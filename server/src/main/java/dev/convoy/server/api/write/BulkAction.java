package dev.convoy.server.api.write;

import dev.convoy.index.search.common.Options;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Json;
import dev.convoy.model.Quantities;
import dev.convoy.model.WriteItem;
import dev.convoy.protocol.write.TargetRequirement;
import dev.convoy.server.write.WriteOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/** The content of one action line, as far as it could be read. */
final class BulkAction {
  static final Map<String, WriteItem.Type> TYPES_BY_NAME =
      Map.of(
          "create", WriteItem.Type.CREATE,
          "index", WriteItem.Type.INDEX,
          "update", WriteItem.Type.UPDATE,
          "delete", WriteItem.Type.DELETE);

  private static final Set<String> EXTERNAL_VERSION_TYPES =
      Set.of("external", "external_gt", "external_gte");

  private static final Pattern VERSION = Pattern.compile("[0-9]{1,19}");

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
  @Nullable ExternalVersion externalVersion;
  Map<String, String> dynamicTemplates = Map.of();
  Map<TargetRequirement, Boolean> requirements = Map.of();

  /** Why the line is invalid, or null. */
  @Nullable String problem;

  private boolean hasInvalidParameter;
  private @Nullable String version;
  private @Nullable String versionType;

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
        if (skipAttemptCount(parser) == JsonToken.END_OBJECT) {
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

  /** Returns the next token, after the retry counter that winston puts beside an action. */
  private static JsonToken skipAttemptCount(JsonParser parser) {
    return "attempts".equals(parser.nextName()) && parser.nextToken() == JsonToken.VALUE_NUMBER_INT
        ? parser.nextToken()
        : parser.currentToken();
  }

  private void readParameters(JsonParser parser) {
    for (String key = parser.nextName(); key != null; key = parser.nextName()) {
      parser.nextToken();
      try {
        readParameter(key, parser);
      } catch (ConvoyException invalid) {
        recordInvalidParameter(invalid);
      }
      parser.skipChildren();
    }
    try {
      externalVersion = parseVersion(type, version, versionType);
    } catch (ConvoyException invalid) {
      recordInvalidParameter(invalid);
    }
  }

  private void recordInvalidParameter(ConvoyException invalid) {
    problem = Objects.requireNonNullElse(problem, invalid.getReason());
    hasInvalidParameter = true;
  }

  private void readParameter(String key, JsonParser parser) {
    // Logstash spells an absent parameter as null.
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      return;
    }
    if (key.equals("dynamic_templates") && parser.isExpectedStartObjectToken()) {
      readDynamicTemplates(parser.readValueAsTree());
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
      case "version" -> version = text;
      case "version_type" -> versionType = text;
      case "op_type" -> readOperationType(text);
      case "require_alias" -> setRequirement(TargetRequirement.ALIAS, text);
      case "require_data_stream" -> setRequirement(TargetRequirement.DATA_STREAM, text);
      default -> WriteOptions.checkNeutral(key, text);
    }
  }

  private void readDynamicTemplates(JsonNode namesByPath) {
    if (!namesByPath.isEmpty() && type != WriteItem.Type.INDEX && type != WriteItem.Type.CREATE) {
      throw ConvoyException.illegalArgument(
          "parameter [dynamic_templates] needs an [index] or [create] action");
    }
    dynamicTemplates = new TreeMap<>();
    namesByPath.forEachEntry(
        (path, name) -> dynamicTemplates.put(path, Options.toText("dynamic_templates", name)));
  }

  /** pino turns an {@code index} action into a create this way. */
  private void readOperationType(String text) {
    WriteItem.Type requestedType = TYPES_BY_NAME.get(text);
    if (type == WriteItem.Type.INDEX && requestedType == WriteItem.Type.CREATE) {
      type = requestedType;
    } else if (requestedType != type) {
      throw ConvoyException.illegalArgument(
          "parameter [op_type] with value [%s] contradicts the action".formatted(text));
    }
  }

  private void setRequirement(TargetRequirement requirement, String text) {
    requirements = new HashMap<>(requirements);
    requirements.put(requirement, Options.parseBoolean(requirement.getParameterName(), text));
  }

  /** Returns null for a write without an external version. */
  static @Nullable ExternalVersion parseVersion(
      WriteItem.@Nullable Type type, @Nullable String text, @Nullable String versionType) {
    if (versionType == null || versionType.equals("internal")) {
      // The high-level Java clients send a create with the version -4, which stands for no
      // document.
      if (text != null && !(type == WriteItem.Type.CREATE && text.equals("-4"))) {
        throw ConvoyException.illegalArgument(
            "parameter [version] needs an external [version_type]; for concurrency control use [if_seq_no] and [if_primary_term]");
      }
      return null;
    }
    if (!EXTERNAL_VERSION_TYPES.contains(versionType)) {
      throw ConvoyException.illegalArgument("No version type match [" + versionType + "]");
    }
    if (text == null) {
      throw ConvoyException.illegalArgument(
          "[version_type] [" + versionType + "] needs a [version]");
    }
    long value = VERSION.matcher(text).matches() ? Long.parseUnsignedLong(text) : -1;
    if (value < 0 || value > ExternalVersion.MAX_VALUE) {
      throw ConvoyException.illegalArgument(
          "[version] must be between 0 and %d but was [%s]"
              .formatted(ExternalVersion.MAX_VALUE, text));
    }
    return new ExternalVersion(value, versionType.equals("external_gte"));
  }

  /** Parses {@code if_seq_no} or {@code if_primary_term}. */
  static long parseCondition(String name, @Nullable String text) {
    return text == null ? WriteItem.UNCONDITIONAL : Quantities.parseCount(name, text);
  }
}
