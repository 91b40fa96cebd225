package dev.convoy.index.search.query;

import dev.convoy.index.search.common.SearchBudget;
import java.io.IOException;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * Charges a budget for the documents that a pattern, term range or term set buffers per segment.
 */
final class TermSetWeight extends FilterWeight {
  private final SearchBudget budget;

  private TermSetWeight(Weight weight, SearchBudget budget) {
    super(weight);
    this.budget = budget;
  }

  /**
   * Returns {@code weight} itself unless its {@code query} is a leaf that expands to many terms.
   */
  static Weight wrapIfNeeded(Weight weight, Query query, SearchBudget budget) {
    var visitor =
        new QueryVisitor() {
          boolean expandsToTerms;

          @Override
          public void consumeTermsMatching(
              Query leaf, String field, Supplier<ByteRunAutomaton> automaton) {
            expandsToTerms = true;
          }

          @Override
          public QueryVisitor getSubVisitor(BooleanClause.Occur occur, Query parent) {
            return parent instanceof BooleanQuery
                    || parent instanceof BoostQuery
                    || parent instanceof ConstantScoreQuery
                    || parent instanceof DisjunctionMaxQuery
                ? EMPTY_VISITOR
                : this;
          }
        };
    query.visit(visitor);
    return visitor.expandsToTerms ? new TermSetWeight(weight, budget) : weight;
  }

  @Override
  public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
    budget.checkDeadline();
    ScorerSupplier supplier = in.scorerSupplier(leaf);
    if (supplier == null) {
      return null;
    }
    return new ScorerSupplier() {
      @Override
      public Scorer get(long leadCost) throws IOException {
        budget.checkDeadline();
        Scorer scorer = supplier.get(leadCost);
        budget.reserveBytes(
            Math.min(Integer.BYTES * scorer.iterator().cost(), leaf.reader().maxDoc() / Byte.SIZE));
        return scorer;
      }

      @Override
      public long cost() {
        return supplier.cost();
      }
    };
  }
}
