package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/** The keys of the documents of a batch. It references a reader's arrays until the next batch. */
public final class BatchKeys {
  private long[] keys = LongsRef.EMPTY_LONGS;
  private int @Nullable [] rows;
  private int count;
  private boolean isCommon;
  private long commonKey;
  private long[] ownKeys = LongsRef.EMPTY_LONGS;
  private int[] ownRows = IntsRef.EMPTY_INTS;

  public int getCount() {
    return count;
  }

  public long[] getKeys() {
    if (isCommon) {
      isCommon = false;
      ownKeys = ArrayUtil.growNoCopy(ownKeys, count);
      keys = ownKeys;
      Arrays.fill(keys, 0, count, commonKey);
    }
    return keys;
  }

  /**
   * Returns the ascending index in the batch of each key's document, or null if each has one key.
   */
  public int @Nullable [] getRows() {
    return rows;
  }

  boolean isCommon() {
    return isCommon;
  }

  long getCommonKey() {
    return commonKey;
  }

  /** Gives all documents of {@code batch} one key. */
  public void setCommonKey(DocumentBatch batch, long key) {
    rows = null;
    count = batch.getCount();
    isCommon = true;
    commonKey = key;
  }

  /** Takes the values of the last batch of {@code column}, which the reader may have replaced. */
  public void setValues(ColumnValues column, int valueCount) {
    keys = column.getValues();
    rows = column.hasOneValuePerDocument() ? null : column.getRows();
    count = valueCount;
    isCommon = false;
  }

  /**
   * Returns the array into which the caller writes the key of each of {@code newCount} documents.
   */
  long[] resetToOnePerDocument(int newCount) {
    ownKeys = ArrayUtil.growNoCopy(ownKeys, newCount);
    keys = ownKeys;
    rows = null;
    count = newCount;
    isCommon = false;
    return keys;
  }

  /** Starts an empty list for {@link #addKey}. */
  public void clear() {
    keys = ownKeys;
    rows = ownRows;
    count = 0;
    isCommon = false;
  }

  /** {@code row} must not be below that of the previous key. */
  public void addKey(int row, long key, SearchBudget budget) {
    if (count >= ownRows.length || count >= ownKeys.length) {
      int capacity = Math.max(Long.SIZE, 2 * count);
      budget.reserveBytes((long) (Long.BYTES + Integer.BYTES) * (capacity - count));
      ownKeys = Arrays.copyOf(ownKeys, capacity);
      ownRows = Arrays.copyOf(ownRows, capacity);
      keys = ownKeys;
      rows = ownRows;
    }
    ownRows[count] = row;
    ownKeys[count++] = key;
  }

  /** Keeps one of each document's equal keys. */
  public void removeDuplicates() {
    int[] keyRows = rows;
    if (keyRows == null) {
      return;
    }
    int distinctCount = 0;
    for (int start = 0, end; start < count; start = end) {
      int row = keyRows[start];
      boolean isAscending = true;
      for (end = start + 1; end < count && keyRows[end] == row; end++) {
        isAscending &= keys[end - 1] <= keys[end];
      }
      if (!isAscending) {
        Arrays.sort(keys, start, end);
      }
      for (int i = start; i < end; i++) {
        if (i == start || keys[i] != keys[distinctCount - 1]) {
          keyRows[distinctCount] = row;
          keys[distinctCount++] = keys[i];
        }
      }
    }
    count = distinctCount;
  }
}
