package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Branch;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.failover.EndSurvey;
import dev.convoy.protocol.replication.message.ReplicationEvent;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyReplacementTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);

  private final TestNetwork network = new TestNetwork(ReplicationSettings.DEFAULT);

  @Test
  void followerOfARestoredLeaderKeepsItsCopyUntilAReplacementCoversItsMarks() {
    TestNetwork.TestNode follower = startFollowerWithOneRecord();
    follower.ownMarks = HighWaterMarks.EMPTY.raise(new Branch(1, 1), 1);

    startLeader();
    network.advanceTime(Duration.ofMinutes(1));
    assertThat(follower.deletedCopyCount).isZero();
    assertThat(follower.events)
        .as("attempts with backoff")
        .filteredOn(event -> event.type() == ReplicationEvent.Type.REBUILD_FAILURE)
        .hasSizeBetween(5, 12);

    follower.stagedMarks = follower.ownMarks;
    network.advanceTime(Duration.ofSeconds(10));
    assertThat(follower.deletedCopyCount).isOne();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void shorterHistoryNeedsANewTermAndAnElectionOnlyIfATermIntervened(
      long term, boolean holdsElection) {
    TestNetwork.TestNode follower = startFollowerWithOneRecord();
    startLeader();
    network.advanceTime(Duration.ofSeconds(10));
    ShardCopy replacement = follower.replication.node.copies.get(SHARD_ID);
    assertThat(replacement.getRole().getKind()).isEqualTo(CopyRole.Kind.RESIGNED_PRIMARY);

    follower.startTerm(term, "follower");
    network.advanceTime(Duration.ofSeconds(1));
    assertThat(replacement.getRole().getKind()).isEqualTo(CopyRole.Kind.ACTIVE_PRIMARY);
    assertThat(replacement.summarizeLog().getLastTerm()).isEqualTo(term);
    assertThat(follower.events)
        .filteredOn(
            event ->
                event.type() == ReplicationEvent.Type.ELECTION && event.shardId().equals(SHARD_ID))
        .hasSize(holdsElection ? 1 : 0);
  }

  @Test
  void followerResignsAtAnUnfreezeOnlyIfItHasSentAConfirmation() {
    TestNetwork.TestNode follower = startFollowerWithOneRecord();
    // The record has empty logs, which only shard 1 holds.
    follower.updateIndex(index -> FrozenLogs.closeIndex(index).setFreezeId(1));
    network.advanceTime(Duration.ofSeconds(5));

    follower.updateIndex(FrozenLogs::clearRecord);

    assertThat(follower.events)
        .filteredOn(event -> event.type() == ReplicationEvent.Type.RESIGNATION)
        .map(ReplicationEvent::shardId)
        .containsExactly(new ShardId(1, 1));
  }

  @Test
  void followerInstallsNoReplacementThatEndsInALaterEpochThanItsOwn() {
    TestNetwork.TestNode follower = startFollowerWithOneRecord();
    follower.stagedEnd = 3;
    follower.stagedEpoch = 2;

    startLeader();
    network.advanceTime(Duration.ofMinutes(1));

    assertThat(follower.deletedCopyCount).isZero();
    assertThat(follower.events).anyMatch(event -> event.detail().contains("later epoch 2"));
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void switchoverCountsALogOnlyIfItHasMatchedSinceTheLeadersBoot(
      boolean isRestored, long expectedEnd) {
    TestNetwork.TestNode follower = startFollowerWithOneRecord();
    follower.ownMarks = HighWaterMarks.EMPTY.raise(new Branch(1, 1), 1);
    assertThat(sampleEnd(follower)).isOne();

    if (isRestored) {
      startLeader();
    }
    follower.setBaseIncarnation(2);
    assertThat(sampleEnd(follower)).isZero();
    network.advanceTime(Duration.ofSeconds(5));

    assertThat(sampleEnd(follower)).isEqualTo(expectedEnd);
  }

  @Test
  void primaryThatFailsOnACommittedRecordMakesItsBackupApplyIt() {
    TestNetwork.TestNode primary = network.addNode("primary");
    TestNetwork.TestNode backup = network.addNode("backup");
    var placement = ShardPlacement.newBuilder().addVoters("primary").addVoters("backup");
    primary.joinCluster("home", createIndex(), placement);
    backup.joinCluster("home", createIndex(), placement);
    network.advanceTime(Duration.ofSeconds(1));
    primary.isDiskStalled = true;
    primary.replication.append(SHARD_ID, createRecord(0));
    network.advanceTime(Duration.ofSeconds(1));
    primary.isDiskStalled = false;
    primary.flushAndSync();
    assertThat(primary.appliedCount).isOne();

    primary.replication.onCopyFailed(new CopyFailure(SHARD_ID, 0, true, "malformed record"));
    network.advanceTime(Duration.ofSeconds(1));

    assertThat(backup.appliedCount).isOne();
  }

  @Test
  void violatedInvariantSetsOnlyThatCopyAside() {
    TestNetwork.TestNode leader = startLeader();

    leader.replication.append(SHARD_ID, createRecord(5));
    leader.replication.append(new ShardId(1, 1), createRecord(0));
    network.advanceTime(Duration.ofSeconds(1));

    assertThat(leader.events)
        .map(ReplicationEvent::type)
        .containsSubsequence(
            ReplicationEvent.Type.INVARIANT_VIOLATION,
            ReplicationEvent.Type.DAMAGE,
            ReplicationEvent.Type.RESIGNATION);
    assertThat(leader.deletedCopyCount).isZero();
    assertThat(leader.replication.listDamagedCopies())
        .map(DamagedCopy::shardId)
        .containsExactly(SHARD_ID);
    assertThat(leader.appliedCount).isOne();
  }

  private TestNetwork.TestNode startFollowerWithOneRecord() {
    startLeader().replication.append(SHARD_ID, createRecord(0));
    TestNetwork.TestNode follower = network.addNode("follower");
    follower.joinCluster(
        "east",
        createIndex().setFollow(FollowInfo.newBuilder().setRemoteCluster("home")),
        ShardPlacement.newBuilder()
            .addVoters("follower")
            .setUpstream(
                RemoteShard.newBuilder().setCluster("home").setTransportAddress("leader")));
    network.advanceTime(Duration.ofSeconds(1));
    return follower;
  }

  private TestNetwork.TestNode startLeader() {
    TestNetwork.TestNode leader = network.addNode("leader");
    leader.joinCluster("home", createIndex(), ShardPlacement.newBuilder().addVoters("leader"));
    network.advanceTime(Duration.ofSeconds(1));
    return leader;
  }

  private static long sampleEnd(TestNetwork.TestNode follower) {
    NodeContext node = follower.replication.node;
    CopyStatus status = node.copies.get(SHARD_ID).status;
    return EndSurvey.sampleEnd(node.state, SHARD_ID, status, follower.appliedCount).getEnd();
  }

  private static IndexInfo.Builder createIndex() {
    return IndexInfo.newBuilder().setUuid(1).setName("events").setShardCount(2);
  }

  private static RecordBatch createRecord(long seqNo) {
    return RecordBatch.ofRecord(seqNo, 1, 1, 1, new RequestId(1, seqNo), new ByteWriter(0));
  }
}
