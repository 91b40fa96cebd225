package dev.convoy.index.search.aggregator;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.IdleCores;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Slices;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.model.ByteWriter;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Collects a {@link HashSample} per bucket. Where a segment has few terms per match, it first marks
 * their ids in a bit set, and takes their hashes from the cache.
 */
public final class CardinalityAggregator implements Aggregator {
  private static final int STATE_BYTES = 48;

  /** Up to this many bits per match, marking is cheaper than adding each hash. */
  private static final int MAX_BITS_PER_MATCH = 64;

  /** Up to this many terms per match, all terms of a segment are hashed for the cache. */
  private static final int MAX_TERMS_PER_MATCH = 8;

  /** Reading one term of a sealed segment decodes a larger block. */
  private static final int MAX_SEALED_TERMS_PER_MATCH = 96;

  /** Up to this many samples, their capacity bounds the heap. */
  private static final int MAX_BOUNDED_COUNT = 64;

  private final Plan plan;
  private final Scope scope;
  private final BucketStates<HashSample> samples;

  /** The marks of one segment are garbage before those of the next exist. */
  private long reservedMarkBytes;

  /** Numbers mean the same in every segment and slice, so they are hashed once at the end. */
  private @Nullable Marks numberMarks;

  /** Finds the hashes of each segment's terms once for all slices. */
  public static final class Plan implements Factory {
    private final ValueSource source;
    private final int capacity;
    private final @Nullable UnaryOperator<Object> keyConverter;

    /** By the ordinal of the leaf and the term id. */
    private final long[] @Nullable [] termHashes;

    /** Null for terms. */
    private final ValueSource.@Nullable Bounds numberBounds;

    private record CacheKey(Object segment, String field, FieldType type) {}

    /** {@code keyConverter} gives a value the form that other mappings of the target hash. */
    public Plan(
        ValueSource source,
        int capacity,
        @Nullable UnaryOperator<Object> keyConverter,
        ShardContext shard) {
      this.source = source;
      this.capacity = capacity;
      this.keyConverter = keyConverter;
      numberBounds = source.type().isStoredAsTerm() ? null : source.findBounds(shard);

      termHashes = new long[shard.listLeaves().size()][];
      for (DocumentSet matches : shard.listMatches()) {
        termHashes[matches.getLeaf().ord] = findTermHashes(matches, shard);
      }
    }

    @Override
    public Aggregator createAggregator(Scope scope) {
      return new CardinalityAggregator(this, scope);
    }

    @Override
    public boolean growsWithDocuments(int bucketCount, long documentCount) {
      return bucketCount > MAX_BOUNDED_COUNT;
    }

    private long @Nullable [] findTermHashes(DocumentSet matches, ShardContext shard) {
      Column column = source.findColumn(matches.getLeaf());
      if (column == null || column.terms() == null || keyConverter != null) {
        return null;
      }
      SearchBudget budget = shard.getBudget();
      Object segment = ColumnValues.getCacheKey(matches.getLeaf().reader());
      CacheKey key = segment == null ? null : new CacheKey(segment, source.field(), source.type());
      long[] hashes =
          key == null ? null : budget.getCache().findValue(shard.getSnapshot(), key, long[].class);
      int termCount = column.terms().getStatistics().termCount();
      long byteCount = (long) Long.BYTES * termCount;
      if (hashes != null) {
        return hashes;
      }
      int maxTermsPerMatch =
          key == null || byteCount > budget.getCache().getMaxEntryBytes()
              ? 1
              : ColumnValues.isSealed(matches.getLeaf().reader())
                  ? MAX_SEALED_TERMS_PER_MATCH
                  : MAX_TERMS_PER_MATCH;
      if (termCount / maxTermsPerMatch > matches.getCount()
          || byteCount > budget.getLimitBytes() / Byte.SIZE) {
        return null;
      }
      budget.reserveBytes(byteCount);
      hashes = computeHashes(matches.getLeaf(), termCount, budget);
      if (key != null) {
        budget.getCache().putValue(shard.getSnapshot(), key, hashes, byteCount);
      }
      return hashes;
    }

    private long[] computeHashes(LeafReaderContext leaf, int termCount, SearchBudget budget) {
      long[] hashes = new long[termCount];
      int partSize = 4 * ColumnValues.BATCH_SIZE;
      Slices.runLoop(
          Math.ceilDiv(termCount, partSize),
          ColumnValues.isTail(leaf.reader()) ? IdleCores.NONE : budget.getIdleCores(),
          part -> {
            budget.checkDeadline();
            LongUnaryOperator hasher = openHasher(leaf);
            for (int id = part * partSize; id < Math.min(termCount, (part + 1L) * partSize); id++) {
              hashes[id] = hasher.applyAsLong(id);
            }
          });
      return hashes;
    }

