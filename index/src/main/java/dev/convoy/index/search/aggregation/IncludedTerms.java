package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.aggregator.BatchKeys;
import dev.convoy.index.search.aggregator.KeySource;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The {@code include} and {@code exclude} options of {@code terms}. */
final class IncludedTerms {
  /** The seed with which Elasticsearch assigns terms to partitions. */
  private static final int PARTITION_SEED = 31;

  private static final int MAX_BIT_COUNT = 1 << 24;

  /** Testing a key takes as long as counting this many documents. */
  private static final int MATCHES_PER_TEST = 16;

  private final FieldSource source;
  private final JsonNode include;
  private final JsonNode exclude;
  private final @Nullable TermPattern includePattern;
  private final @Nullable TermPattern excludePattern;
  private final int partition;
  private final int partitionCount;

  IncludedTerms(Options options, FieldSource source) {
    this.source = source;
    include = options.get("include");
    exclude = options.get("exclude");
    includePattern = parsePattern("include", include);
    excludePattern = parsePattern("exclude", exclude);
    if (include.isObject()) {
      Options partitions = Options.parse("include", include, "partition", "num_partitions");
      partition = partitions.getCount("partition", Integer.MAX_VALUE);
      partitionCount = partitions.getCount("num_partitions", 0);
    } else {
      partition = 0;
      partitionCount = 1;
    }
    if (partition >= partitionCount || exclude.isObject()) {
      throw ConvoyException.illegalArgument(
          "only [include] can be an object, with a [partition] below its [num_partitions]");
    }
  }

  /** Throws a 400 for a pattern that is too complex. */
  void compilePatterns() {
    Stream.of(includePattern, excludePattern)
        .filter(Objects::nonNull)
        .forEach(TermPattern::getOrCompile);
  }

  /** Returns {@code keys} without those that the options reject among the matches. */
  KeySource filterKeys(KeySource keys, ShardContext shard) throws IOException {
    if (include.isMissingNode() && exclude.isMissingNode()) {
      return keys;
    }
    Function<Object, String> formatter = source.findKeyFormatter(shard);
    MappedField own = source.getField(shard);
    MappedField field = formatter == null ? own : Fields.createField(own.name(), FieldType.KEYWORD);
    if ((includePattern != null || excludePattern != null) && field.type() != FieldType.KEYWORD) {
      throw Fields.createTypeError(field, "a regular expression in include or exclude");
    }
    Predicate<String> isIncluded = openMatcher(includePattern, true, shard);
    Predicate<String> isExcluded = openMatcher(excludePattern, false, shard);
    Set<Object> included = parseValues(field, include, shard);
    Set<Object> excluded = parseValues(field, exclude, shard);
    long span = keys.getMaxKey() - keys.getMinKey();
    boolean isNarrow =
        keys.getMinKey() <= keys.getMaxKey()
            && span >= 0
            && span < Math.min(MAX_BIT_COUNT, shard.getMatchCount() * Long.SIZE);
    // With many matches per key, testing every key costs less than finding those that occur.
    long[] candidates =
        isNarrow && span < shard.getMatchCount() / MATCHES_PER_TEST
            ? LongStream.rangeClosed(keys.getMinKey(), keys.getMaxKey()).toArray()
            : shard.listDistinctKeys(keys);
    shard.getBudget().reserveBytes(3L * Long.BYTES * candidates.length);
    var accepted = new LongHashSet();
    long[] words = isNarrow ? new long[(int) (span >>> 6) + 1] : null;
    var encoded = new ByteWriter(Long.SIZE);
    for (int i = 0; i < candidates.length; i++) {
      if (i % ColumnValues.BATCH_SIZE == 0) {
        shard.getBudget().checkDeadline();
      }
      encoded.truncate(0);
      keys.writeKey(candidates[i], encoded);
      Object key =
          Objects.requireNonNull(Values.read(new ByteReader(encoded.array(), 0, encoded.length())));
      Object value = formatter == null ? key : formatter.apply(key);
      if ((!include.isArray() || included.contains(value))
          && !excluded.contains(value)
          && acceptsText(value.toString(), isIncluded, isExcluded)) {
        accepted.add(candidates[i]);
        if (words != null) {
          long bit = candidates[i] - keys.getMinKey();
          words[(int) (bit >>> 6)] |= 1L << bit;
        }
      }
    }
    return new AcceptedKeys(keys, accepted, words);
  }

