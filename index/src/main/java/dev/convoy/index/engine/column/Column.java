package dev.convoy.index.engine.column;

import java.io.IOException;
import java.util.List;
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
  public DocIdSetIterator collectLeafDocuments(ValueIndex.Leaves leaves, int maxDoc)
      throws IOException {
    LongArray list = documents.list();
    var builder = new DocIdSetBuilder(maxDoc);
    DocIdSetBuilder.BulkAdder adder = builder.grow(leaves.getCount() * ValueIndex.LEAF_SIZE);
    for (IntArrayList part : List.of(leaves.whole(), leaves.partial())) {
      Objects.requireNonNull(valueIndex)
          .visitLeaves(
              part,
              documents.valueCount(),
              (indexes, count) -> {
                for (int index = 0; index < count; index++) {
                  adder.add(list == null ? indexes[index] : (int) list.get(indexes[index]));
                }
              });
    }
    return builder.build().iterator();
  }
}
