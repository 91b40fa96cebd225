package dev.convoy.index.search.match;

import dev.convoy.index.search.match.ScoreTree.TermScore;
import dev.convoy.index.search.query.SnapshotSearcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a query's scores in one shard by a constant plus the scores of its terms. The bounds only
 * select the documents that are scored, so they never change a score.
 */
public final class ScoreBounds {
  /** Covers the rounding of nested sums and of a phrase's combined weight. */
  static final double ROUNDING_MARGIN = 1 + 1e-4;

  /** Bounds the buffers of a {@link ScoreFilter}. */
  private static final int MAX_TERM_COUNT = 64;

  /** With fewer occurrences of its terms, scoring every match is as fast. */
  private static final int MIN_POSTING_COUNT = 512;

  private final SnapshotSearcher searcher;
  private final ScoreTree tree;
  private final List<TermScore> terms = new ArrayList<>();
  private double constant;

  /**
   * Whether the tree adds the terms' scores as these bounds do, so that equal scores are bounded.
   */
  private boolean isExact = true;

  private ScoreBounds(SnapshotSearcher searcher, ScoreTree tree) {
    this.searcher = searcher;
    this.tree = tree;
    addNode(tree);
    isExact &= constant == 0 && (terms.size() <= 2 || isOneSum(tree));
  }

  /** Returns null if the scores of {@code query} have no useful bound. */
  public static @Nullable ScoreBounds create(SnapshotSearcher searcher, Query query)
      throws IOException {
    ScoreTree tree = ScoreTree.find(searcher, query);
    ScoreBounds bounds = tree == null ? null : new ScoreBounds(searcher, tree);
    return bounds != null
            && bounds.terms.size() <= MAX_TERM_COUNT
            && (bounds.constant > 0
                || bounds.terms.stream()
                        .mapToLong(scored -> searcher.getDocFreq(scored.term()))
                        .sum()
                    >= MIN_POSTING_COUNT)
        ? bounds
        : null;
  }

  /** Returns the smallest bound with which a document can still reach {@code score}. */
  float toMinBound(float score) {
    return isExact ? score : (float) (score / ROUNDING_MARGIN);
  }

  SnapshotSearcher getSearcher() {
    return searcher;
  }

  ScoreTree getTree() {
    return tree;
  }

  List<TermScore> listTerms() {
    return terms;
  }

  /**
   * Returns lists of terms. A score is at most the constant, the sum of one list, and {@link
   * #getOtherWeight} times that of the others.
   */
  List<List<TermScore>> listAlternatives() {
    return findRoot() instanceof ScoreTree.Best best && best.tieBreaker() < 1
        ? best.children().stream().map(child -> new ScoreBounds(searcher, child).terms).toList()
        : List.of(terms);
  }

  float getOtherWeight() {
    return findRoot() instanceof ScoreTree.Best best ? best.tieBreaker() : 1;
  }

  /**
   * Returns whether the tree rejects the documents without {@code term}, and another term is rarer.
   */
  boolean isRequiredAndFrequent(Term term) {
    return requiresTerm(tree, term)
        && terms.stream()
            .anyMatch(
                other ->
                    requiresTerm(tree, other.term())
                        && searcher.getDocFreq(other.term()) < searcher.getDocFreq(term));
  }

  private static boolean requiresTerm(ScoreTree node, Term term) {
    return node instanceof ScoreTree.Sum sum
        ? sum.required().stream().anyMatch(child -> requiresTerm(child, term))
        : node instanceof TermScore scored && scored.term().equals(term);
  }

  /** Returns the node that has all terms, below any sums that only add constants. */
  private ScoreTree findRoot() {
    ScoreTree node = tree;
    while (node instanceof ScoreTree.Sum sum) {
      List<ScoreTree> scored =
          Stream.concat(sum.required().stream(), sum.optional().stream())
              .filter(child -> !(child instanceof ScoreTree.Constant))
              .toList();
      if (scored.size() != 1) {
        break;
      }
      node = scored.getFirst();
    }
    return node;
  }

  double getConstant() {
    return constant;
  }

  private void addNode(ScoreTree node) {
    switch (node) {
      case TermScore term -> terms.add(term);
      case ScoreTree.Constant clause -> constant += clause.score();
      case ScoreTree.Sum sum -> {
        sum.required().forEach(this::addNode);
        sum.optional().forEach(this::addNode);
      }
      case ScoreTree.Best best -> {
        isExact = false;
        best.children().forEach(this::addNode);
      }
      case ScoreTree.PhraseScore phrase -> {
        isExact = false;
        terms.addAll(phrase.terms());
        constant += phrase.terms().isEmpty() ? phrase.computeMaxScore(_ -> 0) : 0;
      }
    }
  }

  /** The clauses of one occurrence are added as doubles, and rounded once. */
  private static boolean isOneSum(ScoreTree node) {
    if (!(node instanceof ScoreTree.Sum sum)
        || !(sum.required().isEmpty() || sum.optional().isEmpty())) {
      return false;
    }
    List<ScoreTree> children = sum.required().isEmpty() ? sum.optional() : sum.required();
    return children.size() == 1
        ? isOneSum(children.getFirst())
        : children.stream().allMatch(child -> child instanceof TermScore);
  }
}
