package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.TestNetwork.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every visit activates a copy, so the number of active copies counts the visits. */
class IdleCopyVisitsTest {
  private static final int SHARD_COUNT = 20;

  private final TestNetwork network = new TestNetwork(ReplicationSettings.DEFAULT);
  private final TestNode primary = network.addNode("primary");
  private final TestNode backup = network.addNode("backup");
  private final TestNode otherBackup = network.addNode("other-backup");
  private final TestNode searchReplica = network.addNode("search-replica");
  private final List<TestNode> nodes = List.of(primary, backup, otherBackup, searchReplica);

  @BeforeEach
  void createFrozenShards() {
    for (TestNode node : nodes) {
      node.isHostIdle = true;
      node.joinCluster(
          "home",
          IndexInfo.newBuilder().setUuid(1).setName("events").setShardCount(SHARD_COUNT),
          ShardPlacement.newBuilder()
              .addAllVoters(List.of("primary", "backup", "other-backup"))
              .addSearchReplicas("search-replica"));
    }
    for (TestNode node : nodes) {
      updateNode(node.name, info -> info.setAlive(true).setZone(node.name));
    }
    network.advanceTime(Duration.ofSeconds(5));
    nodes.forEach(TestNode::freezeIndex);
    network.advanceTime(Duration.ofSeconds(5));
    assertThat(countActiveCopies()).containsOnly(0);
  }

  @Test
  void nodeThatHoldsNoCopyActivatesNone() {
    updateNode("unrelated", info -> info.setAlive(true).setSessionId(1));
    updateNode("unrelated", info -> info.setAlive(false));

    assertThat(countActiveCopies()).containsOnly(0);
  }

  @Test
  void fieldThatNoCopyReadsActivatesNone() {
    updateNode("primary", info -> info.setImpairment(NodeInfo.Impairment.SLOW_LOG));
    updateNode("primary", info -> info.setConfirmedSessionId(1).setDraining(true));

    assertThat(countActiveCopies()).containsOnly(0);
  }

  @Test
  void deathAndReturnOfABackupActivateOnlyTheSearchReplicas() {
    updateNode("backup", info -> info.setAlive(false));
    updateNode("backup", info -> info.setAlive(true).setSessionId(2));

    assertThat(countActiveCopies()).containsExactly(0, 0, 0, SHARD_COUNT);
  }

  @Test
  void idleBackupsFollowTheAddressOfTheirPrimary() {
    backup.updateNode("primary", info -> info.setTransportAddress("other-backup"));
    network.advanceTime(ReplicationNode.TICK_INTERVAL);

    assertThat(backup.replication.node.receiverSessions).containsOnlyKeys("other-backup");
  }

  @Test
  void idleSearchReplicasFollowTheLivenessOfTheVoterInTheirZone() {
    updateNode("backup", info -> info.setZone("search-replica"));
    network.advanceTime(Duration.ofSeconds(5));
    assertThat(searchReplica.replication.node.receiverSessions).containsOnlyKeys("backup");

    updateNode("backup", info -> info.setAlive(false));
    network.advanceTime(Duration.ofSeconds(5));
    assertThat(searchReplica.replication.node.receiverSessions).containsOnlyKeys("primary");

    updateNode("backup", info -> info.setAlive(true));
    network.advanceTime(Duration.ofSeconds(5));
    assertThat(searchReplica.replication.node.receiverSessions).containsOnlyKeys("backup");
  }

  @Test
  void formerPrimaryActivatesNoBackup() {
    nodes.forEach(node -> node.startTerm(2, "backup"));
    network.advanceTime(Duration.ofSeconds(5));

    updateNode("primary", info -> info.setSessionId(2));

    assertThat(countActiveCopies()).containsExactly(0, 0, 0, SHARD_COUNT);
  }

  @Test
  void frozenPrimariesAreIdleWhileABackupIsDown() {
    backup.dropsSentFrames = true;
    network.advanceTime(Duration.ofSeconds(70));

    assertThat(primary.replication.node.sourceSessions).doesNotContainKey("backup");
    assertThat(primary.replication.listActiveShards()).isEmpty();
  }

  @Test
  void revivedNodeResumesItsProbes() {
    int frameCount = backup.sentFrameCount;

    updateNode("backup", info -> info.setRevivalCount(1));
    network.advanceTime(ReplicationNode.TICK_INTERVAL);

    assertThat(backup.sentFrameCount).isGreaterThan(frameCount);
  }

  private void updateNode(String nodeName, UnaryOperator<NodeInfo.Builder> update) {
    nodes.forEach(node -> node.updateNode(nodeName, update));
  }

  private List<Integer> countActiveCopies() {
    return nodes.stream().map(node -> node.replication.listActiveShards().size()).toList();
  }
}
