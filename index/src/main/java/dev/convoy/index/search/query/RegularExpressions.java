package dev.convoy.index.search.query;

import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ConvoyException;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;

/** Compiles Lucene's regular expressions with bounded work. */
public final class RegularExpressions {
  private RegularExpressions() {}

  /** Returns a deterministic automaton, or throws a 400 that names {@code option}. */
  @SuppressWarnings("deprecation") // Elasticsearch's syntax has the complement operator.
  public static Automaton compilePattern(
      String option, String pattern, int syntaxFlags, int matchFlags) {
    SearchLimits.checkLimit(
        "[" + option + "] length", pattern.length(), SearchLimits.MAX_PATTERN_LENGTH);
    try {
      int syntax =
          syntaxFlags == RegExp.ALL ? RegExp.ALL | RegExp.DEPRECATED_COMPLEMENT : syntaxFlags;
      var expression = new RegExp(pattern, syntax, matchFlags);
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
