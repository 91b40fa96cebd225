package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BatchKeys;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.aggregator.ValueSource;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One page of the combinations of some fields' values, in order. Each shard first finds its keys of
 * the page, so that only those get buckets. See journal/composite.md.
 */
final class CompositeAggregation extends BucketAggregation {
  private static final int WINDOW_GROWTH = 8;

  /** Up to this many keys are counted in an array. It bounds the heap of a page. */
  private static final int MAX_COUNTED_KEY_COUNT = 1 << 18;

  private static final List<BucketSelection.Criterion> BY_KEY =
      List.of(new BucketSelection.Criterion(true, null, false));

  final List<CompositeSource> sources;
  private final int size;
  final JsonNode after;

  CompositeAggregation(JsonNode body, Aggregations children, long nowMillis) {
    super(children);
    Options options = Options.parse("composite", body, "sources", "size", "after");
    sources =
        Options.toList(options.get("sources")).stream()
            .map(source -> new CompositeSource(source, nowMillis))
            .toList();
    size = options.getCount("size", 10);
    after = options.get("after");
    SearchLimits.checkLimit("[sources] length", sources.size(), SearchLimits.MAX_SORT_KEY_COUNT);
    SearchLimits.checkLimit("[size]", size, SearchLimits.MAX_BUCKET_COUNT);
    Set<String> names = sources.stream().map(source -> source.name).collect(Collectors.toSet());
    if (size == 0 || names.isEmpty() || names.size() < sources.size()) {
      throw ConvoyException.illegalArgument(
          "[composite] requires a positive [size] and [sources] with distinct names");
    }
    if (!after.isMissingNode() && !names.equals(Set.copyOf(after.propertyNames()))) {
      throw ConvoyException.illegalArgument("[after] requires one value for each of [sources]");
    }
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    sources.forEach(source -> source.field.resolve(lookup));
  }

  /** Widens a window of the first source's values until it contains the page. */
  @Override
  public Aggregator.Factory planShard(ShardContext shard, Map<Object, Aggregator.Factory> siblings)
      throws IOException {
    CompositeSource first = sources.getFirst();
    JsonNode start = after.path(first.name);
    // A window has no scores.
    if (children.needsScores() || !first.canStartWindow(shard, start)) {
      return super.planShard(shard, siblings);
    }
    ValueSource values = first.field.openValues(shard);
    long valueCount =
        !values.type().isStoredAsTerm()
            ? (long) WINDOW_GROWTH * size
            : sources.size() == 1 ? size : Math.ceilDiv(size, WINDOW_GROWTH * WINDOW_GROWTH);
    for (; ; valueCount *= WINDOW_GROWTH) {
      ValueWindow window = ValueWindow.open(shard, values, start, valueCount);
      ShardContext matches = window.matches();
      if (window.lastValue() == null) {
        return matches.equals(shard)
            ? super.planShard(shard, siblings)
            : matches.aggregateAhead(planBuckets(matches, children.planShard(matches)));
      }
      OrderedKeys remaining = openRemainingKeys(matches);
      long[] pageKeys = listPageKeys(matches, remaining);
      if (pageKeys.length == size
          && first.compareValues(
                  decodeKey(remaining, pageKeys[size - 1]).getFirst(), window.lastValue())
              <= 0) {
        return matches.aggregateAhead(
            new BucketPlan(
                matches,
                selectPage(remaining, pageKeys),
                BucketSelection.ALL,
                children.planShard(matches)));
      }
    }
  }

