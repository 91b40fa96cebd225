package dev.convoy.server.read.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RetainedDeletion;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.server.ScriptedMetadata;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LocalReaderTest {
  @Test
  void pinnedReadOfARetainedIndexIsATransientFailure() {
    var metadata = new ScriptedMetadata("home-0");
    metadata.addIndex(1, "orders", "", "home-0");
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addIndices(
                metadata.getState().indices().get(1L).toBuilder()
                    .setRetainedDeletion(RetainedDeletion.getDefaultInstance())));
    // The refusal precedes every use of a copy, a snapshot or a thread.
    var reader =
        new LocalReader(
            "home-0",
            metadata,
            null,
            null,
            null,
            null,
            null,
            null,
            new CopyAdmission("home-0"),
            null);
    var target = ShardTarget.ofAnyCopy(new ShardId(1, 0));
    var requirements =
        new ReadRequirements(FreshnessPromise.NONE, new Pin(new UUID(0, 1), Duration.ofMinutes(1)));
    var request = new NodeRequest<>(null, List.of(target), List.of(), requirements, false);

    ShardFailure failure =
        reader.openShard(metadata.createReadAdmission(), target, request, null, null);

    assertThat(failure.isTransient()).isTrue();
    assertThat(failure.error()).hasMessageContaining("deleted index");
  }
}
