package dev.convoy.server.read.local;

import static dev.convoy.server.api.read.ReadCluster.COORDINATOR;
import static dev.convoy.server.api.read.ReadCluster.DATA_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.directory.TermDirectory;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ShardId;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.server.api.read.ReadCluster;
import dev.convoy.server.api.read.ReadCluster.Response;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.read.local.ReadMetrics.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Counts the work of a lookup over idle generations on three different replica sets. Generation
 * {@code n} has the document {@code dn}, with the timestamp {@code 10000 * n}.
 */
class LookupCostTest {
  private static final int GENERATION_COUNT = 30;
  private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final String LOOKUP = "{'query':{'ids':{'values':['d7']}}}";
  private static final String RECENT_SEARCH =
      "{'sort':'value','query':{'range':{'@timestamp':{'gte':300000}}}}";
  private static final List<String> PREFERENCES =
      List.of("", "_local", "session-1", "_only_nodes:a,c");
  private static final List<List<String>> REPLICA_SETS =
      List.of(List.of("a", "b"), List.of("b", "c"), List.of("a", "c"));

  private final Map<Counter, Long> initialCounts = new EnumMap<>(Counter.class);
  private ReadCluster cluster;

  @BeforeEach
  void createGenerations(@TempDir Path root) throws IOException {
    cluster = new ReadCluster(root);
    cluster.activateLatestLevel();
    for (long uuid = 1; uuid <= GENERATION_COUNT; uuid++) {
      cluster.rollOver(uuid);
      cluster.indexDocument(uuid, "d" + uuid, 20_000 * uuid, DATA_NODES);
      ShardPlacement.Builder placement = getPlacement(uuid).toBuilder().clearVoters();
      cluster.metadata.applyDelta(
          MetadataDelta.newBuilder().addShards(placement.addAllVoters(listVoters(uuid))));
    }
    LongSupplier freshGroup = System::nanoTime;
    for (String node : DATA_NODES) {
      var directory =
          new TermDirectory(
              root.resolve("terms-" + node),
              1 << 20,
              shardId -> cluster.metadata.getState().indices().get(shardId.indexUuid()));
      cluster.termDirectories.put(node, directory);
      for (long uuid = 1; uuid <= GENERATION_COUNT; uuid++) {
        ReadCluster.Copy copy = cluster.getCopy(node, uuid);
        copy.index.flush();
        copy.setIdleGroup(freshGroup);
        directory.getCoverage().createCopy(new ShardId(uuid, 0), 1, copy.index).register();
      }
      directory.runMaintenance(0);
      directory.runMaintenance(HOUR_NANOS);
    }
    resetCounts();
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
    IOUtils.close(cluster.termDirectories.values());
  }

  @ParameterizedTest
  @FieldSource("PREFERENCES")
  void differentReplicaSetsCostNothingPerShard(String preference) {
    assertLookupCostIsConstant("preference=" + preference, 0);
  }

  @Test
  void changeOfThePreferenceCostsNothingPerShard() {
    PREFERENCES.forEach(preference -> assertLookupCostIsConstant("preference=" + preference, 0));
  }

  @Test
  void deadNodeCostsNothingPerShard() {
    var node = cluster.metadata.getState().nodes().get("b").toBuilder().setAlive(false);
    cluster.metadata.applyDelta(MetadataDelta.newBuilder().addNodes(node));
    assertLookupCostIsConstant("", 0);
  }

  @Test
  void failoverFromAnUnreachableNodeCostsNothingPerShard() throws IOException {
    cluster.getTransport("b").close();
    assertLookupCostIsConstant("", 0);
    assertThat(countSinceReset(Counter.FAILOVERS)).isPositive();
  }

  @Test
  void hedgeCostsNothingPerShard() throws IOException {
    try (var _ = cluster.replaceWithSilentNode("b")) {
      assertLookupCostIsConstant("timeout=10m", 0);
      assertThat(countSinceReset(Counter.HEDGES)).isPositive();
    }
  }

  @Test
  void staleCopiesFailOverAsOneSet() {
    LongSupplier staleGroup = () -> System.nanoTime() - HOUR_NANOS;
    for (long uuid = 1; uuid < GENERATION_COUNT; uuid++) {
      cluster.getCopy("b", uuid).setIdleGroup(staleGroup);
    }
    assertLookupCostIsConstant("max_staleness=10m", 0);
    assertThat(countSinceReset(Counter.FAILOVERS)).isPositive();

    Response refusal = search("preference=_only_nodes:b,c&max_staleness=10m", LOOKUP);
    assertThat(refusal.formatError()).isEqualTo("503 stale_follower_exception");
    assertThat(refusal.body().toString()).contains("[index-27]");
  }

