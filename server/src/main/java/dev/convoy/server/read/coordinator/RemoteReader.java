package dev.convoy.server.read.coordinator;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.WireLists;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.JsonTreeSize;
import dev.convoy.model.MemoryAccount;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.read.local.LocalReader;
import dev.convoy.server.read.local.NodeRequest;
import dev.convoy.server.read.local.ReadExecutor;
import dev.convoy.server.read.local.ReadOutcome;
import dev.convoy.server.read.local.ReadRequirements;
import dev.convoy.server.read.local.ShardRead;
import dev.convoy.server.read.local.ShardSet;
import dev.convoy.server.read.local.ShardTarget;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Both ends of a read on another node. A request is: version, read id, the read, timeout, targets,
 * requirements, whether it may be declined, and sets. A response is empty if the node needs the
 * shards of the sets. Otherwise it has a byte of {@link ShedRatios}, from {@link
 * #POSITIONS_VERSION} on, and a {@link ReadOutcome}. An overloaded node omits the outcome, because
 * an error would cost both nodes a stack trace.
 */
public record RemoteReader(
    Transport transport,
    LocalReader localReader,
    ReadExecutor executor,
    RemoteCancellation cancellation,
    ReadProgress progress,
    ShardSetCodec setCodec,
    ShedRatios shedRatios) {
  private static final int VERSION = 2;

  /** Adds the read id and the sets. */
  private static final int CANCELLABLE_VERSION = 3;

  /** A set is some positions of a list, and can fail as a whole. */
  private static final int POSITIONS_VERSION = 4;

  private static final int INITIAL_BUFFER_BYTES = 1_024;
  private static final int MAX_INLINE_RESPONSE_BYTES = 64 << 10;

  /** Serves the reads that {@code parser} decodes. */
  public void registerRead(Action action, Function<ByteReader, ShardRead<?>> parser) {
    transport.registerRequestHandler(
        action,
        (peer, payload) -> {
          ByteReader input = openRequest(action, payload);
          if (payload[0] == POSITIONS_VERSION && executor.isOverloaded()) {
            return CompletableFuture.completedFuture(new byte[] {shedRatios.encodeLocalRatio()});
          }
          long receivedNanos = System.nanoTime();
          long readId = payload[0] == VERSION ? RemoteCancellation.NO_ID : input.readVarLong();
          return cancellation.serveRead(
              peer,
              readId,
              isCancelled ->
                  admitRead(
                      payload,
                      () ->
                          serveRead(
                              parser.apply(input),
                              payload[0],
                              input,
                              receivedNanos,
                              progress.addReporting(isCancelled, peer, readId, receivedNanos))));
        });
  }

  /** Runs {@code handler} on a search thread for each message that {@link #sendRequest} sent. */
  public void registerHandler(
      Action action, Function<ByteReader, CompletableFuture<byte[]>> handler) {
    transport.registerRequestHandler(
        action,
        (_, payload) -> {
          ByteReader input = openRequest(action, payload);
          return executor.admit(() -> handler.apply(input));
        });
  }

  public CompletableFuture<byte[]> sendRequest(
      NodeInfo node, Action action, Duration timeout, Consumer<ByteWriter> payloadWriter) {
    var output = new ByteWriter(INITIAL_BUFFER_BYTES);
    output.writeByte(VERSION);
    payloadWriter.accept(output);
    return transport.request(node.getTransportAddress(), action, output.toByteArray(), timeout);
  }

  /** A small response to a read that an I/O thread sent completes on an I/O thread. */
  <R> CompletableFuture<ReadOutcome<R>> read(
      NodeInfo node, NodeRequest<R> request, SearchBudget budget, ReadProgress.Tracker tracker) {
    boolean isInline = request.read().isShort() && !executor.isSearchThread();
    ClusterInfo cluster = localReader.metadata().getState().cluster();
    int version =
        Capability.SHARD_POSITIONS.isActive(cluster) ? POSITIONS_VERSION : CANCELLABLE_VERSION;
    int headerLength = version == POSITIONS_VERSION ? 1 : 0;
    return sendRead(node, version, request, budget, tracker, false)
        .thenCompose(
            payload ->
                payload.length > 0
                    ? CompletableFuture.completedFuture(payload)
                    : CompletableFuture.completedFuture(payload)
                        .thenComposeAsync(
                            _ -> sendRead(node, version, request, budget, tracker, true), executor))
        .thenApply(
            payload -> {
              if (headerLength > 0 && payload.length > 0) {
                shedRatios.recordRatio(node.getName(), payload[0]);
              }
              // The decoded result and the rendered response take as much again.
              budget.reserveBytes(2L * payload.length);
              return payload;
            })
        .thenCompose(
            payload ->
                payload.length == 1
                    ? CompletableFuture.completedFuture(
                        request.failAllShards(ReadExecutor.createOverloadError(), _ -> false))
                    : CompletableFuture.supplyAsync(
                        () ->
                            ReadOutcome.readFrom(
                                new ByteReader(
                                    payload, headerLength, payload.length - headerLength),
                                request),
                        isInline && payload.length <= MAX_INLINE_RESPONSE_BYTES
                            ? Runnable::run
                            : executor));
  }

  private CompletableFuture<byte[]> sendRead(
      NodeInfo node,
      int version,
      NodeRequest<?> request,
      SearchBudget budget,
      ReadProgress.Tracker tracker,
      boolean includesShards) {
    long timeoutNanos = Math.max(1, budget.getRemainingNanos());
    var output = new ByteWriter(INITIAL_BUFFER_BYTES);
    long readId = cancellation.allocateReadId();
    output.writeByte(version);
    output.writeVarLong(readId);
    request.read().writeTo(output);
    output.writeVarLong(timeoutNanos);
    WireLists.writeList(output, request.targets(), ShardTarget::writeTo);
    request.requirements().writeTo(output);
    output.writeBoolean(request.mayBeDeclined());
    ShardSetCodec.writeSets(output, request.sets(), includesShards, version == POSITIONS_VERSION);
    CompletableFuture<byte[]> response =
        transport.request(
            node.getTransportAddress(),
            request.read().getAction(),
            output.toByteArray(),
            Duration.ofNanos(timeoutNanos));
    cancellation.watchRead(node, readId, budget, response);
    progress.trackRead(readId, tracker, response);
    return response;
  }

  private static ByteReader openRequest(Action action, byte[] payload) {
    var input = new ByteReader(payload);
    int version = input.readByte();
    if (version < VERSION || version > POSITIONS_VERSION) {
      throw new CorruptDataException("unknown version " + version + " of action " + action);
    }
    return input;
  }

  /** Reserves the payload while it waits for a thread, and then the JSON tree that it may hold. */
  private CompletableFuture<byte[]> admitRead(
      byte[] payload, Supplier<CompletableFuture<byte[]>> read) {
    var memory = new MemoryAccount(executor.getBudgets().parsedBodies);
    memory.reserve(payload.length);
    Supplier<CompletableFuture<byte[]>> reservedRead =
        () -> {
          memory.reserve(JsonTreeSize.estimateBytes(payload));
          return read.get();
        };
    return CompletableFuture.completedFuture(memory)
        .thenCompose(_ -> executor.admitInline(payload.length, reservedRead))
        .whenComplete((_, _) -> memory.close());
  }

  private <R> CompletableFuture<byte[]> serveRead(
      ShardRead<R> read,
      int version,
      ByteReader input,
      long receivedNanos,
      BooleanSupplier isCancelled) {
    long deadlineNanos = receivedNanos + input.readVarLong();
    List<ShardTarget> targets = WireLists.readList(input, ShardTarget::readFrom);
    ReadRequirements requirements = ReadRequirements.readFrom(input);
    boolean mayBeDeclined = input.readBoolean();
    List<ShardSet> sets =
        version == VERSION ? List.of() : setCodec.readSets(input, version == POSITIONS_VERSION);
    if (sets == null) {
      return CompletableFuture.completedFuture(new byte[0]);
    }
    var request = new NodeRequest<>(read, targets, sets, requirements, mayBeDeclined);
    SearchBudget budget = executor.createBudget(deadlineNanos, isCancelled);
    return localReader
        .read(request, budget)
        .thenApply(
            outcome -> {
              var output = new ByteWriter(INITIAL_BUFFER_BYTES);
              if (version == POSITIONS_VERSION) {
                output.writeByte(shedRatios.encodeLocalRatio());
              }
              (version == POSITIONS_VERSION ? outcome : outcome.expandSets()).writeTo(output, read);
              budget.reserveBytes(output.array().length);
              return output.toByteArray();
            })
        .whenComplete((_, _) -> budget.close());
  }
}
