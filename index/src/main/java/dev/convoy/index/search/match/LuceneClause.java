package dev.convoy.index.search.match;

import dev.convoy.index.search.query.SnapshotSearcher;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScorerSupplier;
import org.jspecify.annotations.Nullable;

/** Any query, evaluated document by document with Lucene's iterators. */
final class LuceneClause implements SegmentClause {
  private final SnapshotSearcher searcher;
  private final Query query;
  private final SegmentRange range;
  private @Nullable ScorerSupplier supplier;

  LuceneClause(SnapshotSearcher searcher, Query query, SegmentRange range) {
    this.searcher = searcher;
    this.query = query;
    this.range = range;
  }

  @Override
  public long estimateCost(long maxCost) throws IOException {
    return getSupplier().cost();
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) throws IOException {
    return new ScorerCursor(getSupplier().get(Long.MAX_VALUE), range, false);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) throws IOException {
    return new ScorerCursor(getSupplier().get(candidateCount), range, false);
  }

  private ScorerSupplier getSupplier() throws IOException {
    if (supplier == null) {
      supplier = searcher.openScorerSupplier(query, false, range.leaf());
    }
    return supplier;
  }
}
