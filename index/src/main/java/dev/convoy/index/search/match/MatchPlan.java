package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValueOrder;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.query.Area;
import dev.convoy.index.search.query.DeferredQuery;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.index.search.query.TimeBoundedQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Finds the matches of a query in segments, and their scores if those are needed. Thread-safe. */
public final class MatchPlan {
  private static final int NODE_KEY_BYTES = 128;
  private static final int MAX_KEY_BYTES = 2_048;

  private final TimeBoundedQuery query;
  private final Filter.And filter;
  private final @Nullable Float constantScore;

  /** Whether each match is scored separately. */
  private final boolean needsScores;

  private final long keyBytes;
  private final boolean testsColumnValues;
  private volatile @Nullable MatchPlan unscored;

  public MatchPlan(TimeBoundedQuery query, boolean needsScores) {
    this.query = query;
    this.filter = FilterBuilder.buildFilter(query.remainder());
    this.constantScore = needsScores ? findConstantScore(query.remainder()) : null;
    this.needsScores = needsScores && constantScore == null;
    this.keyBytes = estimateKeyBytes(filter);
    boolean hasValueTest = false;
    for (Filter child : filter.children()) {
      hasValueTest |= child instanceof Filter.AnyValue;
    }
    this.testsColumnValues = hasValueTest;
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
    boolean isTrivial =
        filter.children().isEmpty()
            || (filter.children().size() == 1
                && filter.children().getFirst() instanceof Filter.AnyTerm);
    return isTrivial || !isSimple() ? null : filter;
  }

  /** Like {@link #getFilterKey}, for any plan. Equal keys also mean equal scores. */
  public Object getResultKey() {
    return List.of(filter, needsScores ? query.remainder() : Optional.ofNullable(constantScore));
  }

  /** Returns the heap of {@link #getFilterKey}. */
  public long getKeyBytes() {
    return keyBytes;
  }

  /**
   * Returns whether the plan is a few terms and column tests, without scores. It then checks its
   * deadline often, and its matches depend on nothing but the segment.
   */
  public boolean isSimple() {
    return !needsScores && keyBytes < MAX_KEY_BYTES;
  }

  /**
   * Returns the live matches in {@code range}, or null if there are certainly none.
   *
   * @param checksTime whether the range may hold documents outside the query's time bounds
   */
  public @Nullable SegmentMatches openSegment(
      SnapshotSearcher searcher, SegmentRange range, boolean checksTime) throws IOException {
    return openSegment(searcher, range, checksTime, filter, null, false);
  }

  /** Returns a plan with the same matches, but without scores. */
  public MatchPlan withoutScores() {
    MatchPlan plan = needsScores ? unscored : this;
    if (plan == null) {
      plan = new MatchPlan(query, false);
      unscored = plan;
    }
    return plan;
  }

  public int countClauses() {
    return filter.children().size();
  }

  /** Returns whether finding a match costs more than bounding its score. */
  public boolean hasPhrase() {
    return hasPhrase(filter);
  }

  /**
   * Returns at least the matches that {@code ranking} would keep. Its scorer tests the whole query,
   * so the alternatives among the scored terms are not tested here too.
   */
  public @Nullable SegmentMatches openCompetitive(
      SnapshotSearcher searcher, SegmentRange range, boolean checksTime, SegmentRanking ranking)
      throws IOException {
    List<Filter> children = new ArrayList<>(filter.children());
    children.removeIf(
        child ->
            child instanceof Filter.AnyTerm any
                ? ranking.coversAlternatives(any)
                : child instanceof Filter.Or fields && ranking.coversFields(fields));
    if (filter.children().size() == 1
        && filter.children().getFirst() instanceof Filter.AtLeast clauses
        && ranking.coversMinimum(clauses.minCount())) {
      children.clear();
    }
    children.addAll(0, ranking.getEssentialFilters());
    return openSegment(
        searcher, range, checksTime, new Filter.And(children), ranking.openClause(), false);
  }

  /**
   * Returns a range that the only value in {@code column} of every match lies in, if the query has
   * one.
   */
  public ValuePredicate.@Nullable Range findRequiredRange(Column column) {
    for (Filter child : filter.children()) {
      if (child instanceof Filter.AnyValue(String field, ValuePredicate.Range range)
          && field.equals(column.name())
          && column.documents().isSingleValued()) {
        return range;
      }
    }
    return null;
  }

