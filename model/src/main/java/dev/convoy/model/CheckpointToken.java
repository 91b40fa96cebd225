package dev.convoy.model;

import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * The {@code _checkpoint} of a write response. A copy whose applied end has reached its shard's
 * entry holds the write, in any region, unless a promotion has forked the history.
 *
 * <p>The text is URL-safe Base64 of: version, epoch, entry count, (shard id, end) entries, CRC32C.
 *
 * @param epoch at most the epoch in which any of the writes was logged
 */
public record CheckpointToken(long epoch, Map<ShardId, Long> committedEnds) {
  private static final int VERSION = 1;
  private static final int TYPICAL_ENTRY_BYTES = 14;

  /** Parses one token, or several separated by commas. Malformed text fails with status 400. */
  public static CheckpointToken parse(String text) {
    Map<ShardId, Long> committedEnds = new LinkedHashMap<>();
    long epoch = Long.MAX_VALUE;
    try {
      for (String token : text.split(",", -1)) {
        var input = new ByteReader(Base64.getUrlDecoder().decode(token));
        epoch = Math.min(epoch, readEntries(input, committedEnds));
      }
    } catch (IllegalArgumentException | CorruptDataException malformed) {
      throw ConvoyException.illegalArgument(
          "[min_checkpoint] is not the [_checkpoint] of a write response: "
              + malformed.getMessage());
    }
    return new CheckpointToken(epoch, Collections.unmodifiableMap(committedEnds));
  }

  @Override
  public String toString() {
    var output = new ByteWriter((committedEnds.size() + 1) * TYPICAL_ENTRY_BYTES);
    output.writeByte(VERSION);
    output.writeVarLong(epoch);
    output.writeVarLong(committedEnds.size());
    committedEnds.forEach(
        (shardId, end) -> {
          output.writeShardId(shardId);
          output.writeVarLong(end);
        });
    output.writeVarLong(computeChecksum(output.array(), output.length()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  /** Returns the token's epoch. */
  private static long readEntries(ByteReader input, Map<ShardId, Long> committedEnds) {
    int version = input.readByte();
    if (version != VERSION) {
      throw new CorruptDataException("unknown token version " + version);
    }
    long epoch = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      committedEnds.merge(input.readShardId(), input.readVarLong(), Math::max);
    }
    long expectedChecksum = computeChecksum(input.array(), input.position());
    if (input.readVarLong() != expectedChecksum || input.remaining() != 0) {
      throw new CorruptDataException("checksum mismatch");
    }
    return epoch;
  }

  private static long computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
