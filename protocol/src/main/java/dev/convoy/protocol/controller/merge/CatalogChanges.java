package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.Resources;
import dev.convoy.protocol.controller.following.FollowedNames;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.lifecycle.RetentionGuard;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Records the origin of each value that a user's command changed, so that the catalogs of two
 * leaders can be merged. A record whose value is absent is a tombstone.
 */
public final class CatalogChanges {
  /**
   * Bounds the tombstones of a name that is deleted and created again without end. It does not
   * apply to those that some member has yet to mirror.
   */
  public static final int MAX_DELETED_UUIDS_PER_NAME = 64;

  /** Precedes every change, and no mark covers it. */
  private static final IndexOrigin LEAST_ORIGIN = IndexOrigin.newBuilder().setVersion(1).build();

  private CatalogChanges() {}

  /**
   * Records the changes of one command under one origin.
   *
   * @param steps the deltas that the command applied to {@code before}
   * @param declaredKeys the changes that the command passed to {@link Transaction#recordChange}
   * @return the origin if the command's acknowledgement needs a majority of clusters
   */
  public static Optional<IndexOrigin> recordCommand(
      Transaction transaction,
      ClusterState before,
      List<MetadataDelta> steps,
      Set<String> declaredKeys) {
    ClusterInfo cluster = transaction.getCluster();
    if (!Leadership.isLeader(cluster)) {
      return Optional.empty();
    }
    Set<String> keys = new TreeSet<>(declaredKeys);
    steps.forEach(step -> collectKeys(before, transaction.getState(), step, keys));
    if (keys.isEmpty() && steps.stream().noneMatch(step -> changesMapping(before, step))) {
      return Optional.empty();
    }
    IndexOrigin origin = transaction.createOrigin();
    Map<String, Long> minEpochsByKey = computeMinEpochs(before, transaction.getState(), steps);
    boolean needsMajority = false;
    for (String key : keys) {
      if (!isAliasOfAbsentTarget(transaction.getState(), key)) {
        ReplacedTombstones.putChange(
            transaction,
            createChange(before, transaction.getState(), key, origin).toBuilder()
                .setMinEpoch(minEpochsByKey.getOrDefault(key, 0L))
                .setIsAutomatic(transaction.isAutomaticChange(key))
                .build());
        needsMajority |= !isPartOfCreation(before, transaction.getState(), key);
      }
    }
    keys.stream()
        .map(ChangeKeys::parse)
        .filter(ChangeKeys.Parts::isDeletionByUuid)
        .forEach(key -> dropOldUuids(transaction, key.owner()));
    return needsMajority ? Optional.of(origin) : Optional.empty();
  }

  /**
   * Gives the earliest possible origin to the leader's resources that have none, so that other
   * leaders merge them too. They predate {@link FeatureLevel#BRANCHES}, or were local to a
   * follower.
   */
  public static void recordExistingResources(Transaction transaction) {
    ClusterState state = transaction.getState();
    Set<String> keys = new TreeSet<>();
    collectKeys(
        ClusterState.EMPTY,
        state,
        MetadataDelta.newBuilder().addAllResources(state.resources().values()).build(),
        keys);
    keys.removeIf(state.changes()::containsKey);
    if (!keys.isEmpty()) {
      // Advances the marks, which is how other clusters learn that there is something to merge.
      transaction.createOrigin();
      keys.forEach(
          key ->
              transaction.putChange(
                  CatalogChange.newBuilder().setKey(key).setOrigin(LEAST_ORIGIN).build()));
    }
  }

  /**
   * Records that a promoted follower's own templates and policies enter the catalog. They get no
   * later origin, because that would replace an acknowledged change that this cluster lacks.
   */
  public static void recordLocalResources(Transaction transaction) {
    ClusterState state = transaction.getState();
    for (Resource resource : state.resources().values()) {
      if (!resource.getFollowed() && RetentionGuard.affectsRetention(resource)) {
        CatalogChange change = getChange(state, ChangeKeys.forResource(resource));
        transaction.putChange(
            change.toBuilder()
                .setOrigin(change.hasOrigin() ? change.getOrigin() : LEAST_ORIGIN)
                .setEntryOrigin(transaction.createOrigin())
                .build());
      }
    }
  }

