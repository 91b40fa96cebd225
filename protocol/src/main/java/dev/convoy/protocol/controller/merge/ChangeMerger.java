package dev.convoy.protocol.controller.merge;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.IndexTemplate;
import dev.convoy.protocol.controller.catalog.LocalSettings;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.leadership.BootOrder;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.lifecycle.RetentionGuard;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Merges another cluster's {@link CatalogChanges} into the leader's catalog. For each key, the
 * value with the later origin wins, and {@link DisputedRetention} keeps that from starting a
 * deletion. No content of either catalog makes it fail.
 */
final class ChangeMerger {
  private final Transaction transaction;
  private final ClusterState source;
  private final Map<String, Long> sourceMarks;

  /** {@code source} holds the other cluster's changes and their values. */
  ChangeMerger(Transaction transaction, ClusterState source) {
    this.transaction = transaction;
    this.source = source;
    sourceMarks = source.cluster().getCatalog().getSeenVersionsMap();
  }

  /**
   * Skips the changes of streams and indices that the leader has yet to adopt. Idempotent.
   *
   * @param isAdopting whether this transaction adopts the source's indices. Until then, an alias
   *     that has such a change gets none, and is one of the {@link PendingAliases}.
   */
  void mergeChanges(boolean isAdopting) {
    ClusterState before = transaction.getState();
    Set<String> pendingAliases = isAdopting ? Set.of() : listPendingAliases();
    PendingAliases.setAliases(transaction, source.cluster().getName(), pendingAliases);
    // Keys are sorted, so the policies are merged before the settings that name them.
    for (CatalogChange original : source.changes().values()) {
      CatalogChange change =
          changesAnyAlias(original, pendingAliases) ? null : resolveAliasTarget(original);
      if (change == null || keepChangeOfCurrentBoot(change) || mergeAsExtension(change)) {
        continue;
      }
      if (isLaterThan(change, change.getKey()) && copyValue(change, original)) {
        ReplacedTombstones.putChange(transaction, change);
      } else if (isSparedByOwnTombstone(change)) {
        copyValue(change, original);
        ReplacedTombstones.retainTombstone(transaction, change);
      }
    }
    restoreComponents(before);
    DisputedRetention.holdOwnIndices(transaction, before, source);
    DisplacedTemplates.recordTemplates(transaction, before, sourceMarks);
    if (!listRetentionResources(before).equals(listRetentionResources(transaction.getState()))) {
      MergedRetention.protectOwnTemplates(transaction, before, source);
      Streams.applyMergedTemplates(transaction, before);
    }
  }

  private Set<String> listPendingAliases() {
    ClusterState state = transaction.getState();
    Map<String, Long> marks = state.cluster().getCatalog().getSeenVersionsMap();
    List<CatalogChange> unknownChanges =
        source.changes().values().stream()
            .filter(change -> ChangeKeys.parse(change.getKey()).type() == ChangeKeys.Type.ALIAS)
            .filter(change -> !CatalogMarks.covers(marks, change.getOrigin()))
            .filter(
                change ->
                    !change.getOrigin().equals(CatalogChanges.getOrigin(state, change.getKey())))
            .toList();
    return PendingAliases.addLinkedAliases(
        unknownChanges.stream()
            .filter(this::awaitsAdoption)
            .map(change -> ChangeKeys.parse(change.getKey()).item())
            .collect(Collectors.toSet()),
        unknownChanges);
  }

  /** Only the source's whole catalog shows what the target, or an alias's used name, means. */
  private boolean awaitsAdoption(CatalogChange original) {
    CatalogChange change = resolveAliasTarget(original);
    if (change == null) {
      return true;
    }
    ClusterState state = transaction.getState();
    ChangeKeys.Parts key = ChangeKeys.parse(change.getKey());
    boolean needsName =
        Names.isUsed(state, key.item())
            && state.findResource(Resource.Kind.ALIAS, key.item()) == null;
    return (needsName || !mayTargetExist(key.owner(), change))
        && isLaterThan(change, ChangeKeys.forDeletion(key.owner()))
        && isLaterThan(change, change.getKey());
  }

  private static boolean changesAnyAlias(CatalogChange change, Set<String> aliases) {
    ChangeKeys.Parts key = ChangeKeys.parse(change.getKey());
    return key.type() == ChangeKeys.Type.ALIAS && aliases.contains(key.item());
  }

