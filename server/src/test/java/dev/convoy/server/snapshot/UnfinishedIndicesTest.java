package dev.convoy.server.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import org.junit.jupiter.api.Test;

class UnfinishedIndicesTest {
  private final UnfinishedIndices unfinished = new UnfinishedIndices();
  private ClusterState state = ClusterState.EMPTY;

  @Test
  void passVisitsOnlyTheIndicesWithoutAFinalCommit() {
    MetadataDelta.Builder nodeChange =
        MetadataDelta.newBuilder().addNodes(NodeInfo.newBuilder().setName("node"));
    for (long uuid = 1; uuid <= 1_000; uuid++) {
      assertThat(applyDelta(createChange(uuid, false))).isTrue();
      assertThat(unfinished.listIndices(state)).hasSize(1);
      applyDelta(createChange(uuid, true));
    }
    assertThat(unfinished.listIndices(state)).isEmpty();
    assertThat(applyDelta(nodeChange)).isFalse();

    applyDelta(createChange(7, false));
    assertThat(applyDelta(nodeChange)).isTrue();
    assertThat(
            applyDelta(
                MetadataDelta.newBuilder()
                    .addShards(ShardPlacement.newBuilder().setKey(new ShardId(7, 0).toKey()))))
        .isTrue();

    applyDelta(MetadataDelta.newBuilder().addRemovedDetachedIndices(7));
    assertThat(applyDelta(nodeChange)).isFalse();
  }

  private static MetadataDelta.Builder createChange(long uuid, boolean isFinal) {
    DetachedIndex.Builder detached = DetachedIndex.newBuilder();
    detached.getIndexBuilder().setUuid(uuid);
    detached.addShardsBuilder().setIsFinal(isFinal);
    return MetadataDelta.newBuilder().addDetachedIndices(detached);
  }

  private boolean applyDelta(MetadataDelta.Builder delta) {
    state = state.apply(delta.build());
    return unfinished.trackChanges(delta.build());
  }
}
