package dev.convoy.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.Completeness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataNodeTest {
  @TempDir Path directory;

  @Test
  void batchesConcurrentCommandsAndRunsEachOnceAcrossALeaderFailure() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      int leader = cluster.findLeader();
      MetadataNode survivor = cluster.getNode((leader + 1) % 3);
      long versionBefore = survivor.getState().version();
      List<CompletableFuture<CommandResult>> results =
          IntStream.range(0, 1_000)
              .mapToObj(i -> survivor.submit(createIndex("index-" + i).build()))
              .toList();
      results.getFirst().join();
      cluster.stop(leader);

      // A command that ran twice would fail with resource_already_exists_exception.
      results.forEach(CompletableFuture::join);
      assertThat(survivor.getState().indices()).hasSize(1_000);
      assertThat(survivor.getState().version() - versionBefore).isLessThan(1_000);
      waitUntilAsserted(
          () ->
              assertThat(survivor.getState().shards().values())
                  .noneMatch(shard -> shard.getPrimary().equals("home-" + leader)));
    }
  }

  @Test
  void restoresTheStateAndRecognizesAnOldDiskAfterARestart() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 1)) {
      cluster.execute(createIndex("orders"));
      ClusterState before = cluster.getNode(0).getState();
      long firstSession = before.cluster().getLastSessionId();

      cluster.stop(0);
      assertThat(InProcessCluster.register(cluster.start(0), firstSession).diskIsCurrent())
          .isTrue();
      cluster.stop(0);
      assertThat(InProcessCluster.register(cluster.start(0), firstSession).diskIsCurrent())
          .isFalse();

      ClusterState after = cluster.getNode(0).getState();
      assertThat(after.indices()).isEqualTo(before.indices());
      assertThat(after.shards().values()).extracting(ShardPlacement::getTerm).containsExactly(3L);
    }
  }

  @Test
  void controllerWithAnEmptyDiskCatchesUpFromASnapshotAndVotesAgain() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      // Enough entries for the snapshots at shutdown to purge the log.
      for (int i = 0; i < 1_100; i++) {
        cluster.execute(createIndex("index-" + i));
      }
      for (int round = 0; round < 2; round++) {
        cluster.stopAll();
        cluster.startAll();
        for (int index = 0; index < 3; index++) {
          InProcessCluster.register(cluster.getNode(index), 0);
        }
      }
      int leader = cluster.findLeader();
      int wiped = (leader + 1) % 3;
      cluster.stop(wiped);
      Files.move(cluster.getDataDirectory(wiped), directory.resolve("discarded"));
      InProcessCluster.register(cluster.start(wiped), 0);
      // The walk fails if Ratis renames a temporary file meanwhile.
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreException(UncheckedIOException.class)
          .untilAsserted(
              () ->
                  assertThat(cluster.getDataDirectory(wiped))
                      .isDirectoryRecursivelyContaining("glob:**/snapshot.*"));

      cluster.stop((leader + 2) % 3);
      cluster.execute(createIndex("committed-with-the-wiped-controller"));

      assertThat(cluster.getNode(Math.min(leader, wiped)).getState().indices()).hasSize(1_101);
    }
  }

  @Test
  void majorityWithCorruptLogsWaitsForTheOperator() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      cluster.execute(createIndex("orders"));
      // A commit needs only the two logs that are about to be corrupted.
      waitUntilAsserted(
          () ->
              assertThat(
                      cluster
                          .getNode(0)
                          .getControllerAdministration()
                          .collectReports()
                          .join()
                          .stream()
                          .map(report -> report.status().getLastLogIndex())
                          .distinct())
                  .hasSize(1));
      cluster.stopAll();
      corruptFiles(cluster.getDataDirectory(0));
      corruptFiles(cluster.getDataDirectory(1));
      cluster.startAll();
      var registration = cluster.getNode(0).register(RegisterNode.getDefaultInstance());
      assertThatThrownBy(() -> registration.get(4, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);

      cluster.getNode(2).getControllerAdministration().trustLocalLog();

      InProcessCluster.register(cluster.getNode(0), 0);
      assertThat(cluster.getNode(0).getState().indicesByName()).containsOnlyKeys("orders");
    }
  }

  @Test
  void controllerWithAnOldDiskDoesNotElectALaggingOne() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      Path oldDisk = directory.resolve("old-disk");
      cluster.stop(2);
      cluster.execute(createIndex("first"));
      waitUntilAsserted(
          () ->
              assertThat(cluster.getNode(0).getState().nodes().get("home-2").getAlive()).isFalse());
      cluster.copyDisk(1, oldDisk);
      cluster.execute(createIndex("second"));
      cluster.stop(0);
      cluster.stop(1);
      Files.move(cluster.getDataDirectory(1), directory.resolve("discarded"));
      Files.move(oldDisk, cluster.getDataDirectory(1));

      cluster.start(2);
      var registration = cluster.start(1).register(RegisterNode.getDefaultInstance());
      assertThatThrownBy(() -> registration.get(4, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);

      cluster.start(0);
      registration.get(1, TimeUnit.MINUTES);
      assertThat(cluster.getNode(1).getState().indicesByName()).containsOnlyKeys("first", "second");
    }
  }

  @Test
  void operatorCanRestartAMajorityWithoutTheThirdController() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      cluster.execute(createIndex("orders"));
      cluster.stopAll();
      for (int index = 0; index < 2; index++) {
        cluster.start(index).getControllerAdministration().trustLocalLog();
      }

      InProcessCluster.register(cluster.getNode(0), 0);
      assertThat(cluster.getNode(0).getState().indicesByName()).containsOnlyKeys("orders");
    }
  }

  @Test
  void followerMirrorsTheCatalogAndVouchesOnlyWhileTheLeaderHasAMajority() throws Exception {
    try (var home = new InProcessCluster("home", directory, 3);
        var east = new InProcessCluster("east", directory, 1)) {
      home.execute(createIndex("existing"));
      east.follow(home);
      MetadataNode follower = east.getNode(0);
      waitUntilFresh(follower);
      assertThat(follower.getState().indicesByName()).containsOnlyKeys("existing");
      assertThatThrownBy(() -> east.execute(createIndex("other")))
          .hasMessageContaining("leader cluster [home]");

      // The stopped node is the follower's only seed.
      int seed = home.findLeader();
      home.stop(seed);
      home.execute(createIndex("later"));
      waitUntilFresh(follower);
      assertThat(follower.getState().indicesByName()).containsOnlyKeys("existing", "later");

      home.stop(3 - seed - home.findLeader());
      long majorityLostNanos = System.nanoTime();
      await()
          .during(Duration.ofSeconds(1))
          .atMost(Duration.ofMinutes(1))
          .until(() -> follower.getCatalogFreshAtNanos() < majorityLostNanos);

      follower.promote(false).join();
      assertThat(follower.getState().indices().values())
          .allMatch(index -> !index.hasFollow() && index.getIncomplete());
      assertThat(follower.getWriteLeaseRemainingNanos()).isPositive();
    }
  }

  @Test
  void restartedLeaderWithoutAGroupIsIncompleteUntilItsFollowerAnswers() throws Exception {
    try (var home = new InProcessCluster("home", directory, 1);
        var east = new InProcessCluster("east", directory, 1)) {
      home.addRemote(east);
      east.follow(home);
      waitUntilFresh(east.getNode(0));
      home.stop(0);
      east.getNode(0).promote(false).join();
      east.stop(0);
      MetadataNode formerLeader = home.start(0);
      InProcessCluster.register(formerLeader, 0);
      await()
          .during(Duration.ofSeconds(1))
          .until(() -> Completeness.mayLackWrites(formerLeader.getState().cluster()));

      InProcessCluster.register(east.start(0), 0);
      waitUntilAsserted(
          () -> assertThat(formerLeader.getState().cluster().getLeader()).isEqualTo("east"));
    }
  }

  private static void corruptFiles(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length > 0) {
          bytes[Math.min(20, bytes.length - 1)] ^= 1;
          Files.write(file, bytes);
        }
      }
    }
  }

  private static void waitUntilFresh(MetadataNode node) {
    long nowNanos = System.nanoTime();
    waitUntilAsserted(() -> assertThat(node.getCatalogFreshAtNanos()).isGreaterThan(nowNanos));
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(Duration.ofMinutes(1)).untilAsserted(assertion);
  }

  private static Command.Builder createIndex(String name) {
    return Command.newBuilder().setCreateIndex(CreateIndex.newBuilder().setName(name));
  }
}
