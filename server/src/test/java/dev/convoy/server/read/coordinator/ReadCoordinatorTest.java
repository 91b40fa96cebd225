package dev.convoy.server.read.coordinator;

import static dev.convoy.server.api.read.ReadCluster.DATA_NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.Branch;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.server.api.read.DerivedSearches;
import dev.convoy.server.api.read.ReadCluster;
import dev.convoy.server.api.read.ReadCluster.Copy;
import dev.convoy.server.api.read.ReadCluster.Response;
import dev.convoy.server.api.read.ReadClusterTestCase;
import dev.convoy.server.copy.ShardService.State;
import dev.convoy.server.read.local.Preference;
import dev.convoy.server.read.local.ReadExecutor;
import dev.convoy.server.read.local.ReadMetrics;
import dev.convoy.server.read.local.ShardTarget;
import dev.convoy.server.read.local.SlowStart;
import dev.convoy.server.runtime.TestRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReadCoordinatorTest extends ReadClusterTestCase {
  private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final String STALE_ERROR = "503 stale_follower_exception";

  private static CopySelector createSelector(String node, String zone, double shedRatio) {
    return new CopySelector(
        node, zone, () -> false, new ShedRatios(node, () -> shedRatio, System::nanoTime));
  }

  @Test
  void prefersLocalCopyThenOwnZoneThenResponsiveNode() {
    var target = new ShardTarget(new ShardId(1, 0), 0, HighWaterMarks.EMPTY, false);
    Function<CopySelector, String> select =
        selector ->
            selector.selectNode(
                cluster.metadata.getState(), target, Preference.parse(""), Set.of());
    var selector = createSelector(ReadCluster.COORDINATOR, "b", 0);
    assertThat(select.apply(createSelector("c", "c", 0))).isEqualTo("c");
    var backlogged = createSelector("c", "c", 1);
    assertThat(select.apply(backlogged)).isIn("a", "b");
    List.of("a", "b")
        .forEach(node -> backlogged.recordOverdueRequest(node, new CompletableFuture<>()));
    assertThat(select.apply(backlogged)).isEqualTo("c");
    var request = new CompletableFuture<String>();
    selector.recordOverdueRequest("b", request);
    assertThat(select.apply(selector)).isIn("a", "c");
    request.complete("answered");
    assertThat(select.apply(selector)).isEqualTo("b");
    selector.recordUnavailableCopy(new ShardId(2, 0), "b");
    assertThat(select.apply(selector)).isEqualTo("b");
    selector.recordUnavailableCopy(target.shardId(), "b");
    assertThat(select.apply(selector)).isIn("a", "c");
  }

  @Test
  void failsOverFromRecoveringAndUnreachableCopies() throws IOException {
    cluster.indexDocument(1, "second", 1, List.of("a"));
    cluster.getCopy("b", 1).state = State.RECOVERING;
    cluster.getTransport("c").close();
    assertThat(searchStream("").listHitIds()).containsExactly("first", "second");
  }

  @Test
  void hedgesAroundNodeThatNeverAnswers() throws IOException {
    try (var _ = cluster.replaceWithSilentNode("b")) {
      assertThat(searchStream("timeout=10m").listHitIds()).containsExactly("first");
    }
  }

  @Test
  void repeatsHedgeUntilAnotherCopyIsFreshEnough() throws IOException {
    try (var _ = cluster.replaceWithSilentNode("b")) {
      cluster.listCopies(1).forEach(copy -> copy.stalenessNanos = TimeUnit.SECONDS.toNanos(4));
      CompletableFuture<Response> response = startSearch("timeout=10m&max_staleness=0");
      Copy copy = cluster.getCopy("c", 1);
      Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> copy.accessCount.get() > 20);

      copy.stalenessNanos = 0;

      assertThat(response.join().listHitIds()).containsExactly("first");
    }
  }

  @Test
  void hedgeAcceptsALaggingCopyOnceItIsFreshAsOfTheRequest() throws IOException {
    try (var _ = cluster.replaceWithSilentNode("b")) {
      cluster.listCopies(1).forEach(copy -> copy.stalenessNanos = TimeUnit.SECONDS.toNanos(1));

      CompletableFuture<Response> response = startSearch("timeout=10m&max_staleness=0");

      Awaitility.await().atMost(Duration.ofMinutes(1)).until(response::isDone);
      assertThat(response.join().listHitIds()).containsExactly("first");
    }
  }

  @Test
  void hedgeRefusesACopyThatIsOlderThanTheRequest() throws IOException {
    try (var _ = cluster.replaceWithSilentNode("b")) {
      long beforeRequestNanos = System.nanoTime();
      cluster.listCopies(1).forEach(copy -> copy.freshAtNanos = beforeRequestNanos);

      assertThat(searchStream("timeout=2s&max_staleness=0").status()).isIn(503, 504);
    }
  }

  @Test
  void waitsForCopiesThatAreAsStaleAsAnElectionMakesThem() {
    cluster.listCopies(1).forEach(copy -> copy.stalenessNanos = TimeUnit.SECONDS.toNanos(4));
    CompletableFuture<Response> response = startSearch("max_staleness=2s");
    waitUntilEveryCopyWasAsked(1);

    cluster.getCopy("c", 1).stalenessNanos = 0;

    assertThat(response.join().listHitIds()).containsExactly("first");
  }

  @Test
  void doesNotHedgeALongReadThatMakesProgress() throws IOException {
    cluster.activateLatestLevel();
    int generationCount = 40;
    for (int uuid = 2; uuid <= generationCount; uuid++) {
      cluster.rollOver(uuid);
      Copy copy = cluster.getCopy("b", uuid);
      ShardIndex index = copy.index;
      copy.index =
          ReadCluster.createStub(
              ShardIndex.class,
              (method, _) -> {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
                return method.equals("acquireSnapshot") ? acquireSnapshot(index) : false;
              });
    }
    IntSupplier countOtherAccesses =
        () -> cluster.getCopy("a", 1).accessCount.get() + cluster.getCopy("c", 1).accessCount.get();

    // On a busy machine the read can really stall, and is then rightly hedged.
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              int accessCount = countOtherAccesses.getAsInt();
              assertThat(searchStream("").listHitIds()).containsExactly("first");
              return countOtherAccesses.getAsInt() == accessCount;
            });
  }

  private static Object acquireSnapshot(ShardIndex index) {
    try {
      return index.acquireSnapshot();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Test
  void reportsCorruptCopyAndReadsAnother() throws IOException {
    cluster.rollOver(2);
    cluster.indexDocument(2, "second", 1, DATA_NODES);
    var corruption = new CorruptDataException("checksum mismatch");
    Copy copy = cluster.getCopy("b", 1);
    copy.index =
        ReadCluster.createStub(
            ShardIndex.class,
            (_, _) -> {
              throw corruption;
            });
    assertThat(cluster.sendRequest("b", "GET /events/_search", "").listHitIds())
        .containsExactly("first", "second");
    // On a busy machine the failover can stall. Its hedge asks the corrupt copy again.
    assertThat(copy.reportedFailures)
        .containsOnly(corruption)
        .hasSizeLessThanOrEqualTo(1 + (int) cluster.sumCounter(ReadMetrics.Counter.HEDGES));
  }

  @Test
  void stoppingNodeFailsReadsWithARetryableError() {
    cluster.stopSearchModule("b");
    assertThat(cluster.sendRequest("b", "GET /events/_doc/first", "").status()).isEqualTo(503);
    assertThat(searchStream("").listHitIds()).containsExactly("first");
  }

  @Test
  void unavailableShardFailsSearchUnlessPartialResultsAreAllowed() throws IOException {
    cluster.rollOver(2);
    cluster.metadata.setPrimary(2, 2, "c");
    cluster.getTransport("c").close();
    assertThat(searchStream("").status()).isEqualTo(503);
    Response partial = searchStream("allow_partial_search_results");
    assertThat(partial.listHitIds()).containsExactly("first");
    assertThat(partial.body().at("/_shards/failures/0/index").asString()).isEqualTo("index-2");
    assertThat(searchStream("allow_partial_search_results&max_staleness=1m").status())
        .isEqualTo(503);
  }

  @Test
  void waitsForCopiesOfNewBackingIndex() throws IOException {
    cluster.rollOver(2);
    cluster.listCopies(2).forEach(copy -> copy.state = State.RECOVERING);
    CompletableFuture<Response> response = startSearch("");
    waitUntilEveryCopyWasAsked(2);
    cluster.getCopy("c", 2).state = State.STARTED;
    assertThat(response.join().listHitIds()).containsExactly("first");
  }

  @Test
  void waitsForLocalCopyThatIsAboutToBeCreated() throws IOException {
    cluster.rollOver(2);
    cluster.stateProcessing = cluster.removeCopy("a", 2);

    assertThat(cluster.sendRequest("a", "GET /events/_search", "").listHitIds())
        .containsExactly("first");
    assertThat(cluster.getCopy("b", 2).accessCount).hasValue(0);
    assertThat(cluster.getCopy("c", 2).accessCount).hasValue(0);
  }

  @Test
  void trialEndsAtItsTimeLimitAndLeavesTheBudgetUsable() {
    try (var budget = new SearchBudget(System.nanoTime() + HOUR_NANOS)) {
      Supplier<String> read =
          () -> {
            budget.createChild().checkDeadline();
            return "answer";
          };

      assertThat(budget.runTrial(-1, read)).isNull();
      assertThat(read.get()).isEqualTo("answer");
      assertThat(budget.runTrial(HOUR_NANOS / 2, read)).isEqualTo("answer");
    }
  }

  @Test
  void warmUpRepeatsOtherNodesSearchesIfThereIsMuchDataAndSurvivesFailures() {
    var placement = cluster.metadata.getState().shards().get(new ShardId(1, 0)).toBuilder();
    // At least one of these is sampled, except with a probability of 10^-14.
    for (int count = 0; count < 500; count++) {
      cluster.sendRequest("b", "POST /events/_search", "{'size':1}");
    }
    assertThat(cluster.warmUpNode("a")).isFalse();

    placement.getCommitBuilder().setEnd(1_000_000);
    cluster.metadata.applyDelta(MetadataDelta.newBuilder().addShards(placement));
    // The fetch of the samples has a short timeout, which a busy machine can exceed.
    Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> cluster.warmUpNode("a"));
    assertThat(cluster.getCopy("a", 1).index.pollSearched()).isTrue();

    cluster.updateIndex(1, index -> index.putSettings("index.max_result_window", "0"));
    assertThat(cluster.warmUpNode("a")).isFalse();
  }

  @Test
  void warmUpWithoutSamplesDerivesSearchesFromTheEventsOfALargeCluster() {
    cluster.updateIndex(1, index -> index.setName(".ds-events-000001"));
    var placement = cluster.metadata.getState().shards().get(new ShardId(1, 0)).toBuilder();
    for (long operationCount : List.of(1_000_000L, 10_000_000L)) {
      placement.getCommitBuilder().setEnd(operationCount);
      cluster.metadata.applyDelta(MetadataDelta.newBuilder().addShards(placement));
      // A busy machine can exceed the warm-up's time limit.
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.warmUpNode("a") == (operationCount == 10_000_000L));
    }
  }

  @Test
  void searchesDerivedFromAKeywordFindTheirEvent() {
    var response = cluster.sendRequest("a", "POST /events/_search", DerivedSearches.EVENT_SEARCH);
    assertThat(DerivedSearches.listBodies(response.body().at("/hits/hits/0/_source")))
        .filteredOn(body -> body.contains("tag"))
        .hasSize(2)
        .allSatisfy(
            body ->
                assertThat(cluster.sendRequest("a", "POST /events/_search", body).listHitIds())
                    .contains(response.listHitIds().getFirst()));
  }

  @Test
  void settlingCopyAnswersOnlyIfNoOtherDoes() {
    Copy local = cluster.getCopy("a", 1);
    local.isSettling = true;
    local.stalenessNanos = Long.MAX_VALUE;
    Response response = cluster.sendRequest("a", "GET /events/_search", "");
    assertThat(response.body().at("/_freshness/staleness_ms").asLong()).isLessThan(3_600_000);
    assertThat(local.index.pollSearched()).isFalse();

    cluster.listCopies(1).forEach(copy -> copy.isSettling = true);
    assertThat(cluster.sendRequest("a", "GET /events/_search", "").listHitIds())
        .containsExactly("first");
  }

  @Test
  void coldNodeLeavesLargeShardToOtherCopyAndReplaysTheSearch() throws IOException {
    cluster.indexDocument(1, "second", 1, List.of("a"));
    ShardIndex index = cluster.getCopy("a", 1).index;
    cluster.getCopy("a", 1).initialEnd = SlowStart.MIN_OPERATION_COUNT;

    assertThat(cluster.sendRequest("a", "GET /events/_search", "").listHitIds())
        .containsExactly("first");
    Awaitility.await().atMost(Duration.ofMinutes(1)).until(index::pollSearched);

    List.of("b", "c").forEach(node -> cluster.getCopy(node, 1).state = State.RECOVERING);
    assertThat(cluster.sendRequest("a", "GET /events/_search", "").listHitIds())
        .containsExactly("first", "second");
  }

  @Test
  void coldNodeAnswersIfOneShardHasNoOtherCopy() throws IOException {
    cluster.indexDocument(1, "second", 1, List.of("a"));
    cluster.getCopy("a", 1).initialEnd = SlowStart.MIN_OPERATION_COUNT;
    cluster.rollOver(2);
    cluster.metadata.setPrimary(2, 1, "a");

    assertThat(cluster.sendRequest("a", "GET /events/_search", "").listHitIds()).hasSize(2);
    assertThat(List.of("b", "c")).allMatch(node -> cluster.getCopy(node, 1).accessCount.get() == 0);
  }

  @Test
  void slowStartEndsAfterEnoughSearchesOfSmallShards() {
    try (var slowStart = new SlowStart(TestRuntime.createExecutors())) {
      for (int count = 0; count < SlowStart.WARM_SEARCH_COUNT; count++) {
        assertThat(slowStart.tryDecline(1, () -> true)).isFalse();
      }
      assertThat(slowStart.tryDecline(SlowStart.MIN_OPERATION_COUNT, () -> true)).isFalse();
      assertThat(slowStart.isFinished()).isTrue();
    }
  }

  @Test
  void prunedShardCountsTowardFreshness() throws IOException {
    cluster.rollOver(2);
    cluster.indexDocument(2, "second", 1_000, DATA_NODES);
    cluster.listCopies(1).forEach(copy -> copy.stalenessNanos = HOUR_NANOS);
    String body = "{'query':{'range':{'@timestamp':{'gte':100}}}}";
    Response response = cluster.sendRequest("a", "POST /events/_search", body);
    assertThat(response.listHitIds()).containsExactly("second");
    assertThat(response.body().at("/_freshness/staleness_ms").asLong()).isEqualTo(3_600_000);
    String bounded = "POST /events/_search?max_staleness=1m";
    assertThat(cluster.sendRequest("a", bounded, body).formatError()).isEqualTo(STALE_ERROR);
    cluster.getCopy("c", 1).stalenessNanos = 0;
    assertThat(cluster.sendRequest("a", bounded, body).listHitIds()).containsExactly("second");
  }

  @Test
  void staleCatalogRefusesBoundedReadsEvenOfUnknownIndex() {
    cluster.metadata.setCatalogStalenessNanos(HOUR_NANOS);
    assertThat(searchStream("").body().at("/_freshness/staleness_ms").asLong())
        .isGreaterThanOrEqualTo(3_600_000);
    for (String path : List.of("/events/_count", "/absent/_search", "/index-1/_doc/first")) {
      assertThat(cluster.sendRequest("a", "GET " + path + "?max_staleness=1m", "").formatError())
          .isEqualTo(STALE_ERROR);
    }
  }

  @Test
  void staleAndIncompleteCopiesAnswerWithoutPromisingFreshness() {
    cluster.updateIndex(1, index -> index.setIncomplete(true));
    assertThat(searchStream("").body().at("/_freshness/incomplete").asBoolean()).isTrue();
    assertThat(searchStream("max_staleness=1m").formatError()).isEqualTo(STALE_ERROR);
    assertThat(searchStream("max_staleness=1m&allow_incomplete").listHitIds()).hasSize(1);
    cluster.listCopies(1).forEach(copy -> copy.state = State.STALE);
    assertThat(searchStream("").body().at("/_freshness/stale").asBoolean()).isTrue();
    assertThat(searchStream("max_staleness=1m&allow_incomplete").formatError())
        .isEqualTo(STALE_ERROR);
  }

  @Test
  void minCheckpointAndRealtimeGetSkipLaggingCopies() throws IOException {
    cluster.indexDocument(1, "second", 1, List.of("a"));
    var token = new CheckpointToken(1, Map.of(new ShardId(1, 0), 2L));
    assertThat(searchStream("preference=_only_nodes:b").listHitIds()).containsExactly("first");
    assertThat(searchStream("min_checkpoint=" + token).listHitIds())
        .containsExactly("first", "second");
    assertThat(cluster.sendRequest("b", "GET /index-1/_doc/second", "").status()).isEqualTo(200);
    assertThat(cluster.sendRequest("b", "GET /index-1/_doc/second?realtime=false", "").status())
        .isEqualTo(404);
  }

  @Test
  void minCheckpointWaitsForIndexThatCatalogLacks() throws IOException {
    cluster.metadata.setCatalogStalenessNanos(HOUR_NANOS);
    CompletableFuture<Response> response =
        startSearch("min_checkpoint=" + new CheckpointToken(1, Map.of(new ShardId(2, 0), 1L)));
    cluster.rollOver(2);
    cluster.indexDocument(2, "second", 1, DATA_NODES);
    assertThat(response.join().listHitIds()).containsExactly("first", "second");
  }

  @ParameterizedTest
  @CsvSource({"1, 503", "2, 200"})
  void minCheckpointIsRefusedUnderTheNameThatItsIndexHadBeforeAMerge(long writeEpoch, int status) {
    var branch = new Branch(writeEpoch, writeEpoch << 40);
    IndexOrigin origin = IndexOrigin.newBuilder().setEpoch(2).setIncarnation(2L << 40).build();
    cluster.metadata.addIndex(9, "events-recovered-0123456789abcdef-e1", "", "a");
    cluster.updateIndex(9, index -> index.setOrigin(origin));
    var token = new CheckpointToken.Builder(1);
    token.addShard(new ShardId(9, 0), branch, 1);
    token.addIndexOrigin(
        origin.toBuilder().setEpoch(branch.epoch()).setIncarnation(branch.incarnation()).build());

    assertThat(searchStream("min_checkpoint=" + token.build()).status()).isEqualTo(status);
  }

  @Test
  void minCheckpointReadThatAnAliasMayAffectNeedsACatalogFromAfterTheRequest() {
    cluster.metadata.addIndex(9, "orders", "", "a");
    Function<Long, String> formatToken =
        uuid ->
            "timeout=2s&min_checkpoint=" + new CheckpointToken(1, Map.of(new ShardId(uuid, 0), 1L));
    String aliasQuery = "&q=_index:current";
    assertThat(searchStream(formatToken.apply(9L)).status()).isEqualTo(200);
    assertThat(searchStream(formatToken.apply(1L) + aliasQuery).status()).isEqualTo(200);

    cluster.metadata.setCatalogStalenessNanos(HOUR_NANOS);

    assertThat(searchStream(formatToken.apply(9L)).formatError()).isEqualTo(STALE_ERROR);
    assertThat(searchStream(formatToken.apply(1L) + aliasQuery).formatError())
        .isEqualTo(STALE_ERROR);
    assertThat(searchStream(formatToken.apply(1L)).status()).isEqualTo(200);
  }

  @Test
  void minCheckpointIsRefusedThroughAnAliasThatHasTheFormerNameOfItsIndex() {
    cluster.metadata.addIndex(9, "orders-recovered-0123456789abcdef-e1", "", "a");
    cluster.updateIndex(
        9, index -> index.setOrigin(IndexOrigin.newBuilder().setEpoch(2).setIncarnation(2L << 40)));
    Resource.Builder alias =
        Resource.newBuilder()
            .setKind(Resource.Kind.ALIAS)
            .setName("orders")
            .setJson("[\"events\"]");
    cluster.metadata.applyDelta(MetadataDelta.newBuilder().addResources(alias));
    var token = new CheckpointToken.Builder(0);
    token.addShard(new ShardId(9, 0), new Branch(0, 1L << 40), 1);

    Response response =
        cluster.sendRequest("a", "GET /orders/_search?min_checkpoint=" + token.build(), "");

    assertThat(response.formatError()).isEqualTo(STALE_ERROR);
    assertThat(response.body().toString()).contains("orders-recovered");
  }

  /** The merge ends while the read waits for the token's shard, whose copy of the event is gone. */
  @Test
  void minCheckpointReadThatOverlapsAMergeWaitsForTheRemainingCopy() throws IOException {
    ClusterInfo.Builder promoted =
        ClusterInfo.newBuilder().setEpoch(2).setName("east").setLeader("east");
    cluster.metadata.applyDelta(MetadataDelta.newBuilder().setCluster(promoted));
    cluster.updateIndex(1, index -> index.setMayHaveDuplicates(true));
    cluster.rollOver(2);
    var token = new CheckpointToken.Builder(1);
    token.addShard(new ShardId(1, 0), new Branch(1, 0), 1);
    cluster.listCopies(1).forEach(copy -> copy.state = State.RECOVERING);
    CompletableFuture<Response> response =
        startSearch("timeout=5s&min_checkpoint=" + token.build());
    waitUntilEveryCopyWasAsked(1);

    // These copies are fresh as of the request, and lack the replay that follows it.
    long replayNanos = System.nanoTime();
    cluster.listCopies(2).forEach(copy -> copy.freshAtNanos = replayNanos);
    cluster.rollOver(3);
    cluster.updateIndex(1, IndexInfo.Builder::clearMayHaveDuplicates);
    cluster.listCopies(1).forEach(copy -> copy.state = State.STARTED);

    assertThat(response.join().formatError()).isEqualTo(STALE_ERROR);
    cluster.listCopies(2).forEach(copy -> copy.freshAtNanos = null);
    assertThat(searchStream("min_checkpoint=" + token.build()).status()).isEqualTo(200);
  }

  @Test
  void unconfirmedPrimaryRefusesRealtimeGet() {
    cluster.getCopy("a", 1).stalenessNanos = HOUR_NANOS;
    assertThat(cluster.sendRequest("a", "GET /index-1/_doc/first?timeout=2s", "").formatError())
        .isEqualTo("503 unavailable_shards_exception");
  }

  @Test
  void minCheckpointDoesNotTrustEndsOfForkedHistory() {
    Function<Integer, String> formatToken =
        epoch -> "min_checkpoint=" + new CheckpointToken(epoch, Map.of(new ShardId(1, 0), 1L));
    var promoted =
        dev.convoy.model.proto.ClusterInfo.newBuilder()
            .setEpoch(2)
            .setName("east")
            .setLeader("east");
    cluster.metadata.applyDelta(MetadataDelta.newBuilder().setCluster(promoted));
    cluster.updateIndex(1, index -> index.setIncomplete(true));
    assertThat(searchStream(formatToken.apply(1)).formatError()).isEqualTo(STALE_ERROR);
    assertThat(searchStream(formatToken.apply(1) + "&allow_incomplete").listHitIds()).hasSize(1);
    assertThat(searchStream(formatToken.apply(2)).listHitIds()).hasSize(1);
    assertThat(searchStream(formatToken.apply(3) + "&timeout=2s").formatError())
        .isEqualTo(STALE_ERROR);
    cluster.metadata.applyDelta(MetadataDelta.newBuilder().setCluster(promoted.setName("west")));
    assertThat(searchStream(formatToken.apply(2)).listHitIds()).hasSize(1);
    cluster.listCopies(1).forEach(copy -> copy.stalenessNanos = HOUR_NANOS);
    assertThat(searchStream(formatToken.apply(2) + "&timeout=2s").status()).isEqualTo(503);
  }

  @Test
  void expiredTimeoutFailsSearch() {
    assertThat(cluster.sendRequest("a", "GET /events/_search?timeout=1nanos", "").formatError())
        .isEqualTo("504 search_timeout_exception");
  }

  @Test
  void executorRefusesReadsBeyondItsLimit() {
    try (var executor =
        new ReadExecutor(TestRuntime.createBudgets(), TestRuntime.createExecutors(), () -> false)) {
      var pending = new CompletableFuture<String>();
      List<CompletableFuture<String>> admitted =
          Stream.generate(() -> executor.admit(() -> pending))
              .limit(ReadExecutor.MAX_ACTIVE_READS)
              .toList();
      assertThatThrownBy(() -> executor.admit(() -> pending).join())
          .hasMessageContaining("in progress");
      pending.complete("done");
      admitted.forEach(CompletableFuture::join);
      assertThat(executor.admit(() -> pending).join()).isEqualTo("done");
    }
  }

  private void waitUntilEveryCopyWasAsked(long uuid) {
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> cluster.listCopies(uuid).stream().allMatch(copy -> copy.accessCount.get() > 0));
  }
}
