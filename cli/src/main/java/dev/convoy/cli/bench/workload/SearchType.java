package dev.convoy.cli.bench.workload;

import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * A query with one parameter, its key. An event matches if it is inside the time window, satisfies
 * {@code condition} and has that key. This form lets the oracle evaluate all searches with a single
 * hash join.
 *
 * @param percentage the share of all searches
 * @param size the number of newest hits to return; 0 requests the aggregations instead
 * @param windowMinutes the length of the time window, or 0 for no time filter
 * @param filterFormatter renders a key as comma-separated query clauses
 */
public record SearchType(
    String name,
    int percentage,
    int size,
    int windowMinutes,
    ToLongFunction<Event> keyExtractor,
    Predicate<Event> condition,
    LongFunction<String> filterFormatter) {

  static String formatTerm(String field, String prefix, long value, int width) {
    var clause = new StringBuilder("{\"term\":{\"").append(field).append("\":\"").append(prefix);
    Decimals.appendPadded(clause, value, width);
    return clause.append("\"}}").toString();
  }

  static String formatMatch(String field, String text) {
    return "{\"match\":{\"" + field + "\":{\"query\":\"" + text + "\",\"operator\":\"and\"}}}";
  }

  static String getFirstWord(String phrase) {
    return phrase.split(" ", 2)[0];
  }
}
