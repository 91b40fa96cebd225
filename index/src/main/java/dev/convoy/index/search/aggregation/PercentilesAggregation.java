package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.Scores;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Percentiles from a count per distinct value. Above its capacity it drops the fewest low bits of
 * each value that make the values fit, which is a function of the set of values alone.
 */
final class PercentilesAggregation implements Aggregation {
  private static final int CAPACITY = 8_192;
  private static final int BYTES_PER_VALUE = 56;

  private final FieldSource source;
  private final double[] percents;
  private final boolean keyed;

  PercentilesAggregation(JsonNode body, long nowMillis) {
    Options options =
        Options.parse(
            "percentiles",
            Options.removeDefaults(body, Map.of("tdigest", "{\"compression\":100.0}")),
            "field",
            "percents",
            "keyed",
            "missing",
            "format");
    source = new FieldSource("percentiles", options, nowMillis, FieldType.DOUBLE);
    keyed = options.getBoolean("keyed", true);
    percents =
        options.has("percents")
            ? options.getStrings("percents").stream()
                .mapToDouble(text -> Options.parseDecimal("percents", text).doubleValue())
                .sorted()
                .distinct()
                .toArray()
            : new double[] {1, 5, 25, 50, 75, 95, 99};
    if (percents.length == 0 || percents[0] < 0 || percents[percents.length - 1] > 100) {
      throw Options.createError("[percents] requires one or more values from 0 to 100");
    }
    SearchLimits.checkLimit("[percents] length", percents.length, SearchLimits.MAX_CLAUSE_COUNT);
  }

  @Override
  public void resolveFields(FieldLookup lookup) {
    source.resolve(lookup);
  }

  /** A metric is one of {@link #percents}, in any notation. */
  @Override
  public @Nullable ToDoubleFunction<State> findMetric(@Nullable String metricName) {
    int index =
        metricName == null
            ? (percents.length == 1 ? 0 : -1)
            : Arrays.binarySearch(
                percents, Options.parseDecimal("order", metricName).doubleValue());
    return index < 0 ? null : state -> ((Distribution) state).getPercentile(index);
  }

  @Override
  public State createState() {
    return new Distribution();
  }

  @Override
  public SegmentCollector openSegment(ShardContext shard, LeafReaderContext leaf, Scores scores)
      throws IOException {
    return source.openNumbers(
        shard,
        leaf,
        (value, state) ->
            ((Distribution) state).addValue(Double.doubleToLongBits(value), 1, shard.budget));
  }

  /**
   * The map's hash function collides for keys that end in 32 or more zeros, as rounded doubles do.
   */
  private static long toMapKey(long bits) {
    return Long.reverseBytes(bits);
  }

  private final class Distribution implements State {
    /**
     * Positions in {@link #keys} and {@link #counts}. An object per value would make each garbage
     * collection during a large search pause all requests for tens of milliseconds.
     */
    private final LongIntHashMap indicesByKey = new LongIntHashMap();

    /** The bits of each distinct double, truncated toward zero. */
    private long[] keys = LongsRef.EMPTY_LONGS;

    private long[] counts = LongsRef.EMPTY_LONGS;
    private int droppedBitCount;
    private long totalCount;
    private int reservedValueCount;

    /** The last result of {@link #getPercentile}, which sorting asks for in each comparison. */
    private @Nullable Percentile cachedPercentile;

    private record Percentile(int index, long totalCount, double value) {}

    double getPercentile(int index) {
      if (cachedPercentile == null
          || cachedPercentile.index != index
          || cachedPercentile.totalCount != totalCount) {
        cachedPercentile = new Percentile(index, totalCount, computePercentiles()[index]);
      }
      return cachedPercentile.value;
    }

    void addValue(long bits, long count, SearchBudget budget) {
      totalCount += count;
      incrementCount(bits, count);
      if (indicesByKey.size() > reservedValueCount) {
        reservedValueCount++;
        budget.reserveBytes(BYTES_PER_VALUE);
      }
      while (indicesByKey.size() > CAPACITY) {
        reducePrecision(droppedBitCount + 1);
      }
    }

    private void incrementCount(long bits, long count) {
      long key = bits & (-1L << droppedBitCount);
      int slot = indicesByKey.indexOf(toMapKey(key));
      if (indicesByKey.indexExists(slot)) {
        counts[indicesByKey.indexGet(slot)] += count;
      } else {
        int index = indicesByKey.size();
        indicesByKey.indexInsert(slot, toMapKey(key), index);
        keys = ArrayUtil.grow(keys, index + 1);
        counts = ArrayUtil.grow(counts, index + 1);
        keys[index] = key;
        counts[index] = count;
      }
    }

    /** Compacts the arrays in place, which moves no entry to a higher index. */
    private void reducePrecision(int newDroppedBitCount) {
      int previousSize = indicesByKey.size();
      indicesByKey.clear();
      droppedBitCount = newDroppedBitCount;
      for (int index = 0; index < previousSize; index++) {
        incrementCount(keys[index], counts[index]);
      }
    }

    @Override
    public void writeTo(ByteWriter output, ShardContext shard) {
      output.writeVarLong(droppedBitCount);
      output.writeVarLong(indicesByKey.size());
      for (int index = 0; index < indicesByKey.size(); index++) {
        output.writeLong(keys[index]);
        output.writeVarLong(counts[index]);
      }
    }

    @Override
    public void mergeFrom(ByteReader input, RenderContext context) {
      int otherDroppedBitCount = input.readVarInt();
      if (otherDroppedBitCount > droppedBitCount) {
        reducePrecision(otherDroppedBitCount);
      }
      for (int remaining = input.readCount(); remaining > 0; remaining--) {
        addValue(input.readLong(), input.readVarLong(), context.budget);
      }
    }

    @Override
    public void render(String name, RenderContext context) {
      double[] results = computePercentiles();
      context.budget.reserveBytes((long) results.length * BYTES_PER_VALUE);
      context.startResult("tdigest_percentiles", name);
      context.startContainer("values", keyed);
      for (int i = 0; i < percents.length; i++) {
        if (keyed) {
          source.renderMetric(context, Double.toString(percents[i]), results[i]);
        } else {
          context.json.writeStartObject();
          context.json.writeNumberProperty("key", percents[i]);
          source.renderMetric(context, "value", results[i]);
          context.json.writeEndObject();
        }
      }
      context.endContainerAndResult(keyed);
    }

    /** Percentile p is the value with zero-based rank {@code floor(p / 100 * totalCount)}. */
    private double[] computePercentiles() {
      double[] values =
          Arrays.stream(keys, 0, indicesByKey.size())
              .mapToDouble(Double::longBitsToDouble)
              .sorted()
              .toArray();
      var results = new double[percents.length];
      int valueIndex = -1;
      long cumulativeCount = 0;
      for (int i = 0; i < percents.length; i++) {
        long rank = (long) (percents[i] / 100 * totalCount);
        while (cumulativeCount <= rank && valueIndex + 1 < values.length) {
          cumulativeCount +=
              counts[indicesByKey.get(toMapKey(Double.doubleToLongBits(values[++valueIndex])))];
        }
        results[i] = valueIndex < 0 ? Double.NaN : values[valueIndex];
      }
      return results;
    }
  }
}
