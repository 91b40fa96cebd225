package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Wildcards;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.settings.JsonFields;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.settings.Settings;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A composable index template. */
public record IndexTemplate(
    String name,
    List<String> patterns,
    long priority,
    boolean createsStream,
    List<String> componentNames,
    List<String> optionalComponentNames,
    TemplateContent ownContent) {
  /** Replaced and deleted templates that the cache may hold. One can take megabytes. */
  private static final int MAX_OBSOLETE_TEMPLATES = 4;

  /** Every rollover matches its stream against all templates. */
  private static final Map<Resource, IndexTemplate> CACHE = new ConcurrentHashMap<>();

  /**
   * Returns the matching template with the highest priority, or null. Only mirroring and merging
   * leave two of equal priority. Then a stream keeps its own, and otherwise the longer retention
   * wins.
   */
  public static @Nullable IndexTemplate findMatching(ClusterState state, String indexName) {
    return findMatching(listAll(state), state, indexName);
  }

  static @Nullable IndexTemplate findMatching(
      List<IndexTemplate> templates, ClusterState state, String indexName) {
    String current =
        state.streams().getOrDefault(indexName, StreamInfo.getDefaultInstance()).getTemplate();
    return templates.stream()
        .filter(template -> Names.matchesAny(template.patterns, indexName))
        .filter(template -> ConflictStreamName.mayApply(template, indexName))
        .max(
            Comparator.comparingLong(IndexTemplate::priority)
                .thenComparing(template -> template.name.equals(current))
                .thenComparingLong(template -> template.getRetentionMillis(state)))
        .orElse(null);
  }

  public static List<IndexTemplate> listAll(ClusterState state) {
    List<Resource> resources = state.listResources(Resource.Kind.INDEX_TEMPLATE);
    if (CACHE.size() > resources.size() + MAX_OBSOLETE_TEMPLATES) {
      CACHE.keySet().retainAll(Set.copyOf(resources));
    }
    return resources.stream()
        .map(resource -> CACHE.computeIfAbsent(resource, IndexTemplate::parse))
        .toList();
  }

  /** Parses and validates everything but the mapping. */
  public static IndexTemplate parse(Resource resource) {
    JsonNode body =
        JsonFields.parseObject(
            resource.getJson(),
            "index_template",
            "index_patterns",
            "template",
            "data_stream",
            "priority",
            "version",
            "_meta",
            "composed_of",
            "ignore_missing_component_templates",
            "allow_auto_create",
            "deprecated");
    JsonFields.checkOneOf(body, "allow_auto_create", "true");
    List<String> patterns = JsonFields.getStrings(body, "index_patterns");
    if (patterns.isEmpty()) {
      throw new ConvoyException(
          ErrorCode.REQUEST_VALIDATION, "Validation Failed: 1: index patterns are missing;");
    }
    patterns.forEach(pattern -> Names.checkResourceName(pattern.replace('*', 'x')));
    JsonNode dataStream =
        JsonFields.getObject(
            body, "data_stream", "timestamp_field", "hidden", "allow_custom_routing");
    JsonFields.checkOneOf(dataStream, "hidden", "false");
    JsonFields.checkOneOf(dataStream, "allow_custom_routing", "false");
    for (String field :
        JsonFields.getStrings(
            JsonFields.getObject(dataStream, "timestamp_field", "name"), "name")) {
      Settings.requireOneOf(Streams.TIMESTAMP_FIELD)
          .validate("data_stream.timestamp_field.name", field);
    }
    String priority =
        body.hasNonNull("priority")
            ? JsonFields.formatScalar("priority", body.path("priority"))
            : "0";
    return new IndexTemplate(
        resource.getName(),
        patterns,
        Settings.parseInteger("priority", priority, 0, Long.MAX_VALUE),
        dataStream.isObject(),
        JsonFields.getStrings(body, "composed_of"),
        JsonFields.getStrings(body, "ignore_missing_component_templates"),
        TemplateContent.parse(body));
  }

  /** Applies the component templates in their order, and then this template's own content. */
  public TemplateContent composeContent(ClusterState state) {
    TemplateContent content = TemplateContent.EMPTY;
    for (String componentName : componentNames) {
      Resource component = state.findResource(Resource.Kind.COMPONENT_TEMPLATE, componentName);
      if (component == null && optionalComponentNames.contains(componentName)) {
        continue;
      }
      if (component == null) {
        throw new ConvoyException(
            ErrorCode.INVALID_INDEX_TEMPLATE,
            "index template [%s] needs the component template [%s]".formatted(name, componentName));
      }
      content = content.overrideWith(TemplateContent.parseComponent(component));
    }
    return content.overrideWith(ownContent).applyRetention();
  }

  /** Returns the policy's name, which is empty for none, or null if a component is missing. */
  public @Nullable String findPolicyName(ClusterState state) {
    try {
      return LifecyclePolicies.getPolicyName(composeContent(state).settings());
    } catch (ConvoyException missingComponent) {
      return null;
    }
  }

  /** Returns whether some name matches both templates. */
  boolean overlaps(IndexTemplate other) {
    return patterns.stream()
        .filter(first -> ConflictStreamName.mayApply(other, first))
        .anyMatch(
            first ->
                other.patterns.stream()
                    .filter(second -> ConflictStreamName.mayApply(this, second))
                    .anyMatch(second -> patternsOverlap(first, second)));
  }

  private long getRetentionMillis(ClusterState state) {
    String policyName = Objects.requireNonNullElse(findPolicyName(state), "");
    return new LifecyclePolicies(state).getPolicy(policyName).retentionMillis();
  }

  private static boolean patternsOverlap(String first, String second) {
    if (!first.contains("*") || !second.contains("*")) {
      return Wildcards.matches(first, second) || Wildcards.matches(second, first);
    }
    // The wildcards absorb each other's inner parts, so only the two ends can conflict.
    String firstPrefix = first.substring(0, first.indexOf('*'));
    String secondPrefix = second.substring(0, second.indexOf('*'));
    String firstSuffix = first.substring(first.lastIndexOf('*') + 1);
    String secondSuffix = second.substring(second.lastIndexOf('*') + 1);
    return (firstPrefix.startsWith(secondPrefix) || secondPrefix.startsWith(firstPrefix))
        && (firstSuffix.endsWith(secondSuffix) || secondSuffix.endsWith(firstSuffix));
  }
}
