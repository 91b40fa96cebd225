package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cli.client.RestClient;
import dev.convoy.storage.BirthMarker;
import dev.convoy.system.load.RecordedLoad.Activity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Fills small file systems. It mounts them, so run it as docs/testing.md describes. */
@EnabledIfSystemProperty(named = "mounts", matches = "true")
class FullFileSystemTest extends FaultScenario {
  private final List<Path> mountPoints = new ArrayList<>();

  FullFileSystemTest() {
    super(1, 3);
  }

  @BeforeEach
  void moveNodesToSmallFileSystems() throws Exception {
    control.kill("home");
    for (String node : cluster.listNodes("home")) {
      Path directory = cluster.getDataDirectory(node);
      Path original = Files.move(directory, directory.resolveSibling("original"));
      DiskFaults.runCommand(
          "mount",
          "-t",
          "tmpfs",
          "-o",
          "size=160m",
          "tmpfs",
          Files.createDirectory(directory).toString());
      mountPoints.add(directory);
      DiskFaults.runCommand("cp", "-a", original + "/.", directory.toString());
      // The copy is current, so it must not count as a restore.
      IOUtils.deleteFilesIfExist(
          directory.resolve(BirthMarker.FILE_NAME),
          directory.resolve("raft").resolve(BirthMarker.FILE_NAME));
    }
    control.start("home");
    cluster.waitUntilGreen("home");
  }

  @AfterEach
  void unmountFileSystems() throws Exception {
    for (Path mountPoint : mountPoints) {
      DiskFaults.runCommand("umount", "--lazy", mountPoint.toString());
    }
  }

  @Test
  void clusterThatRestartedOnFullDisksRecoversOnceSpaceIsFreed() throws Exception {
    load.start(Activity.ROLLOVERS, Activity.FLUSHES, Activity.CONDITIONAL_UPDATES);
    for (boolean restarts : List.of(false, true)) {
      List<Path> fillers = cluster.listNodes("home").stream().map(this::fillDisk).toList();
      Thread.sleep(FAULT_DURATION);
      CompletableFuture<?> restart = CompletableFuture.completedFuture(false);
      if (restarts) {
        control.kill("home");
        cluster.listNodes("home").forEach(this::fillDisk);
        // The call returns only once the nodes have a controller.
        restart = CompletableFuture.runAsync(() -> control.start("home"));
        Thread.sleep(FAULT_DURATION.multipliedBy(3));
      }
      IOUtils.deleteFilesIfExist(fillers);
      restart.join();
      waitForWritesAfter("freed every disk", "home");
      cluster.waitUntilGreen("home");
      assertThat(cluster.listRunningNodes()).hasSize(3);
    }
    load.stopAndCheckPromises("home");
  }

  @Test
  void nodeThatStartsOnAFullDiskLearnsOfADeletion() throws Exception {
    RestClient home = cluster.getClient("home-0");
    home.put("/large", Map.of("mappings", Map.of("dynamic", false)));
    var random = new Random(1);
    byte[] value = new byte[500_000];
    for (int count = 0; count < 70; count++) {
      random.nextBytes(value);
      home.post(
          "/large/_doc?refresh=true", Map.of("value", Base64.getEncoder().encodeToString(value)));
    }
    home.post("/large/_flush", null);
    load.start(Activity.CONDITIONAL_UPDATES);
    control.kill("home-2");
    fillDisk("home-2");
    control.start("home-2");
    waitUntilAsserted(
        () -> assertThat(home.get("/_cluster/health").toString()).contains("disk_full"));
    load.waitForWrites("home");

    home.delete("/large");

    cluster.waitUntilGreen("home-2");
    load.stopAndCheckPromises("home");
  }

  private Path fillDisk(String node) {
    Path filler = cluster.getDataDirectory(node).resolve("filler");
    assertThatThrownBy(
            () -> {
              for (int mebibyte = 0; mebibyte <= 160; mebibyte++) {
                Files.write(
                    filler,
                    new byte[1 << 20],
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
              }
            })
        .hasMessageContaining("No space left");
    return filler;
  }
}
