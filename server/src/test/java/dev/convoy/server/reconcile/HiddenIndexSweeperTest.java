package dev.convoy.server.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class HiddenIndexSweeperTest {
  private static final int INDEX_COUNT = 1_000;

  private final HiddenIndexSweeper sweeper =
      new HiddenIndexSweeper(
          new NodeServices(null, null, null, null, new Semaphore(1), new Semaphore(1)));

  @Test
  void visitsOnlyTheIndicesThatAreStillMergedIntoAnother() {
    MetadataDelta.Builder shards = MetadataDelta.newBuilder();
    for (long uuid = 1; uuid <= INDEX_COUNT; uuid++) {
      shards.addShards(ShardPlacement.newBuilder().setKey(new ShardId(uuid, 0).toKey()));
    }
    // Every UUID has a placement in this state, so the result has one element per visit.
    ClusterState state = ClusterState.EMPTY.apply(shards.build());

    for (long uuid = 4; uuid <= INDEX_COUNT; uuid++) {
      IndexInfo.Builder index = IndexInfo.newBuilder().setUuid(uuid);
      index.getRetainedDeletionBuilder();
      assertThat(ClusterState.isVisible(index.build())).isFalse();
      trackChanges(MetadataDelta.newBuilder().addIndices(index));
    }
    for (long uuid = 1; uuid <= 3; uuid++) {
      trackChanges(
          MetadataDelta.newBuilder()
              .addIndices(IndexInfo.newBuilder().setUuid(uuid).setMergedInto(INDEX_COUNT)));
    }
    assertThat(sweeper.listShards(state)).hasSize(3);

    trackChanges(
        MetadataDelta.newBuilder()
            .addRemovedIndices(1)
            .addIndices(IndexInfo.newBuilder().setUuid(2)));
    assertThat(sweeper.listShards(state)).containsExactly(shards.getShards(2));
  }

  private void trackChanges(MetadataDelta.Builder delta) {
    sweeper.trackChanges(delta.build());
  }
}
