package dev.convoy.model;

import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * A document id that derives from the operation's origin, so it is neither sent nor indexed.
 *
 * @param epoch 0 unless the branch has the initial feature level. Every promotion begins an
 *     incarnation, which therefore identifies the branch alone.
 * @param term the {@link Branch#incarnation}
 */
public record GeneratedId(ShardId shardId, long epoch, long term, long seqNo) {
  private static final int MAX_BYTES = 48;
  private static final int MIN_TEXT_LENGTH = 16;
  private static final int BITS_PER_CHARACTER = 6;

  public GeneratedId {
    epoch = term < Branch.MIN_INCARNATION ? epoch : 0;
  }

  /** Returns the id that {@code text} spells, or null if it is no generated id of that index. */
  public static @Nullable GeneratedId parse(String text, long indexUuid) {
    GeneratedId id = parseWithPrefix(text, indexUuid, Long.SIZE);
    return id != null && id.shardId.indexUuid() == indexUuid ? id : null;
  }

  /** Returns the id that {@code text} spells, or null if it is no generated id. */
  public static @Nullable GeneratedId parseOfAnyIndex(String text) {
    return parseWithPrefix(text, 0, 0);
  }

  /**
   * Returns the id that {@code text} spells, or null unless its index UUID has the low {@code
   * bitCount} bits of {@code indexUuid}. The comparison is exact only for a multiple of 24 bits.
   */
  static @Nullable GeneratedId parseWithPrefix(String text, long indexUuid, int bitCount) {
    if (text.length() < MIN_TEXT_LENGTH
        || !text.regionMatches(
            0,
            new GeneratedId(new ShardId(indexUuid, 0), 0, 0, 0).toString(),
            0,
            bitCount / BITS_PER_CHARACTER)) {
      return null;
    }
    try {
      var input = new ByteReader(Base64.getUrlDecoder().decode(text));
      var id =
          new GeneratedId(
              input.readShardId(), input.readVarLong(), input.readVarLong(), input.readVarLong());
      return id.toString().equals(text) ? id : null;
    } catch (IllegalArgumentException | CorruptDataException notGenerated) {
      return null;
    }
  }

  @Override
  public String toString() {
    var output = new ByteWriter(MAX_BYTES);
    output.writeShardId(shardId);
    output.writeVarLong(epoch);
    output.writeVarLong(term);
    output.writeVarLong(seqNo);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }
}
