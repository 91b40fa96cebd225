package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.BatchKeys;
import dev.convoy.index.search.aggregator.KeySource;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.index.LeafReaderContext;

/**
 * The keys of a tuple of fields, numbered from 0 in the order of their values. A key is a number in
 * mixed radix, so a document's tuple needs neither hashing nor memory.
 */
abstract class OrderedKeys implements KeySource {
  private static final long MAX_COUNT = 1L << 62;

  /** Every key below this has values, whether or not a document has that key. */
  final long count;

  private OrderedKeys(long count) {
    this.count = count;
  }

  /** Where the documents without a value belong. */
  enum Missing {
    NOWHERE,
    FIRST,
    LAST
  }

  /** Returns the keys of a tuple with one element. */
  static OrderedKeys openField(
      ShardContext shard, KeySource source, boolean isDescending, Missing missing)
      throws IOException {
    long span = source.getMaxKey() - source.getMinKey();
    Ranks ranks;
    int[] order = source.listKeysInOrder();
    if (order != null) {
      ranks = Ranks.invertOrder(order, shard.getBudget());
    } else if (source.getMinKey() > source.getMaxKey()) {
      ranks = Ranks.shiftKeys(0, 0);
    } else if (span >= 0 && span < MAX_COUNT) {
      ranks = Ranks.shiftKeys(source.getMinKey(), span + 1);
    } else {
      ranks = Ranks.searchKeys(shard.listDistinctKeys(source));
    }
    return new FieldKeys(source, ranks, isDescending, missing);
  }

  /** Returns the keys of the tuples that consist of one of each of {@code parts}. */
  static OrderedKeys combineParts(ShardContext shard, List<OrderedKeys> parts) throws IOException {
    OrderedKeys left = parts.getFirst();
    for (OrderedKeys part : parts.subList(1, parts.size())) {
      OrderedKeys right = part;
      if ((double) left.count * (double) right.count > MAX_COUNT) {
        left = left.dropUnusedKeys(shard);
        right = right.dropUnusedKeys(shard);
      }
      left = new PairKeys(left, right);
    }
    return left;
  }

  /** Returns only {@code windowSize} keys from {@code firstKey} on, numbered from 0. */
  OrderedKeys selectWindow(long firstKey, long windowSize) {
    return new WindowKeys(this, firstKey, windowSize);
  }

  /** Returns only the keys that are in {@code ascending}, numbered by their position there. */
  OrderedKeys retainKeys(long[] ascending) {
    return new RetainedKeys(this, ascending);
  }

  @Override
  public final long getMinKey() {
    return 0;
  }

  @Override
  public final boolean hasOrderedKeys() {
    return true;
  }

  @Override
  public final long getMaxKey() {
    return count - 1;
  }

  abstract BoundedReader openReader(LeafReaderContext leaf, SearchBudget budget) throws IOException;

  @Override
  public final Reader openSegment(LeafReaderContext leaf, SearchBudget budget) throws IOException {
    BoundedReader reader = openReader(leaf, budget);
    return (batch, keys) -> reader.readKeys(batch, 0, count - 1, keys);
  }

  /** Reads the keys of one segment. */
  @FunctionalInterface
  interface BoundedReader {
    /** Sets {@code keys} to the keys of {@code batch} from {@code minKey} to {@code maxKey}. */
    void readKeys(DocumentBatch batch, long minKey, long maxKey, BatchKeys keys) throws IOException;
  }

  private OrderedKeys dropUnusedKeys(ShardContext shard) throws IOException {
    return retainKeys(shard.listDistinctKeys(this));
  }

  private static int[] getRows(BatchKeys keys) {
    return Objects.requireNonNullElse(keys.getRows(), ColumnValues.IDENTITY_ROWS);
  }

  private static boolean hasDistinctRows(int[] rows, int count) {
    int signs = 0;
    for (int i = 1; i < count; i++) {
      signs |= rows[i] - rows[i - 1] - 1;
    }
    return signs >= 0;
  }

  /**
   * The positions of a source's keys in the order of their values. {@code converter} replaces keys
   * by those.
   */
  private record Ranks(long count, Consumer<BatchKeys> converter, LongUnaryOperator keyOfRank) {
    static Ranks shiftKeys(long minKey, long count) {
      return new Ranks(count, keys -> keys.transformKeys(1, -minKey), rank -> rank + minKey);
    }

    static Ranks searchKeys(long[] ascending) {
      return new Ranks(
          ascending.length,
          keys -> {
            long[] values = keys.getKeys();
            for (int i = 0; i < keys.getCount(); i++) {
              values[i] = Arrays.binarySearch(ascending, values[i]);
            }
          },
          rank -> ascending[(int) rank]);
    }

