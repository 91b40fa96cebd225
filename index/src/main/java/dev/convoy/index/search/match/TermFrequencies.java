package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;

/**
 * Reads how often one term occurs in batches of documents. A batch's first document never descends.
 */
final class TermFrequencies {
  /** Above this many postings per document, a search per document beats decoding them all. */
  private static final int MAX_DECODED_PER_DOCUMENT = 48;

  /** The table's entry for this and every higher frequency. */
  private static final int SATURATED = 127;

  private final LongArray documents;
  private final int end;
  private final SearchBudget budget;
  private int position;
  private int[] decoded = IntsRef.EMPTY_INTS;

  /** The frequencies of the documents from {@link #tableStart} up to {@link #tableEnd}. */
  private byte[] table = BytesRef.EMPTY_BYTES;

  private int tableStart;
  private int tableEnd;

  TermFrequencies(InvertedIndex.Postings postings, SearchBudget budget) {
    documents = postings.documents().openScanner();
    position = postings.from();
    end = postings.to();
    this.budget = budget;
  }

  void readFrequencies(int[] docs, int count, int[] frequencies) {
    position = documents.findLowerBound(position, end, docs[0]);
    int index = position;
    for (int from = 0, to; from < count; from = to) {
      to = Words.findWindowEnd(docs, from, count);
      index = documents.findLowerBound(index, end, docs[from]);
      boolean usesTable =
          (docs[from] >= tableStart && docs[to - 1] < tableEnd)
              || tryFillTable(index, docs[from], docs[to - 1] + 1, to - from);
      int saturation = 0;
      for (int i = from; usesTable && i < to; i++) {
        frequencies[i] = table[docs[i] - tableStart];
        saturation |= frequencies[i] + 1;
      }
      for (int i = from; (!usesTable || saturation > SATURATED) && i < to; i++) {
        int start = documents.findLowerBound(index, end, docs[i]);
        index = documents.findLowerBound(start, end, docs[i] + 1L);
        frequencies[i] = index - start;
      }
    }
  }

  private boolean tryFillTable(int windowStart, int startDoc, int endDoc, int documentCount) {
    if (documentCount < 2) {
      return false;
    }
    int windowEnd = documents.findLowerBound(windowStart, end, endDoc);
    int span = endDoc - startDoc;
    if (windowEnd - windowStart + span / Long.SIZE > documentCount * MAX_DECODED_PER_DOCUMENT) {
      return false;
    }
    if (table.length < span) {
      int length = Math.clamp(4L * table.length, span, DocumentBits.MAX_WINDOW_SIZE);
      budget.reserveBytes(length - table.length);
      table = new byte[length];
    }
    byte[] counts = table;
    Arrays.fill(counts, 0, span, (byte) 0);
    for (int index = windowStart, length; index < windowEnd; index += length) {
      length =
          Math.min(windowEnd - index, ColumnValues.BATCH_SIZE - index % ColumnValues.BATCH_SIZE);
      int[] postings = ArrayUtil.growNoCopy(decoded, length);
      decoded = postings;
      documents.copyRange(index, length, postings);
      for (int i = 0; i < length; i++) {
        int increased = counts[postings[i] - startDoc] + 1;
        counts[postings[i] - startDoc] = (byte) (increased - (increased >> 7));
      }
    }
    tableStart = startDoc;
    tableEnd = endDoc;
    return true;
  }
}
