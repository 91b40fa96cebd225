package dev.convoy.protocol.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class IndexIdentityTest {
  @ParameterizedTest
  @CsvSource({"0, true", "1, false", "2, true"})
  void itemWithAnIndexUuidReachesNoOtherIndexOfThatName(long indexUuid, boolean isPlanned) {
    ClusterState state =
        ClusterState.EMPTY.apply(
            MetadataDelta.newBuilder()
                .setVersion(1)
                .setCluster(ClusterInfo.newBuilder().setName("home").setLeader("home"))
                .addIndices(IndexInfo.newBuilder().setUuid(2).setName("parcels").setShardCount(1))
                .build());
    var host =
        (WriteHost)
            Proxy.newProxyInstance(
                WriteHost.class.getClassLoader(),
                new Class<?>[] {WriteHost.class},
                (_, method, _) -> method.getName().equals("getState") ? state : 0);
    var delete = new WriteItem(WriteItem.Type.DELETE, "p1", 7, 1, new byte[0], 0, 0);
    List<BulkItem> items =
        BulkItem.copyWithoutResults(List.of(new BulkItem("parcels", indexUuid, delete)));
    var plan =
        new WritePlan(
            host, new CoordinatorState("a", new SplittableRandom(1)), WriteAccess.UNRESTRICTED);

    plan.addItems(items, 1, 1);

    assertThat(plan.listWrites()).hasSize(isPlanned ? 1 : 0);
    assertThat(items.getFirst().hasFailedWith(ErrorCode.VERSION_CONFLICT)).isEqualTo(!isPlanned);
  }
}
