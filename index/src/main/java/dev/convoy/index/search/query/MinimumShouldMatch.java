package dev.convoy.index.search.query;

import dev.convoy.index.search.common.Options;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.Query;

/** The {@code minimum_should_match} syntax: {@code 2}, {@code -25%} or {@code 2<-1 5<80%}. */
final class MinimumShouldMatch {
  private static final String OPTION = "minimum_should_match";
  private static final Pattern RULE =
      Pattern.compile("\\s*(?:(\\d{1,9})\\s*<\\s*)?([+-]?\\d{1,9})(%?)(?:\\s+|$)");

  private MinimumShouldMatch() {}

  /** Applies the option, if present, to the optional clauses of a boolean query. */
  static Query apply(Query query, Options options) {
    if (options.has(OPTION) && query instanceof BoostQuery boosted) {
      return new BoostQuery(apply(boosted.getQuery(), options), boosted.getBoost());
    }
    if (!options.has(OPTION) || !(query instanceof BooleanQuery bool)) {
      return query;
    }
    int count = computeCount(options.getString(OPTION), bool.getClauses(Occur.SHOULD).size());
    return new BooleanQuery.Builder()
        .add(bool.clauses())
        .setMinimumNumberShouldMatch(count)
        .build();
  }

  private static int computeCount(String rules, int optionalCount) {
    long count = optionalCount;
    Matcher rule = RULE.matcher(rules);
    int start = 0;
    do {
      if (!rule.region(start, rules.length()).lookingAt()) {
        throw Options.createError("invalid [%s] value [%.64s]".formatted(OPTION, rules));
      }
      if (rule.group(1) == null || optionalCount > Integer.parseInt(rule.group(1))) {
        long amount = Long.parseLong(rule.group(2));
        long scaled = rule.group(3).isEmpty() ? amount : optionalCount * amount / 100;
        count = amount < 0 ? optionalCount + scaled : scaled;
      }
      start = rule.end();
    } while (start < rules.length());
    return Math.clamp(count, 0, Integer.MAX_VALUE);
  }
}
