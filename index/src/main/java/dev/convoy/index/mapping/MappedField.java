package dev.convoy.index.mapping;

import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/**
 * A leaf field or a multi-field.
 *
 * @param name the full dotted path
 * @param columnName differs from {@code name} for an alias and for a key of a flattened field
 * @param ordinal the index in {@link Mapping#listFields}; constant over one shard's history
 * @param indexed the {@code index} parameter
 * @param ignoreAbove keyword values with more UTF-16 characters are not indexed
 * @param dateFormat meaningful for dates only
 * @param analyzerName meaningful for text only, like {@code searchAnalyzerName}
 * @param nullValue the text that is indexed in place of an explicit null
 */
public record MappedField(
    String name,
    String columnName,
    int ordinal,
    FieldType type,
    boolean indexed,
    boolean hasDocValues,
    int ignoreAbove,
    DateFormat dateFormat,
    String analyzerName,
    String searchAnalyzerName,
    Rounding rounding,
    Conversion conversion,
    boolean coerce,
    boolean ignoreMalformed,
    @Nullable String nullValue,
    List<MappedField> multiFields) {

  /** Returns whether a value can be indexed without the converter. */
  public boolean isVerbatim() {
    return conversion instanceof Conversion.Verbatim;
  }

  /** Returns whether no value reaches a column, as for the type {@code binary}. */
  public boolean isBinary() {
    return ignoreAbove == 0 && !indexed && !hasDocValues;
  }

  /** Returns whether only the mapping itself uses this field. */
  public boolean isHidden() {
    return conversion instanceof Conversion.NanosDate(boolean isHidden) && isHidden;
  }

  /** Returns whether this name only reads the column of another field. */
  public boolean isAlias() {
    return !name.equals(columnName);
  }

  /** Returns the value of a {@code constant_keyword} that has one. */
  public @Nullable String findConstant() {
    return conversion instanceof Conversion.Constant(String value) ? value : null;
  }

  public MappedField withDateFormat(DateFormat format) {
    return derive(name, columnName, type, format, conversion);
  }

  /** Returns a field with this one's parameters, and without multi-fields. */
  MappedField derive(
      String newName,
      String newColumnName,
      FieldType newType,
      DateFormat newFormat,
      Conversion newConversion) {
    return derive(newName, newColumnName, ordinal, newType, newFormat, newConversion, List.of());
  }

  MappedField derive(
      String newName,
      String newColumnName,
      int newOrdinal,
      FieldType newType,
      DateFormat newFormat,
      Conversion newConversion,
      List<MappedField> newMultiFields) {
    return new MappedField(
        newName,
        newColumnName,
        newOrdinal,
        newType,
        indexed,
        hasDocValues,
        ignoreAbove,
        newFormat,
        analyzerName,
        searchAnalyzerName,
        rounding,
        newConversion,
        coerce,
        ignoreMalformed,
        nullValue,
        newMultiFields);
  }

  public Analyzer getAnalyzer() {
    return Analyzers.getByName(analyzerName);
  }

  /** Returns the analyzer that gives the terms of a text or keyword value. */
  public Analyzer getIndexAnalyzer() {
    if (conversion instanceof Conversion.Normalized(String filters)) {
      return Normalizers.getAnalyzer(filters);
    }
    return Analyzers.getByName(type == FieldType.TEXT ? analyzerName : Analyzers.KEYWORD);
  }

  public Analyzer getSearchAnalyzer() {
    return Analyzers.getByName(searchAnalyzerName);
  }
}
