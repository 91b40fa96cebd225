package dev.convoy.index.search.match;

import dev.convoy.index.search.query.DeferredQuery;
import dev.convoy.index.search.query.SnapshotSearcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a query's scores in one shard by a constant plus the scores of its terms. The bounds only
 * select the documents that are scored, so they never change a score.
 */
public final class ScoreBounds {
  /** Bounds the buffers of a {@link ScoreFilter}. */
  private static final int MAX_TERM_COUNT = 64;

  /** With fewer occurrences, scoring every match is as fast. */
  private static final int MIN_POSTING_COUNT = 512;

  /** Covers the rounding of nested sums and of a phrase's combined weight. */
  private static final double ROUNDING_MARGIN = 1 + 1e-4;

  private final SnapshotSearcher searcher;
  private final Query query;
  private final List<ScoredTerm> terms = new ArrayList<>();
  private double constant;
  private long postingCount;
  private @Nullable ScoredPhrase onlyPhrase;

  /** Whether Lucene adds the terms' scores as these bounds do, so that equal scores are bounded. */
  private boolean isExact = true;

  record ScoredTerm(Term term, SimScorer scorer) {}

  /** A phrase that every match has, and that is the query's only scoring clause. */
  record ScoredPhrase(PhraseQuery query, SimScorer scorer) {}

  private ScoreBounds(SnapshotSearcher searcher, Query query) {
    this.searcher = searcher;
    this.query = query;
  }

  /** Returns null if the scores of {@code query} have no useful bound. */
  public static @Nullable ScoreBounds create(SnapshotSearcher searcher, Query query)
      throws IOException {
    var bounds = new ScoreBounds(searcher, query);
    Query scored = searcher.prepareScoredQuery(query);
    if (!bounds.tryAddQuery(scored, 1) || bounds.postingCount < MIN_POSTING_COUNT) {
      return null;
    }
    bounds.isExact &= bounds.constant == 0 && (bounds.terms.size() <= 2 || isOneSum(scored));
    bounds.onlyPhrase = bounds.findOnlyPhrase(scored, 1);
    return bounds;
  }

  /** Returns the smallest bound with which a document can still reach {@code score}. */
  float toMinBound(float score, boolean mustExceed) {
    if (isExact) {
      return mustExceed ? Math.nextUp(score) : score;
    }
    return (float) (score / ROUNDING_MARGIN);
  }

  SnapshotSearcher getSearcher() {
    return searcher;
  }

  Query getQuery() {
    return query;
  }

  List<ScoredTerm> listTerms() {
    return terms;
  }

  @Nullable ScoredPhrase getOnlyPhrase() {
    return onlyPhrase;
  }

  double getConstant() {
    return constant;
  }

  private boolean tryAddQuery(Query scored, float boost) throws IOException {
    switch (scored) {
      case TermQuery term -> addTerm(term.getTerm(), boost);
      case BoostQuery boosted -> {
        return tryAddQuery(boosted.getQuery(), boosted.getBoost() * boost);
      }
      case BooleanQuery bool -> {
        return tryAddAll(streamScoringClauses(bool).map(BooleanClause::query).toList(), boost);
      }
      case DisjunctionMaxQuery best -> {
        isExact = false;
        return tryAddAll(List.copyOf(best.getDisjuncts()), boost);
      }
      // A phrase has the sum of its terms' weights, and occurs no more often than any of them.
      case PhraseQuery phrase when phrase.getSlop() == 0 -> {
        isExact = false;
        for (Term term : phrase.getTerms()) {
          addTerm(term, boost);
        }
      }
      case MatchNoDocsQuery _ -> {}
      case MatchAllDocsQuery _, ConstantScoreQuery _, DeferredQuery _ -> constant += boost;
      default -> {
        return false;
      }
    }
    return terms.size() <= MAX_TERM_COUNT;
  }

  private boolean tryAddAll(List<Query> queries, float boost) throws IOException {
    for (Query child : queries) {
      if (!tryAddQuery(child, boost)) {
        return false;
      }
    }
    return true;
  }

  private void addTerm(Term term, float boost) throws IOException {
    SimScorer scorer = searcher.findSimScorer(boost, term);
    if (scorer != null) {
      terms.add(new ScoredTerm(term, scorer));
      postingCount += searcher.getDocFreq(term);
    }
  }

  private @Nullable ScoredPhrase findOnlyPhrase(Query scored, float boost) throws IOException {
    return switch (scored) {
      case PhraseQuery phrase -> {
        SimScorer scorer = searcher.findSimScorer(boost, phrase.getTerms());
        yield scorer == null ? null : new ScoredPhrase(phrase, scorer);
      }
      case BoostQuery boosted -> findOnlyPhrase(boosted.getQuery(), boosted.getBoost() * boost);
      case BooleanQuery bool -> {
        List<BooleanClause> clauses = streamScoringClauses(bool).toList();
        yield clauses.size() == 1 && clauses.getFirst().isRequired()
            ? findOnlyPhrase(clauses.getFirst().query(), boost)
            : null;
      }
      default -> null;
    };
  }

  /** Lucene adds the clauses of one occurrence as doubles, and rounds once. */
  private static boolean isOneSum(Query scored) {
    return switch (scored) {
      case BoostQuery boosted -> isOneSum(boosted.getQuery());
      case BooleanQuery bool -> {
        List<BooleanClause> clauses = streamScoringClauses(bool).toList();
        yield clauses.size() == 1
            ? isOneSum(clauses.getFirst().query())
            : clauses.stream()
                .allMatch(
                    clause ->
                        clause.occur() == clauses.getFirst().occur()
                            && clause.query() instanceof TermQuery);
      }
      default -> false;
    };
  }

  private static Stream<BooleanClause> streamScoringClauses(BooleanQuery bool) {
    return bool.clauses().stream().filter(BooleanClause::isScoring);
  }
}
