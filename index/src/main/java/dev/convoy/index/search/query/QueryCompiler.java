package dev.convoy.index.search.query;

import dev.convoy.index.search.common.CompilationAccount;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.common.ValueParser;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Compiles one query of the DSL against a mapping. Invalid input throws a 400. */
public final class QueryCompiler {
  private static final Map<String, Occur> OCCURRENCES =
      new TreeMap<>(
          Map.of(
              "must",
              Occur.MUST,
              "filter",
              Occur.FILTER,
              "should",
              Occur.SHOULD,
              "must_not",
              Occur.MUST_NOT));

  /** The options of these queries are below the name of their field. */
  private static final Set<String> FIELD_CLAUSE_TYPES =
      Set.of(
          "term",
          "range",
          "prefix",
          "wildcard",
          "fuzzy",
          "regexp",
          "match",
          "match_phrase",
          "match_phrase_prefix");

  private final FieldLookup lookup;
  private final Map<String, Query> namedQueries = new HashMap<>();
  private final boolean compilesSuperset;
  private final TermQueries termQueries;
  private final TextQueries textQueries;
  private final Negation negation = new Negation();
  private int clauseCount;

  private QueryCompiler(
      FieldLookup lookup, long nowMillis, QuerySize size, boolean compilesSuperset) {
    this.lookup = lookup;
    this.compilesSuperset = compilesSuperset;
    this.termQueries = new TermQueries(lookup, new ValueParser(nowMillis), size, negation);
    this.textQueries = new TextQueries(termQueries);
  }

  /** Compiles {@code query}. A missing node matches every document. */
  public static Query compile(JsonNode query, FieldLookup lookup, long nowMillis, QuerySize size) {
    return new QueryCompiler(lookup, nowMillis, size, false).compileRoot(query);
  }

  /** Like {@link #compile}, and adds the named clauses to {@link FieldLookup#getNamedQueries}. */
  public static Query compileWithNames(
      JsonNode query, FieldLookup lookup, long nowMillis, QuerySize size) {
    var compiler = new QueryCompiler(lookup, nowMillis, size, false);
    Query compiled = compiler.compileRoot(query);
    lookup.getNamedQueries().putAll(compiler.namedQueries);
    return compiled;
  }

  /**
   * Returns a query that matches whatever {@code query} could match if its rejected clauses were
   * valid.
   */
  public static Query compileSuperset(
      JsonNode query, FieldLookup lookup, long nowMillis, QuerySize size) {
    return new QueryCompiler(lookup, nowMillis, size, true).compileRoot(query);
  }

  static ConvoyException createClauseLimitError() {
    return new ConvoyException(
        ErrorCode.TOO_MANY_CLAUSES,
        "the query has more than [" + SearchLimits.MAX_CLAUSE_COUNT + "] clauses");
  }

  static Query applyBoost(Query query, Options options) {
    return applyBoost(query, (float) options.getDouble("boost", 1));
  }

  static Query applyBoost(Query query, float boost) {
    return boost == 1 ? query : new BoostQuery(query, boost);
  }

  private Query compileRoot(JsonNode query) {
    return query.isMissingNode() ? MatchAllDocsQuery.INSTANCE : compileClause(query, 1);
  }

  private Query compileClause(JsonNode clause, int depth) {
    ConvoyException rejection;
    try {
      return dispatchClause(clause, depth);
    } catch (ConvoyException invalid) {
      rejection = invalid;
    } catch (IndexSearcher.TooManyClauses tooMany) {
      rejection = createClauseLimitError();
    } catch (TooComplexToDeterminizeException tooComplex) {
      rejection = new ConvoyException(ErrorCode.QUERY_SHARD, "a pattern has too many wildcards");
    } catch (IllegalArgumentException invalid) {
      rejection =
          new ConvoyException(
              ErrorCode.QUERY_SHARD, "failed to create query: " + invalid.getMessage());
    }
    if (!compilesSuperset) {
      throw rejection;
    }
    return negation.isActive() ? MatchNoDocsQuery.INSTANCE : MatchAllDocsQuery.INSTANCE;
  }

