package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.aggregator.AdaptiveAggregator;
import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.KeySource;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.aggregator.ValueSource;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.index.LeafReaderContext;
import tools.jackson.databind.JsonNode;

/**
 * The {@code auto_date_histogram}: at most {@code buckets} intervals of the shortest length that
 * covers the dates. A shard sends buckets of the unit that its own dates need, which is never
 * coarser than the result's, and the coordinator combines those.
 */
final class AutoDateAggregation extends BucketAggregation {
  private static final String TYPE = "auto_date_histogram";
  private static final List<Unit> UNITS =
      List.of(
          new Unit("second", "s", Duration.ofSeconds(1), List.of(1, 5, 10, 30)),
          new Unit("minute", "m", Duration.ofMinutes(1), List.of(1, 5, 10, 30)),
          new Unit("hour", "h", Duration.ofHours(1), List.of(1, 3, 12)),
          new Unit("day", "d", Duration.ofDays(1), List.of(1, 7)),
          new Unit("month", "M", Duration.ofDays(30), List.of(1, 3)),
          new Unit("year", "y", Duration.ofDays(365), List.of(1, 5, 10, 20, 50, 100)));

  private final FieldSource source;
  private final int maxCount;
  private final int minLevel;

  /** By the index in {@link #UNITS}, which is called the level. */
  private final List<DateIntervals> intervals;

  /** An interval is one of {@code multiples} of a unit. {@code length} is approximate. */
  private record Unit(String name, String symbol, Duration length, List<Integer> multiples) {}

  /** One shard's bucket, whose count and sub-aggregations {@code content} has yet to read. */
  private record Part(int level, long start, ByteReader content) {}

  /** The intervals of a result, by their {@code starts}. */
  private record Layout(int level, int multiple, List<Long> starts) {}

  AutoDateAggregation(JsonNode body, Aggregations children, long nowMillis) {
    super(children);
    Options options =
        Options.parse(
            TYPE, body, "field", "buckets", "minimum_interval", "missing", "format", "time_zone");
    source = new FieldSource(TYPE, options, nowMillis, FieldType.DATE);
    maxCount = options.getCount("buckets", 10);
    if (maxCount == 0) {
      throw ConvoyException.illegalArgument("[" + TYPE + "] requires [buckets] to be at least 1");
    }
    SearchLimits.checkLimit(
        "[buckets]",
        maxCount,
        SearchLimits.MAX_BUCKET_COUNT / UNITS.getFirst().multiples.getLast());
    List<String> names = UNITS.stream().map(Unit::name).toList();
    minLevel = names.indexOf(options.getChoice("minimum_interval", names.toArray(String[]::new)));
    intervals =
        names.stream()
            .map(name -> DateIntervals.ofCalendarUnit(name, options.getTimeZone()))
            .toList();
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    source.resolve(lookup);
  }

