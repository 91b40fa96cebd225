package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.RadixSort;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntroSorter;
import org.jspecify.annotations.Nullable;

/** The byte order of a tail's terms. It is computed on first use: term queries do not need it. */
final class TermOrder {
  private static final int KEY_BYTES = Long.BYTES - 1;
  private static final int MIN_RADIX_SORT_COUNT = 48;
  private static final int MAX_RADIX_SORT_DEPTH = 128;

  private final TermHash.View terms;
  private volatile @Nullable Permutation permutation;

  TermOrder(TermHash.View terms) {
    this.terms = terms;
  }

  TermHash.View getTerms() {
    return terms;
  }

  int getId(int ordinal) {
    return getPermutation().ids[ordinal];
  }

  int getOrdinal(int id) {
    return getPermutation().ordinals[id];
  }

  static void sortByComparison(TermHash.View terms, int[] ids, int from, int to) {
    if (to - from < MIN_RADIX_SORT_COUNT && trySortInline(terms, ids, from, to)) {
      return;
    }
    new IntroSorter() {
      private final InvertedIndex.TermReader pivotReader = terms.openReader();
      private final InvertedIndex.TermReader reader = terms.openReader();
      private BytesRef pivot = new BytesRef();

      @Override
      protected void setPivot(int index) {
        pivot = pivotReader.readTerm(ids[index]);
      }

      @Override
      protected int comparePivot(int index) {
        return pivot.compareTo(reader.readTerm(ids[index]));
      }

      @Override
      protected void swap(int left, int right) {
        int id = ids[left];
        ids[left] = ids[right];
        ids[right] = id;
      }
    }.sort(from, to);
  }

  /** An insertion sort that allocates nothing. Returns false at a term that is not inline. */
  private static boolean trySortInline(TermHash.View terms, int[] ids, int from, int to) {
    for (int end = from; end < to; end++) {
      int id = ids[end];
      if (!terms.isInline(id)) {
        return false;
      }
      int index = end;
      for (; index > from && terms.compareInline(id, ids[index - 1]) < 0; index--) {
        ids[index] = ids[index - 1];
      }
      ids[index] = id;
    }
    return true;
  }

  private Permutation getPermutation() {
    Permutation result = permutation;
    if (result == null) {
      result = computePermutation();
      permutation = result;
    }
    return result;
  }

  private Permutation computePermutation() {
    int[] ids = new int[terms.termCount()];
    Arrays.setAll(ids, id -> id);
    sortBySuffix(ids, 0, ids.length, 0);
    return new Permutation(ids, RadixSort.invertPermutation(ids));
  }

  /** Sorts terms that share their first {@code depth} bytes. */
  private void sortBySuffix(int[] ids, int from, int to, int depth) {
    if (to - from < MIN_RADIX_SORT_COUNT || depth > MAX_RADIX_SORT_DEPTH) {
      sortByComparison(terms, ids, from, to);
      return;
    }
    long[] keys = RadixSort.sortByKey(computeKeys(ids, from, to, depth), ids, from);
    int runStart = 0;
    for (int index = 1; index <= keys.length; index++) {
      if (index == keys.length || keys[index] != keys[runStart]) {
        if (index - runStart > 1) {
          sortBySuffix(ids, from + runStart, from + index, depth + KEY_BYTES);
        }
        runStart = index;
      }
    }
  }

  /** A key is seven bytes, padded with zeros, and their count, which orders a prefix first. */
  private long[] computeKeys(int[] ids, int from, int to, int depth) {
    long[] keys = new long[to - from];
    InvertedIndex.TermReader reader = terms.openReader();
    for (int index = from; index < to; index++) {
      BytesRef term = reader.readTerm(ids[index]);
      int length = Math.min(KEY_BYTES, term.length - depth);
      keys[index - from] =
          Long.reverseBytes(TermKeys.readWord(term.bytes, term.offset + depth, length)) | length;
    }
    return keys;
  }

  private record Permutation(int[] ids, int[] ordinals) {}
}
