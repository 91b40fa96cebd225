package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Runs a {@link BucketPlan}. Children that wait for a later pass are kept only as their bytes. */
final class BucketAggregator implements Aggregator {
  private static final int KEPT_BUCKET_BYTES = 64;
  private static final int PARENT_BYTES = 64;

  private final BucketPlan plan;
  private final BucketTable table;
  private final Siblings children;
  private final SearchBudget budget;
  private final IntObjectHashMap<Kept> keptByParent = new IntObjectHashMap<>();

  /** The kept buckets of all parents. */
  private int[] keptBuckets = IntsRef.EMPTY_INTS;

  /** The deferred children's results, by kept bucket and then by child. */
  private final ByteWriter deferredResults = new ByteWriter(0);

  private int[] deferredEnds = IntsRef.EMPTY_INTS;
  private int deferredCount;

  /** A parent's range of {@link #keptBuckets}, and the counts of the buckets that it dropped. */
  private record Kept(int from, int to, long droppedCount, int maxDroppedCount) {}

  BucketAggregator(BucketPlan plan, BucketTable table, Siblings children, SearchBudget budget) {
    this.plan = plan;
    this.table = table;
    this.children = children;
    this.budget = budget;
    children.growTo(table.getSize());
  }

  @Override
  public void growTo(int bucketCount) {}

  @Override
  public SegmentCollector openSegment(DocumentSet matches) throws IOException {
    return BucketCollector.openFirstPass(
        plan.keys.openSegment(matches.getLeaf(), budget), table, children, matches, budget);
  }

  @Override
  public boolean tryCollectMatches(DocumentSet matches) {
    return children.isEmpty()
        && matches.isWholeSegment()
        && plan.keys.tryCountSegment(
            matches.getLeaf(),
            (key, documentCount) -> {
              int bucket = table.addBucket(0, key);
              table.counts[bucket] += documentCount;
            });
  }

  @Override
  public void finishSlice() {
    children.finishSlice();
  }

  @Override
  public void mergeSlice(Aggregator slice, int[] buckets) {
    var other = (BucketAggregator) slice;
    int[] childBuckets = table.addCounts(other.table, buckets, !children.isEmpty());
    children.growTo(table.getSize());
    children.mergeSlice(other.children, childBuckets);
  }

  /** Only an aggregation with the single key 0 has metrics. */
  @Override
  public double getMetric(int parent, MetricPath path) {
    int bucket = table.addBucket(parent, 0);
    children.growTo(table.getSize());
    MetricPath nested = path.nested();
    return nested == null
        ? table.counts[bucket]
        : children.getAggregator(nested.childIndex()).getMetric(bucket, nested);
  }

  @Override
  public void finishBuckets(int[] parents, Route route) throws IOException {
    var kept = new IntArrayList();
    IntFunction<int[]> groups = table.groupBuckets(parents);
    for (int index = 0; index < parents.length; index++) {
      int[] buckets = addEmptyBuckets(parents[index], groups.apply(index));
      if (buckets.length > ColumnValues.BATCH_SIZE || index % Long.SIZE == Long.SIZE - 1) {
        budget.checkDeadline();
      }
      if (buckets.length > 0) {
        keptByParent.put(parents[index], selectBuckets(buckets, kept));
      }
    }
    keptBuckets = kept.toArray();
    long[] keys = new long[keptBuckets.length];
    Arrays.setAll(keys, index -> table.getKey(keptBuckets[index]));
    plan.keys.prepareKeys(keys);
    if (!children.isEmpty()) {
      children.finishBuckets(keptBuckets, extendRoute(route, 0, keptBuckets.length, true));
    }
    aggregateDeferredChildren(route);
  }

  @Override
  public void writeTo(int parent, ByteWriter output) {
    Kept kept = keptByParent.getOrDefault(parent, new Kept(0, 0, 0, 0));
    output.writeVarLong(kept.droppedCount);
    output.writeVarLong(plan.selection.reportsError() ? kept.maxDroppedCount : 0);
    output.writeVarLong(kept.to - kept.from);
    for (int index = kept.from; index < kept.to; index++) {
      int bucket = keptBuckets[index];
      plan.keys.writeKey(table.getKey(bucket), output);
      output.writeVarLong(table.counts[bucket]);
      int deferredIndex = index * deferredCount;
      for (int child = 0; child < plan.children.size(); child++) {
        if (children.hasAggregator(child)) {
          children.getAggregator(child).writeTo(bucket, output);
        } else {
          int start = deferredEnds[deferredIndex++];
          output.writeBytes(deferredResults.array(), start, deferredEnds[deferredIndex] - start);
        }
      }
    }
  }

  /** Returns the keys with documents below {@code parent}. */
  long[] listKeys(int parent) {
    return Arrays.stream(table.groupBuckets(new int[] {parent}).apply(0))
        .mapToLong(table::getKey)
        .toArray();
  }

