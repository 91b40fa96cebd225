package dev.convoy.index.search.query;

import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;

/**
 * How far a term may be from the text of a query.
 *
 * @param oneEditLength the length from which a text allows one edit
 */
record Fuzziness(int oneEditLength, int twoEditLength, int prefixLength, boolean transposes) {
  static final Fuzziness AUTO = new Fuzziness(3, 6, 0, true);
  private static final Pattern LENGTHS = Pattern.compile("(?i)auto:(\\d{1,3}),(\\d{1,3})");
  private static final int MAX_TEXT_LENGTH = 255;

  /** Every term within the distance matches, so no other {@code max_expansions} can hold. */
  static Fuzziness parse(Options options, String transpositionKey) {
    if (options.getCount("max_expansions", 50) < 50) {
      throw Options.createError("[fuzziness] does not support [max_expansions] below 50");
    }
    String text = options.getString("fuzziness", "auto");
    Matcher lengths = LENGTHS.matcher(text);
    Fuzziness distance =
        lengths.matches()
            ? new Fuzziness(
                Integer.parseInt(lengths.group(1)), Integer.parseInt(lengths.group(2)), 0, true)
            : text.equalsIgnoreCase("auto") ? AUTO : ofEdits(options.getCount("fuzziness", 0));
    return new Fuzziness(
        distance.oneEditLength,
        distance.twoEditLength,
        options.getCount("prefix_length", 0),
        options.getBoolean(transpositionKey, true));
  }

  static Fuzziness ofEdits(int editCount) {
    return new Fuzziness(
        editCount < 1 ? Integer.MAX_VALUE : 0, editCount < 2 ? Integer.MAX_VALUE : 0, 0, true);
  }

  Automaton createAutomaton(String text) {
    SearchLimits.checkLimit("the length of a fuzzy term", text.length(), MAX_TEXT_LENGTH);
    int length = text.codePointCount(0, text.length());
    int prefixEnd = text.offsetByCodePoints(0, Math.min(prefixLength, length));
    return new LevenshteinAutomata(text.substring(prefixEnd), transposes)
        .toAutomaton(
            length >= twoEditLength ? 2 : length >= oneEditLength ? 1 : 0,
            text.substring(0, prefixEnd));
  }
}
