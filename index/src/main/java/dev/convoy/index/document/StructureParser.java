package dev.convoy.index.document;

import dev.convoy.index.document.Binding.Role;
import dev.convoy.index.mapping.Conversion;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.mapping.MappingRequestLimits;
import dev.convoy.index.mapping.ObjectField;
import dev.convoy.index.mapping.ObjectField.Dynamic;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.IndexInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.lucene.index.IndexWriter;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Checks a source's JSON syntax and its structure against a mapping, and binds each value to its
 * fields. The outcome does not depend on the content of values, except for new dynamic fields;
 * {@link LayoutMatcher} relies on that.
 */
final class StructureParser {
  private final JsonParser parser;
  private final ParsedDocument document;
  private final Mapping mapping;
  private final IndexInfo index;
  private final FeatureLevel level;
  private final boolean skipsViolations;
  private final ObjectNode dynamicFields = Json.MAPPER.createObjectNode();
  private int timestampCount;

  /** The offset of the current member's name, and the number of its dotted components. */
  private int memberStart;

  private int memberComponentCount;

  /** Serves the elements of an array, since a binding grows with the number of multi-fields. */
  private @Nullable Binding lastBinding;

  private record BoundValue(Binding binding, int start, int end) {}

  private StructureParser(
      JsonParser parser,
      ParsedDocument document,
      IndexInfo index,
      FeatureLevel level,
      boolean skipsViolations) {
    this.skipsViolations = skipsViolations;
    this.index = index;
    this.level = level;
    this.parser = parser;
    this.document = document;
    this.mapping = document.getMapping();
  }

  /**
   * Adds the source's values to the empty {@code document}.
   *
   * @return the definitions of unmapped fields by path. If there are any, {@code document} is
   *     incomplete: the caller extends the mapping and parses again.
   */
  static ObjectNode parseInto(
      ParsedDocument document, IndexInfo index, FeatureLevel level, boolean skipsViolations) {
    int length = document.sourceEnd - document.sourceStart;
    try (var parser = Json.MAPPER.createParser(document.buffer, document.sourceStart, length)) {
      return new StructureParser(parser, document, index, level, skipsViolations).parseRoot();
    } catch (JacksonException e) {
      throw Mapping.createParsingError("failed to parse: " + Json.describeError(e));
    }
  }

  private ObjectNode parseRoot() {
    // Jackson reports no byte offsets for UTF-16 and UTF-32.
    if (parser.nextToken() != JsonToken.START_OBJECT
        || parser.currentTokenLocation().getByteOffset() < 0) {
      throw Mapping.createParsingError("failed to parse: the source must be a UTF-8 JSON object");
    }
    parseObject(mapping.getRootObject());
    if (parser.nextToken() != null) {
      throw Mapping.createParsingError("failed to parse: found extra data after the JSON object");
    }
    if (!index.getStream().isEmpty() && dynamicFields.isEmpty() && timestampCount != 1) {
      throw Mapping.createParsingError(
          "failed to parse: documents must contain a single-valued timestamp field '@timestamp' of date type");
    }
    return dynamicFields;
  }

