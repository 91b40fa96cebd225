package dev.convoy.index.search.query;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.segment.DocumentLocator;
import dev.convoy.index.mapping.Conversion;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.IpAddress;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.mapping.ObjectField;
import dev.convoy.index.mapping.Rounding;
import dev.convoy.index.mapping.ZoneNameMismatchException;
import dev.convoy.index.search.common.CompilationAccount;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.common.ValueParser;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.Wildcards;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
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

  /**
   * Selects whole shards, so that slices with different snapshots neither overlap nor leave gaps.
   */
  static Query compileSlice(JsonNode body) {
    Options options = Options.parse("slice", body, "id", "max", "field");
    options.getChoice("field", "_id");
    int sliceCount = options.getCount("max", 0);
    int sliceId = options.getCount("id", Integer.MAX_VALUE);
    if (sliceCount < 2 || sliceId >= sliceCount) {
      throw ConvoyException.illegalArgument("[slice] requires an [id] below a [max] of 2 or more");
    }
    return new DeferredQuery(
        "slice",
        searcher -> {
          ShardId shardId = searcher.getSnapshot().getShardId();
          int firstSlice = Math.floorMod(searcher.getIndexName().hashCode(), sliceCount);
          boolean matches = ((long) firstSlice + shardId.shard()) % sliceCount == sliceId;
          return _ -> matches ? MatchAllDocsQuery.INSTANCE : MatchNoDocsQuery.INSTANCE;
        });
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

  Query compileFuzzy(JsonNode body) {
    var clause =
        FieldClause.parse(
            "fuzzy",
            body,
            "value",
            "fuzziness",
            "prefix_length",
            "max_expansions",
            "transpositions",
            "boost");
    Options options = clause.options();
    return QueryCompiler.applyBoost(
        createFuzzy(
            clause.field(), options.getString("value"), Fuzziness.parse(options, "transpositions")),
        options);
  }

  /** Java clients always send the last two options. The limit on states is fixed. */
  Query compileRegexp(JsonNode body) {
    var clause =
        FieldClause.parse(
            "regexp",
            body,
            "value",
            "flags",
            "case_insensitive",
            "boost",
            "flags_value",
            "max_determinized_states");
    Options options = clause.options();
    boolean hasAllSyntax =
        options.getChoice("flags", "all", "none").equals("all")
            && switch (options.getCount("flags_value", RegExp.ALL)) {
              case RegExp.ALL, 0xFFFF, 0x100FF -> true;
              case RegExp.NONE -> false;
              default -> throw Options.createError("[flags_value] must select all or no syntax");
            };
    return QueryCompiler.applyBoost(
        createRegexp(
            clause.field(),
            options.getString("value"),
            hasAllSyntax ? RegExp.ALL : RegExp.NONE,
            options.getBoolean("case_insensitive", false) ? RegExp.CASE_INSENSITIVE : 0),
        options);
  }

  Query createRegexp(String name, String pattern, int syntaxFlags, int matchFlags) {
    return createAutomaton(
        name,
        "regexp",
        pattern,
        text -> RegularExpressions.compileQueryPattern(text, syntaxFlags, matchFlags),
        text -> matchFlags == 0 ? RegularExpressions.findLiteral(text, syntaxFlags) : "");
  }

  /**
   * Every close term scores alike, and the exact one adds its own score. The wrapper keeps {@code
   * minimum_should_match} from that optional clause.
   */
  Query createFuzzy(String name, String text, Fuzziness fuzziness) {
    Query close = createAutomaton(name, "fuzzy", text, fuzziness::createAutomaton, _ -> "");
    Query scored =
        new BooleanQuery.Builder()
            .add(close, Occur.MUST)
            .add(createTerm(name, text, false), Occur.SHOULD)
            .build();
    return new DisjunctionMaxQuery(List.of(scored), 0);
  }

  private Query createAutomaton(
      String name,
      String operation,
      String text,
      Function<String, Automaton> compiler,
      UnaryOperator<String> literalFinder) {
    MappedField field = findSearchableField(name);
    if (field == null) {
      return MatchNoDocsQuery.INSTANCE;
    }
    if (field.type() != FieldType.KEYWORD && field.type() != FieldType.TEXT) {
      throw Fields.createTypeError(field, operation);
    }
    var codec = new TermCodec(field);
    String normalized = codec.normalize(text);
    return size.addQuery(
        codec.createPattern(
            operation + ":" + text,
            compiler.apply(normalized),
            /* isBinary= */ false,
            literalFinder.apply(normalized)));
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
      case TEXT -> new TermQuery(new Term(field.columnName(), text));
      case KEYWORD -> new TermCodec(field).createTerm(text);
      case IP -> createAddressSet(field, List.of(text), lenient);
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
      case TEXT, KEYWORD -> size.addQuery(new TermCodec(field).createRange(lower, upper));
      case IP ->
          size.addQuery(
              TermRangeQuery.newStringRange(
                  field.columnName(),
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
    MappedField leaf = pattern.contains("*") ? null : findSearchableField(pattern);
    if (leaf == null && isInDisabledObject(lookup.getMapping(), pattern)) {
      throw new NotIndexedException(pattern);
    }
    if (leaf == null && !pattern.equals("*")) {
      List<String> disabledNames = listDisabledObjects(lookup.getMapping(), pattern + ".*");
      if (!disabledNames.isEmpty()) {
        throw new NotIndexedException(disabledNames.getFirst());
      }
      negation.checkPattern(lookup.getMapping(), pattern);
    }
    checkFlattenedPattern(lookup.getMapping(), pattern);
    for (MappedField field :
        leaf != null ? List.of(leaf) : lookup.getMapping().listVisibleFields()) {
      String name = field.name();
      if (selectsField(pattern, name)) {
        if (!pattern.equals("*") && !hasSelectedParentField(pattern, name)) {
          var _ = findSearchableField(name);
        }
        builder.add(createFieldExists(field), Occur.SHOULD);
      }
    }
    return new ConstantScoreQuery(builder.build());
  }

  /** The keys of a flattened field are not in the mapping, so a pattern cannot select some. */
  static void checkFlattenedPattern(Mapping mapping, String pattern) {
    MappedField field = pattern.contains("*") ? mapping.findField(pattern) : null;
    if (field != null && field.conversion() instanceof Conversion.Flattened) {
      throw Options.createError(
          "the pattern ["
              + pattern
              + "] cannot select keys of a flattened field; name the field or one key");
    }
  }

  private Query createFieldExists(MappedField field) {
    if (field.findConstant() != null) {
      return MatchAllDocsQuery.INSTANCE;
    }
    if (field.conversion() instanceof Conversion.Flattened(String key) && !key.isEmpty()) {
      return size.addQuery(
          new TermCodec(field).createRange(new Bound(null, true), new Bound(null, true)));
    }
    return size.addQuery(new ExistsQuery(field.columnName()));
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
    var codec = new TermCodec(field);
    if (!ignoreCase && LITERAL_PREFIX.matcher(pattern).matches()) {
      return size.addQuery(codec.createPrefix(pattern.substring(0, pattern.length() - 1)));
    }
    String normalized = codec.normalize(pattern);
    // Between ASCII characters, * may match any bytes, which saves the states that decode UTF-8.
    boolean isBinary =
        !ignoreCase && normalized.chars().allMatch(unit -> unit < 0x80 && unit != '?');
    return size.addQuery(
        codec.createPattern(
            pattern,
            compileAutomaton(normalized, ignoreCase, isBinary),
            isBinary,
            ignoreCase ? "" : PatternQuery.findLiteral(normalized)));
  }

  static String escapeWildcards(String text) {
    return text.replace("\\", "\\\\").replace("*", "\\*").replace("?", "\\?");
  }

  private static Automaton compileAutomaton(String pattern, boolean ignoreCase, boolean isBinary) {
    List<Automaton> parts = new ArrayList<>(List.of(Automata.makeEmptyString()));
    int[] codePoints = pattern.codePoints().toArray();
    for (int i = 0; i < codePoints.length; i++) {
      switch (codePoints[i]) {
        case '*' -> parts.add(isBinary ? Automata.makeAnyBinary() : Automata.makeAnyString());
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
      case TEXT, KEYWORD -> new TermCodec(field).createSet(values);
      case IP -> createAddressSet(field, values, false);
      case GEO_POINT -> throw Fields.createTypeError(field, "terms");
      default -> createNumericSet(lookup.addTargetFormats(field), values);
    };
  }

  /** Each value is an address or a CIDR block. */
  private Query createAddressSet(MappedField field, List<String> values, boolean lenient) {
    var builder = new BooleanQuery.Builder();
    List<String> terms = new ArrayList<>();
    for (String value : values) {
      try {
        if (value.contains("/")) {
          List<IpAddress> block = IpAddress.parseBlock(value);
          builder.add(
              size.addQuery(
                  TermRangeQuery.newStringRange(
                      field.columnName(),
                      block.getFirst().term(),
                      block.getLast().term(),
                      true,
                      true)),
              Occur.SHOULD);
        } else {
          terms.add(IpAddress.parse(value).term());
        }
      } catch (ConvoyException invalid) {
        reportInvalidTerm(field.name(), value, invalid, lenient);
      }
    }
    return new ConstantScoreQuery(
        builder.add(new TermCodec(field).createSet(terms), Occur.SHOULD).build());
  }

  private static @Nullable String encodeAddress(Bound bound) {
    return bound.text == null ? null : IpAddress.parse(bound.text).term();
  }

  /** A date without a time of day is a range; every other value is one doc value. */
  private Query createNumericSet(MappedField field, List<String> values) {
    var builder = new BooleanQuery.Builder();
    LongStream.Builder exactValues = LongStream.builder();
    for (String value : values) {
      Query term = createNumericTerm(field, value, false);
      if (term instanceof LongRangeQuery range && range.min == range.max) {
        exactValues.add(range.min);
      } else if (!(term instanceof MatchNoDocsQuery)) {
        builder.add(term, Occur.SHOULD);
      }
    }
    builder.add(LongRangeQuery.createSet(field.columnName(), exactValues.build()), Occur.SHOULD);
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
    CompilationAccount.chargeStep(0);
    if (!lenient) {
      lookup.reportMismatch(name + ":" + text, error);
    }
  }

  private Query createNumericRange(MappedField field, Bound lower, Bound upper) {
    if (field.conversion() instanceof Conversion.NanosDate && !field.isHidden()) {
      return createNanosRange(field, lower, upper);
    }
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
        : new LongRangeQuery(field.columnName(), min.longValue(), max.longValue());
  }

  /** Reads the nanoseconds only if a bound lies inside a millisecond. */
  private Query createNanosRange(MappedField field, Bound lower, Bound upper) {
    long min =
        lower.text == null
            ? Long.MIN_VALUE
            : parser.parseNanos(field.dateFormat(), lower.text, !lower.inclusive)
                + (lower.inclusive ? 0 : 1);
    long max =
        upper.text == null
            ? Long.MAX_VALUE
            : parser.parseNanos(field.dateFormat(), upper.text, upper.inclusive)
                - (upper.inclusive ? 0 : 1);
    if (min > max) {
      return MatchNoDocsQuery.INSTANCE;
    }
    long unit = Conversion.NanosDate.NANOS_PER_MILLI;
    var millis =
        new LongRangeQuery(field.columnName(), Math.floorDiv(min, unit), Math.floorDiv(max, unit));
    if ((lower.text == null || min % unit == 0) && (upper.text == null || (max + 1) % unit == 0)) {
      return millis;
    }
    var nanos = new LongRangeQuery(field.columnName() + Conversion.NanosDate.SUFFIX, min, max);
    return new ConstantScoreQuery(
        new BooleanQuery.Builder().add(millis, Occur.FILTER).add(nanos, Occur.FILTER).build());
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
