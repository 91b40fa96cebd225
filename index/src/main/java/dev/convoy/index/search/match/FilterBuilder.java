package dev.convoy.index.search.match;

import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.query.ExistsQuery;
import dev.convoy.index.search.query.PhrasePrefixQuery;
import dev.convoy.index.search.query.ValueQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/** Converts a compiled query to a {@link Filter} without redundant nodes. */
final class FilterBuilder {

  private int leafCount;

  private FilterBuilder() {}

  static Filter.And buildFilter(Query query) {
    var builder = new FilterBuilder();
    Filter filter = builder.convertQuery(query);
    // Lucene decides whether a large query has too many clauses, as it does for a scored one.
    if (builder.leafCount > SearchLimits.MAX_CLAUSE_COUNT) {
      filter = new Filter.General(query);
    }
    return filter instanceof Filter.And conjunction ? conjunction : new Filter.And(List.of(filter));
  }

  private Filter convertQuery(Query query) {
    return switch (query) {
      case MatchAllDocsQuery _ -> new Filter.And(List.of());
      case MatchNoDocsQuery _ -> new Filter.Or(List.of());
      case ConstantScoreQuery constant -> convertQuery(constant.getQuery());
      case BoostQuery boosted -> convertQuery(boosted.getQuery());
      case BooleanQuery bool -> convertBoolean(bool);
      case DisjunctionMaxQuery alternatives ->
          createDisjunction(alternatives.getDisjuncts().stream().map(this::convertQuery).toList());
      default -> {
        leafCount++;
        yield convertLeaf(query);
      }
    };
  }

  private static Filter convertLeaf(Query query) {
    return switch (query) {
      case TermQuery term ->
          new Filter.AnyTerm(term.getTerm().field(), List.of(term.getTerm().bytes()));
      case ValueQuery values -> new Filter.AnyValue(values.getField(), values.getPredicate());
      case PhraseQuery phrase when PhraseClause.supports(phrase) -> new Filter.Phrase(phrase);
      case PhrasePrefixQuery prefix -> new Filter.PhrasePrefix(prefix);
      case MultiPhraseQuery phrase when !PhraseClause.listVariants(phrase).isEmpty() ->
          new Filter.Or(
              PhraseClause.listVariants(phrase).stream().<Filter>map(Filter.Phrase::new).toList());
      case ExistsQuery exists -> new Filter.Exists(exists.getField());
      default -> {
        MultiTermQuery terms = findTermsQuery(query);
        yield terms == null ? new Filter.General(query) : new Filter.ManyTerms(terms);
      }
    };
  }

  /**
   * Returns the constant-score query on many terms that {@code leaf} is, or that Lucene has
   * rewritten to it.
   */
  static @Nullable MultiTermQuery findTermsQuery(Query leaf) {
    var visitor =
        new QueryVisitor() {
          Query found = leaf;

          @Override
          public void consumeTerms(Query query, Term... terms) {
            found = query;
          }

          @Override
          public void consumeTermsMatching(
              Query query, String field, Supplier<ByteRunAutomaton> automaton) {
            found = query;
          }
        };
    if (!(leaf instanceof MultiTermQuery)) {
      leaf.visit(visitor);
    }
    return visitor.found instanceof MultiTermQuery terms
            && terms.getRewriteMethod().equals(MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE)
        ? terms
        : null;
  }

  private Filter convertBoolean(BooleanQuery bool) {
    List<Filter> required = new ArrayList<>();
    List<Filter> optional = new ArrayList<>();
    List<Filter> excluded = new ArrayList<>();
    for (BooleanClause clause : bool) {
      (clause.isRequired() ? required : clause.isProhibited() ? excluded : optional)
          .add(convertQuery(clause.query()));
    }
    // Beside required clauses, optional ones without a minimum affect only the score.
    if (bool.getMinimumNumberShouldMatch() > 1) {
      required.add(new Filter.AtLeast(bool.getMinimumNumberShouldMatch(), optional));
    } else if (required.isEmpty() || bool.getMinimumNumberShouldMatch() == 1) {
      required.add(createDisjunction(optional));
    }
    if (!excluded.isEmpty()) {
      required.add(new Filter.Not(createDisjunction(excluded)));
    }
    List<Filter> children = new ArrayList<>(required.size());
    for (Filter filter : required) {
      for (Filter child :
          filter instanceof Filter.And nested ? nested.children() : List.of(filter)) {
        // A single term is the likeliest lead, so its cost is estimated first.
        boolean isOneTerm = child instanceof Filter.AnyTerm any && any.terms().size() == 1;
        children.add(isOneTerm ? 0 : children.size(), child);
      }
    }
    return children.size() == 1 ? children.getFirst() : new Filter.And(children);
  }

  /** Combines the terms of each field into one node. */
  private static Filter createDisjunction(List<Filter> alternatives) {
    if (alternatives.size() == 1) {
      return alternatives.getFirst();
    }
    List<Filter> children = new ArrayList<>();
    Map<String, Set<BytesRef>> termsByField = new LinkedHashMap<>();
    for (Filter alternative : alternatives) {
      for (Filter child :
          alternative instanceof Filter.Or nested ? nested.children() : List.of(alternative)) {
        if (child instanceof Filter.AnyTerm(String field, List<BytesRef> terms)) {
          termsByField.computeIfAbsent(field, _ -> new LinkedHashSet<>()).addAll(terms);
        } else {
          children.add(child);
        }
      }
    }
    termsByField.forEach(
        (field, terms) -> children.addFirst(new Filter.AnyTerm(field, List.copyOf(terms))));
    return children.size() == 1 ? children.getFirst() : new Filter.Or(children);
  }
}
