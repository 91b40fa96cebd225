package dev.convoy.index.search.query;

import dev.convoy.index.mapping.Analyzers;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.mapping.ZoneNameMismatchException;
import dev.convoy.index.search.common.CompilationAccount;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Wildcards;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.QueryBuilder;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Queries whose text is analyzed. On a field of another type than text they are term queries. The
 * option for synonyms, which Java clients always send, has nothing to act on.
 */
record TextQueries(TermQueries terms) {
  /**
   * How text is matched against a field.
   *
   * @param analyzer overrides the search analyzer of the field
   * @param lenient whether text that is invalid for the field matches nothing instead of failing
   */
  record MatchMode(
      boolean isPhrase, int slop, Occur operator, @Nullable Analyzer analyzer, boolean lenient) {
    static MatchMode parse(Options options, String operatorKey, boolean lenientByDefault) {
      String analyzerName = options.findString("analyzer");
      return new MatchMode(
          false,
          0,
          options.getChoice(operatorKey, "or", "and").equals("or") ? Occur.SHOULD : Occur.MUST,
          analyzerName == null ? null : Analyzers.getByName(analyzerName),
          options.getBoolean("lenient", lenientByDefault));
    }

    MatchMode toPhrase(int phraseSlop) {
      return new MatchMode(true, phraseSlop, operator, analyzer, lenient);
    }

    Analyzer selectAnalyzer(MappedField field) {
      return analyzer == null ? field.getSearchAnalyzer() : analyzer;
    }

    @Nullable Query applyLeniency(Supplier<@Nullable Query> factory) {
      try {
        return factory.get();
      } catch (ConvoyException invalidValue) {
        if (lenient
            && !(invalidValue instanceof NotIndexedException)
            && !(invalidValue instanceof ZoneNameMismatchException)
            && !invalidValue.hasCode(ErrorCode.TOO_MANY_CLAUSES)) {
          CompilationAccount.chargeStep(0);
          return MatchNoDocsQuery.INSTANCE;
        }
        throw invalidValue;
      }
    }
  }

  Query compileMatch(JsonNode body) {
    var clause =
        FieldClause.parse(
            "match",
            body,
            "query",
            "fuzziness",
            "operator",
            "minimum_should_match",
            "analyzer",
            "lenient",
            "zero_terms_query",
            "boost",
            "prefix_length",
            "max_expansions",
            "fuzzy_transpositions",
            "auto_generate_synonyms_phrase_query");
    var mode = MatchMode.parse(clause.options(), "operator", false);
    return compileFields(Map.of(clause.field(), 1f), clause.options(), mode, 0);
  }

  Query compileMatchPhrase(JsonNode body) {
    var clause =
        FieldClause.parse(
            "match_phrase", body, "query", "slop", "analyzer", "zero_terms_query", "boost");
    Options options = clause.options();
    var mode = MatchMode.parse(options, "operator", false).toPhrase(options.getCount("slop", 0));
    return compileFields(Map.of(clause.field(), 1f), options, mode, 0);
  }

  Query compilePhrasePrefix(JsonNode body) {
    var clause =
        FieldClause.parse(
            "match_phrase_prefix",
            body,
            "query",
            "slop",
            "max_expansions",
            "analyzer",
            "zero_terms_query",
            "boost");
    Options options = clause.options();
    var mode = MatchMode.parse(options, "operator", false);
    return compileFields(
        Map.of(clause.field(), 1f), options, 0, name -> createPhrasePrefix(name, options, mode));
  }

  Query compileMultiMatch(JsonNode body) {
    Options options =
        Options.parse(
            "multi_match",
            body,
            "query",
            "fields",
            "type",
            "operator",
            "minimum_should_match",
            "analyzer",
            "lenient",
            "slop",
            "tie_breaker",
            "fuzziness",
            "zero_terms_query",
            "boost",
            "prefix_length",
            "max_expansions",
            "fuzzy_transpositions",
            "auto_generate_synonyms_phrase_query");
    String type =
        options.getChoice("type", "best_fields", "most_fields", "phrase", "phrase_prefix");
    if (options.has("fuzziness") && type.startsWith("phrase")) {
      throw Options.createError("[fuzziness] does not apply to a phrase");
    }
    List<String> listed = options.getStrings("fields");
    List<String> patterns = listed.isEmpty() ? List.of("*") : listed;
    var mode = MatchMode.parse(options, "operator", patterns.contains("*"));
    Map<String, Float> boosts = expandFields(patterns, options.getBoolean("lenient", false));
    float tieBreaker = (float) options.getDouble("tie_breaker", type.equals("most_fields") ? 1 : 0);
    return type.equals("phrase_prefix")
        ? compileFields(
            boosts,
            options,
            tieBreaker,
            name -> mode.applyLeniency(() -> createPhrasePrefix(name, options, mode)))
        : compileFields(
            boosts,
            options,
            type.equals("phrase") ? mode.toPhrase(options.getCount("slop", 0)) : mode,
            tieBreaker);
  }

