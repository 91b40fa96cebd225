package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ShardId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The identity and the document order of a sealed segment.
 *
 * @param maxValueCount the length of the longest array, which determines a rewrite's heap
 * @param sortKeys the keys that order the documents before their sequence numbers
 */
record SealedSummary(
    ShardId shardId,
    long firstSeqNo,
    long end,
    int documentCount,
    int maxValueCount,
    List<SortKey> sortKeys) {

  static final SortKey NEWEST_FIRST = new SortKey(ColumnSet.TIMESTAMP_FIELD, true);

  record SortKey(String field, boolean isDescending) {}

  static SealedSummary readFrom(ByteReader input) {
    return new SealedSummary(
        input.readShardId(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarInt(),
        input.readVarInt(),
        IntStream.range(0, input.readCount())
            .mapToObj(_ -> new SortKey(input.readString().intern(), input.readBoolean()))
            .toList());
  }

  void writeTo(ByteWriter output) {
    output.writeShardId(shardId);
    output.writeVarLong(firstSeqNo);
    output.writeVarLong(end);
    output.writeVarLong(documentCount);
    output.writeVarLong(maxValueCount);
    output.writeVarLong(sortKeys.size());
    for (SortKey key : sortKeys) {
      output.writeString(key.field);
      output.writeBoolean(key.isDescending);
    }
  }

  boolean isSortedByTimestamp() {
    return sortKeys.indexOf(NEWEST_FIRST) == 0;
  }
}
