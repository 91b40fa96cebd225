package dev.convoy.index.search.aggregation;

import dev.convoy.index.engine.segment.encoding.ReadTrial;
import dev.convoy.index.search.common.CompilationAccount;
import dev.convoy.index.search.query.RegularExpressions;
import java.util.function.Predicate;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.jspecify.annotations.Nullable;

/**
 * The regular expression of {@code include} or {@code exclude}. It is compiled at its first use,
 * because a request has no budget while it is parsed. Thread-safe.
 */
final class TermPattern {
  /** Above this product of states and character classes, a match searches the transitions. */
  private static final int MAX_TABLE_SIZE = 1 << 16;

  private final String option;
  private final String pattern;
  private @Nullable Compiled compiled;

  record Compiled(Predicate<String> matcher, long heapBytes) {}

  /** Throws a 400 for a syntax error. */
  TermPattern(String option, String pattern) {
    RegularExpressions.checkSyntax(option, pattern, RegExp.ALL);
    this.option = option;
    this.pattern = pattern;
  }

  /** Throws a 400 if the pattern is too complex. */
  synchronized Compiled getOrCompile() {
    if (compiled == null) {
      ReadTrial.abortCurrent();
      compiled = createMatcher(RegularExpressions.compilePattern(option, pattern, RegExp.ALL, 0));
      CompilationAccount.chargeStep(compiled.heapBytes);
    }
    return compiled;
  }

  private static Compiled createMatcher(Automaton automaton) {
    if ((long) automaton.getNumStates() * automaton.getStartPoints().length > MAX_TABLE_SIZE) {
      return new Compiled(text -> Operations.run(automaton, text), automaton.ramBytesUsed());
    }
    var table = new CharacterRunAutomaton(automaton);
    return new Compiled(table::run, table.ramBytesUsed());
  }
}
