package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.Scores;
import dev.convoy.index.search.query.SnapshotSearcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * Scores the matches in one range of a segment by a {@link ScoreTree}, and removes other documents.
 */
final class SegmentScorer implements DocumentFilter, Scores {
  private static final float NO_MATCH = Float.NaN;

  /** The estimate that chooses how a constant clause tests the scored documents. */
  private static final int DOCUMENTS_PER_CANDIDATE = 16;

  private final ScoreTree tree;
  private final SnapshotSearcher searcher;
  private final SegmentRange range;
  private final Map<Term, Optional<TermFrequencies>> frequenciesByTerm = new HashMap<>();
  private final Map<String, Norms> normsByField = new HashMap<>();
  private @Nullable Node root;

  // The current batch. Each node writes one score per document.
  private int[] docs = IntsRef.EMPTY_INTS;
  private int count;
  private int batchNumber;
  private int[] scratch = IntsRef.EMPTY_INTS;
  private float[] scores = new float[0];

  /** One array per level of the tree. */
  private final List<Level> levels = new ArrayList<>();

  @FunctionalInterface
  private interface Node {
    void scoreBatch(float[] target) throws IOException;
  }

  SegmentScorer(ScoreTree tree, SnapshotSearcher searcher, SegmentRange range) {
    this.tree = tree;
    this.searcher = searcher;
    this.range = range;
  }

  @Override
  public int retainMatches(int[] candidates, int candidateCount) throws IOException {
    return retainFrom(0, candidates, candidateCount);
  }

  /** Keeps the candidates that have at least {@code minScore}. */
  int retainFrom(float minScore, int[] candidates, int candidateCount) throws IOException {
    root = root == null ? openNode(tree, 0) : root;
    docs = ArrayUtil.growNoCopy(docs, candidateCount);
    scratch = ArrayUtil.growNoCopy(scratch, candidateCount + 1);
    scores = scores.length < candidateCount ? new float[docs.length] : scores;
    System.arraycopy(candidates, 0, docs, 0, candidateCount);
    count = candidateCount;
    batchNumber++;
    root.scoreBatch(scores);
    count = 0;
    for (int i = 0; i < candidateCount; i++) {
      if (scores[i] >= minScore) {
        docs[count] = docs[i];
        scores[count++] = scores[i];
      }
    }
    System.arraycopy(docs, 0, candidates, 0, count);
    return count;
  }

  @Override
  public float getScore(int doc) {
    return scores[Arrays.binarySearch(docs, 0, count, doc)];
  }

  /** Returns null if the segment lacks {@code term}. */
  @Nullable TermFrequencies openFrequencies(Term term) {
    return frequenciesByTerm
        .computeIfAbsent(
            term,
            _ -> {
              Column column = ColumnValues.findColumn(range.leaf().reader(), term.field());
              InvertedIndex index = column == null ? null : column.terms();
              int id = index == null ? -1 : index.findTerm(term.bytes());
              return index == null || id < 0
                  ? Optional.empty()
                  : Optional.of(new TermFrequencies(index.getPostings(id), range.budget()));
            })
        .orElse(null);
  }

  private Node openNode(ScoreTree node, int depth) throws IOException {
    return switch (node) {
      case ScoreTree.Constant constant -> openConstant(constant);
      case ScoreTree.TermScore(Term term, SimScorer scorer) -> {
        TermFrequencies frequencies = openFrequencies(term);
        yield frequencies == null
            ? this::matchNothing
            : target -> {
              frequencies.readFrequencies(docs, count, scratch);
              scoreFrequencies(scorer, term.field(), target);
            };
      }
      case ScoreTree.PhraseScore phrase -> openPhrase(phrase);
      case ScoreTree.Sum sum -> openSum(sum, depth);
      case ScoreTree.Best best -> openBest(best, depth);
    };
  }

  private void matchNothing(float[] target) {
    Arrays.fill(target, 0, count, NO_MATCH);
  }

  private Node openConstant(ScoreTree.Constant constant) throws IOException {
    if (constant.filter() == null) {
      return target -> Arrays.fill(target, 0, count, constant.score());
    }
    SegmentClause clause = constant.filter().open(searcher, range);
    if (clause == null) {
      return this::matchNothing;
    }
    DocumentFilter filter = clause.openFilter(1 + range.getSize() / DOCUMENTS_PER_CANDIDATE);
    float[] outcomes = {NO_MATCH, constant.score()};
    return target -> {
      int[] matches = scratch;
      System.arraycopy(docs, 0, matches, 0, count);
      matches[filter.retainMatches(matches, count)] = -1;
      for (int i = 0, next = 0; i < count; i++) {
        int isMatch = ((docs[i] ^ matches[next]) - 1 & ~(docs[i] ^ matches[next])) >>> 31;
        target[i] = outcomes[isMatch];
        next += isMatch;
      }
    };
  }

