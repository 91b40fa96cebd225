package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.match.DocumentSet;
import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Assigns the documents of one segment to buckets, and passes them on to the children. */
final class BucketCollector implements Aggregator.SegmentCollector {
  private final KeySource.Reader reader;
  private final BucketTable table;
  private final Aggregator.@Nullable SegmentCollector target;
  private final SearchBudget budget;

  /** In the first pass, which counts the documents, the aggregators that grow with the table. */
  private final @Nullable Siblings children;

  /** In a later pass, one more than the target's bucket for each bucket, or 0 to drop it. */
  private final int[] targetBuckets;

  private final BatchKeys keys = new BatchKeys();
  private final DocumentBatch output = new DocumentBatch();
  private int[] parents = IntsRef.EMPTY_INTS;
  private int[] buckets = IntsRef.EMPTY_INTS;
  private int[] outputDocs = IntsRef.EMPTY_INTS;
  private int[] outputBuckets = IntsRef.EMPTY_INTS;

  private BucketCollector(
      KeySource.Reader reader,
      BucketTable table,
      Aggregator.@Nullable SegmentCollector target,
      @Nullable Siblings children,
      int[] targetBuckets,
      SearchBudget budget) {
    this.reader = reader;
    this.table = table;
    this.target = target;
    this.children = children;
    this.targetBuckets = targetBuckets;
    this.budget = budget;
  }

  static BucketCollector openFirstPass(
      KeySource.Reader reader,
      BucketTable table,
      Siblings children,
      DocumentSet matches,
      SearchBudget budget)
      throws IOException {
    Aggregator.SegmentCollector target =
        children.isEmpty() ? null : children.openSegment(matches, _ -> true);
    return new BucketCollector(reader, table, target, children, IntsRef.EMPTY_INTS, budget);
  }

  static BucketCollector openLaterPass(
      KeySource.Reader reader,
      BucketTable table,
      int[] targetBuckets,
      Aggregator.SegmentCollector target,
      SearchBudget budget) {
    return new BucketCollector(reader, table, target, null, targetBuckets, budget);
  }

  @Override
  public void collectBatch(DocumentBatch batch) throws IOException {
    reader.readKeys(batch, keys);
    int count = keys.getCount();
    if (count == 0) {
      return;
    }
    if (table instanceof ListedBucketTable list) {
      list.addDocuments(
          selectParents(batch, count), batch.getCommonBucket(), keys.getKeys(), count);
      return;
    }
    if (keys.isCommon() && batch.getCommonBucket() != DocumentBatch.MIXED) {
      collectCommonKey(batch);
      return;
    }
    buckets = ArrayUtil.growNoCopy(buckets, count);
    int[] keyParents = selectParents(batch, count);
    if (children == null) {
      table.findBuckets(keyParents, batch.getCommonBucket(), keys.getKeys(), count, buckets);
      translateBuckets(count);
    } else {
      table.addBuckets(keyParents, batch.getCommonBucket(), keys.getKeys(), count, buckets);
      countDocuments(table.counts, buckets, count);
      children.growTo(table.getSize());
    }
    if (target != null && children != null && keys.getRows() == null) {
      output.setDocuments(batch);
      output.setBuckets(buckets);
      target.collectBatch(output);
    } else if (target != null) {
      emitDocuments(batch.getDocs(), count, target);
    }
  }

  @Override
  public void finishSegment() {
    if (target != null) {
      target.finishSegment();
    }
  }

  private void collectCommonKey(DocumentBatch batch) throws IOException {
    // In a later pass the bucket exists, so this changes nothing.
    int bucket = table.addBucket(batch.getCommonBucket(), keys.getCommonKey());
    if (children == null) {
      bucket = targetBuckets[bucket] - 1;
    } else {
      table.counts[bucket] += batch.getCount();
      children.growTo(table.getSize());
    }
    if (target != null && bucket >= 0) {
      output.setDocuments(batch);
      output.setCommonBucket(bucket);
      target.collectBatch(output);
    }
  }

  private int @Nullable [] selectParents(DocumentBatch batch, int count) {
    int[] rows = keys.getRows();
    if (batch.getCommonBucket() != DocumentBatch.MIXED) {
      return null;
    }
    if (rows == null) {
      return batch.getBuckets();
    }
    parents = ArrayUtil.growNoCopy(parents, count);
    batch.copyBuckets(rows, count, parents);
    return parents;
  }

  private static void countDocuments(int[] counts, int[] buckets, int count) {
    for (int i = 0; i < count; i++) {
      counts[buckets[i]]++;
    }
  }

  private void translateBuckets(int count) {
    int[] translated = buckets;
    int[] translation = targetBuckets;
    for (int i = 0; i < count; i++) {
      translated[i] = translation[translated[i]] - 1;
    }
  }

  /** Passes on the keys' documents whose bucket is not negative, in batches of the usual size. */
  private void emitDocuments(int[] docs, int count, Aggregator.SegmentCollector receiver)
      throws IOException {
    int capacity = Math.min(count, ColumnValues.BATCH_SIZE);
    int[] selectedDocs = ArrayUtil.growNoCopy(outputDocs, capacity);
    int[] selectedBuckets = ArrayUtil.growNoCopy(outputBuckets, capacity);
    outputDocs = selectedDocs;
    outputBuckets = selectedBuckets;
    int[] rows = keys.getRows();
    int[] keyBuckets = buckets;
    for (int start = 0; start < count; start += capacity) {
      if (start > 0) {
        // Nested aggregations on arrays can multiply one batch of matches into very many.
        budget.checkDeadline();
      }
      int selectedCount = 0;
      for (int i = start, end = Math.min(count, start + capacity); i < end; i++) {
        selectedDocs[selectedCount] = docs[rows == null ? i : rows[i]];
        selectedBuckets[selectedCount] = keyBuckets[i];
        selectedCount += ~keyBuckets[i] >>> 31;
      }
      if (selectedCount > 0) {
        output.setDocuments(selectedDocs, selectedCount);
        output.setBuckets(selectedBuckets);
        receiver.collectBatch(output);
      }
    }
  }
}
