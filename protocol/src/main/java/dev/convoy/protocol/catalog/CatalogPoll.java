package dev.convoy.protocol.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Epochs;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.FollowScope;
import dev.convoy.model.freeze.FrozenRanges;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.CatalogResponse;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FrozenDigests;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.following.CatalogExport;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.DeletionHolders;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Another cluster's request for the catalog, on the cluster that answers it.
 *
 * @param scope what the reader's certificate lets it follow
 */
public record CatalogPoll(
    String reader, FollowScope scope, CatalogRequest request, long arrivalNanos) {
  /** How long a poll waits for a change. Short, because each response renews freshness. */
  public static final Duration TIMEOUT = Duration.ofMillis(40);

  /**
   * Returns whether {@code source} may answer. Both clusters must be in one epoch. A follower
   * replaces its catalog by the answer, so the leader's must lack nothing that the reader holds.
   */
  public boolean isAnswerable(ClusterInfo source) {
    if (source.getEpoch() != request.getEpoch()
        || !source.getCatalog().getLineage().equals(request.getLineage())
        || (RoleChanges.isPending(source) && !request.getChangesOnly())) {
      return false;
    }
    if (!Leadership.isLeader(source)) {
      return source.getLeader().equals(reader);
    }
    // A reader that already follows this epoch continues while it reports again.
    boolean followsEpoch =
        request.getKnownVersion() != 0
            && request.getSeenVersionsCount() > 0
            && !DeletionHolders.mayHoldDeletedIndex(source, reader);
    return !revealsTail(source)
        && (followsEpoch || !source.getFailover().getUnadoptedClustersList().contains(reader));
  }

  /** Throws a 503 unless {@link #isAnswerable} holds. */
  public void checkAnswerable(ClusterInfo source) {
    if (!isAnswerable(source)) {
      throw new ConvoyException(
          ErrorCode.CATALOG_NOT_READY,
          "cluster [%s] has no catalog of epoch %s for [%s] yet"
              .formatted(source.getName(), Epochs.format(request.getEpoch()), reader));
    }
  }

  /**
   * Returns the response, or throws a 503.
   *
   * @param base the state that the reader knows, or {@link ClusterState#EMPTY}
   * @param delta the change from {@code base} to the committed {@code state}. Unused if {@code
   *     base} is empty.
   * @param freshAtNanos a time before which every acknowledged change is in {@code state}
   */
  public CatalogResponse createResponse(
      ClusterState base,
      ClusterState state,
      MetadataDelta delta,
      long versionTag,
      OptionalLong freshAtNanos) {
    checkAnswerable(state.cluster());
    CatalogResponse.Builder response = CatalogResponse.newBuilder();
    MetadataDelta update;
    if (request.getChangesOnly()) {
      update = CatalogExport.exportChanges(state, request.getSeenVersionsMap());
    } else if (base.version() != 0) {
      update = CatalogExport.export(base, state, delta, reader);
    } else if (request.getOffersDigests() && !request.hasFrozenDigests()) {
      return response.setNeedsDigests(true).build();
    } else {
      FrozenRanges ranges =
          FrozenRanges.compareDigests(
              state.indexTable(),
              scope.isLimited() ? FrozenDigests.getDefaultInstance() : request.getFrozenDigests());
      response.setOmittedRanges(ranges.toBytes());
      update =
          CatalogExport.export(
              base, state, state.toSnapshot(ranges.listRemainingUuids(state.indexTable())), reader);
    }
    response.setVersionTag(versionTag).setUpdate(CatalogFilter.limitToScope(update, state, scope));
    freshAtNanos.ifPresent(nanos -> response.setFreshOffsetNanos(nanos - arrivalNanos));
    return response.build();
  }

  /**
   * Returns whether the reader holds changes that {@code leader} must merge. A reader with a
   * limited scope cannot change the leader's catalog.
   */
  boolean revealsTail(ClusterInfo leader) {
    return !scope.isLimited()
        && leader.getCatalog().getLineage().equals(request.getLineage())
        && !CatalogMarks.coversReader(leader.getCatalog(), reader, request.getSeenVersionsMap());
  }
}
