package dev.convoy.index.search.match;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;

/** Tests the candidates of one segment, which ascend within and across batches. */
@FunctionalInterface
interface DocumentFilter {
  /** Moves the matching documents to the front of {@code docs} and returns their number. */
  int retainMatches(int[] docs, int count) throws IOException;

  static int applyAll(List<DocumentFilter> filters, int[] docs, int count) throws IOException {
    int matchCount = count;
    for (int i = 0; i < filters.size() && matchCount > 0; i++) {
      matchCount = filters.get(i).retainMatches(docs, matchCount);
    }
    return matchCount;
  }

  /** Each of {@code filters} tests only the candidates that no earlier one has matched. */
  static DocumentFilter createUnion(List<DocumentFilter> filters) {
    List<DocumentFilter> negations = filters.stream().map(DocumentFilter::negate).toList();
    return negate((docs, count) -> applyAll(negations, docs, count));
  }

  /** Returns a filter for the documents that {@code filter} rejects. */
  static DocumentFilter negate(DocumentFilter filter) {
    return new DocumentFilter() {
      private int[] excluded = IntsRef.EMPTY_INTS;

      @Override
      public int retainMatches(int[] docs, int count) throws IOException {
        excluded = ArrayUtil.growNoCopy(excluded, count + 1);
        System.arraycopy(docs, 0, excluded, 0, count);
        excluded[filter.retainMatches(excluded, count)] = -1;
        int excludedCount = 0;
        for (int i = 0; i < count; i++) {
          int doc = docs[i];
          docs[i - excludedCount] = doc;
          excludedCount += doc == excluded[excludedCount] ? 1 : 0;
        }
        return count - excludedCount;
      }
    };
  }

  /** A filter that decodes rows, and therefore runs after all others. */
  record Expensive(DocumentFilter filter) implements DocumentFilter {
    @Override
    public int retainMatches(int[] docs, int count) throws IOException {
      return filter.retainMatches(docs, count);
    }
  }
}
