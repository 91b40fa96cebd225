package dev.convoy.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.CopyRequest.Operation;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.ScriptedMetadata;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyClientTest {
  private final ScriptedMetadata metadata = new ScriptedMetadata("a");
  private final Queue<Runnable> listingTasks = new ArrayDeque<>();

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 2"})
  void onlyALargeOperationLeavesTheCallersThread(int excessCount, int expectedTaskCount) {
    int shardCount = CopyClient.MAX_INLINE_SHARDS + excessCount;
    for (int uuid = 1; uuid <= shardCount; uuid++) {
      metadata.addIndex(uuid, "index-" + (1000 - uuid), "", uuid % 2 == 0 ? "a" : "b");
    }
    // Requests to dead nodes fail without a transport.
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addNodes(NodeInfo.newBuilder().setName("a"))
            .addNodes(NodeInfo.newBuilder().setName("b")));
    var client = new CopyClient(metadata, new NodeClient(null, metadata), listingTasks::add);

    CompletableFuture<List<CopyReport>> reports =
        client.run(Operation.READ_STATE, List.copyOf(metadata.getState().indices().values()), 0);
    int taskCount = 0;
    for (; !reports.isDone(); taskCount++) {
      listingTasks.remove().run();
    }

    assertThat(taskCount).isEqualTo(expectedTaskCount);
    assertThat(reports.join()).map(copy -> copy.index().getName()).hasSize(shardCount).isSorted();
    assertThat(reports.join())
        .allMatch(copy -> copy.status().getError().contains("[" + copy.node() + "]"));
  }
}
