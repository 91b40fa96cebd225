package dev.convoy.index.search;

import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Tells from a search's text whether it can read a field. Compiling would not: a clause on a path
 * that the mapping lacks leaves no trace. Any word of the text counts as a possible name.
 */
public final class FieldMentions {
  /** These can hold a field's name, or a value that looks like one, but read no indexed value. */
  private static final Set<String> INDEPENDENT_OPTIONS =
      Set.of("_source", "stored_fields", "search_after", "pit");

  private static final Set<String> ALL_FIELD_QUERIES =
      Set.of("query_string", "simple_query_string", "multi_match");
  private static final Pattern SEPARATOR = Pattern.compile("[^\\p{L}\\p{N}_.@*-]+");
  private static final Pattern OPERATOR_OR_FIELD_TERM =
      Pattern.compile("AND|OR|NOT|[+-]?[\\w.@-]+:[\\w.@*?<>=-]+");

  private FieldMentions() {}

  /** Returns false only if {@code body} reads no indexed value at or below {@code path}. */
  public static boolean mayReadPath(JsonNode body, Mapping mapping, String path) {
    List<String> names =
        Stream.concat(
                Stream.of(path),
                mapping.listVisibleFields().stream()
                    .filter(field -> field.isAlias() && overlaps(field.columnName(), path))
                    .map(MappedField::name))
            .toList();
    return path.isEmpty()
        || body.propertyStream()
            .filter(option -> !INDEPENDENT_OPTIONS.contains(option.getKey()))
            .anyMatch(option -> mentionsName(option.getValue(), names));
  }

  private static boolean mentionsName(JsonNode node, List<String> names) {
    if (node.isString()) {
      return mentionsName(node.asString(), names);
    }
    return node.propertyStream()
            .anyMatch(
                property ->
                    mentionsName(property.getKey(), names)
                        || readsAllFields(property.getKey(), property.getValue()))
        || node.valueStream().anyMatch(child -> mentionsName(child, names));
  }

  private static boolean mentionsName(String text, List<String> names) {
    return Stream.concat(Stream.of(text), SEPARATOR.splitAsStream(text))
            .map(word -> word.startsWith("-") ? word.substring(1) : word)
            .anyMatch(word -> names.stream().anyMatch(name -> overlaps(word, name)))
        || names.stream()
            .anyMatch(
                name -> SEPARATOR.matcher(name).find() && text.replace("\\", "").contains(name));
  }

  private static boolean readsAllFields(String type, JsonNode options) {
    boolean hasDefaultFields =
        ALL_FIELD_QUERIES.contains(type)
            && options.path("fields").isEmpty()
            && !options.hasNonNull("default_field");
    return type.equals("wrapper")
        || (hasDefaultFields
            && !(type.equals("query_string")
                && Stream.of(options.path("query").asString("").strip().split("\\s+"))
                    .allMatch(OPERATOR_OR_FIELD_TERM.asMatchPredicate())));
  }

  /** Returns whether {@code pattern} can select {@code path}, a parent or a child of it. */
  private static boolean overlaps(String pattern, String path) {
    int wildcardIndex = pattern.indexOf('*');
    if (wildcardIndex >= 0) {
      String prefix = pattern.substring(0, wildcardIndex);
      return path.startsWith(prefix) || prefix.startsWith(path + ".");
    }
    return pattern.equals(path) || pattern.startsWith(path + ".") || path.startsWith(pattern + ".");
  }
}
