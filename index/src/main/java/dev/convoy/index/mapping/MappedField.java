package dev.convoy.index.mapping;

import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/**
 * A leaf field or a multi-field.
 *
 * @param name the full dotted path, which is also the Lucene field name
 * @param ordinal the index in {@link Mapping#listFields}; constant over one shard's history
 * @param indexed the {@code index} parameter
 * @param ignoreAbove keyword values with more UTF-16 characters are not indexed
 * @param dateFormat meaningful for dates only
 * @param analyzerName meaningful for text only, like {@code searchAnalyzerName}
 * @param nullValue the text that is indexed in place of an explicit null
 */
public record MappedField(
    String name,
    int ordinal,
    FieldType type,
    boolean indexed,
    boolean hasDocValues,
    int ignoreAbove,
    DateFormat dateFormat,
    String analyzerName,
    String searchAnalyzerName,
    Rounding rounding,
    boolean coerce,
    boolean ignoreMalformed,
    @Nullable String nullValue,
    List<MappedField> multiFields) {

  public Analyzer getAnalyzer() {
    return Analyzers.getByName(analyzerName);
  }

  public Analyzer getSearchAnalyzer() {
    return Analyzers.getByName(searchAnalyzerName);
  }
}
