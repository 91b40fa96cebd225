package dev.convoy.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Sha256;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.server.runtime.TestRuntime;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GarbageCollectorTest {
  private static final long BOOT_VERSION = 2;

  @Test
  void sweepKeepsTheIndicesThatABootMayHaveForgottenAndNoOthers() throws Exception {
    try (var region = new TestRegion("home");
        var commitStore =
            new ObjectCommitStore(
                "node",
                region.control,
                Map.of("home", region.store),
                new DownloadSpace(0, _ -> Long.MAX_VALUE),
                TestRuntime.createBudgets(),
                TestRuntime.createExecutors())) {
      ClusterInfo.Builder cluster = region.control.getState().cluster().toBuilder();
      cluster.getHistoryBuilder().setUnsweptBootVersion(BOOT_VERSION);
      region.applyDelta(
          MetadataDelta.newBuilder()
              .setCluster(cluster)
              .addRemovedShards(TestRegion.SHARD.toKey()));
      putObject(region, 101, BOOT_VERSION);
      String forgottenKey = putObject(region, 102, BOOT_VERSION + 1);

      commitStore.getCollector().collectDeletedShards();
      assertThat(region.store.objects).containsOnlyKeys(forgottenKey);

      // This index was created and deleted after the boot.
      putObject(region, 103, BOOT_VERSION + 1);
      commitStore.getCollector().collectDeletedShards();
      assertThat(region.store.objects).containsOnlyKeys(forgottenKey);
    }
  }

  private static String putObject(TestRegion region, long indexUuid, long generation)
      throws IOException {
    byte[] content = {1};
    String directory =
        ObjectKey.formatShardDirectory(
            region.control.getState().cluster(), new ShardId(indexUuid, 0));
    String key = new ObjectKey(directory, generation, Sha256.computeHex(content)).toString();
    region.store.putObject(key, content);
    return key;
  }
}
