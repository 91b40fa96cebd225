package dev.convoy.index.engine.column;

import static java.util.Objects.requireNonNull;

import dev.convoy.index.document.Operation;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds by id the operations of one history that have no document, and so no entry in a column:
 * deletes and no-op updates. Only tail merges need it, so it is built on demand and never stored.
 */
public final class TombstoneIndex {

  private static final int PAGE_BYTES = 1 << 20;

  private final long firstSeqNo;

  /** Sorted. The upper half is the id's hash, and the lower half the operation's index. */
  private final long[] entries;

  private TombstoneIndex(long firstSeqNo, long[] entries) {
    this.firstSeqNo = firstSeqNo;
    this.entries = entries;
  }

  /** Reads all of {@code history}. */
  public static TombstoneIndex build(History history) {
    LongStream.Builder entries = LongStream.builder();
    for (long seqNo = history.firstSeqNo(); seqNo < history.end(); ) {
      RecordBatch page = requireNonNull(history.readSlice(seqNo, PAGE_BYTES)).batch();
      for (RecordCursor record = page.openCursor(); record.next(); ) {
        Operation.forEachInRecord(
            record,
            operation -> {
              String id = operation.kind() == Operation.Kind.INDEX ? null : operation.id();
              if (id != null) {
                entries.add(computeKey(id) + (operation.seqNo() - history.firstSeqNo()));
              }
            });
      }
      seqNo = page.end();
    }
    return new TombstoneIndex(history.firstSeqNo(), entries.build().sorted().toArray());
  }

  /** Indexes {@code ids} by their position, which takes the place of a sequence number. */
  public static TombstoneIndex build(Stream<String> ids) {
    long[] entries = ids.mapToLong(TombstoneIndex::computeKey).toArray();
    Arrays.setAll(entries, position -> entries[position] + position);
    Arrays.sort(entries);
    return new TombstoneIndex(0, entries);
  }

  /** Returns the argument of {@link #listCandidates} for {@code id}. */
  public static long computeKey(String id) {
    return (long) ByteBuffer.wrap(ColumnSet.computeIdTerm(id).bytes).getInt() << Integer.SIZE;
  }

  /**
   * Returns the sequence numbers from {@code fromSeqNo} on whose id has this key. Ids may share a
   * key.
   */
  public LongStream listCandidates(long key, long fromSeqNo) {
    int position =
        Arrays.binarySearch(
            entries, key + Math.clamp(fromSeqNo - firstSeqNo, 0, Integer.MAX_VALUE));
    return Arrays.stream(entries, position < 0 ? -position - 1 : position, entries.length)
        .takeWhile(entry -> entry >> Integer.SIZE == key >> Integer.SIZE)
        .map(entry -> firstSeqNo + (entry - key));
  }
}
