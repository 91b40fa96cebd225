package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.LongArray;
import java.io.IOException;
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
   * Appends the documents of one word, whose first bit is {@code base}. Returns the new count. It
   * may overwrite later elements.
   */
  static int appendDocuments(long word, int base, int[] docs, int count) {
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
    for (int word = 0; word < wordCount; ) {
      int count = 0;
      for (; word < wordCount && count <= docs.length - Long.SIZE; word++) {
        count = appendDocuments(words[word], base + (word << 6), docs, count);
        words[word] = 0;
      }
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
