package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The immutable contents of a shard up to one record; it stands in for the search index. Only the
 * primary that logs a record creates its instance, so equal contents are identical objects.
 */
final class History {
  static final History EMPTY = new History(null, RecordBatch.empty(0), 0, 0);

  final RecordBatch lastRecord;
  final long epoch;
  final long digest;

  /** Identifies the last record's write, which a later leader may log again in another record. */
  final int writeId;

  private final @Nullable History parent;
  private final BigInteger writeIdBits;

  private History(@Nullable History parent, RecordBatch lastRecord, long epoch, int writeId) {
    this.parent = parent;
    this.lastRecord = lastRecord;
    this.epoch = epoch;
    this.writeId = writeId;
    digest = parent == null ? 0 : lastRecord.extendDigest(parent.digest);
    writeIdBits = parent == null ? BigInteger.ZERO : parent.writeIdBits.setBit(writeId);
  }

  History append(RecordBatch record, long recordEpoch, int recordWriteId) {
    return new History(this, record, recordEpoch, recordWriteId);
  }

  long getEnd() {
    return lastRecord.end();
  }

  History getParent() {
    return requireNonNull(parent);
  }

  boolean containsWrite(int id) {
    return writeIdBits.testBit(id);
  }

  boolean containsWrites(History other) {
    return other.writeIdBits.andNot(writeIdBits).signum() == 0;
  }

  /** Returns the prefixes that end after {@code seqNo}, shortest first. */
  List<History> listRecordsFrom(long seqNo) {
    List<History> prefixes = new ArrayList<>();
    for (History prefix = this; prefix.getEnd() > seqNo; prefix = prefix.getParent()) {
      prefixes.add(prefix);
    }
    return prefixes.reversed();
  }

  History findSharedPrefix(History other) {
    History own = this;
    History theirs = other;
    while (!own.equals(theirs)) {
      if (own.getEnd() > theirs.getEnd()) {
        own = own.getParent();
      } else {
        theirs = theirs.getParent();
      }
    }
    return own;
  }

  /** Returns null if no record starts at {@code fromSeqNo}. */
  @Nullable HistorySlice readSlice(long fromSeqNo, int maxBytes) {
    List<History> suffix = listRecordsFrom(fromSeqNo);
    History prefix = suffix.isEmpty() ? this : suffix.getFirst().getParent();
    if (prefix.getEnd() != fromSeqNo) {
      return null;
    }
    List<RecordBatch> records = new ArrayList<>(List.of(RecordBatch.empty(fromSeqNo)));
    int byteCount = 0;
    for (int index = 0; index < suffix.size() && byteCount < maxBytes; index++) {
      records.add(suffix.get(index).lastRecord);
      byteCount += records.getLast().bytes().length;
    }
    return new HistorySlice(prefix.digest, RecordBatch.concatenate(records));
  }

  @Override
  public String toString() {
    return "history(end %d, epoch %d, digest %08x)".formatted(getEnd(), epoch, digest >>> 32);
  }
}