  @Test
  void unavailableCopyCostsOnlyItself() {
    cluster.getCopy("b", 3).state = ShardService.State.RECOVERING;
    cluster.getCopy("b", 3).setIdleGroup(null);
    assertLookupCostIsConstant("", 1);
  }

  @Test
  void checkpointCostsOnlyTheShardThatItNames() {
    assertLookupCostIsConstant(
        "min_checkpoint=" + new CheckpointToken(1, Map.of(new ShardId(3, 0), 1L)), 1);
  }

  @Test
  void changesOfOtherStreamsAndOfPrimariesRescanNothing() {
    String parameters = "preference=_only_nodes:a,c";
    // This reaches both nodes, whichever is preferred.
    for (String node : List.of("a", "c")) {
      search("allow_partial_search_results&preference=_only_nodes:" + node, LOOKUP);
    }
    resetCounts();
    // This search sees the new state while its listeners still run.
    cluster.metadata.addListener((_, _) -> search(parameters, LOOKUP).listHitIds());
    cluster.metadata.addIndex(100, "other-1", "other", "a");
    cluster.metadata.applyDelta(
        MetadataDelta.newBuilder().addShards(getPlacement(3).toBuilder().setPrimary("b")));

    assertThat(search(parameters, LOOKUP).listHitIds()).containsExactly("d7");
    assertThat(countSinceReset(Counter.RESCANNED_SHARDS)).isZero();
  }

  @Test
  void changeOfOneGenerationMakesTheCoordinatorReadOnlyThatOne() {
    for (long uuid = 1; uuid < GENERATION_COUNT; uuid++) {
      freezeGeneration(uuid, 10_000 * uuid);
    }
    search("", RECENT_SEARCH);
    resetCounts();
    freezeGeneration(7, 300_000);
    freezeGeneration(7, 70_000);

    assertThat(search("", RECENT_SEARCH).listHitIds()).containsExactly("d30");
    assertThat(countSinceReset(Counter.RESCANNED_SHARDS)).isOne();
  }

  @Test
  void overloadedNodesGetFewRepeatedReads() throws IOException {
    int searchCount = 200;
    try (var _ = cluster.replaceWithOverloadedNode("a");
        var _ = cluster.replaceWithOverloadedNode("b");
        var _ = cluster.replaceWithOverloadedNode("c")) {
      for (int count = 0; count < searchCount; count++) {
        assertThat(search("", LOOKUP).status()).isEqualTo(429);
      }
    }
    // The budget starts at 20, and gains one for every 20 reads.
    assertThat(countSinceReset(Counter.FAILOVERS)).isBetween(1L, 20L + searchCount / 20);
  }

  @Test
  void sheddingNodeInTheCoordinatorsZoneKeepsOnlyAPartOfItsReads() throws IOException {
    // Nodes b and c hold the hit. Of 400 reads b is expected to keep 80, with a deviation of 8.
    try (var _ = cluster.replaceWithSheddingNode("b", 80)) {
      assertThat(
              Stream.generate(() -> search("", LOOKUP))
                  .limit(400)
                  .filter(response -> response.status() == 200 && response.listHitIds().isEmpty()))
          .hasSizeBetween(20, 160);
    }
  }

  @Test
  void silentNodeIsHedgedAfterTheBudgetIsSpent() throws IOException {
    try (var _ = cluster.replaceWithSilentNode("b")) {
      List<CompletableFuture<Response>> responses =
          Stream.generate(
                  () ->
                      CompletableFuture.supplyAsync(
                          () -> search("timeout=10m", LOOKUP), Thread::startVirtualThread))
              .limit(100)
              .toList();
      assertThat(responses)
          .allSatisfy(response -> assertThat(response.join().listHitIds()).containsExactly("d7"));
    }
  }

