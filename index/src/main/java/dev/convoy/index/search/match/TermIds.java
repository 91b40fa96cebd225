package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.jspecify.annotations.Nullable;

/**
 * The ids of the terms that a clause selects in one segment.
 *
 * @param listed ascending and distinct; null if the ids are consecutive
 */
@SuppressWarnings("ArrayRecordComponent") // The record is never compared.
record TermIds(int first, int count, int @Nullable [] listed) {
  private static final int MAX_COMPARED_COUNT = 4;

  static TermIds findTerms(InvertedIndex index, List<BytesRef> terms) {
    int[] ids = new int[terms.size()];
    int count = 0;
    for (BytesRef term : terms) {
      ids[count] = index.findTerm(term);
      count += ids[count] < 0 ? 0 : 1;
    }
    return create(ids, count);
  }

  static TermIds findMatches(MultiTermQuery query, InvertedIndex index, SegmentRange range)
      throws IOException {
    Terms terms = range.leaf().reader().terms(query.getField());
    if (terms == null) {
      return new TermIds(0, 0, null);
    }
    var ids = new IntArrayList();
    switch (query) {
      case TermInSetQuery set -> {
        BytesRefIterator members = set.getBytesRefIterator();
        for (BytesRef term = members.next(); term != null; term = members.next()) {
          addId(index.findTerm(term), ids, range);
        }
      }
      case PrefixQuery prefix -> {
        BytesRef bytes = prefix.getPrefix().bytes();
        // No UTF-8 sequence has the byte 0xFF.
        byte[] limit =
            Arrays.copyOfRange(bytes.bytes, bytes.offset, bytes.offset + bytes.length + 1);
        limit[bytes.length] = (byte) 0xFF;
        return findOrdinals(
            index,
            countBelow(terms, bytes, false),
            countBelow(terms, new BytesRef(limit), false),
            range);
      }
      case TermRangeQuery bounds -> {
        BytesRef lower = bounds.getLowerTerm();
        BytesRef upper = bounds.getUpperTerm();
        return findOrdinals(
            index,
            lower == null ? 0 : countBelow(terms, lower, !bounds.includesLower()),
            upper == null ? (int) terms.size() : countBelow(terms, upper, bounds.includesUpper()),
            range);
      }
      default -> {
        TermsEnum matches = query.getTermsEnum(terms);
        while (matches.next() != null) {
          addId(index.getId((int) matches.ord()), ids, range);
        }
      }
    }
    return create(ids.buffer, ids.size());
  }

  int get(int index) {
    return listed == null ? first + index : listed[index];
  }

  /** Returns a test of a keyword column's values. */
  ValuePredicate toPredicate(SearchBudget budget) {
    if (listed == null) {
      return new ValuePredicate.Range(first, first + count - 1L);
    }
    int span = listed[count - 1] - first + 1;
    if (count <= MAX_COMPARED_COUNT || span > 4_096L * count) {
      return ValuePredicate.AnyOf.create(Arrays.stream(listed, 0, count).asLongStream().toArray());
    }
    budget.reserveBytes(span / Byte.SIZE);
    long[] words = new long[Words.countWords(first, first + span + 1)];
    Words.setDocuments(listed, 0, count, Words.getBase(first), words);
    return new Members(Words.getBase(first), first + span - Words.getBase(first), words);
  }

  private static void addId(int id, IntArrayList ids, SegmentRange range) {
    if (id >= 0) {
      ids.add(id);
      if (ids.size() % ColumnValues.BATCH_SIZE == 0) {
        range.budget().reserveBytes(Long.BYTES * ColumnValues.BATCH_SIZE);
        range.budget().checkDeadline();
      }
    }
  }

  /**
   * Returns the number of terms below {@code bound}, plus an equal one if {@code includesBound}.
   */
  private static int countBelow(Terms terms, BytesRef bound, boolean includesBound)
      throws IOException {
    TermsEnum iterator = terms.iterator();
    return switch (iterator.seekCeil(bound)) {
      case END -> (int) terms.size();
      case FOUND -> (int) iterator.ord() + (includesBound ? 1 : 0);
      case NOT_FOUND -> (int) iterator.ord();
    };
  }

  private static TermIds findOrdinals(InvertedIndex index, int from, int to, SegmentRange range) {
    if (!ColumnValues.isTail(range.leaf().reader())) {
      return new TermIds(from, Math.max(0, to - from), null);
    }
    var ids = new IntArrayList();
    for (int ordinal = from; ordinal < to; ordinal++) {
      addId(index.getId(ordinal), ids, range);
    }
    return create(ids.buffer, ids.size());
  }

  /** The ids must be distinct. Sorts them in place. */
  private static TermIds create(int[] ids, int count) {
    Arrays.sort(ids, 0, count);
    return count == 0 || ids[count - 1] - ids[0] == count - 1
        ? new TermIds(count == 0 ? 0 : ids[0], count, null)
        : new TermIds(ids[0], count, ids);
  }

  /**
   * The ids whose bit, counted from {@code base}, is set. Bit {@code bitCount} exists and is clear.
   */
  private record Members(int base, int bitCount, long[] words) implements ValuePredicate {
    @Override
    public int selectMatches(long[] values, int count, int[] indexes) {
      int matchCount = 0;
      for (int i = 0; i < count; i++) {
        int bit = Math.min(((int) values[i] - base) & Integer.MAX_VALUE, bitCount);
        indexes[matchCount] = i;
        matchCount += (int) (words[bit >>> 6] >>> bit) & 1;
      }
      return matchCount;
    }

    @Override
    public boolean mayMatchBetween(long minimum, long maximum) {
      return true;
    }
  }
}
