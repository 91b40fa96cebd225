package dev.convoy.index.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.engine.MergeSelector.Candidate;
import dev.convoy.index.engine.MergeSelector.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergeSelectorTest {
  private static final MergeSelector SELECTOR = new MergeSelector(30_000_000);

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 80})
  void boundsSegmentCountAndRewrittenBytes(int tinyFlushPercentage) {
    var random = new SplittableRandom(1);
    var segments = new ArrayList<Candidate>();
    long flushedBytes = 0;
    long mergedBytes = 0;
    while (flushedBytes < 2L << 30) {
      segments.add(
          new Candidate(
              random.nextInt(100) < tinyFlushPercentage
                  ? 20_000
                  : random.nextInt(3_400_000, 3_800_000),
              1,
              false));
      flushedBytes += segments.getLast().sizeBytes();
      mergedBytes += runMerges(segments);
      assertThat(segments).hasSizeLessThan(50 + (int) (flushedBytes / (50 << 20)));
    }
    assertThat(mergedBytes).isLessThan(3 * flushedBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 1000})
  void wideMergesRewriteEachFlushOnce(int maxValueCount) {
    var selector = new MergeSelector(maxValueCount);
    var segments = new ArrayList<Candidate>();
    long mergedBytes = 0;
    for (int count = 0; count < 600; count++) {
      segments.add(new Candidate(3_500_000, 1, false));
      Range range = selector.selectWideMerge(segments);
      if (range != null) {
        List<Candidate> sources = segments.subList(range.from(), range.to());
        var merged =
            new Candidate(
                sources.stream().mapToLong(Candidate::sizeBytes).sum(), sources.size(), false);
        sources.clear();
        sources.add(merged);
        mergedBytes += merged.sizeBytes();
      }
    }
    assertThat(mergedBytes).isBetween(560 * 3_500_000L, 600 * 3_500_000L);
    assertThat(segments).hasSizeLessThan(80);
  }

  @Test
  void leavesNoSmallSegmentsInsideBacklog() {
    var random = new SplittableRandom(1);
    var segments = new ArrayList<Candidate>();
    random
        .longs(600, 9 << 20, 11 << 20)
        .forEach(size -> segments.add(new Candidate(size, 1, false)));
    runMerges(segments);
    assertThat(segments.subList(0, segments.size() - MergeSelector.MIN_SOURCE_COUNT))
        .allMatch(segment -> segment.sizeBytes() > 50 << 20);
  }

  @Test
  void forcedMergeSkipsFullSegmentsAndPurgesDeletions() {
    var full = new Candidate(256 << 20, 1, false);
    var small = new Candidate(1000, 1, false);
    assertThat(SELECTOR.selectForcedMerge(List.of(full, small, small, small), 3))
        .isEqualTo(new Range(1, 3));
    assertThat(SELECTOR.selectForcedMerge(List.of(full, small), 1)).isNull();
    assertThat(SELECTOR.selectForcedMerge(List.of(full, new Candidate(1000, 1, true)), 1))
        .isEqualTo(new Range(1, 2));
  }

  /** Merges until nothing is selected, and returns the rewritten bytes. */
  private static long runMerges(List<Candidate> segments) {
    long mergedBytes = 0;
    for (Range range = SELECTOR.selectMerge(segments);
        range != null;
        range = SELECTOR.selectMerge(segments)) {
      List<Candidate> sources = segments.subList(range.from(), range.to());
      long sizeBytes = sources.stream().mapToLong(Candidate::sizeBytes).sum();
      mergedBytes += sizeBytes;
      sources.clear();
      sources.add(new Candidate(sizeBytes, 1, false));
    }
    return mergedBytes;
  }
}
