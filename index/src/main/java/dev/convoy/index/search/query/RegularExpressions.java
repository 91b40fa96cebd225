package dev.convoy.index.search.query;

import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ConvoyException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.util.UnicodeUtil;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.apache.lucene.util.automaton.Transition;
import org.apache.lucene.util.automaton.UTF32ToUTF8;

/** Compiles Lucene's regular expressions with bounded work. */
public final class RegularExpressions {
  /** The entries of the table that matches terms, which has one per state and class of bytes. */
  private static final long MAX_TABLE_SIZE = 16 << 20;

  /**
   * A range outside ASCII takes about this many states, and a bound this many classes, in UTF-8.
   */
  private static final int UTF8_FACTOR = 4;

  /** Bounds the heap of the conversion to UTF-8. */
  private static final long MAX_NON_ASCII_TRANSITION_COUNT = 500_000;

  private RegularExpressions() {}

  /** Returns a deterministic automaton, or throws a 400 that names {@code option}. */
  public static Automaton compilePattern(
      String option, String pattern, int syntaxFlags, int matchFlags) {
    return processPattern(
        option,
        pattern,
        () -> new AutomatonBuilder(option).compile(parsePattern(pattern, syntaxFlags, matchFlags)));
  }

  /** Like {@link #compilePattern}, for a query. That also builds a table to match UTF-8 terms. */
  static Automaton compileQueryPattern(String pattern, int syntaxFlags, int matchFlags) {
    Automaton automaton = compilePattern("regexp", pattern, syntaxFlags, matchFlags);
    long nonAsciiCount = countNonAsciiTransitions(automaton);
    long estimatedSize =
        (automaton.getNumStates() + UTF8_FACTOR * nonAsciiCount)
            * Math.min(256, UTF8_FACTOR * automaton.getStartPoints().length);
    // Characters with a common prefix share their states, so only a conversion tells the size.
    if (estimatedSize > MAX_TABLE_SIZE) {
      SearchLimits.checkLimit(
          "the non-ASCII transitions of [regexp]", nonAsciiCount, MAX_NON_ASCII_TRANSITION_COUNT);
      Automaton bytes =
          Operations.determinize(new UTF32ToUTF8().convert(automaton), Integer.MAX_VALUE);
      SearchLimits.checkLimit(
          "the table of [regexp] with its repetitions",
          (long) bytes.getNumStates() * bytes.getStartPoints().length,
          MAX_TABLE_SIZE);
    }
    return automaton;
  }

  /** Throws the 400 of {@link #compilePattern} for a pattern that is too long or malformed. */
  public static void checkSyntax(String option, String pattern, int syntaxFlags) {
    var _ = processPattern(option, pattern, () -> parsePattern(pattern, syntaxFlags, 0));
  }

  private static <T> T processPattern(String option, String pattern, Supplier<T> operation) {
    SearchLimits.checkLimit(
        "[" + option + "] length", pattern.length(), SearchLimits.MAX_PATTERN_LENGTH);
    // Lucene's parser recurses at each one, and a valid pattern has to close them all.
    SearchLimits.checkLimit(
        "the opening parentheses of [" + option + "]",
        pattern.chars().filter(character -> character == '(').count(),
        SearchLimits.MAX_PATTERN_LENGTH / 2);
    try {
      return operation.get();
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

  private static long countNonAsciiTransitions(Automaton automaton) {
    long count = 0;
    var transition = new Transition();
    for (int state = 0; state < automaton.getNumStates(); state++) {
      for (int index = automaton.initTransition(state, transition); index > 0; index--) {
        automaton.getNextTransition(transition);
        count += transition.max >= 0x80 ? 1 : 0;
      }
    }
    return count;
  }
}