  /** Returns the boost of each field that a pattern such as {@code sensor.*^2} names. */
  Map<String, Float> expandFields(List<String> patterns, boolean requestsLeniency) {
    SearchLimits.checkLimit("the number of fields", patterns.size(), SearchLimits.MAX_CLAUSE_COUNT);
    Map<String, Float> boosts = new TreeMap<>();
    for (String boostedPattern : patterns) {
      String[] parts = boostedPattern.split("\\^", 2);
      float boost = parts.length == 1 ? 1 : Options.parseDecimal("boost", parts[1]).floatValue();
      String pattern = parts[0];
      for (String name : pattern.contains("*") ? listCandidates(pattern) : List.of(pattern)) {
        if (Wildcards.matches(pattern, name) && isSelectable(name, pattern, requestsLeniency)) {
          boosts.merge(name, boost, (first, second) -> first * second);
        }
      }
      if (pattern.contains("*") && !standsForSearchableFields(pattern, requestsLeniency)) {
        // A query on one of these names is refused.
        TermQueries.listDisabledObjects(terms.lookup().getMapping(), pattern)
            .forEach(name -> boosts.put(name, boost));
        terms.negation().checkPattern(terms.lookup().getMapping(), pattern);
      }
    }
    return boosts;
  }

  /** Omits an alias whose field {@code pattern} selects too. */
  private List<String> listCandidates(String pattern) {
    TermQueries.checkFlattenedPattern(terms.lookup().getMapping(), pattern);
    return terms.lookup().getMapping().listVisibleFields().stream()
        .filter(field -> !field.isAlias() || !Wildcards.matches(pattern, field.columnName()))
        .map(MappedField::name)
        .toList();
  }

  /**
   * Omits an unmapped field. A wildcard also omits points, and {@code *} or a lenient pattern
   * stands for the searchable fields. Any other field that is not indexed stays, so that the query
   * is refused.
   */
  private boolean isSelectable(String name, String pattern, boolean requestsLeniency) {
    Mapping mapping = terms.lookup().getMapping();
    MappedField field = mapping.findField(name);
    if (field == null) {
      return Mapping.isMetadataField(name)
          || mapping.findObject(name) != null
          || TermQueries.isInDisabledObject(mapping, name);
    }
    return !pattern.contains("*")
        || (field.type() != FieldType.GEO_POINT
            && ((Fields.isSearchable(field) && !TermQueries.isInDisabledObject(mapping, name))
                || !standsForSearchableFields(pattern, requestsLeniency)));
  }

  static boolean standsForSearchableFields(String pattern, boolean requestsLeniency) {
    return requestsLeniency || pattern.equals("*");
  }

  /** Scores by the best field. Returns null if {@code factory} does so for every field. */
  static @Nullable Query combineFields(
      Map<String, Float> boosts, float tieBreaker, Function<String, @Nullable Query> factory) {
    List<Query> queries = new ArrayList<>();
    for (Map.Entry<String, Float> boost : boosts.entrySet()) {
      Query query = factory.apply(boost.getKey());
      if (query != null) {
        queries.add(QueryCompiler.applyBoost(query, boost.getValue()));
      }
    }
    if (queries.isEmpty()) {
      return boosts.isEmpty() ? MatchNoDocsQuery.INSTANCE : null;
    }
    return queries.size() == 1 ? queries.getFirst() : new DisjunctionMaxQuery(queries, tieBreaker);
  }

  /** Returns null if {@code text} has no tokens. */
  @Nullable Query createMatch(String name, String text, MatchMode mode) {
    Query query = buildMatch(name, text, mode);
    return query == null ? null : terms.size().addQuery(query);
  }

  private @Nullable Query buildMatch(String name, String text, MatchMode mode) {
    Mapping mapping = terms.lookup().getMapping();
    MappedField field = mapping.findField(name);
    if (field == null
        || field.type() != FieldType.TEXT
        || !field.indexed()
        || TermQueries.isInDisabledObject(mapping, name)) {
      return mode.applyLeniency(() -> createExactMatch(name, text, mode));
    }
    var builder = new QueryBuilder(mode.selectAnalyzer(field));
    return mode.isPhrase
        ? builder.createPhraseQuery(field.columnName(), text, mode.slop)
        : builder.createBooleanQuery(field.columnName(), text, mode.operator);
  }

