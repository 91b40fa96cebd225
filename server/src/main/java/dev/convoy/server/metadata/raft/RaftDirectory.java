package dev.convoy.server.metadata.raft;

import com.google.protobuf.Parser;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.format.VersionRange;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.RaftDiskRecord;
import dev.convoy.model.proto.RaftIdentity;
import dev.convoy.model.proto.RaftMembersRecord;
import dev.convoy.model.proto.RaftRevival;
import dev.convoy.model.proto.RaftStopRecord;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.server.config.ConfigException;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.metadata.raft.RaftFileAccess.UnreadableFileException;
import dev.convoy.storage.BirthMarker;
import dev.convoy.storage.DurableFiles;
import dev.convoy.storage.RecordFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.jspecify.annotations.Nullable;

/** A controller's Raft files, locked against a second process. Thread-safe. */
final class RaftDirectory implements Closeable {
  private static final String QUARANTINE_PREFIX = "raft-corrupt-";
  private static final String ABANDONED_PREFIX = "raft-abandoned-";

  /** The first release refuses a {@code raft/} with this directory, before it changes anything. */
  private static final String UPGRADE_MARKER_NAME = "upgraded";

  /**
   * The {@link RaftSyncMarker} counts only beside this empty file. A release up to 0.4.0 does not
   * update the marker, but deletes this file before it starts Raft.
   */
  private static final String MARKER_GUARD_NAME = "write-check";

  /** Version 2 has the same content, and keeps a release of level 2 from starting Raft. */
  private static final VersionRange MEMBERS_VERSIONS = new VersionRange("Raft member list", 1, 2);

  private static final VersionRange STOP_VERSIONS = new VersionRange("Raft stop record", 1, 1);
  private static final VersionRange DISK_VERSIONS = new VersionRange("Raft disk record", 1, 1);
  private static final VersionRange PROPOSAL_VERSIONS = new VersionRange("proposed revival", 1, 1);

  /** More than Ratis writes at a start, which includes a preallocated log segment. */
  private static final int START_SPACE_BYTES = 5 << 20;

  private final String clusterName;
  private final String nodeName;
  private final Path dataDirectory;
  private final Path root;
  private final RaftGroupInfo configuredGroup;
  private final FileChannel lockFile;

  /** The content of the members file. Without one, only the cluster's name and UUID are set. */
  private volatile RaftMembersRecord record;

  private volatile long diskId;
  private volatile @Nullable LogEntryId lostEntry;
  private volatile List<Long> observedInitialDiskIds = List.of();

