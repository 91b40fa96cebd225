package dev.convoy.index.search.query;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValueIndex;
import dev.convoy.index.engine.column.ValuePredicate;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Matches a superset of the documents that satisfy a predicate, by one column's value index. */
final class ValueIndexQuery extends Query {
  /** Collecting this many candidates costs about as much as testing one value of a sealed row. */
  private static final int CANDIDATES_PER_TEST = 16;

  private final Column column;
  private final ValuePredicate predicate;

  /** The query is valid only for the segment of {@code column}, which must have a value index. */
  ValueIndexQuery(Column column, ValuePredicate predicate) {
    this.column = column;
    this.predicate = predicate;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
    return new ConstantScoreWeight(this, boost) {
      @Override
      public boolean isCacheable(LeafReaderContext leaf) {
        return false;
      }

      @Override
      public ScorerSupplier scorerSupplier(LeafReaderContext leaf) {
        return openCandidates(leaf.reader().maxDoc());
      }
    };
  }

  @Override
  public String toString(String defaultField) {
    return column.name() + ":" + predicate;
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ValueIndexQuery query
        && column.equals(query.column)
        && predicate.equals(query.predicate);
  }

  @Override
  public int hashCode() {
    return predicate.hashCode();
  }

  private ScorerSupplier openCandidates(int maxDoc) {
    ValueIndex.Leaves leaves =
        Objects.requireNonNull(column.valueIndex()).findLeaves(predicate, Integer.MAX_VALUE);
    return new ScorerSupplier() {
      @Override
      public Scorer get(long leadCost) throws IOException {
        DocIdSetIterator candidates =
            leadCost < cost() / CANDIDATES_PER_TEST
                ? DocIdSetIterator.all(maxDoc)
                : column.collectLeafDocuments(leaves, maxDoc);
        return new ConstantScoreScorer(0, ScoreMode.COMPLETE_NO_SCORES, candidates);
      }

      @Override
      public long cost() {
        return (long) leaves.getCount() * ValueIndex.LEAF_SIZE;
      }
    };
  }
}
