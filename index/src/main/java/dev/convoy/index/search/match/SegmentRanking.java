package dev.convoy.index.search.match;

import dev.convoy.index.search.common.Scores;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/** Scores those matches of one segment that can enter a queue of the best scores. */
public final class SegmentRanking implements Scores {
  /** A larger disjunction of essential clauses excludes too few documents to repay testing it. */
  private static final int MAX_ALTERNATIVE_COUNT = 8;

  private final ScoreBounds bounds;

  /** By descending score. */
  private final List<ScoreTree.Constant> optionalConstants;

  private final float maxScore;
  private final boolean hasAlternatives;

  /** By alternative, and then by descending maximum score. */
  private final List<TermBound> terms = new ArrayList<>();

  // The state of the current range.
  private @Nullable SegmentRange range;
  private Threshold threshold = () -> null;
  private @Nullable ScoreFilter filter;
  private @Nullable SegmentScorer scorer;
  private List<Filter> essentialFilters = List.of();
  private float checkedMinScore;

  /** A score that documents must reach or exceed to enter the queue. */
  public record MinScore(float score, boolean mustExceed) {}

  @FunctionalInterface
  public interface Threshold {
    /** Returns null while the queue takes any score. */
    @Nullable MinScore findMinScore();
  }

  private SegmentRanking(SegmentRanking other) {
    bounds = other.bounds;
    optionalConstants = other.optionalConstants;
    maxScore = other.maxScore;
    hasAlternatives = other.hasAlternatives;
    terms.addAll(other.terms);
  }

  public SegmentRanking(ScoreBounds bounds, LeafReader reader) {
    this.bounds = bounds;
    optionalConstants = listOptionalConstants(bounds.getTree());

    List<List<TermBound>> alternatives =
        bounds.listAlternatives().stream()
            .map(
                alternative ->
                    alternative.stream()
                        .flatMap(term -> Stream.ofNullable(TermBound.open(term, reader)))
                        .sorted(Comparator.comparingDouble(term -> -term.maxScore))
                        .toList())
            .toList();
    alternatives.forEach(terms::addAll);
    hasAlternatives = alternatives.size() > 1;
    for (List<TermBound> alternative : alternatives) {
      double sum =
          bounds.getConstant()
              + (hasAlternatives
                  ? bounds.getOtherWeight() * (sumMaxScores(terms) - sumMaxScores(alternative))
                  : 0);
      for (TermBound term : alternative.reversed()) {
        term.remainingScore = sum;
        sum += term.maxScore;
      }
    }
    maxScore =
        bounds
            .getTree()
            .computeMaxScore(
                scored ->
                    terms.stream()
                        .filter(bound -> bound.term.equals(scored))
                        .mapToDouble(bound -> bound.maxScore)
                        .findFirst()
                        .orElse(0));
  }

  /** Returns an instance for another thread. */
  public SegmentRanking copy() {
    return new SegmentRanking(this);
  }

  /**
   * Starts a range, whose documents must then be passed in ascending order. Returns false if none
   * of them can reach {@code newThreshold}.
   */
  public boolean startRange(SegmentRange newRange, Threshold newThreshold) {
    range = newRange;
    threshold = newThreshold;
    scorer = new SegmentScorer(bounds.getTree(), bounds.getSearcher(), newRange);
    filter = new ScoreFilter(terms, scorer);
    checkedMinScore = getMinScore();
    essentialFilters = listEssentialFilters(checkedMinScore);
    return mayCompete();
  }

  /** Returns false if no document of the range can enter the queue any more. */
  public boolean mayCompete() {
    return maxScore >= getMinScore();
  }

  /** Keeps and scores the matches that may enter the queue, and returns their number. */
  public int retainScored(int[] docs, int count) throws IOException {
    float minScore = getMinScore();
    float minBound = bounds.toMinBound(minScore);
    // The frequencies of a required phrase are known, and bound the scores better than its terms
    // do.
    int competitiveCount =
        getConstant() >= minBound
                || hasAlternatives
                || bounds.getTree() instanceof ScoreTree.PhraseScore
            ? count
            : Objects.requireNonNull(filter).retainFrom(minBound, docs, count);
    return competitiveCount == 0
        ? 0
        : Objects.requireNonNull(scorer).retainFrom(minScore, docs, competitiveCount);
  }

  @Override
  public float getScore(int doc) {
    return Objects.requireNonNull(scorer).getScore(doc);
  }

