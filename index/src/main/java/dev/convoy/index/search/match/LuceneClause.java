package dev.convoy.index.search.match;

import dev.convoy.index.search.query.SnapshotSearcher;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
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
    return new ScorerCursor(openScorer(Long.MAX_VALUE), range, false);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) throws IOException {
    return new ScorerCursor(openScorer(candidateCount), range, false);
  }

  @Override
  public DocumentBits openBits() throws IOException {
    Scorer scorer = openScorer(Long.MAX_VALUE);
    TwoPhaseIterator verifier = scorer.twoPhaseIterator();
    DocIdSetIterator candidates = verifier == null ? scorer.iterator() : verifier.approximation();
    return (from, to, words) -> {
      int doc = candidates.docID() < from ? candidates.advance(from) : candidates.docID();
      for (; doc < to; doc = candidates.nextDoc()) {
        if (verifier == null || verifier.matches()) {
          words[(doc - Words.getBase(from)) >>> 6] |= 1L << doc;
        }
      }
    };
  }

  /** A supplier yields only one scorer. */
  private Scorer openScorer(long leadCost) throws IOException {
    Scorer scorer = getSupplier().get(leadCost);
    supplier = null;
    return scorer;
  }

  private ScorerSupplier getSupplier() throws IOException {
    if (supplier == null) {
      supplier = searcher.openScorerSupplier(query, false, range.leaf());
    }
    return supplier;
  }
}
