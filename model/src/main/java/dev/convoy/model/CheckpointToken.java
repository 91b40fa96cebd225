package dev.convoy.model;

import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * The {@code _checkpoint} of a write response. A copy whose applied end has reached its shard's
 * entry holds the write, in any region.
 *
 * <p>The text is URL-safe Base64 of: version, entry count, (shard id, end) entries, CRC32C.
 */
public record CheckpointToken(Map<ShardId, Long> committedEnds) {
  private static final int VERSION = 1;
  private static final int TYPICAL_ENTRY_BYTES = 14;

  /** Parses one token, or several separated by commas. Malformed text fails with status 400. */
  public static CheckpointToken parse(String text) {
    Map<ShardId, Long> committedEnds = new LinkedHashMap<>();
    try {
      for (String token : text.split(",", -1)) {
        readEntries(new ByteReader(Base64.getUrlDecoder().decode(token)), committedEnds);
      }
    } catch (IllegalArgumentException | CorruptDataException malformed) {
      throw ConvoyException.illegalArgument(
          "[min_checkpoint] is not the [_checkpoint] of a write response: "
              + malformed.getMessage());
    }
    return new CheckpointToken(Collections.unmodifiableMap(committedEnds));
  }

  @Override
  public String toString() {
    var output = new ByteWriter((committedEnds.size() + 1) * TYPICAL_ENTRY_BYTES);
    output.writeByte(VERSION);
    output.writeVarLong(committedEnds.size());
    committedEnds.forEach(
        (shardId, end) -> {
          output.writeShardId(shardId);
          output.writeVarLong(end);
        });
    output.writeVarLong(computeChecksum(output.array(), output.length()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  private static void readEntries(ByteReader input, Map<ShardId, Long> committedEnds) {
    int version = input.readByte();
    if (version != VERSION) {
      throw new CorruptDataException("unknown token version " + version);
    }
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      committedEnds.merge(input.readShardId(), input.readVarLong(), Math::max);
    }
    long expectedChecksum = computeChecksum(input.array(), input.position());
    if (input.readVarLong() != expectedChecksum || input.remaining() != 0) {
      throw new CorruptDataException("checksum mismatch");
    }
  }

  private static long computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