  private Node openPhrase(ScoreTree.PhraseScore phrase) throws IOException {
    List<PhraseClause.Counter> counters = new ArrayList<>();
    for (PhraseQuery variant : phrase.variants()) {
      PhraseClause clause = PhraseClause.open(searcher, variant, range);
      if (clause != null) {
        counters.add(clause.openCounter(phrase.isCertain()));
      }
    }
    return target -> {
      Arrays.fill(scratch, 0, count, 0);
      counters.forEach(counter -> counter.addOccurrences(docs, count, scratch));
      scoreFrequencies(phrase.scorer(), phrase.variants().getFirst().getField(), target);
    };
  }

  private void scoreFrequencies(SimScorer scorer, String field, float[] target) {
    Norms norms = normsByField.computeIfAbsent(field, Norms::new);
    long[] values = norms.readBatch();
    int[] frequencies = scratch;
    matchNothing(target);
    for (int i = 0; i < count; i++) {
      if (frequencies[i] > 0) {
        target[i] = scorer.score(frequencies[i], values[i]);
      }
    }
  }

  private List<Node> openChildren(List<ScoreTree> children, int depth) throws IOException {
    List<Node> nodes = new ArrayList<>();
    for (ScoreTree child : children) {
      nodes.add(openNode(child, depth + 1));
    }
    return nodes;
  }

  private Node openSum(ScoreTree.Sum sum, int depth) throws IOException {
    List<Node> required = openChildren(sum.required(), depth);
    List<Node> optional = openChildren(sum.optional(), depth);
    return target -> {
      Level level = startLevel(depth);
      double[] sums = level.sums;
      for (Node child : required) {
        child.scoreBatch(level.scores);
        for (int i = 0; i < count; i++) {
          sums[i] += level.scores[i];
        }
      }
      for (int i = 0; i < count; i++) {
        target[i] = (float) sums[i];
        sums[i] = 0;
      }
      for (Node child : optional) {
        level.addChild(child);
      }
      for (int i = 0; i < count; i++) {
        target[i] = level.matchCounts[i] >= sum.minCount() ? target[i] + (float) sums[i] : NO_MATCH;
      }
    };
  }

  private Node openBest(ScoreTree.Best best, int depth) throws IOException {
    List<Node> children = openChildren(best.children(), depth);
    return target -> {
      Level level = startLevel(depth);
      Arrays.fill(target, 0, count, 0);
      for (Node child : children) {
        level.addChild(child);
        for (int i = 0; i < count; i++) {
          target[i] = Math.max(target[i], level.scores[i]);
        }
      }
      for (int i = 0; i < count; i++) {
        target[i] =
            level.matchCounts[i] > 0
                ? (float) (target[i] + (level.sums[i] - target[i]) * best.tieBreaker())
                : NO_MATCH;
      }
    };
  }

  private Level startLevel(int depth) {
    while (levels.size() <= depth) {
      levels.add(new Level());
    }
    Level level = levels.get(depth);
    if (level.sums.length < count) {
      level.sums = new double[docs.length];
      level.scores = new float[docs.length];
      level.matchCounts = new int[docs.length];
    }
    Arrays.fill(level.sums, 0, count, 0);
    Arrays.fill(level.matchCounts, 0, count, 0);
    return level;
  }

  /** The state of the node that is being evaluated at one depth. */
  private final class Level {
    private static final int CHILDREN_PER_DEADLINE_CHECK = 64;

    double[] sums = new double[0];
    float[] scores = new float[0];
    int[] matchCounts = IntsRef.EMPTY_INTS;
    private int childCount;

    /**
     * Adds the scores of an optional child, and leaves them in {@link #scores} with 0 for no match.
     */
    void addChild(Node child) throws IOException {
      if (++childCount % CHILDREN_PER_DEADLINE_CHECK == 0) {
        range.budget().checkDeadline();
      }
      child.scoreBatch(scores);
      for (int i = 0; i < count; i++) {
        int bits = Float.floatToRawIntBits(scores[i]);
        // Scores are not negative, and only NaN has more bits than infinity.
        int mask =
            ((bits & Integer.MAX_VALUE) - Float.floatToRawIntBits(Float.POSITIVE_INFINITY) - 1)
                >> 31;
        scores[i] = Float.intBitsToFloat(bits & mask);
        sums[i] += scores[i];
        matchCounts[i] -= mask;
      }
    }
  }

  /** The norms of one field, which are read once per batch. Only a text has any. */
  private final class Norms {
    private final ColumnValues column;
    private int readBatchNumber;

    Norms(String field) {
      Column found = ColumnValues.findColumn(range.leaf().reader(), field);
      column =
          new ColumnValues(
              range.leaf().reader(),
              found != null && found.type() == ColumnType.TEXT ? field : "",
              range.budget());
      column.setMissingValue(1);
    }

    long[] readBatch() {
      if (readBatchNumber != batchNumber) {
        readBatchNumber = batchNumber;
        var _ = column.readBatch(docs, count);
      }
      return column.getValues();
    }
  }
}
