package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.query.PatternQuery;
import dev.convoy.index.search.query.SnapshotSearcher;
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
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * The ids of the terms that a clause selects in one segment.
 *
 * @param listed ascending and distinct; null if the ids are consecutive
 */
@SuppressWarnings("ArrayRecordComponent") // The record is never compared.
record TermIds(int first, int count, int @Nullable [] listed) {

  private static final int MIN_MERGED_SET_SIZE = 256;

  /** Looking a term up in a segment costs about as much as merging this many terms. */
  private static final int READS_PER_LOOKUP = 16;

  /** About what the seeks of a fuzzy term cost in a segment. */
  private static final int READS_PER_ANCHORED_PATTERN = 8_192;

  /** The matching {@code ordinals} of {@code terms}, and the ids that were found so far. */
  private record ShardMatches(
      @Nullable MergedTerms terms, int[] ordinals, @Nullable TermIds[] idsByLeaf) {}

  static TermIds findTerms(InvertedIndex index, List<BytesRef> terms) {
    int[] ids = new int[terms.size()];
    int count = 0;
    for (BytesRef term : terms) {
      ids[count] = index.findTerm(term);
      count += ids[count] < 0 ? 0 : 1;
    }
    return create(ids, count);
  }

  /** A search may open a clause several times, but finds its terms once. */
  static TermIds findMatches(
      MultiTermQuery query, SnapshotSearcher searcher, InvertedIndex index, SegmentRange range)
      throws IOException {
    ShardMatches shard =
        searcher.computeOnce(
            query, ShardMatches.class, () -> findShardMatches(query, searcher, range.budget()));
    TermIds ids = shard.idsByLeaf[range.leaf().ord];
    if (ids == null) {
      int[] ordinals = shard.terms == null ? null : shard.terms.findOrdinals(range.leaf());
      ids =
          ordinals == null
              ? findMatches(query, index, range)
              : selectIds(shard.ordinals, ordinals, range);
      shard.idsByLeaf[range.leaf().ord] = ids;
    }
    return ids;
  }

  /** Large sets and patterns are evaluated once, on the shard's cached terms. */
  private static ShardMatches findShardMatches(
      MultiTermQuery query, SnapshotSearcher searcher, SearchBudget budget) throws IOException {
    var idsByLeaf = new TermIds[searcher.getIndexReader().leaves().size()];
    if (query instanceof TermInSetQuery set && set.getTermsCount() >= MIN_MERGED_SET_SIZE) {
      MergedTerms terms =
          MergedTerms.getOrMerge(
              query.getField(), searcher, _ -> READS_PER_LOOKUP * set.getTermsCount(), budget);
      return new ShardMatches(terms, terms.findMembers(set.getBytesRefIterator()), idsByLeaf);
    }
    if (query instanceof PatternQuery pattern
        && pattern.getCompiled().type == CompiledAutomaton.AUTOMATON_TYPE.NORMAL) {
      MergedTerms terms =
          MergedTerms.getOrMerge(
              query.getField(),
              searcher,
              _ -> pattern.isUnanchored() ? Integer.MAX_VALUE : READS_PER_ANCHORED_PATTERN,
              budget);
      return new ShardMatches(terms, terms.findMatches(pattern, budget), idsByLeaf);
    }
    return new ShardMatches(null, IntsRef.EMPTY_INTS, idsByLeaf);
  }

  /** Returns the indexes in {@code ordinalsById} of {@code selected}. Both ascend. */
  private static TermIds selectIds(int[] selected, int[] ordinalsById, SegmentRange range) {
    var ids = new IntArrayList();
    int id = 0;
    for (int ordinal : selected) {
      int step = 1;
      for (; step < ordinalsById.length - id && ordinalsById[id + step] < ordinal; step <<= 1) {
        id += step;
      }
      int index =
          Arrays.binarySearch(
              ordinalsById, id, Math.min(ordinalsById.length, id + step + 1), ordinal);
      addId(index, ids, range);
      id = index < 0 ? ~index : index;
    }
    return create(ids.buffer, ids.size());
  }

  private static TermIds findMatches(MultiTermQuery query, InvertedIndex index, SegmentRange range)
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
      case PatternQuery pattern
          when pattern.getCompiled().type == CompiledAutomaton.AUTOMATON_TYPE.NORMAL
              && !ColumnValues.isTail(range.leaf().reader()) ->
          ids.add(
              new PatternSearch(pattern)
                  .findMatches(
                      index.getStatistics().termCount(),
                      () -> index.openTermReader()::readTerm,
                      range.budget()));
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
  ValuePredicate toPredicate() {
    if (listed == null) {
      return new ValuePredicate.Range(first, first + count - 1L);
    }
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      values[index] = listed[index];
    }
    return ValuePredicate.AnyOf.create(values);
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
}
