package dev.convoy.index.search.common;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ConvoyException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one mapping, as a search over a target with possibly other mappings sees them.
 *
 * <p>A <em>mismatch</em> is a part of a request that this mapping cannot express, but whose result
 * is still defined: a sort on a field that it lacks, or a term that its type cannot hold. A
 * mismatch is an error only if every mapping of the target has it.
 */
public final class FieldLookup {
  private final Mapping mapping;
  private final @Nullable Function<String, List<MappedField>> targetDefinitions;
  private final boolean usesKeywordText;
  private final Map<String, ConvoyException> mismatches = new LinkedHashMap<>();
  private final FieldDefinitions aggregatedFields = new FieldDefinitions();
  private final Map<String, Query> namedQueries = new TreeMap<>();

  /** {@code targetDefinitions} is null if the target has no other mapping. */
  public FieldLookup(
      Mapping mapping, @Nullable Function<String, List<MappedField>> targetDefinitions) {
    this(mapping, targetDefinitions, false);
  }

  public FieldLookup(
      Mapping mapping,
      @Nullable Function<String, List<MappedField>> targetDefinitions,
      boolean usesKeywordText) {
    this.usesKeywordText = usesKeywordText;
    this.mapping = mapping;
    this.targetDefinitions = targetDefinitions;
  }

  public Mapping getMapping() {
    return mapping;
  }

  /** Returns a field's definitions in the target, newest first, or none if it has one mapping. */
  public List<MappedField> listTargetDefinitions(String name) {
    return targetDefinitions == null ? List.of() : targetDefinitions.apply(name);
  }

  /**
   * Returns null unless the target maps {@code name} as a keyword and every node converts alike.
   */
  public @Nullable KeywordText findKeywordText(String name) {
    List<MappedField> definitions = usesKeywordText ? listTargetDefinitions(name) : List.of();
    return definitions.stream().anyMatch(field -> field.type() == FieldType.KEYWORD)
        ? KeywordText.of(definitions)
        : null;
  }

  /** Returns a definition that also parses a request's dates in the other mappings' formats. */
  public MappedField addTargetFormats(MappedField field) {
    List<MappedField> others =
        field.type() == FieldType.DATE ? listTargetDefinitions(field.name()) : List.of();
    return others.size() < 2
        ? field
        : field.withDateFormat(
            Fields.combineDateFormats(Stream.concat(Stream.of(field), others.stream())));
  }

  /** Throws {@code error} if the target has one mapping. {@code key} is equal across mappings. */
  public void reportMismatch(String key, ConvoyException error) {
    if (targetDefinitions == null) {
      throw error;
    }
    mismatches.putIfAbsent(key, error);
  }

  public Map<String, ConvoyException> getMismatches() {
    return mismatches;
  }

  /** Returns the mutable set of definitions under which aggregations read this mapping. */
  public FieldDefinitions getAggregatedFields() {
    return aggregatedFields;
  }

  /** Returns the mutable map of the clauses of the request's query that have a {@code _name}. */
  public Map<String, Query> getNamedQueries() {
    return namedQueries;
  }
}
