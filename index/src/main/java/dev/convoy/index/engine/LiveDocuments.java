package dev.convoy.index.engine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.LiveBits;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.segment.DocumentLocator;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tests a document by decoding its sequence number. A leaf with few deletions also lists them, so
 * that counts and statistics can subtract them instead of testing every match. Thread-safe.
 */
final class LiveDocuments implements LiveBits {
  private static final int MAX_LISTED_COUNT = 16_384;
  private static final int MIN_TEST_COUNT = 256;
  private static final int MIN_TESTS_PER_DELETION = 16;
  private static final long MAX_CACHE_BYTES = 4 << 20;

  /** Each write replaces the view of a shard, so the lists are kept by segment. */
  private static final Cache<Object, Deletions> CACHE =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .maximumWeight(MAX_CACHE_BYTES)
          .<Object, Deletions>weigher(
              (_, listed) -> 128 + (Long.BYTES + Integer.BYTES) * listed.seqNos.length)
          .build();

  private final ColumnSet columns;
  private final LongArray seqNos;
  private final SeqNoSet deletions;
  private final DocumentLocator locator;

  /** Includes the documents that a merge has dropped. */
  private final long deletionCount;

  private volatile int @Nullable [] deletedDocuments;

  private record Deletions(long[] seqNos, int[] documents) {}

  LiveDocuments(ColumnSet columns, SeqNoSet deletions) {
    this.columns = columns;
    this.deletions = deletions;
    seqNos = columns.getSeqNos();
    locator = new DocumentLocator(columns);
    deletionCount = deletions.countRange(locator.getFirstSeqNo(), locator.getEnd());
  }

  @Override
  public boolean get(int document) {
    int[] listed = deletedDocuments;
    return listed == null
        ? !deletions.contains(seqNos.get(document))
        : Arrays.binarySearch(listed, document) < 0;
  }

  @Override
  public int length() {
    return columns.getDocumentCount();
  }

  @Override
  public int @Nullable [] listDeletedDocuments(int testCount) {
    Object cacheKey = columns.getCacheKey();
    if (cacheKey == null
        || deletionCount > MAX_LISTED_COUNT
        || testCount < MIN_TEST_COUNT + MIN_TESTS_PER_DELETION * deletionCount) {
      return null;
    }
    int[] listed = deletedDocuments;
    if (listed == null) {
      Deletions located = locateDeletions(CACHE.getIfPresent(cacheKey));
      CACHE.put(cacheKey, located);
      listed = located.documents;
      deletedDocuments = listed;
    }
    return listed;
  }

  /**
   * Reuses {@code cached} only if it is a subset of this view's deletions. It may come from another
   * view of the segment, and a pinned view treats the documents after its end as deleted.
   */
  private Deletions locateDeletions(@Nullable Deletions cached) {
    Deletions known =
        cached != null && Arrays.stream(cached.seqNos).allMatch(deletions::contains)
            ? cached
            : new Deletions(new long[0], new int[0]);
    if (known.seqNos.length == deletionCount) {
      return known;
    }
    long[] allSeqNos = deletions.listRange(locator.getFirstSeqNo(), locator.getEnd());
    long[] newSeqNos =
        Arrays.stream(allSeqNos)
            .filter(seqNo -> Arrays.binarySearch(known.seqNos, seqNo) < 0)
            .toArray();
    return new Deletions(
        allSeqNos,
        IntStream.concat(
                Arrays.stream(known.documents), Arrays.stream(locator.findDocuments(newSeqNos)))
            .sorted()
            .toArray());
  }
}
