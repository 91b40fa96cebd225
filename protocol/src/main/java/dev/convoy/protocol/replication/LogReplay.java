package dev.convoy.protocol.replication;

import dev.convoy.model.ByteReader;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.replication.log.TermHistory;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;

/** Rebuilds the copies of a node from their flushed prefixes and the frames of its log. */
public final class LogReplay {
  private final Map<Long, RecoveredCopy> copiesById = new TreeMap<>();
  private final boolean discoversCopies;
  private final LongPredicate loadsRecords;

  /** The copies with an entry since the last eviction, and the bytes that those entries added. */
  private final Set<RecoveredCopy> changedCopies = new LinkedHashSet<>();

  private long loadedBytes;
  private long maxLoadedBytes = Long.MAX_VALUE;
  private BiConsumer<RecoveredCopy, List<RecordBatch>> evictionListener = (_, _) -> {};

  /**
   * Creates a replay of every copy that the log mentions. A deleted or replaced copy has no files,
   * so all its records count as unflushed, and they can exceed the heap.
   *
   * @param loadsRecords selects copy ids. Of the other copies, only the ids are valid.
   */
  public LogReplay(LongPredicate loadsRecords) {
    discoversCopies = true;
    this.loadsRecords = loadsRecords;
  }

  /** Creates a replay into {@code copies} alone, which ignores the entries of all others. */
  public LogReplay(Collection<RecoveredCopy> copies) {
    discoversCopies = false;
    loadsRecords = _ -> true;
    copies.forEach(this::addFlushedCopy);
  }

  /** Declares a copy that has flushed files. Call it before {@link #replay}. */
  public void addFlushedCopy(RecoveredCopy copy) {
    copiesById.put(copy.getCopyId(), copy);
  }

  /**
   * Bounds the heap: whenever {@code maxBytes} of records are loaded, the committed ones are passed
   * to {@code listener} in order and released. A copy's records are consecutive except after lost
   * files or frames. A copy with evicted records cannot be restored until they are flushed.
   */
  public void limitLoadedBytes(
      long maxBytes, BiConsumer<RecoveredCopy, List<RecordBatch>> listener) {
    maxLoadedBytes = maxBytes;
    evictionListener = listener;
  }

  /** Replays the next frame that was given to {@link ReplicationHost#writeLog}. */
  public void replay(byte[] frame) {
    var input = new ByteReader(frame);
    LogWriter.READABLE_VERSIONS.checkVersion(input.readByte());
    while (input.remaining() > 0) {
      int type = input.readByte();
      long copyId = input.readVarLong();
      switch (type) {
        case LogWriter.APPEND -> {
          var batch =
              new RecordBatch(input.readVarLong(), input.readVarInt(), input.readByteArray());
          long committedEnd = batch.end() - input.readVarLong();
          RecoveredCopy copy = copiesById.get(copyId);
          if (copy != null && loadsRecords.test(copyId)) {
            changeCopy(copy, () -> copy.replayAppend(batch, committedEnd));
          }
        }
        case LogWriter.RESET, LogWriter.RESET_WITH_PLACEMENT -> {
          long placementVersion = type == LogWriter.RESET ? 0 : input.readVarLong();
          ShardId shardId = input.readShardId();
          long end = input.readVarLong();
          TermHistory history = TermHistory.read(input);
          if (discoversCopies || copiesById.containsKey(copyId)) {
            RecoveredCopy copy =
                copiesById.computeIfAbsent(copyId, _ -> new RecoveredCopy(shardId, copyId, 0, 0));
            copy.placementVersion = placementVersion;
            changeCopy(copy, () -> copy.replayReset(end, history));
          }
        }
        default -> throw new CorruptDataException("unknown log entry type " + type);
      }
    }
  }

  /** Notes that frames of a damaged log may be missing at this point. */
  public void recordGap() {
    copiesById.values().forEach(RecoveredCopy::recordGap);
  }

  /** Returns the shard of each copy, including the copies that newer ones have replaced. */
  public Map<Long, ShardId> getShardsByCopyId() {
    Map<Long, ShardId> shards = new TreeMap<>();
    copiesById.forEach((copyId, copy) -> shards.put(copyId, copy.getShardId()));
    return shards;
  }

  /** Returns the newest copy of each shard. */
  public List<RecoveredCopy> listCopies() {
    Map<ShardId, RecoveredCopy> newest = new TreeMap<>();
    for (RecoveredCopy copy : copiesById.values()) {
      newest.put(copy.getShardId(), copy);
    }
    return List.copyOf(newest.values());
  }

  private void changeCopy(RecoveredCopy copy, Runnable change) {
    long previousBytes = copy.window.getByteCount();
    change.run();
    loadedBytes = Math.max(0, loadedBytes + copy.window.getByteCount() - previousBytes);
    changedCopies.add(copy);
    if (loadedBytes >= maxLoadedBytes) {
      for (RecoveredCopy changed : changedCopies) {
        List<RecordBatch> batches = changed.evictCommittedRecords();
        if (!batches.isEmpty()) {
          evictionListener.accept(changed, batches);
        }
      }
      changedCopies.clear();
      loadedBytes = 0;
    }
  }
}
