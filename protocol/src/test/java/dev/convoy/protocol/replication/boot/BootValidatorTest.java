package dev.convoy.protocol.replication.boot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.BootInfo;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.DiskPosition;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BootValidatorTest {
  private static final long COPY_ID = 7;

  /** No boot is confirmed, as below feature level 3, so nothing else stops an old disk. */
  @ParameterizedTest
  @CsvSource({"true, 10, true", "false, 10, false", "true, 11, false"})
  void copyVotesOnlyWithTheLogEndOfTheLatestCleanShutdown(
      boolean isDiskCurrent, long shutdownEnd, boolean mayVote) {
    ClusterState state =
        ClusterState.EMPTY.apply(
            MetadataDelta.newBuilder()
                .setVersion(1)
                .addNodes(NodeInfo.newBuilder().setName("node").setSessionId(3))
                .build());
    var copy = new RecoveredCopy(new ShardId(1, 0), COPY_ID, 10, 0);
    var disk =
        new DiskContents(
            new BootRecord("", "node", 1, Map.of(COPY_ID, shutdownEnd)),
            DiskPosition.getDefaultInstance(),
            false,
            List.of(copy),
            Map.of(),
            Set.of(),
            false,
            List.of(),
            Set.of());

    assertThat(new BootValidator(disk, state, "node", 3, isDiskCurrent).mayVote(copy))
        .isEqualTo(mayVote);
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, 0, 0, true",
    "false, false, 0, 0, false",
    "true, true, 0, 0, false",
    "true, false, 1, 0, true",
    "true, false, 2, 0, false",
    "true, false, 2, 1, false",
    "true, false, 2, 2, true",
    "true, true, 2, 2, false"
  })
  void fileCopyHasAnUnknownLossUnlessItsNodeHadStoppedOrTheClusterWasCopiedWithIt(
      boolean isFileCopy,
      boolean hadStopped,
      long lastCopiedSessionId,
      long survivingSessionId,
      boolean hasUnknownLoss) {
    var shardId = new ShardId(1, 0);
    ClusterState state =
        ClusterState.EMPTY.apply(
            MetadataDelta.newBuilder()
                .setVersion(1)
                .setCluster(
                    ClusterInfo.newBuilder()
                        .setBoot(
                            BootInfo.newBuilder()
                                .setLastCopiedSessionId(lastCopiedSessionId)
                                .addSurvivingSessionIds(survivingSessionId)))
                .addNodes(NodeInfo.newBuilder().setName("node").setSessionId(3))
                .addIndices(IndexInfo.newBuilder().setUuid(1).setShardCount(1))
                .addShards(
                    ShardPlacement.newBuilder()
                        .setKey(shardId.toKey())
                        .setTerm(2)
                        .addVoters("node"))
                .build());
    var disk =
        new DiskContents(
            new BootRecord("", "node", 2, hadStopped ? Map.of(COPY_ID, 10L) : Map.of()),
            DiskPosition.getDefaultInstance(),
            isFileCopy,
            List.of(new RecoveredCopy(shardId, COPY_ID, 10, 0)),
            Map.of(),
            Set.of(),
            false,
            List.of(),
            Set.of());

    assertThat(new BootValidator(disk, state, "node", 3, true).listShardsWithUnknownLoss())
        .hasSize(hasUnknownLoss ? 1 : 0);
  }
}
