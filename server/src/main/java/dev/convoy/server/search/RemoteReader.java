package dev.convoy.server.search;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.WireLists;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Both ends of a read on another node. A request is: version, the read, timeout, targets,
 * requirements and whether it may be declined. A response is a {@link ReadOutcome}.
 */
record RemoteReader(Transport transport, LocalReader localReader, ReadExecutor executor) {
  private static final int VERSION = 2;
  private static final int INITIAL_BUFFER_BYTES = 1_024;
  private static final int MAX_INLINE_RESPONSE_BYTES = 64 << 10;

  /** Serves the reads that {@code parser} decodes. */
  void registerRead(Action action, Function<ByteReader, ShardRead<?>> parser) {
    transport.registerRequestHandler(
        action,
        (_, payload) -> {
          ByteReader input = openRequest(action, payload);
          return executor.admitInline(payload.length, () -> serveRead(parser.apply(input), input));
        });
  }

  /** Runs {@code handler} on a search thread for each message that {@link #sendRequest} sent. */
  void registerHandler(Action action, Function<ByteReader, CompletableFuture<byte[]>> handler) {
    transport.registerRequestHandler(
        action,
        (_, payload) -> {
          ByteReader input = openRequest(action, payload);
          return executor.admit(() -> handler.apply(input));
        });
  }

  CompletableFuture<byte[]> sendRequest(
      NodeInfo node, Action action, Duration timeout, Consumer<ByteWriter> payloadWriter) {
    var output = new ByteWriter(INITIAL_BUFFER_BYTES);
    output.writeByte(VERSION);
    payloadWriter.accept(output);
    return transport.request(node.getTransportAddress(), action, output.toByteArray(), timeout);
  }

  /** A small response to a read that an I/O thread sent completes on the transport's I/O thread. */
  <R> CompletableFuture<ReadOutcome<R>> read(
      NodeInfo node, NodeRequest<R> request, SearchBudget budget) {
    long timeoutNanos = Math.max(1, budget.getRemainingNanos());
    Consumer<ByteWriter> payloadWriter =
        output -> {
          request.read().writeTo(output);
          output.writeVarLong(timeoutNanos);
          WireLists.writeList(output, request.targets(), ShardTarget::writeTo);
          request.requirements().writeTo(output);
          output.writeBoolean(request.mayBeDeclined());
        };
    boolean isInline = request.read().isShort() && !executor.isSearchThread();
    return sendRequest(
            node, request.read().getAction(), Duration.ofNanos(timeoutNanos), payloadWriter)
        .thenCompose(
            payload ->
                CompletableFuture.supplyAsync(
                    () -> {
                      budget.reserveBytes(payload.length);
                      return ReadOutcome.readFrom(new ByteReader(payload), request.read());
                    },
                    isInline && payload.length <= MAX_INLINE_RESPONSE_BYTES
                        ? Runnable::run
                        : executor));
  }

  private static ByteReader openRequest(Action action, byte[] payload) {
    var input = new ByteReader(payload);
    int version = input.readByte();
    if (version != VERSION) {
      throw new CorruptDataException("unknown version " + version + " of action " + action);
    }
    return input;
  }

  private <R> CompletableFuture<byte[]> serveRead(ShardRead<R> read, ByteReader input) {
    var budget = new SearchBudget(System.nanoTime() + input.readVarLong());
    var request =
        new NodeRequest<>(
            read,
            WireLists.readList(input, ShardTarget::readFrom),
            ReadRequirements.readFrom(input),
            input.readBoolean());
    return localReader
        .read(request, budget)
        .thenApply(
            outcome -> {
              var output = new ByteWriter(INITIAL_BUFFER_BYTES);
              outcome.writeTo(output, read);
              return output.toByteArray();
            })
        .whenComplete((_, _) -> budget.close());
  }
}
