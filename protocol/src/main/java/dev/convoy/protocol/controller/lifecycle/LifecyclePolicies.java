package dev.convoy.protocol.controller.lifecycle;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.catalog.IndexTemplate;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.settings.DataRetention;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.Names;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lifecycle policies of one cluster state, and the rules for which indices may use them. */
public final class LifecyclePolicies {
  private final ClusterState state;
  private final Map<String, LifecyclePolicy> parsedPolicies = new HashMap<>();
  private final Map<String, Predicate<String>> confirmedPoliciesByTarget = new HashMap<>();

  public LifecyclePolicies(ClusterState state) {
    this.state = state;
  }

  /** Returns the name of the policy in {@code settings}, or an empty string. */
  public static String getPolicyName(Map<String, String> settings) {
    return settings.getOrDefault(IndexSettings.LIFECYCLE_NAME, "");
  }

  /** Returns the body of a stored or built-in policy. */
  static @Nullable String findPolicyJson(ClusterState state, String name) {
    Resource resource = state.findResource(Resource.Kind.LIFECYCLE_POLICY, name);
    return resource == null ? DataRetention.findPolicyJson(name) : resource.getJson();
  }

  /** Returns why the policy that {@code index} names has no effect on it, or null. */
  public @Nullable String findProblem(IndexInfo index) {
    String name = getPolicyName(index.getSettingsMap());
    if (RetentionHolds.isHeld(name)) {
      String policyName = RetentionHolds.removeHold(name);
      return ("index [%s] is held and does not expire, because a merge or a restore would shorten its"
              + " retention. Check lifecycle policy [%s] and %sset [%s]")
          .formatted(
              index.getName(),
              policyName,
              DataRetention.isBuiltIn(policyName) ? "" : "put it again, or ",
              IndexSettings.LIFECYCLE_NAME);
    }
    if (!name.isEmpty() && findPolicyJson(state, name) == null) {
      return "lifecycle policy [%s] of index [%s] does not exist".formatted(name, index.getName());
    }
    String problem = getPolicy(name).problem();
    if (problem != null) {
      return "lifecycle policy [%s] of index [%s] is invalid and deletes nothing: %s"
          .formatted(name, index.getName(), problem);
    }
    return index.getStream().isEmpty() ? findConflict(name, false, "index", index.getName()) : null;
  }

  /** Returns the number of policies whose delete phase is paused, for some or all indices. */
  public long countPausedPolicies() {
    if (!Completeness.mayLackCatalogChange(state.cluster())) {
      return 0;
    }
    Stream<String> storedNames =
        state.listResources(Resource.Kind.LIFECYCLE_POLICY).stream()
            .map(Resource::getName)
            .filter(name -> isUnverified(Resource.Kind.LIFECYCLE_POLICY, name));
    Stream<String> indexNames =
        state
            .indexTable()
            .selectByOutline(
                index ->
                    index.getTemplateUnverified()
                        || DataRetention.isBuiltIn(getPolicyName(index.getSettingsMap())))
            .filter(index -> !ClusterState.isDeleted(index) && isPaused(index))
            .map(index -> getPolicyName(index.getSettingsMap()));
    return Stream.concat(storedNames, indexNames)
        .distinct()
        .filter(name -> getPolicy(name).hasDelete())
        .count();
  }

  /** Returns whether another cluster may hold a change that would keep {@code index} longer. */
  boolean isPaused(IndexInfo index) {
    String name = getPolicyName(index.getSettingsMap());
    return (DataRetention.isBuiltIn(name)
            ? mayLackPolicyName(index)
            : isUnverified(Resource.Kind.LIFECYCLE_POLICY, name))
        || awaitsTemplate(index);
  }

  /**
   * Returns whether another cluster may have named another policy for {@code index}. That is the
   * only way to extend a built-in policy, and a user confirms one by naming it again.
   */
  private boolean mayLackPolicyName(IndexInfo index) {
    if (!Completeness.mayLackCatalogChange(state.cluster())) {
      return false;
    }
    if (RetentionGuard.hasUsersPolicy(state, index)) {
      String key = ChangeKeys.forSetting(index.getUuid(), IndexSettings.LIFECYCLE_NAME);
      return mayBeReplaced(CatalogChanges.getOrigin(state, key));
    }
    // A local index gets its origin at the promotion, and another cluster may have a copy of it.
    return !index.getTemplateUnverified()
        || index.getWasLocal()
        || mayBeReplaced(index.getOrigin());
  }

  /**
   * Returns whether {@code index} may have its policy from a replaced template. A user confirms the
   * policy by naming it for the index, or by putting a template that names it.
   */
  private boolean awaitsTemplate(IndexInfo index) {
    if (!index.getTemplateUnverified()
        || !Completeness.mayLackCatalogChange(state.cluster())
        || RetentionGuard.hasUsersPolicy(state, index)) {
      return false;
    }
    return confirmedPoliciesByTarget
        .computeIfAbsent(ClusterState.getAccessName(index), this::createConfirmationTest)
        .negate()
        .test(getPolicyName(index.getSettingsMap()));
  }

