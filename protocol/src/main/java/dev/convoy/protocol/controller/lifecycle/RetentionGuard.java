package dev.convoy.protocol.controller.lifecycle;

import static dev.convoy.protocol.controller.settings.IndexSettings.LIFECYCLE_NAME;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.IndexTemplate;
import dev.convoy.protocol.controller.catalog.LocalSettings;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.catalog.TemplateContent;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.merge.IndexMerges;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps the former retention of selected indices and templates, if necessary through copies of
 * their policies. No policy, a missing one, a held one and one that cannot delete the index are the
 * longest.
 *
 * <p>It compares the transaction's catalog with a former one, so call it after the changes.
 */
public final class RetentionGuard {
  private static final System.Logger LOGGER = System.getLogger(RetentionGuard.class.getName());
  private static final String EMPTY_POLICY = "{\"policy\":{\"phases\":{}}}";

  /** Leaves room for the suffix in a name of 255 bytes, whatever its characters are. */
  private static final int MAX_PREFIX_CODE_POINTS = 55;

  private final Transaction transaction;
  private final ClusterState former;
  private final Map<String, LifecyclePolicy> policiesByJson = new HashMap<>();
  private final Map<String, String> copyNamesByPolicy = new HashMap<>();

  /** {@code former} is this cluster's catalog before the changes, or that of an adopted member. */
  public RetentionGuard(Transaction transaction, ClusterState former) {
    this.transaction = transaction;
    this.former = former;
  }

  /** Returns whether {@code resource} can decide the retention of an index. */
  public static boolean affectsRetention(Resource resource) {
    return switch (resource.getKind()) {
      case LIFECYCLE_POLICY, INDEX_TEMPLATE, COMPONENT_TEMPLATE -> true;
      default -> false;
    };
  }

  /** Returns the policy that deletes {@code index}. A hidden one is deleted with its target. */
  public static String getEffectivePolicyName(ClusterState state, IndexInfo index) {
    return getPolicyName(state.indices().getOrDefault(index.getMergedInto(), index));
  }

  /** Returns whether a user has named the policy of {@code index} since its creation. */
  public static boolean hasUsersPolicy(ClusterState state, IndexInfo index) {
    CatalogChange change =
        state.changes().get(ChangeKeys.forSetting(index.getUuid(), LIFECYCLE_NAME));
    return change != null && !change.getExtendsRetention();
  }

  /** Returns the policy that an index or component template names, or null if that is unknown. */
  public static @Nullable String findPolicyName(ClusterState state, Resource template) {
    return template.getKind() == Resource.Kind.INDEX_TEMPLATE
        ? IndexTemplate.parse(template).findPolicyName(state)
        : LifecyclePolicies.getPolicyName(TemplateContent.parseComponent(template).settings());
  }

  /**
   * As the other overload, where a stream's later generations are protected with its write index.
   */
  public void preserveRetention(
      Predicate<IndexInfo> isProtectedIndex, Predicate<Resource> isProtectedTemplate) {
    preserveRetention(
        former.indices().values().stream().filter(isProtectedIndex).toList(),
        isProtectedTemplate,
        isProtectedIndex);
  }

  /**
   * Restores the former retention of the selected entries of the former catalog.
   *
   * @param isProtectedStream selects, by its write index, a stream's later generations
   */
  public void preserveRetention(
      List<IndexInfo> protectedIndices,
      Predicate<Resource> isProtectedTemplate,
      Predicate<IndexInfo> isProtectedStream) {
    protectedIndices.forEach(
        index -> preserveIndex(index.getUuid(), getEffectivePolicyName(former, index)));
    for (Resource.Kind kind :
        List.of(Resource.Kind.COMPONENT_TEMPLATE, Resource.Kind.INDEX_TEMPLATE)) {
      former.listResources(kind).stream()
          .filter(isProtectedTemplate)
          .forEach(this::preserveTemplate);
    }
    Streams.listWriteIndices(former).stream()
        .filter(isProtectedStream)
        .forEach(this::preserveStream);
  }

  /** Gives the documents of index {@code uuid} the policy {@code policyName}, if that is longer. */
  public void extendPolicy(long uuid, String policyName) {
    IndexInfo index = IndexMerges.findVisibleIndex(transaction.getState(), uuid);
    if (index != null
        && isLonger(transaction.getState(), policyName, getPolicyName(index), isStream(index))) {
      setPolicy(index, policyName);
    }
  }

  /** Keeps the documents of index {@code uuid} as long as the former policy {@code formerName}. */
  public void preserveIndex(long uuid, String formerName) {
    IndexInfo index = transaction.getState().findIndex(uuid);
    if (index == null) {
      return;
    }
    // A hidden index needs its own policy too, because it may still be visible on the next leader.
    if (isLonger(former, formerName, getPolicyName(index), isStream(index))) {
      setPolicy(index, preservePolicy(formerName, isStream(index)));
    }
    if (!ClusterState.isVisible(index)) {
      preserveIndex(index.getMergedInto(), formerName);
    }
  }

  /** Does nothing if another template has replaced {@code template}. */
  private void preserveTemplate(Resource template) {
    ClusterState state = transaction.getState();
    Resource current = state.findResource(template.getKind(), template.getName());
    if (current == null
        || !current.getJson().equals(template.getJson())
        || (current.getFollowed() && !Leadership.isLeader(state.cluster()))) {
      return;
    }
    String formerName = findPolicyName(former, template);
    String currentName = findPolicyName(state, template);
    boolean isStream =
        template.getKind() != Resource.Kind.INDEX_TEMPLATE
            || IndexTemplate.parse(template).createsStream();
    if (formerName != null
        && currentName != null
        && isLonger(former, formerName, currentName, isStream)) {
      putResource(current, withPolicy(current, preservePolicy(formerName, isStream)).toString());
    }
  }

