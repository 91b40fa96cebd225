package dev.convoy.index.search.query;

import dev.convoy.index.mapping.Analyzers;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.query.TermQueries.Bound;
import dev.convoy.index.search.query.TextQueries.MatchMode;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.queryparser.classic.QueryParser;
import org.apache.lucene.queryparser.classic.Token;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.automaton.RegExp;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The {@code query_string} query: Lucene's classic syntax, with leaves built from the mapping. */
final class QueryStringCompiler extends QueryParser {
  private static final Map<String, String> CLIENT_DEFAULTS =
      Map.of(
          "type",
          "\"best_fields\"",
          "max_determinized_states",
          "10000",
          "enable_position_increments",
          "true",
          "fuzziness",
          "\"AUTO\"",
          "fuzzy_prefix_length",
          "0",
          "fuzzy_max_expansions",
          "50",
          "fuzzy_transpositions",
          "true",
          "phrase_slop",
          "0",
          "escape",
          "false",
          "auto_generate_synonyms_phrase_query",
          "true");

  /** The field that the parser reports for a term without one. No mapped field is blank. */
  private static final String DEFAULT_FIELD = "";

  /** Stands for a tilde without a number. */
  private static final int AUTO_DISTANCE = 3;

  private static final String EXISTS_FIELD = "_exists_";
  private static final Pattern ERROR_POSITION = Pattern.compile(" at line \\d+, column \\d+");

  private final TermQueries terms;
  private final TextQueries texts;
  private final Map<String, Float> defaultFields;
  private final boolean searchesAllFields;
  private final boolean listsFields;
  private final MatchMode mode;
  private final boolean requestsLeniency;
  private final float tieBreaker;
  private final boolean analyzesPrefixes;
  private final List<String> defaultPatterns;

  /**
   * The disabled object inside which a query misses values. The parser reports a {@code NOT} only
   * after it has built the operand. See {@link Negation}.
   */
  private final IdentityHashMap<Query, String> disabledObjectsByQuery = new IdentityHashMap<>();

  private int leafCount;

  private QueryStringCompiler(Options options, TermQueries terms) {
    super(DEFAULT_FIELD, Analyzers.getByName(Analyzers.KEYWORD));
    List<String> listed = options.getStrings("fields");
    List<String> patterns =
        listed.isEmpty() ? List.of(options.getString("default_field", "*")) : listed;
    this.terms = terms;
    this.texts = new TextQueries(terms);
    this.requestsLeniency = options.getBoolean("lenient", false);
    this.defaultFields = texts.expandFields(patterns, requestsLeniency);
    this.defaultPatterns = patterns;
    this.listsFields = !listed.isEmpty();
    this.searchesAllFields = patterns.contains("*");
    this.mode = MatchMode.parse(options, "default_operator", searchesAllFields);
    this.tieBreaker = (float) options.getDouble("tie_breaker", 0);
    this.analyzesPrefixes = options.getBoolean("analyze_wildcard", false);
    setDefaultOperator(mode.operator() == Occur.MUST ? Operator.AND : Operator.OR);
    setSplitOnWhitespace(false);
  }

  static Query compile(JsonNode body, TermQueries terms) {

    Options options =
        Options.parse(
            "query_string",
            Options.removeDefaults(body, CLIENT_DEFAULTS),
            "query",
            "default_field",
            "fields",
            "default_operator",
            "analyzer",
            "analyze_wildcard",
            "lenient",
            "minimum_should_match",
            "tie_breaker",
            "time_zone",
            "boost");
    if (options.has("default_field") && !options.getStrings("fields").isEmpty()) {
      throw Options.createError(
          "[query_string] does not support [fields] together with [default_field]");
    }
    String text = TextQueries.getQueryText(options);
    // The parser recurses once per open parenthesis.
    SearchLimits.checkLimit(
        "the number of parentheses in [query_string]",
        text.chars().filter(character -> character == '(').count(),
        SearchLimits.MAX_PARENTHESIS_COUNT);
    try {
      var parser = new QueryStringCompiler(options, terms.withDateOptions(options));
      Query query = text.isBlank() ? MatchNoDocsQuery.INSTANCE : parser.parse(text);
      return QueryCompiler.applyBoost(
          LongRangeQuery.addSetFilter(MinimumShouldMatch.apply(query, options)), options);
    } catch (ParseException malformed) {
      throw malformed.getCause() instanceof IndexSearcher.TooManyClauses
          ? QueryCompiler.createClauseLimitError()
          : createSyntaxError(text, malformed);
    }
  }

