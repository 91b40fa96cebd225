package dev.convoy.protocol.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.FollowScope;
import dev.convoy.model.proto.MetadataDelta;

/** Removes from an exported catalog what is outside the reader's follow scope. */
final class CatalogFilter {
  private CatalogFilter() {}

  /** Copies only known fields, so templates, policies, credentials and later additions stay out. */
  static MetadataDelta limitToScope(MetadataDelta update, ClusterState state, FollowScope scope) {
    if (!scope.isLimited() || !update.hasCluster()) {
      return update;
    }
    MetadataDelta.Builder limited =
        MetadataDelta.newBuilder()
            .setBaseVersion(update.getBaseVersion())
            .setVersion(update.getVersion())
            .setCluster(update.getCluster())
            .addAllRemovedIndices(update.getRemovedIndicesList())
            .addAllUnfrozenIndices(update.getUnfrozenIndicesList());
    // Should the reader ever lead, an index that it lacks must not count as deleted.
    limited
        .getClusterBuilder()
        .getCatalogBuilder()
        .setHasLimitedScope(true)
        .setIsWholeInScope(!update.getCluster().getCatalog().getPartial())
        .setPartial(true)
        .setSkipsIndices(true)
        .clearFollowedPatterns()
        .clearSkippedNames();
    limited
        .getClusterBuilder()
        .getLeadershipBuilder()
        .clearUnindexedValues()
        .addAllUnindexedValues(
            update.getCluster().getLeadership().getUnindexedValuesList().stream()
                .filter(entry -> scope.includesIndex(state, entry.getIndexUuid()))
                .toList());
    update.getIndicesList().stream().filter(scope::includesIndex).forEach(limited::addIndices);
    update.getStreamsList().stream()
        .filter(stream -> scope.includesName(stream.getName()))
        .forEach(limited::addStreams);
    update.getRemovedStreamsList().stream()
        .filter(scope::includesName)
        .forEach(limited::addRemovedStreams);
    update.getShardsList().stream()
        .filter(shard -> scope.includesIndex(state, shard.getKey().getIndexUuid()))
        .forEach(limited::addShards);
    return limited.build();
  }
}
