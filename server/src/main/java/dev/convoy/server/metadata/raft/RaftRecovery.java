package dev.convoy.server.metadata.raft;

import dev.convoy.model.CorruptDataException;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.server.metadata.raft.RaftSegment.Content;
import dev.convoy.server.metadata.raft.RaftSegment.Tail;
import dev.convoy.server.metadata.raft.RaftSnapshots.Snapshot;
import dev.convoy.storage.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the files of a Raft group before Ratis starts, and removes what a crash has left
 * unfinished. Only a {@link CorruptDataException} is evidence of damage.
 */
final class RaftRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftRecovery.class);

  private final Path logDirectory;
  private final RaftSnapshots snapshots;
  private final @Nullable LogEntryId syncedEntry;
  private final LogEntryId snapshotEntry;
  private final long term;

  /** The segments that Ratis will load. Each has an entry. */
  private final List<CheckedSegment> segments = new ArrayList<>();

  /** Segments without an entry, and those that a snapshot has replaced. */
  private final List<CheckedSegment> obsoleteSegments = new ArrayList<>();

  private record CheckedSegment(RaftSegment file, Content content) {
    long getNextIndex() {
      return content.lastEntry() == null ? file.firstIndex() : content.lastEntry().index() + 1;
    }
  }

  /**
   * Only reads the files.
   *
   * @param syncedEntry from the {@link RaftSyncMarker}
   * @throws CorruptDataException if they are damaged
   */
  RaftRecovery(Path groupDirectory, @Nullable LogEntryId syncedEntry) throws IOException {
    this.syncedEntry = syncedEntry;
    logDirectory = groupDirectory.resolve("current");
    snapshots = new RaftSnapshots(groupDirectory);
    Snapshot snapshot = snapshots.readLatest();
    snapshotEntry = snapshot == null ? LogEntryId.NONE : snapshot.lastEntry();
    List<RaftSegment> files = RaftSegment.listSegments(logDirectory);
    for (RaftSegment file : files) {
      addSegment(file, file.equals(files.getLast()));
    }
    checkLogEnd();
    term = readTerm(logDirectory.resolve("raft-meta"));
    if (!hasTermFile() && getLastEntry().index() >= 0) {
      throw new CorruptDataException(logDirectory + " has no file raft-meta");
    }
  }

  /** Returns the last entry of the log or the snapshot, as {@link #repairFiles} leaves them. */
  LogEntryId getLastEntry() {
    LogEntryId entry = segments.isEmpty() ? null : segments.getLast().content.lastEntry();
    return entry == null ? snapshotEntry : entry;
  }

  /** Returns the last synced entry if the files end before it, and otherwise null. */
  @Nullable LogEntryId findLostEntry() {
    return syncedEntry != null && syncedEntry.compareTo(getLastEntry()) > 0 ? syncedEntry : null;
  }

  /** Returns the members in the log's last configuration, or {@code fallback} if it has none. */
  Set<String> getMembers(Set<String> fallback) {
    for (CheckedSegment segment : segments.reversed()) {
      RaftConfigurationProto configuration = segment.content.configuration();
      if (configuration != null) {
        return listMembers(configuration);
      }
    }
    return fallback;
  }

  /** During a change, returns the old and the new members. */
  static Set<String> listMembers(RaftConfigurationProto configuration) {
    return Stream.concat(
            configuration.getPeersList().stream(), configuration.getOldPeersList().stream())
        .map(peer -> peer.getId().toStringUtf8())
        .collect(Collectors.toSet());
  }

  /** Returns whether Ratis has run on these files. Otherwise it needs an empty directory. */
  boolean hasTermFile() {
    return term >= 0;
  }

  /** Returns the stored term, or -1 if there is none. */
  long getTerm() {
    return term;
  }

  /** Cuts off an interrupted write, and makes everything that Ratis will load durable. */
  void repairFiles() throws IOException {
    DurableFiles.createDirectories(snapshots.groupDirectory());
    snapshots.recover();
    if (!hasTermFile()) {
      IOUtils.rm(logDirectory);
      return;
    }
    for (CheckedSegment segment : obsoleteSegments) {
      Files.delete(segment.file.path());
    }
    if (!segments.isEmpty()) {
      repairLastSegment(segments.getLast());
    }
    DurableFiles.syncDirectory(logDirectory);
  }

  private void addSegment(RaftSegment file, boolean isLast) throws IOException {
    var segment =
        new CheckedSegment(file, file.readContent(syncedEntry == null ? -1 : syncedEntry.index()));
    Tail tail = segment.content.tail();
    boolean isTorn =
        file.isOpen()
            && (syncedEntry == null
                ? tail == Tail.PREFIX
                : segment.getNextIndex() > syncedEntry.index());
    boolean isIncomplete = file.isOpen() || segment.getNextIndex() <= file.lastIndex();
    if ((tail != Tail.EMPTY && !isTorn) || (isIncomplete && !isLast)) {
      throw new CorruptDataException(
          "%s has no valid entry %d at offset %d"
              .formatted(file.path(), segment.getNextIndex(), segment.content.validBytes()));
    }
    if (segments.isEmpty() || segments.getLast().getNextIndex() != file.firstIndex()) {
      if (file.firstIndex() > snapshotEntry.index() + 1) {
        throw new CorruptDataException("no snapshot holds the entries before " + file.path());
      }
      if (!segments.isEmpty() && segments.getLast().getNextIndex() > file.firstIndex()) {
        throw new CorruptDataException(file.path() + " overlaps the previous segment");
      }
      discardSegments();
    }
    (segment.content.lastEntry() == null ? obsoleteSegments : segments).add(segment);
  }

  /** Ratis would keep a log that ends before the snapshot, and refuse every entry after the gap. */
  private void checkLogEnd() {
    long lastIndex = getLastEntry().index();
    if (lastIndex < snapshotEntry.index()) {
      // If no synced entry is missing, a crash has followed the installation of the snapshot.
      if (syncedEntry == null || syncedEntry.index() > lastIndex) {
        throw new CorruptDataException(
            "the Raft log ends at index %d, before its snapshot at %d"
                .formatted(lastIndex, snapshotEntry.index()));
      }
      discardSegments();
    }
  }

  private void discardSegments() {
    obsoleteSegments.addAll(segments);
    segments.clear();
  }

  private static void repairLastSegment(CheckedSegment segment) throws IOException {
    Path path = segment.file.path();
    Content content = segment.content;
    if (content.tail() != Tail.EMPTY) {
      LOGGER.warn(
          "discarding the interrupted write of entry {} in {}", segment.getNextIndex(), path);
    }
    byte[] bytes = RaftFileAccess.readFile(path);
    int offset = content.syncedBytes();
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.truncate(content.validBytes());
      // After a failed fsync, Linux can keep pages as clean that the disk lacks.
      DurableFiles.writeAndSync(
          channel, ByteBuffer.wrap(bytes, offset, content.validBytes() - offset), offset);
    }
    // Ratis truncates a segment before it renames it.
    if (!segment.file.isOpen() && segment.getNextIndex() <= segment.file.lastIndex()) {
      Files.move(
          path,
          segment.file.getClosedPath(segment.getNextIndex() - 1),
          StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private static long readTerm(Path file) throws IOException {
    byte[] content = RaftFileAccess.readFileIfExists(file);
    if (content == null) {
      return -1;
    }
    var properties = new Properties();
    try {
      properties.load(new ByteArrayInputStream(content));
    } catch (IllegalArgumentException _) {
      properties.clear();
    }
    if (!properties.getProperty("term", "").matches("\\d{1,18}")
        || !properties.containsKey("votedFor")) {
      throw new CorruptDataException(file + " lacks a valid [term] or [votedFor]");
    }
    return Long.parseLong(properties.getProperty("term"));
  }
}
