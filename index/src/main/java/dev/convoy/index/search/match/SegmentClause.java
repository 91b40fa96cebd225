package dev.convoy.index.search.match;

import java.io.IOException;
import java.util.List;

/**
 * A {@link Filter} on a range of one segment. In a conjunction, the cheapest clause produces
 * candidates and the others filter them, unless matches are so dense that bit sets are faster.
 */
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

  /**
   * Returns the cost of {@link #openBits} in scanned values, or any value from {@code maxCost} up.
   */
  default long estimateBitsCost(long maxCost) throws IOException {
    return maxCost;
  }

  /** Returns about the share of the documents that match, or 1/2 if that is not known cheaply. */
  default double estimateSelectivity() throws IOException {
    return 0.5;
  }

  /** Needs no estimate, and may be used beside a filter of the same clause. */
  DocumentBits openBits() throws IOException;
}
