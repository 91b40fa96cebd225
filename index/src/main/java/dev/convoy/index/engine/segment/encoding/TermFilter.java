package dev.convoy.index.engine.segment.encoding;

import dev.convoy.index.engine.column.LongArray;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * A Bloom filter whose bits for one term share a word, so a miss costs one memory access. Only ids
 * have one: every write with a new id looks it up in every segment.
 */
public record TermFilter(LongArray words, int wordCount) {
  /** About 1% false positives. */
  private static final int TERMS_PER_WORD = 5;

  public static long[] allocateWords(int termCount) {
    return new long[Math.ceilDiv(termCount, TERMS_PER_WORD)];
  }

  public static void addTerm(long[] words, BytesRef term) {
    long hash = computeHash(term);
    words[selectWord(hash, words.length)] |= selectBits(hash);
  }

  /** A filter without words accepts every term. */
  public boolean mayContain(BytesRef term) {
    if (wordCount == 0) {
      return true;
    }
    long hash = computeHash(term);
    return (~words.get(selectWord(hash, wordCount)) & selectBits(hash)) == 0;
  }

  private static long computeHash(BytesRef term) {
    return StringHelper.murmurhash3_x64_128(term.bytes, term.offset, term.length, 0)[0];
  }

  private static int selectWord(long hash, int wordCount) {
    return (int) Math.unsignedMultiplyHigh(hash, wordCount);
  }

  private static long selectBits(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)) | (1L << (hash >>> 18));
  }
}