  /** If another cluster's template now governs the stream, a copy for it alone overrides that. */
  private void preserveStream(IndexInfo formerWriteIndex) {
    ClusterState state = transaction.getState();
    IndexInfo generation = state.indices().get(formerWriteIndex.getUuid());
    StreamInfo stream = generation == null ? null : state.streams().get(generation.getStream());
    if (stream == null) {
      return;
    }
    IndexInfo writeIndex = transaction.getWriteIndex(stream);
    String formerName = getNextPolicy(former, formerWriteIndex);
    boolean isShortened = isLonger(former, formerName, getNextPolicy(state, writeIndex), true);
    if (isShortened || writeIndex.getUuid() != formerWriteIndex.getUuid()) {
      preserveIndex(writeIndex.getUuid(), formerName);
    }
    IndexTemplate template = IndexTemplate.findMatching(state, stream.getName());
    if (isShortened && template != null && template.createsStream()) {
      Resource original =
          requireNonNull(state.findResource(Resource.Kind.INDEX_TEMPLATE, template.name()));
      ObjectNode body = withPolicy(original, preservePolicy(formerName, true));
      body.put("priority", Long.MAX_VALUE).putArray("index_patterns").add(stream.getName());
      String name = putCopy(Resource.Kind.INDEX_TEMPLATE, stream.getName(), body.toString());
      // A stream's own template wins against another one of the highest priority.
      transaction.putStream(stream.toBuilder().setTemplate(name).build());
    }
  }

  /** Returns the name of a policy that retains as long as the former policy {@code name} did. */
  public String preservePolicy(String name, boolean isStream) {
    if (!isLonger(former, name, name, isStream)) {
      return name;
    }
    Resource policy = former.findResource(Resource.Kind.LIFECYCLE_POLICY, name);
    return copyNamesByPolicy.computeIfAbsent(
        name,
        _ ->
            putCopy(
                Resource.Kind.LIFECYCLE_POLICY,
                name,
                policy == null ? removeDeletePhase(name) : policy.getJson()));
  }

  /** Returns the current policy {@code name}, which has a delete phase, without that. */
  private String removeDeletePhase(String name) {
    Resource policy = transaction.getState().findResource(Resource.Kind.LIFECYCLE_POLICY, name);
    JsonNode body = Json.MAPPER.readTree(requireNonNull(policy).getJson());
    body.withObject("/policy/phases").remove("delete");
    return body.toString();
  }

  /** Returns whether policy {@code name} of {@code state} retains longer than a current one. */
  private boolean isLonger(ClusterState state, String name, String currentName, boolean isStream) {
    return getRetentionMillis(state, name, isStream)
        > getRetentionMillis(transaction.getState(), currentName, isStream);
  }

  private long getRetentionMillis(ClusterState state, String name, boolean isStream) {
    return policiesByJson
        .computeIfAbsent(
            requireNonNullElse(LifecyclePolicies.findPolicyJson(state, name), EMPTY_POLICY),
            LifecyclePolicy::parse)
        .getRetentionMillis(isStream);
  }

  private void setPolicy(IndexInfo index, String policyName) {
    LocalSettings.putCatalogSetting(
        transaction, index, LIFECYCLE_NAME, policyName.isEmpty() ? null : policyName);
    CatalogChanges.recordExtension(transaction, index.getUuid());
    LOGGER.log(
        System.Logger.Level.WARNING,
        "index [{0}] now has lifecycle policy [{1}], because [{2}] would delete it earlier",
        index.getName(),
        policyName,
        getPolicyName(index));
  }

  /** Stores {@code json} under an unused name that begins like {@code name}, and returns that. */
  private String putCopy(Resource.Kind kind, String name, String json) {
    int length = Math.min(MAX_PREFIX_CODE_POINTS, name.codePointCount(0, name.length()));
    String prefix = name.substring(0, name.offsetByCodePoints(0, length)) + "-local-";
    long number = transaction.getPendingVersion();
    while (transaction.getState().findResource(kind, prefix + number) != null) {
      number++;
    }
    putResource(Resource.newBuilder().setKind(kind).setName(prefix + number).build(), json);
    return prefix + number;
  }

  private void putResource(Resource resource, String json) {
    transaction.putResource(resource.toBuilder().setJson(json).build());
    CatalogChanges.recordKeptResource(transaction, resource);
    LOGGER.log(
        System.Logger.Level.WARNING,
        "stored {0} [{1}] to keep a retention that the catalog of another cluster would shorten",
        resource.getKind(),
        resource.getName());
  }

  /**
   * Returns the body of {@code template} with the policy {@code policyName} in its own settings.
   */
  private static ObjectNode withPolicy(Resource template, String policyName) {
    var body = (ObjectNode) Json.MAPPER.readTree(template.getJson());
    TemplateContent content = TemplateContent.parse(body);
    ObjectNode settings = body.withObjectProperty("template").putObject("settings");
    content.resetKeys().forEach(settings::putNull);
    content.settings().forEach(settings::put);
    settings.put(LIFECYCLE_NAME, policyName.isEmpty() ? null : policyName);
    return body;
  }

  /** Returns the policy that the generation after {@code writeIndex} would get. */
  public static String getNextPolicy(ClusterState state, IndexInfo writeIndex) {
    IndexTemplate template = IndexTemplate.findMatching(state, writeIndex.getStream());
    return requireNonNullElse(
        template == null || !template.createsStream() ? null : template.findPolicyName(state),
        getPolicyName(writeIndex));
  }

  private static String getPolicyName(IndexInfo index) {
    return LifecyclePolicies.getPolicyName(index.getSettingsMap());
  }

  private static boolean isStream(IndexInfo index) {
    return !index.getStream().isEmpty();
  }
}
