package dev.convoy.index.search.match;

import java.io.IOException;
import java.util.List;

/** One required clause on one segment. The cheapest produces candidates; the others filter them. */
interface SegmentClause {
  /**
   * Returns about how many candidates it has, or any value from {@code maxCost} up if not fewer.
   */
  long estimateCost(long maxCost) throws IOException;

  /**
   * Follows an estimate below its limit. Adds to {@code filters} if some candidates may not match.
   */
  DocumentSource openSource(List<DocumentFilter> filters) throws IOException;

  DocumentFilter openFilter(long candidateCount) throws IOException;
}