    static Ranks invertOrder(int[] order, SearchBudget budget) {
      budget.reserveBytes(2L * Integer.BYTES * order.length);
      var ranks = new int[order.length];
      for (int rank = 0; rank < order.length; rank++) {
        ranks[order[rank]] = rank;
      }
      return new Ranks(
          order.length,
          keys -> {
            long[] values = keys.getKeys();
            for (int i = 0; i < keys.getCount(); i++) {
              values[i] = ranks[(int) values[i]];
            }
          },
          rank -> order[(int) rank]);
    }
  }

  private static final class FieldKeys extends OrderedKeys {
    private final KeySource source;
    private final Ranks ranks;

    /** The key of rank 0, and what each further rank adds. */
    private final long firstKey;

    private final long step;

    /** Negative if documents without a value have no key. */
    private final long missingKey;

    FieldKeys(KeySource source, Ranks ranks, boolean isDescending, Missing missing) {
      super(ranks.count + (missing == Missing.NOWHERE ? 0 : 1));
      this.source = source;
      this.ranks = ranks;
      firstKey = (missing == Missing.FIRST ? 1 : 0) + (isDescending ? ranks.count - 1 : 0);
      step = isDescending ? -1 : 1;
      missingKey = missing == Missing.NOWHERE ? -1 : missing == Missing.FIRST ? 0 : ranks.count;
    }

    @Override
    BoundedReader openReader(LeafReaderContext leaf, SearchBudget budget) throws IOException {
      Reader reader = source.openSegment(leaf, budget);
      var values = new BatchKeys();
      return (batch, minKey, maxKey, keys) -> {
        reader.readKeys(batch, keys);
        ranks.converter.accept(keys);
        if (step != 1 || firstKey != 0) {
          keys.transformKeys(step, firstKey);
        }
        if (missingKey >= minKey && missingKey <= maxKey && keys.getRows() != null) {
          addMissingKeys(batch.getCount(), keys, values, budget);
        }
        if (minKey > 0 || maxKey < count - 1) {
          keys.retainBetween(minKey, maxKey, budget);
        }
      };
    }

    @Override
    public void prepareKeys(long[] keys) {
      source.prepareKeys(
          Arrays.stream(keys).filter(key -> key != missingKey).map(this::getSourceKey).toArray());
    }

    @Override
    public void writeKey(long key, ByteWriter output) {
      if (key == missingKey) {
        Values.write(output, null);
      } else {
        source.writeKey(getSourceKey(key), output);
      }
    }

    private void addMissingKeys(
        int rowCount, BatchKeys keys, BatchKeys scratch, SearchBudget budget) {
      int valueCount = keys.getCount();
      int[] rows = scratch.resetToList(valueCount, budget);
      long[] values = scratch.getKeys();
      System.arraycopy(Objects.requireNonNull(keys.getRows()), 0, rows, 0, valueCount);
      System.arraycopy(keys.getKeys(), 0, values, 0, valueCount);
      if (hasDistinctRows(rows, valueCount)) {
        long[] target = keys.resetToOnePerDocument(rowCount);
        Arrays.fill(target, 0, rowCount, missingKey);
        for (int i = 0; i < valueCount; i++) {
          target[rows[i]] = values[i];
        }
        return;
      }
      keys.clear();
      for (int row = 0, next = 0; row < rowCount; row++) {
        do {
          keys.addKey(
              row, next < valueCount && rows[next] == row ? values[next++] : missingKey, budget);
        } while (next < valueCount && rows[next] == row);
      }
    }

    private long getSourceKey(long key) {
      return ranks.keyOfRank.applyAsLong((key - firstKey) * step);
    }
  }

  /** A document has a key for each combination of its values. */
  private static final class PairKeys extends OrderedKeys {
    private final OrderedKeys left;
    private final OrderedKeys right;

    PairKeys(OrderedKeys left, OrderedKeys right) {
      super(Math.multiplyExact(left.count, right.count));
      this.left = left;
      this.right = right;
    }

    @Override
    BoundedReader openReader(LeafReaderContext leaf, SearchBudget budget) throws IOException {
      BoundedReader leftReader = left.openReader(leaf, budget);
      BoundedReader rightReader = right.openReader(leaf, budget);
      var leftKeys = new BatchKeys();
      var rightKeys = new BatchKeys();
      var selected = new DocumentBatch();
      int[] selectedDocs = new int[ColumnValues.BATCH_SIZE];
      return (batch, minKey, maxKey, keys) -> {
        keys.clear();
        if (count == 0) {
          return;
        }
        leftReader.readKeys(batch, minKey / right.count, maxKey / right.count, leftKeys);
        int leftCount = leftKeys.getCount();
        int[] leftRows = leftKeys.getRows();
        if (leftCount == 0) {
          return;
        }
        if (leftRows == null) {
          rightReader.readKeys(batch, 0, right.count - 1, keys);
          addHighDigits(leftKeys.getKeys(), keys);
        } else if (hasDistinctRows(leftRows, leftCount)) {
          // Only the documents with a left key are read again.
          int[] docs = batch.getDocs();
          for (int i = 0; i < leftCount; i++) {
            selectedDocs[i] = docs[leftRows[i]];
          }
          selected.setDocuments(selectedDocs, leftCount);
          rightReader.readKeys(selected, 0, right.count - 1, rightKeys);
          addHighDigits(leftKeys.getKeys(), rightKeys);
          int[] indexes = getRows(rightKeys);
          int[] rows = keys.resetToList(rightKeys.getCount(), budget);
          System.arraycopy(rightKeys.getKeys(), 0, keys.getKeys(), 0, keys.getCount());
          for (int i = 0; i < keys.getCount(); i++) {
            rows[i] = leftRows[indexes[i]];
          }
        } else {
          rightReader.readKeys(batch, 0, right.count - 1, rightKeys);
          addCombinations(leftKeys, rightKeys, minKey, maxKey, keys, budget);
        }
        if (minKey > 0 || maxKey < count - 1) {
          keys.retainBetween(minKey, maxKey, budget);
        }
      };
    }

