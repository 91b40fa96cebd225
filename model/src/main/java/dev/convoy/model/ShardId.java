package dev.convoy.model;

import dev.convoy.model.proto.ShardKey;
import java.util.HexFormat;

/** Identifies a shard in every cluster that holds a copy of it. */
public record ShardId(long indexUuid, int shard) implements Comparable<ShardId> {
  public static ShardId fromKey(ShardKey key) {
    return new ShardId(key.getIndexUuid(), key.getShard());
  }

  /** Returns an index UUID as the REST API, file names and object keys spell it. */
  public static String formatUuid(long indexUuid) {
    return HexFormat.of().toHexDigits(indexUuid);
  }

  /** The inverse of {@link #toString}. */
  public static ShardId parse(String text) {
    return new ShardId(
        HexFormat.fromHexDigitsToLong(text, 0, 16), Integer.parseInt(text.substring(17)));
  }

  public ShardKey toKey() {
    return ShardKey.newBuilder().setIndexUuid(indexUuid).setShard(shard).build();
  }

  @Override
  public int compareTo(ShardId other) {
    int order = Long.compare(indexUuid, other.indexUuid);
    return order != 0 ? order : Integer.compare(shard, other.shard);
  }

  @Override
  public String toString() {
    return formatUuid(indexUuid) + "-" + shard;
  }
}
