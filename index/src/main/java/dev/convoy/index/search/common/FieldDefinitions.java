package dev.convoy.index.search.common;

import dev.convoy.index.mapping.DateFormat;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The distinct types and date formats of fields over several mappings, in the order of addition.
 */
public final class FieldDefinitions {
  private final Map<String, List<MappedField>> definitionsByName = new HashMap<>();
  private final boolean usesKeywordText;

  public FieldDefinitions() {
    this(false);
  }

  /**
   * {@code usesKeywordText} requires that every node of the search supports {@link KeywordText}.
   */
  public FieldDefinitions(boolean usesKeywordText) {
    this.usesKeywordText = usesKeywordText;
  }

  public static FieldDefinitions readFrom(ByteReader input) {
    return readFrom(input, false);
  }

  public static FieldDefinitions readFrom(ByteReader input, boolean usesKeywordText) {
    var fields = new FieldDefinitions(usesKeywordText);
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      String name = input.readString();
      FieldType type = FieldType.findByJsonName(input.readString().toLowerCase(Locale.ROOT));
      if (type == null) {
        throw new CorruptDataException("unknown type of field " + name);
      }
      String pattern = input.readString();
      DateFormat format = pattern.isEmpty() ? DateFormat.DEFAULT : DateFormat.of(pattern);
      fields.add(Fields.createField(name, type, format));
    }
    return fields;
  }

  public void writeTo(ByteWriter output) {
    List<MappedField> fields = new ArrayList<>();
    definitionsByName.values().forEach(fields::addAll);
    output.writeVarLong(fields.size());
    for (MappedField field : fields) {
      output.writeString(field.name());
      output.writeString(field.type().name());
      output.writeString(
          field.dateFormat().equals(DateFormat.DEFAULT) ? "" : field.dateFormat().getPattern());
    }
  }

  /** The request carries this as a flag; {@link #writeTo} omits it. */
  public boolean usesKeywordText() {
    return usesKeywordText;
  }

  public void add(MappedField field) {
    List<MappedField> definitions =
        definitionsByName.computeIfAbsent(field.name(), _ -> new ArrayList<>(1));
    if (findIndex(field) < 0) {
      definitions.add(field);
    }
  }

  public void addAll(FieldDefinitions other) {
    other.definitionsByName.values().forEach(definitions -> definitions.forEach(this::add));
  }

  public List<MappedField> listDefinitions(String name) {
    return definitionsByName.getOrDefault(name, List.of());
  }

  /** Returns the index of an equal definition in {@link #listDefinitions}, or -1. */
  public int findIndex(MappedField field) {
    List<MappedField> definitions = listDefinitions(field.name());
    for (int index = 0; index < definitions.size(); index++) {
      MappedField other = definitions.get(index);
      if (other.type() == field.type()
          && other.dateFormat().getPattern().equals(field.dateFormat().getPattern())) {
        return index;
      }
    }
    return -1;
  }
}
