package dev.convoy.index.search.hit;

import dev.convoy.index.mapping.Analyzers;
import dev.convoy.index.mapping.Conversion;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.query.PhrasePrefixQuery;
import dev.convoy.model.Json;
import dev.convoy.model.Wildcards;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.uhighlight.DefaultPassageFormatter;
import org.apache.lucene.search.uhighlight.FieldHighlighter;
import org.apache.lucene.search.uhighlight.FieldOffsetStrategy;
import org.apache.lucene.search.uhighlight.LengthGoalBreakIterator;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.search.uhighlight.PassageFormatter;
import org.apache.lucene.search.uhighlight.PassageScorer;
import org.apache.lucene.search.uhighlight.UnifiedHighlighter;
import org.apache.lucene.search.uhighlight.WholeBreakIterator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** Marks the query's matches in the text and keyword fields of a hit, by analyzing its source. */
public final class Highlighter {
  private static final List<String> FIELD_OPTIONS =
      List.of(
          "pre_tags",
          "post_tags",
          "number_of_fragments",
          "fragment_size",
          "require_field_match",
          "encoder",
          "type");
  private static final int MAX_ANALYZED_CHARACTERS = 1_000_000;
  private static final int MAX_TAG_LENGTH = 100;

  /** Offsets and escaped text, if every second character is a match. */
  private static final int HEAP_BYTES_PER_CHARACTER = 64;

  private static final int HEAP_BYTES_PER_VALUE = 48;

  public static final Highlighter NONE =
      new Highlighter(MissingNode.getInstance(), Mapping.EMPTY, MatchNoDocsQuery.INSTANCE);

  private final Query query;
  private final boolean maySpanValues;
  private final List<HighlightedField> fields = new ArrayList<>();

  /**
   * {@code columnName} differs from {@code name} for an alias, and {@code sourcePath} from that for
   * a multi-field.
   *
   * @param arrayHighlighter takes all values at once. It is null unless a phrase can span two.
   */
  private record HighlightedField(
      String name,
      String columnName,
      String sourcePath,
      int ignoreAbove,
      int maxFragmentCount,
      int tagLength,
      UnifiedHighlighter highlighter,
      @Nullable UnifiedHighlighter arrayHighlighter) {}

  /** Throws a 400 if {@code body}, the request's {@code highlight}, is invalid. */
  public Highlighter(JsonNode body, Mapping mapping, Query query) {
    this.query = query;
    this.maySpanValues = !body.isMissingNode() && hasWidePhrase(query);
    if (body.isMissingNode()) {
      return;
    }
    String[] keys =
        Stream.concat(FIELD_OPTIONS.stream(), Stream.of("fields")).toArray(String[]::new);
    Map<String, JsonNode> optionsByPattern = new LinkedHashMap<>();
    for (JsonNode entry : Options.toList(Options.parse("highlight", body, keys).get("fields"))) {
      Options.requireObject("fields", entry).forEachEntry(optionsByPattern::put);
    }
    SearchLimits.checkLimit(
        "the number of fields", optionsByPattern.size(), SearchLimits.MAX_CLAUSE_COUNT);
    Map<String, Options> optionsByField = new LinkedHashMap<>();
    optionsByPattern.forEach(
        (pattern, overrides) -> {
          ObjectNode merged =
              ((ObjectNode) body).objectNode().setAll((ObjectNode) body).without("fields");
          merged.setAll((ObjectNode) Options.requireObject(pattern, overrides));
          Options options =
              Options.parse("highlight", merged, FIELD_OPTIONS.toArray(String[]::new));
          mapping.listVisibleFields().stream()
              .filter(field -> !(field.conversion() instanceof Conversion.Flattened))
              .map(MappedField::name)
              .filter(name -> Wildcards.matches(pattern, name))
              .forEach(name -> optionsByField.put(name, options));
        });
    optionsByField.forEach((name, options) -> addField(mapping, name, options));
  }

