package dev.convoy.index.search.match;

import java.io.IOException;

/** Tests the candidates of one segment, which ascend within and across batches. */
@FunctionalInterface
interface DocumentFilter {
  /** Moves the matching documents to the front of {@code docs} and returns their number. */
  int retainMatches(int[] docs, int count) throws IOException;

  /** A filter that decodes rows, and therefore runs after all others. */
  record Expensive(DocumentFilter filter) implements DocumentFilter {
    @Override
    public int retainMatches(int[] docs, int count) throws IOException {
      return filter.retainMatches(docs, count);
    }
  }
}
