package dev.convoy.index;

import dev.convoy.index.document.RecordDecoder;
import dev.convoy.model.Branch;
import dev.convoy.model.CompactionStatus;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.TimeRangeSet;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One copy's committed history and its search index: a function of a prefix of the shard's log.
 *
 * <p>Both apply methods are called by one thread at a time, and so are the writer's methods, which
 * may overlap with an apply. Every other method may be called by any thread. An idle instance holds
 * no thread, timer or open Lucene writer.
 */
public interface ShardIndex extends ShardContents, Closeable {
  /** Returns the id that the files and generated ids carry. It differs for a restored shard. */
  ShardId getSourceId();

  /** Returns the sequence number after the last applied operation. */
  long getAppliedEnd();

  /** Returns the decoder of the newest applied records if it is in memory. Never blocks. */
  @Nullable RecordDecoder findLoadedDecoder();

  /**
   * Applies committed records that start at {@link #getAppliedEnd}. Deterministic, rejects no
   * record, and does not wait for a flush. Later snapshots contain the records.
   *
   * @throws MalformedRecordException if a record cannot be decoded; the index is then unusable
   * @throws java.io.UncheckedIOException if a file cannot be read; the call may be repeated
   */
  void apply(RecordBatch batch);

  /**
   * Like {@link #apply}, but leaves at most about a millisecond of indexing to the next snapshot.
   * Snapshots of the previous end remain available while it indexes.
   */
  void applyAndIndex(RecordBatch batch);

  /**
   * Returns a validator for a primary whose whole log is applied. It replaces any earlier one.
   * {@code term} is its first {@link Branch#incarnation}.
   */
  ShardWriter openWriter(long epoch, long term);

  /**
   * Reports that the last writer is no longer used. {@link #openWriter} throws a 429 while writers
   * hold too much heap.
   */
  void releaseWriter();

  /** Calls {@link #buildColumns} first if the index {@link #lacksColumns}. */
  ShardSnapshot acquireSnapshot() throws IOException;

  @Override
  default TimeRangeSet scanTimeRanges(TimeRangeSet excluded) throws IOException {
    return TimeRangeScan.scanShard(this, excluded);
  }

  /** Returns the live document with this id. Unlike a snapshot, it does not count as a search. */
  ShardSnapshot.@Nullable StoredDocument findDocument(String id) throws IOException;

  /** Returns whether {@link #findDocument} opens no file and reads no sealed one. Cheap. */
  boolean isLookupCheap();

  /** Returns whether {@link #acquireSnapshot} is likely to neither open files nor index much. */
  default boolean isSnapshotCheap() {
    return false;
  }

  /** Returns whether a snapshot was acquired since the previous call. Cheap. */
  boolean pollSearched();

  /** Returns the heap that a {@link #flush} would release, were the tail indexed. Never blocks. */
  long getUnflushedBytes();

  /** Returns whether the memory tail has reached the size at which it should be flushed. Cheap. */
  boolean shouldFlush();

  /** Returns the end of the last durable commit, which is the applied end after a reopen. */
  long getFlushedEnd();

  /** Makes everything applied so far durable. Blocks; {@link #apply} continues meanwhile. */
  void flush() throws IOException;

  /**
   * Like {@link #flush}, but may write only the history, unless the index has been searched or has
   * explicit ids. The indexing that a node puts off in this way is bounded.
   */
  void flushHistory() throws IOException;

  /** Returns whether a segment has only its history. False until the shard is loaded. Cheap. */
  boolean lacksColumns();

  /**
   * Rewrites every segment that has only its history, and lets no later one omit columns. Blocks.
   */
  void buildColumns() throws IOException;

  /** Runs the merges that the merge policy asks for, if any. Blocks; flushes continue meanwhile. */
  void merge() throws IOException;

  /**
   * Like {@link #merge}, but rewrites each document about half as often and keeps more segments,
   * unless the index has been searched or has explicit ids.
   */
  void mergeLazily() throws IOException;

  /** Flushes, then merges down to {@code maxSegmentCount} segments. Blocks. */
  void forceMerge(int maxSegmentCount) throws IOException;

  /**
   * Replaces the history below {@code spec.end()} by each id's record at that point, unless it is
   * already compacted. Blocks; everything but merges continues meanwhile.
   */
  void compact(CompactionSpec spec) throws IOException;

  /**
   * Like {@link #compact}, but links another copy's sealed files. They are verified, synced and in
   * one directory of this file system. Throws a 503 if they belong to another history.
   */
  void installCompacted(List<Path> paths) throws IOException;

  /**
   * Returns the end of the compacted prefix, below which {@link #readHistory} returns null. Never
   * blocks.
   */
  @Override
  long getHistoryStart();

  /** Returns whether a pinned commit still keeps a file that a compaction has replaced. */
  boolean hasCompactedSources();

  /** Loads no shard that has been loaded before. */
  CompactionStatus getCompactionStatus() throws IOException;

  /**
   * Reads every segment file and throws if one is damaged or missing. Blocks, and loads no idle
   * shard. {@code progressListener} gets the number of bytes of each read, and may block.
   */
  void verifyFiles(IntConsumer progressListener) throws IOException;

  /** Pins the files of the last durable commit, or returns null before the first flush. */
  @Nullable CommitFiles acquireCommit() throws IOException;

  ShardStatistics getStatistics() throws IOException;
}
