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
 * deletes and no-op updates. Only tail merges and external versions need it, so it is built on
 * demand and never stored.
 */
public final class TombstoneIndex {

  private static final int PAGE_BYTES = 1 << 20;

  private final long firstSeqNo;
  private final long end;

  /** Sorted. The upper half is the id's hash, and the lower half the operation's index. */
  private final long[] entries;

  private TombstoneIndex(long firstSeqNo, long end, long[] entries) {
    this.end = end;
    this.firstSeqNo = firstSeqNo;
    this.entries = entries;
  }

  /** Reads all of {@code history}. */
  public static TombstoneIndex build(History history) {
    return new TombstoneIndex(history.firstSeqNo(), history.firstSeqNo(), new long[0])
        .extendTo(history);
  }

  /** Returns an index that covers {@code history}, and reads only the records that this lacks. */
  public TombstoneIndex extendTo(History history) {
    if (history.end() <= end) {
      return this;
    }
    LongStream.Builder added = LongStream.builder();
    for (long seqNo = end; seqNo < history.end(); ) {
      RecordBatch page = requireNonNull(history.readSlice(seqNo, PAGE_BYTES)).batch();
      for (RecordCursor record = page.openCursor(); record.next(); ) {
        Operation.forEachInRecord(
            record,
            operation -> {
              String id = operation.kind() == Operation.Kind.INDEX ? null : operation.id();
              if (id != null) {
                added.add(computeKey(id) + (operation.seqNo() - history.firstSeqNo()));
              }
            });
      }
      seqNo = page.end();
    }
    // The sort merges the two ascending runs.
    return new TombstoneIndex(
        firstSeqNo,
        history.end(),
        LongStream.concat(Arrays.stream(entries), added.build().sorted()).sorted().toArray());
  }

  /** Indexes {@code ids} by their position, which takes the place of a sequence number. */
  public static TombstoneIndex build(Stream<String> ids) {
    long[] entries = ids.mapToLong(TombstoneIndex::computeKey).toArray();
    Arrays.setAll(entries, position -> entries[position] + position);
    Arrays.sort(entries);
    return new TombstoneIndex(0, entries.length, entries);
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
