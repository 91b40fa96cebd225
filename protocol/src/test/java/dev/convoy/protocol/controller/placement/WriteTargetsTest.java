package dev.convoy.protocol.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.SetDiskLevel;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.state.Lists;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteTargetsTest {
  private final ControllerFixture home = new ControllerFixture("home", 3);
  private final WriteTargets targets = new WriteTargets(0);
  private String primary;
  private List<String> backups;

  @BeforeEach
  void createIndex() {
    home.create("orders");
    ShardPlacement shard = home.getShard("orders");
    primary = shard.getPrimary();
    backups = Lists.copyWithout(shard.getVotersList(), primary);
  }

  @Test
  void stalledLogsStopWritesOnAMajorityOrOnThePrimary() {
    backups.forEach(backup -> targets.setLogStalled(backup, true));
    assertThat(checkWritable()).isFalse();
    targets.setLogStalled(backups.getFirst(), false);
    assertThat(checkWritable()).isTrue();

    targets.setLogStalled(backups.getLast(), false);
    targets.setLogStalled(primary, true);
    assertThat(checkWritable()).isFalse();
  }

  @Test
  void fullDisksOnAMajorityStopWritesAlthoughThePrimaryHasSpace() {
    fillDisk(backups.getFirst());
    assertThat(checkWritable()).isTrue();
    fillDisk(backups.getLast());
    assertThat(checkWritable()).isFalse();
  }

  @Test
  void resultExpiresWhileTheControllerWaitsForACommit() {
    assertThat(checkWritable()).isTrue();
    assertThat(targets.lacksWritableShard(Duration.ofSeconds(9).toNanos())).isFalse();
    assertThat(targets.lacksWritableShard(Duration.ofSeconds(11).toNanos())).isTrue();
  }

  @Test
  void onlyFailedNodesAndDelayedCommitsJustifyAFailover() {
    long laterNanos = Duration.ofSeconds(11).toNanos();
    home.update(transaction -> targets.checkShards(transaction, laterNanos));
    assertThat(targets.lacksWritableShard(laterNanos)).isTrue();
    assertThat(targets.canWrite(/* awaitsCommit= */ true, laterNanos)).isTrue();
    assertThat(targets.canWrite(/* awaitsCommit= */ false, 2 * laterNanos)).isTrue();
    assertThat(targets.canWrite(/* awaitsCommit= */ true, 2 * laterNanos)).isFalse();

    targets.setLogStalled(primary, true);
    checkWritable();
    assertThat(targets.canWrite(/* awaitsCommit= */ false, 0)).isFalse();
  }

  private void fillDisk(String node) {
    home.execute(
        Command.newBuilder()
            .setSetDiskLevel(
                SetDiskLevel.newBuilder().setNode(node).setLevel(NodeInfo.DiskLevel.FULL)));
  }

  private boolean checkWritable() {
    home.update(transaction -> targets.checkShards(transaction, 0));
    return !targets.lacksWritableShard(0);
  }
}