    /** {@code leftKeys} has one element per row of {@code rightKeys}. */
    private void addHighDigits(long[] leftKeys, BatchKeys rightKeys) {
      long[] keys = rightKeys.getKeys();
      int[] rows = getRows(rightKeys);
      long radix = right.count;
      for (int i = 0, end = rightKeys.getCount(); i < end; i++) {
        keys[i] += leftKeys[rows[i]] * radix;
      }
    }

    private void addCombinations(
        BatchKeys leftKeys,
        BatchKeys rightKeys,
        long minKey,
        long maxKey,
        BatchKeys keys,
        SearchBudget budget) {
      int[] leftRows = getRows(leftKeys);
      int[] rightRows = getRows(rightKeys);
      long[] highs = leftKeys.getKeys();
      long[] lows = rightKeys.getKeys();
      int rightCount = rightKeys.getCount();
      for (int i = 0, start = 0; i < leftKeys.getCount(); i++) {
        int row = leftRows[i];
        while (start < rightCount && rightRows[start] < row) {
          start++;
        }
        for (int j = start; j < rightCount && rightRows[j] == row; j++) {
          long key = highs[i] * right.count + lows[j];
          if (key >= minKey && key <= maxKey) {
            keys.addKey(row, key, budget);
          }
        }
      }
    }

    @Override
    public void prepareKeys(long[] keys) {
      left.prepareKeys(Arrays.stream(keys).map(key -> key / right.count).toArray());
      right.prepareKeys(Arrays.stream(keys).map(key -> key % right.count).toArray());
    }

    @Override
    public void writeKey(long key, ByteWriter output) {
      left.writeKey(key / right.count, output);
      right.writeKey(key % right.count, output);
    }
  }

  private static final class WindowKeys extends OrderedKeys {
    private final OrderedKeys source;
    private final long firstKey;

    WindowKeys(OrderedKeys source, long firstKey, long count) {
      super(count);
      this.source = source;
      this.firstKey = firstKey;
    }

    @Override
    BoundedReader openReader(LeafReaderContext leaf, SearchBudget budget) throws IOException {
      BoundedReader reader = source.openReader(leaf, budget);
      return (batch, minKey, maxKey, keys) -> {
        keys.clear();
        if (minKey <= maxKey) {
          reader.readKeys(batch, firstKey + minKey, firstKey + maxKey, keys);
          keys.transformKeys(1, -firstKey);
        }
      };
    }

    @Override
    public void prepareKeys(long[] keys) {
      source.prepareKeys(Arrays.stream(keys).map(key -> firstKey + key).toArray());
    }

    @Override
    public void writeKey(long key, ByteWriter output) {
      source.writeKey(firstKey + key, output);
    }
  }

  private static final class RetainedKeys extends OrderedKeys {
    private final OrderedKeys source;
    private final long[] ascending;

    RetainedKeys(OrderedKeys source, long[] ascending) {
      super(ascending.length);
      this.source = source;
      this.ascending = ascending;
    }

    @Override
    BoundedReader openReader(LeafReaderContext leaf, SearchBudget budget) throws IOException {
      BoundedReader reader = source.openReader(leaf, budget);
      var values = new BatchKeys();
      return (batch, minKey, maxKey, keys) -> {
        keys.clear();
        if (minKey > maxKey) {
          return;
        }
        reader.readKeys(batch, ascending[(int) minKey], ascending[(int) maxKey], values);
        int[] rows = getRows(values);
        long[] sourceKeys = values.getKeys();
        for (int i = 0; i < values.getCount(); i++) {
          int position = Arrays.binarySearch(ascending, sourceKeys[i]);
          if (position >= 0) {
            keys.addKey(rows[i], position, budget);
          }
        }
      };
    }

    @Override
    public void prepareKeys(long[] keys) {
      source.prepareKeys(Arrays.stream(keys).map(key -> ascending[(int) key]).toArray());
    }

    @Override
    public void writeKey(long key, ByteWriter output) {
      source.writeKey(ascending[(int) key], output);
    }
  }
}
