package dev.convoy.index.search.common;

import dev.convoy.index.mapping.DateFormat;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.model.ConvoyException;
import java.util.List;

/** Spells the bucket keys of a field's other types as a keyword generation would hold them. */
public record KeywordText(FieldType type, DateFormat dateFormat) {
  /** Uses the common type of the numeric {@code definitions}, and the first date format. */
  public static KeywordText of(List<MappedField> definitions) {
    List<MappedField> numeric =
        definitions.stream().filter(field -> field.type().isStoredAsLong()).toList();
    return new KeywordText(
        numeric.isEmpty() ? FieldType.KEYWORD : Fields.findCommonType(numeric),
        Fields.combineDateFormats(numeric.stream()));
  }

  public String formatKey(Object key) {
    return switch (key) {
      case Long millis when type == FieldType.DATE -> dateFormat.formatMillis(millis);
      case Long number when type == FieldType.BOOLEAN -> Boolean.toString(number != 0);
      case Double number when type == FieldType.FLOAT ->
          Values.formatKey(widenByDecimal(number.floatValue()));
      default -> Values.formatKey(key);
    };
  }

  /** Like {@link #formatKey}, but dates that the format prints alike stay distinct. */
  public String formatDistinctKey(Object key) {
    if (type != FieldType.DATE || !(key instanceof Long millis)) {
      return formatKey(key);
    }
    try {
      String text = formatKey(key);
      return dateFormat.parseMillis(text) == millis ? text : key.toString();
    } catch (ConvoyException outsideFormat) {
      return key.toString();
    }
  }

  /** Returns the double with the same shortest decimal as a fraction. An integer stays exact. */
  public static double widenByDecimal(float value) {
    return Values.isLong(value) ? value : Double.parseDouble(Float.toString(value));
  }
}
