package dev.convoy.server.metadata;

import com.google.protobuf.Parser;
import dev.convoy.model.format.VersionRange;
import dev.convoy.model.proto.RaftMembersRecord;
import dev.convoy.model.proto.RaftStopRecord;
import dev.convoy.server.config.ConfigException;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.storage.DurableFiles;
import dev.convoy.storage.RecordFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A controller's Raft files, locked against a second process. */
final class RaftDirectory implements Closeable {
  private static final String QUARANTINE_PREFIX = "raft-corrupt-";
  private static final VersionRange MEMBERS_VERSIONS = new VersionRange("Raft member list", 1, 1);
  private static final VersionRange STOP_VERSIONS = new VersionRange("Raft stop record", 1, 1);

  /** More than Ratis writes at a start, which includes a preallocated log segment. */
  private static final int START_SPACE_BYTES = 5 << 20;

  private final String clusterName;
  private final Path dataDirectory;
  private final Path root;
  private final RaftGroupInfo configuredGroup;
  private final FileChannel lockFile;

  RaftDirectory(NodeConfig config, Set<String> configuredNames) throws IOException {
    clusterName = config.clusterName();
    dataDirectory = config.dataDir();
    root = dataDirectory.resolve("raft");
    configuredGroup =
        new RaftGroupInfo(
            UUID.nameUUIDFromBytes(
                (clusterName + new TreeSet<>(configuredNames)).getBytes(StandardCharsets.UTF_8)),
            configuredNames);
    DurableFiles.createDirectories(root);
    lockFile =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException(dataDirectory + " is in use by another process");
    }
  }

  Path getRoot() {
    return root;
  }

  /** Returns the group that the configured controllers found if none of them has one. */
  RaftGroupInfo getConfiguredGroup() {
    return configuredGroup;
  }

  /** Returns the group whose files the directory holds, or null if it holds none. */
  @Nullable RaftGroupInfo findGroup() throws IOException {
    RaftMembersRecord record = readRecord(getMembersFile(), RaftMembersRecord.parser());
    if (record != null && record.getClusterName().equals(clusterName)) {
      return new RaftGroupInfo(
          UUID.fromString(record.getGroupUuid()), Set.copyOf(record.getMembersList()));
    }
    // The first release stored no member list, and its group UUID fixes the members.
    Optional<Path> groupDirectory = findEntry(root, Files::isDirectory);
    if (groupDirectory.isPresent()
        && !groupDirectory.get().equals(getGroupDirectory(configuredGroup.uuid()))) {
      throw new ConfigException(
          root + " was created with another [cluster_name] or other [controllers]");
    }
    return groupDirectory.isPresent() ? configuredGroup : null;
  }

  /** Prepares the files of {@code group} for Ratis. */
  void prepareGroup(RaftGroupInfo group) throws IOException {
    Path current = getGroupDirectory(group.uuid()).resolve("current");
    RaftFileCheck.checkFiles(getGroupDirectory(group.uuid()));
    writeMembers(group.uuid(), group.members());
    // Ratis's own member lists have no checksum, and a full disk leaves the second one empty.
    Files.deleteIfExists(current.resolve("raft-meta.conf"));
    Files.deleteIfExists(current.resolve("raft-meta.bootstrap"));
  }

  /** Stores the members that apply once a snapshot has replaced the entries that name them. */
  void writeMembers(UUID groupUuid, Collection<String> members) throws IOException {
    getMembersFile()
        .write(
            RaftMembersRecord.newBuilder()
                .setClusterName(clusterName)
                .setGroupUuid(groupUuid.toString())
                .addAllMembers(new TreeSet<>(members))
                .build()
                .toByteArray());
  }

  void writeStopRecord(RaftStopRecord record) throws IOException {
    getStopFile().write(record.toByteArray());
  }

  /** Returns and deletes the record of a clean stop, or returns null if there is none. */
  @Nullable RaftStopRecord takeStopRecord() throws IOException {
    RaftStopRecord record = readRecord(getStopFile(), RaftStopRecord.parser());
    Files.deleteIfExists(getStopFile().path());
    return record;
  }

  /**
   * Throws if the disk is full or refuses writes. A failed start then says nothing of the files.
   */
  void checkWritable() throws IOException {
    Path probe = root.resolve("write-check");
    try {
      Files.write(probe, new byte[START_SPACE_BYTES]);
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  /** Moves unreadable files aside and returns their new location. */
  Path quarantineFiles() throws IOException {
    Path quarantine =
        Files.createDirectory(
            dataDirectory.resolve(QUARANTINE_PREFIX + System.currentTimeMillis()));
    try (Stream<Path> entries = Files.list(root)) {
      for (Path entry : entries.filter(entry -> !entry.endsWith("lock")).toList()) {
        Files.move(entry, quarantine.resolve(root.relativize(entry)));
      }
    }
    return quarantine;
  }

  boolean hasQuarantinedFiles() throws IOException {
    return findEntry(
            dataDirectory,
            entry -> String.valueOf(entry.getFileName()).startsWith(QUARANTINE_PREFIX))
        .isPresent();
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  private Path getGroupDirectory(UUID groupUuid) {
    return root.resolve(groupUuid.toString());
  }

  private RecordFile getMembersFile() {
    return new RecordFile(root.resolve("members"), MEMBERS_VERSIONS);
  }

  private RecordFile getStopFile() {
    return new RecordFile(root.resolve("clean-stop"), STOP_VERSIONS);
  }

  private static <T> @Nullable T readRecord(RecordFile file, Parser<T> parser) throws IOException {
    byte[] content = file.read();
    return content == null ? null : parser.parseFrom(content);
  }

  private static Optional<Path> findEntry(Path directory, Predicate<Path> filter)
      throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.filter(filter).findFirst();
    }
  }

  /** A Raft group. Its UUID never changes, and entries in its log override {@code members}. */
  record RaftGroupInfo(UUID uuid, Set<String> members) {}
}
