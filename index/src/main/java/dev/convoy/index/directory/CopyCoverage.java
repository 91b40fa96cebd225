package dev.convoy.index.directory;

import dev.convoy.index.ShardIndex;
import dev.convoy.model.ShardId;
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

  /** The summaries that were found on disk, until their copies are added. */
  private final Map<ShardId, ShardSummary> unclaimedSummaries = new HashMap<>();

  /** Rises before a shard leaves {@link #uncoveredShards} or this node. */
  private final AtomicLong version = new AtomicLong();

  /** One copy of a shard. */
  public final class Copy {
    final ShardId shardId;
    final long copyId;
    final ShardIndex index;
    private volatile long announcedEnd;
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

    /** Must precede each apply, with the end that the copy has afterwards. */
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
      return current != null && current.end() == announcedEnd ? current : null;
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

  private synchronized void addCopy(Copy copy) {
    uncoveredShards.add(copy.shardId);
    copies.put(copy.shardId, copy);
    ShardSummary stored = unclaimedSummaries.remove(copy.shardId);
    if (stored != null) {
      coverCopy(stored);
    }
  }

  private synchronized void removeCopy(Copy copy) {
    version.incrementAndGet();
    if (copies.remove(copy.shardId, copy)) {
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

  long getVersion() {
    return version.get();
  }

  List<Copy> listUncoveredCopies() {
    return uncoveredShards.stream()
        .flatMap(shardId -> Stream.ofNullable(copies.get(shardId)))
        .toList();
  }

  /** Does nothing if the copy of {@code summary} has changed or is gone. */
  synchronized void coverCopy(ShardSummary summary) {
    Copy copy = copies.get(summary.shardId());
    if (copy != null && copy.copyId == summary.copyId()) {
      copy.summary = summary;
      if (copy.findSummary() != null) {
        version.incrementAndGet();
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
    }
  }

  synchronized void addStoredSummary(ShardSummary summary) {
    unclaimedSummaries.merge(
        summary.shardId(),
        summary,
        BinaryOperator.maxBy(Comparator.comparingLong(ShardSummary::getSequence)));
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

  private synchronized void uncoverCopy(Copy copy) {
    if (copy.equals(copies.get(copy.shardId))) {
      uncoveredShards.add(copy.shardId);
    }
    copy.summary = null;
  }
}
