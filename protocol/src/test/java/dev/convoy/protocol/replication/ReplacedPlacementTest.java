package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DiskPosition;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.MetadataPosition;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.boot.BootRecord;
import dev.convoy.protocol.replication.boot.BootValidator;
import dev.convoy.protocol.replication.boot.DiskContents;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deleted index returns with its UUID, and the node sees no state without it. */
class ReplacedPlacementTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);
  private static final IndexInfo INDEX = IndexInfo.newBuilder().setUuid(1).setShardCount(1).build();
  private static final long STATE_VERSION = 20;

  private final TestNetwork network = new TestNetwork(ReplicationSettings.DEFAULT);
  private final TestNetwork.TestNode node = network.addNode("node");

  @BeforeEach
  void writeRecord() {
    node.joinCluster("home", INDEX.toBuilder(), ShardPlacement.newBuilder().addVoters("node"));
    network.advanceTime(Duration.ofSeconds(1));
    node.replication.append(
        SHARD_ID, RecordBatch.ofRecord(0, 1, 1, 1, new RequestId(1, 0), new ByteWriter(0)));
    network.advanceTime(Duration.ofSeconds(1));
  }

  @Test
  void runningNodeDeletesItsCopyOnlyForAnotherPlacement() {
    node.startTerm(2, "node");
    assertThat(node.deletedCopyCount).isZero();

    node.replacePlacements();

    assertThat(node.deletedCopyCount).isOne();
    assertThat(node.replication.listReliableCopies().values()).containsExactly(0L);
  }

  @ParameterizedTest
  @CsvSource({"false, 0, true", "false, 4, false", "true, 4, true", "true, 9, false"})
  void bootKeepsOnlyACopyThatHasLoggedThePlacementsVersion(
      boolean hasLoggedVersion, long createdVersion, boolean isCurrent) {
    if (hasLoggedVersion) {
      node.replacePlacements();
    }

    BootValidator validator = validateDisk(node.replayCheckpoint(), 10, Set.of(), createdVersion);

    assertThat(validator.listCurrentCopies()).hasSize(isCurrent ? 1 : 0);
    assertThat(validator.listOrphanedShards()).isEmpty();
    assertThat(validator.listShardsWithUnknownLoss()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"7, 11, false", "7, 10, true", "7, 0, true", "8, 11, true"})
  void copyWithoutLogEntriesIsDeletedOnlyIfThePositionProvesItOlder(
      long copyId, long createdVersion, boolean isCurrent) {
    List<RecoveredCopy> copies = List.of(new RecoveredCopy(SHARD_ID, copyId, 1, 0));

    assertThat(validateDisk(copies, 10, Set.of(), createdVersion).listCurrentCopies())
        .hasSize(isCurrent ? 1 : 0);
  }

  @Test
  void damagedFilesOfTheEarlierPlacementAreNotSalvaged() {
    BootValidator validator = validateDisk(node.replayCheckpoint(), 10, Set.of(SHARD_ID), 15);

    assertThat(validator.listShardsWithObsoleteDamage()).containsExactly(SHARD_ID);
    assertThat(validator.listShardsWithUnknownLoss()).containsExactly(SHARD_ID);
  }

  @Test
  void copyOfAPlacementThatTheControllersHaveForgottenIsAnOrphan() {
    node.replacePlacements();

    BootValidator validator =
        validateDisk(node.replayCheckpoint(), STATE_VERSION + 1, Set.of(SHARD_ID), 2);

    assertThat(validator.listCurrentCopies()).isEmpty();
    assertThat(validator.listOrphanedShards()).containsExactly(SHARD_ID);
    assertThat(validator.listShardsWithObsoleteDamage()).isEmpty();
  }

  private static BootValidator validateDisk(
      List<RecoveredCopy> copies,
      long diskVersion,
      Set<ShardId> damagedShards,
      long createdVersion) {
    ClusterState state =
        ClusterState.EMPTY.apply(
            MetadataDelta.newBuilder()
                .setVersion(STATE_VERSION)
                .addNodes(NodeInfo.newBuilder().setName("node").setSessionId(3))
                .addIndices(INDEX)
                .addShards(
                    ShardPlacement.newBuilder()
                        .setKey(SHARD_ID.toKey())
                        .addVoters("node")
                        .setCreatedVersion(createdVersion))
                .build());
    var disk =
        new DiskContents(
            new BootRecord("", "node", 1, Map.of()),
            DiskPosition.newBuilder()
                .setPosition(MetadataPosition.newBuilder().setVersion(diskVersion))
                .setLastCopyId(7)
                .build(),
            false,
            copies,
            Map.of(),
            Set.of(),
            false,
            List.of(),
            damagedShards);
    return new BootValidator(disk, state, "node", 3, true);
  }
}
