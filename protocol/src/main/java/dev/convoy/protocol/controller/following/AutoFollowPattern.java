package dev.convoy.protocol.controller.following;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.settings.JsonFields;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.settings.Settings;
import dev.convoy.protocol.controller.settings.WildcardIntersection;
import dev.convoy.protocol.controller.state.Lists;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Selects the streams and plain indices of the leader that this cluster follows. */
public record AutoFollowPattern(
    String remoteCluster, List<String> included, List<String> excluded) {
  private static final String FAILBACK_NAME = "failback";

  public static AutoFollowPattern parse(Resource resource) {
    return parseJson(resource.getJson());
  }

  private static AutoFollowPattern parseJson(String json) {
    JsonNode body =
        JsonFields.parseObject(
            json,
            "auto_follow_pattern",
            "remote_cluster",
            "leader_index_patterns",
            "leader_index_exclusion_patterns",
            "follow_index_pattern");
    List<String> remoteClusters = JsonFields.getStrings(body, "remote_cluster");
    List<String> included = JsonFields.getStrings(body, "leader_index_patterns");
    if (remoteClusters.size() != 1 || included.isEmpty()) {
      throw ConvoyException.illegalArgument(
          "an auto-follow pattern requires one [remote_cluster] and [leader_index_patterns]");
    }
    // Names must be equal everywhere, or clients could not fail over.
    for (String pattern : JsonFields.getStrings(body, "follow_index_pattern")) {
      Settings.requireOneOf("{{leader_index}}").validate("follow_index_pattern", pattern);
    }
    return new AutoFollowPattern(
        remoteClusters.getFirst(),
        included,
        JsonFields.getStrings(body, "leader_index_exclusion_patterns"));
  }

  /**
   * Returns a test for the names that any pattern of {@code state} selects. A merge's rename does
   * not change that, since a follower needs the renamed index to tell that a name is split.
   */
  static Predicate<String> createMatcher(ClusterState state) {
    List<AutoFollowPattern> patterns =
        listBodies(state).stream().map(AutoFollowPattern::parseJson).toList();
    return name -> patterns.stream().anyMatch(pattern -> pattern.selectsName(name));
  }

  private boolean selectsName(String name) {
    String originalName = Names.getOriginalName(name);
    return !Names.matchesAny(excluded, originalName)
        && (Names.matchesAny(included, originalName) || matchesLiterally(name));
  }

  private boolean matchesLiterally(String name) {
    return Names.matchesAny(included, name) && !Names.matchesAny(excluded, name);
  }

  /** Ignores the original of a recovered name, as the releases did that stored some of these. */
  static Predicate<String> createMatcher(List<String> bodies) {
    List<AutoFollowPattern> patterns = bodies.stream().map(AutoFollowPattern::parseJson).toList();
    return name -> patterns.stream().anyMatch(pattern -> pattern.matchesLiterally(name));
  }

  /** Returns the JSON of each pattern of {@code state}. */
  static List<String> listBodies(ClusterState state) {
    return state.listResources(Resource.Kind.AUTO_FOLLOW_PATTERN).stream()
        .map(Resource::getJson)
        .toList();
  }

  /** Returns patterns that select only names that both lists select. */
  static List<String> intersectBodies(List<String> bodies, List<String> otherBodies) {
    List<AutoFollowPattern> others =
        otherBodies.stream().map(AutoFollowPattern::parseJson).toList();
    Set<String> result = new LinkedHashSet<>();
    for (String body : bodies) {
      AutoFollowPattern pattern = parseJson(body);
      if (others.stream().anyMatch(other -> other.containsPattern(pattern))) {
        result.add(body);
      } else {
        others.stream()
            .map(pattern::intersectPattern)
            .filter(common -> !common.included.isEmpty())
            .forEach(common -> result.add(common.toJson()));
      }
    }
    return List.copyOf(result);
  }

  /** An expression that matches the text of another one matches all of that one's names. */
  private boolean containsPattern(AutoFollowPattern other) {
    return other.included.stream().allMatch(text -> Names.matchesAny(included, text))
        && other.excluded.containsAll(excluded);
  }

  private AutoFollowPattern intersectPattern(AutoFollowPattern other) {
    return new AutoFollowPattern(
        remoteCluster,
        WildcardIntersection.intersectLists(included, other.included),
        Lists.computeUnion(excluded, other.excluded));
  }

  private String toJson() {
    ObjectNode body = Json.MAPPER.createObjectNode().put("remote_cluster", remoteCluster);
    included.forEach(body.putArray("leader_index_patterns")::add);
    excluded.forEach(body.putArray("leader_index_exclusion_patterns")::add);
    return body.toString();
  }

  static boolean hasFailbackPattern(ClusterState state) {
    return state.findResource(Resource.Kind.AUTO_FOLLOW_PATTERN, FAILBACK_NAME) != null;
  }

  /** Returns the pattern with which a former leader follows everything in {@code leader}. */
  public static Resource createFailbackPattern(String leader) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("remote_cluster", leader);
    body.putArray("leader_index_patterns").add("*");
    return Resource.newBuilder()
        .setKind(Resource.Kind.AUTO_FOLLOW_PATTERN)
        .setName(FAILBACK_NAME)
        .setJson(body.toString())
        .build();
  }
}
