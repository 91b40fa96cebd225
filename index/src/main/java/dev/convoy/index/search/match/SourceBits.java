package dev.convoy.index.search.match;

import dev.convoy.index.search.common.ColumnValues;
import java.io.IOException;
import java.util.List;

/** Turns the candidates of a source that pass some filters into bits. */
final class SourceBits implements DocumentBits {
  private final SegmentMatches matches;
  private final int[] docs = new int[ColumnValues.BATCH_SIZE];
  private int count;
  private int next;

  SourceBits(DocumentSource source, List<DocumentFilter> filters) {
    matches = new SegmentMatches(source, filters, null, _ -> Float.NaN);
  }

  @Override
  public void setBits(int from, int to, long[] words) throws IOException {
    while (count >= 0) {
      while (next < count && docs[next] < from) {
        next++;
      }
      int start = next;
      while (next < count && docs[next] < to) {
        next++;
      }
      Words.setDocuments(docs, start, next, Words.getBase(from), words);
      if (next < count) {
        return;
      }
      count = matches.readBatch(docs, docs.length);
      next = 0;
    }
  }
}
