package dev.convoy.index.search.hit;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * Reads a long per document that orders documents as their first sort key does, and is far cheaper
 * than the key's value. Once the key keeps a document out of a queue, so it does with every
 * document of an equal or higher rank.
 */
public final class HitRanks {
  /** The rejected rank before any rejection. Every rank is below it. */
  public static final long NO_REJECTION = Long.MAX_VALUE;

  /** The rank of a document that says nothing about others, and is never rejected by its rank. */
  private static final long NO_RANK = Long.MIN_VALUE;

  private static final long LAST_RANK = NO_REJECTION - 1;

  private final @Nullable ColumnValues column;
  private final SortKey key;
  private final boolean isShardWide;
  private long[] ranks = LongsRef.EMPTY_LONGS;

  /** {@code column} is null if no document has a rank. */
  HitRanks(@Nullable ColumnValues column, SortKey key, boolean isShardWide) {
    this.column = column;
    this.key = key;
    this.isShardWide = isShardWide;
  }

  /** Returns the rejected rank after the first key has kept out a document of {@code rank}. */
  public static long rejectRank(long rank, long rejectedRank) {
    return rank == NO_RANK ? rejectedRank : rank;
  }

  /** Returns whether ranks of different segments are comparable. */
  public boolean isShardWide() {
    return isShardWide;
  }

  /** The result is valid until the next call. */
  public long[] readRanks(DocumentBatch batch) {
    int count = batch.getCount();
    long[] target = ArrayUtil.growNoCopy(ranks, count);
    ranks = target;
    if (column == null) {
      Arrays.fill(target, 0, count, NO_RANK);
      return target;
    }
    int valueCount = column.readBatch(batch);
    long[] values = column.getValues();
    long inversion = key.descending() ? -1 : 0;
    if (column.hasOneValuePerDocument()) {
      for (int i = 0; i < count; i++) {
        target[i] = toRank(values[i] ^ inversion);
      }
      return target;
    }
    Arrays.fill(target, 0, count, key.missing().equals(SortKey.LAST) ? LAST_RANK : NO_RANK);
    int[] rows = column.getRows();
    // A document's values ascend, and the last assignment counts.
    boolean takesLargest = key.mode() == SortKey.Mode.MAX;
    for (int i = 0; i < valueCount; i++) {
      int index = takesLargest ? i : valueCount - 1 - i;
      target[rows[index]] = toRank(values[index] ^ inversion);
    }
    return target;
  }

  /** The highest longs are reserved, so values there get no rank. */
  private static long toRank(long value) {
    return value >= LAST_RANK ? NO_RANK : value;
  }
}