  /** Returns the {@code query} option. Its length bounds the tokens that analysis buffers. */
  static String getQueryText(Options options) {
    String text = options.getString("query");
    SearchLimits.checkLimit("[query] length", text.length(), SearchLimits.MAX_QUERY_TEXT_LENGTH);
    return text;
  }

  /** Returns the tokens of {@code text}, in order. */
  static List<String> analyzeText(Analyzer analyzer, String field, String text) {
    List<String> tokens = new ArrayList<>();
    try (TokenStream stream = analyzer.tokenStream(field, text)) {
      CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        tokens.add(term.toString());
      }
      stream.end();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return tokens;
  }

  /** Returns null if there is no clause. */
  static @Nullable Query combineClauses(List<Query> clauses, Occur operator) {
    if (clauses.size() < 2) {
      return clauses.isEmpty() ? null : clauses.getFirst();
    }
    var builder = new BooleanQuery.Builder();
    clauses.forEach(clause -> builder.add(clause, operator));
    return builder.build();
  }

  /** A field without an analyzer of its own still applies the one that the query names. */
  private @Nullable Query createExactMatch(String name, String text, MatchMode mode) {
    MappedField field = terms.lookup().getMapping().findField(name);
    if (mode.analyzer == null || field == null) {
      return terms.createTerm(name, text, mode.lenient);
    }
    List<String> tokens = analyzeText(mode.analyzer, name, text);
    if (mode.isPhrase && tokens.size() > 1) {
      throw Fields.createTypeError(field, "a phrase of several terms");
    }
    return combineClauses(
        tokens.stream().map(token -> terms.createTerm(name, token, mode.lenient)).toList(),
        mode.operator);
  }

  private Query compileFields(
      Map<String, Float> boosts, Options options, MatchMode mode, float tieBreaker) {
    String text = getQueryText(options);
    Fuzziness fuzziness =
        options.has("fuzziness") ? Fuzziness.parse(options, "fuzzy_transpositions") : null;
    return compileFields(
        boosts,
        options,
        tieBreaker,
        name ->
            fuzziness == null
                ? createMatch(name, text, mode)
                : mode.applyLeniency(() -> createFuzzyMatch(name, text, mode, fuzziness)));
  }

  private @Nullable Query createFuzzyMatch(
      String name, String text, MatchMode mode, Fuzziness fuzziness) {
    MappedField field = terms.lookup().getMapping().findField(name);
    List<String> tokens =
        field != null && (field.type() == FieldType.TEXT || mode.analyzer != null)
            ? analyzeText(mode.selectAnalyzer(field), name, text)
            : List.of(text);
    return combineClauses(
        tokens.stream().map(token -> terms.createFuzzy(name, token, fuzziness)).toList(),
        mode.operator);
  }

  private @Nullable Query createPhrasePrefix(String name, Options options, MatchMode mode) {
    MappedField field = TermQueries.findSearchableField(terms.lookup().getMapping(), name);
    if (field == null) {
      return MatchNoDocsQuery.INSTANCE;
    }
    if (field.type() != FieldType.TEXT) {
      throw Fields.createTypeError(field, "a phrase prefix");
    }
    Query query =
        PhrasePrefixQuery.create(
            mode.selectAnalyzer(field),
            field.columnName(),
            getQueryText(options),
            options.getCount("slop", 0),
            Math.max(1, options.getCount("max_expansions", 50)));
    return query == null ? null : terms.size().addQuery(query);
  }

  /** Applies the character filters of a text field's analyzer, as for a pattern. */
  String normalizeTerm(String name, String text, MatchMode mode) {
    MappedField mapped = terms.lookup().getMapping().findField(name);
    return mapped == null || mapped.type() != FieldType.TEXT
        ? text
        : mode.selectAnalyzer(mapped).normalize(name, text).utf8ToString();
  }

  private Query compileFields(
      Map<String, Float> boosts,
      Options options,
      float tieBreaker,
      Function<String, @Nullable Query> factory) {
    boolean emptyMatchesAll = options.getChoice("zero_terms_query", "none", "all").equals("all");
    Query query =
        combineFields(
            boosts,
            tieBreaker,
            name -> {
              Query match = factory.apply(name);
              if (match == null) {
                return emptyMatchesAll ? MatchAllDocsQuery.INSTANCE : null;
              }
              return MinimumShouldMatch.apply(match, options);
            });
    return QueryCompiler.applyBoost(query == null ? MatchNoDocsQuery.INSTANCE : query, options);
  }
}
