package dev.convoy.index.engine.column;

import java.io.IOException;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.DocIdSetBuilder;
import org.jspecify.annotations.Nullable;

/**
 * One field of one leaf.
 *
 * @param bounds present for numeric and sequence number columns
 * @param terms present for keyword and text columns
 * @param points present for the geo point columns of segments
 * @param valueIndex present for the geo point columns of segments, sealed ones included
 * @param orderLoader implements {@link #findValueOrder}
 */
public record Column(
    String name,
    ColumnType type,
    DocumentIndex documents,
    LongArray values,
    @Nullable ValueBounds bounds,
    @Nullable InvertedIndex terms,
    @Nullable PointValues points,
    @Nullable ValueIndex valueIndex,
    Supplier<@Nullable ValueOrder> orderLoader) {
  /** Creates a column without an index over its values. */
  public Column(
      String name,
      ColumnType type,
      DocumentIndex documents,
      LongArray values,
      @Nullable ValueBounds bounds,
      @Nullable InvertedIndex terms) {
    this(name, type, documents, values, bounds, terms, null, null, () -> null);
  }

  /** Most numeric columns of segments have one. A sealed segment may have to read its header. */
  public @Nullable ValueOrder findValueOrder() {
    return orderLoader.get();
  }

  /** Returns the documents of the values in {@code leaves} of the value index. */
  public DocIdSetIterator collectLeafDocuments(IntArrayList leaves, int maxDoc) throws IOException {
    LongArray order = Objects.requireNonNull(valueIndex).getOrder();
    LongArray list = documents.list();
    var builder = new DocIdSetBuilder(maxDoc);
    DocIdSetBuilder.BulkAdder adder = builder.grow(leaves.size() * ValueIndex.LEAF_SIZE);
    int[] valueIndexes = new int[ValueIndex.LEAF_SIZE];
    for (int i = 0; i < leaves.size(); i++) {
      int from = leaves.get(i) * ValueIndex.LEAF_SIZE;
      int count = Math.min(ValueIndex.LEAF_SIZE, documents.valueCount() - from);
      order.copyRange(from, count, valueIndexes);
      for (int j = 0; j < count; j++) {
        adder.add(list == null ? valueIndexes[j] : (int) list.get(valueIndexes[j]));
      }
    }
    return builder.build().iterator();
  }
}
