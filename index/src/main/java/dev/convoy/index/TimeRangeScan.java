package dev.convoy.index;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.proto.TimeRangeSet;
import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.LongBitSet;

/** Implements {@link ShardIndex#scanTimeRanges} on the timestamp column. */
final class TimeRangeScan {
  private static final int PAGE_BYTES = 4 << 10;

  private final TimeRanges.Builder ranges = new TimeRanges.Builder();
  private final TimeRangeSet excluded;

  /** The operations whose timestamp the column does not have. There are usually none. */
  private final LongBitSet unreadSeqNos;

  private TimeRangeScan(long end, TimeRangeSet excluded) {
    this.excluded = excluded;
    unreadSeqNos = new LongBitSet(end + 1);
    // The bit at the end stops every search.
    unreadSeqNos.set(0, end + 1);
  }

  static TimeRangeSet scanShard(ShardIndex index, TimeRangeSet excluded) throws IOException {
    try (ShardSnapshot snapshot = index.acquireSnapshot()) {
      var scan = new TimeRangeScan(snapshot.getEnd(), excluded);
      for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
        scan.readColumn(leaf.reader());
      }
      if (scan.unreadSeqNos.nextSetBit(0) < snapshot.getEnd()) {
        scan.readHistory(index, snapshot.getEnd());
      }
      return scan.ranges.build();
    }
  }

  private void addTimestamp(long millis) {
    if (!TimeRanges.contains(excluded, millis)) {
      ranges.add(millis);
    }
  }

  private void readColumn(LeafReader reader) throws IOException {
    SortedNumericDocValues timestamps = DocValues.getSortedNumeric(reader, Mapping.TIMESTAMP_FIELD);
    NumericDocValues seqNos = DocValues.getNumeric(reader, ShardSnapshot.SEQ_NO_FIELD);
    for (int document = 0; document < reader.maxDoc(); document++) {
      if (timestamps.advanceExact(document) && seqNos.advanceExact(document)) {
        addTimestamp(timestamps.nextValue());
        unreadSeqNos.clear(seqNos.longValue());
      }
    }
  }

  private void readHistory(ShardIndex index, long end) throws IOException {
    try (RecordSnapshot records = index.acquireRecords()) {
      for (long seqNo = unreadSeqNos.nextSetBit(0); seqNo < end; ) {
        IdPage page = records.listIds(seqNo, PAGE_BYTES);
        page.idsBySeqNo().headMap(end).values().stream()
            .map(id -> records.findRecord(id).origins().event())
            .filter(EventVersion::isPresent)
            .forEach(event -> addTimestamp(event.timestampMillis()));
        seqNo = unreadSeqNos.nextSetBit(Math.min(end, page.end()));
      }
    }
  }
}
