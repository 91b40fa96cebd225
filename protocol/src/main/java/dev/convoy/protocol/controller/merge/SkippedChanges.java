package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.ChangeValue;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.LocalSettings;
import dev.convoy.protocol.controller.lifecycle.RetentionGuard;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the changes of settings and alias members that a follower has mirrored without their index.
 * Its marks cover them, and it may be their last holder. They carry their values and the index's
 * UUID, and stay under keys of their own until a leader has that index.
 */
public final class SkippedChanges {
  private SkippedChanges() {}

  /** Returns the value that a user's command has just given to {@code key}, if it needs one. */
  static Optional<ChangeValue> describeValue(ClusterState state, String key) {
    if (!Capability.CHANGE_VALUES.isActive(state.cluster())) {
      return Optional.empty();
    }
    ChangeKeys.Parts parts = ChangeKeys.parse(key);
    return Optional.ofNullable(
        switch (parts.type()) {
          case SETTING -> describeSetting(state, parts.getIndexUuid(), parts.item());
          case ALIAS -> describeMember(state, parts.item(), parts.owner());
          default -> null;
        });
  }

  /**
   * Call it once a follower has applied {@code update}. An origin without its value would later
   * make it ignore that value in a merge, so a setting of an index that it does not follow leaves
   * its key.
   */
  public static void setAsideSettings(Transaction transaction, MetadataDelta update) {
    for (String key : update.getRemovedChangesList()) {
      ChangeKeys.Parts parts = ChangeKeys.parse(key);
      if (parts.type() == ChangeKeys.Type.SETTING) {
        transaction.removeChanges(
            Stream.of(ChangeKeys.forSkipped(parts.getIndexUuid(), key))
                .filter(transaction.getState().changes()::containsKey)
                .toList());
      }
    }
    for (CatalogChange change : update.getChangesList()) {
      ChangeKeys.Parts parts = ChangeKeys.parse(change.getKey());
      if (parts.type() != ChangeKeys.Type.SETTING) {
        continue;
      }
      IndexInfo index = transaction.getState().indices().get(parts.getIndexUuid());
      if (index == null && change.hasValue()) {
        putIfLater(
            transaction, ChangeKeys.forSkipped(parts.getIndexUuid(), change.getKey()), change);
      }
      if (index == null || !index.hasFollow()) {
        transaction.removeChanges(List.of(change.getKey()));
      }
    }
  }

  /**
   * Stores the alias changes whose members {@code holder} has skipped. A follower's own catalog is
   * the holder at its promotion, before {@link Aliases#removeLocalTargets}.
   */
  public static void setAsideAliases(Transaction transaction, ClusterState holder) {
    if (!holder.cluster().getCatalog().getPartial()) {
      return;
    }
    for (String key : CatalogChanges.listKeys(holder, ChangeKeys.Type.ALIAS + "/")) {
      CatalogChange change = CatalogChanges.getChange(holder, key);
      long uuid = change.getValue().getIndexUuid();
      if (change.hasValue() && !holder.indices().containsKey(uuid)) {
        putIfLater(transaction, ChangeKeys.forSkipped(uuid, key), change);
      }
    }
  }

  /** Call it once the indices and changes of the whole catalog {@code source} are merged. */
  static void mergeChanges(Transaction transaction, ClusterState source) {
    setAsideAliases(transaction, source);
    ClusterState state = transaction.getState();
    CatalogInfo catalog = state.cluster().getCatalog();
    for (String key : CatalogChanges.listKeys(state, ChangeKeys.SKIPPED_PREFIX)) {
      CatalogChange skipped = CatalogChanges.getChange(state, key);
      ChangeKeys.Parts parts = ChangeKeys.parse(key);
      IndexInfo index = IndexMerges.findVisibleIndex(transaction.getState(), parts.getIndexUuid());
      IndexInfo present = index == null || ClusterState.isDeleted(index) ? null : index;
      if (present != null) {
        applyChange(transaction, present, ChangeKeys.parse(parts.item()), skipped);
      }
      // A whole catalog that has seen the change has deleted its index.
      if (present != null
          || (!catalog.getPartial()
              && CatalogMarks.covers(catalog.getSeenVersionsMap(), skipped.getOrigin()))) {
        transaction.removeChanges(List.of(key));
      }
    }
  }

  private static void applyChange(
      Transaction transaction, IndexInfo index, ChangeKeys.Parts key, CatalogChange change) {
    ChangeValue value = change.getValue();
    String target = ClusterState.getAccessName(index);
    if (key.type() == ChangeKeys.Type.ALIAS) {
      if (isLater(transaction, change, ChangeKeys.forDeletion(target))
          && putIfLater(transaction, ChangeKeys.forAlias(key.item(), target), change)) {
        Aliases.setMember(
            transaction,
            key.item(),
            target,
            value.getIsMember(),
            value.hasIsWriteIndex() ? value.getIsWriteIndex() : null);
      }
      return;
    }
    String settingKey = ChangeKeys.forSetting(index.getUuid(), key.item());
    if (key.item().equals(IndexSettings.LIFECYCLE_NAME)) {
      // No catalog has both this name and the index, so none shows that a deletion was meant.
      if (isLater(transaction, change, settingKey)) {
        new RetentionGuard(transaction, transaction.getState())
            .extendPolicy(index.getUuid(), value.getSetting());
      }
    } else if (putIfLater(transaction, settingKey, change)) {
      LocalSettings.putCatalogSetting(
          transaction, index, key.item(), value.hasSetting() ? value.getSetting() : null);
    }
  }

  /** Returns whether it stored {@code change} under {@code key}. */
  private static boolean putIfLater(Transaction transaction, String key, CatalogChange change) {
    boolean isLater = isLater(transaction, change, key);
    if (isLater) {
      transaction.putChange(change.toBuilder().setKey(key).build());
    }
    return isLater;
  }

  private static boolean isLater(Transaction transaction, CatalogChange change, String key) {
    return CatalogMarks.ORIGIN_ORDER.compare(
            change.getOrigin(), CatalogChanges.getOrigin(transaction.getState(), key))
        > 0;
  }

  private static @Nullable ChangeValue describeSetting(ClusterState state, long uuid, String name) {
    IndexInfo index = state.findIndex(uuid);
    if (index == null) {
      return null;
    }
    String setting = LocalSettings.getCatalogSettings(index).get(name);
    ChangeValue.Builder value = ChangeValue.newBuilder().setIndexUuid(uuid);
    return (setting == null ? value : value.setSetting(setting)).build();
  }

  private static ChangeValue describeMember(ClusterState state, String name, String target) {
    StreamInfo stream = state.streams().get(target);
    Resource alias = state.findResource(Resource.Kind.ALIAS, name);
    Map<String, @Nullable Boolean> members = alias == null ? Map.of() : Aliases.readMembers(alias);
    // A cluster that lags is likeliest to have a stream's oldest generation.
    ChangeValue.Builder value =
        ChangeValue.newBuilder()
            .setIndexUuid(
                stream == null
                    ? Objects.requireNonNull(state.indicesByName().get(target)).getUuid()
                    : stream.getIndexUuids(0))
            .setIsMember(members.containsKey(target));
    Boolean flag = members.get(target);
    return (flag == null ? value : value.setIsWriteIndex(flag)).build();
  }
}
