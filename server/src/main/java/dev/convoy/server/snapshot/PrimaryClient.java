package dev.convoy.server.snapshot;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyRequest;
import dev.convoy.model.proto.CopyStatus;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Runs an operation on the copies of some shards. */
@FunctionalInterface
public interface PrimaryClient {
  /** Completes with what each primary has answered, which may be an error. */
  CompletableFuture<Map<ShardId, CopyStatus>> runOperation(
      CopyRequest.Operation operation, Set<ShardId> shardIds);
}
