package dev.convoy.server.write;

import com.google.protobuf.UnsafeByteOperations;
import dev.convoy.model.ClusterState;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RelayRequest;
import dev.convoy.model.proto.RelayResponse;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.protocol.write.WriteDetours;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.runtime.OnDemandTimer;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportException;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends writes on the routes of {@link WriteDetours}, and is both ends of {@link Action#RELAY}. */
public final class RelayingSender implements PrimarySender, Closeable {
  private static final byte[] EMPTY_PAYLOAD = {};

  private final String nodeName;
  private final PrimarySender directSender;
  private final Transport transport;
  private final Supplier<ClusterState> getState;
  private final RequestLeases leases;
  private final MemoryBudget budget;
  private final WriteDetours detours;
  private final ScheduledExecutorService timer;
  private final OnDemandTimer ticks;

  /** Registers the request handler. {@code budget} holds the writes that this node relays. */
  public RelayingSender(
      String nodeName,
      PrimarySender directSender,
      Transport transport,
      Supplier<ClusterState> getState,
      RequestLeases leases,
      MemoryBudget budget,
      NodeExecutors executors) {
    this.nodeName = nodeName;
    this.directSender = directSender;
    this.transport = transport;
    this.getState = getState;
    this.leases = leases;
    this.budget = budget;
    detours = new WriteDetours(nodeName, new DetourHost());
    timer = executors.createScheduler("write-detours");
    ticks =
        new OnDemandTimer(timer, WriteDetours.TICK_INTERVAL, detours::tick, detours::needsTicks);
    transport.registerRequestHandler(Action.RELAY, (_, payload) -> handleRequest(payload));
  }

  @Override
  public CompletableFuture<List<ShardWriteResponse>> send(
      NodeInfo node, List<ShardWrite> writes, Duration timeout) {
    if (node.getName().equals(nodeName)) {
      return directSender.send(node, writes, timeout);
    }
    var result = new CompletableFuture<List<ShardWriteResponse>>();
    WriteDetours.Request request =
        detours.startRequest(
            node, () -> result.completeExceptionally(createLinkError(node.getName())));
    ticks.start();
    NodeInfo relay = request.getRelay();
    Async.addCallbacks(
        relay == null
            ? directSender.send(node, writes, timeout)
            : sendThrough(relay, node, ShardWriteCodec.encodeRequest(writes), timeout)
                .thenApply(
                    answer ->
                        ShardWriteCodec.decodeResponses(
                            answer,
                            reading -> leases.recordReading(node.getTransportAddress(), reading))),
        responses -> {
          request.finish(true);
          result.complete(responses);
        },
        failure -> {
          request.finish(!(failure instanceof TransportException));
          result.completeExceptionally(failure);
        });
    return result;
  }

  public long countDetours() {
    return detours.countDetours();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  /** Sends a probe if {@code shardWrite} is null. */
  private CompletableFuture<byte[]> sendThrough(
      NodeInfo relay, NodeInfo target, byte @Nullable [] shardWrite, Duration timeout) {
    RelayRequest.Builder request =
        RelayRequest.newBuilder()
            .setTarget(target.getName())
            .setTimeoutMillis(Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE));
    if (shardWrite != null) {
      request.setShardWrite(UnsafeByteOperations.unsafeWrap(shardWrite));
    }
    return transport
        .request(relay.getTransportAddress(), Action.RELAY, request.build().toByteArray(), timeout)
        .thenApply(
            payload -> {
              RelayResponse response = MetadataCodec.parse(RelayResponse.parser(), payload);
              if (!response.hasPayload()) {
                throw createLinkError(target.getName());
              }
              return response.getPayload().toByteArray();
            });
  }

  /** An error response tells the sender that nothing was logged, so a lost request gets none. */
  private CompletableFuture<byte[]> handleRequest(byte[] payload) {
    RelayRequest request = MetadataCodec.parse(RelayRequest.parser(), payload);
    NodeInfo target = getState.get().nodes().get(request.getTarget());
    if (target == null) {
      return CompletableFuture.completedFuture(RelayResponse.getDefaultInstance().toByteArray());
    }
    int reservedBytes = request.getShardWrite().size();
    budget.reserve(reservedBytes);
    return transport
        .request(
            target.getTransportAddress(),
            request.hasShardWrite() ? Action.SHARD_WRITE : Action.LINK_PROBE,
            request.getShardWrite().toByteArray(),
            Duration.ofMillis(Integer.toUnsignedLong(request.getTimeoutMillis())))
        .handle(
            (answer, failure) -> {
              budget.release(reservedBytes);
              RelayResponse.Builder response = RelayResponse.newBuilder();
              if (failure == null) {
                response.setPayload(UnsafeByteOperations.unsafeWrap(answer));
              } else if (!(Async.unwrapFailure(failure) instanceof TransportException)) {
                throw new CompletionException(Async.unwrapFailure(failure));
              }
              return response.build().toByteArray();
            });
  }

  private static TransportException createLinkError(String target) {
    return new TransportException("the link to node [" + target + "] has failed", true);
  }

  private final class DetourHost implements WriteDetours.Host {
    @Override
    public ClusterState getState() {
      return getState.get();
    }

    @Override
    public long getNowNanos() {
      return System.nanoTime();
    }

    @Override
    public void sendProbe(NodeInfo target, @Nullable NodeInfo relay, Runnable onAnswer) {
      Duration timeout = WriteDetours.PROBE_TIMEOUT.multipliedBy(2);
      Async.addCallbacks(
          relay == null
              ? transport.request(
                  target.getTransportAddress(), Action.LINK_PROBE, EMPTY_PAYLOAD, timeout)
              : sendThrough(relay, target, null, timeout),
          _ -> onAnswer.run(),
          _ -> {});
    }
  }
}
