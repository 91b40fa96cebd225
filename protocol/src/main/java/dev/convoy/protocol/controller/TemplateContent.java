package dev.convoy.protocol.controller;

import dev.convoy.model.proto.Resource;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What a template gives a new index.
 *
 * @param settings flat keys with the {@code index.} prefix
 * @param mappings JSON documents, of which a later one overrides an earlier one
 */
record TemplateContent(Map<String, String> settings, List<String> mappings, List<String> aliases) {
  static final TemplateContent EMPTY = new TemplateContent(Map.of(), List.of(), List.of());

  /** Parses and validates the field {@code template} of {@code body}, except for its mapping. */
  static TemplateContent parse(JsonNode body) {
    JsonNode template = JsonFields.getObject(body, "template", "settings", "mappings", "aliases");
    Map<String, String> settings =
        Settings.flattenIndexSettings(template.path("settings")).getUpdatedMap();
    IndexSettings.validate(settings);
    return new TemplateContent(
        settings,
        template.hasNonNull("mappings") ? List.of(template.path("mappings").toString()) : List.of(),
        Aliases.parseNames(template.path("aliases")));
  }

  static TemplateContent parseComponent(Resource component) {
    return parse(
        JsonFields.parseObject(
            component.getJson(), "component_template", "template", "version", "_meta"));
  }

  TemplateContent overrideWith(TemplateContent later) {
    Map<String, String> mergedSettings = new TreeMap<>(settings);
    mergedSettings.putAll(later.settings);
    return new TemplateContent(
        mergedSettings,
        Stream.concat(mappings.stream(), later.mappings.stream()).toList(),
        Lists.computeUnion(aliases, later.aliases));
  }
}
