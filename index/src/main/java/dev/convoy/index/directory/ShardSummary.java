package dev.convoy.index.directory;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The operations below {@code end} of one copy, whose terms are in exactly one run.
 *
 * @param key orders summaries by stream and then by age, so a term's ordinals are close together
 */
public record ShardSummary(
    long key,
    ShardId shardId,
    long copyId,
    long end,
    long minTimestamp,
    long maxTimestamp,
    FieldSets fields) {
  private static final int SEQUENCE_BITS = 40;

  /**
   * What a lookup must know of a shard's mapping and data.
   *
   * @param uncovered the mapped fields that are not indexed keywords, and each disabled object's
   *     name followed by a dot
   * @param multiValued the covered fields in which some document has several values
   */
  public record FieldSets(Set<String> uncovered, Set<String> multiValued) {
    /** Returns the entries of {@link #uncovered} that would apply to {@code field}. */
    static List<String> listUncoveredKeys(String field) {
      List<String> keys = new ArrayList<>(List.of(field, field + "."));
      for (int end = field.indexOf('.'); end >= 0; end = field.indexOf('.', end + 1)) {
        keys.add(field.substring(0, end + 1));
      }
      return keys;
    }
  }

  static long createKey(String stream, long sequence) {
    return ((long) stream.hashCode() << SEQUENCE_BITS | sequence) & Long.MAX_VALUE;
  }

  long getStreamHash() {
    return key >>> SEQUENCE_BITS;
  }

  long getSequence() {
    return key & ((1L << SEQUENCE_BITS) - 1);
  }

  static void writeAll(List<ShardSummary> summaries, ByteWriter output) {
    Map<FieldSets, Integer> fieldSetIndices = new HashMap<>();
    output.writeVarLong(summaries.size());
    for (ShardSummary summary : summaries) {
      boolean isNew = fieldSetIndices.putIfAbsent(summary.fields, fieldSetIndices.size()) == null;
      output.writeVarLong(Objects.requireNonNull(fieldSetIndices.get(summary.fields)));
      if (isNew) {
        writeNames(summary.fields.uncovered, output);
        writeNames(summary.fields.multiValued, output);
      }
      output.writeLong(summary.key);
      output.writeShardId(summary.shardId);
      output.writeVarLong(summary.copyId);
      output.writeVarLong(summary.end);
      output.writeZigZag(summary.minTimestamp);
      output.writeZigZag(summary.maxTimestamp);
    }
  }

  static List<ShardSummary> readAll(ByteReader input) {
    var fieldSets = new ArrayList<FieldSets>();
    var summaries = new ArrayList<ShardSummary>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      int fieldSetIndex = input.readVarInt();
      if (fieldSetIndex > fieldSets.size()) {
        throw new CorruptDataException(
            "field set index " + fieldSetIndex + " exceeds " + fieldSets.size());
      }
      if (fieldSetIndex == fieldSets.size()) {
        fieldSets.add(new FieldSets(readNames(input), readNames(input)));
      }
      summaries.add(
          new ShardSummary(
              input.readLong(),
              input.readShardId(),
              input.readVarLong(),
              input.readVarLong(),
              input.readZigZag(),
              input.readZigZag(),
              fieldSets.get(fieldSetIndex)));
    }
    return summaries;
  }

  private static void writeNames(Set<String> names, ByteWriter output) {
    output.writeVarLong(names.size());
    names.forEach(output::writeString);
  }

  private static Set<String> readNames(ByteReader input) {
    return Set.copyOf(Stream.generate(input::readString).limit(input.readCount()).toList());
  }
}