  /** Returns the hit's {@code highlight} object as JSON, or no bytes if nothing matched. */
  public byte[] highlightSource(byte[] source, SearchBudget budget) {
    if (fields.isEmpty()) {
      return Hit.NO_JSON;
    }
    budget.abortTrial();
    Map<String, List<String>> valuesByPath = new HashMap<>();
    fields.forEach(field -> valuesByPath.put(field.sourcePath, new ArrayList<>()));
    try (JsonParser parser = Json.MAPPER.createParser(source)) {
      parser.nextToken();
      collectValues(parser, "", valuesByPath, budget);
    }
    Map<String, List<String>> fragmentsByField = new LinkedHashMap<>();
    for (HighlightedField field : fields) {
      List<String> fragments =
          findFragments(field, valuesByPath.getOrDefault(field.sourcePath, List.of()), budget)
              .limit(field.maxFragmentCount == 0 ? Long.MAX_VALUE : field.maxFragmentCount)
              .toList();
      fragments.forEach(fragment -> budget.reserveBytes(4L * fragment.length()));
      if (!fragments.isEmpty()) {
        fragmentsByField.put(field.name, fragments);
      }
    }
    return fragmentsByField.isEmpty()
        ? Hit.NO_JSON
        : Json.MAPPER.writeValueAsBytes(fragmentsByField);
  }

  private void addField(Mapping mapping, String name, Options options) {
    MappedField field = mapping.findField(name);
    if (field == null || (field.type() != FieldType.TEXT && field.type() != FieldType.KEYWORD)) {
      return;
    }
    var _ = options.getChoice("type", "unified");
    int fragmentCount = options.getCount("number_of_fragments", 5);
    // Lucene adds the size to an offset, which must not overflow.
    int fragmentSize = Math.min(options.getCount("fragment_size", 100), MAX_ANALYZED_CHARACTERS);
    boolean isText = field.type() == FieldType.TEXT;
    boolean requiresFieldMatch = options.getBoolean("require_field_match", true);
    String preTag = readTag(options, "pre_tags", "<em>");
    String postTag = readTag(options, "post_tags", "</em>");
    boolean escapesHtml = options.getChoice("encoder", "default", "html").equals("html");
    boolean isFragmented = isText && fragmentCount > 0;
    String column = field.columnName();
    Function<Analyzer, UnifiedHighlighter.Builder> builders =
        analyzer ->
            UnifiedHighlighter.builderWithoutSearcher(analyzer)
                .withFieldMatcher(queried -> !requiresFieldMatch || queried.equals(column))
                .withWeightMatches(false)
                .withMaxNoHighlightPassages(0)
                .withFormatter(
                    new FragmentFormatter(
                        new DefaultPassageFormatter(preTag, postTag, "", escapesHtml),
                        isFragmented ? fragmentSize : 0))
                .withBreakIterator(
                    () ->
                        isFragmented
                            ? LengthGoalBreakIterator.createClosestToLength(
                                BreakIterator.getSentenceInstance(Locale.ROOT), fragmentSize, 0f)
                            : new WholeBreakIterator());
    String parent = column.substring(0, Math.max(0, column.lastIndexOf('.')));
    String sourcePath = mapping.findField(parent) == null ? column : parent;
    fields.add(
        new HighlightedField(
            name,
            column,
            sourcePath,
            field.ignoreAbove(),
            fragmentCount,
            preTag.length() + postTag.length(),
            new SingleValueHighlighter(builders.apply(field.getIndexAnalyzer())),
            isText && maySpanValues
                ? builders.apply(Analyzers.getWithValueGap(field.analyzerName())).build()
                : null));
  }

  private static boolean hasWidePhrase(Query query) {
    var maxWidth = new LongAccumulator(Math::max, 0);
    query.visit(
        new QueryVisitor() {
          @Override
          public void consumeTerms(Query leaf, Term... terms) {
            visitLeaf(leaf);
          }

          @Override
          public void visitLeaf(Query leaf) {
            if (leaf instanceof PhraseQuery phrase) {
              maxWidth.accumulate(
                  (long) phrase.getSlop() + IntStream.of(phrase.getPositions()).max().orElse(0));
            } else if (leaf instanceof PhrasePrefixQuery phrase) {
              maxWidth.accumulate(phrase.getMaxWidth());
            }
          }
        });
    return maxWidth.get() > Analyzers.POSITION_INCREMENT_GAP;
  }

