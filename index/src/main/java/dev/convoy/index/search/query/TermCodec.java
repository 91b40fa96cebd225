package dev.convoy.index.search.query;

import dev.convoy.index.mapping.Conversion;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.query.TermQueries.Bound;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;

/** Builds the queries on a text or keyword column, under the field's {@link Conversion}. */
record TermCodec(MappedField field) {
  /** A few exact lookups spare the memory tail from sorting its terms. */
  private static final int MAX_LOOKUP_COUNT = 16;

  /** Returns {@code text} as the field's normalizer leaves it. */
  String normalize(String text) {
    return field.conversion() instanceof Conversion.Normalized normalizer
        ? normalizer.normalize(text)
        : text;
  }

  Query createTerm(String value) {
    return field.findConstant() != null
        ? createSet(List.of(value))
        : new ConstantScoreQuery(new TermQuery(new Term(field.columnName(), toTerm(value))));
  }

  Query createSet(List<String> values) {
    if (field.findConstant() != null) {
      return matchAllIf(values.contains(field.findConstant()));
    }
    List<BytesRef> terms = values.stream().map(value -> new BytesRef(toTerm(value))).toList();
    if (terms.size() > MAX_LOOKUP_COUNT) {
      return new TermInSetQuery(field.columnName(), terms);
    }
    var builder = new BooleanQuery.Builder();
    terms.forEach(
        term -> builder.add(new TermQuery(new Term(field.columnName(), term)), Occur.SHOULD));
    return new ConstantScoreQuery(builder.build());
  }

  Query createRange(Bound lower, Bound upper) {
    String from = lower.text() == null ? null : toTerm(lower.text());
    String to = upper.text() == null ? null : toTerm(upper.text());
    boolean includesFrom = lower.inclusive() || from == null;
    boolean includesTo = upper.inclusive();
    if (field.conversion() instanceof Conversion.Flattened flattened) {
      includesTo &= to != null;
      from = from == null ? flattened.toTerm("") : from;
      to = to == null ? flattened.getEndTerm() : to;
    }
    return applyConstant(
        TermRangeQuery.newStringRange(field.columnName(), from, to, includesFrom, includesTo));
  }

  Query createPrefix(String prefix) {
    return applyConstant(new PrefixQuery(new Term(field.columnName(), toTerm(prefix))));
  }

  /**
   * {@code automaton} is deterministic, and accepts normalized values that contain {@code literal}.
   * It reads their UTF-8 bytes if {@code isBinary}, and otherwise their code points.
   */
  Query createPattern(String description, Automaton automaton, boolean isBinary, String literal) {
    Automaton terms =
        field.conversion() instanceof Conversion.Flattened flattened
            ? Operations.determinize(
                Operations.concatenate(
                    List.of(
                        isBinary
                            ? Automata.makeBinary(new BytesRef(flattened.toTerm("")))
                            : Automata.makeString(flattened.toTerm("")),
                        automaton)),
                Operations.DEFAULT_DETERMINIZE_WORK_LIMIT)
            : automaton;
    return applyConstant(
        new PatternQuery(new Term(field.columnName(), description), terms, isBinary, literal));
  }

  private String toTerm(String value) {
    return field.conversion() instanceof Conversion.Flattened flattened
        ? flattened.toTerm(value)
        : normalize(value);
  }

  private Query applyConstant(AutomatonQuery query) {
    String constant = field.findConstant();
    if (constant == null) {
      return query;
    }
    var term = new BytesRef(constant);
    var compiled = query.getCompiled();
    return matchAllIf(
        switch (compiled.type) {
          case ALL -> true;
          case NONE -> false;
          case SINGLE -> compiled.term.equals(term);
          case NORMAL -> compiled.getByteRunnable().run(term.bytes, term.offset, term.length);
        });
  }

  private static Query matchAllIf(boolean matches) {
    return matches ? MatchAllDocsQuery.INSTANCE : MatchNoDocsQuery.INSTANCE;
  }
}
