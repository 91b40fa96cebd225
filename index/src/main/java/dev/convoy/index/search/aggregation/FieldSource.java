package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.KeywordReader;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.ValueParser;
import dev.convoy.index.search.common.Values;
import java.io.IOException;
import java.util.Objects;
import java.util.function.LongFunction;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The {@code field}, {@code missing}, {@code format} and {@code time_zone} options. */
final class FieldSource {
  private static final MappedField INDEX_FIELD = Fields.createField("_index", FieldType.KEYWORD);

  private final String operation;
  private final String name;
  private final @Nullable String missing;
  private final ValueParser parser;
  private final MappedField unmappedField;

  /** The numeric doc values of one segment, ascending per document. */
  final class NumericReader {
    final FieldType type;
    private final SortedNumericDocValues values;
    private final long missingValue;
    private boolean isMissing;

    private NumericReader(MappedField field, LeafReader reader) throws IOException {
      type = field.type();
      values = DocValues.getSortedNumeric(reader, name);
      missingValue = missing == null ? 0 : parser.parseStoredValue(field, missing);
    }

    /** Moves to {@code doc} and returns the number of its values. */
    int advance(int doc) throws IOException {
      isMissing = !values.advanceExact(doc);
      if (isMissing) {
        return missing == null ? 0 : 1;
      }
      return values.docValueCount();
    }

    long nextStoredValue() throws IOException {
      return isMissing ? missingValue : values.nextValue();
    }

    double nextDouble() throws IOException {
      return type.decodeDouble(nextStoredValue());
    }
  }

  /** Receives each distinct key of a document. */
  @FunctionalInterface
  interface KeyCollector {
    void collect(int doc, Object key, Aggregation.State state) throws IOException;
  }

  /** Keywords are accepted only if {@code unmappedType}, an unmapped field's type, is keyword. */
  FieldSource(String operation, Options options, long nowMillis, FieldType unmappedType) {
    this.operation = operation;
    this.name = options.getString("field");
    this.missing = options.findString("missing");
    this.parser = new ValueParser(nowMillis, options);
    this.unmappedField = Fields.createField(name, unmappedType);
  }

  void resolve(Mapping mapping, AggregatedFields fields) {
    MappedField field =
        name.equals(INDEX_FIELD.name()) ? INDEX_FIELD : Fields.findDocValuesField(mapping, name);
    if (field == null) {
      return;
    }
    FieldType type = field.type();
    if (!type.isStoredAsLong() && type != unmappedField.type()) {
      throw Fields.createTypeError(field, operation);
    }
    if (parser.format() != null && type != FieldType.DATE) {
      throw Fields.createTypeError(field, "format");
    }
    if (missing != null && type.isStoredAsLong()) {
      var _ = parser.parseStoredValue(field, missing);
    }
    fields.add(field);
  }

  MappedField getField(ShardContext shard) {
    return Objects.requireNonNullElse(Fields.findField(shard.mapping, name), unmappedField);
  }

  MappedField getField(RenderContext context) {
    return Objects.requireNonNullElse(context.fields.find(name), unmappedField);
  }

  /** Parses a bound of a range or histogram, rounded like the values of {@code field}. */
  double parseBound(MappedField field, JsonNode bound) {
    String text = Options.toText(operation, bound);
    if (field.type() == FieldType.DATE && !bound.isNumber()) {
      return (double) parser.parseDate(field.dateFormat(), text, false);
    }
    double value = ValueParser.parseDouble(name, text);
    return field.type() == FieldType.FLOAT ? (float) value : value;
  }

  NumericReader openNumbers(ShardContext shard, LeafReaderContext leaf) throws IOException {
    return new NumericReader(getField(shard), leaf.reader());
  }

  /** Passes each distinct value of a document to {@code target}. */
  Aggregation.SegmentCollector openValues(
      ShardContext shard, LeafReaderContext leaf, KeyCollector target) throws IOException {
    if (getField(shard).type() != FieldType.KEYWORD) {
      NumericReader numbers = openNumbers(shard, leaf);
      return mapNumbers(numbers, stored -> Values.decodeKey(numbers.type, stored), target);
    }
    if (name.equals(INDEX_FIELD.name())) {
      return (doc, state) -> target.collect(doc, shard.searcher.getIndexName(), state);
    }
    var keywords = new KeywordReader(leaf.reader(), name);
    return (doc, state) -> {
      int valueCount = keywords.advance(doc);
      for (int i = 0; i < valueCount; i++) {
        target.collect(doc, keywords.nextValue(), state);
      }
      if (valueCount == 0 && missing != null) {
        target.collect(doc, missing, state);
      }
    };
  }

  /** Passes each distinct key of a document to {@code target}. {@code toKey} is monotonic. */
  static Aggregation.SegmentCollector mapNumbers(
      NumericReader numbers, LongFunction<Object> toKey, KeyCollector target) {
    return (doc, state) -> {
      Object previousKey = null;
      for (int remaining = numbers.advance(doc); remaining > 0; remaining--) {
        Object key = toKey.apply(numbers.nextStoredValue());
        if (previousKey == null || !key.equals(previousKey)) {
          target.collect(doc, key, state);
        }
        previousKey = key;
      }
    };
  }

  /** Returns the text form of a date or boolean, or null for other types. */
  @Nullable String formatValue(RenderContext context, Object value) {
    MappedField field = getField(context);
    if (!(value instanceof Number number)) {
      return null;
    }
    return switch (field.type()) {
      case DATE -> parser.formatDate(field.dateFormat(), number.longValue());
      case BOOLEAN -> Boolean.toString(number.doubleValue() != 0);
      default -> null;
    };
  }

  /** Writes a metric and its text form, if any. NaN stands for no value. */
  void renderMetric(RenderContext context, String property, double value) {
    if (Double.isNaN(value)) {
      context.json.writeNullProperty(property);
      return;
    }
    context.json.writeNumberProperty(property, value);
    renderText(context, property, value);
  }

  void renderText(RenderContext context, String property, Object value) {
    String text = formatValue(context, value);
    if (text != null) {
      context.json.writeStringProperty(property + "_as_string", text);
    }
  }
}
