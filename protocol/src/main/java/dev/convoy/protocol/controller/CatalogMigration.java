package dev.convoy.protocol.controller;

import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.lifecycle.LocalPolicyRepair;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Transaction;

/**
 * Brings a state that was stored below {@link FeatureLevel#MIN_SUPPORTED} to that level, before any
 * other change. A cluster needs no other one for this, because no node connects to an older one.
 */
final class CatalogMigration {
  private CatalogMigration() {}

  static void migrateState(Transaction transaction) {
    ClusterInfo stored = transaction.getCluster();
    if (FeatureLevel.MIN_SUPPORTED.isActive(stored)) {
      return;
    }
    LocalPolicyRepair.restoreRetention(transaction);
    transaction.updateCluster(
        cluster -> cluster.setFeatureLevel(FeatureLevel.MIN_SUPPORTED.getNumber()));
    if (stored.getCatalog().getPartial()) {
      // An unknown tag makes the next poll return the snapshot from which FollowedNames starts.
      long unknownTag = ~stored.getCatalog().getAppliedVersionTag();
      transaction.updateCluster(
          cluster -> cluster.getCatalogBuilder().setAppliedVersionTag(unknownTag));
    }
    Completeness.trackLineage(transaction);
    if (!Completeness.isTracked(stored) && !Leadership.isLeader(stored)) {
      // The first release lists no members, so any remote cluster may hold a tail.
      for (String name : ClusterSettings.getRemoteSeeds(stored).keySet()) {
        Members.updateMember(transaction, name, member -> member);
      }
    }
  }
}
