package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.BatchKeys;
import dev.convoy.index.search.aggregator.KeySource;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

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

  private static int getRow(int @Nullable [] rows, int index) {
    return rows == null ? index : rows[index];
  }

  /** The positions of a source's keys in the order of their values. */
  private record Ranks(long count, LongUnaryOperator rankOfKey, LongUnaryOperator keyOfRank) {
    static Ranks shiftKeys(long minKey, long count) {
      return new Ranks(count, key -> key - minKey, rank -> rank + minKey);
    }

    static Ranks searchKeys(long[] ascending) {
      return new Ranks(
          ascending.length,
          key -> Arrays.binarySearch(ascending, key),
          rank -> ascending[(int) rank]);
    }

    static Ranks invertOrder(int[] order, SearchBudget budget) {
      budget.reserveBytes(2L * Integer.BYTES * order.length);
      var ranks = new int[order.length];
      for (int rank = 0; rank < order.length; rank++) {
        ranks[order[rank]] = rank;
      }
      return new Ranks(order.length, key -> ranks[(int) key], rank -> order[(int) rank]);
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
        reader.readKeys(batch, values);
        long[] sourceKeys = values.getKeys();
        int[] rows = values.getRows();
        boolean addsMissing = missingKey >= minKey && missingKey <= maxKey;
        int nextRow = 0;
        keys.clear();
        for (int i = 0, valueCount = values.getCount(); i < valueCount; i++) {
          if (addsMissing) {
            addMissingKeys(nextRow, getRow(rows, i), keys, budget);
            nextRow = getRow(rows, i) + 1;
          }
          long key = firstKey + step * ranks.rankOfKey.applyAsLong(sourceKeys[i]);
          if (((key - minKey) | (maxKey - key)) >= 0) {
            keys.addKey(getRow(rows, i), key, budget);
          }
        }
        if (addsMissing) {
          addMissingKeys(nextRow, batch.getCount(), keys, budget);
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

    private void addMissingKeys(int fromRow, int toRow, BatchKeys keys, SearchBudget budget) {
      for (int row = fromRow; row < toRow; row++) {
        keys.addKey(row, missingKey, budget);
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
      return (batch, minKey, maxKey, keys) -> {
        keys.clear();
        if (count == 0) {
          return;
        }
        leftReader.readKeys(batch, minKey / right.count, maxKey / right.count, leftKeys);
        if (leftKeys.getCount() == 0) {
          return;
        }
        rightReader.readKeys(batch, 0, right.count - 1, rightKeys);
        int[] rightRows = rightKeys.getRows();
        int rightCount = rightKeys.getCount();
        for (int i = 0, start = 0; i < leftKeys.getCount(); i++) {
          int row = getRow(leftKeys.getRows(), i);
          while (start < rightCount && getRow(rightRows, start) < row) {
            start++;
          }
          for (int j = start; j < rightCount && getRow(rightRows, j) == row; j++) {
            long key = leftKeys.getKeys()[i] * right.count + rightKeys.getKeys()[j];
            if (key >= minKey && key <= maxKey) {
              keys.addKey(row, key, budget);
            }
          }
        }
      };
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
        for (int i = 0; i < values.getCount(); i++) {
          int position = Arrays.binarySearch(ascending, values.getKeys()[i]);
          if (position >= 0) {
            keys.addKey(getRow(values.getRows(), i), position, budget);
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
