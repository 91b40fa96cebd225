package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.Scores;
import dev.convoy.index.search.query.DeferredQuery;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.index.search.query.ValueQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * A query as a conjunction of clauses. Without scores, terms, ranges and bounding boxes bypass
 * Lucene's iterators; journal/search-execution.md has the gain.
 */
public final class MatchPlan {
  /** With this few candidates, filtering them is cheaper than estimating another clause's cost. */
  private static final int NEGLIGIBLE_COST = 256;

  private static final int CLAUSE_KEY_BYTES = 128;
  private static final int MAX_KEY_BYTES = 2_048;

  private final TimeBoundedQuery query;
  private final @Nullable Float constantScore;

  /** Whether each match is scored separately. */
  private final boolean needsScores;

  private final List<Clause> clauses = new ArrayList<>();
  private final List<Object> clauseKeys = new ArrayList<>();
  private long keyBytes;
  private boolean hasGeneralClause;
  private boolean testsColumnValues;

  @FunctionalInterface
  private interface Clause {
    /** Returns null if nothing in the segment matches. */
    @Nullable SegmentClause open(SnapshotSearcher searcher, SegmentRange range);
  }

  public MatchPlan(TimeBoundedQuery query, boolean needsScores) {
    this.query = query;
    this.constantScore = needsScores ? findConstantScore(query.remainder()) : null;
    this.needsScores = needsScores && constantScore == null;
    addRequiredQuery(query.remainder());
  }

  /** Returns the score of every match, or null if scores differ or are not needed. */
  public @Nullable Float getConstantScore() {
    return constantScore;
  }

  /**
   * Returns an object that is equal for plans with the same matches in any segment, time bounds
   * aside. Returns null if there is no small one, or if one term's postings give the count at once.
   */
  public @Nullable Object getFilterKey() {
    boolean isTrivial = clauses.size() <= 1 && !testsColumnValues;
    return isTrivial || !isSimple() ? null : clauseKeys;
  }

  /**
   * Returns whether the plan is a few terms and column tests, without scores. It then checks its
   * deadline often, and its matches depend on nothing but the segment.
   */
  public boolean isSimple() {
    return !needsScores && !hasGeneralClause && keyBytes < MAX_KEY_BYTES;
  }

  /**
   * Returns the live matches in {@code range}, or null if there are certainly none.
   *
   * @param checksTime whether the range may hold documents outside the query's time bounds
   */
  public @Nullable SegmentMatches openSegment(
      SnapshotSearcher searcher, SegmentRange range, boolean checksTime) throws IOException {
    List<DocumentFilter> filters = new ArrayList<>();
    float score = constantScore == null ? Float.NaN : constantScore;
    Scores scores = _ -> score;
    DocumentSource source = null;
    // Lucene would advance every clause to each document that a column test then rejects.
    if (!needsScores || testsColumnValues) {
      source = openConjunction(searcher, range, filters);
      if (source == null) {
        return null;
      }
    }
    if (needsScores) {
      Scorer scorer =
          searcher.openScorerSupplier(query.remainder(), true, range.leaf()).get(Long.MAX_VALUE);
      var cursor = new ScorerCursor(scorer, range, true);
      scores = cursor;
      if (source == null) {
        source = cursor;
      } else {
        filters.add(cursor);
      }
    }
    if (checksTime) {
      filters.add(
          range.openValueFilter(
              Mapping.TIMESTAMP_FIELD, new ValuePredicate.Range(query.min(), query.max())));
    }
    return new SegmentMatches(
        Objects.requireNonNull(source),
        filters,
        ((ColumnLeafReader) range.leaf().reader()).getLiveDocs(),
        scores);
  }

  /**
   * Returns the candidates of the cheapest clause and adds the other clauses to {@code filters}.
   */
  private @Nullable DocumentSource openConjunction(
      SnapshotSearcher searcher, SegmentRange range, List<DocumentFilter> filters)
      throws IOException {
    List<SegmentClause> opened = new ArrayList<>(clauses.size());
    int leadIndex = -1;
    long leadCost = range.endDoc() - range.startDoc() + 1L;
    for (Clause clause : clauses) {
      SegmentClause segmentClause = clause.open(searcher, range);
      if (segmentClause == null) {
        return null;
      }
      long cost = leadCost <= NEGLIGIBLE_COST ? leadCost : segmentClause.estimateCost(leadCost);
      if (cost < leadCost) {
        leadCost = cost;
        leadIndex = opened.size();
      }
      opened.add(segmentClause);
    }
    DocumentSource source =
        leadIndex < 0 ? range.openSource() : opened.remove(leadIndex).openSource(filters);
    for (SegmentClause clause : opened) {
      filters.add(clause.openFilter(leadCost));
    }
    return source;
  }

