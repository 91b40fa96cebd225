package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.freeze.FrozenLogs;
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
  private static final int SHARD_COUNT = 60;
  private static final int TASKS_PER_TICK = 4;

  /** A paced copy stays active for two ticks, and for one more if its peer answers. */
  private static final int MAX_ACTIVE_COUNT = 3 * TASKS_PER_TICK;

  private final TestNetwork network =
      new TestNetwork(
          new ReplicationSettings(1 << 20, 4000, 4000, 4000, 1 << 20, 0, TASKS_PER_TICK));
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

    assertThat(countActiveCopies()).containsExactly(0, 0, 0, TASKS_PER_TICK);
  }

  @Test
  void idleBackupsFollowTheAddressOfTheirPrimary() {
    backup.updateNode("primary", info -> info.setTransportAddress("other-backup"));

    assertThat(measurePeakActiveCount(backup, Duration.ofSeconds(5)))
        .isBetween(1, MAX_ACTIVE_COUNT);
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

    assertThat(countActiveCopies()).containsExactly(0, 0, 0, TASKS_PER_TICK);
  }

  @Test
  void timeoutOfABackupActivatesNoFrozenPrimary() {
    backup.dropsSentFrames = true;

    assertThat(measurePeakActiveCount(primary, Duration.ofSeconds(70))).isZero();
    assertThat(countFeeds(backup)).isZero();
  }

  @Test
  void frozenPrimariesBecomeIdleWhileABackupIsDown() {
    backup.dropsSentFrames = true;
    nodes.forEach(node -> node.startTerm(2, "primary"));
    network.advanceTime(Duration.ofSeconds(5));

    assertThat(primary.replication.listActiveShards()).isEmpty();
  }

  @Test
  void writablePrimariesAreIdleAndFreshWhileABackupIsDown() {
    unfreezeShards();
    backup.dropsSentFrames = true;
    network.advanceTime(Duration.ofSeconds(15));

    assertThat(measurePeakActiveCount(primary, Duration.ofSeconds(5))).isZero();
    assertThat(primary.copyStatus.getFreshAtNanos(0))
        .isGreaterThan(network.getNowNanos() - Duration.ofSeconds(1).toNanos());
  }

  @Test
  void idlePrimariesGainNoFreshnessWithoutAMajority() {
    unfreezeShards();
    backup.dropsSentFrames = true;
    network.advanceTime(Duration.ofSeconds(15));
    otherBackup.dropsSentFrames = true;
    long cutAtNanos = network.getNowNanos();
    network.advanceTime(Duration.ofSeconds(20));

    assertThat(primary.copyStatus.getFreshAtNanos(0)).isLessThanOrEqualTo(cutAtNanos);
  }

  @Test
  void changeOfTheRegionsLeadershipActivatesNoFrozenCopy() {
    nodes.forEach(node -> node.setBaseIncarnation(2));
    nodes.forEach(node -> node.setCompletionId(7));

    assertThat(nodes).allMatch(node -> measurePeakActiveCount(node, Duration.ofSeconds(1)) == 0);
  }

  @Test
  void subscriptionsOfAReturningBackupAreOpenedAFewAtATime() {
    disconnectBackup();
    resubscribeAllAtOnce();

    assertThat(measurePeakActiveCount(primary, Duration.ofSeconds(5)))
        .isBetween(1, MAX_ACTIVE_COUNT);
    assertThat(countFeeds(backup)).isEqualTo(SHARD_COUNT);
  }

  @Test
  void subscriptionsOfAnEndedSessionAreRepeatedAFewAtATime() {
    disconnectBackup();

    assertThat(measurePeakActiveCount(backup, Duration.ofSeconds(5)))
        .isBetween(1, MAX_ACTIVE_COUNT);
    assertThat(countFeeds(backup)).isEqualTo(SHARD_COUNT);
  }

  @Test
  void newTermCancelsDeferredTasksAndItsVotesAreNotDeferred() {
    disconnectBackup();
    resubscribeAllAtOnce();
    network.advanceTime(ReplicationNode.TICK_INTERVAL);
    otherBackup.dropsSentFrames = true;

    backup.startTerm(2, "primary");
    network.advanceTime(ReplicationNode.TICK_INTERVAL);
    primary.startTerm(2, "primary");
    network.advanceTime(ReplicationNode.TICK_INTERVAL);

    assertThat(primary.replication.node.copies.values())
        .allMatch(copy -> copy.status.isActivePrimary());
    network.advanceTime(Duration.ofSeconds(5));
    assertThat(countFeeds(backup)).isEqualTo(SHARD_COUNT);
  }

  @Test
  void checkpointRepeatsTheEntriesOfIdleCopiesWithoutAVisit() {
    int checkpointBytes = primary.measureCheckpointBytes();
    primary.copyIdReadCount = 0;

    assertThat(primary.measureCheckpointBytes()).isEqualTo(checkpointBytes);
    assertThat(primary.copyIdReadCount).isZero();

    primary.updateIndex(index -> index);
    assertThat(primary.measureCheckpointBytes()).isEqualTo(checkpointBytes);
    assertThat(primary.copyIdReadCount).isEqualTo(SHARD_COUNT);
  }

  @Test
  void checkpointHasTheCurrentTermOfACopyThatIsIdleAgain() {
    primary.measureCheckpointBytes();
    nodes.forEach(node -> node.startTerm(2, "primary"));
    network.advanceTime(Duration.ofSeconds(5));

    assertThat(primary.replayCheckpoint())
        .isNotEmpty()
        .allMatch(copy -> copy.history.findTerm(0) == 2);
  }

  @Test
  void checkpointWaitsForTheFlushOfAnIdleCopy() {
    primary.flushedEnd = -1;
    primary.updateIndex(index -> index);
    network.advanceTime(Duration.ofSeconds(5));
    primary.replication.writeCheckpoint();

    assertThat(primary.replication.writeCheckpoint()).hasSize(SHARD_COUNT);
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

  private void unfreezeShards() {
    nodes.forEach(node -> node.updateIndex(FrozenLogs::clearRecord));
    nodes.forEach(node -> node.startTerm(2, "primary"));
    network.advanceTime(Duration.ofSeconds(5));
  }

  /** Lets the primary's session time out, which the backup learns at its next frame. */
  private void disconnectBackup() {
    backup.dropsSentFrames = true;
    network.advanceTime(Duration.ofSeconds(70));
    backup.dropsSentFrames = false;
  }

  /** Only idle copies are paced, so this subscribes as a node does after its boot. */
  private void resubscribeAllAtOnce() {
    backup.updateIndex(index -> index);
  }

  private int measurePeakActiveCount(TestNode node, Duration duration) {
    int peakCount = 0;
    for (long tick = 0; tick < duration.dividedBy(ReplicationNode.TICK_INTERVAL); tick++) {
      network.advanceTime(ReplicationNode.TICK_INTERVAL);
      peakCount = Math.max(peakCount, node.replication.listActiveShards().size());
    }
    return peakCount;
  }

  private long countFeeds(TestNode subscriber) {
    return primary.replication.node.copies.values().stream()
        .flatMap(copy -> copy.feeds.stream())
        .filter(feed -> feed.getSubscriber().equals(subscriber.name))
        .count();
  }

  private List<Integer> countActiveCopies() {
    return nodes.stream().map(node -> node.replication.listActiveShards().size()).toList();
  }
}
