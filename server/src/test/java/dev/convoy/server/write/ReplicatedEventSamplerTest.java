package dev.convoy.server.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.ClusterState;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.server.copy.ShardService;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicatedEventSamplerTest {
  private static final ShardId SHARD = new ShardId(7, 0);

  private final IndexInfo.Builder index =
      IndexInfo.newBuilder()
          .setUuid(SHARD.indexUuid())
          .setName(".ds-events-000001")
          .setStream("events")
          .setShardCount(1)
          .setMappingJson("{\"properties\":{\"@timestamp\":{\"type\":\"date\"}}}");
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final PrimaryWarmUp warmUp =
      new PrimaryWarmUp(this::createState, () -> false, tasks::add);
  private ShardEngine engine;

  @BeforeEach
  void openEngine(@TempDir Path directory) throws IOException {
    engine = ShardEngine.open(directory.resolve("shard"), SHARD);
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @ParameterizedTest
  @CsvSource({"false,false,true", "true,true,true", "false,true,false", "true,false,false"})
  void onlyCopiesThatMayTakeOverWritesAreSampled(
      boolean isFollowed, boolean isPrimary, boolean expectsSample) throws IOException {
    applyEvents(2_000);
    if (isFollowed) {
      index.setFollow(FollowInfo.newBuilder().setRemoteCluster("home"));
    }

    offerSample(isPrimary);

    assertThat(warmUp.getLoggedItemCount())
        .isEqualTo(
            expectsSample
                ? ReplicatedEventSampler.MAX_EVENTS_PER_SHARD * PrimaryWarmUp.MAX_PASSES_PER_SAMPLE
                : 0);
    assertThat(warmUp.isFinished()).isFalse();
  }

  @Test
  void backupKeepsOmittingItsColumns() throws IOException {
    applyEvents(2_000);
    engine.flushHistory();

    offerSample(/* isPrimary= */ false);

    assertThat(warmUp.getLoggedItemCount()).isPositive();
    assertThat(engine.lacksColumns()).isTrue();
    assertThat(engine.pollSearched()).isFalse();
  }

  @Test
  void primaryWithEnoughWritesEndsTheWarmUp() throws IOException {
    applyEvents((int) ReplicatedEventSampler.WARM_OPERATION_COUNT);

    offerSample(/* isPrimary= */ true);

    assertThat(warmUp.isFinished()).isTrue();
  }

  private void offerSample(boolean isPrimary) {
    var copy =
        (ShardService.LocalCopy)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ShardService.LocalCopy.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "getShardId" -> SHARD;
                      case "getIndex" -> engine;
                      case "getInitialEnd" -> 0L;
                      case "isActivePrimary" -> isPrimary;
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    new ReplicatedEventSampler(_ -> copy, warmUp).offerSample(createState());
    tasks.forEach(Runnable::run);
  }

  private void applyEvents(int count) throws IOException {
    ShardWriter writer = engine.openWriter(1, 1);
    List<WriteItem> items =
        IntStream.range(0, 100).mapToObj(ReplicatedEventSamplerTest::createItem).toList();
    while (engine.getAppliedEnd() < count) {
      var requestId = new RequestId(1, engine.getAppliedEnd());
      engine.apply(
          ((ShardWriter.Prepared) writer.prepare(requestId, items, index.build())).record());
    }
  }

  private static WriteItem createItem(int timestamp) {
    byte[] source = ("{\"@timestamp\":" + timestamp + "}").getBytes(UTF_8);
    return new WriteItem(
        WriteItem.Type.CREATE, null, WriteItem.UNCONDITIONAL, 0, source, 0, source.length);
  }

  private ClusterState createState() {
    return ClusterState.EMPTY.apply(
        MetadataDelta.newBuilder()
            .setVersion(1)
            .addStreams(StreamInfo.newBuilder().setName("events").addIndexUuids(index.getUuid()))
            .addIndices(index)
            .build());
  }
}