  /** {@code diskClusterUuid} applies while the Raft files name no cluster. It may be empty. */
  RaftDirectory(NodeConfig config, String diskClusterUuid, Set<String> configuredNames)
      throws IOException {
    record = createEmptyRecord(config.clusterName(), diskClusterUuid);
    clusterName = config.clusterName();
    nodeName = config.nodeName();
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
  synchronized @Nullable RaftGroupInfo findGroup() throws IOException {
    RaftMembersRecord stored =
        readRecord(getMembersFile(MEMBERS_VERSIONS), RaftMembersRecord.parser());
    if (stored != null && stored.getClusterName().equals(clusterName)) {
      record = record.toBuilder().clearMembers().mergeFrom(stored).build();
      return new RaftGroupInfo(
          UUID.fromString(record.getGroupUuid()), Set.copyOf(record.getMembersList()));
    }
    // The first release stored no member list, and its group UUID fixes the members.
    Optional<Path> groupDirectory =
        findEntry(root, entry -> Files.isDirectory(entry) && !entry.endsWith(UPGRADE_MARKER_NAME));
    if (groupDirectory.isPresent()
        && !groupDirectory.get().equals(getGroupDirectory(configuredGroup.uuid()))) {
      throw new ConfigException(
          root + " was created with another [cluster_name] or other [controllers]");
    }
    return groupDirectory.isPresent() ? configuredGroup : null;
  }

  /** Only reads. Throws a {@link CorruptDataException} if the group's files are damaged. */
  RaftRecovery checkFiles(UUID groupUuid) throws IOException {
    return new RaftRecovery(getGroupDirectory(groupUuid), readSyncedEntry());
  }

  /** Prepares the checked files of {@code group} for Ratis. The caller closes the result. */
  RaftFileSync prepareGroup(RaftGroupInfo group, RaftRecovery recovery) throws IOException {
    Path current = getGroupDirectory(group.uuid()).resolve("current");
    retainLostEntry(recovery);
    // Without the members file, a group's directory would pass for one of the first release.
    writeMembers(group.uuid(), group.members());
    recovery.repairFiles();
    // Ratis's own member lists have no checksum, and a full disk leaves the second one empty.
    Files.deleteIfExists(current.resolve("raft-meta.conf"));
    Files.deleteIfExists(current.resolve("raft-meta.bootstrap"));
    if (recovery.hasTermFile() && !group.members().contains(nodeName)) {
      // Ratis takes no group that lacks this server, and votes only for members that it knows.
      Files.write(current.resolve("raft-meta.bootstrap"), encodeMembers(group.members()));
    }
    var marker = new RaftSyncMarker(getMarkerFile());
    try {
      marker.writeEntry(recovery.getLastEntry());
      Files.write(root.resolve(MARKER_GUARD_NAME), new byte[0]);
      DurableFiles.syncDirectory(root);
    } catch (IOException failure) {
      IOUtils.closeWhileHandlingException(marker);
      throw failure;
    }
    return new RaftFileSync(getGroupDirectory(group.uuid()), marker);
  }

  RaftSnapshots getSnapshots(UUID groupUuid) {
    return new RaftSnapshots(getGroupDirectory(groupUuid));
  }

  /**
   * Returns the last entry that was synced before a start found the log damaged or cut short,
   * {@link LogEntryId#NONE} if it has abandoned the log, or null if it knows of neither.
   */
  @Nullable LogEntryId findLostEntry() {
    return lostEntry;
  }

  /** Forgets the {@link #findLostEntry lost entry} once the log has reached it. */
  void recordLastEntry(LogEntryId lastEntry) {
    LogEntryId lost = lostEntry;
    if (lost != null && lastEntry.index() >= 0 && lastEntry.compareTo(lost) >= 0) {
      lostEntry = null;
    }
  }

  /** Returns whether the last applied configuration lists this controller. */
  boolean isCommittedMember() {
    return record.getMembersList().contains(nodeName);
  }

  /** Stores the members that apply once a snapshot has replaced the entries that name them. */
  synchronized void writeMembers(UUID groupUuid, Collection<String> members) throws IOException {
    writeRecord(
        record.toBuilder()
            .setGroupUuid(groupUuid.toString())
            .clearMembers()
            .addAllMembers(new TreeSet<>(members)));
  }

  RaftIdentity getIdentity() {
    return record.getIdentity();
  }

  /** Reads or creates the id of a disk that names no cluster. Call it after {@link #findGroup}. */
  synchronized void loadDiskId() throws IOException {
    if (diskId != 0 || !getIdentity().getClusterUuid().isEmpty()) {
      return;
    }
    var file = new RecordFile(root.resolve("disk-id"), DISK_VERSIONS);
    RaftDiskRecord disk = readRecord(file, RaftDiskRecord.parser());
    if (disk == null) {
      disk =
          RaftDiskRecord.newBuilder()
              .setDiskId(new SecureRandom().nextLong(1, Long.MAX_VALUE))
              .build();
      file.write(disk.toByteArray());
    }
    diskId = disk.getDiskId();
  }

  /** Returns 0 once the disk names a cluster. */
  long getDiskId() {
    return getIdentity().getClusterUuid().isEmpty() ? diskId : 0;
  }

  List<Long> getInitialDiskIds() {
    return record.getInitialDiskIdsList();
  }

  /** Does not block. The next write of the members file stores {@code diskIds}, unless empty. */
  void recordInitialDiskIds(List<Long> diskIds) {
    if (!diskIds.isEmpty()) {
      observedInitialDiskIds = diskIds;
    }
  }

  /** Stores the UUID and the feature level of the committed {@code cluster}, if they are new. */
  synchronized void writeCluster(ClusterInfo cluster) throws IOException {
    RaftMembersRecord.Builder next =
        record.toBuilder()
            .setFeatureLevel(
                Math.max(
                    record.getFeatureLevel(),
                    Math.max(cluster.getFeatureLevel(), FeatureLevel.MIN_SUPPORTED.getNumber())));
    next.getIdentityBuilder().setClusterUuid(Boots.getOriginalUuid(cluster));
    if (!next.build().equals(record)) {
      writeRecord(next);
    }
  }

  synchronized void writeRevival(RaftRevival revival) throws IOException {
    RaftMembersRecord.Builder next = record.toBuilder();
    next.getIdentityBuilder().setRevival(revival);
    writeRecord(next);
  }

  @Nullable RaftRevival readProposedRevival() throws IOException {
    return readRecord(getProposalFile(), RaftRevival.parser());
  }

  void writeProposedRevival(RaftRevival revival) throws IOException {
    getProposalFile().write(revival.toByteArray());
  }

  void deleteProposedRevival() throws IOException {
    Files.deleteIfExists(getProposalFile().path());
    DurableFiles.syncDirectory(root);
  }

  void writeStopRecord(RaftStopRecord stop) throws IOException {
    getStopFile().write(stop.toByteArray());
  }

  /** Returns and deletes the record of a clean stop, or returns null if there is none. */
  @Nullable RaftStopRecord takeStopRecord() throws IOException {
    RaftStopRecord stop = readRecord(getStopFile(), RaftStopRecord.parser());
    Files.deleteIfExists(getStopFile().path());
    return stop;
  }

  /**
   * Throws if the disk is full or refuses writes. A failed start then says nothing of the files.
   */
  void checkWritable() throws IOException {
    Path probe = root.resolve("space-check");
    try {
      Files.write(probe, new byte[START_SPACE_BYTES]);
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  /** Moves unreadable files aside and returns their new location. */
  Path quarantineFiles() throws IOException {
    try {
      recordLostEntry(readSyncedEntry());
      recordLostEntry(RaftSyncMarker.readEntry(getLostEntryFile()));
    } catch (UnreadableFileException _) {
      // The end of the log stays unknown, as after the loss of the marker.
    }
    return moveFilesAside(QUARANTINE_PREFIX);
  }

  /** Moves the files of a history that the others have left aside, and returns their location. */
  Path abandonFiles() throws IOException {
    lostEntry = LogEntryId.NONE;
    return moveFilesAside(ABANDONED_PREFIX);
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

  /** The log goes first: without the members file it would pass for one of the first release. */
  private synchronized Path moveFilesAside(String prefix) throws IOException {
    Path target = Files.createDirectory(dataDirectory.resolve(prefix + System.currentTimeMillis()));
    try (Stream<Path> entries = Files.list(root)) {
      for (Path entry :
          entries
              .filter(entry -> !entry.endsWith("lock") && !entry.endsWith(BirthMarker.FILE_NAME))
              .sorted(Comparator.comparing(Files::isRegularFile))
              .toList()) {
        Files.move(entry, target.resolve(root.relativize(entry)));
      }
    }
    for (Path changed : List.of(target, dataDirectory, root)) {
      DurableFiles.syncDirectory(changed);
    }
    record = createEmptyRecord(clusterName, getIdentity().getClusterUuid());
    diskId = 0;
    return target;
  }

  private void writeRecord(RaftMembersRecord.Builder next) throws IOException {
    if (!observedInitialDiskIds.isEmpty()) {
      next.clearInitialDiskIds().addAllInitialDiskIds(observedInitialDiskIds);
    }
    DurableFiles.createDirectories(root.resolve(UPGRADE_MARKER_NAME));
    getMembersFile(MEMBERS_VERSIONS).write(next.build().toByteArray());
    record = next.build();
  }

  private static RaftMembersRecord createEmptyRecord(String clusterName, String clusterUuid) {
    return RaftMembersRecord.newBuilder()
        .setClusterName(clusterName)
        .setIdentity(RaftIdentity.newBuilder().setClusterUuid(clusterUuid))
        .build();
  }

  private @Nullable LogEntryId readSyncedEntry() throws IOException {
    return RaftFileAccess.readFileIfExists(root.resolve(MARKER_GUARD_NAME)) == null
        ? null
        : RaftSyncMarker.readEntry(getMarkerFile());
  }

  /**
   * Keeps the {@link #findLostEntry lost entry} in a file of its own until a start finds the log
   * beyond it. The start moves the marker back to the end of the log.
   */
  private void retainLostEntry(RaftRecovery recovery) throws IOException {
    Path file = getLostEntryFile();
    LogEntryId stored = RaftSyncMarker.readEntry(file);
    if (stored != null && stored.compareTo(recovery.getLastEntry()) > 0) {
      recordLostEntry(stored);
    } else {
      Files.deleteIfExists(file);
    }
    LogEntryId found = recovery.findLostEntry();
    if (found != null && (stored == null || found.compareTo(stored) > 0)) {
      recordLostEntry(found);
      try (var marker = new RaftSyncMarker(file)) {
        marker.writeEntry(found);
      }
      DurableFiles.syncDirectory(root);
    }
  }

  private Path getLostEntryFile() {
    return root.resolve("lost-entry");
  }

  private void recordLostEntry(@Nullable LogEntryId entry) {
    LogEntryId previous = lostEntry;
    if (entry != null && (previous == null || entry.compareTo(previous) > 0)) {
      lostEntry = entry;
    }
  }

  private static byte[] encodeMembers(Set<String> members) {
    return RaftConfigurationProto.newBuilder()
        .addAllPeers(
            members.stream()
                .map(name -> RaftPeer.newBuilder().setId(name).build().getRaftPeerProto())
                .toList())
        .build()
        .toByteArray();
  }

  Path getMarkerFile() {
    return root.resolve("synced");
  }

  private RecordFile getMembersFile(VersionRange versions) {
    return new RecordFile(root.resolve("members"), versions);
  }

  private RecordFile getProposalFile() {
    return new RecordFile(root.resolve("proposed-revival"), PROPOSAL_VERSIONS);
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