  @Override
  BucketPlan planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories)
      throws IOException {
    OrderedKeys keys = openRemainingKeys(shard);
    if (keys.count <= MAX_COUNTED_KEY_COUNT
        && (keys.count <= 2L * size || !sources.getFirst().isTimestamp(shard))) {
      return new BucketPlan(
          shard, keys, new BucketSelection(size, BY_KEY, new long[0], false), childFactories);
    }
    return new BucketPlan(
        shard, selectPage(keys, listPageKeys(shard, keys)), BucketSelection.ALL, childFactories);
  }

  /** Returns the keys after {@link #after}. */
  private OrderedKeys openRemainingKeys(ShardContext shard) throws IOException {
    List<OrderedKeys> parts = new ArrayList<>();
    for (CompositeSource source : sources) {
      parts.add(source.openKeys(shard));
    }
    OrderedKeys keys = OrderedKeys.combineParts(shard, parts);
    long firstKey = findFirstKey(shard, keys);
    return keys.selectWindow(firstKey, keys.count - firstKey);
  }

  private OrderedKeys selectPage(OrderedKeys keys, long[] pageKeys) {
    long end = pageKeys.length == 0 ? 0 : pageKeys[pageKeys.length - 1] + 1;
    return end <= (long) WINDOW_GROWTH * size
        ? keys.selectWindow(0, end)
        : keys.retainKeys(pageKeys);
  }

  private List<@Nullable Object> decodeKey(OrderedKeys keys, long key) {
    var encoded = new ByteWriter(Long.SIZE);
    keys.writeKey(key, encoded);
    return readTuple(new ByteReader(encoded.toByteArray()));
  }

  @Override
  Object readKey(ByteReader input, RenderContext context) {
    return readTuple(input);
  }

  @Override
  Comparator<Object> getShownKeyOrder(RenderContext context) {
    return (left, right) ->
        Arrays.compare(
            ((List<?>) left).toArray(),
            ((List<?>) right).toArray(),
            Comparator.nullsFirst(Values::compare));
  }

  @Override
  int compareKeys(Object left, Object right) {
    int order = 0;
    for (int i = 0; order == 0 && i < sources.size(); i++) {
      order = sources.get(i).compareValues(((List<?>) left).get(i), ((List<?>) right).get(i));
    }
    return order;
  }

  @Override
  List<Map.Entry<Object, Bucket>> selectBuckets(Buckets buckets, RenderContext context) {
    return buckets.sortEntries(createComparator(List.of())).stream().limit(size).toList();
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    context.startResult("composite", name);
    // A page that a pipeline has emptied still leads to the next one.
    List<Map.Entry<Object, Bucket>> page = buckets.listSelected(context);
    if (!page.isEmpty()) {
      List<?> lastKey = (List<?>) page.getLast().getKey();
      for (int i = 0; i < sources.size(); i++) {
        sources.get(i).checkFormat(context, lastKey.get(i));
      }
      renderKey("after_key", lastKey, context);
    }
    context.startContainer("buckets", false);
    for (Map.Entry<Object, Bucket> entry : buckets.listShown(context)) {
      context.startBucket(null);
      renderKey("key", (List<?>) entry.getKey(), context);
      entry.getValue().renderAndClose(context);
    }
    context.endContainerAndResult(false);
  }

  private void renderKey(String property, List<?> key, RenderContext context) {
    context.json.writeObjectPropertyStart(property);
    for (int i = 0; i < sources.size(); i++) {
      sources.get(i).renderValue(context, key.get(i));
    }
    context.json.writeEndObject();
  }

  private List<@Nullable Object> readTuple(ByteReader input) {
    List<@Nullable Object> tuple = new ArrayList<>(sources.size());
    sources.forEach(source -> tuple.add(source.readValue(input)));
    return tuple;
  }

  /** Returns the first key whose values follow {@link #after}, or the number of keys. */
  private long findFirstKey(ShardContext shard, OrderedKeys keys) {
    if (after.isMissingNode()) {
      return 0;
    }
    List<@Nullable Object> afterValues = new ArrayList<>();
    for (CompositeSource source : sources) {
      afterValues.add(source.parseValue(shard, after.get(source.name)));
    }
    long low = 0;
    for (long high = keys.count; low < high; ) {
      long middle = (low + high) >>> 1;
      if (compareKeys(decodeKey(keys, middle), afterValues) > 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /**
   * Returns the lowest {@link #size} keys of the matches, ascending. It first counts a window of
   * keys, in slices. By time, that window starts small, because the blocks outside it are not read.
   */
  private long[] listPageKeys(ShardContext shard, OrderedKeys keys) throws IOException {
    long windowSize = sources.getFirst().isTimestamp(shard) ? 2L * size : MAX_COUNTED_KEY_COUNT;
    for (; windowSize <= MAX_COUNTED_KEY_COUNT; windowSize *= WINDOW_GROWTH) {
      long[] listed =
          shard.listDistinctKeys(keys.selectWindow(0, Math.min(windowSize, keys.count)));
      if (listed.length >= size || windowSize >= keys.count) {
        return Arrays.copyOf(listed, Math.min(size, listed.length));
      }
    }
    return scanPageKeys(shard, keys);
  }

  /** Like {@link #listPageKeys}, for keys of which few occur. */
  private long[] scanPageKeys(ShardContext shard, OrderedKeys keys) throws IOException {
    SearchBudget budget = shard.getBudget();
    var lowest = new LowestKeys(size, keys.count - 1, budget);
    var batchKeys = new BatchKeys();
    for (DocumentSet matches : shard.listMatches()) {
      OrderedKeys.BoundedReader reader = keys.openReader(matches.getLeaf(), budget);
      matches.visitBatches(
          0,
          Integer.MAX_VALUE,
          new DocumentBatch(),
          batch -> {
            if (!lowest.isComplete()) {
              budget.checkDeadline();
              reader.readKeys(batch, 0, lowest.maxKey, batchKeys);
              for (int i = 0; i < batchKeys.getCount(); i++) {
                lowest.addKey(batchKeys.getKeys()[i]);
              }
            }
          });
    }
    lowest.dropHighKeys();
    return Arrays.copyOf(lowest.keys, lowest.count);
  }

  /** Keeps the lowest distinct keys in a buffer that is sorted and cut whenever it is full. */
  private static final class LowestKeys {
    final long[] keys;
    int count;

    /** No higher key can be among the lowest. */
    long maxKey;

    private final int size;

    private int sortedCount;

    LowestKeys(int size, long maxKey, SearchBudget budget) {
      int capacity = 2 * size + Long.SIZE;
      budget.reserveBytes((long) Long.BYTES * capacity);
      this.keys = new long[capacity];
      this.size = size;

      this.maxKey = maxKey;
    }

    /** Returns whether every possible key up to {@link #maxKey} has been seen. */
    boolean isComplete() {
      return sortedCount > maxKey;
    }

    void addKey(long key) {
      if (key <= maxKey && Arrays.binarySearch(keys, 0, sortedCount, key) < 0) {
        keys[count++] = key;
        if (count == keys.length) {
          dropHighKeys();
        }
      }
    }

    void dropHighKeys() {
      Arrays.sort(keys, 0, count);
      sortedCount = 0;
      for (int i = 0; i < count && sortedCount < size; i++) {
        if (i == 0 || keys[i] != keys[sortedCount - 1]) {
          keys[sortedCount++] = keys[i];
        }
      }
      count = sortedCount;
      maxKey = count == size ? keys[count - 1] : maxKey;
    }
  }
}