  private int[] addEmptyBuckets(int parent, int[] buckets) {
    long[] emptyKeys = plan.selection.emptyKeys();
    if (emptyKeys.length == 0) {
      return buckets;
    }
    int[] all =
        Arrays.copyOf(
            buckets, buckets.length + Math.min(emptyKeys.length, plan.selection.maxCount()));
    int count = buckets.length;
    for (int index = 0; index < emptyKeys.length && count < all.length; index++) {
      all[count] = table.addBucket(parent, emptyKeys[index]);
      count += table.counts[all[count]] == 0 ? 1 : 0;
    }
    children.growTo(table.getSize());
    return Arrays.copyOf(all, count);
  }

  private Kept selectBuckets(int[] buckets, IntArrayList kept) {
    int keptCount = Math.min(buckets.length, plan.selection.maxCount());
    budget.reserveBytes(PARENT_BYTES + (long) KEPT_BUCKET_BYTES * keptCount);
    if (keptCount < buckets.length) {
      plan.selection.partitionBuckets(buckets, table, plan.keys, children);
    }
    long droppedCount = 0;
    int maxDroppedCount = 0;
    for (int index = keptCount; index < buckets.length; index++) {
      droppedCount += table.counts[buckets[index]];
      maxDroppedCount = Math.max(maxDroppedCount, table.counts[buckets[index]]);
    }
    kept.add(buckets, 0, keptCount);
    return new Kept(kept.size() - keptCount, kept.size(), droppedCount, maxDroppedCount);
  }

  /**
   * Returns the route to a range of {@link #keptBuckets}, which keep their numbers or are numbered
   * from 0. It costs nothing until it is used.
   */
  private Route extendRoute(Route route, int from, int to, boolean keepsNumbers) {
    return new Route() {
      private int @Nullable [] targetBuckets;

      @Override
      public SegmentCollector openSegment(
          DocumentSet matches, SegmentCollector target, SearchBudget sliceBudget)
          throws IOException {
        KeySource.Reader reader = plan.keys.openSegment(matches.getLeaf(), sliceBudget);
        return route.openSegment(
            matches,
            BucketCollector.openLaterPass(
                reader, table, getTargetBuckets(sliceBudget), target, sliceBudget),
            sliceBudget);
      }

      private synchronized int[] getTargetBuckets(SearchBudget sliceBudget) {
        if (targetBuckets == null) {
          sliceBudget.reserveBytes((long) Integer.BYTES * table.getSize());
          targetBuckets = new int[table.getSize()];
          for (int index = from; index < to; index++) {
            targetBuckets[keptBuckets[index]] =
                1 + (keepsNumbers ? keptBuckets[index] : index - from);
          }
        }
        return targetBuckets;
      }
    };
  }

  /**
   * Runs one pass per group of buckets, so that the heap does not grow with the shard's matches.
   */
  private void aggregateDeferredChildren(Route route) throws IOException {
    List<Factory> deferred = new ArrayList<>();
    for (int child = 0; child < plan.children.size(); child++) {
      if (!children.hasAggregator(child)) {
        deferred.add(plan.children.get(child));
      }
    }
    deferredCount = deferred.size();
    if (deferred.isEmpty()) {
      return;
    }
    budget.reserveBytes((long) Integer.BYTES * keptBuckets.length * deferredCount);
    deferredEnds = new int[Math.multiplyExact(keptBuckets.length, deferredCount) + 1];
    long totalCount = Arrays.stream(keptBuckets).mapToLong(bucket -> table.counts[bucket]).sum();
    boolean grows =
        deferred.stream()
            .anyMatch(child -> child.growsWithDocuments(keptBuckets.length, totalCount));
    long maxCount = grows ? plan.getMaxPassDocumentCount() : Long.MAX_VALUE;
    for (int from = 0, to; from < keptBuckets.length; from = to) {
      long documentCount = table.counts[keptBuckets[from]];
      for (to = from + 1;
          to < keptBuckets.length && documentCount + table.counts[keptBuckets[to]] <= maxCount;
          to++) {
        documentCount += table.counts[keptBuckets[to]];
      }
      aggregateGroup(deferred, extendRoute(route, from, to, false), from, to, documentCount);
    }
  }

  private void aggregateGroup(
      List<Factory> deferred, Route route, int from, int to, long documentCount)
      throws IOException {
    try (SearchBudget passBudget = budget.createChild()) {
      Siblings results =
          AggregationPass.runPass(
              plan.shard, deferred, route, new Scope(to - from, documentCount, false, passBudget));
      results.finishBuckets(IntStream.range(0, to - from).toArray(), route);
      for (int index = from; index < to; index++) {
        int capacity = deferredResults.array().length;
        for (int child = 0; child < deferredCount; child++) {
          results.getAggregator(child).writeTo(index - from, deferredResults);
          deferredEnds[index * deferredCount + child + 1] = deferredResults.length();
        }
        if (deferredResults.array().length > capacity) {
          budget.reserveBytes(deferredResults.array().length - capacity);
        }
      }
    }
  }
}
