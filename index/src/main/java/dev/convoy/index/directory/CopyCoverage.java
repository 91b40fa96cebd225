package dev.convoy.index.directory;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.document.Operation;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tracks which copies on a node have a summary of exactly their applied log. Thread-safe. */
public final class CopyCoverage {
  private final Map<ShardId, Copy> copies = new ConcurrentHashMap<>();
  private final Set<ShardId> uncoveredShards = ConcurrentHashMap.newKeySet();

  /** The restored shards that have a copy here, by the id that their generated ids carry. */
  private final Map<ShardId, Set<ShardId>> restoredShardsBySource = new ConcurrentHashMap<>();

  /** The summaries that were found on disk, until their copies are added. */
  private final Map<ShardId, ShardSummary> unclaimedSummaries = new HashMap<>();

  /** Rises after an unchanged copy has lost its summary, and before its run is dropped. */
  private final AtomicLong withdrawalCount = new AtomicLong();

  /** One copy of a shard. */
  public final class Copy {
    final ShardId shardId;
    final long copyId;
    final ShardIndex index;
    private volatile long announcedEnd;

    /** An end at which the log has the documents of {@link #summary}. */
    private volatile long coveredEnd;

    private volatile @Nullable ShardSummary summary;

    private Copy(ShardId shardId, long copyId, ShardIndex index) {
      this.shardId = shardId;
      this.copyId = copyId;
      this.index = index;
      this.announcedEnd = index.getAppliedEnd();
    }

    /** Replaces any other copy of the shard. Call it before searches can find this one. */
    public void register() {
      addCopy(this);
    }

    public void unregister() {
      removeCopy(this);
    }

    /** Must precede each apply. The reset that a sealing logs keeps the copy covered. */
    public void announceBatch(RecordBatch batch) {
      if (summary != null
          && batch.operationCount() == 1
          && !changesDocuments(batch)
          && tryExtendCoverage(this, batch.end())) {
        return;
      }
      announceEnd(batch.end());
    }

    /** Makes searches open the copy, whose documents are about to change up to {@code end}. */
    public void announceEnd(long end) {
      // Against coverCopy: either this reads its summary, or it reads this end.
      announcedEnd = end;
      if (summary != null) {
        uncoverCopy(this);
      }
    }

    long getAnnouncedEnd() {
      return announcedEnd;
    }

    /** Returns null unless the directory covers the copy's whole applied log. */
    public @Nullable ShardSummary findSummary() {
      ShardSummary current = summary;
      // The second read shows that the ends do not belong to a later summary.
      return current != null && coveredEnd == announcedEnd && current.equals(summary)
          ? current
          : null;
    }
  }

  CopyCoverage() {}

  /**
   * Creates a copy that is not registered yet. Its log must only grow while it has this {@code
   * copyId}.
   */
  public Copy createCopy(ShardId shardId, long copyId, ShardIndex index) {
    return new Copy(shardId, copyId, index);
  }

  /** Returns the shards whose generated ids may carry {@code sourceId}. */
  Stream<ShardId> streamShardsOfSource(ShardId sourceId) {
    return Stream.concat(
        Stream.of(sourceId), restoredShardsBySource.getOrDefault(sourceId, Set.of()).stream());
  }

  private synchronized void addCopy(Copy copy) {
    if (!copy.index.getSourceId().equals(copy.shardId)) {
      restoredShardsBySource
          .computeIfAbsent(copy.index.getSourceId(), _ -> ConcurrentHashMap.newKeySet())
          .add(copy.shardId);
    }
    uncoveredShards.add(copy.shardId);
    copies.put(copy.shardId, copy);
    ShardSummary stored = unclaimedSummaries.remove(copy.shardId);
    if (stored != null) {
      coverCopy(stored, stored.end() + (isSealedAt(copy.index, stored.end() + 1) ? 1 : 0));
    }
  }

  private synchronized void removeCopy(Copy copy) {
    if (copies.remove(copy.shardId, copy)) {
      restoredShardsBySource.computeIfPresent(
          copy.index.getSourceId(),
          (_, shardIds) -> shardIds.remove(copy.shardId) && shardIds.isEmpty() ? null : shardIds);
      uncoveredShards.remove(copy.shardId);
    }
  }

  public @Nullable ShardSummary findSummary(ShardId shardId) {
    Copy copy = copies.get(shardId);
    return copy == null ? null : copy.findSummary();
  }

  /** Returns a live view of the shards that searches must open. */
  public Set<ShardId> getUncoveredShards() {
    return Collections.unmodifiableSet(uncoveredShards);
  }

  long getWithdrawalCount() {
    return withdrawalCount.get();
  }

  List<Copy> listUncoveredCopies() {
    return uncoveredShards.stream()
        .flatMap(shardId -> Stream.ofNullable(copies.get(shardId)))
        .toList();
  }

  /** Does nothing if the copy of {@code summary} has changed or is gone. */
  void coverCopy(ShardSummary summary) {
    coverCopy(summary, summary.end());
  }

  private synchronized void coverCopy(ShardSummary summary, long end) {
    Copy copy = copies.get(summary.shardId());
    if (copy != null && copy.copyId == summary.copyId()) {
      copy.summary = summary;
      copy.coveredEnd = end;
      if (copy.findSummary() != null) {
        uncoveredShards.remove(copy.shardId);
      }
    }
  }

  /** Call it before the run of {@code summary} is dropped. */
  synchronized void withdrawSummary(ShardSummary summary) {
    unclaimedSummaries.remove(summary.shardId(), summary);
    Copy copy = copies.get(summary.shardId());
    if (copy != null && summary.equals(copy.summary)) {
      uncoverCopy(copy);
      withdrawalCount.incrementAndGet();
    }
  }

  synchronized void addStoredSummary(ShardSummary summary) {
    unclaimedSummaries.merge(
        summary.shardId(),
        summary,
        BinaryOperator.maxBy(Comparator.comparingLong(ShardSummary::getSequence)));
  }

  synchronized void dropUnclaimedSummary(ShardId shardId) {
    unclaimedSummaries.remove(shardId);
  }

  synchronized void dropUnclaimedSummaries() {
    unclaimedSummaries.clear();
  }

  /** A summary that is not live never becomes live again. */
  synchronized boolean isLive(ShardSummary summary) {
    ShardSummary current = findSummary(summary.shardId());
    ShardSummary expected = current != null ? current : unclaimedSummaries.get(summary.shardId());
    return expected != null && expected.key() == summary.key();
  }

  private synchronized boolean tryExtendCoverage(Copy copy, long end) {
    boolean isCovered = copy.findSummary() != null;
    if (isCovered) {
      copy.announcedEnd = end;
      copy.coveredEnd = end;
    }
    return isCovered;
  }

  /** A record that cannot be decoded counts as a change, and fails when it is applied. */
  private static boolean changesDocuments(RecordBatch batch) {
    var changes = new ArrayList<Boolean>();
    try {
      for (RecordCursor record = batch.openCursor(); record.next(); ) {
        Operation.forEachInRecord(record, operation -> changes.add(operation.hasDocumentId()));
      }
    } catch (RuntimeException malformed) {
      return true;
    }
    return changes.contains(true);
  }

  /** The last operation before a compaction point is a reset. */
  private static boolean isSealedAt(ShardIndex index, long end) {
    return index.getAppliedEnd() == end && index.getHistoryStart() == end;
  }

  private synchronized void uncoverCopy(Copy copy) {
    if (copy.equals(copies.get(copy.shardId))) {
      uncoveredShards.add(copy.shardId);
    }
    copy.summary = null;
  }
}