  /**
   * Gives an expired plain index a tombstone, unless the marks show that this catalog had it. A
   * merge must not join it with a successor of its name.
   */
  public static void recordExpiry(Transaction transaction, IndexInfo index) {
    CatalogInfo catalog = transaction.getCluster().getCatalog();
    if ((catalog.getPartial()
        || !CatalogMarks.covers(catalog.getSeenVersionsMap(), index.getOrigin()))) {
      recordOwnChange(
          transaction,
          CatalogChange.newBuilder()
              .setKey(ChangeKeys.forDeletion(index))
              .setIsExpiry(true)
              .setMinEpoch(getMinEpoch(transaction.getState(), index)));
      dropOldUuids(transaction, Names.getOriginalName(index.getName()));
    }
  }

  /**
   * Returns whether index {@code uuid} was created below {@link FeatureLevel#BRANCHES} and is known
   * to be deleted. The tokens of that level have no origin that the marks could cover.
   */
  public static boolean isInitialIndexDeleted(ClusterState state, long uuid) {
    return state.changes().containsKey(ChangeKeys.forInitialDeletion(uuid));
  }

  /** The record has no origin, so it is mirrored but never merged, and deletes no copy. */
  public static void recordInitialDeletion(Transaction transaction, IndexInfo index) {
    if (index.getOrigin().getIncarnation() == 0 && !IndexAdoption.isOffered(index)) {
      transaction.putChange(
          CatalogChange.newBuilder()
              .setKey(ChangeKeys.forInitialDeletion(index.getUuid()))
              .build());
    }
  }

  /** Records that a merge has stored or kept {@code resource} against another cluster's change. */
  public static void recordKeptResource(Transaction transaction, Resource resource) {
    recordOwnChange(
        transaction,
        getChange(transaction.getState(), ChangeKeys.forResource(resource)).toBuilder()
            .setIsAutomatic(true));
  }

  /** Records a value that other leaders merge, and that yields to every change by a user. */
  static void recordWeakestChange(Transaction transaction, String key) {
    // Advances the marks, which is how other clusters learn that there is something to merge.
    transaction.createOrigin();
    transaction.putChange(CatalogChange.newBuilder().setKey(key).setOrigin(LEAST_ORIGIN).build());
  }

  /** Records that a merge has selected the longer of two policies for index {@code uuid}. */
  public static void recordExtension(Transaction transaction, long uuid) {
    recordOwnChange(
        transaction,
        CatalogChange.newBuilder()
            .setKey(ChangeKeys.forSetting(uuid, IndexSettings.LIFECYCLE_NAME))
            .setExtendsRetention(true));
  }

  /**
   * Returns whether {@code resource} entered the catalog after {@code marks}, as a new policy or
   * from among a follower's local resources.
   */
  static boolean isUnknownResource(ClusterState state, Resource resource, Map<String, Long> marks) {
    CatalogChange change = getChange(state, ChangeKeys.forResource(resource));
    return change.hasEntryOrigin() && !CatalogMarks.covers(marks, change.getEntryOrigin());
  }

  /** Returns whether {@code resource} got its value in {@code state} after {@code marks}. */
  static boolean isUnknownChange(ClusterState state, Resource resource, Map<String, Long> marks) {
    IndexOrigin origin = getOrigin(state, ChangeKeys.forResource(resource));
    return isUnknownResource(state, resource, marks)
        || (!origin.equals(LEAST_ORIGIN) && !CatalogMarks.covers(marks, origin));
  }

  /** Returns the last change of {@code key}, which has no origin if there is none. */
  public static CatalogChange getChange(ClusterState state, String key) {
    CatalogChange change = state.changes().get(key);
    return change == null ? CatalogChange.newBuilder().setKey(key).build() : change;
  }

  /** Returns the origin of the last change of {@code key}, or the least origin if there is none. */
  public static IndexOrigin getOrigin(ClusterState state, String key) {
    return getChange(state, key).getOrigin();
  }

  /**
   * Returns whether a user may have deleted a backing index of {@code stream}. Those of a stream
   * whose name continues this one's after a hyphen count too.
   */
  public static boolean hasGenerationTombstone(ClusterState state, String stream) {
    String prefix = ChangeKeys.forGenerationDeletions(stream);
    return !state.changes().subMap(prefix, prefix + Character.MAX_VALUE).isEmpty();
  }