  /**
   * Like {@link #openSegment}, for the documents with a value of the listed {@code ranks}, which
   * lie in {@link #findRequiredRange}.
   */
  public @Nullable SegmentMatches openRanks(
      SnapshotSearcher searcher,
      SegmentRange range,
      boolean checksTime,
      Column column,
      ValueOrder.Ranks ranks)
      throws IOException {
    ValueOrder order = Objects.requireNonNull(column.findValueOrder());
    DocumentSet candidates = ValueClause.collectRanks(column, order, List.of(ranks), range);
    List<Filter> children = new ArrayList<>(filter.children());
    ValuePredicate required = findRequiredRange(column);
    if (required != null) {
      children.remove(new Filter.AnyValue(column.name(), required));
    }
    return openSegment(
        searcher, range, checksTime, new Filter.And(children), candidates.toClause(), false);
  }

  /** Like {@link #openSegment}, for the documents with one of {@code count} consecutive terms. */
  public @Nullable SegmentMatches openTerms(
      SnapshotSearcher searcher,
      SegmentRange range,
      boolean checksTime,
      Column column,
      int firstId,
      int count)
      throws IOException {
    SegmentClause terms =
        TermsClause.open(column.name(), _ -> new TermIds(firstId, count, null), range);
    return openSegment(searcher, range, checksTime, filter, Objects.requireNonNull(terms), false);
  }

  /** Returns about how many candidates a search of {@code range} reads, time bounds aside. */
  public long estimateCandidateCount(SnapshotSearcher searcher, SegmentRange range)
      throws IOException {
    SegmentClause clause = filter.open(searcher, range);
    return clause == null ? 0 : Math.min(range.getSize(), clause.estimateCost(Long.MAX_VALUE));
  }

  /**
   * Returns about how many matches {@code range} has within the time bounds, if the clauses are
   * independent.
   */
  public double estimateMatchCount(SnapshotSearcher searcher, SegmentRange range)
      throws IOException {
    List<SegmentClause> clauses = new ArrayList<>();
    if (!filter.tryOpenChildren(searcher, range, clauses) || !tryOpenTimeClause(range, clauses)) {
      return 0;
    }
    double count = range.getSize();
    for (SegmentClause clause : clauses) {
      count *= clause.estimateSelectivity();
    }
    return count;
  }

  /** Adds the test of the time bounds to {@code clauses}. Returns false if nothing can pass it. */
  private boolean tryOpenTimeClause(SegmentRange range, List<SegmentClause> clauses) {
    SegmentClause time =
        ValueClause.open(
            Mapping.TIMESTAMP_FIELD, new ValuePredicate.Range(query.min(), query.max()), range);
    return time != null && clauses.add(time);
  }

  private static boolean hasPhrase(Filter node) {
    return node instanceof Filter.Phrase
        || node instanceof Filter.PhrasePrefix
        || node.listChildren().stream().anyMatch(MatchPlan::hasPhrase);
  }

  /** Returns a builder that keeps the scores of {@code matches}. */
  public DocumentSet.Builder createSetBuilder(SegmentRange range, SegmentMatches matches) {
    return needsScores
        ? new DocumentSet.Builder(range, matches.getScores())
        : new DocumentSet.Builder(range, constantScore == null ? Float.NaN : constantScore);
  }

  /** Returns the matches among {@code candidates}, or null if there are certainly none. */
  public @Nullable DocumentSet filterDocuments(
      SnapshotSearcher searcher, DocumentSet candidates, SearchBudget budget) throws IOException {
    var range =
        new SegmentRange(
            candidates.getLeaf(), candidates.getStartDoc(), candidates.getEndDoc(), budget);
    return collectMatches(
        openSegment(
            searcher,
            range,
            query.isBounded(),
            filter,
            candidates.isRange() ? null : candidates.toClause(),
            true),
        range);
  }

