package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Assigns documents to the keys of a bucket aggregation. A key is a long with one meaning in all
 * segments of a shard. {@link #openSegment} is thread-safe; the other methods run on one thread.
 */
public interface KeySource {
  /** Returns a lower bound of the keys. Narrow bounds let an array replace a hash table. */
  default long getMinKey() {
    return Long.MIN_VALUE;
  }

  default long getMaxKey() {
    return Long.MAX_VALUE;
  }

  Reader openSegment(LeafReaderContext leaf, SearchBudget budget) throws IOException;

  /** Writes the key as the coordinator reads it, with {@link Values#read} by default. */
  void writeKey(long key, ByteWriter output);

  /** Announces the keys that will be written, so that it can read them in a better order. */
  default void prepareKeys(long[] keys) {}

  /** Orders keys as the coordinator orders what {@link #writeKey} writes. */
  default int compareKeys(long left, long right) {
    return Long.compare(left, right);
  }

  /** Returns true only if {@link #compareKeys} is the numeric order. */
  default boolean hasOrderedKeys() {
    return false;
  }

  /** Returns all keys by {@link #compareKeys}, or null if that is their numeric order. */
  default int @Nullable [] listKeysInOrder() {
    return null;
  }

  /**
   * Passes each key and its document count in a whole segment, or returns false and does nothing.
   */
  default boolean tryCountSegment(LeafReaderContext leaf, CountVisitor visitor) {
    return false;
  }

  /** Reads the keys of one segment. */
  @FunctionalInterface
  interface Reader {
    /** Sets {@code keys} to the keys of each document of {@code batch}, distinct per document. */
    void readKeys(DocumentBatch batch, BatchKeys keys) throws IOException;
  }

  /** Receives the number of documents with a key. */
  @FunctionalInterface
  interface CountVisitor {
    void visitCount(long key, int documentCount);
  }
}
