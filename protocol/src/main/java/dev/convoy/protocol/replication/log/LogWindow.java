package dev.convoy.protocol.replication.log;

import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The suffix of a shard's log that is in memory. */
public final class LogWindow {
  private final List<RecordBatch> batches = new ArrayList<>();
  private long start;
  private long startDigest;
  private long end;
  private long byteCount;

  LogWindow(long start, long startDigest) {
    this.start = start;
    this.startDigest = startDigest;
    this.end = start;
  }

  public long getStart() {
    return start;
  }

  public long getEnd() {
    return end;
  }

  public long getByteCount() {
    return byteCount;
  }

  public void append(RecordBatch batch) {
    if (batch.firstSeqNo() != end) {
      throw new IllegalStateException(
          "batch starts at " + batch.firstSeqNo() + " but the log ends at " + end);
    }
    batches.add(batch);
    end = batch.end();
    byteCount += batch.bytes().length;
  }

  /** Discards everything from {@code newEnd}, a record boundary in the window, on. */
  public void truncate(long newEnd) {
    while (end > newEnd) {
      RecordBatch last = batches.removeLast();
      end = last.firstSeqNo();
      byteCount -= last.bytes().length;
      if (end < newEnd) {
        append(last.slice(end, newEnd));
      }
    }
  }

  /** Returns whether {@code seqNo} is the end, or the start of a record in the window. */
  boolean isRecordBoundary(long seqNo) {
    return seqNo == end
        || (seqNo >= start && seqNo < end && batches.get(findBatch(seqNo)).findOffset(seqNo) >= 0);
  }

  /** Lists the batches that end at or before {@code seqNo}. */
  List<RecordBatch> listBatchesBefore(long seqNo) {
    return batches.stream().takeWhile(batch -> batch.end() <= seqNo).toList();
  }

  /** Releases the batches that end at or before {@code seqNo}. */
  public void evictBefore(long seqNo) {
    int count = 0;
    while (count < batches.size() && batches.get(count).end() <= seqNo) {
      RecordBatch batch = batches.get(count++);
      startDigest = batch.extendDigest(startDigest);
      start = batch.end();
      byteCount -= batch.bytes().length;
    }
    batches.subList(0, count).clear();
  }

  /** Returns a non-empty prefix of {@code [from, to)} that stops soon after {@code maxBytes}. */
  public RecordBatch read(long from, long to, int maxBytes) {
    int index = findBatch(from);
    RecordBatch first = batches.get(index);
    if (first.end() >= to) {
      return first.slice(from, to);
    }
    List<RecordBatch> parts = new ArrayList<>();
    long size = 0;
    for (long position = from; position < to && size < maxBytes; index++) {
      RecordBatch batch = batches.get(index);
      RecordBatch part = batch.slice(position, Math.min(to, batch.end()));
      parts.add(part);
      size += part.bytes().length;
      position = part.end();
    }
    return RecordBatch.concatenate(parts);
  }

  /** Returns the digest before {@code seqNo}, or null if that is no record boundary in memory. */
  public @Nullable Long findDigest(long seqNo) {
    long position = start;
    long digest = startDigest;
    for (int index = 0; index < batches.size() && position < seqNo; index++) {
      RecordCursor cursor = batches.get(index).openCursor();
      while (position < seqNo && cursor.next()) {
        digest = cursor.extendDigest(digest);
        position = cursor.end();
      }
    }
    return position == seqNo ? digest : null;
  }

  private int findBatch(long seqNo) {
    int low = 0;
    int high = batches.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (batches.get(middle).end() <= seqNo) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