  SegmentClause openClause() {
    return new CompetitiveClause(this, terms, Objects.requireNonNull(range));
  }

  /**
   * Returns whether {@link #openClause} and the scorer make testing {@code alternatives} needless.
   */
  boolean coversAlternatives(Filter.AnyTerm alternatives) {
    if (alternatives.terms().size() == 1
        && bounds.isRequiredAndFrequent(
            new Term(alternatives.field(), alternatives.terms().getFirst()))) {
      return true;
    }
    return coversFields(new Filter.Or(List.of(alternatives)));
  }

  /** Like {@link #coversAlternatives}, for terms of several fields. */
  boolean coversFields(Filter.Or alternatives) {
    return getConstant() < getMinBound()
        && !bounds.listTerms().isEmpty()
        && bounds.listTerms().stream()
            .allMatch(
                scored ->
                    alternatives.children().stream()
                        .anyMatch(
                            child ->
                                child instanceof Filter.AnyTerm any
                                    && any.field().equals(scored.term().field())
                                    && any.terms().contains(scored.term().bytes())));
  }

  /**
   * Returns whether the scorer requires {@code minCount} optional clauses of the query's only part,
   * and few reach the threshold.
   */
  boolean coversMinimum(int minCount) {
    return getConstant() < getMinBound()
        && bounds.getTree() instanceof ScoreTree.Sum sum
        && sum.required().isEmpty()
        && sum.minCount() == minCount;
  }

  /** Returns whether a higher threshold can make {@link #getEssentialFilters} stricter. */
  public boolean hasOptionalConstants() {
    return !optionalConstants.isEmpty();
  }

  /**
   * Returns whether the threshold has risen so far that the range's essential filters are outdated.
   * They only get stricter, so this holds at most twice {@link #MAX_ALTERNATIVE_COUNT} times.
   */
  public boolean hasNewEssentialFilters() {
    float minScore = getMinScore();
    boolean hasRisen = minScore > checkedMinScore;
    checkedMinScore = minScore;
    return hasRisen
        && essentialFilters.size() < MAX_ALTERNATIVE_COUNT
        && !listEssentialFilters(minScore).equals(essentialFilters);
  }

  /**
   * Returns filters that every document passes which could enter the queue at the range's start.
   */
  List<Filter> getEssentialFilters() {
    return essentialFilters;
  }

  /**
   * Returns the optional clauses without whose constant score no document reaches {@code minScore},
   * or else a disjunction of a few that are together essential.
   */
  private List<Filter> listEssentialFilters(float minScore) {
    double maxLostScore = maxScore * ScoreBounds.ROUNDING_MARGIN - minScore;
    List<Filter> filters = new ArrayList<>();
    for (ScoreTree.Constant clause : optionalConstants) {
      if (clause.score() > maxLostScore) {
        filters.add(Objects.requireNonNull(clause.filter()));
      }
    }
    if (!filters.isEmpty()) {
      return filters;
    }
    double lostScore = 0;
    for (int index = 0;
        index < Math.min(optionalConstants.size() - 1, MAX_ALTERNATIVE_COUNT);
        index++) {
      filters.add(Objects.requireNonNull(optionalConstants.get(index).filter()));
      lostScore += optionalConstants.get(index).score();
      if (lostScore > maxLostScore) {
        return List.of(new Filter.Or(filters));
      }
    }
    return List.of();
  }

  private static List<ScoreTree.Constant> listOptionalConstants(ScoreTree tree) {
    return tree instanceof ScoreTree.Sum sum
        ? sum.optional().stream()
            .filter(
                child ->
                    child instanceof ScoreTree.Constant clause
                        && clause.score() > 0
                        && clause.filter() != null)
            .map(ScoreTree.Constant.class::cast)
            .sorted(Comparator.comparingDouble(clause -> -clause.score()))
            .toList()
        : List.of();
  }

  double getConstant() {
    return bounds.getConstant();
  }

  /** Returns the smallest bound of a document that must be scored. */
  float getMinBound() {
    return bounds.toMinBound(getMinScore());
  }

  private static double sumMaxScores(List<TermBound> summed) {
    return summed.stream().mapToDouble(term -> term.maxScore).sum();
  }

  private float getMinScore() {
    MinScore minimum = threshold.findMinScore();
    return minimum == null
        ? Float.NEGATIVE_INFINITY
        : minimum.mustExceed ? Math.nextUp(minimum.score) : minimum.score;
  }
}
