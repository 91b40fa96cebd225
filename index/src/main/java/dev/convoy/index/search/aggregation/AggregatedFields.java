package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.DateFormat;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.common.Fields;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The types and date formats of the aggregated fields, which decide how results are rendered. */
public final class AggregatedFields {
  /** Where indices disagree, a fixed order picks the same definition on every copy. */
  private static final Comparator<MappedField> PRECEDENCE =
      Comparator.comparing(MappedField::type)
          .thenComparing(field -> field.dateFormat().getPattern());

  private final Map<String, MappedField> fieldsByName = new HashMap<>();

  public void addAll(AggregatedFields other) {
    other.fieldsByName.values().forEach(this::add);
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(fieldsByName.size());
    for (MappedField field : fieldsByName.values()) {
      output.writeString(field.name());
      output.writeString(field.type().name());
      output.writeString(
          field.dateFormat().equals(DateFormat.DEFAULT) ? "" : field.dateFormat().getPattern());
    }
  }

  public static AggregatedFields readFrom(ByteReader input) {
    var fields = new AggregatedFields();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      String name = input.readString();
      FieldType type = FieldType.valueOf(input.readString());
      String pattern = input.readString();
      DateFormat format = pattern.isEmpty() ? DateFormat.DEFAULT : DateFormat.of(pattern);
      fields.add(Fields.createField(name, type, format));
    }
    return fields;
  }

  void add(MappedField field) {
    fieldsByName.merge(field.name(), field, BinaryOperator.maxBy(PRECEDENCE));
  }

  @Nullable MappedField find(String name) {
    return fieldsByName.get(name);
  }
}