  private Query dispatchClause(JsonNode clause, int depth) {
    termQueries.size().checkLimit();
    CompilationAccount.chargeStep(0);
    SearchLimits.checkLimit("query nesting depth", depth, SearchLimits.MAX_NESTING_DEPTH);
    if (clauseCount++ > SearchLimits.MAX_CLAUSE_COUNT) {
      throw createClauseLimitError();
    }
    Map.Entry<String, JsonNode> entry = Options.getSingleEntry("query", clause);
    String type = entry.getKey();
    JsonNode body = entry.getValue();
    if (!findOptions(type, body).has("_name")) {
      return compileBody(type, body, depth);
    }
    JsonNode unnamed = body.deepCopy();
    String name =
        Options.toText("_name", ((ObjectNode) findOptions(type, unnamed)).remove("_name"));
    SearchLimits.checkLimit("[_name] length", name.length(), SearchLimits.MAX_PATTERN_LENGTH);
    Query query = compileBody(type, unnamed, depth);
    namedQueries.put(name, query);
    return query;
  }

  private static JsonNode findOptions(String type, JsonNode body) {
    return body.size() == 1 && FIELD_CLAUSE_TYPES.contains(type) ? body.iterator().next() : body;
  }

  private Query compileBody(String type, JsonNode body, int depth) {
    return switch (type) {
      case "match_all" ->
          applyBoost(MatchAllDocsQuery.INSTANCE, Options.parse(type, body, "boost"));
      case "match_none" ->
          applyBoost(MatchNoDocsQuery.INSTANCE, Options.parse(type, body, "boost"));
      case "bool" -> compileBool(body, depth);
      case "constant_score" -> {
        Options options = Options.parse(type, body, "filter", "boost");
        Query filter = compileClause(options.require("filter"), depth + 1);
        yield applyBoost(new ConstantScoreQuery(filter), options);
      }
      case "term" -> termQueries.compileTerm(body);
      case "terms" -> termQueries.compileTerms(body);
      case "ids" -> termQueries.compileIds(body);
      case "slice" -> TermQueries.compileSlice(body);
      case "range" -> termQueries.compileRange(body);
      case "exists" -> termQueries.compileExists(body);
      case "prefix", "wildcard" -> termQueries.compilePattern(type, body);
      case "fuzzy" -> termQueries.compileFuzzy(body);
      case "regexp" -> termQueries.compileRegexp(body);
      case "match_phrase_prefix" -> textQueries.compilePhrasePrefix(body);
      case "simple_query_string" -> SimpleQueryCompiler.compile(body, termQueries);
      case "geo_polygon" -> GeoQueries.compilePolygon(body, lookup);
      case "match" -> textQueries.compileMatch(body);
      case "match_phrase" -> textQueries.compileMatchPhrase(body);
      case "multi_match" -> textQueries.compileMultiMatch(body);
      case "query_string" -> QueryStringCompiler.compile(body, termQueries);
      case "geo_bounding_box" ->
          GeoQueries.compileBoundingBox(
              Options.removeDefaults(body, Map.of("type", "\"MEMORY\"")), lookup);
      case "geo_distance" -> GeoQueries.compileDistance(body, lookup);
      default -> throw Options.createError("unknown or unsupported query [" + type + "]");
    };
  }

  private Query compileBool(JsonNode body, int depth) {
    Options options =
        Options.parse(
            "bool",
            body,
            "filter",
            "must",
            "should",
            "must_not",
            "minimum_should_match",
            "adjust_pure_negative",
            "boost");
    var builder = new BooleanQuery.Builder();
    boolean isEmpty = true;
    boolean isPureNegative = true;
    for (Map.Entry<String, Occur> occurrence : OCCURRENCES.entrySet()) {
      for (JsonNode clause : Options.toList(options.get(occurrence.getKey()))) {
        negation.toggleIf(occurrence.getValue() == Occur.MUST_NOT);
        Query compiled = compileClause(clause, depth + 1);
        negation.toggleIf(occurrence.getValue() == Occur.MUST_NOT);
        builder.add(compiled, occurrence.getValue());
        isEmpty = false;
        isPureNegative &= occurrence.getValue() == Occur.MUST_NOT;
      }
    }
    if (isEmpty) {
      return applyBoost(MatchAllDocsQuery.INSTANCE, options);
    }
    if (isPureNegative && options.getBoolean("adjust_pure_negative", true)) {
      // As in OpenSearch, this drops minimum_should_match.
      return applyBoost(builder.add(MatchAllDocsQuery.INSTANCE, Occur.FILTER).build(), options);
    }
    return applyBoost(
        LongRangeQuery.addSetFilter(MinimumShouldMatch.apply(builder.build(), options)), options);
  }
}
