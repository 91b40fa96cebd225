package dev.convoy.index.search.match;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link DocumentBits} over a range. Windows start small, because many searches stop early.
 */
final class WindowSource implements DocumentSource {
  static final int UNKNOWN_COUNT = -1;

  private static final int FIRST_WINDOW_SIZE = 1_024;

  private DocumentBits bits;
  private @Nullable ScanProgress progress;
  private final SegmentRange range;
  private final long[] words = Words.createWindow();
  private int windowSize = FIRST_WINDOW_SIZE;
  private int windowEnd;
  private int base;
  private int wordCount;
  private int nextWord;

  /** The number of documents after the current window, or {@link #UNKNOWN_COUNT}. */
  private int laterCount;

  WindowSource(DocumentBits bits, SegmentRange range) {
    this(bits, range, UNKNOWN_COUNT);
  }

  /** {@code count} is the number of documents that {@code bits} has in {@code range}. */
  WindowSource(DocumentBits bits, SegmentRange range, int count) {
    this.laterCount = count;
    this.bits = bits;
    this.range = range;
    this.windowEnd = range.startDoc();
  }

  /** {@code newProgress} may end the reading at the start of a window. */
  void reportTo(ScanProgress newProgress) {
    progress = newProgress;
  }

  /** Must precede the first read. */
  void wrapBits(UnaryOperator<DocumentBits> wrapper) {
    bits = wrapper.apply(bits);
    laterCount = UNKNOWN_COUNT;
  }

  /** {@code maxCount} must be at least 64. */
  @Override
  public int readBatch(int[] docs, int maxCount) throws IOException {
    int count = 0;
    while (count == 0 && (nextWord < wordCount || loadWindow())) {
      int start = nextWord;
      nextWord = Words.findBatchEnd(words, start, wordCount, maxCount);
      count = Words.appendDocuments(words, start, nextWord, base, docs, 0);
    }
    return count;
  }

  /** Counts the unread documents, and may stop once the count exceeds {@code limit}. */
  int countDocuments(long limit) throws IOException {
    if (laterCount != UNKNOWN_COUNT && (progress == null || !progress.hasEnded())) {
      return laterCount + Words.countBits(words, nextWord, wordCount);
    }
    int count = 0;
    do {
      count += Words.countBits(words, nextWord, wordCount);
      nextWord = wordCount;
    } while (count <= limit && loadWindow());
    return count;
  }

  /** Adds the unread documents to {@code target}. */
  void copyTo(DocumentSet.Builder target) throws IOException {
    do {
      target.addWords(base, words, nextWord, wordCount);
      nextWord = wordCount;
    } while (loadWindow());
  }

  /** Returns the number of documents in the windows so far. */
  int getTestedCount() {
    return windowEnd - range.startDoc();
  }

  private boolean loadWindow() throws IOException {
    int from = windowEnd;
    if (from == range.endDoc()
        || (progress != null && from > range.startDoc() && progress.tryEnd(from))) {
      return false;
    }
    if (windowSize == DocumentBits.MAX_WINDOW_SIZE) {
      range.budget().checkDeadline();
    }
    windowEnd = (int) Math.min(range.endDoc(), (long) (from & -FIRST_WINDOW_SIZE) + windowSize);
    windowSize = Math.min(2 * windowSize, DocumentBits.MAX_WINDOW_SIZE);
    base = Words.getBase(from);
    wordCount = Words.countWords(from, windowEnd);
    nextWord = 0;
    Arrays.fill(words, 0, wordCount, 0);
    bits.setBits(from, windowEnd, words);
    if (laterCount != UNKNOWN_COUNT) {
      laterCount -= Words.countBits(words, 0, wordCount);
    }
    return true;
  }
}
