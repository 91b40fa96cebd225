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
import dev.convoy.model.proto.MetadataDelta;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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

  private static EpochRecord.Builder createRecord(long epoch) {
    return EpochRecord.newBuilder().setEpoch(epoch).setLeaderUuid("leader-of-" + epoch);
  }

  private static boolean mayLackIndex(long epoch, long catalogEpoch, EpochRecord.Builder record) {
    var cluster =
        ClusterInfo.newBuilder()
            .setName("east")
            .setLeader("west")
            .setEpoch(epoch)
            .setIncarnation(INCARNATION);
    cluster.getCatalogBuilder().setAppliedEpoch(catalogEpoch);
    cluster.getLeadershipBuilder().addEpochs(record);
    ClusterState state =
        ClusterState.EMPTY.apply(
            MetadataDelta.newBuilder().setVersion(1).setCluster(cluster).build());
    HighWaterMarks marks = HighWaterMarks.EMPTY.raise(new Branch(EPOCH, INCARNATION), 1);
    var token =
        new CheckpointToken(EPOCH, Map.of(SHARD_ID, 1L), Map.of(SHARD_ID, marks), List.of(), false);
    return new MinCheckpoint(token).mayLackIndex(state, Freshness.CURRENT, 1);
  }
}
