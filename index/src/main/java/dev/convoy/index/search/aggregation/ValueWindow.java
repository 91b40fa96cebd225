package dev.convoy.index.search.aggregation;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValueOrder;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.IpAddress;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.aggregator.ValueSource;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.index.search.match.MatchPlan;
import dev.convoy.index.search.query.ExistsQuery;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.index.search.query.ValueQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
import tools.jackson.databind.JsonNode;

/**
 * The matches that have one of the next few values of a {@code composite}'s first source. A page
 * that ends inside the window needs no other document and no other term.
 *
 * @param lastValue null if the window has the rest of the field, and the documents without a value
 */
record ValueWindow(ShardContext matches, @Nullable Object lastValue) {
  /** With fewer terms, finding a window's matches costs more than reading the keys of all. */
  private static final int MIN_TERM_COUNT = 1_024;

  /** So does a window with more than one in this many of a segment's numbers. */
  private static final int MAX_DENSITY = 16;

  /**
   * Returns whether {@link #open} can start at {@code start}, the source's value in {@code after}.
   */
  static boolean supports(ValueSource source, JsonNode start) {
    return source.missingTerm() == null
        && (source.type().isStoredAsTerm()
            ? start.isMissingNode() || start.isString()
            : source.type().isIntegral()
                && (start.isMissingNode()
                    || (start.isIntegralNumber() && start.canConvertToLong())));
  }

  /**
   * Returns a window from {@code start} on with at least {@code valueCount} values, which repeat
   * unless they are terms.
   */
  static ValueWindow open(ShardContext shard, ValueSource source, JsonNode start, long valueCount)
      throws IOException {
    if (!source.type().isStoredAsTerm()) {
      return openNumbers(shard, source.field(), start.asLong(Long.MIN_VALUE), valueCount);
    }
    String text = start.asString("");
    var first =
        new BytesRef(
            source.type() == FieldType.IP && start.isString()
                ? IpAddress.parse(text).term()
                : text);
    BytesRef last = null;
    boolean hasManyTerms = false;
    for (DocumentSet candidates : shard.listMatches()) {
      LeafReader reader = candidates.getLeaf().reader();
      // A tail would have to sort its terms.
      Terms terms = ColumnValues.isTail(reader) ? null : reader.terms(source.field());
      if (terms != null && terms.size() >= MIN_TERM_COUNT) {
        hasManyTerms = true;
        BytesRef end = skipTerms(terms.iterator(), first, valueCount, last);
        last = end == null ? last : BytesRef.deepCopyOf(end);
      }
      shard.getBudget().checkDeadline();
    }
    Query window = new TermRangeQuery(source.field(), first, last, true, true);
    if (last != null) {
      return new ValueWindow(
          filterMatches(shard, window), Values.decodeTerm(source.type(), Values.decodeUtf8(last)));
    }
    return new ValueWindow(
        start.isString() && hasManyTerms
            ? filterMatches(shard, addMissing(window, source.field()))
            : shard,
        null);
  }

  private static ValueWindow openNumbers(
      ShardContext shard, String field, long first, long valueCount) throws IOException {
    Long last = null;
    for (DocumentSet candidates : shard.listMatches()) {
      Column column = ColumnValues.findColumn(candidates.getLeaf().reader(), field);
      ValueOrder order =
          column == null || valueCount > candidates.getCount() / MAX_DENSITY
              ? null
              : column.findValueOrder();
      long rank = order == null ? 0 : order.findRanks(Long.MIN_VALUE, first).to() + valueCount;
      long value =
          order == null || rank >= order.valueCount() ? Long.MAX_VALUE : order.getValue((int) rank);
      if (order != null
          && value < Long.MAX_VALUE
          && order.findRanks(first, value).getCount() <= order.valueCount() / MAX_DENSITY) {
        last = Math.min(value, last == null ? Long.MAX_VALUE : last);
      }
    }
    return new ValueWindow(
        last == null ? shard : filterMatches(shard, ValueQuery.createRange(field, first, last)),
        last);
  }

  private static ShardContext filterMatches(ShardContext shard, Query window) throws IOException {
    var plan = new MatchPlan(TimeBoundedQuery.split(window), false);
    List<DocumentSet> sets = new ArrayList<>();
    for (DocumentSet candidates : shard.listMatches()) {
      DocumentSet set = plan.filterDocuments(shard.getSearcher(), candidates, shard.getBudget());
      if (set != null && set.getCount() > 0) {
        sets.add(set);
      }
    }
    return shard.withMatches(sets, shard.getBudget());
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
