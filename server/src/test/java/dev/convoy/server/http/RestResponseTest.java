package dev.convoy.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ShardId;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestResponseTest {
  @Test
  void replacesALongCheckpointByOneThatCoversEveryWrite() {
    var builder = new CheckpointToken.Builder(7);
    for (int indexUuid = 1; indexUuid <= 400; indexUuid++) {
      builder.addShard(new ShardId(indexUuid, 0), null, 1000);
    }
    RestResponse response =
        RestResponse.ofAcknowledgement().withCheckpoint(builder.build().toString());
    assertThat(CheckpointToken.parse(response.headers().get("X-Convoy-Checkpoint")))
        .isEqualTo(new CheckpointToken(CheckpointToken.NO_EPOCH, Map.of()));
  }
}
