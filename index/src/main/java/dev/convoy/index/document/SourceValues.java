package dev.convoy.index.document;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.IndexInfo;

/** Reads the values of a stored source as a mapping would index them now. */
public final class SourceValues {
  /** Its limit admits any number of unmapped fields, which are skipped. */
  private static final IndexInfo INDEX =
      IndexInfo.newBuilder()
          .putSettings(Mapping.FIELD_LIMIT_SETTING, Integer.toString(Integer.MAX_VALUE))
          .build();

  private SourceValues() {}

  /** Visits the values in source order, and skips those that violate {@code mapping}. */
  public static void visitSource(byte[] source, Mapping mapping, FieldVisitor visitor) {
    var document = new ParsedDocument(source, 0, source.length, mapping);
    var _ = StructureParser.parseInto(document, INDEX, FeatureLevel.SAFETY_RULES, true);
    var converter = new ValueConverter(false);
    for (int value = 0; value < document.getValueCount(); value++) {
      converter.convertValue(
          mapping,
          document.getBinding(value),
          source,
          document.getStart(value),
          document.getEnd(value),
          visitor);
    }
  }
}
