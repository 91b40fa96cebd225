package dev.convoy.simulation;

import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.LogReplay;
import dev.convoy.protocol.replication.RecoveredCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a data node has made durable. */
final class Disk {
  final List<byte[]> logFrames = new ArrayList<>();
  private final Map<Long, FlushedCopy> flushedCopies = new TreeMap<>();

  // The boot record. It lists log ends only after a clean shutdown.
  long sessionId;
  Map<Long, Long> reliableLogEnds = Map.of();

  private record FlushedCopy(ShardId shardId, History history) {}

  Disk createSnapshot() {
    var snapshot = new Disk();
    snapshot.logFrames.addAll(logFrames);
    snapshot.flushedCopies.putAll(flushedCopies);
    snapshot.sessionId = sessionId;
    snapshot.reliableLogEnds = reliableLogEnds;
    return snapshot;
  }

  History readCopy(long copyId) {
    FlushedCopy copy = flushedCopies.get(copyId);
    return copy == null ? History.EMPTY : copy.history;
  }

  void writeCopy(long copyId, ShardId shardId, History history) {
    flushedCopies.put(copyId, new FlushedCopy(shardId, history));
  }

  void deleteCopy(long copyId) {
    flushedCopies.remove(copyId);
  }

  /** Replays the log, and deletes the files of copies that a newer one has replaced. */
  List<RecoveredCopy> recoverCopies() {
    var replay = new LogReplay();
    flushedCopies.forEach(
        (copyId, copy) ->
            replay.addFlushedCopy(
                new RecoveredCopy(
                    copy.shardId, copyId, copy.history.getEnd(), copy.history.digest)));
    logFrames.forEach(replay::replay);
    List<RecoveredCopy> copies = replay.listCopies();
    flushedCopies.keySet().retainAll(copies.stream().map(RecoveredCopy::getCopyId).toList());
    return copies;
  }
}
