package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new copy inherits the previous catalog's freshness only if no write to it can be older. */
class NewCopyFreshnessTest {
  private static final long CATALOG_FRESH_AT_NANOS = 42;
  private final CopyStatus status = new CopyStatus();

  @ParameterizedTest
  @CsvSource({
    // isFollowed, hasGroup, appliedVersion, isPartial, inheritsFreshness
    "false, false, 0, false, true",
    "true,  true,  5, false, true",
    "true,  false, 5, false, false",
    "true,  true,  0, false, false",
    "true,  true,  5, true,  false"
  })
  void firstIndexInheritsFreshnessOfCatalogThatListedEveryIndex(
      boolean isFollowed,
      boolean hasGroup,
      long appliedVersion,
      boolean isPartial,
      boolean inheritsFreshness) {
    var cluster = ClusterInfo.newBuilder();
    cluster.getCatalogBuilder().setAppliedVersion(appliedVersion).setPartial(isPartial);
    cluster.getFailoverBuilder().addAllGroup(hasGroup ? List.of("home", "east") : List.of());
    var index = IndexInfo.newBuilder().setUuid(1).setName("events").setShardCount(1);
    if (isFollowed) {
      index.setFollow(FollowInfo.newBuilder().setRemoteCluster("home"));
    }
    var placement = ShardPlacement.newBuilder().setKey(new ShardId(1, 0).toKey()).addVoters("a");
    MetadataDelta first = MetadataDelta.newBuilder().setVersion(1).setCluster(cluster).build();
    MetadataDelta creation =
        MetadataDelta.newBuilder().setVersion(2).addIndices(index).addShards(placement).build();
    var node =
        new ReplicationNode("a", 1, ReplicationSettings.DEFAULT, createHost(ReplicationHost.class));

    node.onStateChanged(ClusterState.EMPTY.apply(first), first, CopyStatus.NEVER);
    node.onStateChanged(
        ClusterState.EMPTY.apply(first).apply(creation), creation, CATALOG_FRESH_AT_NANOS);

    assertThat(status.isReadable(0)).isTrue();
    assertThat(status.getFreshAtNanos(0))
        .isEqualTo(inheritsFreshness ? CATALOG_FRESH_AT_NANOS : CopyStatus.NEVER);
  }

  private <T> T createHost(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getStatus" -> status;
                  case "createCopy" -> createHost(CopyHost.class);
                  default -> method.getReturnType() == long.class ? 0L : null;
                }));
  }
}
