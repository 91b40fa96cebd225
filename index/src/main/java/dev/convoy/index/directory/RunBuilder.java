package dev.convoy.index.directory;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the postings of some shards into one run, through temporary runs if they exceed a buffer.
 */
final class RunBuilder implements AutoCloseable {
  private static final int MAX_SPILL_COUNT = 64;
  private static final int POSTINGS_PER_THROTTLE_CHECK = 1024;

  private final RunFiles files;
  private final List<TermRun> spilledRuns = new ArrayList<>();
  private final PostingBuffer postings;
  private final List<ShardSummary> summaries = new ArrayList<>();

  /** The final ordinal of each finished shard, or -1. */
  private final List<Integer> ordinals = new ArrayList<>();

  RunBuilder(RunFiles files, int maxPostingCount) {
    this.files = files;
    postings = new PostingBuffer(maxPostingCount);
  }

  /**
   * Adds documents of the current shard. Throws an {@link UncheckedIOException} if it cannot spill.
   */
  void addPosting(TermKey key, int count) {
    if (postings.size() % POSTINGS_PER_THROTTLE_CHECK == 0) {
      files.throttleWork();
    }
    if (postings.isFull()) {
      try {
        spilledRuns.add(
            files.writeRun(
                List.of(),
                List.of(
                    new RunWriter.Source(postings.drainSorted(), IntUnaryOperator.identity()))));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    postings.addPosting(key, ordinals.size(), count);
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
    int[] finalOrdinals = ordinals.stream().mapToInt(Integer::intValue).toArray();
    return files.writeRun(
        summaries,
        Stream.concat(
                spilledRuns.stream().map(TermRun::openCursor), Stream.of(postings.drainSorted()))
            .map(cursor -> new RunWriter.Source(cursor, ordinal -> finalOrdinals[ordinal]))
            .toList());
  }

  @Override
  public void close() {
    spilledRuns.forEach(TermRun::delete);
  }
}
