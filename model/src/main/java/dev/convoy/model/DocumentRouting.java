package dev.convoy.model;

import dev.convoy.model.proto.IndexInfo;

/** Maps a document id to its shard. Stored data depends on this function: never change it. */
public final class DocumentRouting {
  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private DocumentRouting() {}

  /** Returns the shard that a generated id names, or else the one that the id hashes to. */
  public static ShardId selectShard(IndexInfo index, String id) {
    int shardCount = index.getShardCount();
    if (shardCount == 1) {
      return new ShardId(index.getUuid(), 0);
    }
    GeneratedId generated = GeneratedId.parse(id, index.getUuid());
    for (int i = 0; generated == null && i < index.getMergedUuidsCount(); i++) {
      generated = GeneratedId.parse(id, index.getMergedUuids(i));
    }
    if (generated != null && generated.shardId().shard() < shardCount) {
      return new ShardId(index.getUuid(), generated.shardId().shard());
    }
    // The Java specification fixes String.hashCode; the multiplication spreads similar ids.
    long hash = (id.hashCode() * GOLDEN_RATIO_MULTIPLIER) >>> Integer.SIZE;
    return new ShardId(index.getUuid(), (int) ((hash * shardCount) >>> Integer.SIZE));
  }
}
