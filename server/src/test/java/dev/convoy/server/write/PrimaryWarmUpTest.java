package dev.convoy.server.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.write.ShardWrite;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PrimaryWarmUpTest {
  private static final long INDEX_UUID = 7;
  private static final String MAPPING = "{\"properties\":{\"count\":{\"type\":\"long\"}}}";

  private final ClusterState state =
      ClusterState.EMPTY.apply(
          MetadataDelta.newBuilder()
              .setVersion(1)
              .addIndices(
                  IndexInfo.newBuilder()
                      .setUuid(INDEX_UUID)
                      .setName("events")
                      .setShardCount(1)
                      .setMappingJson(MAPPING))
              .build());
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean isDeferred;
  private final PrimaryWarmUp warmUp = new PrimaryWarmUp(() -> state, () -> isDeferred, tasks::add);

  @Test
  void sampleIsReplayedABoundedNumberOfTimes() {
    offerEvents(10);
    offerEvents(5);
    runTasks();

    assertThat(warmUp.getLoggedItemCount()).isEqualTo(15 * PrimaryWarmUp.MAX_PASSES_PER_SAMPLE);
  }

  @Test
  void endsAfterEnoughItems() {
    int itemCount = 20_000;
    offerEvents(itemCount);
    runTasks();
    offerEvents(itemCount);

    assertThat(warmUp.getLoggedItemCount()).isEqualTo(PrimaryWarmUp.TOTAL_ITEM_COUNT);
    assertThat(tasks).isEmpty();
  }

  @Test
  void deferredWarmUpContinuesWithALaterSample() {
    isDeferred = true;
    offerEvents(10);
    runTasks();
    isDeferred = false;
    offerEvents(5);
    runTasks();

    assertThat(warmUp.getLoggedItemCount()).isEqualTo(5 * PrimaryWarmUp.MAX_PASSES_PER_SAMPLE);
  }

  @Test
  void nodeThatBecomesAPrimaryReplaysNothing() {
    offerEvents(10);
    warmUp.finish();
    runTasks();

    assertThat(warmUp.getLoggedItemCount()).isZero();
  }

  @Test
  void invalidEventsAndDeletedIndicesAreSkipped() {
    warmUp.offerWrites(
        List.of(
            createWrite(INDEX_UUID, List.of(createItem("{\"count\":"), createItem("{}"))),
            createWrite(INDEX_UUID, List.of(createItem("{\"unmapped\":1}"))),
            createWrite(INDEX_UUID + 1, List.of(createItem("{}")))));
    runTasks();

    assertThat(warmUp.getLoggedItemCount()).isEqualTo(PrimaryWarmUp.MAX_PASSES_PER_SAMPLE);
  }

  private void offerEvents(int count) {
    List<WriteItem> items =
        IntStream.range(0, count).mapToObj(n -> createItem("{\"count\":" + n + "}")).toList();
    warmUp.offerWrites(List.of(createWrite(INDEX_UUID, items)));
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private static ShardWrite createWrite(long indexUuid, List<WriteItem> items) {
    return new ShardWrite(
        new ShardId(indexUuid, 0), 1, new RequestId(1, 1), ShardWrite.FIRST_ATTEMPT, items);
  }

  private static WriteItem createItem(String json) {
    byte[] source = json.getBytes(UTF_8);
    return new WriteItem(
        WriteItem.Type.CREATE, null, WriteItem.UNCONDITIONAL, 0, source, 0, source.length);
  }
}
