package dev.convoy.index.search.hit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.index.document.FieldVisitor;
import dev.convoy.index.document.SourceValues;
import dev.convoy.index.mapping.Conversion;
import dev.convoy.index.mapping.DateFormat;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.mapping.ObjectField;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.Wildcards;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Builds the {@code fields} of a hit, for the options {@code fields} and {@code docvalue_fields}.
 * Both read the source, which the hit has loaded anyway, and no column.
 */
public final class FieldFetcher {
  public static final FieldFetcher NONE =
      new FieldFetcher(MissingNode.getInstance(), Mapping.EMPTY);

  private static final int MAX_FORMAT_COUNT = 8;
  private static final int MAX_INITIAL_OUTPUT_BYTES = 4 << 10;

  private final Mapping mapping;

  /** A name gets the values of its last entry in {@code fields}, or else of all its formats. */
  private final Map<String, List<Selection>> selectionsByName = new LinkedHashMap<>();

  /** {@code format} is null unless the request gives a date one. */
  private record Selection(MappedField field, @Nullable DateFormat format, boolean isDocValue) {
    boolean hasNanos() {
      return field.conversion() instanceof Conversion.NanosDate;
    }

    boolean hasSameFormat(Selection other) {
      return (format == null || other.format == null)
          ? format == other.format
          : format.getPattern().equals(other.format.getPattern());
    }

    String getColumnName() {
      return hasNanos() ? field.columnName() + Conversion.NanosDate.SUFFIX : field.columnName();
    }
  }

  private record Point(double latitude, double longitude) {}

  /** Throws a 400 if the options in {@code body} do not fit {@code mapping}. */
  public FieldFetcher(JsonNode body, Mapping mapping) {
    this.mapping = mapping;
    addSelections("docvalue_fields", body);
    addSelections("fields", body);
  }

  /** Returns the JSON of the hit's {@code fields} object, or no bytes if it has no value. */
  byte[] fetchFields(byte[] source, SearchBudget budget) {
    if (selectionsByName.isEmpty()) {
      return Hit.NO_JSON;
    }
    var collector = new ValueCollector();
    selectionsByName
        .values()
        .forEach(
            selections ->
                collector.valuesByColumn.put(
                    selections.getFirst().getColumnName(), new ArrayList<>()));
    SourceValues.visitSource(source, mapping, collector);
    // Aliases and formats multiply a value, so each is formatted only as the output can take it.
    try (SearchBudget outputBudget = budget.createChild()) {
      var output = new JsonOutput(Math.min(2 * source.length, MAX_INITIAL_OUTPUT_BYTES));
      output.limitGrowth(outputBudget);
      JsonGenerator json = output.getGenerator();
      json.writeStartObject();
      boolean hasValue = false;
      for (Map.Entry<String, List<Selection>> entry : selectionsByName.entrySet()) {
        List<Selection> selections = entry.getValue();
        List<Object> stored =
            Objects.requireNonNull(
                collector.valuesByColumn.get(selections.getFirst().getColumnName()));
        hasValue |= writeField(entry.getKey(), selections, stored, json);
      }
      json.writeEndObject();
      ByteWriter bytes = output.finish();
      return hasValue ? bytes.toByteArray() : Hit.NO_JSON;
    }
  }

  /** Returns false, and writes nothing, if the field has no value. */
  private static boolean writeField(
      String name, List<Selection> selections, List<Object> stored, JsonGenerator json) {
    boolean hasValue = false;
    for (Selection selection : selections) {
      for (Iterator<?> values = formatValues(selection, stored); values.hasNext(); ) {
        if (!hasValue) {
          json.writeArrayPropertyStart(name);
          hasValue = true;
        }
        writeValue(values.next(), json);
      }
    }
    if (hasValue) {
      json.writeEndArray();
    }
    return hasValue;
  }

  /** Jackson's serializers of containers would wrap the budget's exception in one of their own. */
  private static void writeValue(Object value, JsonGenerator json) {
    switch (value) {
      case String text -> json.writeString(text);
      case List<?> elements -> {
        json.writeStartArray();
        elements.forEach(element -> writeValue(element, json));
        json.writeEndArray();
      }
      case Map<?, ?> properties -> {
        json.writeStartObject();
        properties.forEach((key, property) -> writeValue(property, json.writeName(key.toString())));
        json.writeEndObject();
      }
      default -> json.writePOJO(value);
    }
  }

  private void addSelections(String option, JsonNode body) {
    boolean isDocValue = option.equals("docvalue_fields");
    List<JsonNode> elements = Options.toList(body.path(option));
    SearchLimits.checkLimit(
        "[" + option + "] length", elements.size(), SearchLimits.MAX_CLAUSE_COUNT);
    for (JsonNode element : elements) {
      Options options =
          Options.parse(
              option,
              element.isObject()
                  ? Options.removeDefaults(element, Map.of("include_unmapped", "false"))
                  : Json.MAPPER.createObjectNode().set("field", element),
              "field",
              "format");
      for (MappedField field : listFields(options.getString("field"), isDocValue)) {
        if (options.has("format") && field.type() != FieldType.DATE) {
          throw Fields.createTypeError(field, "format");
        }
        var selection = new Selection(field, options.findDateFormat(), isDocValue);
        List<Selection> selections =
            selectionsByName.computeIfAbsent(field.name(), _ -> new ArrayList<>());
        if (!isDocValue) {
          selections.clear();
        }
        if (selections.stream().noneMatch(selection::hasSameFormat)) {
          selections.add(selection);
        }
        SearchLimits.checkLimit(
            "the formats of [" + field.name() + "]", selections.size(), MAX_FORMAT_COUNT);
      }
    }
  }

