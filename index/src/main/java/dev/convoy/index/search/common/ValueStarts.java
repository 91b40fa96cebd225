package dev.convoy.index.search.common;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.LongArray;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/**
 * The index of each document's first value in a column with arrays. The column itself only lists
 * the document of each value, which costs a search per document. Thread-safe.
 */
final class ValueStarts {
  private static final int BLOCK_SHIFT = 6;

  /** One search of the list costs as much as building the starts of this many documents. */
  private static final int DOCUMENTS_PER_SEARCH = 32;

  private final int[] blockStarts;
  private final char[] offsets;

  private record CacheKey(Object segment, String field) {}

  private ValueStarts(int maxDoc) {
    blockStarts = new int[(maxDoc >>> BLOCK_SHIFT) + 1];
    offsets = new char[maxDoc + 1];
  }

  /**
   * Returns the cached starts, or builds them once searches have spent as much without them. If it
   * returns null, the caller searches the list for {@code documentCount} documents.
   */
  static @Nullable ValueStarts find(
      LeafReader reader, Column column, int documentCount, SearchBudget budget) {
    Object segment = ColumnValues.getCacheKey(reader);
    if (segment == null || column.documents().valueCount() < reader.maxDoc() / Byte.SIZE) {
      return null;
    }
    return new AmortizedEntry<>(
            new CacheKey(segment, column.name()),
            ValueStarts.class,
            reader.maxDoc() / DOCUMENTS_PER_SEARCH,
            (Character.BYTES + 1L) * reader.maxDoc(),
            budget)
        .findOrBuild(
            documentCount,
            () -> {
              var starts = new ValueStarts(reader.maxDoc());
              return starts.tryFill(column.documents(), budget) ? starts : null;
            });
  }

  /** {@code doc} may be the segment's size. */
  int getStart(int doc) {
    return blockStarts[doc >>> BLOCK_SHIFT] + offsets[doc];
  }

  /** Returns false if a block has too many values. */
  private boolean tryFill(DocumentIndex documents, SearchBudget budget) {
    LongArray list = Objects.requireNonNull(documents.list()).openScanner();
    int[] docs = new int[ColumnValues.BATCH_SIZE];
    int nextDoc = 0;
    for (int from = 0; from <= documents.valueCount(); from += docs.length) {
      budget.checkDeadline();
      int count = Math.min(docs.length, documents.valueCount() - from);
      list.copyRange(from, count, docs);
      if (count < docs.length) {
        docs[count++] = offsets.length - 1;
      }
      for (int i = 0; i < count; i++) {
        for (; nextDoc <= docs[i]; nextDoc++) {
          int block = nextDoc >>> BLOCK_SHIFT;
          blockStarts[block] = nextDoc == block << BLOCK_SHIFT ? from + i : blockStarts[block];
          if (from + i - blockStarts[block] > Character.MAX_VALUE) {
            return false;
          }
          offsets[nextDoc] = (char) (from + i - blockStarts[block]);
        }
      }
    }
    return true;
  }
}
