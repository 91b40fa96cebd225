package dev.convoy.protocol.controller.merge;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.catalog.IndexTemplate;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.lifecycle.RetentionGuard;
import dev.convoy.protocol.controller.lifecycle.RetentionHolds;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rule that a merge never starts a deletion. It puts a {@link RetentionHolds hold} on each
 * index that either catalog would keep longer than the merged one, and never guesses what a user
 * meant.
 *
 * <p>An instance judges the indices of one catalog, the holder. Create it after the merge.
 */
final class DisputedRetention {
  private static final System.Logger LOGGER = System.getLogger(DisputedRetention.class.getName());

  private final Transaction transaction;
  private final Catalog holder;
  private final Catalog other;
  private final Catalog merged;

  // The changes of the other catalog that the holder has not seen.
  private final Set<String> unseenPolicyNames = new HashSet<>();
  private final Set<Long> uuidsWithUnseenPolicyName = new HashSet<>();
  private boolean hasUnseenTemplate;

  private DisputedRetention(Transaction transaction, ClusterState holder, ClusterState other) {
    this.transaction = transaction;
    this.holder = new Catalog(holder);
    this.other = new Catalog(other);
    merged = new Catalog(transaction.getState());
    other.changes().values().forEach(this::recordIfUnseen);
  }

  /**
   * Judges the indices that the leader had {@code before} it merged the changes of {@code source}.
   */
  static void holdOwnIndices(Transaction transaction, ClusterState before, ClusterState source) {
    var retention = new DisputedRetention(transaction, before, source);
    // A restored leader's write index is known, but takes events that belong in a later generation.
    retention.holdIndices(
        retention.mayDiffer() ? before.indices().keySet() : List.of(),
        index ->
            MergedRetention.mayLackDespiteMarks(source, transaction.getState(), index)
                || !CatalogMarks.covers(getMarks(source), index.getOrigin())
                || Streams.isWriteIndex(before, index));
  }

  /** Judges the indices of {@code source} that the leader has adopted since {@code before}. */
  static void holdAdoptedIndices(
      Transaction transaction,
      ClusterState before,
      ClusterState source,
      Collection<Long> missingUuids) {
    new DisputedRetention(transaction, source, before)
        .holdIndices(
            missingUuids.stream().filter(uuid -> !before.indices().containsKey(uuid)).toList(),
            _ -> true);
  }

  /** Returns false if the merge has changed nothing, and the other catalog has no unseen change. */
  @SuppressWarnings("ReferenceEquality")
  private boolean mayDiffer() {
    return holder.state.indexTable() != merged.state.indexTable()
        || !holder.state.resources().equals(merged.state.resources())
        || hasUnseenTemplate
        || !unseenPolicyNames.isEmpty()
        || !uuidsWithUnseenPolicyName.isEmpty();
  }