  @Override
  Aggregator.Factory planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories) {
    ValueSource values = source.openValues(shard);
    return new AdaptiveAggregator.Plan(
        shard,
        values,
        new AdaptiveAggregator.Levels() {
          @Override
          public int selectLevel(long minimum, long maximum) {
            return findLevel(minLevel, minimum, maximum);
          }

          @Override
          public BucketPlan planLevel(int level, ValueSource.Bounds bounds) {
            return new BucketPlan(
                shard,
                new LevelKeys(level, intervals.get(level).openKeys(values, bounds)),
                BucketSelection.ALL,
                childFactories);
          }
        });
  }

  @Override
  Object readKey(ByteReader input, RenderContext context) {
    int level = Objects.checkIndex(input.readVarInt(), UNITS.size());
    long start = (Long) super.readKey(input, context);
    return new Part(
        level, start, new ByteReader(input.array(), input.position(), input.remaining()));
  }

  @Override
  LongFunction<Number> findKeyScale() {
    return start -> start;
  }

  @Override
  List<Map.Entry<Object, Bucket>> selectBuckets(Buckets parts, RenderContext context) {
    Layout layout = selectLayout(parts);
    var buckets = new TreeMap<Long, Bucket>();
    layout.starts.forEach(start -> buckets.put(start, children.createBucket(context.budget)));
    for (Object key : parts.bucketsByKey.keySet()) {
      var part = (Part) key;
      Objects.requireNonNull(
              buckets.floorEntry(intervals.get(layout.level).findInterval((double) part.start)))
          .getValue()
          .mergeFrom(part.content, context);
    }
    return List.copyOf(new LinkedHashMap<Object, Bucket>(buckets).entrySet());
  }

  @Override
  String formatKey(Object start, RenderContext context) {
    return Objects.toString(source.formatValue(context, start), start.toString());
  }

  @Override
  void renderBuckets(String name, Buckets parts, RenderContext context) {
    Layout layout = selectLayout(parts);
    context.startResult(TYPE, name);
    context.json.writeStringProperty("interval", layout.multiple + UNITS.get(layout.level).symbol);
    context.startContainer("buckets", false);
    for (Map.Entry<Object, Bucket> entry : parts.listShown(context)) {
      context.startBucket(null);
      source.renderText(context, "key", entry.getKey());
      context.json.writeNumberProperty("key", (Long) entry.getKey());
      entry.getValue().renderAndClose(context);
    }
    context.endContainerAndResult(false);
  }

  private Layout selectLayout(Buckets parts) {
    if (parts.bucketsByKey.isEmpty()) {
      return new Layout(minLevel, 1, List.of());
    }
    var span = new LongSummaryStatistics();
    int shardLevel = minLevel;
    for (Object key : parts.bucketsByKey.keySet()) {
      span.accept(((Part) key).start);
      shardLevel = Math.max(shardLevel, ((Part) key).level);
    }
    int level = findLevel(shardLevel, span.getMin(), span.getMax());
    long[] starts =
        streamStarts(level, span.getMin(), span.getMax())
            .limit(SearchLimits.MAX_BUCKET_COUNT + 1L)
            .toArray();
    RenderContext.checkBucketCount(starts.length);
    int multiple =
        UNITS.get(level).multiples.stream()
            .filter(count -> Math.ceilDiv(starts.length, count) <= maxCount)
            .findFirst()
            .orElse(1);
    return new Layout(
        level,
        multiple,
        IntStream.range(0, Math.ceilDiv(starts.length, multiple))
            .mapToObj(index -> starts[index * multiple])
            .toList());
  }

  /** Returns the first level from {@code firstLevel} on whose longest interval covers the dates. */
  private int findLevel(int firstLevel, long minimum, long maximum) {
    int level = firstLevel;
    for (; level < UNITS.size() - 1; level++) {
      DateIntervals units = intervals.get(level);
      long maxUnitCount = (long) maxCount * UNITS.get(level).multiples.getLast();
      long spanMillis = units.findInterval((double) maximum) - units.findInterval((double) minimum);
      if (spanMillis <= maxUnitCount * UNITS.get(level).length.toMillis()
          && streamStarts(level, minimum, maximum).count() <= maxUnitCount) {
        break;
      }
    }
    return level;
  }

  private LongStream streamStarts(int level, long minimum, long maximum) {
    DateIntervals units = intervals.get(level);
    long last = units.findInterval((double) maximum);
    return LongStream.iterate(
        units.findInterval((double) minimum), start -> start <= last, units::findNextInterval);
  }

  /** Writes the level before each key. */
  private record LevelKeys(int level, KeySource starts) implements KeySource {
    @Override
    public long getMinKey() {
      return starts.getMinKey();
    }

    @Override
    public long getMaxKey() {
      return starts.getMaxKey();
    }

    @Override
    public Reader openSegment(LeafReaderContext leaf, SearchBudget budget) throws IOException {
      return starts.openSegment(leaf, budget);
    }

    @Override
    public void writeKey(long key, ByteWriter output) {
      output.writeVarLong(level);
      starts.writeKey(key, output);
    }
  }
}
