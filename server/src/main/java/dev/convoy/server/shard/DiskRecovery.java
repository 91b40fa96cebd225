package dev.convoy.server.shard;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.engine.segment.OtherShardException;
import dev.convoy.model.ClusterState;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.CopyFailurePolicy;
import dev.convoy.protocol.replication.LogReplay;
import dev.convoy.protocol.replication.boot.BootRecord;
import dev.convoy.protocol.replication.boot.BootValidator;
import dev.convoy.protocol.replication.boot.DiskContents;
import dev.convoy.protocol.replication.log.LostLog;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.storage.wal.FileWriteAheadLog;
import dev.convoy.storage.wal.WriteAheadLog;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The I/O of a boot, whose decisions {@link BootValidator} takes. The constructor only reads, so
 * data of an unknown version is refused intact. The steps run one after another, on different
 * threads.
 */
final class DiskRecovery implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskRecovery.class);

  private final ShardContext context;
  private final DataDirectory directory;
  private final DamageDirectory damage;
  private final Map<Long, ShardIndex> indicesByCopyId = new HashMap<>();
  private final List<RecoveredCopy> flushedCopies = new ArrayList<>();
  private final Map<Long, String> unreadableCopies = new HashMap<>();
  private final Set<Long> excludedCopyIds;
  private final DiskIdentity identity;
  private final BootRecord bootRecord;
  private final boolean isFileCopy;

  /** The copies whose records {@link #contents} holds. */
  private final Set<Long> loadedCopyIds = new HashSet<>();

  /** Every copy that has files or log entries. */
  private final Map<Long, ShardId> shardsByCopyId = new HashMap<>();

  private final Set<Long> reopenedCopyIds = new HashSet<>();

  private DiskContents contents;

  /** Null while a corrupt log is in place. */
  private FileWriteAheadLog.@Nullable ReplayedLog replayedLog;

  private Map<ShardId, LostLog> lostLogs;

  DiskRecovery(ShardContext context) throws IOException {
    this.context = context;
    this.directory = context.directory;
    this.damage = directory.getDamageDirectory();
    identity = directory.readIdentity(context.nodeName);
    bootRecord = identity.bootRecord();
    isFileCopy = directory.getBirthMarker().isCopy();
    lostLogs = damage.readLostLogs();
    excludedCopyIds = damage.listCopyIds();
    for (DataDirectory.CopyLocation location :
        DataDirectory.listCopies(directory.getShardsDirectory())) {
      flushedCopies.add(openCopy(location));
    }
    contents = replayLog();
  }

  /** Describes the flushed prefix in {@code index}, which reads the trailers of all its files. */
  static RecoveredCopy readFlushedCopy(ShardId shardId, long copyId, ShardIndex index)
      throws IOException {
    long end = index.getAppliedEnd();
    return new RecoveredCopy(
        shardId, copyId, end, Objects.requireNonNull(index.readHistory(end, 0)).digestBefore());
  }

  DiskIdentity getIdentity() {
    return identity;
  }

  /**
   * Loads the records of the current copies, and returns their validator. The constructor has
   * loaded none, because only the cluster state tells which copies are current.
   */
  BootValidator loadCurrentCopies(Function<DiskContents, BootValidator> createValidator)
      throws IOException {
    reopenRestoredCopies();
    BootValidator validator = createValidator.apply(contents);
    // On a faulty disk, a replay can find other copies than the previous one.
    while (loadedCopyIds.addAll(validator.listCurrentCopyIds()) || flushEvictedRecords(validator)) {
      contents = replayLog();
      validator = createValidator.apply(contents);
    }
    return validator;
  }

  /**
   * Frees the space of deleted and replaced copies, which needs no space itself, and then moves the
   * orphaned ones aside.
   */
  void deleteObsoleteCopies(BootValidator validator) throws IOException {
    Map<Long, ShardId> currentCopies =
        validator.listCurrentCopies().stream()
            .collect(Collectors.toMap(RecoveredCopy::getCopyId, RecoveredCopy::getShardId));
    // They stay obsolete if the boot is repeated with a later state.
    contents.copies().stream()
        .map(RecoveredCopy::getCopyId)
        .filter(copyId -> !currentCopies.containsKey(copyId))
        .forEach(excludedCopyIds::add);
    Set<Long> setAsideCopyIds = damage.listCopyIds();
    Set<ShardId> orphanedShards = validator.listOrphanedShards();
    for (DataDirectory.CopyLocation location :
        DataDirectory.listCopies(directory.getShardsDirectory())) {
      if (!currentCopies.containsKey(location.copyId())) {
        IOUtils.close(indicesByCopyId.remove(location.copyId()));
        // The files of a copy that was set aside stay in place if they could not be moved.
        if (!setAsideCopyIds.contains(location.copyId())
            && !orphanedShards.contains(location.shardId())) {
          directory.obsoleteFiles.deleteRecursively(location.path());
        }
      }
    }
    directory.deleteRebuildsExcept(Set.copyOf(currentCopies.values()));
    if (!orphanedShards.isEmpty()) {
      directory.getOrphanDirectory().addShards(orphanedShards, bootRecord.sessionId());
      LOGGER.error("the controllers have no record of this node's copies of {}", orphanedShards);
    }
  }

  /** Records what the disk has lost, and then starts the log. A failed call may be repeated. */
  WriteAheadLog startLog(BootValidator validator, WriteAheadLog.Listener listener)
      throws IOException {
    for (ShardId shardId : validator.listShardsWithObsoleteDamage()) {
      damage.deleteShard(shardId);
    }
    damage.recordUnknownLoss(validator.listShardsWithUnknownLoss());
    lostLogs = damage.readLostLogs();
    damage.markLogProcessed();
    if (replayedLog == null) {
      damage.addLog(directory.getLogDirectory(), validator.getBootRecord().sessionId());
      replayedLog =
          logListener ->
              FileWriteAheadLog.open(directory.getLogDirectory(), (_, _) -> {}, logListener);
    }
    damage.deleteUnneededLogs();
    return replayedLog.startWriting(listener);
  }

  /** Runs on the protocol loop. */
  void restoreCopies(BootValidator validator) {
    validator.restoreCopies(
        context.protocol.getReplication(),
        lostLogs,
        copy -> {
          ShardIndex index = indicesByCopyId.remove(copy.getCopyId());
          return index == null
              ? CopyHostAdapter.publishEmptyCopy(context, copy.getShardId(), copy.getCopyId())
              : CopyHostAdapter.publish(
                  context, new HostedCopy(context, copy.getShardId(), copy.getCopyId(), index));
        });
    shardsByCopyId.keySet().removeAll(validator.listCurrentCopyIds());
    Set.copyOf(shardsByCopyId.values()).forEach(context.leftovers::eraseFormerCopy);
  }

  /** Closes the copies that {@link #restoreCopies} has not passed on. */
  @Override
  public void close() {
    IOUtils.closeWhileHandlingException(indicesByCopyId.values());
  }

  /**
   * Flushes the committed records of the intact copies for which the last replay had no room.
   * Returns whether there were any, so that {@link #contents} is outdated.
   */
  private boolean flushEvictedRecords(BootValidator validator) throws IOException {
    Set<Long> currentCopyIds = validator.listCurrentCopyIds();
    Map<Long, RecoveredCopy> copies = new HashMap<>();
    Stream.concat(
            contents.copies().stream(), contents.scannedCopies().stream().filter(this::isOnlyCopy))
        .filter(
            copy ->
                copy.hasEvictedUnflushedRecords()
                    && currentCopyIds.contains(copy.getCopyId())
                    && !unreadableCopies.containsKey(copy.getCopyId()))
        .forEach(copy -> copies.put(copy.getCopyId(), copy.copyFlushedPrefix()));
    if (copies.isEmpty()) {
      return false;
    }
    LOGGER.info("flushing {} copies whose log records exceed the heap budget", copies.size());
    // If this fails, the next attempt starts with a replay.
    loadedCopyIds.clear();
    try {
      flushCommittedRecords(copies.values());
    } catch (UncheckedIOException fullDisk) {
      deleteObsoleteCopies(validator);
      throw fullDisk;
    } finally {
      copies.values().forEach(this::reopenCopy);
    }
    for (RecoveredCopy flushed : flushedCopies) {
      RecoveredCopy previous = copies.get(flushed.getCopyId());
      if (previous != null && flushed.getFlushedEnd() <= previous.getFlushedEnd()) {
        unreadableCopies.putIfAbsent(flushed.getCopyId(), "its log records cannot be flushed");
      }
    }
    loadedCopyIds.addAll(currentCopyIds);
    return true;
  }

  private void flushCommittedRecords(Collection<RecoveredCopy> copies) throws IOException {
    copies.forEach(this::reopenCopy);
    var flusher = new BootFlusher(context, indicesByCopyId);
    var replay = new LogReplay(copies);
    replay.limitLoadedBytes(0, flusher::applyRecords);
    try {
      FileWriteAheadLog.replay(directory.getLogDirectory(), (_, frame) -> replay.replay(frame));
    } catch (CorruptDataException corruption) {
      // A lost frame may have truncated any copy but an only one.
      var scan =
          new LogReplay(
              copies.stream()
                  .filter(this::isOnlyCopy)
                  .map(RecoveredCopy::copyFlushedPrefix)
                  .toList());
      scan.limitLoadedBytes(0, flusher::applyRecords);
      FileWriteAheadLog.scanDamagedLog(
          directory.getLogDirectory(), (_, frame) -> scan.replay(frame), scan::recordGap);
    }
    flusher.flushCopies();
    unreadableCopies.putAll(flusher.getFailures());
  }

  /** The constructor could not know which id the files of a restored shard carry. */
  private void reopenRestoredCopies() throws IOException {
    List<RecoveredCopy> restored =
        flushedCopies.stream()
            .filter(copy -> !context.getSourceId(copy.getShardId()).equals(copy.getShardId()))
            .filter(copy -> reopenedCopyIds.add(copy.getCopyId()))
            .toList();
    for (RecoveredCopy copy : restored) {
      unreadableCopies.remove(copy.getCopyId());
      reopenCopy(copy);
    }
    if (!restored.isEmpty()) {
      contents = replayLog();
    }
  }

  private boolean isOnlyCopy(RecoveredCopy copy) {
    ClusterState state = context.metadata.getState();
    ShardPlacement placement = state.shards().get(copy.getShardId());
    IndexInfo index = state.indices().get(copy.getShardId().indexUuid());
    return placement != null
        && index != null
        && CopyFailurePolicy.isOnlyCopy(placement, index, context.nodeName);
  }

  private void reopenCopy(RecoveredCopy copy) {
    ShardId shardId = copy.getShardId();
    long copyId = copy.getCopyId();
    IOUtils.closeWhileHandlingException(indicesByCopyId.remove(copyId));
    flushedCopies.removeIf(flushed -> flushed.getCopyId() == copyId);
    flushedCopies.add(
        openCopy(
            new DataDirectory.CopyLocation(
                shardId, copyId, directory.getCopyDirectory(shardId, copyId))));
  }

  private DiskContents replayLog() throws IOException {
    var replay = new LogReplay(loadedCopyIds::contains);
    var scan = new LogReplay(loadedCopyIds::contains);
    // The records of a failed copy are read again when it is set aside, and others are flushed.
    replay.limitLoadedBytes(context.budgets.tailFlushBytes, (_, _) -> {});
    scan.limitLoadedBytes(context.budgets.tailFlushBytes, (_, _) -> {});
    for (RecoveredCopy copy : flushedCopies) {
      replay.addFlushedCopy(copy.copyFlushedPrefix());
      scan.addFlushedCopy(copy.copyFlushedPrefix());
    }
    // A boot starts its log before it writes its record.
    boolean isLogDamaged =
        damage.hasUnprocessedLog()
            || (bootRecord.sessionId() != 0
                && !FileWriteAheadLog.hasSegments(directory.getLogDirectory()));
    try {
      replayedLog =
          FileWriteAheadLog.replay(directory.getLogDirectory(), (_, frame) -> replay.replay(frame));
    } catch (CorruptDataException corruption) {
      LOGGER.error("the write-ahead log is corrupt; copies recover from their peers", corruption);
      replayedLog = null;
      isLogDamaged = true;
      FileWriteAheadLog.scanDamagedLog(
          directory.getLogDirectory(), (_, frame) -> scan.replay(frame), scan::recordGap);
    }
    shardsByCopyId.putAll(replay.getShardsByCopyId());
    return new DiskContents(
        bootRecord,
        identity.position(),
        isFileCopy,
        replay.listCopies(),
        unreadableCopies,
        excludedCopyIds,
        isLogDamaged,
        scan.listCopies(),
        lostLogs.keySet());
  }

  private RecoveredCopy openCopy(DataDirectory.CopyLocation location) {
    ShardIndex index = null;
    try {
      index = context.openIndex(location.path(), location.shardId());
      indicesByCopyId.put(location.copyId(), index);
      return readFlushedCopy(location.shardId(), location.copyId(), index);
    } catch (UnsupportedFormatException unsupported) {
      throw new UnsupportedFormatException(
          "in " + location.path() + ", " + unsupported.getMessage());
    } catch (IOException | RuntimeException | InternalError failure) {
      if (!(failure instanceof OtherShardException)
          || reopenedCopyIds.contains(location.copyId())) {
        LOGGER.error("cannot open the copy in {}", location.path(), failure);
      }
      unreadableCopies.put(location.copyId(), failure.toString());
      return new RecoveredCopy(
          location.shardId(), location.copyId(), index == null ? 0 : index.getFlushedEnd(), 0);
    }
  }
}
