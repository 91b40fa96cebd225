package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.common.FieldDefinitions;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.KeywordText;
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
  private final Map<String, KeywordText> keywordTexts = new HashMap<>();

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
    return keywordTexts
        .computeIfAbsent(name, _ -> KeywordText.of(listMatched(name)))
        .formatKey(key);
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
