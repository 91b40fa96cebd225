package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import java.util.Arrays;
import java.util.Objects;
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

  public boolean isCommon() {
    return isCommon;
  }

  public long getCommonKey() {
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
  public long[] resetToOnePerDocument(int newCount) {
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

  /**
   * Starts a list of {@code newCount} keys, which the caller writes into {@link #getKeys} and
   * {@link #getRows}. It may call {@link #truncate} afterwards.
   */
  public int[] resetToList(int newCount, SearchBudget budget) {
    clear();
    ensureCapacity(newCount, budget);
    count = newCount;
    return ownRows;
  }

  public void truncate(int newCount) {
    count = newCount;
  }

  /** {@code row} must not be below that of the previous key. */
  public void addKey(int row, long key, SearchBudget budget) {
    ensureCapacity(count + 1, budget);
    ownRows[count] = row;
    ownKeys[count++] = key;
  }

  /**
   * Like {@link #addKey} for each of {@code addedRows}. Unless rows ascend, the list is only input
   * for {@link #sortByRow}.
   */
  void addRows(int[] addedRows, int addedCount, long key, SearchBudget budget) {
    ensureCapacity(count + addedCount, budget);
    System.arraycopy(addedRows, 0, ownRows, count, addedCount);
    Arrays.fill(ownKeys, count, count + addedCount, key);
    count += addedCount;
  }

  /**
   * Takes the list of {@code source} in the order of rows. {@code scratch} is longer than a batch.
   */
  void sortByRow(BatchKeys source, int[] scratch, SearchBudget budget) {
    int[] sourceRows = source.ownRows;
    int[] targetRows = resetToList(source.count, budget);
    Arrays.fill(scratch, 0);
    for (int i = 0; i < count; i++) {
      scratch[sourceRows[i] + 1]++;
    }
    for (int row = 1; row < scratch.length; row++) {
      scratch[row] += scratch[row - 1];
    }
    for (int i = 0; i < count; i++) {
      int index = scratch[sourceRows[i]]++;
      targetRows[index] = sourceRows[i];
      ownKeys[index] = source.ownKeys[i];
    }
  }

  /** Keeps the keys from {@code minKey} to {@code maxKey}. The differences must not overflow. */
  public void retainBetween(long minKey, long maxKey, SearchBudget budget) {
    if (isCommon) {
      if (commonKey < minKey || commonKey > maxKey) {
        clear();
      }
      return;
    }
    long[] source = keys;
    int sourceCount = count;
    long signs = 0;
    for (int i = 0; i < sourceCount; i++) {
      signs |= (source[i] - minKey) | (maxKey - source[i]);
    }
    if (signs >= 0) {
      return;
    }
    int[] sourceRows = Objects.requireNonNullElse(rows, ColumnValues.IDENTITY_ROWS);
    int[] targetRows = resetToList(sourceCount, budget);
    long[] target = keys;
    int keptCount = 0;
    for (int i = 0; i < sourceCount; i++) {
      long key = source[i];
      target[keptCount] = key;
      targetRows[keptCount] = sourceRows[i];
      keptCount += (int) (~((key - minKey) | (maxKey - key)) >>> 63);
    }
    count = keptCount;
  }

  /** Adds {@code offset} to each key times {@code factor}. */
  public void transformKeys(long factor, long offset) {
    commonKey = commonKey * factor + offset;
    long[] values = keys;
    for (int i = 0, end = isCommon ? 0 : count; i < end; i++) {
      values[i] = values[i] * factor + offset;
    }
  }

  private void ensureCapacity(int minCapacity, SearchBudget budget) {
    if (minCapacity > ownRows.length || minCapacity > ownKeys.length) {
      int capacity = Math.max(Math.max(Long.SIZE, minCapacity), 2 * ownRows.length);
      budget.reserveBytes((long) (Long.BYTES + Integer.BYTES) * (capacity - ownRows.length));
      ownKeys = Arrays.copyOf(ownKeys, capacity);
      ownRows = Arrays.copyOf(ownRows, capacity);
      keys = ownKeys;
      rows = ownRows;
    }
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