  private static Predicate<String> openMatcher(
      @Nullable TermPattern pattern, boolean defaultResult, ShardContext shard) {
    if (pattern == null) {
      return _ -> defaultResult;
    }
    TermPattern.Compiled compiled = pattern.getOrCompile();
    shard.getBudget().reserveBytes(compiled.heapBytes());
    return compiled.matcher();
  }

  private boolean acceptsText(
      String text, Predicate<String> isIncluded, Predicate<String> isExcluded) {
    return isIncluded.test(text)
        && !isExcluded.test(text)
        && (partitionCount == 1
            || Math.floorMod(
                    StringHelper.murmurhash3_x86_32(new BytesRef(text), PARTITION_SEED),
                    partitionCount)
                == partition);
  }

  private Set<Object> parseValues(MappedField field, JsonNode values, ShardContext shard) {
    return values.isArray()
        ? values
            .valueStream()
            .flatMap(value -> source.parseKeys(field, Options.toText("include", value), shard))
            .collect(Collectors.toCollection(() -> new TreeSet<>(Values::compare)))
        : Set.of();
  }

  private static @Nullable TermPattern parsePattern(String option, JsonNode value) {
    SearchLimits.checkLimit("[" + option + "] length", value.size(), SearchLimits.MAX_TERM_COUNT);
    return value.isContainer() || value.isMissingNode()
        ? null
        : new TermPattern(option, value.asString());
  }

  /** {@code words} has a bit for each accepted key, counted from the lowest possible one. */
  @SuppressWarnings("ArrayRecordComponent") // The record is never compared.
  private record AcceptedKeys(KeySource source, LongHashSet accepted, long @Nullable [] words)
      implements KeySource {
    @Override
    public long getMinKey() {
      return source.getMinKey();
    }

    @Override
    public long getMaxKey() {
      return source.getMaxKey();
    }

    @Override
    public Reader openSegment(LeafReaderContext leaf, SearchBudget budget) throws IOException {
      Reader reader = source.openSegment(leaf, budget);
      var all = new BatchKeys();
      return (batch, keys) -> {
        reader.readKeys(batch, all);
        long[] allKeys = all.getKeys();
        int[] rows = Objects.requireNonNullElse(all.getRows(), ColumnValues.IDENTITY_ROWS);
        int[] keptRows = keys.resetToList(all.getCount(), budget);
        long[] keptKeys = keys.getKeys();
        long minKey = source.getMinKey();
        int keptCount = 0;
        for (int i = 0, count = all.getCount(); i < count; i++) {
          long key = allKeys[i];
          keptKeys[keptCount] = key;
          keptRows[keptCount] = rows[i];
          keptCount +=
              words != null
                  ? (int) (words[(int) ((key - minKey) >>> 6)] >>> (key - minKey)) & 1
                  : accepted.contains(key) ? 1 : 0;
        }
        keys.truncate(keptCount);
      };
    }

    @Override
    public boolean hasOrderedKeys() {
      return source.hasOrderedKeys();
    }

    @Override
    public boolean tryCountSegment(LeafReaderContext leaf, CountVisitor visitor) {
      return source.tryCountSegment(
          leaf,
          (key, documentCount) -> {
            if (accepted.contains(key)) {
              visitor.visitCount(key, documentCount);
            }
          });
    }

    @Override
    public void prepareKeys(long[] keys) {
      source.prepareKeys(keys);
    }

    @Override
    public void writeKey(long key, ByteWriter output) {
      source.writeKey(key, output);
    }

    @Override
    public int compareKeys(long left, long right) {
      return source.compareKeys(left, right);
    }
  }
}
