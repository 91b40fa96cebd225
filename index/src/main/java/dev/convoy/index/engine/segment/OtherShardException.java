package dev.convoy.index.engine.segment;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;

/** A segment file is readable, but carries another shard's id than the expected one. */
public final class OtherShardException extends CorruptDataException {
  private OtherShardException(String message) {
    super(message);
  }

  static void checkShard(SegmentName name, ShardId expected, ShardId actual) {
    if (!actual.equals(expected)) {
      throw new OtherShardException(
          "%s of shard %s belongs to shard %s".formatted(name, expected, actual));
    }
  }
}