    private boolean hashesIntegers() {
      return keyConverter == null
          && source.type().isStoredAsLong()
          && source.type() != FieldType.UNSIGNED_LONG
          && !source.type().isFloatingPoint();
    }

    private LongUnaryOperator openHasher(@Nullable LeafReaderContext leaf) {
      if (hashesIntegers()) {
        return HashSample::computeHash;
      }
      Column column = leaf == null ? null : source.findColumn(leaf);
      InvertedIndex.TermReader terms =
          column == null || column.terms() == null ? null : column.terms().openTermReader();
      var buffer = new ByteWriter(Long.SIZE);
      return value -> {
        Object key =
            source.type().isStoredAsTerm()
                ? Values.decodeTerm(
                    source.type(),
                    terms == null || value == ValueSource.MISSING_TERM_ID
                        ? Objects.requireNonNull(source.missingTerm())
                        : Values.decodeUtf8(terms.readTerm((int) value)))
                : source.decodeKey(value);
        return HashSample.computeHash(keyConverter == null ? key : keyConverter.apply(key), buffer);
      };
    }
  }

  private CardinalityAggregator(Plan plan, Scope scope) {
    this.plan = plan;
    this.scope = scope;
    this.samples =
        new BucketStates<>(() -> new HashSample(plan.capacity), STATE_BYTES, scope.budget());
    ValueSource.Bounds bounds = plan.numberBounds;
    numberMarks = bounds == null ? null : tryCreateMarks(bounds, scope.documentCount());
  }

  @Override
  public void growTo(int bucketCount) {
    samples.growTo(bucketCount);
  }

  @Override
  public SegmentCollector openSegment(DocumentSet matches) {
    LeafReaderContext leaf = matches.getLeaf();
    ColumnValues column = plan.source.openColumn(leaf, scope.budget());
    long[] termHashes = plan.termHashes[leaf.ord];
    LongUnaryOperator computed = plan.openHasher(leaf);
    LongUnaryOperator hasher =
        termHashes == null
            ? computed
            : id -> id < 0 ? computed.applyAsLong(id) : termHashes[(int) id];
    Marks shardMarks = numberMarks;
    if (shardMarks != null) {
      return batch -> shardMarks.markValues(batch, column);
    }
    Marks marks = tryCreateMarks(plan.source.findBounds(leaf), matches.getCount());
    if (marks != null) {
      return new SegmentCollector() {
        @Override
        public void collectBatch(DocumentBatch batch) {
          marks.markValues(batch, column);
        }

        @Override
        public void finishSegment() {
          marks.addHashes(hasher);
        }
      };
    }
    LongUnaryOperator cached =
        termHashes == null && !plan.hashesIntegers() ? new HashCache(hasher) : hasher;
    return batch -> {
      int valueCount = column.readBatch(batch);
      long[] values = column.getValues();
      int[] rows = column.getRows();
      for (int i = 0; i < valueCount; i++) {
        samples
            .getState(batch.getBucket(rows[i]))
            .addHash(cached.applyAsLong(values[i]), scope.budget());
      }
    };
  }

  @Override
  public boolean tryCollectMatches(DocumentSet matches) {
    LeafReaderContext leaf = matches.getLeaf();
    long[] termHashes = plan.termHashes[leaf.ord];
    // A tail's terms may include those of later documents.
    if (termHashes == null
        || !matches.isWholeSegment()
        || plan.source.hasMissingValue()
        || ColumnValues.isTail(leaf.reader())) {
      return false;
    }
    samples.getState(0).expectDuplicates();
    samples.getState(0).addHashes(termHashes, termHashes.length, scope.budget());
    return true;
  }

  @Override
  public void mergeSlice(Aggregator slice, int[] buckets) {
    Marks added = ((CardinalityAggregator) slice).numberMarks;
    // Marks need a known number of buckets, so all slices number those alike.
    for (int word = 0; numberMarks != null && added != null && word < added.words.length; word++) {
      numberMarks.words[word] |= added.words[word];
    }
    samples.mergeSlice(
        ((CardinalityAggregator) slice).samples,
        buckets,
        (own, other) -> own.addAll(other, scope.budget()));
  }

  @Override
  public double getMetric(int bucket, MetricPath path) {
    return getSample(bucket).estimateCount();
  }

