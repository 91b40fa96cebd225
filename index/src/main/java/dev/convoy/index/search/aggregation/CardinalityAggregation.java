package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.Scores;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.util.StringHelper;
import tools.jackson.databind.JsonNode;

/**
 * Counts distinct values by their 64-bit hashes. Above its capacity it keeps only the hashes with
 * enough trailing zero bits (adaptive sampling), which is a function of the set of values alone.
 */
final class CardinalityAggregation implements Aggregation {
  private static final int MIN_CAPACITY = 8_192;
  private static final int MAX_CAPACITY = 40_000;
  private static final int BYTES_PER_HASH = 24;

  private final FieldSource source;
  private final int capacity;
  private final boolean isTopLevel;

  CardinalityAggregation(JsonNode body, long nowMillis, boolean isTopLevel) {
    this.isTopLevel = isTopLevel;
    Options options = Options.parse("cardinality", body, "field", "missing", "precision_threshold");
    source = new FieldSource("cardinality", options, nowMillis, FieldType.KEYWORD);
    capacity = Math.clamp(options.getCount("precision_threshold", 0), MIN_CAPACITY, MAX_CAPACITY);
  }

  @Override
  public List<String> listMetricNames() {
    return List.of("value");
  }

  @Override
  public void resolveFields(FieldLookup lookup) {
    source.resolve(lookup);
  }

  @Override
  public State createState() {
    return new Sample();
  }

  @Override
  public SegmentCollector openSegment(ShardContext shard, LeafReaderContext leaf, Scores scores)
      throws IOException {
    if (isTopLevel && source.isPlainKeyword(shard)) {
      return source.openTermCounts(shard, leaf);
    }
    ColumnValues column = source.openColumn(shard, leaf);
    var hasher = new ValueHasher(source.openDistinctKeys(shard, leaf));
    return (docs, states, count) -> {
      int valueCount = column.readBatch(docs, count);
      for (int i = 0; i < valueCount; i++) {
        long hash = hasher.getHash(column.getValues()[i]);
        ((Sample) states[column.getRows()[i]]).addHash(hash, shard.budget);
      }
    };
  }

  private static long computeHash(Object key, ByteWriter buffer) {
    buffer.truncate(0);
    Values.write(buffer, key);
    return StringHelper.murmurhash3_x64_128(buffer.array(), 0, buffer.length(), 0)[0];
  }

  /** Hashes the keys of one segment's values, behind a direct-mapped cache that grows on misses. */
  private static final class ValueHasher {
    private static final int MAX_SLOT_COUNT = 1 << 16;

    private final LongFunction<Object> toKey;

    private final ByteWriter buffer = new ByteWriter(Long.BYTES);

    /** A value and its hash per slot. A hash of 0 marks an empty one. */
    private long[] slots = new long[2 * 64];

    private int missCount;

    ValueHasher(LongFunction<Object> toKey) {
      this.toKey = toKey;
    }

    long getHash(long value) {
      int index = 2 * (Long.hashCode(value) & (slots.length / 2 - 1));
      if (slots[index] == value && slots[index + 1] != 0) {
        return slots[index + 1];
      }
      long hash = computeHash(toKey.apply(value), buffer);
      slots[index] = value;
      slots[index + 1] = hash;
      if (++missCount > slots.length / 2 && slots.length < 2 * MAX_SLOT_COUNT) {
        slots = new long[Math.min(8 * slots.length, 2 * MAX_SLOT_COUNT)];
      }
      return hash;
    }
  }

  private final class Sample implements State {
    private final LongHashSet hashes = new LongHashSet();
    private int zeroBitCount;

    void addHash(long hash, SearchBudget budget) {
      if (Long.numberOfTrailingZeros(hash) >= zeroBitCount && hashes.add(hash)) {
        budget.reserveBytes(BYTES_PER_HASH);
        while (hashes.size() > capacity) {
          resample(zeroBitCount + 1);
        }
      }
    }

    private void resample(int newZeroBitCount) {
      zeroBitCount = newZeroBitCount;
      for (long hash : hashes.toArray()) {
        if (Long.numberOfTrailingZeros(hash) < zeroBitCount) {
          hashes.remove(hash);
        }
      }
    }

    @Override
    public void writeTo(ByteWriter output, ShardContext shard) {
      var buffer = new ByteWriter(Long.BYTES);
      source.visitCountedTerms(
          shard, (term, _) -> addHash(computeHash(Values.decodeUtf8(term), buffer), shard.budget));
      output.writeVarLong(zeroBitCount);
      output.writeVarLong(hashes.size());
      Arrays.stream(hashes.toArray()).forEach(output::writeLong);
    }

    @Override
    public void mergeFrom(ByteReader input, RenderContext context) {
      int otherZeroBitCount = input.readVarInt();
      if (otherZeroBitCount > zeroBitCount) {
        resample(otherZeroBitCount);
      }
      for (int remaining = input.readCount(); remaining > 0; remaining--) {
        addHash(input.readLong(), context.budget);
      }
    }

    @Override
    public double getMetric(String metricName) {
      return Math.scalb((double) hashes.size(), zeroBitCount);
    }

    @Override
    public void render(String name, RenderContext context) {
      context.startResult("cardinality", name);
      context.json.writeNumberProperty("value", (long) getMetric("value"));
      context.json.writeEndObject();
    }
  }
}
