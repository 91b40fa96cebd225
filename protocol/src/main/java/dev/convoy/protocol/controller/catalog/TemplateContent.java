package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.Json;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.protocol.controller.settings.DataRetention;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.JsonFields;
import dev.convoy.protocol.controller.settings.Settings;
import dev.convoy.protocol.controller.state.Lists;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a template gives a new index.
 *
 * @param settings flat keys with the {@code index.} prefix
 * @param resetKeys the settings whose value is null, which undoes that of an earlier template
 * @param mappings JSON documents, of which a later one overrides an earlier one
 * @param retentionPolicyName see {@link DataRetention#parsePolicyName}
 */
public record TemplateContent(
    Map<String, String> settings,
    List<String> resetKeys,
    List<String> mappings,
    List<String> aliases,
    @Nullable String retentionPolicyName) {
  static final TemplateContent EMPTY =
      new TemplateContent(Map.of(), List.of(), List.of(), List.of());

  TemplateContent(
      Map<String, String> settings,
      List<String> resetKeys,
      List<String> mappings,
      List<String> aliases) {
    this(settings, resetKeys, mappings, aliases, null);
  }

  /**
   * Fails with status 400 unless a request may store the settings of {@code template}. Stored
   * templates are not checked again, so that a stricter release fails no rollover.
   */
  static void validateSettings(Resource template) {
    JsonNode settings = Json.MAPPER.readTree(template.getJson()).at("/template/settings");
    SettingsChange change = Settings.flattenIndexSettings(settings);
    IndexSettings.validate(change.getUpdatedMap());
    IndexSettings.checkResetKeys(change.getRemovedList());
  }

  /** Parses the field {@code template} of {@code body}, and validates its structure. */
  public static TemplateContent parse(JsonNode body) {
    JsonNode template =
        JsonFields.getObject(body, "template", "settings", "mappings", "aliases", "lifecycle");
    SettingsChange settings = Settings.flattenStoredIndexSettings(template.path("settings"));
    return new TemplateContent(
        settings.getUpdatedMap(),
        settings.getRemovedList(),
        template.hasNonNull("mappings") ? List.of(template.path("mappings").toString()) : List.of(),
        Aliases.parseNames(template.path("aliases")),
        DataRetention.parsePolicyName(template));
  }

  public static TemplateContent parseComponent(Resource component) {
    return parse(
        JsonFields.parseObject(
            component.getJson(),
            "component_template",
            "template",
            "version",
            "_meta",
            "deprecated"));
  }

  TemplateContent overrideWith(TemplateContent later) {
    Map<String, String> mergedSettings = new TreeMap<>(settings);
    later.resetKeys.forEach(mergedSettings::remove);
    mergedSettings.putAll(later.settings);
    return new TemplateContent(
        mergedSettings,
        Lists.computeUnion(resetKeys, later.resetKeys),
        Stream.concat(mappings.stream(), later.mappings.stream()).toList(),
        Lists.computeUnion(aliases, later.aliases),
        later.retentionPolicyName == null ? retentionPolicyName : later.retentionPolicyName);
  }

  /** Names the policy of {@code lifecycle}, unless a setting names or removes a policy. */
  TemplateContent applyRetention() {
    String key = IndexSettings.LIFECYCLE_NAME;
    return retentionPolicyName == null
            || retentionPolicyName.isEmpty()
            || settings.containsKey(key)
            || resetKeys.contains(key)
        ? this
        : overrideWith(
            new TemplateContent(Map.of(key, retentionPolicyName), List.of(), List.of(), List.of()));
  }
}
