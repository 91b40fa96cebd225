package dev.convoy.index.search.query;

import dev.convoy.index.search.common.Options;
import dev.convoy.model.Json;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The body of a query on one field: {@code {field: value}} or {@code {field: {options}}}. */
record FieldClause(String field, Options options) {
  /** The short form's value becomes the option {@code supportedKeys[0]}. */
  static FieldClause parse(String type, JsonNode body, String... supportedKeys) {
    Map.Entry<String, JsonNode> entry = Options.getSingleEntry(type, body);
    JsonNode value = entry.getValue();
    JsonNode options =
        value.isObject() ? value : Json.MAPPER.createObjectNode().set(supportedKeys[0], value);
    return new FieldClause(entry.getKey(), Options.parse(type, options, supportedKeys));
  }
}
