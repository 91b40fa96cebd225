package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexInfoOrBuilder;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.settings.Settings;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's own overrides of index settings. {@code IndexInfo.settings} holds the effective
 * values, and the catalog's values of the overridden keys are stored beside it. Overrides are never
 * exported, pass to a stream's next generation, and outlast changes of leader.
 */
public final class LocalSettings {
  private LocalSettings() {}

  /**
   * Returns {@code index} with a user's change. On a followed index the change is an override. On
   * the leader it replaces an override and changes the catalog, except that removing an overridden
   * key only removes the override.
   */
  public static IndexInfo update(Transaction transaction, IndexInfo index, SettingsChange change) {
    Map<String, String> catalogSettings = getCatalogSettings(index);
    Map<String, String> overrides = new TreeMap<>(getOverrides(index));
    if (Following.isReadOnly(transaction.getCluster(), index)) {
      return store(index.toBuilder(), catalogSettings, Settings.applyChange(overrides, change))
          .build();
    }
    for (String key : change.getRemovedList()) {
      if (overrides.remove(key) == null) {
        catalogSettings.remove(key);
        transaction.recordChange(ChangeKeys.forSetting(index.getUuid(), key));
      }
    }
    for (String key : change.getUpdatedMap().keySet()) {
      overrides.remove(key);
      transaction.recordChange(ChangeKeys.forSetting(index.getUuid(), key));
    }
    catalogSettings.putAll(change.getUpdatedMap());
    return store(index.toBuilder(), catalogSettings, overrides).build();
  }

  /** Returns a mutable copy of the settings that every cluster shares. */
  public static Map<String, String> getCatalogSettings(IndexInfoOrBuilder index) {
    Map<String, String> settings = new TreeMap<>(index.getSettingsMap());
    settings.keySet().removeAll(getOverrides(index).keySet());
    settings.putAll(index.getOverriddenSettingsMap());
    return settings;
  }

  /** Stores {@code index} with a catalog value under its overrides. Null removes the value. */
  public static void putCatalogSetting(
      Transaction transaction, IndexInfo index, String key, @Nullable String value) {
    Map<String, String> settings = getCatalogSettings(index);
    settings.compute(key, (_, _) -> value);
    Indices.replace(
        transaction, index, store(index.toBuilder(), settings, getOverrides(index)).build());
  }

  /** Applies the overrides of {@code previous} to {@code index}, which has none. */
  public static IndexInfo.Builder inherit(IndexInfo.Builder index, IndexInfo previous) {
    Map<String, String> overrides = getOverrides(previous);
    return overrides.isEmpty()
        ? index
        : store(index, new TreeMap<>(index.getSettingsMap()), overrides);
  }

  /** Keeps the overrides of {@code current} in {@code updated}, the same index in another role. */
  public static IndexInfo keepAcrossRoles(IndexInfo current, IndexInfo updated) {
    return store(updated.toBuilder(), getCatalogSettings(current), getOverrides(current)).build();
  }

  /** Returns {@code index} as other clusters see it. */
  public static IndexInfo removeOverrides(IndexInfo index) {
    return getOverrides(index).isEmpty()
        ? index
        : store(index.toBuilder(), getCatalogSettings(index), Map.of()).build();
  }

  private static Map<String, String> getOverrides(IndexInfoOrBuilder index) {
    return index.hasFollow()
        ? index.getFollow().getLocalSettingsMap()
        : index.getLocalSettingsMap();
  }

  private static IndexInfo.Builder store(
      IndexInfo.Builder index, Map<String, String> catalogSettings, Map<String, String> overrides) {
    index.clearSettings().putAllSettings(catalogSettings).putAllSettings(overrides);
    index.clearLocalSettings().clearOverriddenSettings();
    catalogSettings.forEach(
        (key, value) -> {
          if (overrides.containsKey(key)) {
            index.putOverriddenSettings(key, value);
          }
        });
    if (index.hasFollow()) {
      index.getFollowBuilder().clearLocalSettings().putAllLocalSettings(overrides);
    } else {
      index.putAllLocalSettings(overrides);
    }
    return index;
  }
}
