package dev.convoy.protocol.replication;

import dev.convoy.model.ShardId;

/**
 * A lasting failure of one copy. A full disk is none.
 *
 * @param blocksProgress whether the copy can no longer apply or flush. Otherwise a read failed.
 */
public record CopyFailure(ShardId shardId, long copyId, boolean blocksProgress, String cause) {}
