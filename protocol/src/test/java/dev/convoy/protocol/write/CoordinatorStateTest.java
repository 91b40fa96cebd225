package dev.convoy.protocol.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RetryWindowInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.model.proto.TimeRangeSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CoordinatorStateTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final StreamInfo STREAM =
      StreamInfo.newBuilder().setName("events").addIndexUuids(1).addIndexUuids(2).build();

  private final CoordinatorState coordinator = new CoordinatorState("a", new SplittableRandom(1));
  private ClusterState state = ClusterState.EMPTY;

  @BeforeEach
  void createStream() {
    MetadataDelta delta =
        applyDelta(
            MetadataDelta.newBuilder()
                .setCluster(ClusterInfo.newBuilder().setEpoch(1))
                .addStreams(STREAM)
                .addIndices(createGeneration(1))
                .addIndices(createGeneration(2))
                .addShards(
                    ShardPlacement.newBuilder()
                        .setKey(SHARD.toKey())
                        .setCommit(StoredCommit.newBuilder().setEnd(500))));
    coordinator.onStateChanged(state, delta);
  }

  @Test
  void processesWithTheSameSessionIdUseDifferentRequestIds() {
    applyDelta(
        MetadataDelta.newBuilder().addNodes(NodeInfo.newBuilder().setName("a").setSessionId(1)));
    var other = new CoordinatorState("a", new SplittableRandom(2));

    assertThat(other.allocateRequestId(state)).isNotEqualTo(coordinator.allocateRequestId(state));
  }

  @Test
  void widenedRangesCountEvenBeforeTheListenerHasRun() {
    MetadataDelta finished =
        applyDelta(MetadataDelta.newBuilder().addIndices(createGeneration(1).addFinishedShards(0)));
    coordinator.onStateChanged(state, finished);
    assertThat(coordinator.getGenerations(state, STREAM).listByTimestamp(7)).isEmpty();

    var ranges = TimeRangeSet.newBuilder().addBounds(7).addBounds(7);
    MetadataDelta delta =
        applyDelta(
            MetadataDelta.newBuilder()
                .addIndices(createGeneration(1).addFinishedShards(0).setTimeRanges(ranges)));

    assertThat(coordinator.getGenerations(state, STREAM).listByTimestamp(7)).hasSize(1);
    coordinator.onStateChanged(state, delta);
    assertThat(coordinator.getGenerations(state, STREAM).listByTimestamp(7)).hasSize(1);
  }

  @Test
  void generationOfTheFirstReleaseIsCheckedUntilItHasRanges() {
    assertThat(coordinator.getGenerations(state, STREAM).hasOlderEvents()).isTrue();
    assertThat(coordinator.getGenerations(state, STREAM).listByTimestamp(7)).hasSize(1);

    applyDelta(MetadataDelta.newBuilder().addIndices(createGeneration(1).addFinishedShards(0)));
    assertThat(coordinator.getGenerations(state, STREAM).listByTimestamp(7)).isEmpty();
  }

  @Test
  void generationWhoseTimestampsCouldBeUpdatedIsCheckedOutsideItsRanges() {
    var upgraded =
        state.cluster().toBuilder().setFeatureLevel(FeatureLevel.SAFETY_RULES.getNumber());
    IndexInfo.Builder finished =
        createGeneration(1).addFinishedShards(0).clearUsesLocalIncarnations();
    applyDelta(MetadataDelta.newBuilder().setCluster(upgraded).addIndices(finished));

    assertThat(coordinator.getGenerations(state, STREAM).listByTimestamp(7)).hasSize(1);
  }

  @Test
  void retryStartsAtTheBestEndThatHoldsInThisEpoch() {
    IndexInfo index = state.indices().get(1L);
    assertThat(coordinator.getCommittedEnd(state, index, SHARD)).isEqualTo(500);
    coordinator.recordCommittedEnd(state.cluster(), SHARD, 600);
    assertThat(coordinator.getCommittedEnd(state, index, SHARD)).isEqualTo(600);
    coordinator.recordCommittedEnd(state.cluster(), SHARD, 10);
    assertThat(coordinator.getCommittedEnd(state, index, SHARD)).isEqualTo(500);

    applyDelta(MetadataDelta.newBuilder().setCluster(ClusterInfo.newBuilder().setEpoch(2)));

    assertThat(coordinator.getCommittedEnd(state, index, SHARD)).isZero();
  }

  private MetadataDelta applyDelta(MetadataDelta.Builder builder) {
    MetadataDelta delta = builder.setVersion(state.version() + 1).build();
    state = state.apply(delta);
    return delta;
  }

  private static IndexInfo.Builder createGeneration(long uuid) {
    return IndexInfo.newBuilder()
        .setUsesLocalIncarnations(true)
        .setUuid(uuid)
        .setName(".ds-events-" + uuid)
        .setStream("events")
        .setShardCount(1)
        .setOrigin(IndexOrigin.newBuilder().setEpoch(1))
        .setRetryWindow(RetryWindowInfo.getDefaultInstance());
  }
}
