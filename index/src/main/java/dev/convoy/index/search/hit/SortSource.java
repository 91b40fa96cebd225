package dev.convoy.index.search.hit;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.document.GeoPoint;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.engine.column.ValueCursor;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.IpAddress;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.KeywordReader;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.Scores;
import dev.convoy.index.search.common.ValueParser;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A {@link SortKey} resolved against one mapping: reads the key's value of each document. */
final class SortSource {
  static final int NO_RANK = Integer.MIN_VALUE;

  private final SortKey key;
  private final MappedField field;
  private final ValueParser parser;
  private final @Nullable Object missingValue;

  @FunctionalInterface
  interface ValueReader {
    @Nullable Object read(int doc) throws IOException;
  }

  /** The first and the last value that some documents can have, in sort order. */
  record Span(@Nullable Object first, @Nullable Object last) {}

  SortSource(SortKey key, Mapping mapping, ValueParser parser) {
    this.key = key;
    this.field = resolveField(key, mapping);
    this.parser = parser;
    FieldType type = field.type();
    if ((type == FieldType.GEO_POINT) != (key.origin() != null)
        || (isArithmetic() && type.isStoredAsTerm())) {
      throw Fields.createTypeError(field, "this sort");
    }
    this.missingValue = computeMissingValue();
  }

  /** Converts an element of {@code search_after}. */
  @Nullable Object parseValue(JsonNode node) {
    if (node.isNull()) {
      return missingValue;
    }
    // Hits show dates and booleans as integers, whatever the field's format is.
    if ((field.type() == FieldType.DATE || field.type() == FieldType.BOOLEAN)
        && node.isIntegralNumber()
        && node.canConvertToLong()) {
      return node.longValue();
    }
    return parseText(Options.toText("search_after", node));
  }

  ValueReader openReader(SnapshotSearcher searcher, LeafReader reader, Scores scores)
      throws IOException {
    return switch (key.field()) {
      case SortKey.SCORE -> scores::getScore;
      case "_index" -> _ -> searcher.getIndexName();
      case "_doc", "_id", "_shard_doc" -> {
        NumericDocValues seqNos = DocValues.getNumeric(reader, ShardSnapshot.SEQ_NO_FIELD);
        yield doc -> deriveFromSeqNo(searcher, HitPlan.readSeqNo(seqNos, doc));
      }
      default ->
          field.type().isStoredAsTerm() ? openKeywordReader(reader) : openNumericReader(reader);
    };
  }

  /**
   * Returns each document's position in the sort order of a single-valued keyword, which is far
   * cheaper than its value. It is {@link #NO_RANK} for other keys and for missing values.
   */
  IntUnaryOperator openRanks(LeafReader reader) {
    Column column =
        field.type() == FieldType.KEYWORD && !key.field().startsWith("_")
            ? ColumnValues.findColumn(reader, field.name())
            : null;
    // A memory tail, which has no cache key, would have to sort its terms.
    if (column == null
        || !column.documents().isSingleValued()
        || ((ColumnLeafReader) reader).getColumns().getCacheKey() == null) {
      return _ -> NO_RANK;
    }
    ValueCursor cursor = column.documents().openCursor();
    InvertedIndex terms = Objects.requireNonNull(column.terms());
    int sign = key.descending() ? -1 : 1;
    return doc ->
        cursor.advanceExact(doc)
            ? sign * terms.getOrdinal((int) column.values().get(cursor.getStart()))
            : NO_RANK;
  }

  /** Returns the span of a block of {@link ValueBounds}, or null if this key has no bounds. */
  @Nullable Span findSpan(
      SnapshotSearcher searcher, LeafReader reader, int block, @Nullable Float constantScore)
      throws IOException {
    if (key.field().equals(SortKey.SCORE)) {
      return constantScore == null ? null : new Span(constantScore, constantScore);
    }
    boolean followsSeqNo = key.field().equals("_doc") || key.field().equals("_shard_doc");
    Column column =
        ColumnValues.findColumn(reader, followsSeqNo ? ShardSnapshot.SEQ_NO_FIELD : field.name());
    if (column == null || column.bounds() == null || isArithmetic()) {
      return null;
    }
    ValueBounds bounds = column.bounds();
    long minimum = bounds.getMinimum(block);
    long maximum = bounds.getMaximum(block);
    if (minimum > maximum) {
      return new Span(missingValue, missingValue);
    }
    List<@Nullable Object> values = new ArrayList<>(3);
    for (long stored : new long[] {minimum, maximum}) {
      values.add(
          followsSeqNo ? deriveFromSeqNo(searcher, stored) : Values.decode(field.type(), stored));
    }
    if (column.documents().documentCount() < reader.maxDoc()) {
      values.add(missingValue);
    }
    values.sort(key::compare);
    return new Span(values.getFirst(), values.getLast());
  }

