package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restored leader's vouch must not count under a complete catalog from before the restore. */
class VouchCompletionTest {
  private static final long INCOMPLETE = 0;
  private static final long BEFORE_RESTORE = 7;
  private static final long AFTER_RESTORE = 8;
  private static final Duration STEP = Duration.ofSeconds(2);
  private static final long RESTORE_NANOS = STEP.toNanos();

  private final TestNetwork network = new TestNetwork(ReplicationSettings.DEFAULT);
  private final TestNetwork.TestNode leader = network.addNode("leader");
  private final TestNetwork.TestNode primary = network.addNode("primary");
  private final TestNetwork.TestNode backup = network.addNode("backup");

  @BeforeEach
  void followAndRestoreLeader() {
    var index = IndexInfo.newBuilder().setUuid(1).setName("events").setShardCount(1);
    leader.joinCluster("home", index, ShardPlacement.newBuilder().addVoters("leader"));
    leader.setCompletionId(BEFORE_RESTORE);
    index.setFollow(FollowInfo.newBuilder().setRemoteCluster("home"));
    var placement = ShardPlacement.newBuilder().addVoters("primary").addVoters("backup");
    placement.getUpstreamBuilder().setCluster("home").setTransportAddress("leader");
    for (TestNetwork.TestNode node : List.of(primary, backup)) {
      node.joinCluster("east", index, placement);
      node.setCompletionId(BEFORE_RESTORE);
    }
    network.advanceTime(STEP);
    leader.setCompletionId(INCOMPLETE);
  }

  @Test
  void followerIgnoresVouchesUntilItHasTheCompletionIdOfTheLeader() {
    network.advanceTime(STEP);
    leader.setCompletionId(AFTER_RESTORE);
    network.advanceTime(STEP);
    assertThat(getFreshAtNanos(primary)).isBetween(0L, RESTORE_NANOS);

    primary.setCompletionId(AFTER_RESTORE);
    backup.setCompletionId(AFTER_RESTORE);
    network.advanceTime(STEP);
    assertThat(getFreshAtNanos(backup)).isGreaterThan(RESTORE_NANOS);
  }

  @Test
  void backupIgnoresVouchesOfAnIncompletePrimary() {
    primary.setCompletionId(INCOMPLETE);
    network.advanceTime(STEP);

    assertThat(getFreshAtNanos(primary)).isGreaterThan(RESTORE_NANOS);
    assertThat(getFreshAtNanos(backup)).isBetween(0L, RESTORE_NANOS);
  }

  @Test
  void primaryWithADelayedStateForwardsNoVouchFromBeforeThatState() {
    primary.setCompletionId(INCOMPLETE);
    network.advanceTime(STEP);
    primary.setCompletionId(BEFORE_RESTORE);
    network.advanceTime(STEP);

    assertThat(getFreshAtNanos(backup)).isBetween(0L, RESTORE_NANOS);
  }

  private static long getFreshAtNanos(TestNetwork.TestNode node) {
    return node.copyStatus.getFreshAtNanos(0);
  }
}
