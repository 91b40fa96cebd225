package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.merge.HiddenIndexErasure;
import dev.convoy.protocol.merge.MergeHost;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

/**
 * The erasure in a hidden index, on the real engine. The target reports no {@code incomplete}, so
 * only its tail source shows that the join is pending.
 */
class ErasureBeforeJoinTest extends ThreeRegionTestCase {
  @Test
  void documentStaysUntilTheJoinHasComparedItsVersion() throws IOException {
    try (var hidden = new Region(directory, new ShardId(77, 0))) {
      hidden.startEpoch(1);
      hidden.enableCapabilities();
      hidden.writeVersioned(INDEX, "newer", "{'v':10}", new ExternalVersion(10, false));
      hidden.writeVersioned(INDEX, "older", "{'v':1}", new ExternalVersion(1, false));
      hidden.startEpoch(2);
      east.startEpoch(2);
      east.enableCapabilities();
      east.writeVersioned(DELETE, "newer", "", new ExternalVersion(5, false));
      east.writeVersioned(DELETE, "older", "", new ExternalVersion(5, false));

      eraseDocuments(hidden, /* isJoinPending= */ true);
      east.importTail(hidden);
      eraseDocuments(hidden, /* isJoinPending= */ false);

      assertThat(east.findSource("newer")).isEqualTo("{'v':10}");
      assertThat(hidden.findSource("newer")).isEqualTo("{'v':10}");
      assertThat(east.findSource("older")).isNull();
      assertThat(hidden.findSource("older")).isNull();
    }
  }

  private void eraseDocuments(Region hidden, boolean isJoinPending) throws IOException {
    ClusterState state = createState(hidden, isJoinPending);
    InvocationHandler router =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getState" -> state;
              case "requestRecords" -> {
                ShardId shardId = ShardId.fromKey(((RecordRequest) arguments[1]).getKey());
                yield method.invoke(shardId.equals(hidden.shardId) ? hidden : east, arguments);
              }
              default -> method.invoke(hidden, arguments);
            };
    var host =
        (MergeHost)
            Proxy.newProxyInstance(
                MergeHost.class.getClassLoader(), new Class<?>[] {MergeHost.class}, router);
    var isFinished = new boolean[1];
    new HiddenIndexErasure(host, hidden.shardId, 0).eraseDocuments(() -> isFinished[0] = true);
    for (int round = 0; round < 10; round++) {
      east.runSteps();
      hidden.runSteps();
    }
    assertThat(isFinished[0]).isTrue();
  }

  private ClusterState createState(Region hidden, boolean isJoinPending) {
    MetadataDelta.Builder delta = MetadataDelta.newBuilder().setVersion(1);
    delta
        .setCluster(east.getState().cluster())
        .getClusterBuilder()
        .getLeadershipBuilder()
        .setCompletionId(1);
    delta.addNodesBuilder().setName("node").setTransportAddress("address");
    long targetUuid = east.shardId.indexUuid();
    long hiddenUuid = hidden.shardId.indexUuid();
    delta.addIndicesBuilder().setUuid(targetUuid).setShardCount(1).addMergedUuids(hiddenUuid);
    delta.addIndicesBuilder().setUuid(hiddenUuid).setShardCount(1).setMergedInto(targetUuid);
    delta.addShardsBuilder().setKey(hidden.shardId.toKey()).setPrimary("node");
    ShardPlacement.Builder target =
        delta
            .addShardsBuilder()
            .setKey(east.shardId.toKey())
            .setPrimary("node")
            .setGarbageSinceMillis(1);
    if (isJoinPending) {
      target.addTailSourcesBuilder().setIndexUuid(hiddenUuid);
    }
    return ClusterState.EMPTY.apply(delta.build());
  }
}