  private void holdIndices(Collection<Long> uuids, Predicate<IndexInfo> isUnknownToOther) {
    int heldCount = 0;
    for (long uuid : uuids) {
      IndexInfo index = requireNonNull(holder.state.indices().get(uuid));
      IndexInfo entry = merged.state.findIndex(uuid);
      if (entry == null) {
        continue;
      }
      long millis = merged.getRetentionMillis(entry);
      if (holder.getRetentionMillis(index) > millis
          || computeUnseenRetentionMillis(index) > millis
          || (hasUnseenTemplate && isUnknownToOther.test(index) && hasStaleTemplate(index))) {
        heldCount += holdIndex(entry.getUuid()) + holdIndex(entry.getMergedInto());
      }
    }
    if (heldCount > 0) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "{0} indices are held and do not expire, because the catalogs of [{1}] and [{2}] differ"
              + " in their retention",
          heldCount,
          holder.state.cluster().getName(),
          other.state.cluster().getName());
    }
  }

  /** Returns 1 if it has added a hold, and 0 if no index {@code uuid} can expire. */
  private int holdIndex(long uuid) {
    IndexInfo index = transaction.getState().findIndex(uuid);
    if (index == null || merged.getRetentionMillis(getPolicyName(index), index) == Long.MAX_VALUE) {
      return 0;
    }
    RetentionHolds.holdIndex(transaction, index);
    return 1;
  }

  /** Returns the retention that an unseen change gives {@code index} in the other catalog, or 0. */
  private long computeUnseenRetentionMillis(IndexInfo index) {
    IndexInfo entry = other.state.indices().get(index.getUuid());
    String name =
        entry == null
            ? RetentionGuard.getEffectivePolicyName(holder.state, index)
            : RetentionGuard.getEffectivePolicyName(other.state, entry);
    return unseenPolicyNames.contains(name) || uuidsWithUnseenPolicyName.contains(index.getUuid())
        ? other.getRetentionMillis(name, index)
        : 0;
  }

  /**
   * Returns whether {@code index} has its policy from a template, and would have got another one
   * from the merged catalog, or from a template of the other catalog that has lost the merge.
   */
  private boolean hasStaleTemplate(IndexInfo index) {
    String name = getPolicyName(index);
    // The request that creates a plain index can name a policy, and that leaves no record.
    if (!ClusterState.isVisible(index)
        || RetentionGuard.hasUsersPolicy(holder.state, index)
        || (index.getStream().isEmpty() && !name.equals(holder.findTemplatePolicy(index)))) {
      return false;
    }
    String otherName = other.findTemplatePolicy(index);
    return !name.equals(getMergedTemplatePolicy(index))
        || (otherName != null && !name.equals(otherName));
  }

  /** Without a template, only a stream's write index still shows the policy of the last one. */
  private String getMergedTemplatePolicy(IndexInfo index) {
    String name = merged.findTemplatePolicy(index);
    if (name != null) {
      return name;
    }
    IndexInfo writeIndex = Names.findNewestIndex(merged.state, index.getStream());
    return writeIndex == null ? "" : RetentionHolds.removeHold(getPolicyName(writeIndex));
  }

  private void recordIfUnseen(CatalogChange change) {
    Map<String, Long> marks = getMarks(holder.state);
    ChangeKeys.Parts key = ChangeKeys.parse(change.getKey());
    if (key.type() == ChangeKeys.Type.SETTING) {
      if (key.item().equals(IndexSettings.LIFECYCLE_NAME)
          && other.state.indices().containsKey(key.getIndexUuid())
          && !CatalogMarks.covers(marks, change.getOrigin())) {
        uuidsWithUnseenPolicyName.add(key.getIndexUuid());
      }
    } else if (key.type() == ChangeKeys.Type.RESOURCE) {
      Resource resource =
          Resource.newBuilder().setKind(key.getResourceKind()).setName(key.item()).build();
      if (!RetentionGuard.affectsRetention(resource)
          || !CatalogChanges.isUnknownChange(other.state, resource, marks)) {
        return;
      }
      if (resource.getKind() != Resource.Kind.LIFECYCLE_POLICY) {
        hasUnseenTemplate = true;
      } else if (other.state.findResource(resource.getKind(), resource.getName()) != null) {
        unseenPolicyNames.add(resource.getName());
      }
    }
  }

  private static String getPolicyName(IndexInfo index) {
    return LifecyclePolicies.getPolicyName(index.getSettingsMap());
  }

  private static Map<String, Long> getMarks(ClusterState state) {
    return state.cluster().getCatalog().getSeenVersionsMap();
  }

  /** A catalog with its parsed policies and matched templates. */
  private static final class Catalog {
    private record Target(String name, boolean isStream) {}

    final ClusterState state;
    private final LifecyclePolicies policies;
    private final Map<Target, Optional<String>> policyNamesByTarget = new HashMap<>();

    Catalog(ClusterState state) {
      this.state = state;
      policies = new LifecyclePolicies(state);
    }

    long getRetentionMillis(IndexInfo index) {
      return getRetentionMillis(RetentionGuard.getEffectivePolicyName(state, index), index);
    }

    long getRetentionMillis(String policyName, IndexInfo index) {
      return policies.getPolicy(policyName).getRetentionMillis(!index.getStream().isEmpty());
    }

    /** Returns the policy that a template gives a new index like {@code index}, or null. */
    @Nullable String findTemplatePolicy(IndexInfo index) {
      return policyNamesByTarget
          .computeIfAbsent(
              new Target(ClusterState.getAccessName(index), !index.getStream().isEmpty()),
              target ->
                  Optional.ofNullable(IndexTemplate.findMatching(state, target.name))
                      .filter(template -> template.createsStream() == target.isStream)
                      .map(template -> template.findPolicyName(state)))
          .orElse(null);
    }
  }
}