  private void parseObject(ObjectField object) {
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      memberStart = getTokenOffset();
      parser.nextToken();
      document.hasDocCount |= object.name().isEmpty() && name.equals("_doc_count");
      List<String> names;
      try {
        names = Mapping.splitPath(name);
      } catch (ConvoyException invalidName) {
        skipViolatingValue(object.name(), invalidName);
        continue;
      }
      memberComponentCount = names.size();
      parseProperty(object, names);
    }
  }

  /** Parses the value of a property whose dotted name has the components {@code names}. */
  private void parseProperty(ObjectField parent, List<String> names) {
    String path = parent.resolvePath(names.getFirst());
    MappedField field = mapping.findField(path);
    ObjectField object = mapping.findObject(path);
    if (field != null && field.isAlias()) {
      skipViolatingValue(
          path, Mapping.createParsingError("Cannot write to the field alias [" + path + "]"));
    } else if (field != null && field.conversion() instanceof Conversion.Flattened) {
      parseFlattenedMember(field, memberComponentCount - names.size() + 1);
    } else if (field != null && names.size() == 1) {
      parseFieldValue(field);
    } else if (field != null) {
      // Such a null maps nothing, so it can precede the field in a stored document.
      if (!parser.hasToken(JsonToken.VALUE_NULL)) {
        skipViolatingValue(
            path, ValueConverter.createError(field, "it has no property [" + names.get(1) + "]"));
      }
    } else if (object == null) {
      parseUnmapped(parent, names);
    } else if (!object.enabled()) {
      parseUnindexed(path.hashCode() + names.hashCode());
    } else if (names.size() == 1) {
      parseObjectValue(object);
    } else {
      parseProperty(object, names.subList(1, names.size()));
    }
  }

  private void parseFlattenedMember(MappedField field, int fieldComponentCount) {
    boolean isString = parser.hasToken(JsonToken.VALUE_STRING);
    parser.skipChildren();
    int start = getTokenOffset();
    int end =
        isString
            ? ValueScanner.findStringEnd(document.buffer, start + 1, document.sourceEnd) + 1
            : start + parser.getStringLength();
    // The end of a malformed string is unknown; the parser fails at the next token.
    if (end > start) {
      addValue(
          new BoundValue(Binding.ofMember(field, fieldComponentCount, level), memberStart, end));
    }
  }

  private int getTokenOffset() {
    return document.sourceStart + (int) parser.currentTokenLocation().getByteOffset();
  }

  private void parseObjectValue(ObjectField object) {
    switch (parser.currentToken()) {
      case START_OBJECT -> parseObject(object);
      case START_ARRAY -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          parseObjectValue(object);
        }
      }
      case VALUE_NULL -> {}
      default ->
          skipViolatingValue(
              object.name(),
              Mapping.createParsingError(
                  "object mapping for ["
                      + object.name()
                      + "] expected an object, but found a concrete value"));
    }
  }

  private void parseFieldValue(MappedField field) {
    try {
      JsonToken token = parser.currentToken();
      if (token == JsonToken.START_ARRAY) {
        parseFieldArray(field);
      } else if (token == JsonToken.VALUE_NULL
          && field.nullValue() == null
          && field.multiFields().stream().allMatch(multiField -> multiField.nullValue() == null)) {
        return;
      } else if (field.type() == FieldType.GEO_POINT) {
        parsePoint(field, token == JsonToken.START_OBJECT, GeoPoint::readObjectOrString);
      } else if (token == JsonToken.START_OBJECT
          && mapping.ignoresMalformed(field, index.getSettingsMap())) {
        parseUnindexed(field.name().hashCode());
      } else if (token == JsonToken.START_OBJECT) {
        skipViolatingValue(
            field.name(),
            ValueConverter.createError(field, "expected a value but found an object"));
      } else {
        addFieldValue(field);
      }
    } catch (IllegalArgumentException e) {
      throw ValueConverter.createError(field, e.getMessage());
    }
  }

  private void parseFieldArray(MappedField field) {
    if (parser.nextToken().isNumeric() && field.type() == FieldType.GEO_POINT) {
      parsePoint(field, true, GeoPoint::readCoordinateArray);
    }
    while (parser.currentToken() != JsonToken.END_ARRAY) {
      parseFieldValue(field);
      parser.nextToken();
    }
  }

  /** Under {@code ignore_malformed}, a point with an invalid structure adds no values. */
  private void parsePoint(
      MappedField field, boolean isContainer, BiConsumer<JsonParser, Consumer<Role>> reader) {
    int outerDepth = parser.streamReadContext().getNestingDepth() - (isContainer ? 1 : 0);
    List<BoundValue> parts = new ArrayList<>(2);
    try {
      reader.accept(parser, role -> parts.add(locateValue(bindField(field, role))));
      parts.forEach(this::addValue);
    } catch (IllegalArgumentException malformed) {
      if (!mapping.ignoresMalformed(field, index.getSettingsMap())) {
        reportViolation(field.name(), ValueConverter.createError(field, malformed.getMessage()));
      }
      while (parser.streamReadContext().getNestingDepth() > outerDepth) {
        parser.nextToken();
      }
    }
  }

  private void parseUnmapped(ObjectField parent, List<String> names) {
    String path = parent.resolvePath(names.getFirst());
    if (Mapping.isMetadataField(path)) {
      throw Mapping.createParsingError(
          "Field [" + path + "] is a metadata field and cannot be added inside a document");
    }
    if (parent.dynamic() == Dynamic.STRICT) {
      skipViolatingValue(
          path,
          new ConvoyException(
              ErrorCode.STRICT_DYNAMIC_MAPPING,
              "mapping set to strict, dynamic introduction of [%s] within [%s] is not allowed"
                  .formatted(names.getFirst(), parent.name().isEmpty() ? "_doc" : parent.name())));
      return;
    }
    Mapping.checkFieldCount(dynamicFields.size(), index.getSettingsMap());
    if (parent.dynamic() == Dynamic.FALSE) {
      parseUnindexed(path.hashCode() + names.hashCode());
    } else if (names.size() == 1) {
      inferFromValue(path);
    } else {
      if (!dynamicFields.has(path) && !parser.hasToken(JsonToken.VALUE_NULL)) {
        addDynamicField(path, mapping.getDynamicRules().inferObjectDefinition(path));
      }
      parser.skipChildren();
    }
  }

  private void inferFromValue(String path) {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_ARRAY) {
      JsonNode definition =
          dynamicFields.has(path) ? null : mapping.getDynamicRules().findArrayDefinition(path);
      if (definition != null) {
        addDynamicField(path, definition);
      }
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        inferFromValue(path);
      }
    } else if (token != JsonToken.VALUE_NULL) {
      addDynamicField(path, extendDefinition(path, token));
    }
    parser.skipChildren();
  }

  /** If violations are skipped, the earlier values decide, and the next pass reports the rest. */
  private JsonNode extendDefinition(String path, JsonToken token) {
    JsonNode current = dynamicFields.get(path);
    try {
      return mapping.getDynamicRules().extendDefinition(path, current, token, parser.getString());
    } catch (ConvoyException typeConflict) {
      if (!skipsViolations || current == null) {
        throw typeConflict;
      }
      return current;
    }
  }

  private void addDynamicField(String path, JsonNode definition) {
    MappingRequestLimits.checkPathLength(path);
    dynamicFields.set(path, definition);
  }

  /** Leaves the current value unindexed, or throws {@code error}. */
  private void skipViolatingValue(String path, ConvoyException error) {
    reportViolation(path, error);
    parseUnindexed(path.hashCode());
  }

  private void reportViolation(String path, ConvoyException error) {
    if (!skipsViolations) {
      throw error;
    }
    document.addViolation(path, error);
  }

  private void parseUnindexed(int pathHash) {
    switch (parser.currentToken()) {
      case START_OBJECT -> {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          parseUnindexed(31 * pathHash + name.hashCode());
        }
      }
      case START_ARRAY -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          parseUnindexed(pathHash);
        }
      }
      case VALUE_NULL -> {}
      default ->
          addValue(
              locateValue(Binding.ofUnindexed(pathHash, parser.hasToken(JsonToken.VALUE_STRING))));
    }
  }

  private void addFieldValue(MappedField field) {
    if (field.type() == FieldType.DATE
        && field.name().equals(Mapping.TIMESTAMP_FIELD)
        && (field.nullValue() != null || !parser.hasToken(JsonToken.VALUE_NULL))) {
      timestampCount++;
    }
    BoundValue value = locateValue(bindField(field, Role.VALUE));
    // Every copy fails on an immense term, so the log must not bind it to the field.
    if (skipsViolations && value.end - value.start > IndexWriter.MAX_TERM_LENGTH) {
      try {
        new ValueConverter(false)
            .convertValue(
                mapping,
                value.binding,
                document.buffer,
                value.start,
                value.end,
                new DocumentParser.IndexedByteCounter(Long.MAX_VALUE));
      } catch (ConvoyException immenseTerm) {
        skipViolatingValue(field.name(), immenseTerm);
        return;
      }
    }
    addValue(value);
  }

  private Binding bindField(MappedField field, Role role) {
    boolean quoted = parser.hasToken(JsonToken.VALUE_STRING);
    if (lastBinding == null
        || lastBinding.targets().getFirst().ordinal() != field.ordinal()
        || lastBinding.role() != role
        || lastBinding.quoted() != quoted) {
      lastBinding = Binding.ofField(field, role, quoted, level);
    }
    return lastBinding;
  }

  private void addValue(BoundValue value) {
    document.addValue(value.binding, value.start, value.end, ParsedDocument.UNKNOWN_EDGE);
  }

  private BoundValue locateValue(Binding binding) {
    int start = getTokenOffset();
    // The end of a malformed string is -1; the parser then fails at the next token.
    int end =
        binding.quoted()
            ? ValueScanner.findStringEnd(document.buffer, ++start, document.sourceEnd)
            : start + parser.getStringLength();
    return new BoundValue(binding, start, end);
  }
}
