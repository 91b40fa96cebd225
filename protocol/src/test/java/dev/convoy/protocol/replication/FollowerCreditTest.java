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
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower primary pulls a backlog while the disk of its only backup is stalled. */
class FollowerCreditTest {
  private static final int SHARD_COUNT = 10;
  private static final int RECORDS_PER_SHARD = 200;
  private static final int RECORD_BYTES = 1000;
  private static final int WINDOW_BYTES = 32_000;
  private static final int NODE_BUFFERED_BYTES = 3 * WINDOW_BYTES;
  private static final ReplicationSettings SETTINGS =
      new ReplicationSettings(
          WINDOW_BYTES, 4000, Integer.MAX_VALUE, Integer.MAX_VALUE, NODE_BUFFERED_BYTES, 0, 200);

  private final TestNetwork network = new TestNetwork(SETTINGS);
  private final TestNetwork.TestNode leader = network.addNode("leader");
  private final TestNetwork.TestNode primary = network.addNode("primary");
  private final TestNetwork.TestNode backup = network.addNode("backup");

  @BeforeEach
  void stallBackupAndWriteBacklog() {
    var index = IndexInfo.newBuilder().setUuid(1).setName("events").setShardCount(SHARD_COUNT);
    leader.joinCluster("home", index, ShardPlacement.newBuilder().addVoters("leader"));
    index.setFollow(FollowInfo.newBuilder().setRemoteCluster("home"));
    var placement =
        ShardPlacement.newBuilder()
            .addAllVoters(List.of("primary", "backup"))
            .setUpstream(RemoteShard.newBuilder().setCluster("home").setTransportAddress("leader"));
    primary.joinCluster("east", index, placement);
    backup.joinCluster("east", index, placement);
    network.advanceTime(Duration.ofSeconds(1));

    backup.isDiskStalled = true;
    var body = new ByteWriter(0);
    body.writeByteArray(new byte[RECORD_BYTES]);
    for (int seqNo = 0; seqNo < RECORDS_PER_SHARD; seqNo++) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        leader.replication.append(
            new ShardId(1, shard),
            RecordBatch.ofRecord(seqNo, 1, 1, 1, new RequestId(1, seqNo), body));
      }
    }
  }

  @Test
  void primaryHoldsOneWindowOfUncommittedRecordsAndThenCatchesUp() {
    network.advanceTime(Duration.ofSeconds(9));

    assertThat(primary.measureCheckpointBytes()).isBetween(WINDOW_BYTES, WINDOW_BYTES * 5 / 4);
    assertThat(primary.appliedCount).isZero();

    backup.isDiskStalled = false;
    network.advanceTime(Duration.ofSeconds(30));
    assertThat(backup.appliedCount).isEqualTo(SHARD_COUNT * RECORDS_PER_SHARD);
    assertThat(primary.measureCheckpointBytes()).isLessThan(RECORD_BYTES);
  }

  /** A shard without a majority must not stop the other shards of its session for good. */
  @Test
  void creditOfUncommittedRecordsReturnsAfterTenSeconds() {
    network.advanceTime(Duration.ofSeconds(19));

    assertThat(primary.measureCheckpointBytes()).isBetween(2 * WINDOW_BYTES, WINDOW_BYTES * 5 / 2);
  }

  @Test
  void stalledShardsStopPullingAtTheLimitOfTheNodeAndThenCatchUp() {
    network.advanceTime(Duration.ofMinutes(5));

    assertThat(primary.measureCheckpointBytes()).isLessThan(2 * NODE_BUFFERED_BYTES);

    backup.isDiskStalled = false;
    network.advanceTime(Duration.ofSeconds(30));

    assertThat(backup.appliedCount).isEqualTo(SHARD_COUNT * RECORDS_PER_SHARD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWithAFullDiskTakesNoRecordsUntilSpaceIsFreed(boolean isPrimary) {
    TestNetwork.TestNode node = isPrimary ? primary : backup;
    backup.isDiskStalled = false;
    node.isDiskFull = true;
    network.advanceTime(Duration.ofSeconds(30));
    // Records that are in flight still arrive.
    assertThat(node.appliedCount * RECORD_BYTES).isLessThan(WINDOW_BYTES * 5 / 4);

    node.isDiskFull = false;
    network.advanceTime(Duration.ofSeconds(30));
    assertThat(node.appliedCount).isEqualTo(SHARD_COUNT * RECORDS_PER_SHARD);
  }

  @Test
  void sourceAnswersOnlyTheNewestOfItsQueuedProbes() {
    backup.isDiskStalled = false;
    network.advanceTime(Duration.ofSeconds(30));
    leader.sentFrameCount = 0;
    for (int probe = 0; probe < 50; probe++) {
      primary.replication.tick();
      primary.replication.flush();
    }
    network.advanceTime(ReplicationNode.TICK_INTERVAL);
    assertThat(leader.sentFrameCount).isOne();
  }
}
