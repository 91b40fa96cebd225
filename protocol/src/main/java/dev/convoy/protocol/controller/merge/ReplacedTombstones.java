package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.stream.Stream;

/**
 * Keeps the tombstone of a name in force if a later one spares some of its epochs. It moves to a
 * key of its own epoch, so a name has at most one such record per epoch.
 */
final class ReplacedTombstones {
  private ReplacedTombstones() {}

  /** Stores {@code change}, which is later than the current change of its key. */
  static void putChange(Transaction transaction, CatalogChange change) {
    CatalogChange replaced = CatalogChanges.getChange(transaction.getState(), change.getKey());
    if (replaced.hasOrigin() && replaced.getMinEpoch() < change.getMinEpoch()) {
      retainTombstone(transaction, replaced);
    }
    transaction.putChange(change);
  }

  /** Stores {@code tombstone} under the key of its epoch. Ignores the tombstone of a UUID. */
  static void retainTombstone(Transaction transaction, CatalogChange tombstone) {
    ChangeKeys.Parts parts = ChangeKeys.parse(tombstone.getKey());
    if (parts.isDeletionByUuid()) {
      return;
    }
    String key = formatKey(tombstone);
    CatalogChange.Builder retained = tombstone.toBuilder().setKey(key);
    CatalogChange existing = transaction.getState().changes().get(key);
    if (existing != null) {
      // Both ranges end in one epoch, so their union is a range.
      retained.setMinEpoch(Math.min(existing.getMinEpoch(), tombstone.getMinEpoch()));
      if (CatalogMarks.ORIGIN_ORDER.compare(existing.getOrigin(), tombstone.getOrigin()) > 0) {
        retained.setOrigin(existing.getOrigin());
      }
    }
    transaction.putChange(retained.build());
  }

  /**
   * Returns whether the record of the epoch of {@code tombstone} covers all that it deletes. For
   * the tombstone of a UUID, that needs the index to have kept its name.
   */
  static boolean isRetained(ClusterState state, CatalogChange tombstone) {
    CatalogChange existing = state.changes().get(formatKey(tombstone));
    ChangeKeys.Parts key = ChangeKeys.parse(tombstone.getKey());
    return existing != null
        && (!key.isDeletionByUuid() || hasDeletedName(state, key))
        && existing.getMinEpoch() <= tombstone.getMinEpoch()
        && CatalogMarks.ORIGIN_ORDER.compare(existing.getOrigin(), tombstone.getOrigin()) >= 0;
  }

  private static boolean hasDeletedName(ClusterState state, ChangeKeys.Parts key) {
    IndexInfo index = state.indices().get(key.getIndexUuid());
    return index != null && index.getName().equals(key.getDeletedName());
  }

  private static String formatKey(CatalogChange tombstone) {
    return ChangeKeys.formatReplacedPrefix(ChangeKeys.parse(tombstone.getKey()).getDeletedName())
        + tombstone.getOrigin().getEpoch();
  }

  /** Returns the keys of the latest and the replaced tombstones of {@code name}. */
  static Stream<String> streamKeys(ClusterState state, String name) {
    return Stream.concat(
        Stream.of(ChangeKeys.forDeletion(name)),
        CatalogChanges.listKeys(state, ChangeKeys.formatReplacedPrefix(name)).stream());
  }
}
