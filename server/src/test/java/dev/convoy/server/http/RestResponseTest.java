package dev.convoy.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.protocol.read.MinCheckpoint;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestResponseTest {
  @Test
  void replacesALongCheckpointByOneThatCoversEveryWrite() {
    var builder = new CheckpointToken.Builder(7);
    for (int indexUuid = 1; indexUuid <= 400; indexUuid++) {
      builder.addShard(new ShardId(indexUuid, 0), null, 1000);
    }
    CheckpointToken token = builder.build();
    RestResponse response = RestResponse.ofAcknowledgement().withCheckpoint(token, token.format());
    assertDemandsEveryWrite(response.headers().get("X-Convoy-Checkpoint"));
  }

  @Test
  void emptyTokenOfTheFourthReleaseDemandsEveryWrite() {
    assertDemandsEveryWrite(new CheckpointToken(CheckpointToken.NO_EPOCH, Map.of()).toString());
  }

  private static void assertDemandsEveryWrite(String text) {
    assertThat(text).hasSizeLessThan(100);
    var checkpoint = new MinCheckpoint(CheckpointToken.parse(text));
    assertThat(checkpoint.isPresent()).isTrue();
    var leader = ClusterInfo.newBuilder().setName("home").setLeader("home").setEpoch(7);
    ClusterState state =
        ClusterState.EMPTY.apply(
            MetadataDelta.newBuilder().setVersion(1).setCluster(leader).build());
    assertThat(checkpoint.tightenPromise(state, FreshnessPromise.NONE))
        .isEqualTo(new FreshnessPromise(0, false, true));
  }
}
