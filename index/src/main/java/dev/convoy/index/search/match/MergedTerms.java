package dev.convoy.index.search.match;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchCache;
import dev.convoy.index.search.query.PatternQuery;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one field in several segments, in order, with the ordinal of each segment's ids. It
 * has a copy of the terms, so it stays valid when segments are added or merged away. Thread-safe.
 *
 * <p>A search resolves the terms of other segments by itself. Once searches have spent about as
 * much on that as a new merge costs, one of them replaces the cached instance.
 */
public final class MergedTerms {
  private static final MergedTerms EMPTY = new MergedTerms(new byte[0], new int[1], Map.of(), 0);

  /** After a merge that did not fit the cache, the next attempt waits this many times as long. */
  private static final int OVERSIZE_PENALTY = 16;

  private final byte[] bytes;
  private final int[] offsets;
  private final Map<Object, int[]> ordinalsBySegment;

  /** The number of terms that searches have resolved in segments that this instance lacks. */
  private final AtomicLong resolvedCount;

  private record CacheKey(String field) {}

  private MergedTerms(
      byte[] bytes, int[] offsets, Map<Object, int[]> ordinalsBySegment, long resolvedCount) {
    this.bytes = bytes;
    this.offsets = offsets;
    this.ordinalsBySegment = ordinalsBySegment;
    this.resolvedCount = new AtomicLong(resolvedCount);
  }

  /**
   * Returns the cached terms, which may lack any of the segments, or new ones of all segments.
   *
   * @param maxCosts for a segment that is lacking, the most terms that the caller then resolves
   */
  public static MergedTerms getOrMerge(
      String field,
      SnapshotSearcher searcher,
      ToLongFunction<LeafReaderContext> maxCosts,
      SearchBudget budget) {
    SearchCache cache = budget.getCache();
    ShardSnapshot snapshot = searcher.getSnapshot();
    List<LeafReaderContext> leaves = searcher.getIndexReader().leaves();
    var key = new CacheKey(field);
    MergedTerms cached = cache.findValue(snapshot, key, MergedTerms.class);
    MergedTerms terms = cached == null ? EMPTY.copyWithCount(0) : cached;
    long unresolvedCount = 0;
    for (LeafReaderContext leaf : leaves) {
      long maxCost = terms.findOrdinals(leaf) == null ? maxCosts.applyAsLong(leaf) : 0;
      unresolvedCount += maxCost == 0 ? 0 : Math.min(maxCost, countTerms(field, leaf));
    }
    long mergeCost =
        unresolvedCount == 0 ? 0 : leaves.stream().mapToLong(leaf -> countTerms(field, leaf)).sum();
    long spentCount = terms.resolvedCount.addAndGet(unresolvedCount);
    // Of concurrent searches, one merges.
    if (unresolvedCount > 0
        && 2 * spentCount >= mergeCost
        && terms.resolvedCount.compareAndSet(spentCount, -mergeCost)) {
      MergedTerms merged =
          Integer.BYTES * mergeCost > cache.getMaxEntryBytes()
              ? null
              : tryMerge(field, leaves, budget);
      terms = merged == null ? terms.copyWithCount(-OVERSIZE_PENALTY * mergeCost) : merged;
    }
    if (!terms.equals(cached)) {
      cache.putValue(snapshot, key, terms, terms.estimateHeapBytes());
    }
    return terms;
  }

  public int getCount() {
    return offsets.length - 1;
  }

  /** Returns the ordinal of each term id of a segment, or null if the segment was not merged. */
  public int @Nullable [] findOrdinals(LeafReaderContext leaf) {
    Object segment = ColumnValues.getCacheKey(leaf.reader());
    return segment == null ? null : ordinalsBySegment.get(segment);
  }

  public BytesRef readTerm(int ordinal) {
    return new BytesRef(bytes, offsets[ordinal], offsets[ordinal + 1] - offsets[ordinal]);
  }

  /** Returns the number of terms below {@code term}, which is known to be at least {@code from}. */
  public int countBelow(BytesRef term, int from) {
    return PatternSearch.countBelow(this::readTerm, term, from, getCount());
  }

  /** Returns the ascending ordinals of those of the ascending {@code members} that are present. */
  int[] findMembers(BytesRefIterator members) throws IOException {
    var ordinals = new IntArrayList();
    int ordinal = 0;
    for (BytesRef term = members.next(); term != null; term = members.next()) {
      ordinal = countBelow(term, ordinal);
      if (ordinal < getCount() && readTerm(ordinal).bytesEquals(term)) {
        ordinals.add(ordinal);
      }
    }
    return ordinals.toArray();
  }

