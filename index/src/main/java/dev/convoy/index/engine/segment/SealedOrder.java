package dev.convoy.index.engine.segment;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.RadixSort;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a new sealed segment: by the smallest value of the sort field with missing
 * values last, then by descending timestamp, then by ascending sequence number. The order does not
 * depend on the layout of the sources.
 */
final class SealedOrder {
  private final List<ColumnSet> sources;

  /** For each source, each document's new number, or -1 if it is dropped. */
  private final int[][] documentMaps;

  private final int documentCount;
  private final boolean hasTimestamps;
  private final @Nullable String sortField;

  /** Receives a document's new number and its address in the sources. */
  interface DocumentVisitor {
    void visitDocument(int document, int sourceIndex, int sourceDocument) throws IOException;
  }

  SealedOrder(SealedContent content, ValueBuffer buffer) throws IOException {
    sources = content.sources();
    documentMaps = new int[sources.size()][];
    int count = 0;
    for (int index = 0; index < documentMaps.length; index++) {
      int[] map = new int[sources.get(index).getDocumentCount()];
      if (map.length > 0) {
        count =
            DocumentOrder.numberLiveDocuments(sources.get(index), content.isDropped(), map, count);
      }
      documentMaps[index] = map;
    }
    documentCount = count;

    // Stable sorts, from the least significant key to the most significant.
    collectField(ShardSnapshot.SEQ_NO_FIELD).loadValues(buffer);
    sortByValues(buffer, false);
    hasTimestamps = trySortByTimestamp(buffer);
    String field = content.sortField();
    sortField = field != null && trySortByField(field, buffer) ? field : null;
  }

  int getDocumentCount() {
    return documentCount;
  }

  /** Returns whether each document has one timestamp, which is then a sort key. */
  boolean hasTimestamps() {
    return hasTimestamps;
  }

  @Nullable String getSortField() {
    return sortField;
  }

  FieldSources collectField(String field) {
    return FieldSources.collect(field, sources, documentMaps);
  }

  void visitDocuments(DocumentVisitor visitor) throws IOException {
    long[] addresses = new long[documentCount];
    for (int source = 0; source < documentMaps.length; source++) {
      int[] map = documentMaps[source];
      for (int document = 0; document < map.length; document++) {
        if (map[document] >= 0) {
          addresses[map[document]] = (long) source << Integer.SIZE | document;
        }
      }
    }
    for (int document = 0; document < documentCount; document++) {
      long address = addresses[document];
      visitor.visitDocument(document, (int) (address >>> Integer.SIZE), (int) address);
    }
  }

  private boolean trySortByTimestamp(ValueBuffer buffer) {
    FieldSources timestamps = collectField(ColumnSet.TIMESTAMP_FIELD);
    if (timestamps.columns().isEmpty() || timestamps.getType() != ColumnType.NUMERIC) {
      return false;
    }
    timestamps.loadValues(buffer);
    buffer.sortByDocument(documentCount);
    if (buffer.count != documentCount || buffer.documentCount != documentCount) {
      return false;
    }
    sortByValues(buffer, true);
    return true;
  }

  private boolean trySortByField(String name, ValueBuffer buffer) throws IOException {
    FieldSources field = collectField(name);
    if (field.columns().isEmpty()
        || name.equals(ColumnSet.TIMESTAMP_FIELD)
        || field.getType() == ColumnType.TEXT
        || field.getType() == ColumnType.GEO_POINT) {
      return false;
    }
    field.loadValues(buffer);
    if (field.getType() == ColumnType.KEYWORD) {
      int[] ordinals = new int[field.countTerms()];
      Arrays.fill(ordinals, 1);
      TermMerger.mergeTerms(field, ordinals, _ -> {});
      for (int index = 0; index < buffer.count; index++) {
        buffer.values[index] = ordinals[(int) buffer.values[index]];
      }
    }
    sortByValues(buffer, false);
    return buffer.count > 0;
  }

  private void sortByValues(ValueBuffer buffer, boolean isDescending) {
    long[] keys = new long[documentCount];
    Arrays.fill(keys, Long.MAX_VALUE);
    for (int index = 0; index < buffer.count; index++) {
      int document = buffer.documents[index];
      keys[document] = Math.min(keys[document], buffer.values[index]);
    }
    int[] order = new int[documentCount];
    for (int document = 0; document < documentCount; document++) {
      keys[document] ^= isDescending ? Long.MAX_VALUE : Long.MIN_VALUE;
      order[document] = document;
    }
    RadixSort.sortByKey(keys, order, 0);
    DocumentOrder.renumberDocuments(documentMaps, RadixSort.invertPermutation(order));
  }
}