  /** Returns the live matches of a whole segment, or null if there are certainly none. */
  public @Nullable DocumentSet findMatches(
      SnapshotSearcher searcher, LeafReaderContext leaf, SearchBudget budget) throws IOException {
    var range = new SegmentRange(leaf, 0, leaf.reader().maxDoc(), budget);
    return collectMatches(openSegment(searcher, range, query.isBounded()), range);
  }

  private @Nullable DocumentSet collectMatches(@Nullable SegmentMatches matches, SegmentRange range)
      throws IOException {
    if (matches == null) {
      return null;
    }
    DocumentSet.Builder builder = createSetBuilder(range, matches);
    matches.copyRemaining(builder, range);
    return builder.build();
  }

  /** {@code areLive} tells that the range, or else {@code candidates}, has no deleted document. */
  private @Nullable SegmentMatches openSegment(
      SnapshotSearcher searcher,
      SegmentRange range,
      boolean checksTime,
      Filter.And required,
      @Nullable SegmentClause candidates,
      boolean areLive)
      throws IOException {
    List<SegmentClause> clauses = new ArrayList<>(required.children().size() + 1);
    if (candidates != null) {
      clauses.add(candidates);
    }
    // Lucene would advance every clause to each document that a column test then rejects.
    ScoreTree tree = needsScores ? ScoreTree.find(searcher, query.remainder()) : null;
    boolean scorerLeads = needsScores && tree == null && !testsColumnValues;
    if (!scorerLeads && !required.tryOpenChildren(searcher, range, clauses)) {
      return null;
    }
    if (checksTime && !tryOpenTimeClause(range, clauses)) {
      return null;
    }
    var conjunction = new ConjunctionClause(clauses, range);
    LiveFilter liveDocs = areLive ? null : LiveFilter.open(searcher.getSnapshot(), range);
    List<DocumentFilter> filters = new ArrayList<>();
    if (!needsScores) {
      float score = constantScore == null ? Float.NaN : constantScore;
      boolean scansDeletions =
          clauses.isEmpty() && liveDocs != null && !liveDocs.canCountLive(range.getSize());
      DocumentSource source =
          scansDeletions
              ? new WindowSource(Words::setRange, range)
              : conjunction.openSource(filters);
      return new SegmentMatches(source, filters, liveDocs, _ -> score);
    }
    if (tree != null) {
      DocumentSource source = conjunction.openSource(filters);
      var scorer = new SegmentScorer(tree, searcher, range);
      filters.add(new DocumentFilter.Expensive(scorer));
      return new SegmentMatches(source, filters, liveDocs, scorer);
    }
    Scorer scorer =
        searcher.openScorerSupplier(query.remainder(), true, range.leaf()).get(Long.MAX_VALUE);
    var cursor = new ScorerCursor(scorer, range, true);
    DocumentSource source = scorerLeads ? cursor : conjunction.openSource(filters);
    if (!scorerLeads || !clauses.isEmpty()) {
      filters.add(scorerLeads ? conjunction.openFilter(scorer.iterator().cost()) : cursor);
    }
    return new SegmentMatches(source, filters, liveDocs, cursor);
  }

  /** Returns at least {@link #MAX_KEY_BYTES} for a filter that is not simple. */
  private static long estimateKeyBytes(Filter node) {
    long byteCount =
        switch (node) {
          case Filter.General _, Filter.Phrase _, Filter.PhrasePrefix _, Filter.ManyTerms _ ->
              MAX_KEY_BYTES;
          case Filter.AnyValue(_, Area _) -> MAX_KEY_BYTES;
          case Filter.AnyValue(_, ValuePredicate.AnyOf set) ->
              NODE_KEY_BYTES + (long) Long.BYTES * set.ascending().length;
          case Filter.AnyTerm(String field, List<BytesRef> terms) -> {
            long termBytes = 0;
            for (BytesRef term : terms) {
              termBytes += NODE_KEY_BYTES + term.bytes.length + field.length();
            }
            yield termBytes;
          }
          case Filter.And _, Filter.Or _, Filter.Not _ -> NODE_KEY_BYTES / 4;
          default -> NODE_KEY_BYTES;
        };
    for (Filter child : node.listChildren()) {
      byteCount += estimateKeyBytes(child);
    }
    return byteCount;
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
}
