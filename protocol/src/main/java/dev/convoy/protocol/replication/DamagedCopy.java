package dev.convoy.protocol.replication;

import dev.convoy.model.ShardId;

/** A copy on this node that is not healthy. */
public record DamagedCopy(ShardId shardId, CopyHealth health, String cause) {}
