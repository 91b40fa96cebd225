package dev.convoy.index.search.query;

import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * A constant-score query that is chosen per shard and per segment, after Lucene's rewriting.
 *
 * <p>Lucene rewrites range and exists queries by segment statistics, which include deleted
 * documents. That can flatten an enclosing boolean query and change how its score is rounded.
 */
public sealed class DeferredQuery extends Query permits ExistsQuery, ValueQuery {
  private final String description;
  private final ShardResolver resolver;

  DeferredQuery(String description, ShardResolver resolver) {
    this.description = description;
    this.resolver = resolver;
  }

  @Override
  public final Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost)
      throws IOException {
    SegmentResolver segmentResolver = resolver.resolve((SnapshotSearcher) searcher);
    return new ConstantScoreWeight(this, boost) {
      @Override
      public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        Query query = segmentResolver.resolve(leaf.reader());
        return query.createWeight(searcher, scoreMode, boost).scorerSupplier(leaf);
      }

      @Override
      public boolean isCacheable(LeafReaderContext leaf) {
        return false;
      }
    };
  }

  @Override
  public final void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public final String toString(String defaultField) {
    return description;
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return other instanceof DeferredQuery query && resolver.equals(query.resolver);
  }

  @Override
  public final int hashCode() {
    return description.hashCode();
  }

  @FunctionalInterface
  interface ShardResolver {
    SegmentResolver resolve(SnapshotSearcher searcher) throws IOException;
  }

  @FunctionalInterface
  interface SegmentResolver {
    /** Returns a constant-score query that needs no rewriting. */
    Query resolve(LeafReader reader) throws IOException;
  }
}
