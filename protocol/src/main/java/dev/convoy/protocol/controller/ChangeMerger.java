package dev.convoy.protocol.controller;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.Resource;
import java.util.List;
import java.util.Map;

/**
 * Merges another cluster's {@link CatalogChanges} into the leader's catalog. For each key, the
 * value with the later origin wins.
 */
final class ChangeMerger {
  private final Transaction transaction;
  private final ClusterState source;

  /** {@code source} holds the other cluster's changes and their values. */
  ChangeMerger(Transaction transaction, ClusterState source) {
    this.transaction = transaction;
    this.source = source;
  }

  /** Skips the changes of streams and indices that the leader has yet to adopt. Idempotent. */
  void mergeChanges() {
    ClusterState before = transaction.getState();
    boolean isChanged = false;
    for (CatalogChange change : source.changes().values()) {
      if (isLaterThan(change, change.getKey()) && copyValue(change)) {
        transaction.putChange(change);
        isChanged = true;
      }
    }
    if (isChanged) {
      restoreComponents(before, transaction.createOrigin());
    }
  }

  private boolean isLaterThan(CatalogChange change, String localKey) {
    return CatalogMarks.ORIGIN_ORDER.compare(
            change.getOrigin(), CatalogChanges.getOrigin(transaction.getState(), localKey))
        > 0;
  }

  private boolean copyValue(CatalogChange change) {
    ChangeKeys.Parts key = ChangeKeys.parse(change.getKey());
    return switch (key.type()) {
      case RESOURCE -> {
        copyResource(key.getResourceKind(), key.item());
        yield true;
      }
      case DELETION -> {
        if (key.isDeletionByUuid()) {
          PendingDeletions.markUuid(transaction, key.getIndexUuid(), change.getOrigin());
        } else {
          PendingDeletions.markTarget(transaction, key.owner(), change.getOrigin());
        }
        yield true;
      }
      case SETTING -> copySetting(key.getIndexUuid(), key.item());
      case ALIAS ->
          isLaterThan(change, ChangeKeys.forDeletion(key.owner()))
              && mayTargetExist(key.owner(), change)
              && copyAliasTarget(key.item(), key.owner());
    };
  }

  private void copyResource(Resource.Kind kind, String name) {
    Resource resource = source.findResource(kind, name);
    if (resource == null) {
      transaction.removeResource(Resource.newBuilder().setKind(kind).setName(name).build());
    } else {
      transaction.putResource(resource.toBuilder().clearFollowed().build());
    }
  }

  private boolean copySetting(long indexUuid, String setting) {
    IndexInfo local = transaction.getState().indices().get(indexUuid);
    IndexInfo remote = source.indices().get(indexUuid);
    if (local == null || remote == null) {
      return false;
    }
    Map<String, String> settings = LocalSettings.getCatalogSettings(local);
    settings.compute(setting, (_, _) -> remote.getSettingsMap().get(setting));
    Indices.replace(transaction, local, LocalSettings.replaceCatalogSettings(local, settings));
    return true;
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

  private boolean copyAliasTarget(String alias, String target) {
    if (Names.isUsed(transaction.getState(), alias)) {
      return false;
    }
    Aliases.changeTarget(
        transaction,
        alias,
        target,
        CatalogChanges.listAliasTargets(source, alias).contains(target));
    return true;
  }

  /**
   * One leader may have deleted a component template that the other began to use. Its streams could
   * not roll over without it, so the deletion is void.
   */
  private void restoreComponents(ClusterState before, IndexOrigin origin) {
    Resource.Kind kind = Resource.Kind.COMPONENT_TEMPLATE;
    for (IndexTemplate template : IndexTemplate.listAll(transaction.getState())) {
      for (String name : template.componentNames()) {
        for (ClusterState holder : List.of(before, source)) {
          Resource component = holder.findResource(kind, name);
          if (component != null && transaction.getState().findResource(kind, name) == null) {
            transaction.putResource(component.toBuilder().clearFollowed().build());
            transaction.putChange(
                CatalogChange.newBuilder()
                    .setKey(ChangeKeys.forResource(component))
                    .setOrigin(origin)
                    .build());
          }
        }
      }
    }
  }
}
