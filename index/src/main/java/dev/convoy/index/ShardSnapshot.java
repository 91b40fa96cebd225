package dev.convoy.index;

import dev.convoy.model.ShardId;
import dev.convoy.model.merge.RecordSnapshot;
import java.io.IOException;
import org.apache.lucene.index.IndexReader;
import org.jspecify.annotations.Nullable;

/** An immutable, thread-safe view of exactly the operations below {@link #getEnd}. */
public interface ShardSnapshot extends RecordSnapshot {
  /** The numeric doc values field that holds each document's sequence number. */
  String SEQ_NO_FIELD = "_seq_no";

  ShardId getShardId();

  long getEnd();

  /** Returns the end of the compacted prefix, below which deleted documents are erased. */
  long getHistoryStart();

  /** Returns whether the shard has been compacted further, or closed, since this snapshot. */
  boolean mayHoldErasedDocuments();

  /** Returns the segments and the memory tail. Replaced and deleted documents are not live. */
  IndexReader getReader();

  /** Returns the newest mapping in the history, or null if the history is empty. */
  @Nullable LoggedMapping getMapping();

  /** Returns what a reader attached to this snapshot or to another one of the same state. */
  @Nullable Object getAttachment();

  void setAttachment(Object attachment);

  /** Returns the document that operation {@code seqNo} wrote. */
  StoredDocument readDocument(long seqNo) throws IOException;

  /** Loads the start of each document into the CPU cache, with overlapping misses. */
  void prefetchDocuments(long[] seqNos) throws IOException;

  /** Returns the sequence number of the live document with this id, or -1. */
  long findSeqNo(String id) throws IOException;

  /**
   * Keeps this snapshot's documents beyond its lifetime, or throws a 429 if {@code memory} is full.
   */
  PinnedSnapshot pin(RetainedMemory memory);

  /**
   * Returns the heap of the memory tails that this snapshot holds and its engine no longer counts.
   */
  long getRetiredBytes();

  /** Returns the heap of the segments and readers that stay loaded while this snapshot is open. */
  long getSegmentHeapBytes();

  /** A mapping as the history recorded it. */
  record LoggedMapping(long version, String json) {}

  /** {@code source} holds the bytes that the client sent. */
  record StoredDocument(String id, long seqNo, long primaryTerm, long version, byte[] source) {}
}