  /** Returns the keys that start with {@code prefix}, which ends with a slash. */
  public static Set<String> listKeys(ClusterState state, String prefix) {
    // '0' is the character after '/'.
    return state.changes().subMap(prefix, prefix.substring(0, prefix.length() - 1) + "0").keySet();
  }

  public static List<String> listAliasTargets(ClusterState state, String alias) {
    Resource resource = state.findResource(Resource.Kind.ALIAS, alias);
    return resource == null ? List.of() : Aliases.listTargets(resource);
  }

  /** A policy keeps the origin of its creation, which tells it from another one of its name. */
  private static CatalogChange createChange(
      ClusterState before, ClusterState after, String key, IndexOrigin origin) {
    CatalogChange.Builder change = CatalogChange.newBuilder().setKey(key).setOrigin(origin);
    SkippedChanges.describeValue(after, key).ifPresent(change::setValue);
    Resource.Kind kind = Resource.Kind.LIFECYCLE_POLICY;
    Resource policy = after.findResource(kind, ChangeKeys.parse(key).item());
    if (policy != null && ChangeKeys.forResource(policy).equals(key)) {
      if (before.findResource(kind, policy.getName()) == null) {
        change.setEntryOrigin(origin);
      } else if (getChange(before, key).hasEntryOrigin()) {
        change.setEntryOrigin(getChange(before, key).getEntryOrigin());
      }
    }
    return change.build();
  }

  /** What a follower changes is local, and has no record. */
  public static void recordOwnChange(Transaction transaction, CatalogChange.Builder change) {
    ClusterInfo cluster = transaction.getCluster();
    if (Leadership.isLeader(cluster)) {
      transaction.putChange(change.setOrigin(transaction.createOrigin()).build());
    }
  }

  private static void collectKeys(
      ClusterState before, ClusterState after, MetadataDelta step, Set<String> keys) {
    for (Resource resource :
        Stream.concat(step.getResourcesList().stream(), step.getRemovedResourcesList().stream())
            .toList()) {
      if (resource.getKind() == Resource.Kind.ALIAS) {
        Set<String> changedTargets = new HashSet<>(listAliasTargets(before, resource.getName()));
        for (String target : listAliasTargets(after, resource.getName())) {
          if (!changedTargets.remove(target)) {
            changedTargets.add(target);
          }
        }
        changedTargets.forEach(target -> keys.add(ChangeKeys.forAlias(resource.getName(), target)));
      } else if (Resources.isInCatalog(resource)) {
        keys.add(ChangeKeys.forResource(resource));
      }
    }
    before
        .listIndicesDeletedBy(step)
        .forEach(index -> keys.addAll(listTombstoneKeys(after, index)));
  }

  private static List<String> listTombstoneKeys(ClusterState after, IndexInfo index) {
    if (after.streams().containsKey(index.getStream())) {
      // A follower's local stream can have another generation of this name.
      return List.of(ChangeKeys.forDeletion(index));
    }
    List<String> keys = new ArrayList<>();
    // One tombstone covers all generations of a deleted stream.
    String name =
        after.streams().containsKey(index.getStream())
            ? index.getName()
            : ClusterState.getAccessName(index);
    keys.add(ChangeKeys.forDeletion(name));
    // Another leader may have renamed it at an adoption. Several indices can get one recovered
    // name, whereas streams of one name are merged.
    String recoveredName = Names.formatRecoveredName(name, index.getOrigin());
    if (name.equals(index.getName())) {
      keys.add(ChangeKeys.forDeletion(index));
    } else if (!Names.isUsed(after, recoveredName)) {
      keys.add(ChangeKeys.forDeletion(recoveredName));
    }
    return keys;
  }

