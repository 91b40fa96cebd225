package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntObjectHashMap;

/**
 * A bucket aggregation whose keys depend on the span of each parent bucket's dates. The first pass
 * finds the spans, and one further pass serves all parents with the same level of keys.
 */
public final class AdaptiveAggregator implements Aggregator {
  private static final int PARENT_BYTES = 48;

  private final Plan plan;
  private final Aggregator spans;
  private final SearchBudget budget;
  private final IntObjectHashMap<Result> resultsByParent = new IntObjectHashMap<>();

  /** Some partitions of dates, from the finest to the coarsest. */
  public interface Levels {
    int selectLevel(long minimum, long maximum);

    BucketPlan planLevel(int level, ValueSource.Bounds bounds);
  }

  private record Result(Aggregator aggregator, int bucket) {}

  /** Creates the aggregators of one field. */
  public static final class Plan implements Factory {
    private final ShardContext shard;
    private final Levels levels;
    private final StatisticsAggregator.Plan spans;

    public Plan(ShardContext shard, ValueSource source, Levels levels) {
      this.shard = shard;
      this.levels = levels;
      spans = new StatisticsAggregator.Plan(source, shard);
      List.of("min", "max", "count").forEach(spans::addMetric);
    }

    @Override
    public Aggregator createAggregator(Scope scope) {
      return new AdaptiveAggregator(this, scope);
    }

    @Override
    public boolean growsWithDocuments(int bucketCount, long documentCount) {
      return true;
    }
  }

  private AdaptiveAggregator(Plan plan, Scope scope) {
    this.plan = plan;
    this.spans = plan.spans.createAggregator(scope);
    this.budget = scope.budget();
  }

  @Override
  public void growTo(int bucketCount) {
    spans.growTo(bucketCount);
  }

  @Override
  public SegmentCollector openSegment(DocumentSet matches) throws IOException {
    return spans.openSegment(matches);
  }

  @Override
  public boolean tryCollectMatches(DocumentSet matches) {
    return spans.tryCollectMatches(matches);
  }

  @Override
  public void mergeSlice(Aggregator slice, int[] buckets) {
    spans.mergeSlice(((AdaptiveAggregator) slice).spans, buckets);
  }

  @Override
  public void finishBuckets(int[] parents, Route route) throws IOException {
    budget.reserveBytes((long) PARENT_BYTES * parents.length);
    Map<Integer, IntArrayList> parentsByLevel = new TreeMap<>();
    for (int parent : parents) {
      if (readSpan(parent, "count") > 0) {
        int level = plan.levels.selectLevel(readSpan(parent, "min"), readSpan(parent, "max"));
        parentsByLevel.computeIfAbsent(level, _ -> new IntArrayList()).add(parent);
      }
    }
    int parentLimit = Arrays.stream(parents).max().orElse(0) + 1;
    for (Map.Entry<Integer, IntArrayList> level : parentsByLevel.entrySet()) {
      int[] selected = level.getValue().toArray();
      aggregateLevel(
          level.getKey(),
          selected,
          parentLimit == 1 ? route : selectParents(route, selected, parentLimit));
    }
  }

  @Override
  public void writeTo(int parent, ByteWriter output) {
    Result result = resultsByParent.get(parent);
    if (result == null) {
      BucketPlan.writeHeader(0, output);
    } else {
      result.aggregator.writeTo(result.bucket, output);
    }
  }

  private long readSpan(int parent, String metricName) {
    return (long) spans.getMetric(parent, new MetricPath(0, metricName, null));
  }

  private void aggregateLevel(int level, int[] parents, Route route) throws IOException {
    var bounds =
        new ValueSource.Bounds(
            Arrays.stream(parents).mapToLong(parent -> readSpan(parent, "min")).min().orElseThrow(),
            Arrays.stream(parents).mapToLong(parent -> readSpan(parent, "max")).max().orElseThrow(),
            Arrays.stream(parents).mapToLong(parent -> readSpan(parent, "count")).sum());
    Siblings results =
        AggregationPass.runPass(
            plan.shard,
            List.of(plan.levels.planLevel(level, bounds)),
            route,
            new Scope(parents.length, bounds.valueCount(), false, budget));
    results.finishBuckets(IntStream.range(0, parents.length).toArray(), route);
    for (int index = 0; index < parents.length; index++) {
      resultsByParent.put(parents[index], new Result(results.getAggregator(0), index));
    }
  }

  /** Returns the route to {@code parents} alone, which it numbers from 0. */
  private Route selectParents(Route route, int[] parents, int parentLimit) {
    budget.reserveBytes((long) Integer.BYTES * parentLimit);
    int[] indexes = new int[parentLimit];
    Arrays.fill(indexes, -1);
    for (int index = 0; index < parents.length; index++) {
      indexes[parents[index]] = index;
    }
    return (matches, target, sliceBudget) -> {
      var output = new DocumentBatch();
      int[] docs = new int[ColumnValues.BATCH_SIZE];
      int[] buckets = new int[ColumnValues.BATCH_SIZE];
      return route.openSegment(
          matches,
          new SegmentCollector() {
            @Override
            public void collectBatch(DocumentBatch batch) throws IOException {
              int count = 0;
              for (int row = 0; row < batch.getCount(); row++) {
                docs[count] = batch.getDocs()[row];
                buckets[count] = indexes[batch.getBucket(row)];
                count += ~buckets[count] >>> 31;
              }
              if (count > 0) {
                output.setDocuments(docs, count);
                output.setBuckets(buckets);
                target.collectBatch(output);
              }
            }

            @Override
            public void finishSegment() {
              target.finishSegment();
            }
          },
          sliceBudget);
    };
  }
}
