package dev.convoy.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.model.format.VersionRange;
import dev.convoy.model.proto.ChangeControllers;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.storage.RecordFile;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
      cluster.waitForControllers();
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
      cluster.waitForControllers();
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
  void cleanStopWaitsForItsOnlyWitness() throws Exception {
    try (var cluster =
        new InProcessCluster("home", directory, 3, ControllerRepairTest::delayStopResponses)) {
      cluster.stop(2);
      assertCommits(cluster, 0);

      cluster.stopCleanly(0);

      InProcessCluster.register(cluster.start(0), 0);
      assertCommits(cluster, 0);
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
  void onlyControllerRefusesALogThatHasLostItsEnd() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 1)) {
      assertCommits(cluster, 0);
      cluster.stop(0);
      Path group = findFile(cluster.getDataDirectory(0), "sm").getParent();
      IOUtils.rm(group.resolve("sm"));
      Files.delete(findFile(group, "log_inprogress_.*"));

      assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("are missing; restore them");
    }
  }

  @Test
  void failedStartWithoutEvidenceOfDamageMovesNothing() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      waitForEqualLogs(cluster, 0);
      cluster.stop(2);
      Path disk = cluster.getDataDirectory(2);
      Path obstacle = blockWritesOfTheVote(disk);

      cluster.start(2);

      waitForProblem(cluster, 2, "cannot use the Raft files");
      IOUtils.rm(obstacle);
      waitForEqualLogs(cluster, 0);
      assertThat(disk).isDirectoryNotContaining("glob:**/raft-corrupt-*");
    }
  }

  @Test
  void survivorsElectALeaderAfterTheyCouldNotStoreTheirVotes() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      waitForEqualLogs(cluster, 0);
      int leader = cluster.findLeader();
      int first = (leader + 1) % 3;
      int second = (leader + 2) % 3;
      Path firstObstacle = blockWritesOfTheVote(cluster.getDataDirectory(first));
      Path secondObstacle = blockWritesOfTheVote(cluster.getDataDirectory(second));

      cluster.stop(leader);

      // The survivor that starts the election fails first, and the other may never have to vote.
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(List.of(first, second))
                      .map(index -> cluster.getNode(index).getControllerAdministration())
                      .map(ControllerAdministration::findLocalProblem)
                      .allMatch(problem -> problem != null && problem.contains("Raft"))
                      .anyMatch(problem -> problem.contains("cannot use the Raft files")));
      IOUtils.rm(firstObstacle, secondObstacle);
      assertCommits(cluster, first);
    }
  }

  @Test
  void clusterRestartsWithOneCorruptControllerIfTheOthersHaveItsEntries() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      waitForEqualLogs(cluster, 0);
      cluster.stop(2);
      assertCommits(cluster, 0);
      cluster.stopAll();
      Path segment = findFile(cluster.getDataDirectory(2), "log_inprogress_.*");
      Files.write(segment, new byte[16], StandardOpenOption.WRITE);

      cluster.startAll();

      InProcessCluster.register(cluster.getNode(0), 0);
      assertCommits(cluster, 0);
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

  @Test
  void controllerOnAnotherClustersDiskReplacesNoLog() throws Exception {
    Path foreignDisk = directory.resolve("foreign-disk");
    try (var other = new InProcessCluster("home", directory.resolve("other"), 3)) {
      for (int count = 0; count < 4; count++) {
        other.stopAll();
        other.startAll();
        InProcessCluster.register(other.getNode(2), 0);
        waitForEqualLogs(other, 2);
      }
      other.stopAll();
      other.copyDisk(2, foreignDisk);
    }
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      assertCommits(cluster, 0);
      waitForEqualLogs(cluster, 0);
      cluster.stopAll();
      cluster.copyDisk(2, directory.resolve("own-disk"));
      cluster.replaceDisk(2, foreignDisk);
      cluster.startAll();
      var registration = cluster.getNode(0).register(RegisterNode.getDefaultInstance());

      assertThatThrownBy(() -> registration.get(4, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      waitForProblem(cluster, 0, "but that of [home-2] to");

      cluster.stop(2);
      cluster.replaceDisk(2, directory.resolve("own-disk"));
      cluster.start(2);
      assertThat(registration).succeedsWithin(TIMEOUT);
      assertCommits(cluster, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void controllerOnADiskFromBeforeTheGrowthCopiesTheMetadata(int configuredCount) throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 1)) {
      growAndRestoreFirstDisk(cluster);
      if (configuredCount == 1) {
        // Each start raises the term of a controller that elects itself.
        for (int count = 0; count < 3; count++) {
          InProcessCluster.register(cluster.start(0, 1), 0);
          cluster.stop(0);
        }
        cluster.start(0, 1);
      } else {
        cluster.start(0);
        waitForProblem(cluster, 0, "[home-1, home-2] have answered");
      }

      cluster.start(1);
      cluster.start(2);

      waitForEqualLogs(cluster, 1);
      assertThat(cluster.getDataDirectory(0)).isDirectoryContaining("glob:**/raft-abandoned-*");
      InProcessCluster.register(cluster.getNode(1), 0);
      assertCommits(cluster, 1);
    }
  }

  @Test
  void controllerThatListsOnlyItselfPollsAPeerThatStartsLate() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 1)) {
      growAndRestoreFirstDisk(cluster);
      cluster.start(0, 1);
      cluster.start(1);
      waitForProblem(cluster, 0, "1 of the controllers [home-2] have answered");
      // Without this peer, home-2 abstains, so no Raft message reveals its address.
      cluster.stop(1);

      cluster.start(2);

      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.getNode(0).getControllerAdministration().findLocalProblem() == null);
    }
  }

  @Test
  void controllerThatListsOnlyItselfRegistersWithTheLeaderThatItFollows() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 1)) {
      growToThreeControllers(cluster);
      cluster.stop(0);
      assertCommits(cluster, 1);

      MetadataNode restarted = cluster.start(0, 1);

      assertThat(restarted.register(RegisterNode.getDefaultInstance())).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void controllerThatReturnsAfterARevivalCopiesTheRevivedMetadata() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      waitForEqualLogs(cluster, 0);
      cluster.stop(0);
      for (int count = 0; count < 10; count++) {
        cluster.getNode(2).submit(createIndex("abandoned-" + count)).join();
      }
      cluster.stopAll();
      IOUtils.rm(cluster.getDataDirectory(1));
      cluster.start(0);
      cluster.start(1);
      waitForProblem(cluster, 1, "abstains");
      cluster.getNode(0).getControllerAdministration().trustLocalLog();
      cluster.getNode(1).getControllerAdministration().trustLocalLog();
      InProcessCluster.register(cluster.getNode(0), 0);
      assertCommits(cluster, 0);
      waitForEqualLogs(cluster, 0, 2);

      // The abandoned log is the longest, and every controller polls.
      cluster.stopAll();
      cluster.startAll();

      InProcessCluster.register(cluster.getNode(2), 0);
      assertThat(cluster.getNode(2).getState().indicesByName()).containsOnlyKeys("index-0");
      waitForEqualLogs(cluster, 0);
      assertThat(cluster.getDataDirectory(2)).isDirectoryContaining("glob:**/raft-abandoned-*");
      cluster.stop(0);
      assertCommits(cluster, 2);
    }
  }

  @Test
  void newControllerIgnoresTheAnswerOfADataNode() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 1)) {
      cluster.assignNewPort(1);
      cluster.assignNewPort(2);
      cluster.start(2, 1);
      cluster.stop(0);
      cluster.start(1);
      await()
          .during(Duration.ofSeconds(1))
          .atMost(TIMEOUT)
          .until(() -> Files.notExists(cluster.getDataDirectory(1).resolve("raft/members")));

      InProcessCluster.register(cluster.start(0, 1), 0);
      InProcessCluster.register(cluster.getNode(1), 0);
      changeControllers(cluster, 1, false);

      waitForLeaderProblem(cluster, "the controllers [home-0, home-1] are an even number; add one");
    }
  }

  @Test
  void earlierReleasesRefuseTheFilesBeforeTheyStartRaft() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 1)) {
      Path raft = cluster.getDataDirectory(0).resolve("raft");
      // The first release refuses a second directory, and the next one reads only version 1.
      assertThat(raft.resolve("upgraded")).isDirectory();
      assertThatThrownBy(
              new RecordFile(raft.resolve("members"), new VersionRange("old", 1, 1))::read)
          .isInstanceOf(UnsupportedFormatException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"digest", "version", "log"})
  void controllerWithADamagedSnapshotOrATruncatedLogCopiesTheMetadata(String damage)
      throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      for (int count = 0; count < 20; count++) {
        assertCommits(cluster, 0);
      }
      waitForEqualLogs(cluster, 0);
      cluster.stop(2);
      Path disk = cluster.getDataDirectory(2);
      switch (damage) {
        case "digest" ->
            Files.writeString(findFile(disk, "snapshot.*md5"), "z", StandardOpenOption.WRITE);
        case "version" ->
            Files.write(findFile(disk, "snapshot.[0-9_]*"), new byte[1], StandardOpenOption.WRITE);
        default -> {
          Path segment = findFile(disk, "log_inprogress_.*");
          byte[] content = Files.readAllBytes(segment);
          Files.write(segment, Arrays.copyOf(content, content.length / 2));
        }
      }

      cluster.start(2);

      assertThat(disk).isDirectoryContaining("glob:**/raft-corrupt-*");
      assertCommits(cluster, 0);
      waitForEqualLogs(cluster, 0);
    }
  }

  @Test
  void leaderReplacesADamagedSnapshotThatAnEmptyControllerNeeds() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      // Enough entries for the snapshots at shutdown to purge the log.
      for (int count = 0; count < 1_100; count++) {
        cluster.getNode(0).synchronizeState().join();
      }
      for (int round = 0; round < 2; round++) {
        cluster.stopAll();
        cluster.startAll();
        InProcessCluster.register(cluster.getNode(0), 0);
        waitForEqualLogs(cluster, 0);
      }
      cluster.stop(2);
      IOUtils.rm(cluster.getDataDirectory(2));
      for (int index = 0; index < 2; index++) {
        for (Path snapshot : listFiles(cluster.getDataDirectory(index), "snapshot.[0-9_]*")) {
          Files.write(snapshot, new byte[16], StandardOpenOption.WRITE);
        }
      }

      cluster.start(2);

      waitForEqualLogs(cluster, 0);
      assertThat(listFiles(cluster.getDataDirectory(2), ".*corrupt.*")).isEmpty();
    }
  }

  /** Returns a directory that keeps Ratis from writing {@code raft-meta}, and from starting. */
  private static Path blockWritesOfTheVote(Path disk) throws IOException {
    Path obstacle = findFile(disk, "raft-meta").resolveSibling("raft-meta.tmp");
    Files.createDirectories(obstacle.resolve("occupied"));
    return obstacle;
  }

  /** Delays the response to each probe that has a stop id by a second. */
  private static Transport delayStopResponses(Transport transport) {
    var delay = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);
    return (Transport)
        Proxy.newProxyInstance(
            Transport.class.getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, arguments) -> {
              Object result = method.invoke(transport, arguments);
              boolean hasStopId =
                  method.getName().equals("request")
                      && arguments[1] == Action.CONTROLLER_HEARTBEAT
                      && ControllerHeartbeat.parseFrom((byte[]) arguments[2]).getBoot().getStopId()
                          != 0;
              return hasStopId
                  ? ((CompletableFuture<?>) result).thenApplyAsync(bytes -> bytes, delay)
                  : result;
            });
  }

  /** Grows to three controllers, stops them, and gives the first its disk from before that. */
  private void growAndRestoreFirstDisk(InProcessCluster cluster) throws Exception {
    cluster.stop(0);
    cluster.copyDisk(0, directory.resolve("backup"));
    InProcessCluster.register(cluster.start(0), 0);
    growToThreeControllers(cluster);
    cluster.stopAll();
    cluster.replaceDisk(0, directory.resolve("backup"));
  }

  private void growToThreeControllers(InProcessCluster cluster) throws Exception {
    for (int index = 1; index < 3; index++) {
      cluster.assignNewPort(index);
      InProcessCluster.register(cluster.start(index), 0);
      changeControllers(cluster, index, false);
    }
    waitForLeaderProblem(cluster, null);
    assertCommits(cluster, 0);
    waitForEqualLogs(cluster, 1);
  }

  private static void waitForEqualLogs(InProcessCluster cluster, int index) {
    waitForEqualLogs(cluster, index, 3);
  }

  /** Waits until node {@code index} sees that many controllers in one state, with one leader. */
  private static void waitForEqualLogs(InProcessCluster cluster, int index, int controllerCount) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              List<ControllerStatus> statuses =
                  cluster
                      .getNode(index)
                      .getControllerAdministration()
                      .collectReports()
                      .join()
                      .stream()
                      .map(ControllerAdministration.ControllerReport::status)
                      .filter(status -> status.getMember().getProblem().isEmpty())
                      .toList();
              assertThat(statuses)
                  .hasSize(controllerCount)
                  .anyMatch(status -> status.getMember().getIsLeader());
              assertThat(statuses.stream().map(LogEntryId::fromStatus).distinct()).hasSize(1);
              assertThat(statuses)
                  .noneMatch(status -> status.getMember().getIdentity().getClusterUuid().isEmpty());
            });
  }

  private static void waitForProblem(InProcessCluster cluster, int index, String expected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.getNode(index).getControllerAdministration().findLocalProblem())
                    .contains(expected));
  }

  private static Path findFile(Path root, String namePattern) throws IOException {
    return listFiles(root, namePattern).getFirst();
  }

  private static List<Path> listFiles(Path root, String namePattern) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.filter(file -> file.getFileName().toString().matches(namePattern)).toList();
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
