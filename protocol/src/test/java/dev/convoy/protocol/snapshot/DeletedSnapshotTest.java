package dev.convoy.protocol.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.MetadataDelta;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeletedSnapshotTest {
  private static final int INDEX_COUNT = 10_000;

  @Test
  void lookupOfADeletedIndexAllocatesNothingPerOtherSnapshot() {
    MetadataDelta.Builder delta = MetadataDelta.newBuilder();
    for (int uuid = 1; uuid <= INDEX_COUNT; uuid++) {
      DetachedIndex.Builder detached = delta.addDetachedIndicesBuilder();
      detached.getIndexBuilder().setUuid(uuid);
      detached.getDeletionBuilder();
      detached.setSnapshot(uuid <= 3 ? "stream" : "index-" + uuid).setIndexCount(uuid <= 3 ? 3 : 1);
    }
    ClusterState state = ClusterState.EMPTY.apply(delta.build());
    var snapshots = DeletedSnapshot.listSnapshots(state);
    assertThat(DeletedSnapshot.listSnapshots(state, List.of(2L, 7L, -1L)))
        .containsExactly(snapshots.get("index-7"), snapshots.get("stream"));
    assertThat(DeletedSnapshot.listSnapshots(state, List.of(7L)))
        .containsExactly(snapshots.get("index-7"));

    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    List<DeletedSnapshot> found = DeletedSnapshot.listSnapshots(state, List.of(8L));
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(found).hasSize(1);
    assertThat(allocatedBytes).isLessThan(4L * INDEX_COUNT);
  }
}