  @Override
  protected @Nullable Query getFieldQuery(String field, String text, boolean quoted) {
    if (field.equals(EXISTS_FIELD)) {
      return createExists(text);
    }
    if (quoted) {
      return getFieldQuery(field, text, 0);
    }
    // As in OpenSearch, a comparison needs one field, which a list of [fields] is not.
    boolean hasField = !field.equals(DEFAULT_FIELD) || !listsFields;
    return hasField && text.length() > 1 && (text.startsWith(">") || text.startsWith("<"))
        ? getComparisonQuery(field, text)
        : combineFields(field, name -> texts.createMatch(name, text, mode));
  }

  @Override
  protected @Nullable Query getFieldQuery(String field, String text, int slop) {
    return field.equals(EXISTS_FIELD)
        ? createExists(text)
        : combineFields(field, name -> texts.createMatch(name, text, mode.toPhrase(slop)));
  }

  @Override
  protected @Nullable Query getRangeQuery(
      String field,
      @Nullable String lower,
      @Nullable String upper,
      boolean includesLower,
      boolean includesUpper) {
    // The parser opens a bound only for an unquoted asterisk.
    return createRange(
        field,
        "*".equals(lower) ? null : lower,
        "*".equals(upper) ? null : upper,
        includesLower,
        includesUpper);
  }

  private @Nullable Query createRange(
      String field,
      @Nullable String lower,
      @Nullable String upper,
      boolean includesLower,
      boolean includesUpper) {
    return combineLenientFields(
        field,
        name ->
            terms.createRange(
                name,
                new Bound(lower == null ? null : normalizeBound(name, lower), includesLower),
                new Bound(upper == null ? null : normalizeBound(name, upper), includesUpper)));
  }

  @Override
  protected @Nullable Query getPrefixQuery(String field, String prefix) {
    String pattern = TermQueries.escapeWildcards(prefix) + "*";
    TermQueries.checkPatternLength(pattern);
    return analyzesPrefixes
        ? combineLenientFields(field, name -> createAnalyzedPrefix(name, prefix))
        : getWildcardQuery(field, pattern);
  }

  @Override
  protected @Nullable Query getWildcardQuery(String field, String pattern) {
    if (!pattern.equals("*")) {
      TermQueries.checkPatternLength(pattern);
      return combineLenientFields(
          field, name -> terms.createWildcard(name, normalizeTerm(name, pattern), false));
    }
    boolean coversAllFields =
        field.equals("*") || (field.equals(DEFAULT_FIELD) && searchesAllFields);
    return coversAllFields ? MatchAllDocsQuery.INSTANCE : combineFields(field, terms::createExists);
  }

  @Override
  protected float getFuzzyDistance(Token token, String text) {
    return token.image.length() == 1
        ? AUTO_DISTANCE
        : Math.min(2, super.getFuzzyDistance(token, text));
  }

  @Override
  protected @Nullable Query getFuzzyQuery(String field, String text, float distance) {
    if (distance != (int) distance) {
      throw Options.createError("the distance of the fuzzy term [" + text + "] must be 0, 1 or 2");
    }
    Fuzziness fuzziness =
        distance == AUTO_DISTANCE ? Fuzziness.AUTO : Fuzziness.ofEdits((int) distance);
    return combineLenientFields(
        field, name -> terms.createFuzzy(name, normalizeTerm(name, text), fuzziness));
  }

  @Override
  protected @Nullable Query getRegexpQuery(String field, String text) {
    // Leniency must not hide a malformed expression.
    var _ = RegularExpressions.compilePattern("regexp", text, RegExp.ALL, 0);
    return combineLenientFields(
        field, name -> terms.createRegexp(name, normalizeTerm(name, text), RegExp.ALL, 0));
  }

  @Override
  protected @Nullable Query getBooleanQuery(List<BooleanClause> clauses) {
    if (clauses.isEmpty()) {
      return null;
    }
    var builder = new BooleanQuery.Builder().add(clauses);
    if (clauses.stream().allMatch(BooleanClause::isProhibited)) {
      builder.add(MatchAllDocsQuery.INSTANCE, Occur.FILTER);
    }
    Query query = builder.build();
    for (BooleanClause clause : clauses) {
      Query operand = clause.query();
      while (operand instanceof BoostQuery boosted
          && !disabledObjectsByQuery.containsKey(operand)) {
        operand = boosted.getQuery();
      }
      String objectName = disabledObjectsByQuery.get(operand);
      if (objectName != null && clause.isProhibited()) {
        throw new NotIndexedException(objectName);
      } else if (objectName != null) {
        disabledObjectsByQuery.put(query, objectName);
      }
    }
    return query;
  }