  @Test
  void everyShardOfAFailedSetIsReported() throws IOException {
    cluster.getTransport("c").close();
    cluster.getCopy("b", 4).state = ShardService.State.RECOVERING;
    cluster.getCopy("b", 4).setIdleGroup(null);

    Response response = search("allow_partial_search_results&preference=_only_nodes:b,c", LOOKUP);

    assertThat(response.listHitIds()).containsExactly("d7");
    assertThat(response.body().at("/_shards/failures").findValuesAsString("index"))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(4, 2, 5, 8, 11, 14, 17, 20, 23, 26, 29)
                .map(uuid -> "index-" + uuid)
                .toList());
  }

  @Test
  void earlierFeatureLevelCostsNothingPerShard() {
    cluster.setFeatureLevel(FeatureLevel.BRANCHES);
    assertLookupCostIsConstant("", 0);
  }

  @Test
  void nodeWhoseGenerationsTheCatalogExcludesIsNotAsked() {
    for (long uuid = 1; uuid < GENERATION_COUNT; uuid++) {
      freezeGeneration(uuid, 10_000 * uuid);
    }

    Response response = search("preference=_only_nodes:b", RECENT_SEARCH);

    assertThat(response.listHitIds()).containsExactly("d30");
    assertThat(response.body().at("/_shards/successful").asInt()).isEqualTo(GENERATION_COUNT);
    assertThat(countSinceReset(Counter.REMOTE_REQUESTS)).isOne();
    assertThat(
            search("", "{'query':{'range':{'@timestamp':{'gte':20000,'lte':20000}}}}").listHitIds())
        .containsExactly("d2");
    assertThat(
            search("", "{'query':{'bool':{'must_not':{'range':{'@timestamp':{'gt':20000}}}}}}")
                .listHitIds())
        .containsExactlyInAnyOrder("d1", "d2");
  }

  @Test
  void catalogExcludesNoGenerationThatMayChangeOrRefuseTheSearch() throws IOException {
    for (long uuid = 1; uuid < GENERATION_COUNT; uuid++) {
      freezeGeneration(uuid, 10_000 * uuid);
    }
    assertThat(search("", RECENT_SEARCH).listHitIds()).containsExactly("d30");

    cluster.updateIndex(2, FrozenLogs::clearRecord);
    cluster.listCopies(2).forEach(copy -> copy.setIdleGroup(null));
    cluster.indexDocument(2, "late", 700_000, DATA_NODES);
    DATA_NODES.forEach(
        node ->
            cluster
                .termDirectories
                .get(node)
                .getCoverage()
                .createCopy(new ShardId(2, 0), 2, cluster.getCopy(node, 2).index)
                .register());
    assertThat(search("", RECENT_SEARCH).listHitIds()).containsExactly("d30", "late");

    freezeGeneration(2, 20_000);
    cluster.updateIndex(2, IndexInfo.Builder::clearHasCompleteRanges);
    assertThat(search("", RECENT_SEARCH).listHitIds()).containsExactly("d30", "late");

    cluster.updateIndex(5, index -> index.putSettings("index.max_result_window", "5"));
    assertThat(search("size=6", RECENT_SEARCH).status()).isEqualTo(400);
  }

  /**
   * A busy machine adds hedges and restarts, so the bounds are per request. The loser of a hedge
   * can run after the response, so the counts cover all lookups of the test, and each is read
   * before the counts that bound it.
   */
  private void assertLookupCostIsConstant(String parameters, int individualCount) {
    long initialOpenedCount = countSinceReset(Counter.OPENED_SHARDS);
    long initialCheckedCount = countSinceReset(Counter.CHECKED_SHARDS);
    Response response = search(parameters, LOOKUP);

    assertThat(response.listHitIds()).containsExactly("d7");
    assertThat(response.body().at("/_shards/successful").asInt()).isEqualTo(GENERATION_COUNT);
    long openedCount = countSinceReset(Counter.OPENED_SHARDS);
    long checkedCount = countSinceReset(Counter.CHECKED_SHARDS);
    long routedCount = countSinceReset(Counter.ROUTED_SHARDS);
    long dispatchCount =
        countSinceReset(Counter.ATTEMPTS)
            + countSinceReset(Counter.HEDGES)
            + countSinceReset(Counter.FAILOVERS);
    long readCount = dispatchCount + countSinceReset(Counter.RESTARTS);
    // Each read has at most the write index, the individual shards and the shard with the hit.
    assertThat(routedCount).isLessThanOrEqualTo((1 + individualCount) * dispatchCount);
    assertThat(checkedCount).isBetween(initialCheckedCount + 2, (2 + individualCount) * readCount);
    assertThat(openedCount).isBetween(initialOpenedCount + 2, checkedCount);
  }

  private void freezeGeneration(long uuid, long timestampMillis) {
    var ranges = new TimeRanges.Builder();
    ranges.add(timestampMillis);
    cluster.updateIndex(
        uuid,
        (IndexInfo.Builder index) ->
            FrozenLogs.closeIndex(index)
                .clearUnconfirmedShards()
                .setFreezeId(uuid)
                .setHasCompleteRanges(true)
                .setTimeRanges(ranges.build()));
  }

  private static List<String> listVoters(long uuid) {
    return REPLICA_SETS.get((int) (uuid % REPLICA_SETS.size()));
  }

  private ShardPlacement getPlacement(long uuid) {
    return cluster.metadata.getState().shards().get(new ShardId(uuid, 0));
  }

  private void resetCounts() {
    Stream.of(Counter.values())
        .forEach(counter -> initialCounts.put(counter, cluster.sumCounter(counter)));
  }

  private long countSinceReset(Counter counter) {
    return cluster.sumCounter(counter) - initialCounts.get(counter);
  }

  private Response search(String parameters, String body) {
    return cluster.sendRequest(COORDINATOR, "POST /events/_search?" + parameters, body);
  }
}
