package dev.convoy.index.engine.column;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of a numeric column's values in ascending order of value, and of index among equal
 * values. A value's position in that order is its <i>rank</i>, so the matches of a range are a
 * range of ranks. Thread-safe.
 *
 * @param values the column
 * @param indexes the order without the ranks of {@code unlisted}
 * @param boundaries the value of every {@link #LEAF_SIZE}th element of {@code indexes}, then of its
 *     last
 * @param minSeqNos the smallest sequence number of each {@link #SEQ_NO_BLOCK_SIZE} ranks. Only the
 *     timestamps of a sealed segment in another order have them, and only if each document has one.
 */
public record ValueOrder(
    LongArray values,
    int valueCount,
    LongArray indexes,
    LongArray boundaries,
    Unlisted unlisted,
    @Nullable LongArray minSeqNos) {
  public static final int LEAF_SIZE = 64;
  public static final int SEQ_NO_BLOCK_SIZE = 256;

  private static final int BATCH_SIZE = 1024;

  /**
   * The ranks from {@code from} up to {@code to}, of which only the counts are stored. Their values
   * are so frequent that a scan finds them soon.
   *
   * @param values the {@code distinctCount} different values, ascending
   * @param ends for each of them, the rank after its last
   */
  public record Unlisted(int from, int to, int distinctCount, LongArray values, LongArray ends) {
    public static final Unlisted NONE = new Unlisted(0, 0, 0, _ -> 0, _ -> 0);
  }

  /** The ranks from {@code from} up to {@code to}, exclusive. */
  public record Ranks(int from, int to) {
    public int getCount() {
      return to - from;
    }
  }

  /** Receives value indexes in batches. It may overwrite {@code indexes}. */
  @FunctionalInterface
  public interface IndexConsumer {
    void acceptIndexes(int[] indexes, int count);
  }

  /** Returns the ranks of the values from {@code min} to {@code max}, inclusive. */
  public Ranks findRanks(long min, long max) {
    int from = min == Long.MIN_VALUE ? 0 : countBelow(min);
    int to = max == Long.MAX_VALUE ? valueCount : countBelow(max + 1);
    return new Ranks(from, Math.max(from, to));
  }

  /** Returns whether {@link #visitIndexes} accepts {@code ranks}. */
  public boolean isListed(Ranks ranks) {
    return Math.max(ranks.from, unlisted.from) >= Math.min(ranks.to, unlisted.to);
  }

  public void visitIndexes(Ranks ranks, IndexConsumer consumer) {
    LongArray scanner = indexes.openScanner();
    int[] batch = new int[Math.min(BATCH_SIZE, ranks.getCount())];
    int position = toPosition(ranks.from);
    for (int end = position + ranks.getCount(); position < end; ) {
      int count = Math.min(end - position, BATCH_SIZE - position % BATCH_SIZE);
      scanner.copyRange(position, count, batch);
      consumer.acceptIndexes(batch, count);
      position += count;
    }
  }

  public ValueOrder withMinSeqNos(LongArray newMinSeqNos) {
    return new ValueOrder(values, valueCount, indexes, boundaries, unlisted, newMinSeqNos);
  }

  /** Returns a lower bound for the sequence numbers of nonempty {@code ranks}. */
  public long findMinSeqNo(Ranks ranks) {
    return Objects.requireNonNull(minSeqNos)
        .findMinimum(ranks.from / SEQ_NO_BLOCK_SIZE, Math.ceilDiv(ranks.to, SEQ_NO_BLOCK_SIZE));
  }

  public long getValue(int rank) {
    return rank >= unlisted.from && rank < unlisted.to
        ? unlisted.values.get(countBelow(unlisted.ends, unlisted.distinctCount, rank + 1L))
        : values.get((int) indexes.get(toPosition(rank)));
  }

  private int toPosition(int rank) {
    return rank >= unlisted.to ? rank - (unlisted.to - unlisted.from) : rank;
  }

  private int countBelow(long value) {
    int smallerCount = countBelow(unlisted.values, unlisted.distinctCount, value);
    if (smallerCount == 0) {
      return countListedBelow(value);
    }
    return smallerCount < unlisted.distinctCount
        ? (int) unlisted.ends.get(smallerCount - 1)
        : countListedBelow(value) + unlisted.to - unlisted.from;
  }

  private int countListedBelow(long value) {
    int listedCount = valueCount - (unlisted.to - unlisted.from);
    int leafCount = Math.ceilDiv(listedCount, LEAF_SIZE);
    int leafEnd = listedCount == 0 ? 0 : countBelow(boundaries, leafCount + 1, value);
    if (leafEnd == 0 || leafEnd > leafCount) {
      return leafEnd == 0 ? 0 : listedCount;
    }
    int start = (leafEnd - 1) * LEAF_SIZE;
    return start
        + countBelow(
            offset -> values.get((int) indexes.get(start + offset)),
            Math.min(LEAF_SIZE, listedCount - start),
            value);
  }

  private static int countBelow(LongArray ascending, int length, long value) {
    int low = 0;
    int high = length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ascending.get(middle) < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
