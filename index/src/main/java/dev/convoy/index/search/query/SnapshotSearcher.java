package dev.convoy.index.search.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.LiveBits;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.Wildcards;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.ConstantScoreScorerSupplier;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/**
 * A searcher whose scoring statistics count live documents only. Lucene's own include deleted
 * documents until a merge drops them, which would make scores differ between copies. Thread-safe.
 */
public final class SnapshotSearcher extends IndexSearcher {
  /** The lengths of segments by field, deleted documents included. */
  private static final Cache<ColumnSet, Map<String, FieldLengths>> LENGTH_CACHE =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  private final ShardSnapshot snapshot;
  private final IndexInfo index;
  private final List<String> aliases;
  private final SearchBudget budget;
  private final IdentityHashMap<Query, Weight> scoringWeights = new IdentityHashMap<>(1);
  private final IdentityHashMap<Query, Weight> filterWeights = new IdentityHashMap<>(1);
  private final Map<Term, TermStatistics> termStatistics = new ConcurrentHashMap<>();
  private final Map<String, CollectionStatistics> fieldStatistics = new ConcurrentHashMap<>();

  private final Map<Object, Object> derivedValues = HashMap.newHashMap(0);

  public SnapshotSearcher(
      ShardSnapshot snapshot, IndexInfo index, List<String> aliases, SearchBudget budget) {
    super(snapshot.getReader());
    this.snapshot = snapshot;
    this.index = index;
    this.aliases = aliases;
    this.budget = budget;
    setQueryCache(null);
  }

  public ShardSnapshot getSnapshot() {
    return snapshot;
  }

  /** Returns what {@code factory} returned for an equal {@code key} in this search of the shard. */
  public synchronized <T> T computeOnce(Object key, Class<T> type, IOSupplier<T> factory)
      throws IOException {
    T value = type.cast(derivedValues.get(key));
    if (value == null) {
      value = factory.get();
      derivedValues.put(key, value);
    }
    return value;
  }

  public String getIndexName() {
    return index.getName();
  }

  /** Returns whether {@code pattern} names this index, its stream or an alias of either. */
  boolean matchesIndex(String pattern) {
    return Wildcards.matches(pattern, index.getName())
        || (!index.getStream().isEmpty() && Wildcards.matches(pattern, index.getStream()))
        || aliases.stream().anyMatch(Wildcards.compilePattern(pattern));
  }

  /** Opens {@code query} on a segment. Its weight is created once per shard. */
  public ScorerSupplier openScorerSupplier(Query query, boolean needsScores, LeafReaderContext leaf)
      throws IOException {
    ScorerSupplier supplier = getWeight(query, needsScores).scorerSupplier(leaf);
    return supplier != null
        ? supplier
        : ConstantScoreScorerSupplier.fromIterator(
            DocIdSetIterator.empty(), 0, ScoreMode.COMPLETE, leaf.reader().maxDoc());
  }

  /**
   * Returns {@code query} in the form that is scored. {@link #findSimScorer} then knows its terms.
   */
  public Query prepareScoredQuery(Query query) throws IOException {
    var _ = getWeight(query, true);
    return rewrite(query);
  }

  /** Returns the number of live documents with a term of a scored query. */
  public long getDocFreq(Term term) {
    TermStatistics statistics = termStatistics.get(term);
    return statistics == null ? 0 : statistics.docFreq();
  }

  /**
   * Returns how Lucene scores a term or a phrase of a scored query, or null if no document has one
   * of {@code terms}.
   */
  public @Nullable SimScorer findSimScorer(float boost, Term... terms) throws IOException {
    var statistics = new TermStatistics[terms.length];
    for (int index = 0; index < terms.length; index++) {
      TermStatistics found = termStatistics.get(terms[index]);
      if (found == null) {
        return null;
      }
      statistics[index] = found;
    }
    return getSimilarity().scorer(boost, collectionStatistics(terms[0].field()), statistics);
  }

  private synchronized Weight getWeight(Query query, boolean needsScores) throws IOException {
    IdentityHashMap<Query, Weight> weights = needsScores ? scoringWeights : filterWeights;
    Weight weight = weights.get(query);
    if (weight == null) {
      weight = prepareWeight(query, needsScores);
      weights.put(query, weight);
    }
    return weight;
  }

  private Weight prepareWeight(Query query, boolean needsScores) throws IOException {
    try {
      ScoreMode mode = needsScores ? ScoreMode.COMPLETE : ScoreMode.COMPLETE_NO_SCORES;
      return createWeight(rewrite(needsScores ? query : new ConstantScoreQuery(query)), mode, 1);
    } catch (TooManyClauses tooMany) {
      throw QueryCompiler.createClauseLimitError();
    }
  }

