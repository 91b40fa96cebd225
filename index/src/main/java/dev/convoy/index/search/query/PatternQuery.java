package dev.convoy.index.search.query;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.util.automaton.Automaton;

/** A wildcard pattern that starts with a wildcard, so that every term has to be tested. */
public final class PatternQuery extends AutomatonQuery {
  private final byte[] literal;

  /** {@code literal} may be empty. It only saves work, so equality ignores it. */
  PatternQuery(Term description, Automaton automaton, String literal) {
    super(description, automaton);
    this.literal = literal.getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the longest part of {@code pattern} that every match contains as it is. */
  static String findLiteral(String pattern) {
    return Arrays.stream(pattern.split("[*?\\\\\\p{Cs}]"))
        .max(Comparator.comparingInt(String::length))
        .orElse("");
  }

  /** Returns bytes that every matching term contains. */
  public byte[] getLiteral() {
    return literal;
  }
}
