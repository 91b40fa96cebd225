package dev.convoy.server.shard;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.engine.EngineResources;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.ClusterState;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.LogReplay;
import dev.convoy.protocol.replication.RecoveredCopy;
import dev.convoy.server.copy.Corruption;
import dev.convoy.storage.wal.FileWriteAheadLog;
import dev.convoy.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the copies on a disk, replays the log into them, and sets damaged files aside. */
final class DiskRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskRecovery.class);

  private final DataDirectory directory;
  private final EngineResources engineResources;
  private final Map<Long, FlushedCopy> flushedCopies = new HashMap<>();
  private final WriteAheadLog log;
  private List<RecoveredCopy> recoveredCopies = List.of();

  private record FlushedCopy(DataDirectory.CopyLocation location, ShardIndex index, long digest) {}

  DiskRecovery(
      DataDirectory directory, EngineResources engineResources, WriteAheadLog.Listener listener)
      throws IOException {
    this.directory = directory;
    this.engineResources = engineResources;
    for (DataDirectory.CopyLocation location : directory.listCopies()) {
      openFlushedCopy(location);
    }
    WriteAheadLog opened;
    try {
      opened = replayLog(listener);
    } catch (CorruptDataException corruption) {
      LOGGER.error("the write-ahead log is corrupt; copies recover from their peers", corruption);
      directory.markDamaged(DataDirectory.LOG_NAME, directory.getLogDirectory());
      opened = replayLog(listener);
    }
    log = opened;
    for (RecoveredCopy copy : recoveredCopies) {
      if (copy.hasLostOperations()) {
        directory.markDamaged(copy.getShardId().toString(), null);
      }
    }
  }

  /** Returns the digest of everything that {@code index} has applied. */
  static long readDigest(ShardIndex index) throws IOException {
    return Objects.requireNonNull(index.readHistory(index.getAppliedEnd(), 0)).digestBefore();
  }

  WriteAheadLog getLog() {
    return log;
  }

  /**
   * Returns the damaged shards that no other copy can repair. Serving them would hide a gap, so
   * they stay unavailable, with their files, until an operator deletes their marks.
   */
  Set<ShardId> quarantineSoleCopies(ClusterState state, String nodeName, boolean diskIsEmpty)
      throws IOException {
    Set<String> damagedNames = new HashSet<>(directory.listDamagedNames());
    boolean allDamaged = diskIsEmpty || damagedNames.contains(DataDirectory.LOG_NAME);
    Set<ShardId> quarantined = new HashSet<>();
    for (Map.Entry<ShardId, ShardPlacement> entry : state.shards().entrySet()) {
      String name = entry.getKey().toString();
      IndexInfo index = state.indices().get(entry.getKey().indexUuid());
      // Registration has raised the term of every shard that an earlier boot held alone.
      if (entry.getValue().getVotersList().equals(List.of(nodeName))
          && entry.getValue().getTerm() > 1
          && index != null
          // Until it has an upstream, a follower's copy may hold a tail that the leader lacks.
          && (!index.hasFollow() || !entry.getValue().hasUpstream())
          && (damagedNames.remove(name) || allDamaged)) {
        directory.markDamaged(name, null);
        quarantined.add(entry.getKey());
        LOGGER.error(
            "the only copy of shard {} of index [{}] has lost data and stays unavailable; to serve"
                + " what is left, delete {} and restart",
            entry.getKey().shard(),
            index.getName(),
            directory.getDamageMark(name));
      }
    }
    for (String repairable : damagedNames) {
      Path mark = directory.getDamageMark(repairable);
      if (repairable.equals(DataDirectory.LOG_NAME) && !quarantined.isEmpty()) {
        directory.markDamaged(quarantined.iterator().next().toString(), mark);
      } else {
        IOUtils.rm(mark);
      }
    }
    return quarantined;
  }

  /** Passes on the newest copy of each shard that is not quarantined, and deletes older ones. */
  void restoreCopies(Set<ShardId> quarantined, BiConsumer<RecoveredCopy, ShardIndex> consumer)
      throws IOException {
    for (RecoveredCopy copy : recoveredCopies) {
      ShardId shardId = copy.getShardId();
      if (!quarantined.contains(shardId)) {
        FlushedCopy flushed = flushedCopies.remove(copy.getCopyId());
        Path path = directory.getCopyDirectory(shardId, copy.getCopyId());
        consumer.accept(
            copy,
            flushed != null ? flushed.index : ShardEngine.open(path, shardId, engineResources));
      }
    }
    for (FlushedCopy unused : flushedCopies.values()) {
      unused.index.close();
      if (!quarantined.contains(unused.location.shardId())) {
        IOUtils.rm(unused.location.path());
      }
    }
    flushedCopies.clear();
    recoveredCopies = List.of();
  }

  /** Closes the copies that {@link #restoreCopies} has not passed on. */
  void closeUnrestoredCopies() throws IOException {
    IOUtils.close(flushedCopies.values().stream().map(FlushedCopy::index).toList());
  }

  private void openFlushedCopy(DataDirectory.CopyLocation location) throws IOException {
    ShardIndex index = null;
    try {
      index = ShardEngine.open(location.path(), location.shardId(), engineResources);
      flushedCopies.put(location.copyId(), new FlushedCopy(location, index, readDigest(index)));
    } catch (IOException | RuntimeException failure) {
      IOUtils.closeWhileHandlingException(index);
      if (!Corruption.isCauseOf(failure)) {
        throw failure;
      }
      LOGGER.error("copy {} is corrupt", location.path(), failure);
      directory.markDamaged(location.shardId().toString(), location.path());
    }
  }

  private WriteAheadLog replayLog(WriteAheadLog.Listener listener) throws IOException {
    var replay = new LogReplay();
    flushedCopies.forEach(
        (copyId, flushed) ->
            replay.addFlushedCopy(
                new RecoveredCopy(
                    flushed.location.shardId(),
                    copyId,
                    flushed.index.getAppliedEnd(),
                    flushed.digest)));
    WriteAheadLog opened =
        FileWriteAheadLog.open(
            directory.getLogDirectory(), (_, frame) -> replay.replay(frame), listener);
    recoveredCopies = replay.listCopies();
    return opened;
  }
}