  private static String readTag(Options options, String key, String defaultTag) {
    String tag = options.getStrings(key).stream().findFirst().orElse(defaultTag);
    SearchLimits.checkLimit("the length of [" + key + "]", tag.length(), MAX_TAG_LENGTH);
    return tag;
  }

  private Stream<String> findFragments(
      HighlightedField field, List<String> values, SearchBudget budget) {
    if (field.arrayHighlighter != null && values.size() > 1) {
      return groupValues(values).stream()
          .flatMap(
              group ->
                  findFragments(
                      field, field.arrayHighlighter, joinValues(group), group.size(), budget));
    }
    return values.stream()
        .filter(value -> value.length() <= field.ignoreAbove)
        .flatMap(value -> findFragments(field, field.highlighter, value, 1, budget));
  }

  /** Splits {@code values} into runs that are analyzed whole when joined, or have one value. */
  private static List<List<String>> groupValues(List<String> values) {
    List<List<String>> groups = new ArrayList<>();
    long length = 0;
    for (String value : values) {
      if (groups.isEmpty() || length + value.length() > MAX_ANALYZED_CHARACTERS) {
        groups.add(new ArrayList<>());
        length = 0;
      }
      groups.getLast().add(value);
      length += value.length() + 1;
    }
    return groups;
  }

  /** Lucene separates the values of a field by NUL characters. */
  private static String joinValues(List<String> values) {
    return values.stream().map(value -> value.replace('\0', ' ')).collect(Collectors.joining("\0"));
  }

  private Stream<String> findFragments(
      HighlightedField field,
      UnifiedHighlighter highlighter,
      String value,
      int valueCount,
      SearchBudget budget) {
    budget.checkDeadline();
    String text = value.substring(0, Math.min(value.length(), MAX_ANALYZED_CHARACTERS));
    try (SearchBudget analysisBudget = budget.createChild()) {
      analysisBudget.reserveBytes(
          (long) text.length() * (HEAP_BYTES_PER_CHARACTER + 2 * field.tagLength));
      Object found =
          highlighter.highlightWithoutSearcher(
              field.columnName,
              query,
              text,
              valueCount * Math.clamp(field.maxFragmentCount, 1, SearchLimits.MAX_CLAUSE_COUNT));
      return found instanceof String[] fragments ? Stream.of(fragments) : Stream.empty();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Adds the text of each value whose path is a key of {@code output}. */
  private static void collectValues(
      JsonParser parser, String path, Map<String, List<String>> output, SearchBudget budget) {
    switch (parser.currentToken()) {
      case START_OBJECT -> {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          collectValues(parser, path.isEmpty() ? name : path + "." + name, output, budget);
        }
      }
      case START_ARRAY -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          collectValues(parser, path, output, budget);
        }
      }
      case VALUE_NULL -> {}
      default -> {
        List<String> values = output.get(path);
        if (values != null) {
          budget.reserveBytes(HEAP_BYTES_PER_VALUE);
          values.add(parser.getString());
        }
      }
    }
  }

  /** Ends no passage at a NUL character, which Lucene takes for the separator of two values. */
  private static final class SingleValueHighlighter extends UnifiedHighlighter {
    SingleValueHighlighter(Builder builder) {
      super(builder);
    }

    @Override
    protected FieldHighlighter newFieldHighlighter(
        String field,
        FieldOffsetStrategy offsets,
        BreakIterator splittingIterator,
        PassageScorer scorer,
        int maxPassageCount,
        int maxUnmatchedPassageCount,
        PassageFormatter formatter,
        Comparator<Passage> order) {
      return super.newFieldHighlighter(
          field,
          offsets,
          getBreakIterator(field),
          scorer,
          maxPassageCount,
          maxUnmatchedPassageCount,
          formatter,
          order);
    }
  }
}
