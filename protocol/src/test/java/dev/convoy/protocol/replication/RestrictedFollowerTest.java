package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.FollowScope;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestrictedFollowerTest {
  /** Only spans are packed, and a packed frame can carry the records of another follower. */
  @ParameterizedTest
  @CsvSource({"*, 1", "events, 0"})
  void onlyAnUnrestrictedFollowersFramesHaveSpans(String pattern, int expectedSpanCount) {
    var network = new TestNetwork(ReplicationSettings.DEFAULT);
    var index = IndexInfo.newBuilder().setUuid(1).setName("events").setShardCount(1);
    TestNetwork.TestNode leader = network.addNode("leader");
    leader.joinCluster("home", index, ShardPlacement.newBuilder().addVoters("leader"));
    TestNetwork.TestNode follower = network.addNode("follower");
    follower.followScope = new FollowScope(List.of(pattern));
    var placement = ShardPlacement.newBuilder().addVoters("follower");
    placement.getUpstreamBuilder().setCluster("home").setTransportAddress("leader");
    follower.joinCluster(
        "east", index.setFollow(FollowInfo.newBuilder().setRemoteCluster("home")), placement);
    network.advanceTime(Duration.ofSeconds(1));

    leader.replication.append(
        new ShardId(1, 0),
        RecordBatch.ofRecord(0, 1, 1, 1, new RequestId(1, 0), new ByteWriter(0)));
    network.advanceTime(Duration.ofSeconds(1));

    assertThat(follower.appliedCount).isOne();
    assertThat(leader.sentSpanCount).isEqualTo(expectedSpanCount);
  }
}
