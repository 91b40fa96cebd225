package dev.convoy.index.search.match;

import dev.convoy.index.search.query.DeferredQuery;
import dev.convoy.index.search.query.SnapshotSearcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.jspecify.annotations.Nullable;

/**
 * How a query scores the documents of one shard. {@link SegmentScorer} evaluates it for batches,
 * and rounds each step as Lucene's scorers do.
 */
sealed interface ScoreTree {
  /** Returns the highest score, given that of each term. */
  float computeMaxScore(ToDoubleFunction<TermScore> termMaximums);

  /** Returns null if only Lucene can score {@code query}. */
  static @Nullable ScoreTree find(SnapshotSearcher searcher, Query query) throws IOException {
    record Result(@Nullable ScoreTree tree) {}
    return searcher.computeOnce(
            new Key(query),
            Result.class,
            () -> new Result(convertQuery(searcher, searcher.prepareScoredQuery(query), 1, true)))
        .tree;
  }

  /** Hashing a large query for each range would cost more than scoring it. */
  record Key(Query query) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && key.query == query;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(query);
    }
  }

  /**
   * The documents of {@code filter} have {@code score}. Without a filter, all matches of the query
   * do.
   */
  record Constant(float score, @Nullable Filter filter) implements ScoreTree {
    static final Constant NO_MATCH = new Constant(0, new Filter.Or(List.of()));

    @Override
    public float computeMaxScore(ToDoubleFunction<TermScore> termMaximums) {
      return score;
    }
  }

  record TermScore(Term term, SimScorer scorer) implements ScoreTree {
    @Override
    public float computeMaxScore(ToDoubleFunction<TermScore> termMaximums) {
      return (float) termMaximums.applyAsDouble(this);
    }
  }

  /**
   * A phrase has the sum of the weights of its {@code terms}, and occurs no more often than any of
   * them.
   *
   * @param variants their occurrences add up
   * @param terms empty if there are several variants
   * @param isCertain whether every match of the query has the only variant
   */
  record PhraseScore(
      List<PhraseQuery> variants, SimScorer scorer, List<TermScore> terms, boolean isCertain)
      implements ScoreTree {
    @Override
    public float computeMaxScore(ToDoubleFunction<TermScore> termMaximums) {
      return terms.isEmpty()
          ? scorer.score(Float.MAX_VALUE, 1)
          : (float) (terms.stream().mapToDouble(termMaximums).sum() * ScoreBounds.ROUNDING_MARGIN);
    }
  }

  /** Matches if all of {@code required} and {@code minCount} of {@code optional} do. */
  record Sum(List<ScoreTree> required, List<ScoreTree> optional, int minCount)
      implements ScoreTree {
    @Override
    public float computeMaxScore(ToDoubleFunction<TermScore> termMaximums) {
      return sumMaxScores(required, termMaximums) + sumMaxScores(optional, termMaximums);
    }

    private static float sumMaxScores(
        List<ScoreTree> children, ToDoubleFunction<TermScore> termMaximums) {
      double sum = 0;
      for (ScoreTree child : children) {
        sum += child.computeMaxScore(termMaximums);
      }
      return (float) sum;
    }
  }

  /** The best score of {@code children}, plus {@code tieBreaker} times the others. */
  record Best(List<ScoreTree> children, float tieBreaker) implements ScoreTree {
    @Override
    public float computeMaxScore(ToDoubleFunction<TermScore> termMaximums) {
      DoubleSummaryStatistics scores =
          children.stream()
              .mapToDouble(child -> child.computeMaxScore(termMaximums))
              .summaryStatistics();
      return (float)
          (tieBreaker == 0
              ? scores.getMax()
              : (scores.getMax() + (scores.getSum() - scores.getMax()) * tieBreaker)
                  * ScoreBounds.ROUNDING_MARGIN);
    }
  }

  /** {@code isCertain} tells that every scored document matches {@code query}. */
  private static @Nullable ScoreTree convertQuery(
      SnapshotSearcher searcher, Query query, float boost, boolean isCertain) throws IOException {
    return switch (query) {
      case TermQuery term -> convertTerm(searcher, term.getTerm(), boost);
      case BoostQuery boosted ->
          convertQuery(searcher, boosted.getQuery(), boosted.getBoost() * boost, isCertain);
      case BooleanQuery bool -> convertBoolean(searcher, bool, boost, isCertain);
      case DisjunctionMaxQuery best -> {
        List<ScoreTree> children = new ArrayList<>();
        for (Query disjunct : best.getDisjuncts()) {
          ScoreTree child = convertQuery(searcher, disjunct, boost, false);
          if (child == null) {
            yield null;
          }
          children.add(child);
        }
        yield new Best(children, best.getTieBreakerMultiplier());
      }
      case PhraseQuery phrase when PhraseClause.supports(phrase) -> {
        SimScorer scorer = searcher.findSimScorer(boost, phrase.getTerms());
        List<TermScore> terms = new ArrayList<>();
        for (int i = 0; scorer != null && i < phrase.getTerms().length; i++) {
          terms.add((TermScore) convertTerm(searcher, phrase.getTerms()[i], boost));
        }
        yield scorer == null
            ? Constant.NO_MATCH
            : new PhraseScore(List.of(phrase), scorer, terms, isCertain);
      }
      case MultiPhraseQuery phrase when !PhraseClause.listVariants(phrase).isEmpty() -> {
        SimScorer scorer =
            searcher.findSimScorer(
                boost,
                Arrays.stream(phrase.getTermArrays()).flatMap(Arrays::stream).toArray(Term[]::new));
        yield scorer == null
            ? Constant.NO_MATCH
            : new PhraseScore(PhraseClause.listVariants(phrase), scorer, List.of(), false);
      }
      case MatchNoDocsQuery _ -> Constant.NO_MATCH;
      case MatchAllDocsQuery _, ConstantScoreQuery _, DeferredQuery _ ->
          createConstant(query, boost, isCertain);
      default ->
          FilterBuilder.findTermsQuery(query) == null
              ? null
              : createConstant(query, boost, isCertain);
    };
  }

  private static ScoreTree convertTerm(SnapshotSearcher searcher, Term term, float boost)
      throws IOException {
    SimScorer scorer = searcher.findSimScorer(boost, term);
    return scorer == null ? Constant.NO_MATCH : new TermScore(term, scorer);
  }

  private static ScoreTree createConstant(Query query, float score, boolean isCertain) {
    return new Constant(score, isCertain ? null : FilterBuilder.buildFilter(query));
  }

  private static @Nullable ScoreTree convertBoolean(
      SnapshotSearcher searcher, BooleanQuery bool, float boost, boolean isCertain)
      throws IOException {
    List<ScoreTree> required = new ArrayList<>();
    List<ScoreTree> optional = new ArrayList<>();
    boolean hasRequired = false;
    for (BooleanClause clause : bool) {
      hasRequired |= clause.isRequired();
      if (clause.isScoring()) {
        ScoreTree child =
            convertQuery(searcher, clause.query(), boost, isCertain && clause.isRequired());
        if (child == null) {
          return null;
        }
        (clause.isRequired() ? required : optional).add(child);
      } else if (!isCertain) {
        Filter filter = FilterBuilder.buildFilter(clause.query());
        required.add(new Constant(0, clause.isProhibited() ? new Filter.Not(filter) : filter));
      }
    }
    int minCount = Math.max(bool.getMinimumNumberShouldMatch(), hasRequired ? 0 : 1);
    return required.size() == 1 && optional.isEmpty() && minCount == 0
        ? required.getFirst()
        : new Sum(required, optional, minCount);
  }
}