  /**
   * Returns true if the leader's value follows the forgotten {@code change}, and renews its origin.
   */
  private boolean keepChangeOfCurrentBoot(CatalogChange change) {
    CatalogChange own = CatalogChanges.getChange(transaction.getState(), change.getKey());
    ChangeKeys.Type type = ChangeKeys.parse(change.getKey()).type();
    // A tombstone with a new origin would also delete an index that was created after it.
    if (type == ChangeKeys.Type.DELETION
        || type == ChangeKeys.Type.JOIN
        || own.getExtendsRetention()
        || !isLaterThan(change, change.getKey())
        || change.getOrigin().getEpoch() >= transaction.getCluster().getEpoch()
        || !new BootOrder(transaction.getCluster())
            .followsForgottenBranch(getBranch(own), getBranch(change))) {
      return false;
    }
    CatalogChanges.recordOwnChange(transaction, own.toBuilder());
    return true;
  }

  private static Branch getBranch(CatalogChange change) {
    return new Branch(change.getOrigin().getEpoch(), change.getOrigin().getIncarnation());
  }

  private boolean isLaterThan(CatalogChange change, String localKey) {
    return CatalogMarks.ORIGIN_ORDER.compare(
            change.getOrigin(), CatalogChanges.getOrigin(transaction.getState(), localKey))
        > 0;
  }

  /** Returns whether {@code change} is a new tombstone of epochs that the later one here spares. */
  private boolean isSparedByOwnTombstone(CatalogChange change) {
    ClusterState state = transaction.getState();
    return change.getMinEpoch() < CatalogChanges.getChange(state, change.getKey()).getMinEpoch()
        // The marks are merged last, and a deferred adoption repeats this merge until then.
        && !ReplacedTombstones.isRetained(state, change)
        && !CatalogMarks.covers(
            state.cluster().getCatalog().getSeenVersionsMap(), change.getOrigin());
  }

  /** {@code original} is {@code change} under the source's key. */
  private boolean copyValue(CatalogChange change, CatalogChange original) {
    ChangeKeys.Parts key = ChangeKeys.parse(change.getKey());
    return switch (key.type()) {
      case RESOURCE -> copyResource(key.getResourceKind(), key.item());
      case DELETION -> {
        // A replaced tombstone that the marks cover has taken effect under its former key.
        if (change.getIsExpiry()
            || (key.isReplacedDeletion()
                && CatalogMarks.covers(
                    transaction.getCluster().getCatalog().getSeenVersionsMap(),
                    change.getOrigin()))) {
          yield true;
        }
        if (key.isDeletionByUuid()) {
          PendingDeletions.markUuid(transaction, key.getIndexUuid(), change);
        } else {
          PendingDeletions.markTarget(transaction, key.getDeletedName(), change);
        }
        yield true;
      }
      case JOIN, SKIPPED -> true;
      case SETTING -> copySetting(change, key.getIndexUuid(), key.item());
      case ALIAS -> {
        if (!isLaterThan(change, ChangeKeys.forDeletion(key.owner()))
            || !mayTargetExist(key.owner(), change)) {
          yield false;
        }
        // An index that has the alias's name hides it, but may be about to be deleted.
        String sourceTarget = ChangeKeys.parse(original.getKey()).owner();
        Aliases.copyMember(transaction, key.item(), key.owner(), source, sourceTarget);
        yield true;
      }
    };
  }

  private boolean copyResource(Resource.Kind kind, String name) {
    Resource resource = source.findResource(kind, name);
    Resource key = Resource.newBuilder().setKind(kind).setName(name).build();
    if (resource != null) {
      transaction.putResource(resource.toBuilder().clearFollowed().build());
    } else if (CatalogChanges.isUnknownResource(transaction.getState(), key, sourceMarks)) {
      // The source has deleted its own resource of that name.
      CatalogChanges.recordKeptResource(transaction, key);
      return false;
    } else {
      transaction.removeResource(key);
    }
    return true;
  }

  private boolean copySetting(CatalogChange change, long indexUuid, String setting) {
    IndexInfo local = transaction.getState().findIndex(indexUuid);
    IndexInfo remote = source.indices().get(indexUuid);
    if (local == null || remote == null) {
      return false;
    }
    String value = remote.getSettingsMap().get(setting);
    LocalSettings.putCatalogSetting(transaction, local, setting, value);
    if (!ClusterState.isVisible(local) && ClusterState.isVisible(remote)) {
      // The user meant the name, which now belongs to the target.
      String targetKey = ChangeKeys.forSetting(local.getMergedInto(), setting);
      if (setting.equals(IndexSettings.LIFECYCLE_NAME)) {
        extendPolicy(remote);
      } else if (isLaterThan(change, targetKey)) {
        LocalSettings.putCatalogSetting(
            transaction, transaction.getIndex(local.getMergedInto()), setting, value);
        transaction.putChange(change.toBuilder().setKey(targetKey).build());
      }
    }
    return true;
  }

