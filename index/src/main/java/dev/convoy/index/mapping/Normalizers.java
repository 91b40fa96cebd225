package dev.convoy.index.mapping;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.custom.CustomAnalyzer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The normalizers of keyword fields. A copy indexes from its log alone, so a field's definition
 * repeats the filters of a normalizer that the index settings define.
 */
public final class Normalizers {
  static final String PARAMETER = "normalizer";
  static final String FILTERS_PARAMETER = "normalizer_filter";

  private static final String BUILT_IN = "lowercase";
  private static final List<String> FILTERS =
      List.of("asciifolding", "lowercase", "trim", "uppercase");
  private static final LoadingCache<String, Analyzer> ANALYZERS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(256)
          .build(Normalizers::createAnalyzer);

  private Normalizers() {}

  /** Returns {@code mappingJson} with the filters of each normalizer that {@code settings} has. */
  public static String inlineFilters(String mappingJson, Map<String, String> settings) {
    if (!mappingJson.contains(PARAMETER)) {
      return mappingJson;
    }
    JsonNode root = Json.MAPPER.readTree(mappingJson);
    visitDefinitions(
        MappingNormalizer.unwrapRoot(root),
        definition -> {
          String prefix = "index.analysis.normalizer." + definition.path(PARAMETER).asString("");
          if (settings.containsKey(prefix + ".filter") || settings.containsKey(prefix + ".type")) {
            definition.put(FILTERS_PARAMETER, settings.getOrDefault(prefix + ".filter", ""));
          }
        });
    return root.toString();
  }

  /** Throws a 400 if a definition in {@code root} names a normalizer without its filters. */
  static void checkDefined(JsonNode root) {
    visitDefinitions(
        root,
        definition -> {
          String name = definition.path(PARAMETER).asString(BUILT_IN);
          if (!name.equals(BUILT_IN) && !definition.has(FILTERS_PARAMETER)) {
            throw Mapping.createParsingError(
                "normalizer [" + name + "] is not in the index settings");
          }
        });
  }

  static Conversion createConversion(JsonNode definition) {
    return new Conversion.Normalized(definition.path(FILTERS_PARAMETER).asString(BUILT_IN));
  }

  /** Throws a 400 for an unknown filter. */
  static Analyzer getAnalyzer(String filters) {
    return ANALYZERS.get(filters);
  }

  private static Analyzer createAnalyzer(String filters) throws IOException {
    CustomAnalyzer.Builder builder = CustomAnalyzer.builder().withTokenizer("keyword");
    List<String> names = filters.isEmpty() ? List.of() : List.of(filters.split(",", -1));
    if (!FILTERS.containsAll(names) || names.size() > FILTERS.size()) {
      throw ConvoyException.illegalArgument(
          "a normalizer takes each of the filters %s once, but has [%.100s]"
              .formatted(FILTERS, filters));
    }
    for (String name : names) {
      builder.addTokenFilter(name);
    }
    return builder.build();
  }

  private static void visitDefinitions(JsonNode definition, Consumer<ObjectNode> visitor) {
    if (definition instanceof ObjectNode object && object.path(PARAMETER).isString()) {
      visitor.accept(object);
    }
    definition.path("properties").forEach(child -> visitDefinitions(child, visitor));
    definition.path("fields").forEach(child -> visitDefinitions(child, visitor));
    for (JsonNode namedTemplate : definition.path("dynamic_templates")) {
      namedTemplate.forEach(template -> visitDefinitions(template.path("mapping"), visitor));
    }
  }
}
