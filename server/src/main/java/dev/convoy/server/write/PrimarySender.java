package dev.convoy.server.write;

import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Delivers writes to the node that holds their primaries. */
@FunctionalInterface
public interface PrimarySender {
  /** Completes with one response per write. Reports every failure through the future. */
  CompletableFuture<List<ShardWriteResponse>> send(
      NodeInfo node, List<ShardWrite> writes, Duration timeout);
}
