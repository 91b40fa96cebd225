package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DormancyTest {
  private final TestNetwork network = new TestNetwork(ReplicationSettings.DEFAULT);
  private final TestNetwork.TestNode primary = network.addNode("primary");
  private final TestNetwork.TestNode backup = network.addNode("backup");
  private final List<TestNetwork.TestNode> nodes = List.of(primary, backup);

  @BeforeEach
  void createIdleShard() {
    for (TestNetwork.TestNode node : nodes) {
      node.isHostIdle = true;
      node.joinCluster(
          "home",
          IndexInfo.newBuilder().setUuid(1).setName("events").setShardCount(1),
          ShardPlacement.newBuilder().addVoters("primary").addVoters("backup"));
    }
    network.advanceTime(Duration.ofSeconds(5));
  }

  @Test
  void idleCopyThatIsNotFrozenProbesAtEveryTick() {
    assertThat(countBackupFrames(Duration.ofSeconds(10))).isEqualTo(100);
  }

  @Test
  void frozenCopyProbesRarelyAndKeepsItsSession() {
    freezeIndex();
    SourceSession session = primary.replication.node.sourceSessions.get("backup");

    assertThat(countBackupFrames(Duration.ofMinutes(3))).isEqualTo(4);
    assertThat(primary.replication.node.sourceSessions).containsValue(session);
  }

  @Test
  void unansweredProbeIsRepeatedUntilTheSessionWorksAgain() {
    freezeIndex();
    backup.dropsSentFrames = true;
    network.advanceTime(Duration.ofMinutes(1));
    assertThat(primary.replication.node.sourceSessions).isEmpty();

    backup.dropsSentFrames = false;
    network.advanceTime(Duration.ofMillis(200));

    assertThat(primary.replication.node.sourceSessions).containsKey("backup");
  }

  @Test
  void lostVoteOfANewTermIsSentAgainWithoutAPause() {
    freezeIndex();
    backup.dropsSentFrames = true;
    nodes.forEach(node -> node.startTerm(2, "primary"));
    network.advanceTime(Duration.ofSeconds(5));
    assertThat(primary.copyStatus.isActivePrimary()).isFalse();

    backup.dropsSentFrames = false;
    network.advanceTime(Duration.ofMillis(200));

    assertThat(primary.copyStatus.isActivePrimary()).isTrue();
  }

  @Test
  void lostStartOfALateElectionIsNoticedWithoutAPause() {
    freezeIndex();
    backup.startTerm(2, "primary");
    network.advanceTime(Duration.ofSeconds(5));
    primary.dropsSentFrames = true;
    primary.startTerm(2, "primary");
    network.advanceTime(Duration.ofMillis(200));

    primary.dropsSentFrames = false;
    network.advanceTime(Duration.ofMillis(200));

    assertThat(primary.copyStatus.isActivePrimary()).isTrue();
  }

  private void freezeIndex() {
    nodes.forEach(TestNetwork.TestNode::freezeIndex);
    network.advanceTime(Duration.ofSeconds(5));
  }

  private int countBackupFrames(Duration duration) {
    int countBefore = backup.sentFrameCount;
    network.advanceTime(duration);
    return backup.sentFrameCount - countBefore;
  }
}
