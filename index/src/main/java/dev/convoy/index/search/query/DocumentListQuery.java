package dev.convoy.index.search.query;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreScorerSupplier;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.RoaringDocIdSet;
import org.jspecify.annotations.Nullable;

/** Matches given documents of the one segment for which a {@link DeferredQuery} has chosen it. */
final class DocumentListQuery extends Query {
  private final int[] ascendingDocuments;

  DocumentListQuery(int[] ascendingDocuments) {
    this.ascendingDocuments = ascendingDocuments;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
    return new ConstantScoreWeight(this, boost) {
      @Override
      public ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        int maxDoc = leaf.reader().maxDoc();
        var documents = new RoaringDocIdSet.Builder(maxDoc);
        Arrays.stream(ascendingDocuments).forEach(documents::add);
        return ConstantScoreScorerSupplier.fromIterator(
            ascendingDocuments.length == 0
                ? DocIdSetIterator.empty()
                : documents.build().iterator(),
            score(),
            scoreMode,
            maxDoc);
      }

      @Override
      public boolean isCacheable(LeafReaderContext leaf) {
        return false;
      }
    };
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String defaultField) {
    return Arrays.toString(ascendingDocuments);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DocumentListQuery query
        && Arrays.equals(ascendingDocuments, query.ascendingDocuments);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(ascendingDocuments);
  }
}
