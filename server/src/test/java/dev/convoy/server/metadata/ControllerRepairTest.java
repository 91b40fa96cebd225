package dev.convoy.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.model.format.VersionRange;
import dev.convoy.model.proto.ChangeControllers;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.storage.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControllerRepairTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  private int indexCount;

  @Test
  void controllerAtANewAddressVotesWithoutARestartOfTheOthers() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      cluster.stop(2);
      waitForLeaderProblem(cluster, "the controllers [home-2] do not replicate the metadata");
      Files.move(cluster.getDataDirectory(2), directory.resolve("discarded"));
      cluster.assignNewPort(2);
      InProcessCluster.register(cluster.start(2), 0);
      // A leader that was just elected reports no follower, even one whose poll is incomplete.
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.getNode(2).getControllerAdministration().findLocalProblem() == null);
      waitForLeaderProblem(cluster, null);
      cluster.stop(0);
      assertCommits(cluster, 2);
    }
  }

  @Test
  void controllersGrowFromOneToFiveAndReplaceDeadOnes() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 1)) {
      assertCommits(cluster, 0);
      for (int index = 1; index < 5; index++) {
        cluster.assignNewPort(index);
        InProcessCluster.register(cluster.start(index), 0);
        changeControllers(cluster, index, false);
      }
      waitForLeaderProblem(cluster, null);
      assertThatThrownBy(() -> changeControllers(cluster, 0, true))
          .hasMessageContaining("is running");
      cluster.stop(0);
      cluster.stop(1);
      assertCommits(cluster, 4);

      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  cluster.getNode(2).getState().nodes().values().stream()
                          .filter(node -> !node.getAlive())
                          .count()
                      == 2);
      changeControllers(cluster, 0, true);
      changeControllers(cluster, 1, true);
      waitForLeaderProblem(cluster, null);
      cluster.stopAll();
      for (int index = 2; index < 5; index++) {
        cluster.start(index);
      }
      InProcessCluster.register(cluster.getNode(2), 0);
      cluster.stop(4);
      assertCommits(cluster, 2);
    }
  }

  @Test
  void cleanRestartsWhileAnotherControllerIsDownNeedNoOperator() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      cluster.stop(2);
      assertCommits(cluster, 0);
      for (int index : List.of(0, 1, 1, 0)) {
        cluster.stopCleanly(index);
        InProcessCluster.register(cluster.start(index), 0);
        assertCommits(cluster, index);
      }
    }
  }

  @Test
  void unknownFormatVersionIsRefusedAndNothingIsMoved() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      cluster.stop(2);
      Path dataDirectory = cluster.getDataDirectory(2);
      new RecordFile(dataDirectory.resolve("raft/members"), new VersionRange("future", 9, 9))
          .write(new byte[1]);
      assertThatThrownBy(() -> cluster.start(2))
          .hasRootCauseInstanceOf(UnsupportedFormatException.class);
      assertThat(dataDirectory).isDirectoryNotContaining("glob:**/raft-corrupt-*");
    }
  }

  @Test
  void onlyControllerKeepsALogSegmentWithAZeroedHeader() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 1)) {
      assertCommits(cluster, 0);
      cluster.stop(0);
      Path segment = findFile(cluster.getDataDirectory(0), "log_inprogress_.*");
      Files.write(segment, new byte[16], StandardOpenOption.WRITE);
      byte[] content = Files.readAllBytes(segment);

      assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("has entries but no header");

      assertThat(segment).hasBinaryContent(content);
    }
  }

  @Test
  void nodeThatRanThroughARollbackGetsNoLeaseOrDelta() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 1)) {
      MetadataNode dataNode = cluster.startDataNode(1);
      InProcessCluster.register(dataNode, 0);
      var rollback = new CompletableFuture<ConvoyException>();
      dataNode.addRollbackListener(rollback::complete);
      cluster.stop(0);
      cluster.copyDisk(0, directory.resolve("backup"));
      InProcessCluster.register(cluster.start(0, 1), 0);
      dataNode.submit(createIndex("abandoned")).join();
      cluster.stop(0);
      cluster.replaceDisk(0, directory.resolve("backup"));
      long restoredAtNanos = System.nanoTime();
      InProcessCluster.register(cluster.start(0, 1), 0);
      for (int count = 0; count < 10; count++) {
        assertCommits(cluster, 0);
      }

      assertThat(rollback).succeedsWithin(TIMEOUT);
      assertThat(dataNode.getState().indicesByName()).containsOnlyKeys("abandoned");
      assertThat(dataNode.getCatalogFreshAtNanos()).isLessThan(restoredAtNanos);
      await().atMost(TIMEOUT).until(() -> !dataNode.hasCatalogLease());
    }
  }

  private static Path findFile(Path root, String namePattern) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files
          .filter(file -> file.getFileName().toString().matches(namePattern))
          .findFirst()
          .orElseThrow();
    }
  }

  private static Command createIndex(String name) {
    return Command.newBuilder().setCreateIndex(CreateIndex.newBuilder().setName(name)).build();
  }

  private void assertCommits(InProcessCluster cluster, int index) {
    MetadataNode node = cluster.getNode(index);
    node.submit(createIndex("index-" + indexCount++)).join();
    assertThat(node.getState().indices()).hasSize(indexCount);
  }

  private static void changeControllers(InProcessCluster cluster, int index, boolean remove) {
    cluster.execute(
        Command.newBuilder()
            .setChangeControllers(
                ChangeControllers.newBuilder()
                    .setNode("home-" + index)
                    .setRemove(remove)
                    .addRaftMembers("home-0")));
  }

  private static void waitForLeaderProblem(InProcessCluster cluster, String expected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              MetadataNode leader = cluster.getNode(cluster.findLeader());
              assertThat(leader).isNotNull();
              assertThat(leader.getControllerAdministration().findLocalProblem())
                  .isEqualTo(expected);
            });
  }
}
