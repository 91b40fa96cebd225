package dev.convoy.cli.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.convoy.cli.local.ClusterLayout.NodeSlot;
import dev.convoy.cli.local.ClusterManifest.Member;
import dev.convoy.model.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The files of a local cluster: {@code cluster.json} and one subdirectory per process. */
record ClusterDirectory(Path root) {
  private static final JsonMapper MAPPER =
      Json.MAPPER
          .rebuild()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  Path getFile(String memberName, String fileName) {
    return root.resolve(memberName).resolve(fileName);
  }

  /** Configuration and logs are outside this directory, so deleting it simulates a lost disk. */
  Path getDataDirectory(String memberName) {
    return getFile(memberName, "data");
  }

  Path getLogFile(String memberName) {
    return getFile(memberName, "output.log");
  }

  /** The cluster uses TLS and authentication if this directory exists. */
  Path getSecurityDirectory() {
    return root.resolve("security");
  }

  Optional<ClusterManifest> findManifest() {
    return Files.exists(getManifestFile())
        ? Optional.of(MAPPER.readValue(getManifestFile(), ClusterManifest.class))
        : Optional.empty();
  }

  ClusterManifest readManifest() {
    return findManifest()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    getManifestFile() + " does not exist; run `convoy local up` first"));
  }

  /** Edits the process ids by member name, excluding other threads and other processes. */
  void updatePids(ClusterLayout layout, Consumer<Map<String, Long>> update) {
    // A file lock does not exclude threads of the same JVM.
    synchronized (ClusterDirectory.class) {
      try (FileChannel lockFile = FileChannel.open(root.resolve("cluster.lock"), CREATE, WRITE);
          var _ = lockFile.lock()) {
        Map<String, Long> pids = new HashMap<>();
        for (Member member : findManifest().map(ClusterManifest::listMembers).orElse(List.of())) {
          if (member.pid() != null) {
            pids.put(member.name(), member.pid());
          }
        }
        update.accept(pids);
        Path temporaryFile = root.resolve("cluster.json.tmp");
        MAPPER.writeValue(temporaryFile, createManifest(layout, pids));
        Files.move(temporaryFile, getManifestFile(), ATOMIC_MOVE);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private Path getManifestFile() {
    return root.resolve("cluster.json");
  }

  private ClusterManifest createManifest(ClusterLayout layout, Map<String, Long> pids) {
    boolean isSecured = Files.exists(getSecurityDirectory());
    List<ClusterManifest.Region> regions = new ArrayList<>();
    for (String region : layout.listRegions()) {
      List<ClusterManifest.Node> nodes = new ArrayList<>();
      for (NodeSlot node : layout.listNodes(region)) {
        nodes.add(
            new ClusterManifest.Node(
                node.name(),
                node.zone(),
                (isSecured ? "https://" : "http://")
                    + LoopbackPorts.formatAddress(layout.getHttpPort(node)),
                pids.get(node.name()),
                getDataDirectory(node.name()).toString(),
                isSecured ? getSecurityDirectory().toString() : null));
      }
      String storeName = ClusterLayout.getStoreName(region);
      var store =
          new ClusterManifest.Store(
              storeName,
              LoopbackPorts.formatUrl(layout.getStorePort(region)),
              pids.get(storeName),
              getDataDirectory(storeName).toString());
      regions.add(new ClusterManifest.Region(region, store, nodes));
    }
    var emulator =
        new ClusterManifest.Emulator(
            ClusterLayout.EMULATOR_NAME,
            LoopbackPorts.formatUrl(layout.getControlPort()),
            pids.get(ClusterLayout.EMULATOR_NAME));
    return new ClusterManifest(regions, emulator, layout);
  }
}
