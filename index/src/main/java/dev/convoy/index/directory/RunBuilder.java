package dev.convoy.index.directory;

import dev.convoy.index.engine.column.RadixSort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the postings of some shards into one run, through temporary runs if they exceed a buffer.
 */
final class RunBuilder implements AutoCloseable {
  /** The heap that a buffered posting takes while it is sorted. */
  static final int BYTES_PER_POSTING = 56;

  private static final int MAX_SPILL_COUNT = 64;
  private static final int POSTINGS_PER_THROTTLE_CHECK = 1024;

  private final RunFiles files;
  private final int maxPostingCount;
  private final List<TermRun> spilledRuns = new ArrayList<>();
  private final Postings postings = new Postings();
  private long[] highs = new long[0];
  private long[] lows = new long[0];
  private final List<ShardSummary> summaries = new ArrayList<>();

  /** The final ordinal of each finished shard, or -1. */
  private final List<Integer> ordinals = new ArrayList<>();

  RunBuilder(RunFiles files, int maxPostingCount) {
    this.files = files;
    this.maxPostingCount = maxPostingCount;
  }

  /**
   * Adds documents of the current shard. Throws an {@link UncheckedIOException} if it cannot spill.
   */
  void addPosting(TermKey key, int count) {
    if (postings.size() % POSTINGS_PER_THROTTLE_CHECK == 0) {
      files.throttleWork();
    }
    if (postings.size() == maxPostingCount) {
      try {
        spilledRuns.add(
            files.writeRun(
                List.of(),
                List.of(new RunWriter.Source(sortBuffer(), IntUnaryOperator.identity()))));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      postings.clear();
    }
    highs = ArrayUtil.grow(highs, postings.size() + 1);
    lows = ArrayUtil.grow(lows, postings.size() + 1);
    highs[postings.size()] = key.high();
    lows[postings.size()] = key.low();
    postings.add(ordinals.size(), count);
  }

  /** Ends the current shard, or drops it if {@code summary} is null. Keys must ascend. */
  void finishShard(@Nullable ShardSummary summary) {
    ordinals.add(summary == null ? -1 : summaries.size());
    if (summary != null) {
      summaries.add(summary);
    }
  }

  /** Returns whether further shards should go to another run. */
  boolean isFull() {
    return spilledRuns.size() >= MAX_SPILL_COUNT;
  }

  TermRun writeRun() throws IOException {
    return files.writeRun(
        summaries,
        Stream.concat(spilledRuns.stream().map(TermRun::openCursor), Stream.of(sortBuffer()))
            .map(cursor -> new RunWriter.Source(cursor, ordinals::get))
            .toList());
  }

  @Override
  public void close() {
    spilledRuns.forEach(TermRun::delete);
  }

  private TermCursor sortBuffer() {
    int[] order = IntStream.range(0, postings.size()).toArray();
    var _ = RadixSort.sortByKey(Arrays.copyOf(highs, order.length), order, 0);
    highs = Postings.gather(highs, order);
    lows = Postings.gather(lows, order);
    postings.reorder(order);
    return new TermCursor() {
      private int position = -1;

      @Override
      public boolean next() {
        return ++position < order.length;
      }

      @Override
      public TermKey getKey() {
        return new TermKey(highs[position], lows[position]);
      }

      @Override
      public void readPostings(IntUnaryOperator ordinalMap, Postings output) {
        int ordinal = ordinalMap.applyAsInt(postings.getOrdinal(position));
        if (ordinal >= 0) {
          output.add(ordinal, postings.getCount(position));
        }
      }
    };
  }
}
