package dev.convoy.protocol.replication;

import dev.convoy.model.ShardId;

/** The state of one copy is inconsistent. That copy fails, and the node continues. */
final class CopyInvariantException extends IllegalStateException {
  final ShardId shardId;

  CopyInvariantException(ShardId shardId, String message) {
    super(message);
    this.shardId = shardId;
  }
}