  private List<MappedField> listFields(String pattern, boolean isDocValue) {
    if (pattern.contains("*")) {
      return mapping.listVisibleFields().stream()
          .filter(field -> Wildcards.matches(pattern, field.name()))
          .filter(field -> !isDocValue || Fields.hasDocValues(field))
          .toList();
    }
    if (Mapping.isMetadataField(pattern)) {
      throw Options.createError("[fields] cannot return the metadata field [" + pattern + "]");
    }
    MappedField field =
        isDocValue ? Fields.findDocValuesField(mapping, pattern) : mapping.findField(pattern);
    if (!isDocValue && (isInNestedObject(pattern) || (field != null && field.isBinary()))) {
      throw ConvoyException.illegalArgument(
          "[fields] cannot return the [binary] or [nested] value [%s]; select it with [_source]"
              .formatted(pattern));
    }
    return field == null ? List.of() : List.of(field);
  }

  private boolean isInNestedObject(String name) {
    for (int end = name.indexOf('.'); end >= 0; end = name.indexOf('.', end + 1)) {
      ObjectField object = mapping.findObject(name.substring(0, end));
      if (object != null && object.isNested()) {
        return true;
      }
    }
    return false;
  }

  private static Iterator<?> formatValues(Selection selection, List<Object> values) {
    MappedField field = selection.field;
    if (field.findConstant() != null) {
      return List.of(field.findConstant()).iterator();
    }
    if (field.conversion() instanceof Conversion.Flattened flattened) {
      return formatLeaves(flattened, values).iterator();
    }
    List<Object> ordered = values;
    if (selection.isDocValue) {
      ordered =
          new ArrayList<>(field.type().isStoredAsTerm() ? new LinkedHashSet<>(values) : values);
      ordered.sort(
          field.type() == FieldType.GEO_POINT
              ? Comparator.comparingDouble(point -> ((Point) point).latitude)
              : Values::compare);
    }
    return ordered.stream().map(value -> formatValue(selection, value)).iterator();
  }

  /** The field itself has one object, with the values of each dotted key. */
  private static List<?> formatLeaves(Conversion.Flattened flattened, List<Object> terms) {
    Map<String, List<String>> valuesByKey = new LinkedHashMap<>();
    for (Object term : terms) {
      String[] parts = term.toString().split(String.valueOf(Conversion.Flattened.SEPARATOR), 2);
      if (!parts[0].isEmpty()) {
        valuesByKey.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1]);
      }
    }
    if (!flattened.key().isEmpty() || valuesByKey.isEmpty()) {
      return valuesByKey.getOrDefault(flattened.key(), List.of());
    }
    Map<String, Object> object = new LinkedHashMap<>();
    valuesByKey.forEach(
        (key, values) -> object.put(key, values.size() == 1 ? values.getFirst() : values));
    return List.of(object);
  }

  private static Object formatValue(Selection selection, Object value) {
    FieldType type = selection.field.type();
    if (value instanceof Point(double latitude, double longitude)) {
      return selection.isDocValue
          ? GeoEncodingUtils.decodeLatitude(GeoEncodingUtils.encodeLatitude(latitude))
              + ", "
              + GeoEncodingUtils.decodeLongitude(GeoEncodingUtils.encodeLongitude(longitude))
          : new TreeMap<>(Map.of("type", "Point", "coordinates", List.of(longitude, latitude)))
              .reversed();
    }
    if (!(value instanceof Long stored)) {
      return value.toString();
    }
    return switch (type) {
      case BOOLEAN -> stored != 0;
      case DATE -> {
        DateFormat format =
            Objects.requireNonNullElse(selection.format, selection.field.dateFormat());
        yield selection.hasNanos()
            ? format.formatNanos(stored, ZoneOffset.UTC)
            : format.formatMillis(stored);
      }
      case FLOAT ->
          selection.isDocValue ? (Object) type.decodeDouble(stored) : Values.decode(type, stored);
      default -> Values.decode(type, stored);
    };
  }

  private static final class ValueCollector implements FieldVisitor {
    final Map<String, List<Object>> valuesByColumn = new HashMap<>();

    @Override
    public boolean acceptsField(MappedField field) {
      return valuesByColumn.containsKey(field.name());
    }

    @Override
    public void visitKeyword(MappedField field, byte[] bytes, int offset, int length) {
      addValue(field, Values.decodeTerm(field.type(), new String(bytes, offset, length, UTF_8)));
    }

    @Override
    public void visitText(MappedField field, byte[] bytes, int offset, int length) {
      visitKeyword(field, bytes, offset, length);
    }

    @Override
    public void visitLong(MappedField field, long value) {
      addValue(field, value);
    }

    @Override
    public void visitCoordinates(MappedField field, double latitude, double longitude) {
      addValue(field, new Point(latitude, longitude));
    }

    @Override
    public void visitGeoPoint(MappedField field, int latitude, int longitude) {
      visitCoordinates(
          field,
          GeoEncodingUtils.decodeLatitude(latitude),
          GeoEncodingUtils.decodeLongitude(longitude));
    }

    private void addValue(MappedField field, Object value) {
      Objects.requireNonNull(valuesByColumn.get(field.name())).add(value);
    }
  }
}
