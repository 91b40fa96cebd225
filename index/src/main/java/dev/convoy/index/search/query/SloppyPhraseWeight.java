package dev.convoy.index.search.query;

import dev.convoy.index.engine.column.CheckedPositions;
import dev.convoy.index.search.common.SearchBudget;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * Checks the deadline while a phrase with a slop matches one document, which takes time for each of
 * its positions and each pair of repeated tokens.
 */
final class SloppyPhraseWeight extends FilterWeight {
  private final SearchBudget budget;

  private SloppyPhraseWeight(Weight weight, SearchBudget budget) {
    super(weight);
    this.budget = budget;
  }

  /** Returns {@code weight} itself unless its {@code query} is a phrase with a slop. */
  static Weight wrapIfNeeded(Weight weight, Query query, SearchBudget budget) {
    return (query instanceof PhraseQuery phrase && phrase.getSlop() > 0)
            || (query instanceof MultiPhraseQuery expanded && expanded.getSlop() > 0)
        ? new SloppyPhraseWeight(weight, budget)
        : weight;
  }

  @Override
  public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
    return CheckedPositions.<@Nullable ScorerSupplier>openWithCheck(
        budget::checkDeadline, () -> in.scorerSupplier(leaf));
  }
}
