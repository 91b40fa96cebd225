package dev.convoy.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.convoy.model.proto.RaftMemberStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Controllers 1 and 2 lose their disks, and controller 0 survives. */
class EmptyMajorityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  @Test
  void survivorWithoutASnapshotWaitsForTheOperator() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      eraseMajority(cluster);
      cluster.stop(0);
      deleteSnapshots(cluster.getDataDirectory(0));

      cluster.startAll();

      waitUntilLeaderless(cluster, Duration.ofSeconds(8));
      assertTrustRecordsRevival(cluster);
    }
  }

  @Test
  void survivorThatKeptRunningRecordsARevival() throws Exception {
    try (var cluster = new InProcessCluster("home", directory, 3)) {
      eraseMajority(cluster);
      waitUntilLeaderless(cluster, Duration.ofSeconds(1));

      cluster.start(1);
      cluster.start(2);

      assertTrustRecordsRevival(cluster);
    }
  }

  private static void eraseMajority(InProcessCluster cluster) throws IOException {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(listMembers(cluster))
                    .noneMatch(member -> member.getIdentity().getClusterUuid().isEmpty()));
    for (int index = 1; index < 3; index++) {
      cluster.stop(index);
      IOUtils.rm(cluster.getDataDirectory(index));
    }
  }

  /** An in-process stop writes a snapshot, which a crash does not. */
  private static void deleteSnapshots(Path dataDirectory) throws IOException {
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      IOUtils.rm(
          files
              .filter(file -> String.valueOf(file.getFileName()).startsWith("snapshot."))
              .toArray(Path[]::new));
    }
  }

  private static void waitUntilLeaderless(InProcessCluster cluster, Duration minDuration) {
    await()
        .during(minDuration)
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(listMembers(cluster)).noneMatch(RaftMemberStatus::getIsLeader));
  }

  private static void assertTrustRecordsRevival(InProcessCluster cluster) {
    cluster.getNode(0).getControllerAdministration().trustLocalLog();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(listMembers(cluster))
                    .anyMatch(RaftMemberStatus::getIsLeader)
                    .allMatch(member -> member.getIdentity().hasRevival()));
  }

  private static List<RaftMemberStatus> listMembers(InProcessCluster cluster) {
    return cluster.getNode(0).getControllerAdministration().collectReports().join().stream()
        .map(report -> report.status().getMember())
        .toList();
  }
}