  /** Returns the ascending ordinals of the terms that match. */
  int[] findMatches(PatternQuery pattern, SearchBudget budget) {
    byte[] literal = pattern.getLiteral();
    PatternSearch.Cursor cursor =
        new PatternSearch.Cursor() {
          @Override
          public BytesRef readTerm(int ordinal) {
            return MergedTerms.this.readTerm(ordinal);
          }

          @Override
          public int skipTerms(int from, int to) {
            return skipToLiteral(literal, from, to);
          }
        };
    return new PatternSearch(pattern).findMatches(getCount(), () -> cursor, budget);
  }

  /** Returns an ordinal from {@code from} to {@code to}, before which no term has the literal. */
  private int skipToLiteral(byte[] literal, int from, int to) {
    int ordinal = from;
    int end =
        literal.length == 0
            ? 0
            : findCandidate(literal, offsets[from], offsets[to]) + literal.length;
    while (ordinal < to && offsets[ordinal + 1] < end) {
      ordinal++;
    }
    return ordinal;
  }

  /**
   * Returns a position from {@code from} on before which {@code literal} does not start. It
   * compares the first, the middle and the last byte at eight positions at once.
   */
  private int findCandidate(byte[] literal, int from, int end) {
    long ones = 0x0101010101010101L;
    int middle = literal.length / 2;
    int last = literal.length - 1;
    long firstBytes = ones * (literal[0] & 0xFF);
    long middleBytes = ones * (literal[middle] & 0xFF);
    long lastBytes = ones * (literal[last] & 0xFF);
    int position = from;
    for (; position + last + Long.BYTES <= end; position += Long.BYTES) {
      long differences =
          ((long) BitUtil.VH_LE_LONG.get(bytes, position) ^ firstBytes)
              | ((long) BitUtil.VH_LE_LONG.get(bytes, position + middle) ^ middleBytes)
              | ((long) BitUtil.VH_LE_LONG.get(bytes, position + last) ^ lastBytes);
      long zeroBytes = (differences - ones) & ~differences & (ones << 7);
      if (zeroBytes != 0) {
        return position + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
      }
    }
    return position;
  }

  private MergedTerms copyWithCount(long count) {
    return new MergedTerms(bytes, offsets, ordinalsBySegment, count);
  }

  private long estimateHeapBytes() {
    long count = offsets.length;
    for (int[] ordinals : ordinalsBySegment.values()) {
      count += ordinals.length + 16L;
    }
    return bytes.length + Integer.BYTES * count;
  }

  /** Returns 0 for a tail, which is never merged. */
  private static int countTerms(String field, LeafReaderContext leaf) {
    Column column =
        ColumnValues.isTail(leaf.reader()) ? null : ColumnValues.findColumn(leaf.reader(), field);
    return column == null || column.terms() == null
        ? 0
        : column.terms().getStatistics().termCount();
  }

  /** Returns null if the result is too large for the cache. */
  private static @Nullable MergedTerms tryMerge(
      String field, List<LeafReaderContext> leaves, SearchBudget budget) {
    List<TermMerge.Input> inputs = new ArrayList<>();
    List<int[]> ordinals = new ArrayList<>();
    Map<Object, int[]> ordinalsBySegment = new HashMap<>();
    long freeBytes = budget.getCache().getMaxEntryBytes();
    for (LeafReaderContext leaf : leaves) {
      int termCount = countTerms(field, leaf);
      if (termCount > 0) {
        InvertedIndex index =
            Objects.requireNonNull(
                Objects.requireNonNull(ColumnValues.findColumn(leaf.reader(), field)).terms());
        budget.reserveBytes((long) Integer.BYTES * termCount);
        freeBytes -= (long) Integer.BYTES * termCount;
        inputs.add(new TermMerge.Input(index.openTermReader(), id -> id, termCount));
        ordinals.add(new int[termCount]);
        ordinalsBySegment.put(ColumnValues.getCacheKey(leaf.reader()), ordinals.getLast());
      }
    }
    long maxBytes = freeBytes;
    var bytes = new ByteWriter(256);
    var offsets = IntArrayList.from(0);
    try {
      TermMerge.mergeTerms(
          inputs,
          budget,
          (term, input, id) -> {
            if (term != null) {
              int capacity = bytes.array().length;
              bytes.writeBytes(term.bytes, term.offset, term.length);
              offsets.add(bytes.length());
              if (bytes.array().length > capacity) {
                budget.reserveBytes(2L * (bytes.array().length - capacity));
              }
              if (bytes.length() + (long) Integer.BYTES * offsets.size() > maxBytes) {
                throw new CollectionTerminatedException();
              }
            }
            ordinals.get(input)[id] = offsets.size() - 2;
          });
    } catch (CollectionTerminatedException _) {
      return null;
    }
    return new MergedTerms(bytes.toByteArray(), offsets.toArray(), ordinalsBySegment, 0);
  }
}
