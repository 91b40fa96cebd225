package dev.convoy.protocol.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Branch;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The token names an index that a follower's current and complete catalog lacks. */
class MinCheckpointTest {
  private static final long EPOCH = Epochs.pack(2, 7);
  private static final long LATER_EPOCH = Epochs.pack(3, 7);
  private static final long INCARNATION = 1L << 50;
  private static final ShardId SHARD_ID = new ShardId(1, 0);

  @Test
  void indexWasDeletedIfTheCatalogIsFromItsLeaderOrThatEpochIsProven() {
    assertThat(mayLackIndex(EPOCH, EPOCH, createRecord(EPOCH))).isFalse();
    assertThat(
            mayLackIndex(
                LATER_EPOCH,
                LATER_EPOCH,
                createRecord(EPOCH).setOutcome(EpochRecord.Outcome.PROVEN)))
        .isFalse();
  }

  @Test
  void indexMayBeMissingUntilTheCatalogOfTheEnteredEpochHasArrived() {
    assertThat(mayLackIndex(EPOCH, Epochs.FIRST, createRecord(EPOCH))).isTrue();
  }

  @Test
  void indexMayBeMissingIfItsEpochIsUnknownOrLost() {
    assertThat(mayLackIndex(LATER_EPOCH, LATER_EPOCH, createRecord(LATER_EPOCH))).isTrue();
    assertThat(
            mayLackIndex(
                LATER_EPOCH,
                LATER_EPOCH,
                createRecord(EPOCH).setOutcome(EpochRecord.Outcome.LOSS_ACCEPTED)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokenOfAllWritesNeedsItsLeaderOrTheProofOfItsEpoch(boolean isShortened) {
    ClusterInfo leader = createCluster(EPOCH, EPOCH, createRecord(EPOCH)).build();
    var builder = new CheckpointToken.Builder(isShortened ? EPOCH : 0);
    if (isShortened) {
      builder.addShard(
          new ShardId(1, 0), new Branch(EPOCH, leader.getLeadership().getBaseIncarnation()), 9);
    } else {
      MinCheckpoint.addLeaderWrites(builder, leader);
    }
    CheckpointToken token = builder.build();
    var checkpoint =
        new MinCheckpoint(
            CheckpointToken.parse(token.shorten(token.toString(), isShortened ? 0 : 1000)));
    var incomplete = new Freshness(0, false, true);

    ClusterState sameLeader = createState(createCluster(EPOCH, EPOCH, createRecord(EPOCH)));
    assertThat(checkpoint.mayLackIndex(sameLeader, incomplete, 1)).isFalse();
    for (EpochRecord.Outcome outcome :
        List.of(EpochRecord.Outcome.LOSS_ACCEPTED, EpochRecord.Outcome.PROVEN)) {
      ClusterState successor =
          createState(
              createCluster(LATER_EPOCH, LATER_EPOCH, createRecord(EPOCH).setOutcome(outcome)));
      assertThat(checkpoint.mayLackIndex(successor, incomplete, 1)).isTrue();
      assertThat(checkpoint.mayLackIndex(successor, Freshness.CURRENT, 1))
          .isEqualTo(outcome != EpochRecord.Outcome.PROVEN);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOSS_ACCEPTED", "PROVEN"})
  void tokenOfAllWritesWithoutALeaderNeedsTheProofOfEveryEpoch(EpochRecord.Outcome outcome) {
    var checkpoint = new MinCheckpoint(new CheckpointToken(0, Map.of(new ShardId(1, 0), 0L)));
    ClusterState successor =
        createState(
                createCluster(LATER_EPOCH, LATER_EPOCH, createRecord(EPOCH).setOutcome(outcome)))
            .apply(
                MetadataDelta.newBuilder()
                    .addIndices(IndexInfo.newBuilder().setUuid(1).setName("orders"))
                    .build());

    assertThat(checkpoint.mayLackIndex(successor, new Freshness(0, false, true), 1)).isTrue();
    assertThat(checkpoint.mayLackIndex(successor, Freshness.CURRENT, 1))
        .isEqualTo(outcome != EpochRecord.Outcome.PROVEN);
  }

  @Test
  void tokenOfAFormerLeadersEventNeedsEveryShardOfTheReadToBeCurrent() {
    IndexInfo.Builder index = IndexInfo.newBuilder().setUuid(1).setName("index");
    index.getFollowBuilder().setRemoteCluster("west");
    assertThat(tightenPromise(LATER_EPOCH, index)).isEqualTo(FreshnessPromise.NONE);

    index.setStream("events");
    assertThat(tightenPromise(EPOCH, index)).isEqualTo(FreshnessPromise.NONE);
    assertThat(tightenPromise(LATER_EPOCH, index)).isEqualTo(new FreshnessPromise(0, true, true));
  }

  private static FreshnessPromise tightenPromise(long epoch, IndexInfo.Builder index) {
    ClusterState state =
        createState(createCluster(epoch, epoch, createRecord(EPOCH)), index.build());
    return createCheckpoint().tightenPromise(state, FreshnessPromise.NONE);
  }

  private static EpochRecord.Builder createRecord(long epoch) {
    return EpochRecord.newBuilder().setEpoch(epoch).setLeaderUuid("leader-of-" + epoch);
  }

  private static boolean mayLackIndex(long epoch, long catalogEpoch, EpochRecord.Builder record) {
    return createCheckpoint()
        .mayLackIndex(
            createState(createCluster(epoch, catalogEpoch, record)), Freshness.CURRENT, 1);
  }

  private static ClusterInfo.Builder createCluster(
      long epoch, long catalogEpoch, EpochRecord.Builder record) {
    var cluster =
        ClusterInfo.newBuilder()
            .setName("east")
            .setLeader("west")
            .setEpoch(epoch)
            .setIncarnation(INCARNATION);
    cluster.getCatalogBuilder().setAppliedEpoch(catalogEpoch);
    cluster
        .getLeadershipBuilder()
        .setLineage("lineage")
        .setBaseIncarnation(INCARNATION)
        .addEpochs(record);
    return cluster;
  }

  private static ClusterState createState(ClusterInfo.Builder cluster, IndexInfo... indices) {
    return ClusterState.EMPTY.apply(
        MetadataDelta.newBuilder()
            .setVersion(1)
            .setCluster(cluster)
            .addAllIndices(List.of(indices))
            .build());
  }

  private static MinCheckpoint createCheckpoint() {
    HighWaterMarks marks = HighWaterMarks.EMPTY.raise(new Branch(EPOCH, INCARNATION), 1);
    var token =
        new CheckpointToken(EPOCH, Map.of(SHARD_ID, 1L), Map.of(SHARD_ID, marks), List.of(), false);
    return new MinCheckpoint(token);
  }
}
