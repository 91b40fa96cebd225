package dev.convoy.server.reconcile;

import dev.convoy.model.ShardId;

/**
 * An acknowledged write that lost against another leader's write.
 *
 * @param key unique within the shard, and the same whenever the conflict is found again
 * @param source empty for a delete
 */
record Conflict(ShardId shardId, String key, String documentId, byte[] source, String reason) {}
