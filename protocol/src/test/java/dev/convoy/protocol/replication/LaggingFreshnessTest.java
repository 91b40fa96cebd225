package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One slow node must not freeze the freshness of the copies behind it. Time is simulated. */
class LaggingFreshnessTest {
  private final TestNetwork network = new TestNetwork(ReplicationSettings.DEFAULT);
  private final IndexInfo.Builder index = IndexInfo.newBuilder().setUuid(1).setName("events");

  @Test
  void backupGetsTheBoundOfAShardThatLagsTheOthersOfItsSession() {
    index.setShardCount(2);
    for (String name : List.of("near", "far")) {
      network.addNode(name).joinCluster("home", index, createPlacement(name));
    }
    network.getNode("far").sendDelay = Duration.ofSeconds(2);
    TestNetwork.TestNode backup = startFollowers("near", "primary", "backup").getLast();
    network.getNode("primary").setUpstream(1, "far");

    network.advanceTime(Duration.ofSeconds(30));

    assertThat(computeStaleness(backup, 0)).isBetween(Duration.ofSeconds(2), Duration.ofSeconds(3));
  }

  @Test
  void primariesWithHungDisksPassFreshnessOn() {
    index.setShardCount(1);
    String[] leaders = {"leader", "second", "third"};
    for (String name : leaders) {
      network.addNode(name).joinCluster("home", index, createPlacement(leaders));
    }
    TestNetwork.TestNode backup = startFollowers("leader", "primary", "other", "backup").getLast();
    network.advanceTime(Duration.ofSeconds(1));
    network.getNode("leader").isDiskStalled = true;
    network.getNode("primary").isDiskStalled = true;

    for (int seqNo = 0; seqNo < 100; seqNo++) {
      network
          .getNode("leader")
          .replication
          .append(
              new ShardId(1, 0),
              RecordBatch.ofRecord(seqNo, 1, 1, 1, new RequestId(1, seqNo), new ByteWriter(0)));
      network.advanceTime(ReplicationNode.TICK_INTERVAL);
      backup.appliedEnd = backup.appliedCount;
    }

    assertThat(computeStaleness(backup, backup.appliedEnd)).isLessThan(Duration.ofSeconds(1));
    assertThat(computeStaleness(network.getNode("primary"), 0))
        .isGreaterThan(Duration.ofSeconds(9));
  }

  @Test
  void copyThatAlwaysLagsByMoreMarksThanItKeepsStillAdvances() {
    var status = new CopyStatus();
    int lag = 100;
    for (int time = lag; time < 10 * lag; time++) {
      status.recordFreshness(time, time, time - lag);
      if (time >= 2 * lag) {
        assertThat(status.getFreshAtNanos(time - lag))
            .isBetween(time - 2L * lag, (long) time - lag);
      }
    }
  }

  private List<TestNetwork.TestNode> startFollowers(String upstream, String... voters) {
    index.setFollow(FollowInfo.newBuilder().setRemoteCluster("home"));
    ShardPlacement.Builder placement = createPlacement(voters);
    placement.getUpstreamBuilder().setCluster("home").setTransportAddress(upstream);
    List<TestNetwork.TestNode> nodes = List.of(voters).stream().map(network::addNode).toList();
    nodes.forEach(node -> node.joinCluster("east", index, placement));
    return nodes;
  }

  private static ShardPlacement.Builder createPlacement(String... voters) {
    return ShardPlacement.newBuilder().addAllVoters(List.of(voters));
  }

  /** Returns the staleness of the node's last shard. */
  private Duration computeStaleness(TestNetwork.TestNode node, long appliedEnd) {
    return Duration.ofNanos(network.getNowNanos())
        .minusNanos(Math.max(0, node.copyStatus.getFreshAtNanos(appliedEnd)));
  }
}
