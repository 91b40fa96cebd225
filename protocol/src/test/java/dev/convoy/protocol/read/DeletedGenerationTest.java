package dev.convoy.protocol.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.LeadershipInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.StreamInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeletedGenerationTest {
  private static final ClusterInfo COMPLETE = createCluster(1, 5);

  @Test
  void generationThatRetentionDeletesCountsAsEmpty() {
    assertThat(isFirstGenerationEmpty(COMPLETE, createState(2, COMPLETE, 2L, 3L))).isTrue();
  }

  @Test
  void streamThatWasDeletedAndCreatedAgainRestartsTheRead() {
    assertThat(isFirstGenerationEmpty(COMPLETE, createState(2, COMPLETE, 3L))).isFalse();
  }

  @Test
  void removalAroundAFailoverRestartsTheRead() {
    ClusterInfo incomplete = createCluster(1, 0);
    for (ClusterInfo after : List.of(createCluster(2, 5), createCluster(1, 6), incomplete)) {
      assertThat(isFirstGenerationEmpty(COMPLETE, createState(2, after, 2L))).isFalse();
    }
    assertThat(isFirstGenerationEmpty(incomplete, createState(2, incomplete, 2L))).isFalse();
  }

  private static boolean isFirstGenerationEmpty(ClusterInfo before, ClusterState after) {
    return new ReadAdmission(0, after, 0, 0).isDeletedGeneration(1, createState(1, before, 1L, 2L));
  }

  private static ClusterInfo createCluster(long epoch, long completionId) {
    return ClusterInfo.newBuilder()
        .setEpoch(epoch)
        .setLeadership(LeadershipInfo.newBuilder().setLineage("home").setCompletionId(completionId))
        .build();
  }

  private static ClusterState createState(long version, ClusterInfo cluster, Long... uuids) {
    var delta = MetadataDelta.newBuilder().setVersion(version).setCluster(cluster);
    for (long uuid : uuids) {
      delta.addIndices(
          IndexInfo.newBuilder().setUuid(uuid).setName("index-" + uuid).setStream("events"));
    }
    return ClusterState.EMPTY.apply(
        delta
            .addStreams(StreamInfo.newBuilder().setName("events").addAllIndexUuids(List.of(uuids)))
            .build());
  }
}
