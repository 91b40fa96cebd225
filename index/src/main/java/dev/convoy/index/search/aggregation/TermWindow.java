package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.index.search.match.MatchPlan;
import dev.convoy.index.search.query.ExistsQuery;
import dev.convoy.index.search.query.TimeBoundedQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The matches that have one of the next few terms of a {@code composite}'s first source. A page
 * that ends inside the window needs no other document and no other term.
 *
 * @param lastTerm null if the window reaches the end of the field
 */
record TermWindow(ShardContext matches, @Nullable String lastTerm) {
  /** With fewer terms, finding a window's matches costs more than reading the keys of all. */
  private static final int MIN_TERM_COUNT = 1_024;

  /**
   * Returns a window from {@code firstTerm} on with at least {@code termCount} terms, or with the
   * rest and the documents without a term.
   */
  static TermWindow open(
      ShardContext shard, String field, @Nullable String firstTerm, long termCount)
      throws IOException {
    var first = new BytesRef(Objects.requireNonNullElse(firstTerm, ""));
    BytesRef last = null;
    boolean hasManyTerms = false;
    for (DocumentSet candidates : shard.listMatches()) {
      LeafReader reader = candidates.getLeaf().reader();
      // A tail would have to sort its terms.
      Terms terms = ColumnValues.isTail(reader) ? null : reader.terms(field);
      hasManyTerms |= terms != null && terms.size() >= MIN_TERM_COUNT;
      BytesRef end =
          terms == null || terms.size() < MIN_TERM_COUNT
              ? null
              : skipTerms(terms.iterator(), first, termCount, last);
      last = end == null ? last : BytesRef.deepCopyOf(end);
      shard.getBudget().checkDeadline();
    }
    if (last == null && (firstTerm == null || !hasManyTerms)) {
      return new TermWindow(shard, null);
    }
    Query window = new TermRangeQuery(field, first, last, true, true);
    var plan =
        new MatchPlan(
            TimeBoundedQuery.split(last == null ? addMissing(window, field) : window), false);
    List<DocumentSet> sets = new ArrayList<>();
    for (DocumentSet candidates : shard.listMatches()) {
      DocumentSet set = plan.filterDocuments(shard.getSearcher(), candidates, shard.getBudget());
      if (set != null && set.getCount() > 0) {
        sets.add(set);
      }
    }
    return new TermWindow(
        shard.withMatches(sets, shard.getBudget()), last == null ? null : Values.decodeUtf8(last));
  }

  private static Query addMissing(Query window, String field) {
    Query missing =
        new BooleanQuery.Builder()
            .add(MatchAllDocsQuery.INSTANCE, Occur.FILTER)
            .add(new ExistsQuery(field), Occur.MUST_NOT)
            .build();
    return new BooleanQuery.Builder().add(window, Occur.SHOULD).add(missing, Occur.SHOULD).build();
  }

  /** Returns the term {@code count} after {@code first}, unless it lies beyond {@code limit}. */
  private static @Nullable BytesRef skipTerms(
      TermsEnum terms, BytesRef first, long count, @Nullable BytesRef limit) throws IOException {
    BytesRef term = terms.seekCeil(first) == TermsEnum.SeekStatus.END ? null : terms.term();
    for (long skipped = 0; term != null; skipped++, term = terms.next()) {
      if (limit != null && term.compareTo(limit) >= 0) {
        return null;
      }
      if (skipped == count) {
        return term;
      }
    }
    return null;
  }
}
