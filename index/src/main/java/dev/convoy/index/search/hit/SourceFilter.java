package dev.convoy.index.search.hit;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.Json;
import dev.convoy.model.Wildcards;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code _source} option: which parts of a stored source a response shows. */
public record SourceFilter(boolean enabled, List<String> includes, List<String> excludes) {
  private static final SourceFilter ALL = new SourceFilter(true, List.of(), List.of());
  private static final SourceFilter NONE = new SourceFilter(false, List.of(), List.of());

  /** Keeps every digit of a decimal number. */
  private static final ObjectReader SOURCE_READER =
      Json.MAPPER.reader().with(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  public SourceFilter {
    SearchLimits.checkLimit(
        "the number of [_source] patterns",
        (long) includes.size() + excludes.size(),
        SearchLimits.MAX_CLAUSE_COUNT);
  }

  /** Parses a boolean, one or more patterns, or an object of includes and excludes. */
  public static SourceFilter parse(JsonNode node) {
    if (node.isMissingNode() || node.isBoolean()) {
      return node.isMissingNode() || node.booleanValue() ? ALL : NONE;
    }
    JsonNode body = node.isObject() ? node : Json.MAPPER.createObjectNode().set("includes", node);
    Options options = Options.parse("_source", body, "includes", "excludes", "include", "exclude");
    return new SourceFilter(
        true,
        options.getStrings(options.has("include") ? "include" : "includes"),
        options.getStrings(options.has("exclude") ? "exclude" : "excludes"));
  }

  /** Returns {@code document} with the filtered source, which is empty if it is disabled. */
  public StoredDocument apply(StoredDocument document) {
    if (enabled && includes.isEmpty() && excludes.isEmpty()) {
      return document;
    }
    byte[] source = new byte[0];
    if (enabled) {
      JsonNode tree = SOURCE_READER.readTree(document.source());
      source = Json.MAPPER.writeValueAsBytes(filterObject(tree, "", includes.isEmpty()));
    }
    return new StoredDocument(
        document.id(), document.seqNo(), document.primaryTerm(), document.version(), source);
  }

  /** Writes the {@code _source} property of a document that {@link #apply} returned, if enabled. */
  public void render(JsonOutput output, StoredDocument document) {
    if (enabled) {
      output.getGenerator().writeName("_source");
      output.writeRawValue(document.source(), document.source().length);
    }
  }

  private ObjectNode filterObject(JsonNode object, String prefix, boolean parentIncluded) {
    ObjectNode filtered = Json.MAPPER.createObjectNode();
    for (Map.Entry<String, JsonNode> property : object.properties()) {
      String path = prefix + property.getKey();
      if (!matchesPathOrParent(excludes, path)) {
        boolean included = parentIncluded || matchesPathOrParent(includes, path);
        JsonNode value = filterValue(property.getValue(), path, included);
        if (value != null) {
          filtered.set(property.getKey(), value);
        }
      }
    }
    return filtered;
  }

  /** Returns null if nothing of {@code value} is selected. */
  private @Nullable JsonNode filterValue(JsonNode value, String path, boolean included) {
    if (!value.isContainer()) {
      return included ? value : null;
    }
    JsonNode filtered =
        value.isObject()
            ? filterObject(value, path + ".", included)
            : filterArray(value, path, included);
    return included || !filtered.isEmpty() ? filtered : null;
  }

  private ArrayNode filterArray(JsonNode array, String path, boolean included) {
    ArrayNode filtered = Json.MAPPER.createArrayNode();
    for (JsonNode element : array) {
      JsonNode value = filterValue(element, path, included);
      if (value != null) {
        filtered.add(value);
      }
    }
    return filtered;
  }

  /** Parents are checked too because a property name may itself contain dots. */
  private static boolean matchesPathOrParent(List<String> patterns, String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('.', end - 1)) {
      String candidate = path.substring(0, end);
      for (String pattern : patterns) {
        if (Wildcards.matches(pattern, candidate)) {
          return true;
        }
      }
    }
    return false;
  }
}