  private void addRequiredQuery(Query required) {
    switch (required) {
      case MatchAllDocsQuery _ -> {}
      case ConstantScoreQuery constant -> addRequiredQuery(constant.getQuery());
      case BoostQuery boosted -> addRequiredQuery(boosted.getQuery());
      case ValueQuery values -> {
        testsColumnValues = true;
        clauses.add((_, range) -> ValueClause.open(values, range));
        clauseKeys.add(Map.entry(values.getField(), values.getPredicate()));
        keyBytes +=
            values.getPredicate() instanceof ValuePredicate.AnyOf set
                ? CLAUSE_KEY_BYTES + (long) Long.BYTES * set.ascending().length
                : CLAUSE_KEY_BYTES;
      }
      // A single term is the likeliest lead, so its cost is estimated first.
      case TermQuery term -> clauses.addFirst(createClause(term, List.of(term.getTerm())));
      case BooleanQuery bool when isConjunction(bool) -> bool.forEach(this::addBooleanClause);
      case BooleanQuery bool -> clauses.add(createClause(bool, listAlternativeTerms(bool)));
      default -> clauses.add(createClause(required, List.of()));
    }
  }

  /** An optional clause of a conjunction affects only the score. */
  private void addBooleanClause(BooleanClause clause) {
    if (clause.isRequired()) {
      addRequiredQuery(clause.query());
    } else if (clause.isProhibited()) {
      var negation = new BooleanQuery.Builder().add(MatchAllDocsQuery.INSTANCE, Occur.FILTER);
      clauses.add(createClause(negation.add(clause).build(), List.of()));
    }
  }

  /** Unless {@code terms} is empty, {@code required} matches the documents with any of them. */
  private Clause createClause(Query required, List<Term> terms) {
    clauseKeys.add(terms);

    hasGeneralClause |= terms.isEmpty();
    for (Term term : terms) {
      keyBytes += CLAUSE_KEY_BYTES + term.bytes().bytes.length + term.field().length();
    }
    return (searcher, range) -> {
      var general = new LuceneClause(searcher, required, range);
      return terms.isEmpty() ? general : TermsClause.open(terms, range, general);
    };
  }

  private static @Nullable Float findConstantScore(Query scored) {
    return switch (scored) {
      case MatchAllDocsQuery _, ConstantScoreQuery _, DeferredQuery _ -> 1f;
      case MultiTermQuery terms
          when terms.getRewriteMethod().equals(MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE) ->
          1f;
      case BooleanQuery bool when bool.getClauses(Occur.SHOULD).isEmpty() -> {
        float sum = 0;
        for (BooleanClause clause : bool) {
          Float score = clause.isScoring() ? findConstantScore(clause.query()) : Float.valueOf(0);
          if (score == null) {
            yield null;
          }
          sum += score;
        }
        yield sum;
      }
      default -> null;
    };
  }

  private static boolean isConjunction(BooleanQuery bool) {
    return bool.getMinimumNumberShouldMatch() == 0
        && !(bool.getClauses(Occur.FILTER).isEmpty() && bool.getClauses(Occur.MUST).isEmpty());
  }

  /**
   * Returns the terms if {@code bool} requires any one of some terms of one field, or else none.
   */
  private static List<Term> listAlternativeTerms(BooleanQuery bool) {
    List<Term> terms = new ArrayList<>();
    for (BooleanClause clause : bool) {
      if (clause.occur() != Occur.SHOULD
          || !(clause.query() instanceof TermQuery alternative)
          || !(terms.isEmpty() || terms.getFirst().field().equals(alternative.getTerm().field()))) {
        return List.of();
      }
      terms.add(alternative.getTerm());
    }
    return bool.getMinimumNumberShouldMatch() <= 1 ? terms : List.of();
  }
}
