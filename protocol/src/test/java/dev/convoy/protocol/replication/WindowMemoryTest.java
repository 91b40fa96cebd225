package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.log.StalledVoters;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each shard stays far below the limits per shard, and together they exceed that of the node. */
class WindowMemoryTest {
  private static final int SHARD_COUNT = 100;
  private static final int RECORD_BYTES = 1000;
  private static final int NODE_BUFFERED_BYTES = 20_000;

  private final TestNetwork network =
      new TestNetwork(
          new ReplicationSettings(4000, 4000, 1 << 20, 1 << 20, NODE_BUFFERED_BYTES, 1000, 200));
  private final TestNetwork.TestNode leader = network.addNode("leader");
  private final IndexInfo.Builder index =
      IndexInfo.newBuilder().setUuid(1).setName("events").setShardCount(SHARD_COUNT);

  @Test
  void appliedRecordsAreNotKeptForASlowFollower() {
    leader.joinCluster("home", index, ShardPlacement.newBuilder().addVoters("leader"));
    TestNetwork.TestNode follower = network.addNode("follower");
    follower.joinCluster(
        "east",
        index.setFollow(FollowInfo.newBuilder().setRemoteCluster("home")),
        ShardPlacement.newBuilder()
            .addVoters("follower")
            .setUpstream(
                RemoteShard.newBuilder().setCluster("home").setTransportAddress("leader")));
    network.advanceTime(Duration.ofSeconds(2));
    follower.isDiskFull = true;
    network.advanceTime(Duration.ofSeconds(1));

    appendToEveryShard();
    network.advanceTime(Duration.ofSeconds(1));
    leader.appliedEnd = 1;
    network.advanceTime(Duration.ofSeconds(1));

    assertThat(sumWindowBytes(leader)).isLessThanOrEqualTo(NODE_BUFFERED_BYTES);
  }

  @Test
  void writesAreRefusedWhileTooManyRecordsFailToCommit() {
    TestNetwork.TestNode backup = network.addNode("backup");
    var placement = ShardPlacement.newBuilder().addAllVoters(List.of("leader", "backup"));
    leader.joinCluster("home", index, placement);
    backup.joinCluster("home", index, placement);
    network.advanceTime(Duration.ofSeconds(2));
    backup.isDiskStalled = true;

    appendToEveryShard();
    network.advanceTime(Duration.ofSeconds(1));
    assertThat(leader.replication.isWindowMemoryExhausted()).isFalse();
    network.advanceTime(Duration.ofSeconds(2));
    assertThat(leader.replication.isWindowMemoryExhausted()).isTrue();

    backup.isDiskStalled = false;
    network.advanceTime(Duration.ofSeconds(10));
    assertThat(leader.replication.isWindowMemoryExhausted()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyShardsThatNeedAStalledVoterAreBlocked(boolean isBackupReachable) {
    TestNetwork.TestNode backup = network.addNode("backup");
    var placement = ShardPlacement.newBuilder().addAllVoters(List.of("leader", "backup"));
    leader.joinCluster("home", index, placement);
    backup.joinCluster("home", index, placement);
    network.advanceTime(Duration.ofSeconds(2));
    backup.isDiskStalled = true;
    backup.dropsSentFrames = !isBackupReachable;

    appendToEveryShard();
    for (int seconds : new int[] {3, 60}) {
      network.advanceTime(Duration.ofSeconds(seconds));
      StalledVoters voters = leader.replication.getStalledVoters();
      assertThat(voters.blocksCommits(placement.build())).isTrue();
      assertThat(voters.blocksCommits(placement.clone().addVoters("other").build())).isFalse();
    }

    backup.isDiskStalled = false;
    backup.dropsSentFrames = false;
    network.advanceTime(Duration.ofSeconds(30));
    assertThat(leader.replication.getStalledVoters().blocksCommits(placement.build())).isFalse();
  }

  /** A backup whose disk is stalled still confirms its primary. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerStopsPullingIntoShardsThatHaveNotStalledYet(boolean isBackupReachable) {
    leader.joinCluster("home", index, ShardPlacement.newBuilder().addVoters("leader"));
    TestNetwork.TestNode primary = network.addNode("primary");
    TestNetwork.TestNode backup = network.addNode("backup");
    index.setFollow(FollowInfo.newBuilder().setRemoteCluster("home"));
    var placement =
        ShardPlacement.newBuilder()
            .addAllVoters(List.of("primary", "backup"))
            .setUpstream(RemoteShard.newBuilder().setCluster("home").setTransportAddress("leader"));
    primary.joinCluster("east", index, placement);
    backup.joinCluster("east", index, placement);
    network.advanceTime(Duration.ofSeconds(2));
    backup.isDiskStalled = true;
    backup.dropsSentFrames = !isBackupReachable;

    appendToEveryShard();
    network.advanceTime(Duration.ofMinutes(5));

    long limitBytes = NODE_BUFFERED_BYTES;
    assertThat(sumWindowBytes(primary)).isBetween(limitBytes, limitBytes + NODE_BUFFERED_BYTES / 2);
  }

  private static long sumWindowBytes(TestNetwork.TestNode node) {
    return node.replication.node.copies.values().stream()
        .mapToLong(copy -> copy.log.getWindow().getByteCount())
        .sum();
  }

  private void appendToEveryShard() {
    var body = new ByteWriter(0);
    body.writeByteArray(new byte[RECORD_BYTES]);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      leader.replication.append(
          new ShardId(1, shard), RecordBatch.ofRecord(0, 1, 1, 1, new RequestId(1, 0), body));
    }
  }
}