  private boolean isArithmetic() {
    return key.mode() == SortKey.Mode.SUM || key.mode() == SortKey.Mode.AVG;
  }

  private Object deriveFromSeqNo(SnapshotSearcher searcher, long seqNo) throws IOException {
    ShardSnapshot snapshot = searcher.getSnapshot();
    return switch (key.field()) {
      case "_id" -> snapshot.readDocument(seqNo).id();
      case "_shard_doc" -> snapshot.getShardId() + "-" + HexFormat.of().toHexDigits(seqNo);
      default -> seqNo;
    };
  }

  private ValueReader openKeywordReader(LeafReader reader) {
    KeywordReader values = KeywordReader.open(reader, field.name());
    if (values == null) {
      return _ -> missingValue;
    }
    return doc -> {
      String selected = values.readExtreme(doc, key.mode() == SortKey.Mode.MAX);
      return selected == null ? missingValue : Values.decodeTerm(field.type(), selected);
    };
  }

  private ValueReader openNumericReader(LeafReader reader) throws IOException {
    SortedNumericDocValues values = DocValues.getSortedNumeric(reader, field.name());
    return doc -> values.advanceExact(doc) ? reduceValues(values) : missingValue;
  }

  private Object reduceValues(SortedNumericDocValues values) throws IOException {
    FieldType type = field.type();
    int count = values.docValueCount();
    if (key.origin() == null && (count == 1 || key.mode() == SortKey.Mode.MIN)) {
      return Values.decode(type, values.nextValue());
    }
    var statistics = new DoubleSummaryStatistics();
    long lastValue = 0;
    for (int i = 0; i < count; i++) {
      lastValue = values.nextValue();
      statistics.accept(decodeDouble(lastValue));
    }
    double reduced =
        switch (key.mode()) {
          case MIN -> statistics.getMin();
          case MAX -> statistics.getMax();
          case SUM -> statistics.getSum();
          case AVG -> statistics.getAverage();
        };
    if (key.origin() != null) {
      return reduced;
    }
    if (key.mode() == SortKey.Mode.MAX) {
      return Values.decode(type, lastValue);
    }
    return Values.decode(
        type, type.isFloatingPoint() ? type.encodeDouble(reduced) : Math.round(reduced));
  }

  private double decodeDouble(long storedValue) {
    GeoPoint origin = key.origin();
    if (origin == null) {
      return field.type().decodeDouble(storedValue);
    }
    double latitude = GeoEncodingUtils.decodeLatitude((int) (storedValue >> Integer.SIZE));
    double longitude = GeoEncodingUtils.decodeLongitude((int) storedValue);
    return SloppyMath.haversinMeters(origin.latitude(), origin.longitude(), latitude, longitude)
        / key.unitMeters();
  }

  /** A missing number sorts as the extreme value of its type, which is also what hits show. */
  private @Nullable Object computeMissingValue() {
    if (!key.missing().equals(SortKey.FIRST) && !key.missing().equals(SortKey.LAST)) {
      return parseText(key.missing());
    }
    boolean isLargest = key.missing().equals(SortKey.LAST) != key.descending();
    return switch (field.type()) {
      case KEYWORD, TEXT, IP -> null;
      case GEO_POINT -> Double.POSITIVE_INFINITY;
      case FLOAT, DOUBLE -> isLargest ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
      case LONG, DATE -> isLargest ? Long.MAX_VALUE : Long.MIN_VALUE;
      default -> (long) (isLargest ? Integer.MAX_VALUE : Integer.MIN_VALUE);
    };
  }

  private Object parseText(String text) {
    return switch (field.type()) {
      case KEYWORD, TEXT -> text;
      case IP -> IpAddress.parse(text);
      case GEO_POINT -> ValueParser.parseDouble(field.name(), text);
      default -> Values.decode(field.type(), parser.parseStoredValue(field, text));
    };
  }

  private static MappedField resolveField(SortKey key, Mapping mapping) {
    String name = key.field();
    MappedField field =
        switch (name) {
          case SortKey.SCORE -> Fields.createField(name, FieldType.FLOAT);
          case "_doc" -> Fields.createField(name, FieldType.LONG);
          case "_id", "_index", "_shard_doc" -> Fields.createField(name, FieldType.KEYWORD);
          default -> Fields.findDocValuesField(mapping, name);
        };
    if (field != null) {
      return field;
    }
    if (key.unmappedType() == null) {
      throw new ConvoyException(
          ErrorCode.QUERY_SHARD, "No mapping found for [" + name + "] in order to sort on");
    }
    return Fields.createField(name, key.unmappedType());
  }
}
