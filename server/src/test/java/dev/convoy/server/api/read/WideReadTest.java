package dev.convoy.server.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.server.api.read.ReadCluster.Response;
import dev.convoy.server.runtime.HeapBudgets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads more segments than one batch holds, on any number of cores. */
class WideReadTest {
  private static final int GENERATION_COUNT = 30;

  @AutoClose private ReadCluster cluster;

  @BeforeEach
  void createGenerations(@TempDir Path directory) throws IOException {
    cluster = new ReadCluster(directory, () -> new HeapBudgets(8 << 20));
    for (int uuid = 1; uuid <= GENERATION_COUNT; uuid++) {
      cluster.rollOver(uuid);
      cluster.indexDocument(uuid, "d" + uuid, uuid, ReadCluster.DATA_NODES);
      cluster.getCopy("a", uuid).index.flush();
    }
  }

  @Test
  void firstShardCanBeUnloadedBeforeTheLastIsOpened() {
    var newestEngine = (ShardEngine) cluster.getCopy("a", GENERATION_COUNT).index;
    var isUnloaded = new AtomicBoolean();
    runWhenOpened(
        1,
        () -> {
          var _ = newestEngine.tryUnload();
          isUnloaded.set(newestEngine.tryUnload());
        });

    assertThat(searchStream("sort=value:desc&size=2").listHitIds()).containsExactly("d30", "d29");
    assertThat(isUnloaded).isTrue();
  }

  @Test
  void hitsAndAggregationsCoverAllBatches() {
    Response response =
        cluster.sendRequest(
            "a",
            "POST /events/_search?sort=value&size=3",
            "{'aggs':{'total':{'sum':{'field':'value'}}}}");
    assertThat(response.listHitIds()).containsExactly("d1", "d2", "d3");
    assertThat(response.body().at("/aggregations/total/value").asInt()).isEqualTo(465);
    assertThat(searchStream("sort=tag:desc,value&size=3").listHitIds())
        .containsExactly("d1", "d2", "d3");
    assertThat(searchStream("scroll=1m&size=100").listHitIds()).hasSize(GENERATION_COUNT);
  }

  @Test
  void generationThatIsDeletedDuringTheReadCountsAsEmpty() {
    runWhenOpened(
        GENERATION_COUNT,
        () ->
            cluster.metadata.applyDelta(
                MetadataDelta.newBuilder()
                    .addRemovedIndices(1)
                    .addRemovedShards(new ShardId(1, 0).toKey())
                    .addStreams(
                        StreamInfo.newBuilder()
                            .setName(ReadCluster.STREAM)
                            .addAllIndexUuids(
                                LongStream.rangeClosed(2, GENERATION_COUNT).boxed().toList()))));

    Response response = searchStream("sort=value:desc&size=200");

    assertThat(response.listHitIds()).endsWith("d2").hasSize(GENERATION_COUNT - 1);
    assertThat(response.body().at("/_shards/total").asInt())
        .as("the shards of the first attempt")
        .isEqualTo(GENERATION_COUNT);
  }

  private Response searchStream(String parameters) {
    return cluster.sendRequest("a", "GET /events/_search?" + parameters, "");
  }

  private void runWhenOpened(long uuid, Runnable action) {
    ShardIndex engine = cluster.getCopy("a", uuid).index;
    cluster.getCopy("a", uuid).index =
        ReadCluster.createStub(
            ShardIndex.class,
            (method, _) -> {
              if (method.equals("isSnapshotCheap")) {
                return false;
              }
              action.run();
              try {
                return engine.acquireSnapshot();
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            });
  }
}
