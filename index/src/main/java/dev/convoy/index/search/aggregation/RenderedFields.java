package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.common.FieldDefinitions;
import dev.convoy.index.search.common.Fields;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the one definition by which each aggregated field is rendered. Only indices with matches
 * decide its type, and the newest of them its date format.
 */
public final class RenderedFields {
  private final FieldDefinitions matched;
  private final FieldDefinitions target;
  private final Map<String, Optional<MappedField>> selected = new HashMap<>();

  /** {@code target} is null if the searched indices have one mapping. */
  public RenderedFields(FieldDefinitions matched, @Nullable FieldDefinitions target) {
    this.matched = matched;
    this.target = target == null ? new FieldDefinitions() : target;
  }

  /** Returns nothing if no index maps the field. */
  Optional<MappedField> findField(String name) {
    return selected.computeIfAbsent(name, this::selectField);
  }

  /** Returns a key of an index in which a field that is rendered as a keyword has another type. */
  String convertToKeyword(String name, Object key) {
    List<MappedField> numeric =
        listMatched(name).stream().filter(field -> field.type().isStoredAsLong()).toList();
    if (key instanceof Long number && !numeric.isEmpty()) {
      FieldType type = Fields.findCommonType(numeric);
      if (type == FieldType.DATE) {
        return numeric.stream()
            .filter(field -> field.type() == type)
            .findFirst()
            .orElseThrow()
            .dateFormat()
            .formatMillis(number);
      }
      if (type == FieldType.BOOLEAN) {
        return Boolean.toString(number != 0);
      }
    }
    return key.toString();
  }

  private Optional<MappedField> selectField(String name) {
    List<MappedField> fields = listMatched(name);
    List<MappedField> all =
        Stream.concat(fields.stream(), target.listDefinitions(name).stream()).toList();
    if (all.size() < 2) {
      return all.stream().findFirst();
    }
    FieldType type = fields.isEmpty() ? all.getFirst().type() : Fields.findCommonType(fields);
    return Optional.of(Fields.createField(name, type, Fields.combineDateFormats(all.stream())));
  }

  /** The order does not depend on which node answered first. */
  private List<MappedField> listMatched(String name) {
    return matched.listDefinitions(name).stream()
        .sorted(
            Comparator.comparingInt(target::findIndex)
                .thenComparing(field -> field.dateFormat().getPattern()))
        .toList();
  }
}
