package dev.convoy.index.search.match;

import java.io.IOException;

/** One required clause on one segment. The cheapest produces candidates; the others filter them. */
interface SegmentClause {
  /** Returns about how many candidates it has, or {@link Long#MAX_VALUE} if it only filters. */
  long estimateCost() throws IOException;

  DocumentSource openSource() throws IOException;

  DocumentFilter openFilter(long candidateCount) throws IOException;
}
