package dev.convoy.server.read.local;

import static dev.convoy.server.api.read.ReadCluster.COORDINATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.directory.CopyCoverage;
import dev.convoy.index.directory.TermDirectory;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.server.api.read.ReadCluster;
import dev.convoy.server.api.read.ReadCluster.Response;
import dev.convoy.server.copy.ShardService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Searches idle copies on node b through another node. Generation {@code n} has one document, with
 * the timestamp {@code 10000 * n}.
 */
class ShardSetTest {
  private static final int GENERATION_COUNT = 12;
  private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final String STALE_ERROR = "503 stale_follower_exception";
  private static final String ONLY_B = "preference=_only_nodes:b&";
  private static final String RANGE_SEARCH =
      "{'sort':'value','query':{'range':{'@timestamp':{'gte':50000,'lte':60000}}}}";

  private final Map<Long, CopyCoverage.Copy> coverage = new HashMap<>();
  @AutoClose private ReadCluster cluster;
  @AutoClose private TermDirectory directory;

  @BeforeEach
  void createGenerations(@TempDir Path root) throws IOException {
    cluster = new ReadCluster(root);
    cluster.setFeatureLevel(FeatureLevel.LATEST);
    directory =
        new TermDirectory(
            root.resolve("terms"),
            1 << 20,
            shardId -> cluster.metadata.getState().indices().get(shardId.indexUuid()));
    cluster.termDirectories.put("b", directory);
    LongSupplier freshGroup = System::nanoTime;
    for (long uuid = 1; uuid <= GENERATION_COUNT; uuid++) {
      cluster.rollOver(uuid);
      cluster.indexDocument(uuid, "d" + uuid, 20_000 * uuid, ReadCluster.DATA_NODES);
      ReadCluster.Copy copy = cluster.getCopy("b", uuid);
      copy.index.flush();
      copy.setIdleGroup(freshGroup);
      coverage.put(uuid, directory.getCoverage().createCopy(new ShardId(uuid, 0), 1, copy.index));
      coverage.get(uuid).register();
    }
    directory.runMaintenance(0);
    directory.runMaintenance(HOUR_NANOS);
    assertThat(searchRange(ONLY_B).listHitIds()).containsExactly("d5", "d6");
  }

  @Test
  void excludedCopiesAreNotVisited() {
    cluster.metadata.addIndex(100, "other-1", "other", "a");
    AtomicInteger accessCount = cluster.getCopy("b", 2).accessCount;
    accessCount.set(0);
    Response response = searchRange(ONLY_B + "max_staleness=10m");
    assertThat(response.body().at("/_shards/successful").asInt()).isEqualTo(GENERATION_COUNT);
    assertThat(search("ev*", ONLY_B, "{'query':{'ids':{'values':['d3']}}}").listHitIds())
        .containsExactly("d3");
    assertThat(
            search(
                    "events",
                    ONLY_B,
                    "{'size':2,'sort':{'@timestamp':'desc'},'track_total_hits':false}")
                .listHitIds())
        .containsExactly("d12", "d11");
    assertThat(searchRange(ONLY_B + formatCheckpoint(GENERATION_COUNT, 1)).listHitIds()).hasSize(2);
    assertThat(accessCount).hasValue(0);
  }

  @Test
  void excludedCopyCountsTowardTheStaleness() {
    ReadCluster.Copy copy = cluster.getCopy("b", 2);
    copy.stalenessNanos = HOUR_NANOS;
    long freshAtNanos = System.nanoTime() - HOUR_NANOS;
    copy.setIdleGroup(() -> freshAtNanos);
    assertThat(searchRange(ONLY_B).body().at("/_freshness/staleness_ms").asLong())
        .isGreaterThanOrEqualTo(3_600_000);
    Response refusal = searchRange(ONLY_B + "max_staleness=10m");
    assertThat(refusal.formatError()).isEqualTo(STALE_ERROR);
    assertThat(refusal.body().toString()).contains("[index-2]");
    assertThat(searchRange("max_staleness=10m").listHitIds()).containsExactly("d5", "d6");
  }

