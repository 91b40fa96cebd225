package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.LongArray;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;

/** Operations on the bit sets of {@link DocumentBits}. */
final class Words {
  private Words() {}

  static long[] createWindow() {
    return new long[DocumentBits.MAX_WINDOW_SIZE / Long.SIZE];
  }

  /** Returns the document of the first bit of a window that starts at {@code from}. */
  static int getBase(int from) {
    return from & -Long.SIZE;
  }

  static int countWords(int from, int to) {
    return (to - getBase(from) + Long.SIZE - 1) >>> 6;
  }

  /** Returns the bits of one word that lie within the window. */
  static long getMask(int from, int to, int word) {
    return (word == 0 ? -1L << from : -1) & (word == countWords(from, to) - 1 ? -1L >>> -to : -1);
  }

  static int countBits(long[] words, int fromWord, int toWord) {
    int count = 0;
    for (int word = fromWord; word < toWord; word++) {
      count += Long.bitCount(words[word]);
    }
    return count;
  }

  static void setRange(int from, int to, long[] words) {
    new FixedBitSet(words, words.length << 6).set(from - getBase(from), to - getBase(from));
  }

  static void setDocuments(int[] docs, int fromIndex, int toIndex, int base, long[] words) {
    for (int i = fromIndex; i < toIndex; i++) {
      words[(docs[i] - base) >>> 6] |= 1L << docs[i];
    }
  }

  /**
   * Returns the end of the longest run of words from {@code fromWord} on with {@code maxCount} bits
   * at most.
   */
  static int findBatchEnd(long[] words, int fromWord, int toWord, int maxCount) {
    int count = 0;
    for (int word = fromWord; word < toWord; word++) {
      count += Long.bitCount(words[word]);
      if (count > maxCount) {
        return word;
      }
    }
    return toWord;
  }

  /**
   * Appends the documents of some words of a bit set whose first bit is {@code base}. Returns the
   * new count. It may overwrite later elements.
   */
  static int appendDocuments(
      long[] words, int fromWord, int toWord, int base, int[] docs, int count) {
    int newCount = count;
    for (int start = fromWord; start < toWord; start += Long.SIZE) {
      // A mask of the words that are not zero skips the others without an unpredictable branch.
      long nonzero = 0;
      for (int word = Math.min(toWord, start + Long.SIZE) - 1; word >= start; word--) {
        nonzero = nonzero << 1 | (words[word] | -words[word]) >>> 63;
      }
      for (; nonzero != 0; nonzero &= nonzero - 1) {
        int word = start + Long.numberOfTrailingZeros(nonzero);
        newCount = appendWord(words[word], base + (word << 6), docs, newCount);
      }
    }
    return newCount;
  }

  private static int appendWord(long word, int base, int[] docs, int count) {
    int end = count + Long.bitCount(word);
    long bits = word;
    // Four at a time, with up to three spare elements, the number of iterations is more
    // predictable.
    if (end + 4 <= docs.length) {
      int i = count;
      do {
        for (int lane = 0; lane < 4; lane++) {
          docs[i + lane] = base + Long.numberOfTrailingZeros(bits);
          bits &= bits - 1;
        }
        i += 4;
      } while (i < end);
      return end;
    }
    for (int i = count; i < end; i++) {
      docs[i] = base + Long.numberOfTrailingZeros(bits);
      bits &= bits - 1;
    }
    return end;
  }

  /** Clears the bits of the documents that {@code filter} rejects. Overwrites {@code docs}. */
  static void applyFilter(DocumentFilter filter, int base, long[] words, int wordCount, int[] docs)
      throws IOException {
    for (int start = 0, end; start < wordCount; start = end) {
      end = findBatchEnd(words, start, wordCount, docs.length);
      int count = appendDocuments(words, start, end, base, docs, 0);
      Arrays.fill(words, start, end, 0);
      setDocuments(docs, 0, count == 0 ? 0 : filter.retainMatches(docs, count), base, words);
    }
  }

  /**
   * Returns the end of the longest run of {@code docs} from index {@code from} on that fits a
   * window.
   */
  static int findWindowEnd(int[] docs, int from, int count) {
    int limit = getBase(docs[from]) + DocumentBits.MAX_WINDOW_SIZE;
    return docs[count - 1] < limit
        ? count
        : new LongArray.OfInts(docs).findLowerBound(from, count, limit);
  }
}
