package dev.convoy.index.search.query;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.ByteRunnable;

/** A wildcard pattern, a regular expression or a fuzzy term. */
public final class PatternQuery extends AutomatonQuery {
  private final byte[] literal;

  /** {@code literal} may be empty. It only saves work, so equality ignores it. */
  PatternQuery(Term description, Automaton automaton, boolean isBinary, String literal) {
    super(description, automaton, isBinary);
    this.literal = literal.getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Returns the longest part after a wildcard of {@code pattern} that every match contains as it
   * is.
   */
  static String findLiteral(String pattern) {
    return Arrays.stream(pattern.split("[*?\\\\\\p{Cs}]"))
        .skip(1)
        .max(Comparator.comparingInt(String::length))
        .orElse("");
  }

  /** Returns bytes that every matching term contains. */
  public byte[] getLiteral() {
    return literal;
  }

  /**
   * Returns whether the first character excludes few terms, so that nearly all have to be tested.
   */
  public boolean isUnanchored() {
    ByteRunnable bytes = getCompiled().getByteRunnable();
    return bytes.step(0, '0') >= 0
        && bytes.step(0, 'A') >= 0
        && bytes.step(0, 'a') >= 0
        && !getCompiled().finite;
  }
}
