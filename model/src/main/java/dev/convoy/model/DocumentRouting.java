package dev.convoy.model;

import dev.convoy.model.proto.IndexInfo;

/**
 * Maps a document id to its shard. Stored data depends on this function: never change it.
 *
 * <p>The low bits of an index UUID are its routing tag. Indices with the same tag and shard count
 * route every id alike, each other's generated ids included, so they can be merged shard by shard.
 */
public final class DocumentRouting {
  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int TAG_BITS = 24;
  private static final long TAG_MASK = (1L << TAG_BITS) - 1;

  private DocumentRouting() {}

  /** Returns {@code uuid} with the tag that every cluster derives from the other arguments. */
  public static long applyTag(long uuid, String indexName, int shardCount) {
    long key = ((long) shardCount << Integer.SIZE) + indexName.hashCode();
    return (uuid & ~TAG_MASK) | ((key * GOLDEN_RATIO_MULTIPLIER) >>> (Long.SIZE - TAG_BITS));
  }

  /** Returns whether every id has the same shard number in both indices. */
  public static boolean haveSameRouting(IndexInfo first, IndexInfo second) {
    return first.getShardCount() == second.getShardCount()
        && (first.getShardCount() == 1
            || ((ClusterState.getSourceUuid(first) ^ ClusterState.getSourceUuid(second)) & TAG_MASK)
                == 0);
  }

  /** Returns the shard that a generated id names, or else the one that the id hashes to. */
  public static ShardId selectShard(IndexInfo index, String id) {
    int shardCount = index.getShardCount();
    if (shardCount == 1) {
      return new ShardId(index.getUuid(), 0);
    }
    long sourceUuid = ClusterState.getSourceUuid(index);
    GeneratedId generated = GeneratedId.parseWithPrefix(id, sourceUuid, TAG_BITS);
    // UUIDs of the initial feature level are wholly random, so their tags match only by chance.
    if (generated != null
        && generated.shardId().shard() < shardCount
        && (generated.shardId().indexUuid() == sourceUuid
            || generated.term() >= Branch.MIN_INCARNATION)) {
      return new ShardId(index.getUuid(), generated.shardId().shard());
    }
    // The Java specification fixes String.hashCode; the multiplication spreads similar ids.
    long hash = (id.hashCode() * GOLDEN_RATIO_MULTIPLIER) >>> Integer.SIZE;
    return new ShardId(index.getUuid(), (int) ((hash * shardCount) >>> Integer.SIZE));
  }
}
