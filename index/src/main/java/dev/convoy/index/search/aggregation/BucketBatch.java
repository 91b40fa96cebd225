package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import java.io.IOException;
import java.util.Arrays;

/** Buffers documents with their buckets, and passes them to the sub-aggregations in batches. */
final class BucketBatch {
  private final Aggregation.SegmentCollector[] children;
  private final SearchBudget budget;
  private final Aggregation.State[][] repeatedStates;
  private int[] docs = new int[0];
  private Bucket[] buckets = new Bucket[0];
  private Aggregation.State[] states = new Aggregation.State[0];
  private int count;

  BucketBatch(Aggregation.SegmentCollector[] children, SearchBudget budget) {
    this.children = children;
    this.budget = budget;
    this.repeatedStates = new Aggregation.State[children.length][0];
  }

  void add(int doc, Bucket bucket) throws IOException {
    bucket.countDocuments(1);
    if (children.length == 0) {
      return;
    }
    if (count == ColumnValues.BATCH_SIZE) {
      // Nested aggregations on arrays can multiply one batch of matches into very many.
      budget.checkDeadline();
      flush();
    } else if (count == docs.length) {
      int capacity = Math.clamp(4L * count, 64, ColumnValues.BATCH_SIZE);
      docs = Arrays.copyOf(docs, capacity);
      buckets = Arrays.copyOf(buckets, capacity);
      states = new Aggregation.State[capacity];
    }
    docs[count] = doc;
    buckets[count++] = bucket;
  }

  /** Adds a whole batch to {@code bucket}, which must be the same in every call. */
  void addAll(int[] batchDocs, int batchCount, Bucket bucket) throws IOException {
    bucket.countDocuments(batchCount);
    for (int child = 0; child < children.length; child++) {
      if (repeatedStates[child].length < batchCount) {
        repeatedStates[child] = new Aggregation.State[batchDocs.length];
        Arrays.fill(repeatedStates[child], bucket.getChild(child));
      }
      if (child > 0 && batchCount == ColumnValues.BATCH_SIZE) {
        // With hundreds of aggregations, a whole batch would delay a preemption for too long.
        budget.checkDeadline();
      }
      children[child].collect(batchDocs, repeatedStates[child], batchCount);
    }
  }

  void flush() throws IOException {
    for (int child = 0; child < children.length; child++) {
      for (int i = 0; i < count; i++) {
        states[i] = buckets[i].getChild(child);
      }
      children[child].collect(docs, states, count);
    }
    count = 0;
  }
}
