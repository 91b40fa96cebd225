package dev.convoy.index.search.query;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.segment.DocumentLocator;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.IpAddress;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.mapping.ObjectField;
import dev.convoy.index.mapping.Rounding;
import dev.convoy.index.mapping.ZoneNameMismatchException;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.common.ValueParser;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Wildcards;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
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
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Queries on values that are not analyzed. An unmapped field matches nothing. */
record TermQueries(FieldLookup lookup, ValueParser parser, QuerySize size, Negation negation) {
  private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);

  /** An unpaired surrogate has no UTF-8 form. A long prefix exceeds Lucene's limit. */
  private static final Pattern LITERAL_PREFIX = Pattern.compile("[^*?\\\\\\p{Cs}]{1,200}\\*");

  /** One end of a range. A null {@code text} is unbounded. */
  record Bound(@Nullable String text, boolean inclusive) {}

  /** Returns an instance that applies the {@code time_zone} and {@code format} options. */
  TermQueries withDateOptions(Options options) {
    return new TermQueries(lookup, new ValueParser(parser.nowMillis(), options), size, negation);
  }

  Query compileTerm(JsonNode body) {
    var clause = FieldClause.parse("term", body, "value", "boost", "case_insensitive");
    String value = clause.options().getString("value");
    Query query =
        clause.options().getBoolean("case_insensitive", false)
            ? createWildcard(clause.field(), escapeWildcards(value), true)
            : createTerm(clause.field(), value, false);
    return QueryCompiler.applyBoost(query, clause.options());
  }

  Query compileTerms(JsonNode body) {
    String name = Options.getSingleEntry("terms", body, "boost").getKey();
    Options options = Options.parse("terms", body, name, "boost");
    if (!options.get(name).isArray()) {
      throw Options.createError("[terms] requires an array of values for field [" + name + "]");
    }
    return QueryCompiler.applyBoost(createTerms(name, options.getStrings(name)), options);
  }

  Query compileIds(JsonNode body) {
    Options options = Options.parse("ids", body, "values", "boost");
    return QueryCompiler.applyBoost(createTerms("_id", options.getStrings("values")), options);
  }

  Query compileRange(JsonNode body) {
    Map.Entry<String, JsonNode> entry = Options.getSingleEntry("range", body);
    Options options =
        Options.parse(
            "range",
            entry.getValue(),
            "gte",
            "gt",
            "lte",
            "lt",
            "from",
            "to",
            "include_lower",
            "include_upper",
            "format",
            "time_zone",
            "boost");
    Bound lower = readBound(entry.getValue(), "gt", "gte", "from", "include_lower");
    Bound upper = readBound(entry.getValue(), "lt", "lte", "to", "include_upper");
    Query query = withDateOptions(options).createRange(entry.getKey(), lower, upper);
    return QueryCompiler.applyBoost(query, options);
  }

  Query compileExists(JsonNode body) {
    Options options = Options.parse("exists", body, "field", "boost");
    return QueryCompiler.applyBoost(createExists(options.getString("field")), options);
  }

  /** Compiles a {@code prefix} or {@code wildcard} query. */
  Query compilePattern(String type, JsonNode body) {
    var clause = FieldClause.parse(type, body, "value", type, "boost", "case_insensitive");
    Options options = clause.options();
    String value = options.getString(options.has(type) ? type : "value");
    String pattern = type.equals("prefix") ? escapeWildcards(value) + "*" : value;
    boolean ignoreCase = options.getBoolean("case_insensitive", false);
    return QueryCompiler.applyBoost(createWildcard(clause.field(), pattern, ignoreCase), options);
  }

  /** Returns null for an unmapped field. Throws if the field's values are not indexed. */
  static @Nullable MappedField findSearchableField(Mapping mapping, String name) {
    MappedField field = Fields.findField(mapping, name);
    if (isInDisabledObject(mapping, name)
        || (field == null ? Mapping.isMetadataField(name) : !Fields.isSearchable(field))) {
      throw new NotIndexedException(name);
    }
    return field;
  }

  private @Nullable MappedField findSearchableField(String name) {
    return findSearchableField(lookup.getMapping(), name);
  }

  /** Returns whether {@code name} or one of its parents has {@code enabled: false}. */
  static boolean isInDisabledObject(Mapping mapping, String name) {
    for (int end = name.indexOf('.'); ; end = name.indexOf('.', end + 1)) {
      ObjectField object = mapping.findObject(end < 0 ? name : name.substring(0, end));
      if (object == null || !object.enabled() || end < 0) {
        return object != null && !object.enabled();
      }
    }
  }

  /**
   * Returns the disabled objects that contain {@code pattern}, or whose whole content it selects.
   */
  static List<String> listDisabledObjects(Mapping mapping, String pattern) {
    return mapping.listDisabledObjectNames().stream()
        .filter(name -> pattern.startsWith(name + ".") || Wildcards.matches(pattern, name + "."))
        .toList();
  }

  static void checkPatternLength(String pattern) {
    SearchLimits.checkLimit("pattern length", pattern.length(), SearchLimits.MAX_PATTERN_LENGTH);
  }

  Query createTerm(String name, String text, boolean lenient) {
    if (name.equals("_id") || name.equals("_index")) {
      return createTerms(name, List.of(text));
    }
    MappedField field = findSearchableField(name);
    if (field == null) {
      return MatchNoDocsQuery.INSTANCE;
    }
    return switch (field.type()) {
      case TEXT -> new TermQuery(new Term(name, text));
      case KEYWORD -> new ConstantScoreQuery(new TermQuery(new Term(name, text)));
      case IP -> createAddressSet(name, List.of(text), lenient);
      case GEO_POINT -> throw Fields.createTypeError(field, "term");
      default -> createNumericTerm(lookup.addTargetFormats(field), text, lenient);
    };
  }

  Query createRange(String name, Bound lower, Bound upper) {
    if (lower.text == null && upper.text == null) {
      return createExists(name);
    }
    MappedField field = findSearchableField(name);
    if (field == null) {
      return MatchNoDocsQuery.INSTANCE;
    }
    return switch (field.type()) {
      case TEXT, KEYWORD ->
          size.addQuery(
              TermRangeQuery.newStringRange(
                  name, lower.text, upper.text, lower.inclusive, upper.inclusive));
      case IP ->
          size.addQuery(
              TermRangeQuery.newStringRange(
                  name,
                  encodeAddress(lower),
                  encodeAddress(upper),
                  lower.inclusive,
                  upper.inclusive));
      case GEO_POINT -> throw Fields.createTypeError(field, "range");
      default ->
          createNumericRange(
              lookup.addTargetFormats(field), roundBound(field, lower), roundBound(field, upper));
    };
  }

  /** {@code pattern} names fields or objects and may contain wildcards. */
  Query createExists(String pattern) {
    if (Set.of("_id", "_index", "_version", ShardSnapshot.SEQ_NO_FIELD).contains(pattern)) {
      return MatchAllDocsQuery.INSTANCE;
    }
    // No document has a routing value.
    if (pattern.equals("_routing")) {
      return MatchNoDocsQuery.INSTANCE;
    }
    var builder = new BooleanQuery.Builder();
    boolean isLeaf = findSearchableField(pattern) != null;
    if (!isLeaf && !pattern.equals("*")) {
      List<String> disabledNames = listDisabledObjects(lookup.getMapping(), pattern + ".*");
      if (!disabledNames.isEmpty()) {
        throw new NotIndexedException(disabledNames.getFirst());
      }
      negation.checkPattern(lookup.getMapping(), pattern);
    }
    for (String name : isLeaf ? List.of(pattern) : lookup.getMapping().listFieldNames()) {
      if (selectsField(pattern, name)) {
        if (!pattern.equals("*") && !hasSelectedParentField(pattern, name)) {
          var _ = findSearchableField(name);
        }
        builder.add(new ExistsQuery(name), Occur.SHOULD);
      }
    }
    return new ConstantScoreQuery(builder.build());
  }

  private static boolean selectsField(String pattern, String name) {
    return Wildcards.matches(pattern, name) || Wildcards.matches(pattern + ".*", name);
  }

  /** A multi-field has its parent's values, so it need not be searchable beside that parent. */
  private boolean hasSelectedParentField(String pattern, String name) {
    String parent = name.substring(0, Math.max(0, name.lastIndexOf('.')));
    return lookup.getMapping().findField(parent) != null && selectsField(pattern, parent);
  }

  Query createWildcard(String name, String pattern, boolean ignoreCase) {
    checkPatternLength(pattern);
    if (name.equals("_index")) {
      return createIndexFilter(List.of(ignoreCase ? pattern.toLowerCase(Locale.ROOT) : pattern));
    }
    MappedField field = findSearchableField(name);
    if (field == null) {
      return MatchNoDocsQuery.INSTANCE;
    }
    if (field.type() != FieldType.KEYWORD && field.type() != FieldType.TEXT) {
      throw Fields.createTypeError(field, "prefix, wildcard or case_insensitive");
    }
    if (!ignoreCase && LITERAL_PREFIX.matcher(pattern).matches()) {
      return size.addQuery(
          new PrefixQuery(new Term(name, pattern.substring(0, pattern.length() - 1))));
    }
    return size.addQuery(
        new AutomatonQuery(new Term(name, pattern), compileAutomaton(pattern, ignoreCase)));
  }

  static String escapeWildcards(String text) {
    return text.replace("\\", "\\\\").replace("*", "\\*").replace("?", "\\?");
  }

  private static Automaton compileAutomaton(String pattern, boolean ignoreCase) {
    List<Automaton> parts = new ArrayList<>(List.of(Automata.makeEmptyString()));
    int[] codePoints = pattern.codePoints().toArray();
    for (int i = 0; i < codePoints.length; i++) {
      switch (codePoints[i]) {
        case '*' -> parts.add(Automata.makeAnyString());
        case '?' -> parts.add(Automata.makeAnyChar());
        default -> {
          boolean isEscape = codePoints[i] == '\\' && i + 1 < codePoints.length;
          int literal = codePoints[isEscape ? ++i : i];
          parts.add(
              ignoreCase ? Automata.makeCaseInsensitiveChar(literal) : Automata.makeChar(literal));
        }
      }
    }
    return Operations.determinize(
        Operations.concatenate(parts), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
  }

  private Query createTerms(String name, List<String> values) {
    SearchLimits.checkLimit("the number of terms", values.size(), SearchLimits.MAX_TERM_COUNT);
    size.addSet(values);
    if (name.equals("_id")) {
      return createIdFilter(values);
    }
    if (name.equals("_index")) {
      return createIndexFilter(values);
    }
    MappedField field = findSearchableField(name);
    if (field == null || values.isEmpty()) {
      return MatchNoDocsQuery.INSTANCE;
    }
    return switch (field.type()) {
      case TEXT, KEYWORD -> createTermSet(name, values);
      case IP -> createAddressSet(name, values, false);
      case GEO_POINT -> throw Fields.createTypeError(field, "terms");
      default -> createNumericSet(lookup.addTargetFormats(field), values);
    };
  }

  /** A few exact lookups spare the memory tail from sorting its terms. */
  private static Query createTermSet(String name, List<String> values) {
    int maxLookupCount = 16;
    if (values.size() > maxLookupCount) {
      return new TermInSetQuery(name, values.stream().map(BytesRef::new).toList());
    }
    var builder = new BooleanQuery.Builder();
    values.forEach(value -> builder.add(new TermQuery(new Term(name, value)), Occur.SHOULD));
    return new ConstantScoreQuery(builder.build());
  }

  /** Each value is an address or a CIDR block. */
  private Query createAddressSet(String name, List<String> values, boolean lenient) {
    var builder = new BooleanQuery.Builder();
    List<String> terms = new ArrayList<>();
    for (String value : values) {
      try {
        if (value.contains("/")) {
          List<IpAddress> block = IpAddress.parseBlock(value);
          builder.add(
              size.addQuery(
                  TermRangeQuery.newStringRange(
                      name, block.getFirst().term(), block.getLast().term(), true, true)),
              Occur.SHOULD);
        } else {
          terms.add(IpAddress.parse(value).term());
        }
      } catch (ConvoyException invalid) {
        reportInvalidTerm(name, value, invalid, lenient);
      }
    }
    return new ConstantScoreQuery(builder.add(createTermSet(name, terms), Occur.SHOULD).build());
  }

  private static @Nullable String encodeAddress(Bound bound) {
    return bound.text == null ? null : IpAddress.parse(bound.text).term();
  }

  /** A date without a time of day is a range; every other value is one doc value. */
  private Query createNumericSet(MappedField field, List<String> values) {
    var builder = new BooleanQuery.Builder();
    LongStream.Builder exactValues = LongStream.builder();
    for (String value : values) {
      if (createNumericTerm(field, value, false) instanceof LongRangeQuery range) {
        if (range.min == range.max) {
          exactValues.add(range.min);
        } else {
          builder.add(range, Occur.SHOULD);
        }
      }
    }
    builder.add(LongRangeQuery.createSet(field.name(), exactValues.build()), Occur.SHOULD);
    return new ConstantScoreQuery(builder.build());
  }

  private static Query createIdFilter(List<String> ids) {
    return new DeferredQuery(
        "_id",
        searcher -> {
          LongStream.Builder seqNos = LongStream.builder();
          for (String id : ids) {
            seqNos.add(searcher.getSnapshot().findSeqNo(id));
          }
          long[] found = seqNos.build().filter(seqNo -> seqNo >= 0).toArray();
          return reader ->
              found.length == 0
                  ? MatchNoDocsQuery.INSTANCE
                  : new DocumentListQuery(
                      new DocumentLocator(((ColumnLeafReader) reader).getColumns())
                          .findDocuments(found));
        });
  }

  private static Query createIndexFilter(List<String> patterns) {
    return new DeferredQuery(
        "_index",
        searcher -> {
          boolean matches = patterns.stream().anyMatch(searcher::matchesIndex);
          return _ -> matches ? MatchAllDocsQuery.INSTANCE : MatchNoDocsQuery.INSTANCE;
        });
  }

  private Query createNumericTerm(MappedField field, String text, boolean lenient) {
    try {
      var bound = new Bound(roundValue(field, text), true);
      return createNumericRange(field, bound, bound);
    } catch (ZoneNameMismatchException mismatch) {
      throw mismatch;
    } catch (ConvoyException invalid) {
      reportInvalidTerm(field.name(), text, invalid, lenient);
      return MatchNoDocsQuery.INSTANCE;
    }
  }

  private static String roundValue(MappedField field, String text) {
    return field.rounding() instanceof Rounding.Exact
        ? text
        : Double.toString(field.rounding().roundValue(ValueParser.parseDouble(field.name(), text)));
  }

  /** As in OpenSearch, a bound is rounded for a {@code scaled_float} but not for a half one. */
  private static Bound roundBound(MappedField field, Bound bound) {
    return bound.text != null && field.rounding() instanceof Rounding.Scaled
        ? new Bound(roundValue(field, bound.text), bound.inclusive)
        : bound;
  }

  /** No document has a term that the type of its field cannot hold. */
  private void reportInvalidTerm(String name, String text, ConvoyException error, boolean lenient) {
    size.checkLimit();
    if (!lenient) {
      lookup.reportMismatch(name + ":" + text, error);
    }
  }

  private Query createNumericRange(MappedField field, Bound lower, Bound upper) {
    BigDecimal min = MIN_LONG;
    BigDecimal max = MAX_LONG;
    if (lower.text != null) {
      BigDecimal position = parser.parsePosition(field, lower.text, !lower.inclusive);
      min = min.max(findFirstInteger(position, lower.inclusive));
    }
    if (upper.text != null) {
      BigDecimal position = parser.parsePosition(field, upper.text, upper.inclusive);
      max = max.min(findFirstInteger(position.negate(), upper.inclusive).negate());
    }
    return min.compareTo(max) > 0
        ? MatchNoDocsQuery.INSTANCE
        : new LongRangeQuery(field.name(), min.longValue(), max.longValue());
  }

  private static BigDecimal findFirstInteger(BigDecimal lowerBound, boolean inclusive) {
    return inclusive
        ? lowerBound.setScale(0, RoundingMode.CEILING)
        : lowerBound.setScale(0, RoundingMode.FLOOR).add(BigDecimal.ONE);
  }

  /** The legacy keys and the newer ones set the same two properties, so the last one wins. */
  private static Bound readBound(
      JsonNode body, String exclusiveKey, String inclusiveKey, String legacyKey, String flagKey) {
    Options options = Options.wrap("range", body);
    if (options.has(exclusiveKey) && options.has(inclusiveKey)) {
      throw Options.createError(
          "[range] does not support [%s] together with [%s]".formatted(exclusiveKey, inclusiveKey));
    }
    String text = null;
    boolean inclusive = true;
    for (String key : body.propertyNames()) {
      if (key.equals(flagKey)) {
        inclusive = options.getBoolean(key, inclusive);
      } else if (key.equals(inclusiveKey) || key.equals(exclusiveKey) || key.equals(legacyKey)) {
        // OpenSearch drops the earlier value, which would widen a _delete_by_query.
        if (text != null && !options.has(key)) {
          throw Options.createError(
              "[range] does not support a null [%s] after a value for the same bound"
                  .formatted(key));
        }
        text = options.findString(key);
        inclusive = key.equals(legacyKey) ? inclusive : key.equals(inclusiveKey);
      }
    }
    return new Bound(text, inclusive);
  }
}
