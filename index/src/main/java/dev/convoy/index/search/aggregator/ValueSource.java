package dev.convoy.index.search.aggregator;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.match.DocumentSet;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * A field as one mapping's aggregations read it.
 *
 * @param convertsIntegers whether an integer column is read as the type double
 * @param hasUnsignedPeer whether a mapping of the target has the field as an {@code unsigned_long}
 * @param missingNumber the stored value of a document without one
 * @param missingTerm the term of a document without one
 */
public record ValueSource(
    String field,
    FieldType type,
    boolean convertsIntegers,
    boolean hasUnsignedPeer,
    @Nullable Long missingNumber,
    @Nullable String missingTerm) {
  /** The term id of {@link #missingTerm}. */
  static final int MISSING_TERM_ID = -1;

  /**
   * The stored values of some segments. {@code minimum} exceeds {@code maximum} if there is none.
   *
   * @param valueCount an upper bound
   */
  public record Bounds(long minimum, long maximum, long valueCount) {
    public boolean isEmpty() {
      return minimum > maximum;
    }
  }

  public ColumnValues openColumn(LeafReaderContext leaf, SearchBudget budget) {
    var column = new ColumnValues(leaf.reader(), field, budget);
    if (convertsIntegers) {
      column.convertIntegersToDoubles();
    }
    if (hasMissingValue()) {
      column.setMissingValue(missingNumber == null ? MISSING_TERM_ID : missingNumber);
    }
    return column;
  }

  Number decodeKey(long storedValue) {
    return Values.decodeKey(type, storedValue, hasUnsignedPeer);
  }

  boolean hasMissingValue() {
    return missingNumber != null || missingTerm != null;
  }

  @Nullable Column findColumn(LeafReaderContext leaf) {
    return ColumnValues.findColumn(leaf.reader(), field);
  }

  /** Returns bounds of the values in the segments with matches. */
  public Bounds findBounds(ShardContext shard) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    long valueCount = 0;
    for (DocumentSet matches : shard.listMatches()) {
      Bounds bounds = findBounds(matches.getLeaf());
      minimum = Math.min(minimum, bounds.minimum);
      maximum = Math.max(maximum, bounds.maximum);
      valueCount += bounds.valueCount;
    }
    return new Bounds(minimum, maximum, valueCount);
  }

  /** Returns bounds of what {@link #openColumn} reads. */
  Bounds findBounds(LeafReaderContext leaf) {
    long missing = missingNumber == null ? MISSING_TERM_ID : missingNumber;
    long minimum = hasMissingValue() ? missing : Long.MAX_VALUE;
    long maximum = hasMissingValue() ? missing : Long.MIN_VALUE;
    long valueCount = hasMissingValue() ? leaf.reader().maxDoc() : 0;
    Column column = findColumn(leaf);
    if (column == null || column.documents().valueCount() == 0) {
      return new Bounds(minimum, maximum, valueCount);
    }
    InvertedIndex terms = column.terms();
    ValueBounds bounds = column.bounds();
    long first =
        terms != null ? 0 : bounds == null ? Long.MIN_VALUE : convertBound(bounds.minimum());
    long last =
        terms != null
            ? terms.getStatistics().termCount() - 1
            : bounds == null ? Long.MAX_VALUE : convertBound(bounds.maximum());
    return new Bounds(
        Math.min(minimum, first),
        Math.max(maximum, last),
        valueCount + column.documents().valueCount());
  }

  /** Writes the numbers that the first {@code count} stored {@code values} represent. */
  public void decodeNumbers(long[] values, int count, double[] target) {
    // Adding zero turns negative zero into zero.
    if (type == FieldType.DOUBLE) {
      for (int i = 0; i < count; i++) {
        target[i] = Double.longBitsToDouble(values[i] ^ ((values[i] >> 63) >>> 1)) + 0.0;
      }
    } else if (type == FieldType.FLOAT) {
      for (int i = 0; i < count; i++) {
        target[i] = NumericUtils.sortableIntToFloat((int) values[i]) + 0.0;
      }
    } else if (type == FieldType.UNSIGNED_LONG) {
      for (int i = 0; i < count; i++) {
        target[i] = type.decodeDouble(values[i]);
      }
    } else {
      for (int i = 0; i < count; i++) {
        target[i] = (double) values[i];
      }
    }
  }

  private long convertBound(long stored) {
    return convertsIntegers ? FieldType.DOUBLE.encodeDouble((double) stored) : stored;
  }
}
