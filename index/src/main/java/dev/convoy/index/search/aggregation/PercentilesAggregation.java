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
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.LongObjectHashMap;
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
        Options.parse("percentiles", body, "field", "percents", "keyed", "missing", "format");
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

  private final class Distribution implements State {
    /** One-element counters by the bits of a double, truncated toward zero. */
    private LongObjectHashMap<long[]> counts = new LongObjectHashMap<>();

    private int droppedBitCount;
    private long totalCount;
    private int reservedValueCount;

    void addValue(long bits, long count, SearchBudget budget) {
      totalCount += count;
      incrementCount(bits, count);
      if (counts.size() > reservedValueCount) {
        reservedValueCount++;
        budget.reserveBytes(BYTES_PER_VALUE);
      }
      while (counts.size() > CAPACITY) {
        reducePrecision(droppedBitCount + 1);
      }
    }

    private void incrementCount(long bits, long count) {
      long key = bits & (-1L << droppedBitCount);
      long[] counter = counts.get(key);
      if (counter == null) {
        counts.put(key, new long[] {count});
      } else {
        counter[0] += count;
      }
    }

    private void reducePrecision(int newDroppedBitCount) {
      LongObjectHashMap<long[]> previous = counts;
      counts = new LongObjectHashMap<>(previous.size());
      droppedBitCount = newDroppedBitCount;
      previous.forEach(entry -> incrementCount(entry.key, entry.value[0]));
    }

    @Override
    public void writeTo(ByteWriter output, ShardContext shard) {
      output.writeVarLong(droppedBitCount);
      output.writeVarLong(counts.size());
      for (var entry : counts) {
        output.writeLong(entry.key);
        output.writeVarLong(entry.value[0]);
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
          Arrays.stream(counts.keys().toArray())
              .mapToDouble(Double::longBitsToDouble)
              .sorted()
              .toArray();
      var results = new double[percents.length];
      int valueIndex = -1;
      long cumulativeCount = 0;
      for (int i = 0; i < percents.length; i++) {
        long rank = (long) (percents[i] / 100 * totalCount);
        while (cumulativeCount <= rank && valueIndex + 1 < values.length) {
          cumulativeCount += counts.get(Double.doubleToLongBits(values[++valueIndex]))[0];
        }
        results[i] = valueIndex < 0 ? Double.NaN : values[valueIndex];
      }
      return results;
    }
  }
}