  /** Returns the {@code min_epoch} of each tombstone that {@code steps} leave. */
  private static Map<String, Long> computeMinEpochs(
      ClusterState before, ClusterState after, List<MetadataDelta> steps) {
    Map<String, Long> minEpochsByKey = new HashMap<>();
    List<IndexInfo> deletedIndices =
        steps.stream().flatMap(step -> before.listIndicesDeletedBy(step).stream()).toList();
    // Adopted generations, and those from before SAFETY_RULES, lack stream_was_local.
    Set<String> localNames =
        deletedIndices.stream()
            .filter(CatalogChanges::wasOutsideCatalog)
            .map(ClusterState::getAccessName)
            .collect(Collectors.toSet());
    for (IndexInfo index : deletedIndices) {
      long minEpoch =
          localNames.contains(index.getStream())
              ? PendingDeletions.getFirstOrigin(index).getEpoch()
              : getMinEpoch(before, index);
      listTombstoneKeys(after, index)
          .forEach(key -> minEpochsByKey.merge(key, minEpoch, Math::min));
    }
    // The new tombstone also stands for the one that it replaces, if no epoch lies between them.
    minEpochsByKey.replaceAll(
        (key, minEpoch) -> {
          CatalogChange replaced = getChange(before, key);
          return replaced.getOrigin().getEpoch() < minEpoch
              ? minEpoch
              : Math.min(minEpoch, replaced.getMinEpoch());
        });
    return minEpochsByKey;
  }

  /**
   * Returns the first epoch to which the deletion of {@code index} applies. Before the index
   * entered the catalog, its name or UUID may have meant data that this cluster did not follow.
   */
  private static long getMinEpoch(ClusterState state, IndexInfo index) {
    return FollowedNames.mayHaveSkipped(
                state.cluster().getCatalog(), ClusterState.getAccessName(index))
            || wasOutsideCatalog(index)
        ? PendingDeletions.getFirstOrigin(index).getEpoch()
        : 0;
  }

  public static boolean wasOutsideCatalog(IndexInfo index) {
    return index.getWasLocal() || index.getCreatedOutsideCatalog() || index.getStreamWasLocal();
  }

  /** Returns whether that holds for any generation of {@code stream}, frozen ones included. */
  static boolean wasOutsideCatalog(ClusterState state, StreamInfo stream) {
    return stream.getIndexUuidsList().stream()
        .map(state.indexTable()::findOutline)
        .anyMatch(outline -> outline != null && wasOutsideCatalog(outline));
  }

  private static void dropOldUuids(Transaction transaction, String name) {
    ClusterState state = transaction.getState();
    transaction.removeChanges(
        listKeys(state, ChangeKeys.forDeletion(name)).stream()
            .filter(key -> ChangeKeys.parse(key).isDeletionByUuid())
            .sorted(
                Comparator.comparing(
                    key -> getOrigin(state, key), CatalogMarks.ORIGIN_ORDER.reversed()))
            .skip(MAX_DELETED_UUIDS_PER_NAME)
            .filter(key -> isHeldByAllMembers(transaction, getOrigin(state, key)))
            .toList());
  }

  /** Until then, a member may hold the deleted index under a recovered name. */
  private static boolean isHeldByAllMembers(Transaction transaction, IndexOrigin origin) {
    ClusterInfo cluster = transaction.getCluster();
    return !Completeness.mayLackWrites(cluster)
        && Members.listAll(cluster).stream()
            .allMatch(member -> transaction.isMirroredBy(member, origin));
  }

  private static boolean changesMapping(ClusterState before, MetadataDelta step) {
    return step.getIndicesList().stream()
        .anyMatch(
            index ->
                before.indices().getOrDefault(index.getUuid(), index).getMappingVersion()
                    != index.getMappingVersion());
  }

  /**
   * A new stream or index joins an alias as a part of its creation, unless that creates the alias
   * or moves its writes. A successor that lacked such a change would store the writes elsewhere.
   */
  private static boolean isPartOfCreation(ClusterState before, ClusterState after, String key) {
    ChangeKeys.Parts parts = ChangeKeys.parse(key);
    return isAliasOfAbsentTarget(before, key)
        && before.findResource(Resource.Kind.ALIAS, parts.item()) != null
        && !parts.owner().equals(Aliases.findWriteTarget(after, parts.item()));
  }

  private static boolean isAliasOfAbsentTarget(ClusterState state, String key) {
    ChangeKeys.Parts parts = ChangeKeys.parse(key);
    return parts.type() == ChangeKeys.Type.ALIAS && !Names.isUsed(state, parts.owner());
  }
}
