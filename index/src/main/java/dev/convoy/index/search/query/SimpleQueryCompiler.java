package dev.convoy.index.search.query;

import dev.convoy.index.mapping.Analyzers;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The {@code simple_query_string} query, whose syntax accepts any text. */
final class SimpleQueryCompiler extends SimpleQueryParser {
  /** The parser nests one level per parenthesis, and per change of the operator. */
  private static final Pattern NESTING = Pattern.compile("[(|+]");

  private final TermQueries terms;
  private final TextQueries texts;
  private final TextQueries.MatchMode mode;
  private final Map<String, Float> fields;

  private SimpleQueryCompiler(Options options, TermQueries terms, boolean hasNegation) {
    super(Analyzers.getByName(Analyzers.KEYWORD), Map.of());
    List<String> listed = options.getStrings("fields");
    List<String> patterns = listed.isEmpty() ? List.of("*") : listed;
    this.terms = terms;
    texts = new TextQueries(terms);
    mode = TextQueries.MatchMode.parse(options, "default_operator", patterns.contains("*"));
    boolean isNegated = hasNegation && !terms.negation().isActive();
    terms.negation().toggleIf(isNegated);
    try {
      fields = texts.expandFields(patterns, options.getBoolean("lenient", false));
    } finally {
      terms.negation().toggleIf(isNegated);
    }
    setDefaultOperator(mode.operator());
  }

  static Query compile(JsonNode body, TermQueries terms) {
    Options options =
        Options.parse(
            "simple_query_string",
            Options.removeDefaults(
                body,
                Map.of(
                    "flags", "-1",
                    "analyze_wildcard", "false",
                    "auto_generate_synonyms_phrase_query", "true",
                    "fuzzy_prefix_length", "0",
                    "fuzzy_max_expansions", "50",
                    "fuzzy_transpositions", "true")),
            "query",
            "fields",
            "default_operator",
            "analyzer",
            "lenient",
            "minimum_should_match",
            "boost");
    String text = TextQueries.getQueryText(options);
    SearchLimits.checkLimit(
        "the number of operators in [simple_query_string]",
        NESTING.matcher(text).results().count(),
        SearchLimits.MAX_PARENTHESIS_COUNT);
    Query query = new SimpleQueryCompiler(options, terms, text.contains("-")).parse(text);
    return QueryCompiler.applyBoost(MinimumShouldMatch.apply(query, options), options);
  }

  @Override
  protected @Nullable Query newDefaultQuery(String text) {
    return combineFields(name -> texts.createMatch(name, text, mode));
  }

  @Override
  protected @Nullable Query newPhraseQuery(String text, int slop) {
    return combineFields(name -> texts.createMatch(name, text, mode.toPhrase(slop)));
  }

  @Override
  protected @Nullable Query newFuzzyQuery(String text, int editCount) {
    return combineFields(
        name ->
            terms.createFuzzy(
                name, texts.normalizeTerm(name, text, mode), Fuzziness.ofEdits(editCount)));
  }

  @Override
  protected @Nullable Query newPrefixQuery(String text) {
    return combineFields(
        name ->
            terms.createWildcard(
                name,
                TermQueries.escapeWildcards(texts.normalizeTerm(name, text, mode)) + "*",
                false));
  }

  private @Nullable Query combineFields(Function<String, @Nullable Query> factory) {
    return TextQueries.combineFields(
        fields, 1, name -> mode.applyLeniency(() -> factory.apply(name)));
  }
}
