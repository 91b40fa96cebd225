package dev.convoy.index.search.aggregator;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.index.search.match.MatchPlan;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.jspecify.annotations.Nullable;

/** The matches of one shard, and what its aggregations share. Only one thread plans with it. */
public final class ShardContext {
  private static final int SORTED_KEY_BYTES = 48;

  private final SnapshotSearcher searcher;
  private final FieldLookup lookup;
  private final SearchBudget budget;
  private final List<DocumentSet> matches;
  private final long matchCount;
  private final boolean isFinal;
  private final Map<ValueSource, TermKeys> termKeys = new HashMap<>();
  private @Nullable ShardContext liveDocuments;

  /** {@code matches} has at most one set per segment, and no empty one. */
  public ShardContext(
      SnapshotSearcher searcher,
      FieldLookup lookup,
      SearchBudget budget,
      List<DocumentSet> matches) {
    this(searcher, lookup, budget, matches, false);
  }

  /** {@code isFinal} tells that no other result is merged with that of this shard. */
  public ShardContext(
      SnapshotSearcher searcher,
      FieldLookup lookup,
      SearchBudget budget,
      List<DocumentSet> matches,
      boolean isFinal) {
    this.isFinal = isFinal;
    this.searcher = searcher;
    this.lookup = lookup;
    this.budget = budget;
    this.matches = matches;
    long count = 0;
    for (DocumentSet segment : matches) {
      count += segment.getCount();
    }
    this.matchCount = count;
  }

  /** Returns a context of the same shard with other matches. */
  public ShardContext withMatches(List<DocumentSet> otherMatches, SearchBudget otherBudget) {
    return new ShardContext(searcher, lookup, otherBudget, otherMatches, isFinal);
  }

  public boolean isFinal() {
    return isFinal;
  }

  public SnapshotSearcher getSearcher() {
    return searcher;
  }

  public FieldLookup getLookup() {
    return lookup;
  }

  public SearchBudget getBudget() {
    return budget;
  }

  public List<DocumentSet> listMatches() {
    return matches;
  }

  public long getMatchCount() {
    return matchCount;
  }

  ShardSnapshot getSnapshot() {
    return searcher.getSnapshot();
  }

  List<LeafReaderContext> listLeaves() {
    return searcher.getIndexReader().leaves();
  }

  /** Returns a context whose matches are all live documents of the shard. */
  public ShardContext getLiveDocuments() throws IOException {
    if (liveDocuments == null) {
      var plan = new MatchPlan(TimeBoundedQuery.split(MatchAllDocsQuery.INSTANCE), false);
      List<DocumentSet> sets = new ArrayList<>();
      for (LeafReaderContext leaf : listLeaves()) {
        sets.add(Objects.requireNonNull(plan.findMatches(searcher, leaf, budget)));
      }
      liveDocuments = withMatches(sets, budget);
    }
    return liveDocuments;
  }

  /** Returns one key per distinct value of the matches, in the order of the values. */
  public KeySource openValueKeys(ValueSource source) throws IOException {
    if (!source.type().isStoredAsTerm()) {
      return new NumberKeys(source, source.findBounds(this));
    }
    TermKeys keys = termKeys.get(source);
    if (keys == null) {
      keys = TermKeys.open(source, this);
      termKeys.put(source, keys);
    }
    return keys;
  }

  /** Returns the distinct keys of the matches, in numeric order. */
  public long[] listDistinctKeys(KeySource keys) throws IOException {
    var plan = new BucketPlan(this, keys, BucketSelection.ALL, List.of());
    Siblings counted =
        AggregationPass.runPass(
            this,
            List.of(plan),
            Aggregator.Route.ROOT,
            new Aggregator.Scope(1, matchCount, false, budget));
    long[] listed = ((BucketAggregator) counted.getAggregator(0)).listKeys(0);
    budget.reserveBytes((long) Long.BYTES * listed.length);
    Arrays.sort(listed);
    return listed;
  }

  /** Returns the distinct keys of the matches, in the order of their values. */
  public long[] listKeys(KeySource keys, boolean isDescending) throws IOException {
    long[] listed = listDistinctKeys(keys);
    if (keys.hasOrderedKeys()) {
      return isDescending
          ? IntStream.range(0, listed.length)
              .mapToLong(index -> listed[listed.length - 1 - index])
              .toArray()
          : listed;
    }
    budget.reserveBytes((long) SORTED_KEY_BYTES * listed.length);
    Comparator<Long> order = keys::compareKeys;
    return Arrays.stream(listed)
        .boxed()
        .sorted(isDescending ? order.reversed() : order)
        .mapToLong(Long::longValue)
        .toArray();
  }

  /**
   * Aggregates the matches. Returns their count and then the result of each of {@code factories}.
   */
  public byte[] aggregateMatches(List<Aggregator.Factory> factories) throws IOException {
    Siblings root =
        AggregationPass.runPass(
            this,
            factories,
            Aggregator.Route.ROOT,
            new Aggregator.Scope(1, matchCount, false, budget));
    root.finishBuckets(new int[] {0}, Aggregator.Route.ROOT);
    var output = new ByteWriter(256);
    output.writeVarLong(matchCount);
    for (int index = 0; index < factories.size(); index++) {
      root.getAggregator(index).writeTo(0, output);
    }
    return output.toByteArray();
  }

  /**
   * Aggregates the matches now. Returns a factory that writes that result for the root bucket of
   * another context, whatever documents it receives.
   */
  public Aggregator.Factory aggregateAhead(Aggregator.Factory factory) throws IOException {
    var result = new ByteReader(aggregateMatches(List.of(factory)));
    result.readVarLong();
    budget.reserveBytes(result.remaining());
    return new FinishedAggregator(result);
  }
}
