package dev.convoy.index.search.common;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.mapping.Analyzers;
import dev.convoy.index.mapping.Conversion;
import dev.convoy.index.mapping.DateFormat;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.mapping.Rounding;
import dev.convoy.model.ConvoyException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Field lookups that include the {@code _seq_no} metadata field. */
public final class Fields {
  private static final MappedField SEQ_NO = createField(ShardSnapshot.SEQ_NO_FIELD, FieldType.LONG);

  private Fields() {}

  public static @Nullable MappedField findField(Mapping mapping, String name) {
    return name.equals(SEQ_NO.name()) ? SEQ_NO : mapping.findField(name);
  }

  /** Returns a field to sort or aggregate on, or null if it is unmapped. */
  public static @Nullable MappedField findDocValuesField(Mapping mapping, String name) {
    MappedField field = findField(mapping, name);
    if (field == null ? Mapping.isMetadataField(name) : !hasDocValues(field)) {
      throw ConvoyException.illegalArgument(
          "field [%s] has no doc values to sort or aggregate on; use a keyword field instead"
              .formatted(name));
    }
    return field;
  }

  public static boolean hasDocValues(MappedField field) {
    return field.type() != FieldType.TEXT && field.hasDocValues();
  }

  /** A field with doc values has the same column as an indexed one. */
  public static boolean isSearchable(MappedField field) {
    return field.indexed() || hasDocValues(field);
  }

  /** Returns a field with default parameters that belongs to no mapping. */
  public static MappedField createField(String name, FieldType type) {
    return createField(name, type, DateFormat.DEFAULT);
  }

  public static MappedField createField(String name, FieldType type, DateFormat format) {
    return new MappedField(
        name,
        name,
        -1,
        type,
        true,
        true,
        Integer.MAX_VALUE,
        format,
        Analyzers.STANDARD,
        Analyzers.STANDARD,
        Rounding.NONE,
        Conversion.NONE,
        true,
        false,
        null,
        List.of());
  }

  /** Returns the format that tries those of the dates among {@code fields}, in order. */
  public static DateFormat combineDateFormats(Stream<MappedField> fields) {
    List<DateFormat> formats =
        fields
            .filter(field -> field.type() == FieldType.DATE)
            .map(MappedField::dateFormat)
            .distinct()
            .toList();
    if (formats.size() < 2) {
      return formats.isEmpty() ? DateFormat.DEFAULT : formats.getFirst();
    }
    return DateFormat.of(
        formats.stream().map(DateFormat::getPattern).distinct().collect(Collectors.joining("||")));
  }

  /**
   * Returns the type that holds the values of all {@code fields}, of which there is at least one.
   */
  public static FieldType findCommonType(List<MappedField> fields) {
    Set<FieldType> types = EnumSet.noneOf(FieldType.class);
    fields.forEach(field -> types.add(field.type()));
    if (types.size() == 1) {
      return fields.getFirst().type();
    }
    if (!types.stream().allMatch(FieldType::isStoredAsLong)) {
      return FieldType.KEYWORD;
    }
    if (types.stream().anyMatch(FieldType::isFloatingPoint)
        || types.contains(FieldType.UNSIGNED_LONG)) {
      return FieldType.DOUBLE;
    }
    return types.contains(FieldType.DATE) ? FieldType.DATE : FieldType.LONG;
  }

  public static boolean hasUnsignedType(List<MappedField> fields) {
    for (MappedField field : fields) {
      if (field.type() == FieldType.UNSIGNED_LONG) {
        return true;
      }
    }
    return false;
  }

  /** Returns the 400 for a query, sort or aggregation that cannot use this type of field. */
  public static ConvoyException createTypeError(MappedField field, String operation) {
    return ConvoyException.illegalArgument(
        "field [%s] of type [%s] does not support [%s]"
            .formatted(field.name(), field.type().getJsonName(), operation));
  }
}
