package dev.convoy.index.search.query;

import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ConvoyException;
import java.util.ArrayDeque;
import java.util.List;
import org.apache.lucene.util.UnicodeUtil;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;

/** Compiles Lucene's regular expressions with bounded work. */
public final class RegularExpressions {
  private RegularExpressions() {}

  /** Returns a deterministic automaton, or throws a 400 that names {@code option}. */
  public static Automaton compilePattern(
      String option, String pattern, int syntaxFlags, int matchFlags) {
    SearchLimits.checkLimit(
        "[" + option + "] length", pattern.length(), SearchLimits.MAX_PATTERN_LENGTH);
    try {
      RegExp expression = parsePattern(pattern, syntaxFlags, matchFlags);
      SearchLimits.checkLimit(
          "the size of [" + option + "] with its repetitions",
          estimateSize(expression),
          Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
      return Operations.determinize(
          expression.toAutomaton(), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
    } catch (IllegalArgumentException | TooComplexToDeterminizeException invalid) {
      throw ConvoyException.illegalArgument(
          "invalid [%s] [%.64s]: %s".formatted(option, pattern, invalid.getMessage()));
    }
  }

  /**
   * Returns the longest text after the start of a valid {@code pattern} that every match contains.
   */
  static String findLiteral(String pattern, int syntaxFlags) {
    String longest = "";
    var pending = new ArrayDeque<>(List.of(parsePattern(pattern, syntaxFlags, 0)));
    for (boolean isFirst = true; !pending.isEmpty(); ) {
      RegExp part = pending.pop();
      if (part.kind == RegExp.Kind.REGEXP_CONCATENATION) {
        pending.push(part.exp2);
        pending.push(part.exp1);
        continue;
      }
      if (!isFirst
          && part.kind == RegExp.Kind.REGEXP_STRING
          && part.s.length() > longest.length()
          && UnicodeUtil.validUTF16String(part.s)) {
        longest = part.s;
      }
      isFirst = false;
    }
    return longest;
  }

  @SuppressWarnings("deprecation") // Elasticsearch's syntax has the complement operator.
  private static RegExp parsePattern(String pattern, int syntaxFlags, int matchFlags) {
    return new RegExp(
        pattern,
        syntaxFlags == RegExp.ALL ? RegExp.ALL | RegExp.DEPRECATED_COMPLEMENT : syntaxFlags,
        matchFlags);
  }

  /** Lucene expands counted repetitions before it applies any limit. */
  private static long estimateSize(@Nullable RegExp expression) {
    if (expression == null) {
      return 0;
    }
    long size =
        (expression.s == null ? 1 : expression.s.length())
            + estimateSize(expression.exp1)
            + estimateSize(expression.exp2);
    boolean isCounted =
        expression.kind == RegExp.Kind.REGEXP_REPEAT_MIN
            || expression.kind == RegExp.Kind.REGEXP_REPEAT_MINMAX;
    long repeatCount = isCounted ? Math.max(1, Math.max(expression.min, expression.max)) : 1;
    return Math.min(size * repeatCount, Integer.MAX_VALUE);
  }
}
