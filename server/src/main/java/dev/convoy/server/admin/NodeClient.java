package dev.convoy.server.admin;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.convoy.model.ClusterState;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Sends requests to nodes by name. A request fails as soon as its node is declared dead. */
public final class NodeClient {
  private final Transport transport;
  private final MetadataService metadata;
  private final Set<PendingRequest> pendingRequests = ConcurrentHashMap.newKeySet();

  public NodeClient(Transport transport, MetadataService metadata) {
    this.transport = transport;
    this.metadata = metadata;
    metadata.addListener(
        (state, _) -> pendingRequests.forEach(pending -> pending.failIfDead(state)));
  }

  CompletableFuture<byte[]> request(
      String nodeName, Action action, byte[] payload, Duration timeout) {
    var result = new CompletableFuture<byte[]>();
    var pending = new PendingRequest(nodeName, result);
    pendingRequests.add(pending);
    ClusterState state = metadata.getState();
    pending.failIfDead(state);
    NodeInfo node = state.nodes().get(nodeName);
    if (node != null && !result.isDone()) {
      var _ =
          transport
              .request(node.getTransportAddress(), action, payload, timeout)
              .thenApply(result::complete)
              .exceptionally(result::completeExceptionally);
    }
    return result.whenComplete((_, _) -> pendingRequests.remove(pending));
  }

  static <T> T parse(Parser<T> parser, byte[] payload) {
    try {
      return parser.parseFrom(payload);
    } catch (InvalidProtocolBufferException malformed) {
      throw new CorruptDataException("malformed administration message: " + malformed.getMessage());
    }
  }

  private record PendingRequest(String nodeName, CompletableFuture<?> result) {
    void failIfDead(ClusterState state) {
      if (!state.nodes().getOrDefault(nodeName, NodeInfo.getDefaultInstance()).getAlive()) {
        result.completeExceptionally(
            new TransportException("node [" + nodeName + "] is down", true));
      }
    }
  }
}
