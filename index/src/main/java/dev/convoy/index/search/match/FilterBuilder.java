package dev.convoy.index.search.match;

import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.query.ExistsQuery;
import dev.convoy.index.search.query.ValueQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;

/** Converts a compiled query to a {@link Filter} without redundant nodes. */
final class FilterBuilder {
  /** Bounds the buffers of a {@link PhraseClause}. */
  private static final int MAX_PHRASE_LENGTH = 32;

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
      case PhraseQuery phrase
          when phrase.getSlop() == 0
              && phrase.getTerms().length > 0
              && phrase.getTerms().length <= MAX_PHRASE_LENGTH ->
          new Filter.Phrase(phrase);
      case ExistsQuery exists -> new Filter.Exists(exists.getField());
      case MultiTermQuery terms
          when terms.getRewriteMethod().equals(MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE) ->
          new Filter.ManyTerms(terms);
      default -> new Filter.General(query);
    };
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
