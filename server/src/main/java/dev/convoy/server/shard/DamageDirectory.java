package dev.convoy.server.shard;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.log.LostLog;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.replication.log.SavedLog;
import dev.convoy.storage.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that failed their checks; docs/formats-node.md has the layout. A shard's subdirectory
 * is also the durable record that the node has lost a log of that shard. Every method blocks.
 */
final class DamageDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageDirectory.class);
  private static final String SAVED_LOG_NAME = "saved.log";
  private static final String UNKNOWN_LOSS_NAME = "unknown-loss";

  private final Path root;
  private final Path scratchDirectory;
  private final Path shardsDirectory;
  private final ObsoleteFiles obsoleteFiles;

  /**
   * A copy that was set aside.
   *
   * @param path the directory of its segment files
   * @param log null if it is missing or corrupt
   */
  record SetAsideCopy(Path path, @Nullable SavedLog log) {}

  DamageDirectory(
      Path root, Path scratchDirectory, Path shardsDirectory, ObsoleteFiles obsoleteFiles) {
    this.root = root;
    this.scratchDirectory = scratchDirectory;
    this.shardsDirectory = shardsDirectory;
    this.obsoleteFiles = obsoleteFiles;
  }

  /**
   * Moves {@code source} here together with {@code records}. If {@code source} cannot be written or
   * moved, it stays in place and only the records are saved here. Atomic, and idempotent.
   *
   * @param evictedRecords see {@link SavedLog#write}
   */
  void addCopy(Path source, RecoveredCopy records, SavedLog.Content evictedRecords)
      throws IOException {
    Path target = resolveShard(records.getShardId()).resolve(source.getFileName());
    if (Files.notExists(target)) {
      try {
        moveWithSavedLog(source, records, evictedRecords, target);
      } catch (IOException failure) {
        LOGGER.warn("the files of {} stay in place: {}", source, failure.toString());
        moveWithSavedLog(
            scratchDirectory.resolve(source.getFileName()), records, evictedRecords, target);
      }
    }
    DurableFiles.syncDirectory(resolveShard(records.getShardId()));
  }

  void recordUnknownLoss(List<ShardId> shardIds) throws IOException {
    for (ShardId shardId : shardIds) {
      DurableFiles.createDirectories(resolveShard(shardId).resolve(UNKNOWN_LOSS_NAME));
    }
  }

  /** Keeps a corrupt write-ahead log until no shard is damaged. */
  void addLog(Path logDirectory, long sessionId) throws IOException {
    DataDirectory.moveDurably(logDirectory, root.resolve(DataDirectory.LOG_NAME + "." + sessionId));
  }

  /**
   * Returns whether the first release moved a corrupt log here and stopped before it registered.
   */
  boolean hasUnprocessedLog() {
    return Files.exists(root.resolve(DataDirectory.LOG_NAME));
  }

  void markLogProcessed() throws IOException {
    if (hasUnprocessedLog()) {
      addLog(root.resolve(DataDirectory.LOG_NAME), 0);
    }
  }

  Map<ShardId, LostLog> readLostLogs() throws IOException {
    Map<ShardId, LostLog> lostLogs = new TreeMap<>();
    for (ShardId shardId : DataDirectory.listShards(root)) {
      lostLogs.put(shardId, readLostLog(shardId));
    }
    return lostLogs;
  }

  LostLog readLostLog(ShardId shardId) throws IOException {
    if (Files.exists(resolveShard(shardId).resolve(UNKNOWN_LOSS_NAME))) {
      return LostLog.UNKNOWN;
    }
    return listCopies(shardId).stream()
        .map(copy -> copy.log == null ? LostLog.UNKNOWN : copy.log.getBound())
        .reduce(LostLog::combineWith)
        .orElse(LostLog.UNKNOWN);
  }

  Set<Long> listCopyIds() throws IOException {
    Set<Long> copyIds = new HashSet<>();
    for (ShardId shardId : DataDirectory.listShards(root)) {
      DataDirectory.listCopies(resolveShard(shardId)).forEach(copy -> copyIds.add(copy.copyId()));
    }
    return copyIds;
  }

  /** Returns the copy with the most recent log, or null if the damage left no files. */
  @Nullable SetAsideCopy findNewestCopy(ShardId shardId) throws IOException {
    return listCopies(shardId).stream()
        .max(
            Comparator.comparing(
                SetAsideCopy::log,
                Comparator.nullsFirst(
                    Comparator.comparing(SavedLog::getBound, LostLog.BY_RECENCY))))
        .orElse(null);
  }

  /** Lists the directories with the segment files of the shard's copies that were set aside. */
  List<Path> listFileDirectories(ShardId shardId) throws IOException {
    List<Path> directories = new ArrayList<>();
    if (Files.exists(resolveShard(shardId))) {
      for (DataDirectory.CopyLocation location : DataDirectory.listCopies(resolveShard(shardId))) {
        directories.add(resolveFiles(location));
      }
    }
    return directories;
  }

  void deleteShard(ShardId shardId) throws IOException {
    for (DataDirectory.CopyLocation location : DataDirectory.listCopies(resolveShard(shardId))) {
      obsoleteFiles.deleteRecursively(resolveSource(location));
    }
    // A partly deleted directory would record an unknown loss.
    Path target = scratchDirectory.resolve("damaged-" + shardId + "-" + UUID.randomUUID());
    obsoleteFiles.deleteRecursively(
        Files.move(resolveShard(shardId), target, StandardCopyOption.ATOMIC_MOVE));
  }

  /** Makes the earlier calls of {@link #deleteShard} durable. */
  void syncDeletions() throws IOException {
    DurableFiles.syncDirectory(root);
  }

  /**
   * Returns whether a copy of the shard, or a corrupt log, is set aside or could not be deleted.
   */
  boolean mayHoldRecords(ShardId shardId) throws IOException {
    return Files.exists(resolveShard(shardId))
        || !listCorruptLogs().isEmpty()
        || obsoleteFiles.mayHoldRecords(shardId);
  }

  void deleteUnneededLogs() throws IOException {
    if (DataDirectory.listShards(root).isEmpty()) {
      listCorruptLogs().forEach(obsoleteFiles::deleteRecursively);
    }
  }

  private void moveWithSavedLog(
      Path source, RecoveredCopy records, SavedLog.Content evictedRecords, Path target)
      throws IOException {
    DurableFiles.createDirectories(source);
    Path savedLog = source.resolve(SAVED_LOG_NAME);
    try (var output = new BufferedOutputStream(Files.newOutputStream(savedLog))) {
      SavedLog.write(records, evictedRecords, output);
    }
    IOUtils.fsync(savedLog, false);
    DurableFiles.syncDirectory(source);
    DurableFiles.createDirectories(resolveShard(records.getShardId()));
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  private Path resolveSource(DataDirectory.CopyLocation location) {
    return shardsDirectory.resolve(location.path().getFileName());
  }

  private Path resolveFiles(DataDirectory.CopyLocation location) throws IOException {
    boolean isInPlace =
        Files.isDirectory(resolveSource(location))
            && FSDirectory.listAll(location.path()).length <= 1;
    return isInPlace ? resolveSource(location) : location.path();
  }

  private List<SetAsideCopy> listCopies(ShardId shardId) throws IOException {
    List<SetAsideCopy> copies = new ArrayList<>();
    for (DataDirectory.CopyLocation location : DataDirectory.listCopies(resolveShard(shardId))) {
      SavedLog log = null;
      try {
        Path file = location.path().resolve(SAVED_LOG_NAME);
        log =
            SavedLog.read(new SavedLog.Content(Files.size(file), () -> Files.newInputStream(file)));
      } catch (IOException | CorruptDataException failure) {
        LOGGER.warn("cannot read the saved log in {}: {}", location.path(), failure.toString());
      }
      copies.add(new SetAsideCopy(resolveFiles(location), log));
    }
    return copies;
  }

  private List<Path> listCorruptLogs() throws IOException {
    var paths = new ArrayList<Path>();
    try (var logs = Files.newDirectoryStream(root, DataDirectory.LOG_NAME + ".[0-9]*")) {
      logs.forEach(paths::add);
    }
    return paths;
  }

  private Path resolveShard(ShardId shardId) {
    return root.resolve(shardId.toString());
  }
}
