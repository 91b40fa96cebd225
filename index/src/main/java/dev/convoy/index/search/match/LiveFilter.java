package dev.convoy.index.search.match;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.column.LiveBits;
import dev.convoy.index.engine.segment.DocumentLocator;
import dev.convoy.index.search.common.SearchCache;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Removes the deleted documents of one segment. Testing a document decodes its sequence number, so
 * a search that tests many builds a bit set, which later searches find in the cache.
 */
final class LiveFilter implements DocumentFilter {
  /** Fewer tests cost less than a lookup in the cache. */
  private static final int MIN_LOOKUP_TEST_COUNT = 16;

  /** A search builds the bit set once it has tested one in this many documents. */
  private static final int MAX_TEST_SPARSITY = 32;

  private final LiveBits liveDocs;
  private final ShardSnapshot snapshot;
  private final SegmentRange range;
  private long @Nullable [] deletedWords;
  private long testCount;

  /**
   * Deletions only accumulate, so their count identifies them. A pinned view also treats the
   * documents after its end as deleted, so the key has the earlier of both ends.
   */
  private record CacheKey(Object segment, int deletedCount, long end) {}

  private LiveFilter(LiveBits liveDocs, ShardSnapshot snapshot, SegmentRange range) {
    this.liveDocs = liveDocs;
    this.snapshot = snapshot;
    this.range = range;
  }

  /** Returns null if the segment has no deletions. */
  static @Nullable LiveFilter open(ShardSnapshot snapshot, SegmentRange range) {
    LiveBits liveDocs = ((ColumnLeafReader) range.leaf().reader()).getLiveDocs();
    return liveDocs == null ? null : new LiveFilter(liveDocs, snapshot, range);
  }

  @Override
  public int retainMatches(int[] docs, int count) {
    long[] deleted = findDeletedWords(count);
    int liveCount = 0;
    for (int i = 0; i < count; i++) {
      int doc = docs[i];
      docs[liveCount] = doc;
      liveCount +=
          deleted != null ? (int) (~deleted[doc >>> 6] >>> doc) & 1 : liveDocs.get(doc) ? 1 : 0;
    }
    return liveCount;
  }

  /** Returns the live documents of {@code bits}. The caller's words must be clear. */
  DocumentBits wrapBits(DocumentBits bits) {
    int[] docs = new int[4 * Long.SIZE];
    return (from, to, words) -> {
      bits.setBits(from, to, words);
      int wordCount = Words.countWords(from, to);
      long[] deleted = findDeletedWords(Words.countBits(words, 0, wordCount));
      if (deleted == null) {
        Words.applyFilter(this, Words.getBase(from), words, wordCount, docs);
      }
      for (int word = 0; deleted != null && word < wordCount; word++) {
        words[word] &= ~deleted[(from >>> 6) + word];
      }
    };
  }

  /** Returns whether {@link #countLive} is cheaper than a scan. */
  boolean canCountLive(int count) {
    return range.leaf().reader().numDeletedDocs() < count / (8 * Long.SIZE);
  }

  /** Returns how many of the {@code count} unread documents of {@code source} are live, or -1. */
  int countLive(DocumentSource source, int count) {
    int[] deletedDocs = liveDocs.listDeletedDocuments(count);
    return deletedDocs == null
        ? -1
        : count - (int) Arrays.stream(deletedDocs).filter(source::isRemaining).count();
  }

  private long @Nullable [] findDeletedWords(int addedTestCount) {
    long previousCount = testCount;
    testCount += addedTestCount;
    var reader = (ColumnLeafReader) range.leaf().reader();
    boolean builds = testCount >= MIN_LOOKUP_TEST_COUNT + reader.maxDoc() / MAX_TEST_SPARSITY;
    boolean looksUp =
        builds || (previousCount < MIN_LOOKUP_TEST_COUNT && testCount >= MIN_LOOKUP_TEST_COUNT);
    Object segment = reader.getColumns().getCacheKey();
    if (deletedWords == null && looksUp && segment != null) {
      long segmentEnd = new DocumentLocator(reader.getColumns()).getEnd();
      var key =
          new CacheKey(segment, reader.numDeletedDocs(), Math.min(segmentEnd, snapshot.getEnd()));
      SearchCache cache = range.budget().getCache();
      deletedWords = cache.findValue(snapshot, key, long[].class);
      if (deletedWords == null && builds) {
        deletedWords = buildDeletedWords(reader.maxDoc());
        cache.putValue(snapshot, key, deletedWords, (long) Long.BYTES * deletedWords.length);
      }
    }
    return deletedWords;
  }

  private long[] buildDeletedWords(int maxDoc) {
    range.budget().reserveBytes(maxDoc / Byte.SIZE);
    long[] words = new long[Words.countWords(0, maxDoc)];
    int[] listed = liveDocs.listDeletedDocuments(maxDoc);
    if (listed != null) {
      Words.setDocuments(listed, 0, listed.length, 0, words);
      return words;
    }
    for (int doc = 0; doc < maxDoc; doc++) {
      if (doc % DocumentBits.MAX_WINDOW_SIZE == 0) {
        range.budget().checkDeadline();
      }
      words[doc >>> 6] |= liveDocs.get(doc) ? 0 : 1L << doc;
    }
    return words;
  }
}
