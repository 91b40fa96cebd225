package dev.convoy.server.read.coordinator;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.read.local.ReadExecutor;
import dev.convoy.transport.Action;
import dev.convoy.transport.Peer;
import dev.convoy.transport.Transport;
import io.netty.util.Timeout;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Cancels the parts of a read on other nodes once its coordinator no longer needs them. */
public final class RemoteCancellation {
  /** The id of a read that cannot be cancelled. */
  static final long NO_ID = 0;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Transport transport;
  private final ReadExecutor executor;
  private final AtomicLong lastReadId = new AtomicLong();
  private final Map<ReadKey, AtomicBoolean> servedReads = new ConcurrentHashMap<>();

  private record ReadKey(String coordinatorAddress, long readId) {}

  public RemoteCancellation(Transport transport, ReadExecutor executor) {
    this.transport = transport;
    this.executor = executor;
    transport.registerMessageHandler(
        Action.CANCEL_READ,
        (peer, payload) ->
            cancelRead(new ReadKey(peer.address(), new ByteReader(payload).readVarLong())));
    transport.addDisconnectListener(
        address ->
            servedReads.keySet().stream()
                .filter(key -> key.coordinatorAddress.equals(address))
                .forEach(this::cancelRead));
  }

  long allocateReadId() {
    return lastReadId.incrementAndGet();
  }

  /**
   * Cancels the read on {@code node} if {@code budget} is cancelled before {@code response}
   * arrives.
   */
  void watchRead(NodeInfo node, long readId, SearchBudget budget, CompletableFuture<?> response) {
    Runnable poll =
        () -> {
          if (!budget.isCancelled()) {
            watchRead(node, readId, budget, response);
          } else if (!response.isDone()) {
            var output = new ByteWriter(Long.BYTES);
            output.writeVarLong(readId);
            transport.send(node.getTransportAddress(), Action.CANCEL_READ, output.toByteArray());
          }
        };
    Timeout timer = executor.scheduleCoarsely(poll, POLL_INTERVAL_NANOS);
    var _ = response.whenComplete((_, _) -> timer.cancel());
  }

  /** Runs {@code read} for {@code coordinator}, and passes it whether it has been cancelled. */
  <T> CompletableFuture<T> serveRead(
      Peer coordinator, long readId, Function<BooleanSupplier, CompletableFuture<T>> read) {
    var key = new ReadKey(coordinator.address(), readId);
    var isCancelled = new AtomicBoolean();
    if (readId != NO_ID) {
      servedReads.put(key, isCancelled);
    }
    return CompletableFuture.<BooleanSupplier>completedFuture(isCancelled::get)
        .thenCompose(read)
        .whenComplete((_, _) -> servedReads.remove(key, isCancelled));
  }

  private void cancelRead(ReadKey key) {
    AtomicBoolean isCancelled = servedReads.get(key);
    if (isCancelled != null) {
      isCancelled.set(true);
    }
  }
}
