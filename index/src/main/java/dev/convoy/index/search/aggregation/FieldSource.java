package dev.convoy.index.search.aggregation;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.mapping.DateFormat;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.IpAddress;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.KeywordReader;
import dev.convoy.index.search.common.KeywordText;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.ValueParser;
import dev.convoy.index.search.common.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The {@code field}, {@code missing}, {@code format} and {@code time_zone} options. */
final class FieldSource {
  private static final long MISSING_TERM_ID = -1;
  private static final int LIVE_KEY_BYTES = 128;
  private static final MappedField INDEX_FIELD = Fields.createField("_index", FieldType.KEYWORD);

  private final String operation;
  private final String name;
  private final @Nullable String missing;
  private final boolean isMissingNumber;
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
    this.isMissingNumber = options.get("missing").isNumber();
    this.parser = new ValueParser(nowMillis, options);
    this.unmappedField = Fields.createField(name, unmappedType);
  }

  void resolve(FieldLookup lookup) {
    MappedField own =
        name.equals(INDEX_FIELD.name())
            ? INDEX_FIELD
            : Fields.findDocValuesField(lookup.getMapping(), name);
    if (own != null && !supportsType(own.type())) {
      throw Fields.createTypeError(own, operation);
    }
    if (own != null && parser.format() != null && own.type() != FieldType.DATE) {
      throw Fields.createTypeError(own, "format");
    }
    boolean isMappedInTarget = !lookup.listTargetDefinitions(name).isEmpty();
    MappedField field = selectField(lookup);
    if (missing != null && field.type().isStoredAsLong()) {
      long stored = parser.parseStoredValue(lookup.addTargetFormats(field), missing);
      if (!Double.isFinite(field.type().decodeDouble(stored))) {
        throw Options.createError("[missing] must be finite but was [%.64s]".formatted(missing));
      }
    }
    if (own != null || (missing != null && isMappedInTarget)) {
      lookup.getAggregatedFields().add(field);
    }
  }

  MappedField getField(ShardContext shard) {
    return shard.lookup.addTargetFormats(selectField(shard.lookup));
  }

  MappedField getField(RenderContext context) {
    return context
        .fields
        .findField(name)
        .filter(field -> supportsType(field.type()))
        .orElse(unmappedField);
  }

  /** Returns whether another mapping of the target can turn this shard's keys into keywords. */
  boolean mayConvertKeys(ShardContext shard) {
    List<MappedField> definitions = shard.lookup.listTargetDefinitions(name);
    return definitions.size() > 1
        && Fields.findCommonType(definitions) == FieldType.KEYWORD
        && getField(shard).type() != FieldType.KEYWORD;
  }

  Object convertKey(RenderContext context, Object key) {
    return key instanceof String || getField(context).type() != FieldType.KEYWORD
        ? key
        : context.fields.convertToKeyword(name, key);
  }

  /**
   * Parses a bound of a range or histogram. A number for a date is in epoch milliseconds, unless a
   * {@code date_range} has a format that reads it.
   */
  double parseBound(MappedField field, JsonNode bound) {
    String text = Options.toText(operation, bound);
    if (field.type() == FieldType.DATE && !bound.isNumber()) {
      return (double) parser.parseDate(field.dateFormat(), text, false);
    }
    double number = ValueParser.parseDouble(name, text);
    if (field.type() == FieldType.DATE
        && operation.equals("date_range")
        && Double.isFinite(number)) {
      DateFormat format = Objects.requireNonNullElse(parser.format(), field.dateFormat());
      OptionalLong millis =
          format.tryParseMillis(
              BigDecimal.valueOf(number).stripTrailingZeros().toPlainString(),
              parser.zone(),
              false);
      return millis.isPresent() ? (double) millis.getAsLong() : number;
    }
    return number;
  }

  /** Returns the keys of all live documents of the shard, whether or not they match. */
  Set<Object> readLiveKeys(ShardContext shard) {
    Set<Object> keys = new HashSet<>();
    for (LeafReaderContext leaf : shard.searcher.getIndexReader().leaves()) {
      ColumnValues column = openColumn(shard, leaf);
      LongFunction<Object> toKey = openDecoder(shard, leaf);
      Bits liveDocs = leaf.reader().getLiveDocs();
      var seenValues = new LongHashSet();
      for (int start = 0, end; start < leaf.reader().maxDoc(); start = end) {
        shard.budget.checkDeadline();
        end = start + Math.min(ColumnValues.BATCH_SIZE, leaf.reader().maxDoc() - start);
        int[] docs =
            IntStream.range(start, end)
                .filter(doc -> liveDocs == null || liveDocs.get(doc))
                .toArray();
        for (int i = column.readBatch(docs, docs.length) - 1; i >= 0; i--) {
          if (seenValues.add(column.getValues()[i])) {
            Object key = toKey.apply(column.getValues()[i]);
            shard.budget.reserveBytes(
                LIVE_KEY_BYTES + (key instanceof String term ? 2L * term.length() : 0));
            keys.add(key);
          }
        }
      }
    }
    return keys;
  }

  ColumnValues openColumn(ShardContext shard, LeafReaderContext leaf) {
    var column = new ColumnValues(leaf.reader(), name, shard.budget);
    MappedField field = getField(shard);
    MappedField own = Fields.findField(shard.lookup.getMapping(), name);
    if (own != null && own.type() != field.type()) {
      column.convertIntegersToDoubles();
    }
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

  /**
   * Like {@link #openDecoder}, for keys that are hashed and so cannot be converted in the merge.
   */
  LongFunction<Object> openDistinctKeys(ShardContext shard, LeafReaderContext leaf) {
    LongFunction<Object> toKey = openDecoder(shard, leaf);
    if (!mayConvertKeys(shard)) {
      return toKey;
    }
    KeywordText text = shard.lookup.findKeywordText(name);
    return value ->
        text == null ? toKey.apply(value).toString() : text.formatDistinctKey(toKey.apply(value));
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

  private boolean supportsType(FieldType type) {
    return type.isStoredAsLong()
        || (type.isStoredAsTerm() && unmappedField.type().isStoredAsTerm());
  }

  /** Returns the definition under which the shards of a mapping read values and {@code missing}. */
  private MappedField selectField(FieldLookup lookup) {
    MappedField field = Fields.findField(lookup.getMapping(), name);
    if (field == null) {
      // A number can still become a keyword when results are merged, but not the reverse.
      field =
          lookup.listTargetDefinitions(name).stream()
              .filter(other -> supportsType(other.type()))
              .min(Comparator.comparing(other -> isMissingNumber && !other.type().isNumber()))
              .orElse(unmappedField);
    }
    boolean needsFraction =
        missing != null
            && field.type().isIntegral()
            && Options.parseDecimal(name, missing).stripTrailingZeros().scale() > 0;
    return needsFraction ? Fields.createField(name, FieldType.DOUBLE) : field;
  }
}