  /** Selects the policy names that the template of {@code target} leaves in no doubt. */
  private Predicate<String> createConfirmationTest(String target) {
    IndexTemplate template = IndexTemplate.findMatching(state, target);
    if (template == null) {
      return _ -> true;
    }
    String policyName = template.findPolicyName(state);
    // A user who puts the template from which a merge has made a copy confirms the copy too.
    Stream<IndexTemplate> candidates =
        getChange(Resource.Kind.INDEX_TEMPLATE, template.name()).getIsAutomatic()
            ? IndexTemplate.listAll(state).stream()
                .filter(other -> Names.matchesAny(other.patterns(), target))
                .filter(other -> Objects.equals(policyName, other.findPolicyName(state)))
            : Stream.of(template);
    boolean isConfirmed = candidates.anyMatch(this::isConfirmed);
    return name -> isConfirmed && name.equals(policyName);
  }

  private boolean isConfirmed(IndexTemplate template) {
    return !isUnverified(Resource.Kind.INDEX_TEMPLATE, template.name())
        && template.componentNames().stream()
            .noneMatch(name -> isUnverified(Resource.Kind.COMPONENT_TEMPLATE, name));
  }

  /**
   * Returns whether another cluster may hold a newer version of the resource, or of the one from
   * which a merge has derived it.
   */
  private boolean isUnverified(Resource.Kind kind, String name) {
    if (!Completeness.mayLackCatalogChange(state.cluster())
        || state.findResource(kind, name) == null) {
      return false;
    }
    CatalogChange change = getChange(kind, name);
    return change.getIsAutomatic() || mayBeReplaced(change.getOrigin());
  }

  private boolean mayBeReplaced(IndexOrigin origin) {
    return Completeness.mayLackCatalogChangeAfter(state.cluster(), origin.getIncarnation());
  }

  private CatalogChange getChange(Resource.Kind kind, String name) {
    return CatalogChanges.getChange(
        state, ChangeKeys.forResource(Resource.newBuilder().setKind(kind).setName(name).build()));
  }

  /** Returns {@link LifecyclePolicy#NONE} if {@code index} names no policy or a missing one. */
  public LifecyclePolicy getPolicy(IndexInfo index) {
    return getPolicy(getPolicyName(index.getSettingsMap()));
  }

  /** A held index still rolls over. */
  public LifecyclePolicy getPolicy(String name) {
    if (RetentionHolds.isHeld(name)) {
      return getPolicy(RetentionHolds.removeHold(name)).withoutDelete();
    }
    return parsedPolicies.computeIfAbsent(
        name,
        _ -> {
          String json = findPolicyJson(state, name);
          return json == null ? LifecyclePolicy.NONE : LifecyclePolicy.parse(json);
        });
  }

  /** Fails if the policy of {@code index} cannot work. Any policy works after a rollover. */
  public void checkIndex(IndexInfo index) {
    if (!RunningTime.isRolledOver(index)) {
      checkTarget(index.getSettingsMap(), !index.getStream().isEmpty(), "index", index.getName());
    }
  }

  /** Fails if the policy of {@code template} cannot work on what the template creates. */
  public void checkTemplate(IndexTemplate template) {
    checkTarget(
        template.composeContent(state).settings(),
        template.createsStream(),
        "index template",
        template.name());
  }

  /** Fails if policy {@code name} cannot work on an index or a template that names it. */
  public void checkUsers(String name) {
    listIndices(name).forEach(this::checkIndex);
    IndexTemplate.listAll(state).stream()
        .filter(template -> name.equals(template.findPolicyName(state)))
        .forEach(this::checkTemplate);
  }

  public void checkUnused(String name) {
    List<String> examples = listIndices(name).map(IndexInfo::getName).limit(3).toList();
    if (!examples.isEmpty()) {
      throw ConvoyException.illegalArgument(
          "cannot delete lifecycle policy [%s] while indices use it, such as %s"
              .formatted(name, examples));
    }
  }

  Stream<IndexInfo> listIndices(String policyName) {
    return state
        .indexTable()
        .selectByOutline(
            index ->
                RetentionHolds.removeHold(getPolicyName(index.getSettingsMap()))
                    .equals(policyName));
  }

  private void checkTarget(
      Map<String, String> settings, boolean isStream, String targetKind, String targetName) {
    String conflict = findConflict(getPolicyName(settings), isStream, targetKind, targetName);
    if (conflict != null) {
      throw ConvoyException.illegalArgument(conflict);
    }
  }

  private @Nullable String findConflict(
      String policyName, boolean isStream, String targetKind, String targetName) {
    LifecyclePolicy policy = getPolicy(policyName);
    String reason;
    if (!isStream && policy.hasRollover()) {
      reason = "its [rollover] action requires a data stream";
    } else if (isStream && policy.hasDelete() && !policy.hasRollover()) {
      reason =
          "a data stream's write index is never deleted, so [delete] requires a [rollover] action";
    } else {
      return null;
    }
    return "lifecycle policy [%s] cannot manage %s [%s]: %s"
        .formatted(policyName, targetKind, targetName, reason);
  }
}
