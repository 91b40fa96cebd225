package dev.convoy.simulation;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DiskPosition;
import dev.convoy.protocol.replication.LogReplay;
import dev.convoy.protocol.replication.boot.BootRecord;
import dev.convoy.protocol.replication.boot.DiskContents;
import dev.convoy.protocol.replication.log.LostLog;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.replication.log.SavedLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** What a data node has made durable. */
final class Disk {
  final NavigableMap<Long, List<byte[]>> logSegments = new TreeMap<>();

  /** Copies whose files fail their checks, wherever they are. */
  final Set<Long> corruptCopyIds = new TreeSet<>();

  /** By copy id. */
  final Map<Long, Long> sealedEnds = new TreeMap<>();

  /** Whether replay fails after the frames that are left. */
  boolean isLogCorrupt;

  /** The intact frames after the one that is corrupt. */
  List<byte[]> framesAfterDamage = List.of();

  /** That of the boot record. */
  long sessionId;

  private final NavigableMap<Long, FlushedCopy> flushedCopies = new TreeMap<>();
  private final List<SetAsideCopy> setAsideCopies = new ArrayList<>();
  private final Map<ShardId, LostLog> lostLogs = new TreeMap<>();
  private BootRecord bootRecord = BootRecord.NONE;

  private record FlushedCopy(ShardId shardId, History history) {}

  record SetAsideCopy(ShardId shardId, long copyId, History flushed, SavedLog log) {}

  Disk createSnapshot() {
    var snapshot = new Disk();
    logSegments.forEach(
        (segment, frames) -> snapshot.logSegments.put(segment, new ArrayList<>(frames)));
    snapshot.corruptCopyIds.addAll(corruptCopyIds);
    snapshot.sealedEnds.putAll(sealedEnds);
    snapshot.isLogCorrupt = isLogCorrupt;
    snapshot.framesAfterDamage = framesAfterDamage;
    snapshot.flushedCopies.putAll(flushedCopies);
    snapshot.setAsideCopies.addAll(setAsideCopies);
    snapshot.lostLogs.putAll(lostLogs);
    snapshot.writeBootRecord(bootRecord);
    return snapshot;
  }

  BootRecord getBootRecord() {
    return bootRecord;
  }

  void writeBootRecord(BootRecord record) {
    bootRecord = record;
    sessionId = record.sessionId();
  }

  /** Returns whether a copy of {@code shardId} has compacted the last record of {@code log}. */
  boolean hasCompacted(ShardId shardId, History log) {
    return sealedEnds.entrySet().stream()
        .anyMatch(
            prefix -> {
              FlushedCopy copy = flushedCopies.get(prefix.getKey());
              return copy != null
                  && copy.shardId.equals(shardId)
                  && copy.history.getPrefix(prefix.getValue()).containsWrites(log);
            });
  }

  History readCopy(long copyId) {
    FlushedCopy copy = flushedCopies.get(copyId);
    return copy == null ? History.EMPTY : copy.history;
  }

  long readSealedEnd(long copyId) {
    return sealedEnds.getOrDefault(copyId, 0L);
  }

  void writeCopy(long copyId, ShardId shardId, History history) {
    // An empty copy has no files.
    if (history.getEnd() > 0) {
      installCopy(copyId, shardId, history);
    }
  }

  void installCopy(long copyId, ShardId shardId, History history) {
    flushedCopies.put(copyId, new FlushedCopy(shardId, history));
  }

  boolean hasNewerCopy(ShardId shardId, long copyId) {
    return flushedCopies.tailMap(copyId, false).values().stream()
        .anyMatch(copy -> copy.shardId.equals(shardId));
  }

  void deleteCopy(long copyId) {
    flushedCopies.remove(copyId);
  }

  void retainCopies(List<RecoveredCopy> copies) {
    flushedCopies.keySet().retainAll(copies.stream().map(RecoveredCopy::getCopyId).toList());
  }

  List<RecoveredCopy> recoverCopies() {
    return replayCopies(_ -> true).listCopies();
  }

  private List<RecoveredCopy> scanDamagedLog(LongPredicate loadsRecords) {
    LogReplay replay = replayCopies(loadsRecords);
    replay.recordGap();
    framesAfterDamage.forEach(replay::replay);
    return replay.listCopies();
  }

  private LogReplay replayCopies(LongPredicate loadsRecords) {
    var replay = new LogReplay(loadsRecords);
    flushedCopies.forEach(
        (copyId, copy) ->
            replay.addFlushedCopy(
                new RecoveredCopy(
                    copy.shardId, copyId, copy.history.getEnd(), copy.history.digest)));
    replayLog(replay);
    return replay;
  }

  DiskContents readContents(LongPredicate loadsRecords) {
    return new DiskContents(
        bootRecord,
        DiskPosition.getDefaultInstance(),
        false,
        replayCopies(loadsRecords).listCopies(),
        corruptCopyIds.stream()
            .collect(Collectors.toMap(copyId -> copyId, _ -> "checksum mismatch")),
        setAsideCopies.stream().map(SetAsideCopy::copyId).collect(Collectors.toSet()),
        isLogCorrupt,
        isLogCorrupt ? scanDamagedLog(loadsRecords) : List.of(),
        Set.copyOf(lostLogs.keySet()));
  }

  Map<ShardId, LostLog> getLostLogs() {
    return lostLogs;
  }

  LostLog recordLoss(ShardId shardId, LostLog lostLog) {
    return lostLogs.merge(shardId, lostLog, LostLog::combineWith);
  }

  LostLog setAside(ShardId shardId, long copyId, long flushedEnd) {
    var records = new RecoveredCopy(shardId, copyId, flushedEnd, 0);
    replayLog(new LogReplay(List.of(records)));
    SavedLog log = SavedLog.decode(SavedLog.encode(records));
    setAsideCopies.add(new SetAsideCopy(shardId, copyId, readCopy(copyId), log));
    deleteCopy(copyId);
    return recordLoss(shardId, log.getBound());
  }

  Optional<SetAsideCopy> findNewestSetAsideCopy(ShardId shardId) {
    return setAsideCopies.stream()
        .filter(copy -> copy.shardId.equals(shardId))
        .max(Comparator.comparing(copy -> copy.log.getBound(), LostLog.BY_RECENCY));
  }

  List<CopyContents> listIntactSetAsideFiles(ShardId shardId) {
    return setAsideCopies.stream()
        .filter(copy -> copy.shardId.equals(shardId) && !corruptCopyIds.contains(copy.copyId))
        .map(copy -> new CopyContents(copy.flushed, readSealedEnd(copy.copyId)))
        .toList();
  }

  void deleteSetAside(ShardId shardId) {
    setAsideCopies.removeIf(copy -> copy.shardId.equals(shardId));
    lostLogs.remove(shardId);
  }

  private void replayLog(LogReplay replay) {
    logSegments.values().forEach(frames -> frames.forEach(replay::replay));
  }
}
