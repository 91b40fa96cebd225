package dev.convoy.protocol.merge;

import dev.convoy.model.Origin;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.FieldPath;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Orders a restored leader's writes after the branches that it had forgotten.
 *
 * <p>Such a branch can have the higher number, although it ended before the leader's current boot.
 * The join then gives the operations of that boot a new origin, as if a client had repeated them.
 * After a further boot the order is unknown, because the other disks may have run in between.
 */
record ForgottenBranches(ClusterInfo cluster, IndexInfo index) {
  /**
   * Returns {@code own}, with the operations of this boot at {@code nextOrigin} if one of them
   * would lose to a forgotten operation of {@code offered}.
   *
   * @param nextOrigin the origin of the primary's next operation
   */
  DocumentRecord reorderRecord(DocumentRecord own, DocumentRecord offered, Origin nextOrigin) {
    DocumentOrigins origins = own.origins();
    if (!isReorderable() || !isOutranked(origins, offered.origins())) {
      return own;
    }
    if (isOfCurrentBoot(origins.base())) {
      return own.withOrigins(
          own.isLive()
              ? origins.applyPut(nextOrigin, origins.event())
              : origins.applyDelete(nextOrigin));
    }
    List<FieldPath> paths =
        origins.fields().entrySet().stream()
            .filter(field -> isOfCurrentBoot(field.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    return own.withOrigins(origins.applyUpdate(nextOrigin, paths));
  }

  /**
   * The origins of an event also identify its duplicates in other generations. A follower that had
   * its own copy of the index has written in the leader's epoch, at an unknown time.
   */
  private boolean isReorderable() {
    return !cluster.getBoot().getOriginalUuid().isEmpty()
        && index.getStream().isEmpty()
        && !index.getCreatedOutsideCatalog()
        && !index.hasSeparateUntil();
  }

  private boolean isOutranked(DocumentOrigins own, DocumentOrigins offered) {
    return offered.streamOrigins().noneMatch(this::isOfCurrentBoot)
        && Stream.concat(Stream.of(own.base()), own.fields().values().stream())
            .filter(this::isOfCurrentBoot)
            .filter(origin -> !hasOtherLeaderSince(origin.branch().epoch()))
            .anyMatch(
                origin ->
                    offered
                        .streamOrigins()
                        .anyMatch(other -> other.isAfter(origin) && isForgotten(other)));
  }

  private boolean isOfCurrentBoot(Origin origin) {
    return cluster.getBoot().getIncarnationsList().contains(origin.branch().incarnation());
  }

  private boolean isForgotten(Origin origin) {
    return streamEpochs()
        .anyMatch(
            record ->
                record.getEpoch() == origin.branch().epoch()
                    && !record.getLeaderUuid().equals(cluster.getUuid()));
  }

  /** A new origin would also outrank the writes of that leader, which may be the later ones. */
  private boolean hasOtherLeaderSince(long epoch) {
    return streamEpochs()
        .anyMatch(
            record -> record.getEpoch() >= epoch && !record.getLeader().equals(cluster.getName()));
  }

  private Stream<EpochRecord> streamEpochs() {
    return cluster.getLeadership().getEpochsList().stream();
  }
}
