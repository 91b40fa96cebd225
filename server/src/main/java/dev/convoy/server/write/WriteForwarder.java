package dev.convoy.server.write;

import dev.convoy.model.MemoryBudget;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Both ends of {@link Action#SHARD_WRITE}. Writes for this node skip the codec. */
public final class WriteForwarder implements PrimarySender {
  private final String nodeName;
  private final Transport transport;
  private final Function<List<ShardWrite>, CompletableFuture<List<ShardWriteResponse>>> localWriter;
  private final RequestLeases leases;
  private final MemoryBudget budget;

  /** Registers the request handler. {@code budget} holds the writes that other nodes forward. */
  public WriteForwarder(
      String nodeName,
      Transport transport,
      Function<List<ShardWrite>, CompletableFuture<List<ShardWriteResponse>>> localWriter,
      RequestLeases leases,
      MemoryBudget budget) {
    this.nodeName = nodeName;
    this.transport = transport;
    this.localWriter = localWriter;
    this.leases = leases;
    this.budget = budget;
    transport.registerRequestHandler(Action.SHARD_WRITE, (_, payload) -> handleRequest(payload));
  }

  @Override
  public CompletableFuture<List<ShardWriteResponse>> send(
      NodeInfo node, List<ShardWrite> writes, Duration timeout) {
    if (node.getName().equals(nodeName)) {
      // Until this future completes, a waiting primary keeps the whole request reachable.
      return CompletableFuture.completedFuture(writes)
          .thenCompose(this::writeLocally)
          .completeOnTimeout(
              Collections.nCopies(writes.size(), new ShardWriteResponse.Retry(true)),
              timeout.toNanos(),
              TimeUnit.NANOSECONDS);
    }
    byte[] payload = ShardWriteCodec.encodeRequest(writes);
    return transport
        .request(node.getTransportAddress(), Action.SHARD_WRITE, payload, timeout)
        .thenApply(
            answer ->
                ShardWriteCodec.decodeResponses(
                    answer, reading -> leases.recordReading(node.getTransportAddress(), reading)));
  }

  /** A node that stops closes its workers before its transport. A rejected task logged nothing. */
  private CompletableFuture<List<ShardWriteResponse>> writeLocally(List<ShardWrite> writes) {
    try {
      return localWriter.apply(writes);
    } catch (RejectedExecutionException _) {
      return CompletableFuture.completedFuture(
          Collections.nCopies(writes.size(), new ShardWriteResponse.Retry(false)));
    }
  }

  private CompletableFuture<byte[]> handleRequest(byte[] payload) {
    int reservedBytes = payload.length;
    budget.reserve(reservedBytes);
    return CompletableFuture.completedFuture(payload)
        .thenApply(ShardWriteCodec::decodeRequest)
        .thenCompose(this::writeLocally)
        .thenApply(responses -> ShardWriteCodec.encodeResponses(responses, leases.readClock()))
        .whenComplete((_, _) -> budget.release(reservedBytes));
  }
}