  @Test
  void excludedCopyThatCannotAnswerIsAFailure() {
    cluster.getCopy("b", 2).state = ShardService.State.RECOVERING;
    cluster.getCopy("b", 2).setIdleGroup(null);
    Response response = searchRange(ONLY_B + "allow_partial_search_results");
    assertThat(response.listHitIds()).containsExactly("d5", "d6");
    assertThat(response.body().at("/_shards/failures").findValuesAsString("index"))
        .containsExactly("index-2");
    assertThat(search("events", "", "{}").body().at("/hits/total/value").asInt())
        .isEqualTo(GENERATION_COUNT);
  }

  @Test
  void checkpointOfAnExcludedGenerationIsRequired() throws IOException {
    cluster.indexDocument(2, "late", 110_000, List.of("a"));
    assertThat(searchRange(formatCheckpoint(2, 2)).listHitIds())
        .containsExactly("d5", "late", "d6");
  }

  @Test
  void lateWriteAndRolloverAreSeenAtOnce() throws IOException {
    cluster.getCopy("b", 2).setIdleGroup(null);
    coverage.get(2L).announceEnd(2);
    cluster.indexDocument(2, "late", 110_000, ReadCluster.DATA_NODES);
    assertThat(searchRange(ONLY_B).listHitIds()).containsExactly("d5", "late", "d6");
    cluster.rollOver(GENERATION_COUNT + 1);
    cluster.indexDocument(GENERATION_COUNT + 1, "new", 115_000, ReadCluster.DATA_NODES);
    assertThat(searchRange(ONLY_B).listHitIds()).containsExactly("d5", "late", "new", "d6");
  }

  @Test
  void movedCopyIsReadFromItsNewNode() throws IOException {
    cluster.indexDocument(2, "late", 110_000, List.of("a"));
    placeOnlyOnNodeA(2);
    assertThat(searchRange("").listHitIds()).containsExactly("d5", "late", "d6");
    assertThat(searchRange(ONLY_B).status()).isEqualTo(503);
  }

  @Test
  void nodeThatOpensNoShardValidatesTheRequest() {
    placeOnlyOnNodeA(GENERATION_COUNT);
    cluster.updateIndex(2, index -> index.putSettings("index.max_result_window", "5"));
    String body = "{'query':{'term':{'tag':'absent'}}}";
    assertThat(search("events", "size=5", body).listHitIds()).isEmpty();
    assertThat(search("events", "size=6", body).status()).isEqualTo(400);
  }

  @Test
  void targetMayNameOrExcludeBackingIndices() {
    assertThat(search("events,-index-5", "expand_wildcards=all", RANGE_SEARCH).listHitIds())
        .containsExactly("d6");
    assertThat(search("*,events", "", RANGE_SEARCH).listHitIds()).containsExactly("d5", "d6");
    cluster.permittedNames = _ -> false;
    assertThat(search("*", "", RANGE_SEARCH).listHitIds()).isEmpty();
    assertThat(searchRange("").status()).isEqualTo(403);
  }

  @Test
  void streamIsUnchangedOnlyInStatesThatTheListenerHasSeen() {
    var changes = new StreamChanges();
    ClusterState before = cluster.metadata.getState();
    changes.onStateChanged(before, before.toSnapshot());
    MetadataDelta delta =
        MetadataDelta.newBuilder()
            .setVersion(before.version() + 1)
            .addIndices(before.indices().get(2L).toBuilder().setIncomplete(true))
            .build();
    ClusterState after = before.apply(delta);
    assertThat(changes.isUnchanged("events", before.version(), after)).isFalse();
    changes.onStateChanged(after, delta);
    assertThat(changes.isUnchanged("events", before.version(), after)).isFalse();
    assertThat(changes.isUnchanged("events", after.version(), before)).isFalse();
    assertThat(changes.isUnchanged("other", before.version(), after)).isTrue();
  }

  private void placeOnlyOnNodeA(long uuid) {
    cluster.metadata.setPrimary(uuid, 1, "a");
  }

  private static String formatCheckpoint(long uuid, long end) {
    return "min_checkpoint=" + new CheckpointToken(1, Map.of(new ShardId(uuid, 0), end));
  }

  private Response searchRange(String parameters) {
    return search("events", parameters, RANGE_SEARCH);
  }

  private Response search(String target, String parameters, String body) {
    return cluster.sendRequest(
        COORDINATOR, "POST /%s/_search?%s".formatted(target, parameters), body);
  }
}