  /** Compound queries call this for each clause. */
  @Override
  public Weight createWeight(Query query, ScoreMode scoreMode, float boost) throws IOException {
    budget.checkDeadline();
    Weight weight = super.createWeight(query, scoreMode, boost);
    return TermSetWeight.wrapIfNeeded(
        SloppyPhraseWeight.wrapIfNeeded(weight, query, budget), query, budget);
  }

  @Override
  public TermStatistics termStatistics(Term term, int docFreq, long totalTermFreq)
      throws IOException {
    long liveCount = docFreq;
    for (LeafReaderContext leaf : leafContexts) {
      LiveBits liveDocs = ((ColumnLeafReader) leaf.reader()).getLiveDocs();
      PostingsEnum postings =
          liveDocs == null ? null : leaf.reader().postings(term, PostingsEnum.NONE);
      if (liveDocs != null && postings != null) {
        for (var cursor = new DeletedCursor(postings, liveDocs); cursor.next(); ) {
          liveCount--;
        }
      }
    }
    // Lucene requires positive counts. BM25 does not read the total frequency.
    long count = Math.max(1, liveCount);
    var statistics = new TermStatistics(term.bytes(), count, count);
    termStatistics.put(term, statistics);
    return statistics;
  }

  @Override
  public CollectionStatistics collectionStatistics(String field) throws IOException {
    CollectionStatistics statistics = fieldStatistics.get(field);
    if (statistics == null) {
      statistics = computeFieldStatistics(field);
      fieldStatistics.put(field, statistics);
    }
    return statistics;
  }

  private CollectionStatistics computeFieldStatistics(String field) throws IOException {
    long documentCount = 0;
    long tokenCount = 0;
    for (LeafReaderContext leaf : leafContexts) {
      FieldLengths lengths = getFieldLengths((ColumnLeafReader) leaf.reader(), field);
      documentCount += lengths.documentCount;
      tokenCount += lengths.tokenCount;
    }
    long count = Math.max(1, documentCount);
    return new CollectionStatistics(field, count, count, Math.max(count, tokenCount), count);
  }

  private static FieldLengths getFieldLengths(ColumnLeafReader reader, String field)
      throws IOException {
    // Another view of the segment may read a column that this one hides.
    if (reader.findColumn(field) == null) {
      return new FieldLengths(0, 0);
    }
    Map<String, FieldLengths> cached =
        LENGTH_CACHE.get(reader.getColumns(), _ -> new ConcurrentHashMap<>());
    FieldLengths all = cached.get(field);
    if (all == null) {
      all = sumFieldLengths(reader.getNormValues(field), null);
      cached.put(field, all);
    }
    if (!reader.hasDeletions()) {
      return all;
    }
    FieldLengths deleted = sumFieldLengths(reader.getNormValues(field), reader.getLiveDocs());
    return new FieldLengths(
        all.documentCount - deleted.documentCount, all.tokenCount - deleted.tokenCount);
  }

  /**
   * Sums over the documents that {@code liveDocs} lacks, or over all if it is null. Norms are the
   * only per-document record of a length. They are exact up to 40 tokens.
   */
  private static FieldLengths sumFieldLengths(
      @Nullable NumericDocValues norms, @Nullable LiveBits liveDocs) throws IOException {
    DeletedCursor cursor =
        norms == null || liveDocs == null ? null : new DeletedCursor(norms, liveDocs);
    long documentCount = 0;
    long tokenCount = 0;
    while (norms != null
        && (cursor == null ? norms.nextDoc() != DocIdSetIterator.NO_MORE_DOCS : cursor.next())) {
      if (norms.longValue() != 0) {
        documentCount++;
        tokenCount += SmallFloat.byte4ToInt((byte) norms.longValue());
      }
    }
    return new FieldLengths(documentCount, tokenCount);
  }

  /** Moves an iterator to each of its documents that is deleted. */
  private static final class DeletedCursor {
    private final DocIdSetIterator iterator;
    private final LiveBits liveDocs;
    private final int @Nullable [] deletedDocs;
    private int index;

    DeletedCursor(DocIdSetIterator iterator, LiveBits liveDocs) {
      this.iterator = iterator;
      this.liveDocs = liveDocs;
      this.deletedDocs = liveDocs.listDeletedDocuments((int) iterator.cost());
    }

    boolean next() throws IOException {
      if (deletedDocs == null) {
        while (iterator.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
          if (!liveDocs.get(iterator.docID())) {
            return true;
          }
        }
        return false;
      }
      while (index < deletedDocs.length) {
        int doc = deletedDocs[index++];
        if ((iterator.docID() < doc ? iterator.advance(doc) : iterator.docID()) == doc) {
          return true;
        }
      }
      return false;
    }
  }

  private record FieldLengths(long documentCount, long tokenCount) {}
}
