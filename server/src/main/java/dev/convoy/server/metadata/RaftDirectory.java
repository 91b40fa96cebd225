package dev.convoy.server.metadata;

import dev.convoy.server.config.NodeConfig;
import dev.convoy.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A controller's Raft files, locked against a second process. */
final class RaftDirectory implements Closeable {
  /** An operator creates this file to let the next boot vote without polling the others. */
  private static final String TRUST_FILE_NAME = "trust-local-log";

  private static final String QUARANTINE_PREFIX = "raft-corrupt-";

  private final Path dataDirectory;
  private final Path root;
  private final UUID groupUuid;
  private final FileChannel lockFile;

  RaftDirectory(NodeConfig config, Set<String> controllerNames) throws IOException {
    dataDirectory = config.dataDir();
    root = dataDirectory.resolve("raft");
    groupUuid =
        UUID.nameUUIDFromBytes(
            (config.clusterName() + new TreeSet<>(controllerNames))
                .getBytes(StandardCharsets.UTF_8));
    DurableFiles.createDirectories(root);
    // Ratis would start a second, empty group beside the existing one.
    if (hasEntry(root, entry -> Files.isDirectory(entry) && !entry.equals(getGroupDirectory()))) {
      throw new IOException(
          root
              + " was created with another cluster_name or other controller names; neither can be changed");
    }
    lockFile =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException(dataDirectory + " is in use by another process");
    }
    // This copy of the member list has no checksum, and the group UUID already fixes the members.
    Files.deleteIfExists(getGroupDirectory().resolve("current").resolve("raft-meta.conf"));
  }

  Path getRoot() {
    return root;
  }

  UUID getGroupUuid() {
    return groupUuid;
  }

  /** Returns whether the operator vouched for the log. That holds for one boot. */
  boolean takeTrustFile() throws IOException {
    return Files.deleteIfExists(root.resolve(TRUST_FILE_NAME));
  }

  /** Moves unreadable files aside and returns their new location. */
  Path quarantineFiles() throws IOException {
    return Files.move(
        getGroupDirectory(), dataDirectory.resolve(QUARANTINE_PREFIX + System.currentTimeMillis()));
  }

  boolean hasQuarantinedFiles() throws IOException {
    return hasEntry(
        dataDirectory, entry -> String.valueOf(entry.getFileName()).startsWith(QUARANTINE_PREFIX));
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  private Path getGroupDirectory() {
    return root.resolve(groupUuid.toString());
  }

  private static boolean hasEntry(Path directory, Predicate<Path> filter) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.anyMatch(filter);
    }
  }
}