  private Query createExists(String pattern) {
    Query query = terms.createExists(pattern);
    recordDisabledObject(query, pattern);
    return query;
  }

  private void recordDisabledObject(Query query, String pattern) {
    String objectName = terms.negation().checkPattern(terms.lookup().getMapping(), pattern);
    if (objectName != null) {
      disabledObjectsByQuery.put(query, objectName);
      // The parser moves the clauses of several adjacent terms into the enclosing query.
      if (query instanceof BooleanQuery bool) {
        bool.forEach(clause -> disabledObjectsByQuery.put(clause.query(), objectName));
      }
    }
  }

  private static ConvoyException createSyntaxError(String text, ParseException error) {
    Matcher position = ERROR_POSITION.matcher(String.valueOf(error.getCause()));
    return new ConvoyException(
        ErrorCode.QUERY_SHARD,
        ("failed to parse query [%.256s]%s: close each quote, parenthesis and bracket, give each operator its terms,"
                + " and escape reserved characters such as : and / with a backslash")
            .formatted(text, position.find() ? position.group() : ""));
  }

  /** The last token of {@code prefix} is a prefix, and the others are whole terms. */
  private @Nullable Query createAnalyzedPrefix(String name, String prefix) {
    MappedField mapped = terms.lookup().getMapping().findField(name);
    List<String> tokens =
        mapped != null && mapped.type() == FieldType.TEXT
            ? TextQueries.analyzeText(mode.selectAnalyzer(mapped), name, prefix)
            : List.of(prefix);
    if (tokens.isEmpty()) {
      return null;
    }
    List<Query> clauses = new ArrayList<>();
    for (int i = 0; i < tokens.size() - 1; i++) {
      clauses.add(terms.createTerm(name, tokens.get(i), mode.lenient()));
    }

    clauses.add(
        terms.createWildcard(name, TermQueries.escapeWildcards(tokens.getLast()) + "*", false));
    return TextQueries.combineClauses(clauses, mode.operator());
  }

  /** Compiles a term such as {@code >=10}. */
  private @Nullable Query getComparisonQuery(String field, String text) {
    boolean inclusive = text.length() > 2 && text.charAt(1) == '=';
    String value = text.substring(inclusive ? 2 : 1);
    return text.startsWith(">")
        ? createRange(field, value, null, inclusive, true)
        : createRange(field, null, value, true, inclusive);
  }

  /**
   * Combines ranges or patterns. One that a field cannot evaluate has unknown matches, so the
   * default leniency does not apply to a field that the query names.
   */
  private @Nullable Query combineLenientFields(
      String field, Function<String, @Nullable Query> factory) {
    boolean isLenient = requestsLeniency || field.equals(DEFAULT_FIELD) || field.contains("*");
    return combineFields(
        field, isLenient ? name -> mode.applyLeniency(() -> factory.apply(name)) : factory);
  }

  private @Nullable Query combineFields(String field, Function<String, @Nullable Query> factory) {
    if (field.equals(EXISTS_FIELD)) {
      throw Options.createError("[_exists_] takes a field name, and no pattern or range");
    }
    Map<String, Float> boosts =
        field.equals(DEFAULT_FIELD)
            ? defaultFields
            : texts.expandFields(List.of(field), requestsLeniency);
    leafCount += boosts.size();
    if (leafCount > SearchLimits.MAX_CLAUSE_COUNT) {
      throw QueryCompiler.createClauseLimitError();
    }
    Query query = TextQueries.combineFields(boosts, tieBreaker, factory);
    for (String boostedPattern : field.equals(DEFAULT_FIELD) ? defaultPatterns : List.of(field)) {
      String pattern = boostedPattern.split("\\^", 2)[0];
      if (query != null && !TextQueries.standsForSearchableFields(pattern, requestsLeniency)) {
        recordDisabledObject(query, pattern);
      }
    }
    return query;
  }

  /** Unlike a pattern, a bound on a keyword takes the analyzer that the query names. */
  private String normalizeBound(String name, String text) {
    MappedField mapped = terms.lookup().getMapping().findField(name);
    return mode.analyzer() != null && mapped != null && mapped.type() == FieldType.KEYWORD
        ? mode.selectAnalyzer(mapped).normalize(name, text).utf8ToString()
        : normalizeTerm(name, text);
  }

  private String normalizeTerm(String name, String text) {
    return texts.normalizeTerm(name, text, mode);
  }
}
