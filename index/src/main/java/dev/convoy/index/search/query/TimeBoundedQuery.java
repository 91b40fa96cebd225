package dev.convoy.index.search.query;

import dev.convoy.index.mapping.Mapping;
import java.util.function.UnaryOperator;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;

/**
 * A query split into the {@code @timestamp} range that every match satisfies, and the rest. The
 * range prunes shards and segments, and becomes a range of document ids in a sorted segment.
 *
 * @param remainder the query with the range replaced by {@code match_all}, which scores the same
 * @param isBounded false if the query has no such range
 */
public record TimeBoundedQuery(Query remainder, boolean isBounded, long min, long max) {
  /** Extracts one range only: two ranges may match different values of one document. */
  public static TimeBoundedQuery split(Query query) {
    return switch (query) {
      case LongRangeQuery range when range.getField().equals(Mapping.TIMESTAMP_FIELD) ->
          new TimeBoundedQuery(MatchAllDocsQuery.INSTANCE, true, range.min, range.max);
      case ConstantScoreQuery constant -> split(constant.getQuery()).wrap(ConstantScoreQuery::new);
      case BoostQuery boosted ->
          split(boosted.getQuery()).wrap(inner -> new BoostQuery(inner, boosted.getBoost()));
      case BooleanQuery bool -> splitClauses(bool);
      default -> createUnbounded(query);
    };
  }

  private static TimeBoundedQuery splitClauses(BooleanQuery query) {
    var builder = new BooleanQuery.Builder();
    builder.setMinimumNumberShouldMatch(query.getMinimumNumberShouldMatch());
    TimeBoundedQuery result = createUnbounded(query);
    for (BooleanClause clause : query) {
      if (clause.isRequired() && !result.isBounded) {
        result = split(clause.query());
        builder.add(result.remainder, clause.occur());
      } else {
        builder.add(clause);
      }
    }
    return result.isBounded ? result.wrap(_ -> builder.build()) : createUnbounded(query);
  }

  private static TimeBoundedQuery createUnbounded(Query query) {
    return new TimeBoundedQuery(query, false, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  private TimeBoundedQuery wrap(UnaryOperator<Query> wrapper) {
    return new TimeBoundedQuery(wrapper.apply(remainder), isBounded, min, max);
  }
}
