package dev.convoy.transport;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.transport.Transport.RequestHandler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authorizes incoming actions and runs their handlers. A failing handler closes no connection. */
final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

  /** A smaller response is mostly an envelope, which repeats earlier ones on its connection. */
  private static final int MIN_PRECOMPRESSED_BYTES = 4 << 10;

  private record Route<H>(Action action, H handler) {}

  private final String localCluster;
  private final Map<Integer, Route<BiConsumer<Peer, byte[]>>> messageRoutes =
      new ConcurrentHashMap<>();
  private final Map<Integer, Route<RequestHandler>> requestRoutes = new ConcurrentHashMap<>();
  private final List<Consumer<String>> disconnectListeners = new CopyOnWriteArrayList<>();

  Dispatcher(String localCluster) {
    this.localCluster = localCluster;
  }

  void registerMessageHandler(Action action, BiConsumer<Peer, byte[]> handler) {
    addRoute(messageRoutes, new Route<>(action, handler));
  }

  void registerRequestHandler(Action action, RequestHandler handler) {
    addRoute(requestRoutes, new Route<>(action, handler));
  }

  void addDisconnectListener(Consumer<String> listener) {
    disconnectListeners.add(listener);
  }

  void dispatchMessage(Peer sender, Frame message) {
    Route<BiConsumer<Peer, byte[]>> route = messageRoutes.get(message.actionCode());
    if (route == null || !isPermitted(sender, route.action())) {
      LOG.debug("Dropped a message with action code {} from {}", message.actionCode(), sender);
      return;
    }
    try {
      route.handler().accept(sender, message.payload());
    } catch (RuntimeException e) {
      LOG.error("The handler of {} from {} failed", route.action(), sender, e);
    }
  }

  /** Passes one RESPONSE or ERROR frame to {@code responder}, on any thread. */
  void dispatchRequest(Peer sender, Frame request, Consumer<Frame> responder) {
    long requestId = request.requestId();
    Route<RequestHandler> route = requestRoutes.get(request.actionCode());
    if (route == null) {
      // Normal while the node starts, so the sender may retry.
      String reason = "no handler is registered for action code " + request.actionCode();
      responder.accept(Frame.encodeError(requestId, new TransportException(reason, false)));
      return;
    }
    var _ =
        invokeHandler(route, sender, request.payload())
            .thenApply(payload -> encodeResponse(route.action(), requestId, payload))
            .exceptionally(
                failure -> Frame.encodeError(requestId, convertFailure(route.action(), failure)))
            .thenAccept(responder);
  }

  void reportDisconnect(String address) {
    for (Consumer<String> listener : disconnectListeners) {
      try {
        listener.accept(address);
      } catch (RuntimeException e) {
        LOG.error("A disconnect listener failed for {}", address, e);
      }
    }
  }

  private CompletableFuture<byte[]> invokeHandler(
      Route<RequestHandler> route, Peer sender, byte[] payload) {
    if (!isPermitted(sender, route.action())) {
      String reason =
          "action [" + route.action() + "] is not permitted for cluster [" + sender.cluster() + "]";
      return CompletableFuture.failedFuture(new ConvoyException(ErrorCode.ACCESS_DENIED, reason));
    }
    try {
      return route.handler().handle(sender, payload);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private boolean isPermitted(Peer sender, Action action) {
    return sender.cluster().equals(localCluster)
        || (sender.followScope().isLimited()
            ? action.enforcesFollowScope()
            : action.isCrossCluster());
  }

  private static Frame encodeResponse(Action action, long requestId, byte[] payload) {
    if (payload.length > NettyTransport.MAX_PAYLOAD_BYTES) {
      throw NettyTransport.createOversizeError(payload);
    }
    boolean isCompressible =
        !action.hasCompressedResponse() || payload.length < MIN_PRECOMPRESSED_BYTES;
    return new Frame(Frame.Type.RESPONSE, 0, requestId, payload, isCompressible);
  }

  private static ConvoyException convertFailure(Action action, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof ConvoyException error) {
      // A handler's own TransportException says nothing about the delivery of this request.
      return error.withReason(error.getReason());
    }
    if (cause instanceof RejectedExecutionException) {
      return ConvoyException.nodeStopping();
    }
    LOG.error("The handler of {} failed", action, cause);
    return new ConvoyException(ErrorCode.INTERNAL, action + " failed: " + cause);
  }

  private static <H> void addRoute(Map<Integer, Route<H>> routes, Route<H> route) {
    if (routes.putIfAbsent(route.action().getCode(), route) != null) {
      throw new IllegalStateException("the code of " + route.action() + " already has a handler");
    }
  }
}