  /**
   * Returns true if {@code change} sets the policy of an index, and the longer policy holds in
   * place of the later. That is so if the later one is no user's choice for all of the documents.
   */
  private boolean mergeAsExtension(CatalogChange change) {
    ChangeKeys.Parts key = ChangeKeys.parse(change.getKey());
    if (key.type() != ChangeKeys.Type.SETTING || !key.item().equals(IndexSettings.LIFECYCLE_NAME)) {
      return false;
    }
    ClusterState state = transaction.getState();
    IndexInfo local = state.findIndex(key.getIndexUuid());
    IndexInfo remote = source.indices().get(key.getIndexUuid());
    if (local == null || remote == null) {
      return false;
    }
    if (!isLaterThan(change, change.getKey())) {
      if (CatalogChanges.getChange(state, change.getKey()).getExtendsRetention()
          && !CatalogMarks.covers(
              state.cluster().getCatalog().getSeenVersionsMap(), change.getOrigin())) {
        extendPolicy(remote);
      }
      return true;
    }
    boolean hasUnknownDocuments =
        UnfollowedCopies.hasUnknownCopy(local, remote)
            || UnfollowedCopies.hasUnknownCopy(remote, local)
            || local.getMergedUuidsList().stream()
                .anyMatch(uuid -> !remote.getMergedUuidsList().contains(uuid));
    if (!change.getExtendsRetention() && !hasUnknownDocuments) {
      return false;
    }
    extendPolicy(remote);
    CatalogChanges.recordExtension(transaction, local.getUuid());
    return true;
  }

  private void extendPolicy(IndexInfo remote) {
    new RetentionGuard(transaction, source)
        .extendPolicy(remote.getUuid(), LifecyclePolicies.getPolicyName(remote.getSettingsMap()));
  }

  /**
   * Returns the change of an alias under the name that the source's target has here, and any other
   * change as it is. Returns null while the name may belong to another stream or index.
   */
  private @Nullable CatalogChange resolveAliasTarget(CatalogChange change) {
    ChangeKeys.Parts key = ChangeKeys.parse(change.getKey());
    if (key.type() != ChangeKeys.Type.ALIAS) {
      return change;
    }
    ClusterState state = transaction.getState();
    IndexInfo newest = Names.findNewestIndex(source, key.owner());
    // A joiner has mirrored the change, which does not mean the index that it offers.
    IndexInfo remote = newest == null || newest.getFromJoiner() ? null : newest;
    if (remote != null && UnfollowedCopies.needsRelease(state, source, remote)) {
      // It gets a name of its own with the source's whole catalog.
      return null;
    }
    IndexInfo counterpart =
        remote == null ? null : IndexMerges.findVisibleIndex(state, remote.getUuid());
    if (counterpart != null) {
      String name = ClusterState.getAccessName(counterpart);
      return change.toBuilder().setKey(ChangeKeys.forAlias(key.item(), name)).build();
    }
    IndexInfo local = Names.findNewestIndex(state, key.owner());
    if (local == null) {
      return change;
    }
    // Streams of one name are merged. The first step of a report lists no streams and few indices.
    boolean isSameTarget =
        remote == null
            ? CatalogMarks.coversTarget(sourceMarks, local)
                && PendingDeletions.findTombstone(source, local).isEmpty()
            : !remote.getStream().isEmpty() && !local.getStream().isEmpty();
    return isSameTarget ? change : null;
  }

  /**
   * A partial catalog has the aliases of targets that it skipped. Another member may bring such a
   * target after the holder of {@code change} has mirrored this catalog.
   */
  private boolean mayTargetExist(String target, CatalogChange change) {
    CatalogInfo local = transaction.getCluster().getCatalog();
    return Names.isUsed(transaction.getState(), target)
        || ((local.getPartial() || source.cluster().getCatalog().getPartial())
            && !CatalogMarks.covers(local.getSeenVersionsMap(), change.getOrigin()));
  }

  /**
   * One leader may have deleted a component template that the other began to use. Its streams could
   * not roll over without it, so the deletion is void. The source's copy of an unchanged component
   * arrives only with its whole catalog.
   */
  private void restoreComponents(ClusterState before) {
    Resource.Kind kind = Resource.Kind.COMPONENT_TEMPLATE;
    for (IndexTemplate template : IndexTemplate.listAll(transaction.getState())) {
      for (String name : template.componentNames()) {
        for (ClusterState holder : List.of(before, source)) {
          Resource component = holder.findResource(kind, name);
          if (component != null && transaction.getState().findResource(kind, name) == null) {
            transaction.putResource(component.toBuilder().clearFollowed().build());
            CatalogChanges.recordKeptResource(transaction, component);
          }
        }
      }
    }
  }

  private static List<Resource> listRetentionResources(ClusterState state) {
    return state.resources().values().stream().filter(RetentionGuard::affectsRetention).toList();
  }
}
