package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RankBitmap;
import dev.convoy.index.search.common.ColumnValues;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requires a value of a column that some documents lack. */
record ExistsClause(DocumentIndex documents, SegmentRange range) implements SegmentClause {
  /** Returns null if no document of the segment has a value. */
  static @Nullable SegmentClause open(String field, SegmentRange range) {
    Column column = ColumnValues.findColumn(range.leaf().reader(), field);
    if (column == null) {
      return null;
    }
    return column.documents().documentCount() == range.leaf().reader().maxDoc()
        ? new ConjunctionClause(List.of(), range)
        : new ExistsClause(column.documents(), range);
  }

  @Override
  public long estimateCost(long maxCost) {
    return (long) documents.valueCount() * range.getSize() / range.leaf().reader().maxDoc();
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) {
    return new WindowSource(openBits(), range);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) {
    LongArray list = documents.list();
    if (list != null) {
      return openListCursor(list);
    }
    RankBitmap bitmap = documents.bitmap();
    int end = bitmap == null ? documents.valueCount() : bitmap.wordCount() * Long.SIZE;
    return (docs, count) -> {
      int matchCount = 0;
      for (int i = 0; i < count && docs[i] < end; i++) {
        int doc = docs[i];
        docs[matchCount] = doc;
        matchCount += bitmap == null ? 1 : (int) (bitmap.getWord(doc >>> 6) >>> doc) & 1;
      }
      return matchCount;
    };
  }

  @Override
  public double estimateSelectivity() {
    return (double) documents.documentCount() / range.leaf().reader().maxDoc();
  }

  @Override
  public long estimateBitsCost(long maxCost) {
    return documents.list() == null ? range.getSize() / Long.SIZE : 2 * estimateCost(maxCost);
  }

  @Override
  public DocumentBits openBits() {
    LongArray list = documents.list();
    RankBitmap bitmap = documents.bitmap();
    if (list != null) {
      return openListCursor(list);
    }
    if (bitmap == null) {
      // The documents with a value are a prefix of the segment.
      return (from, to, words) ->
          Words.setRange(from, Math.clamp(documents.valueCount(), from, to), words);
    }
    return (from, to, words) -> {
      int firstWord = from >>> 6;
      int wordCount = Words.countWords(from, to);
      for (int word = 0; word < Math.min(wordCount, bitmap.wordCount() - firstWord); word++) {
        words[word] |= bitmap.getWord(firstWord + word) & Words.getMask(from, to, word);
      }
    };
  }

  /** The list has the layout of postings. */
  private PostingsCursor openListCursor(LongArray list) {
    return new PostingsCursor(
        new InvertedIndex.Postings(
            list, null, 0, documents.valueCount(), documents.documentCount()),
        range);
  }
}
