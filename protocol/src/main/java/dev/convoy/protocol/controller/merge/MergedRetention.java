package dev.convoy.protocol.controller.merge;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.IndexTemplate;
import dev.convoy.protocol.controller.catalog.Resources;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.lifecycle.RetentionGuard;
import dev.convoy.protocol.controller.lifecycle.RetentionHolds;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Selects the templates and streams whose future indices {@link RetentionGuard} protects where two
 * catalogs meet: those whose policy the other side never saw. {@link DisputedRetention} covers the
 * indices that exist.
 */
public final class MergedRetention {
  private final ClusterState holder;
  private final ClusterState merged;
  private final Map<String, Long> otherMarks;

  /** Selects entries of {@code holder}. */
  private MergedRetention(ClusterState holder, ClusterState merged, ClusterState other) {
    this.holder = holder;
    this.merged = merged;
    otherMarks = getMarks(other);
  }

  /**
   * Protects a follower's followed indices from its local templates and policies. Call it at its
   * promotion, before those lose their roles.
   */
  public static void protectFollowedIndices(Transaction transaction) {
    ClusterState state = transaction.getState();
    MetadataDelta.Builder removal = MetadataDelta.newBuilder().setVersion(state.version());
    state.resources().values().stream()
        .filter(resource -> RetentionGuard.affectsRetention(resource) && !resource.getFollowed())
        .forEach(resource -> removal.addRemovedResources(Resources.toKey(resource)));
    if (removal.getRemovedResourcesCount() > 0) {
      new RetentionGuard(transaction, state.apply(removal.build()))
          .preserveRetention(IndexInfo::hasFollow, Resource::getFollowed);
    }
  }

  /** Protects the leader's future indices from the changes merged since {@code before}. */
  static void protectOwnTemplates(
      Transaction transaction, ClusterState before, ClusterState source) {
    var retention = new MergedRetention(before, transaction.getState(), source);
    retention.applyGuard(
        transaction,
        index ->
            mayLackDespiteMarks(source, transaction.getState(), index)
                || !CatalogMarks.coversTarget(getMarks(source), index)
                || hasOverride(transaction.getState(), index.getStream())
                || retention.hasReplacedPolicy(index));
  }

  /**
   * Returns whether the next generation would keep the policy name of {@code writeIndex}, which the
   * merge has given to a policy that was created apart. The other side may have got the stream only
   * after that creation.
   */
  private boolean hasReplacedPolicy(IndexInfo writeIndex) {
    String name = getUnheldPolicyName(writeIndex);
    Resource policy = holder.findResource(Resource.Kind.LIFECYCLE_POLICY, name);
    return policy != null
        && isReplaced(policy)
        && name.equals(RetentionHolds.removeHold(RetentionGuard.getNextPolicy(merged, writeIndex)));
  }

  private static String getUnheldPolicyName(IndexInfo index) {
    return RetentionHolds.removeHold(LifecyclePolicies.getPolicyName(index.getSettingsMap()));
  }

  /**
   * Returns whether the marks of {@code source} may cover {@code index} although its users did not
   * have it. A partial catalog skips indices, and a write can keep one that it has deleted.
   */
  static boolean mayLackDespiteMarks(ClusterState source, ClusterState merged, IndexInfo index) {
    return source.cluster().getCatalog().getPartial()
        || PendingDeletions.findTombstone(merged, index).isPresent();
  }

  /** An override keeps what one cluster had at the time of a merge, and is no user's choice. */
  private static boolean hasOverride(ClusterState state, String stream) {
    IndexTemplate template = IndexTemplate.findMatching(state, stream);
    return template != null && template.priority() == Long.MAX_VALUE;
  }

  /** Protects the future indices of what the leader has adopted since {@code before}. */
  static void protectAdoptedTemplates(
      Transaction transaction, ClusterState before, ClusterState source) {
    new MergedRetention(source, transaction.getState(), before)
        .applyGuard(
            transaction,
            index ->
                !before.indices().containsKey(index.getUuid())
                    && !(before.streams().containsKey(index.getStream())
                        && CatalogMarks.coversTarget(getMarks(before), index)));
    DisplacedTemplates.recordTemplates(transaction, source, getMarks(before));
    DisplacedTemplates.extendGenerations(transaction, before, source);
  }

  /**
   * {@code isStreamUnknown} selects, by their write indices, the streams that the other side
   * lacked.
   */
  private void applyGuard(Transaction transaction, Predicate<IndexInfo> isStreamUnknown) {
    new RetentionGuard(transaction, holder)
        .preserveRetention(
            List.of(), this::isProtectedTemplate, isStreamUnknown.and(this::isProtectedStream));
  }

  private boolean isProtectedTemplate(Resource template) {
    String policyName = RetentionGuard.findPolicyName(holder, template);
    return CatalogChanges.isUnknownResource(holder, template, otherMarks)
        || (CatalogChanges.isUnknownChange(holder, template, otherMarks)
            && policyName != null
            && isUnknownPolicy(policyName));
  }

  private boolean isProtectedStream(IndexInfo writeIndex) {
    StreamInfo stream = requireNonNull(holder.streams().get(writeIndex.getStream()));
    Resource template = holder.findResource(Resource.Kind.INDEX_TEMPLATE, stream.getTemplate());
    return CatalogChanges.wasOutsideCatalog(holder, stream)
        || isUnknownPolicy(getUnheldPolicyName(writeIndex))
        || (template != null && CatalogChanges.isUnknownChange(holder, template, otherMarks));
  }

  /**
   * Returns whether policy {@code name} is missing, or has a version that the other side lacked.
   */
  private boolean isUnknownPolicy(String name) {
    Resource policy = holder.findResource(Resource.Kind.LIFECYCLE_POLICY, name);
    return policy == null
        ? !name.isEmpty()
        : CatalogChanges.isUnknownChange(holder, policy, otherMarks) || isReplaced(policy);
  }

  /**
   * Returns whether the merged policy with the name of {@code policy} was created apart from it.
   */
  private boolean isReplaced(Resource policy) {
    String key = ChangeKeys.forResource(policy);
    CatalogChange current = CatalogChanges.getChange(merged, key);
    // A leader of an earlier release drops the entry origin.
    return current.hasEntryOrigin()
        && !current.getEntryOrigin().equals(CatalogChanges.getChange(holder, key).getEntryOrigin());
  }

  private static Map<String, Long> getMarks(ClusterState state) {
    return state.cluster().getCatalog().getSeenVersionsMap();
  }
}
