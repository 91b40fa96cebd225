package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.lifecycle.Retention;
import java.util.List;

/**
 * The former leaders that no write lease has stopped, and that have not reported. Such a leader's
 * write index can hold events of any age, so {@link Retention} keeps it until the report or {@code
 * accept_loss}.
 *
 * @param mayExist whether an outstanding report can date from a promotion outside a failover group
 */
public record UnfencedLeaders(boolean mayExist, List<Long> unprovenEpochs) {
  public static UnfencedLeaders of(ClusterInfo cluster) {
    // The doubt about the catalog outlasts a group that is set up after such a promotion.
    if (Leadership.hasGroup(cluster) && !Completeness.mayLackCatalogChange(cluster)) {
      return new UnfencedLeaders(false, List.of());
    }
    return new UnfencedLeaders(
        true, EpochProofs.listUnproven(cluster).stream().map(EpochRecord::getEpoch).toList());
  }

  /** Returns whether {@code index} is the last known generation of such a leader's stream. */
  public boolean mayWriteTo(ClusterState state, IndexInfo index) {
    long epoch = index.getOrigin().getEpoch();
    // The first feature level records no epochs, and has only the index's flag.
    if (!mayExist || !(index.getIncomplete() || unprovenEpochs.contains(epoch))) {
      return false;
    }
    List<Long> uuids =
        state
            .streams()
            .getOrDefault(index.getStream(), StreamInfo.getDefaultInstance())
            .getIndexUuidsList();
    int successorIndex = uuids.lastIndexOf(index.getUuid()) + 1;
    IndexInfo successor =
        successorIndex < uuids.size() ? state.indices().get(uuids.get(successorIndex)) : null;
    return successor != null && successor.getOrigin().getEpoch() != epoch;
  }
}
