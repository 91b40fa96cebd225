package dev.convoy.index.search.aggregation;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.IpAddress;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.KeywordReader;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.ValueParser;
import dev.convoy.index.search.common.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The {@code field}, {@code missing}, {@code format} and {@code time_zone} options. */
final class FieldSource {
  private static final long MISSING_TERM_ID = -1;
  private static final MappedField INDEX_FIELD = Fields.createField("_index", FieldType.KEYWORD);

  private final String operation;
  private final String name;
  private final @Nullable String missing;
  private final ValueParser parser;
  private final MappedField unmappedField;

  /** Receives each value of a document. */
  @FunctionalInterface
  interface NumberCollector {
    void collect(double value, Aggregation.State state);
  }

  /** Terms are accepted only if {@code unmappedType}, an unmapped field's type, is keyword. */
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
    if (!type.isStoredAsLong()
        && !(type.isStoredAsTerm() && unmappedField.type().isStoredAsTerm())) {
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

  /** Parses a bound of a range or histogram. */
  double parseBound(MappedField field, JsonNode bound) {
    String text = Options.toText(operation, bound);
    if (field.type() == FieldType.DATE && !bound.isNumber()) {
      return (double) parser.parseDate(field.dateFormat(), text, false);
    }
    return ValueParser.parseDouble(name, text);
  }

  ColumnValues openColumn(ShardContext shard, LeafReaderContext leaf) {
    var column = new ColumnValues(leaf.reader(), name, shard.budget);
    MappedField field = getField(shard);
    if (missing != null || name.equals(INDEX_FIELD.name())) {
      column.setMissingValue(
          field.type().isStoredAsTerm()
              ? MISSING_TERM_ID
              : parser.parseStoredValue(field, Objects.requireNonNull(missing)));
    }
    return column;
  }

  /** Returns whether {@link #openTermCounts} can replace the column and its decoder. */
  boolean isPlainKeyword(ShardContext shard) {
    return getField(shard).type() == FieldType.KEYWORD
        && missing == null
        && !name.equals(INDEX_FIELD.name());
  }

  /** Counts terms for a top-level aggregation, which reads them from {@code shard} at the end. */
  Aggregation.SegmentCollector openTermCounts(ShardContext shard, LeafReaderContext leaf) {
    Column column = ColumnValues.findColumn(leaf.reader(), name);
    if (column == null) {
      return (_, _, _) -> {};
    }
    var counts = new TermCounts(column, openColumn(shard, leaf), shard.budget);
    shard.termCounts.computeIfAbsent(this, _ -> new ArrayList<>()).add(counts);
    return (docs, _, count) -> counts.addDocuments(docs, count);
  }

  /** Passes the terms that {@link #openTermCounts} counted, and their document counts. */
  void visitCountedTerms(ShardContext shard, ObjLongConsumer<BytesRef> visitor) {
    List<TermCounts> segments = shard.termCounts.get(this);
    if (segments != null) {
      TermCounts.mergeSegments(segments, visitor);
    }
  }

  Aggregation.SegmentCollector openNumbers(
      ShardContext shard, LeafReaderContext leaf, NumberCollector target) {
    ColumnValues column = openColumn(shard, leaf);
    FieldType type = getField(shard).type();
    return (docs, states, count) -> {
      int valueCount = column.readBatch(docs, count);
      for (int i = 0; i < valueCount; i++) {
        target.collect(type.decodeDouble(column.getValues()[i]), states[column.getRows()[i]]);
      }
    };
  }

  /** Returns the function from a value of {@link #openColumn} to its bucket key. */
  LongFunction<Object> openDecoder(ShardContext shard, LeafReaderContext leaf) {
    FieldType type = getField(shard).type();
    if (!type.isStoredAsTerm()) {
      return stored -> Values.decodeKey(type, stored);
    }
    if (name.equals(INDEX_FIELD.name())) {
      return _ -> shard.searcher.getIndexName();
    }
    Object missingValue =
        missing != null && type == FieldType.IP ? IpAddress.parse(missing) : missing;
    KeywordReader keywords = KeywordReader.open(leaf.reader(), name);
    return id ->
        keywords == null || id == MISSING_TERM_ID
            ? Objects.requireNonNull(missingValue)
            : Values.decodeTerm(type, keywords.readTerm((int) id));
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
