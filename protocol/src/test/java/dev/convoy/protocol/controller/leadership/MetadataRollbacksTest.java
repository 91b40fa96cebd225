package dev.convoy.protocol.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.model.proto.DiskPosition;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks.Ancestry;
import dev.convoy.protocol.replication.boot.BootRecord;
import dev.convoy.protocol.replication.boot.BootValidator;
import dev.convoy.protocol.replication.boot.DiskContents;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MetadataRollbacksTest {
  private static final long COPY_ID = 7;
  private static final NodeInfo NODE =
      NodeInfo.newBuilder().setName("node").setTransportAddress("a:1").setHoldsData(true).build();

  private final SplittableRandom random = new SplittableRandom(1);
  private Controller controller = createController(ClusterState.EMPTY);

  MetadataRollbacksTest() {
    boot(getState());
    register(RegisterNode.newBuilder());
  }

  @Test
  void diskThatIsAheadIsRefusedWithoutAChangeUntilAnOperatorAccepts() {
    createIndex("kept");
    ClusterState backup = getState();
    ShardId forgotten = createIndex("forgotten");
    DiskPosition disk = recordPosition().toBuilder().setMaxShardTerm(50).build();
    boot(backup);
    // The new branch passes the version that the disk knows.
    for (int index = 0; index < 5; index++) {
      createIndex("later-" + index);
    }
    RegisterNode.Builder request =
        RegisterNode.newBuilder().setPreviousSessionId(1).setDiskPosition(disk);
    ClusterState before = getState();
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(() -> register(request)).hasMessageContaining("have lost metadata");
    }
    assertThat(getState()).isEqualTo(before);

    execute(Command.newBuilder().setAcceptMetadataRollback(true));

    assertThat(listOrphans(register(request), forgotten, disk)).containsExactly(forgotten);
    assertThat(getState().shards().values()).allMatch(shard -> shard.getTerm() > 50);
  }

  @Test
  void sessionThatTheControllersNeverIssuedIsRefused() {
    RegisterNode.Builder request = RegisterNode.newBuilder().setPreviousSessionId(9);
    assertThatThrownBy(() -> register(request)).hasMessageContaining("have lost metadata");

    execute(Command.newBuilder().setAcceptMetadataRollback(true));

    assertThat(register(request).getSessionId()).isEqualTo(10);
  }

  @Test
  void acceptanceDoesNotCoverALaterRollback() {
    execute(Command.newBuilder().setAcceptMetadataRollback(true));
    ClusterState backup = getState();
    createIndex("forgotten");
    DiskPosition disk = recordPosition();
    boot(backup);

    assertThatThrownBy(() -> register(RegisterNode.newBuilder().setDiskPosition(disk)))
        .hasMessageContaining("have lost metadata");
  }

  @Test
  void copyOfADeletedIndexIsAnOrphanOnlyWithoutEvidenceOfTheDeletion() {
    ShardId deleted = createIndex("deleted");
    DiskPosition disk = recordPosition();
    DiskPosition earlierDisk = disk.toBuilder().setLastCopyId(COPY_ID - 1).build();
    execute(Command.newBuilder().setDeleteIndex(deleted.indexUuid()));
    RegisterNode.Builder request = RegisterNode.newBuilder().setDiskPosition(disk);
    assertThat(listOrphans(register(request), deleted, earlierDisk)).isEmpty();

    for (int count = 0; count < MetadataRollbacks.MAX_ENDED_BRANCHES; count++) {
      boot(getState());
      assertThat(listOrphans(register(request), deleted, disk)).isEmpty();
      assertThat(listOrphans(register(request), deleted, earlierDisk)).containsExactly(deleted);
    }
    boot(getState());

    assertThat(MetadataRollbacks.findAncestry(getState(), disk.getPosition()))
        .isEqualTo(Ancestry.UNKNOWN);
    assertThat(listOrphans(register(request), deleted, disk)).containsExactly(deleted);
  }

  @Test
  void branchOfTheSameNumberFromAnAbandonedBootIsForgotten() {
    ClusterState backup = getState();
    boot(backup);
    DiskPosition disk = recordPosition();
    boot(backup);
    for (int count = 0; count < 2; count++) {
      assertThat(MetadataRollbacks.findAncestry(getState(), disk.getPosition()))
          .isEqualTo(Ancestry.FORGOTTEN);
      boot(getState());
    }
  }

  @Test
  void foreignDiskOrSecondProcessDoesNotDisplaceANode() {
    ClusterState before = getState();
    assertThatThrownBy(() -> register(RegisterNode.newBuilder().setClusterUuid("other")))
        .hasMessageContaining("belongs to the cluster with UUID [other]");
    Command.Builder moved =
        Command.newBuilder()
            .setRegisterNode(
                RegisterNode.newBuilder().setNode(NODE.toBuilder().setTransportAddress("b:1")));
    assertThatThrownBy(() -> execute(moved)).hasMessageContaining("another process runs");
    assertThat(getState()).isEqualTo(before);

    controller.setNodeAlive(NODE.getName(), false, 0);

    assertThat(execute(moved).getSessionId()).isEqualTo(2);
  }

  private Controller createController(ClusterState state) {
    return new Controller("home", state, (current, _, _, _) -> current, random);
  }

  private void boot(ClusterState state) {
    controller = createController(state);
    controller.update(0, transaction -> Boots.beginBoot(transaction, true));
    getState();
  }

  /** Commits, and returns the state. */
  private ClusterState getState() {
    controller.takeDelta();
    return controller.getState();
  }

  private CommandResult execute(Command.Builder command) {
    CommandResult result = controller.execute(command.build(), 0);
    getState();
    return result;
  }

  private CommandResult register(RegisterNode.Builder request) {
    return execute(Command.newBuilder().setRegisterNode(request.setNode(NODE)));
  }

  private ShardId createIndex(String name) {
    execute(Command.newBuilder().setCreateIndex(CreateIndex.newBuilder().setName(name)));
    return new ShardId(getState().indicesByName().get(name).getUuid(), 0);
  }

  private DiskPosition recordPosition() {
    return DiskPosition.newBuilder()
        .setPosition(MetadataRollbacks.getPosition(getState()))
        .setLastCopyId(COPY_ID)
        .build();
  }

  private Set<ShardId> listOrphans(CommandResult session, ShardId shardId, DiskPosition position) {
    var disk =
        new DiskContents(
            BootRecord.NONE,
            position,
            false,
            List.of(new RecoveredCopy(shardId, COPY_ID, 10, 0)),
            Map.of(),
            Set.of(),
            false,
            List.of(),
            Set.of());
    return new BootValidator(disk, getState(), NODE.getName(), session.getSessionId(), true)
        .listOrphanedShards();
  }
}