  @Override
  public void writeTo(int bucket, ByteWriter output) {
    getSample(bucket).writeTo(output);
  }

  private HashSample getSample(int bucket) {
    if (numberMarks != null) {
      numberMarks.addHashes(plan.openHasher(null));
      numberMarks = null;
    }
    return samples.getState(bucket);
  }

  /** Returns null if the bit sets would be large for {@code matchCount} documents. */
  private @Nullable Marks tryCreateMarks(ValueSource.Bounds bounds, long matchCount) {
    long span = bounds.maximum() - bounds.minimum();
    long maxBitCount = Math.min(Integer.MAX_VALUE, MAX_BITS_PER_MATCH * matchCount);
    return !bounds.isEmpty() && span >= 0 && span < maxBitCount / scope.bucketCount() - Long.SIZE
        ? new Marks(bounds.minimum(), (int) span + 1)
        : null;
  }

  /** A bit per bucket and value, so that each is hashed once. */
  private final class Marks {
    private final long minimum;
    private final int wordCount;
    private final long[] words;

    Marks(long minimum, int valueCount) {
      this.minimum = minimum;
      this.wordCount = Math.ceilDiv(valueCount, Long.SIZE);
      long byteCount = (long) Long.BYTES * wordCount * scope.bucketCount();
      scope.budget().reserveBytes(Math.max(0, byteCount - reservedMarkBytes));
      reservedMarkBytes = Math.max(byteCount, reservedMarkBytes);
      words = new long[wordCount * scope.bucketCount()];
    }

    void markValues(DocumentBatch batch, ColumnValues column) {
      int valueCount = column.readBatch(batch);
      long[] values = column.getValues();
      long[] marks = words;
      int first = (int) minimum;
      if (batch.getCommonBucket() != DocumentBatch.MIXED) {
        int offset = batch.getCommonBucket() * wordCount;
        for (int i = 0; i < valueCount; i++) {
          int bit = (int) values[i] - first;
          marks[offset + (bit >>> 6)] |= 1L << bit;
        }
        return;
      }
      int[] rows = column.getRows();
      int[] buckets = batch.getBuckets();
      for (int i = 0; i < valueCount; i++) {
        int bit = (int) values[i] - first;
        marks[buckets[rows[i]] * wordCount + (bit >>> 6)] |= 1L << bit;
      }
    }

    void addHashes(LongUnaryOperator hasher) {
      long[] hashes = new long[Math.min(ColumnValues.BATCH_SIZE, Long.SIZE * wordCount)];
      for (int bucket = 0; bucket < scope.bucketCount(); bucket++) {
        boolean isFirstBatch = true;
        for (int word = 0; word < wordCount; ) {
          int count = 0;
          for (; word < wordCount && count <= hashes.length - Long.SIZE; word++) {
            for (long bits = words[bucket * wordCount + word]; bits != 0; bits &= bits - 1) {
              hashes[count++] =
                  hasher.applyAsLong(minimum + (word << 6) + Long.numberOfTrailingZeros(bits));
            }
          }
          if (count > 0) {
            HashSample sample = samples.getState(bucket);
            if (isFirstBatch) {
              sample.expectDuplicates();
            }
            sample.addHashes(hashes, count, scope.budget());
            isFirstBatch = false;
          }
          if (count > ColumnValues.BATCH_SIZE / 2) {
            scope.budget().checkDeadline();
          }
        }
      }
    }
  }

  /** A direct-mapped cache of hashes that grows on misses. */
  private static final class HashCache implements LongUnaryOperator {
    private static final int MAX_SLOT_COUNT = 1 << 16;

    private final LongUnaryOperator hasher;

    /** A value and its hash per slot. A hash of 0 marks an empty one. */
    private long[] slots = new long[2 * 64];

    private int missCount;

    HashCache(LongUnaryOperator hasher) {
      this.hasher = hasher;
    }

    @Override
    public long applyAsLong(long value) {
      int index = 2 * (Long.hashCode(value) & (slots.length / 2 - 1));
      if (slots[index] == value && slots[index + 1] != 0) {
        return slots[index + 1];
      }
      long hash = hasher.applyAsLong(value);
      slots[index] = value;
      slots[index + 1] = hash;
      if (++missCount > slots.length / 2 && slots.length < 2 * MAX_SLOT_COUNT) {
        slots = new long[Math.min(8 * slots.length, 2 * MAX_SLOT_COUNT)];
      }
      return hash;
    }
  }
}
