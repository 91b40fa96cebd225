package dev.convoy.cli.bench.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The connections to one server. A request takes the first that becomes ready, old or new.
 *
 * <p>Netty's pool opens one for each waiting request. A short stall then causes hundreds of TLS
 * handshakes, which prolong it. Thread-safe, with its state confined to one event loop.
 */
final class ConnectionPool {
  private static final int MAX_CONNECTIONS = 512;

  private final Bootstrap bootstrap;
  private final EventLoop eventLoop;
  private final int maxConnectingCount;
  private final Deque<Channel> idleChannels = new ArrayDeque<>();
  private final Deque<Promise<Channel>> waiters = new ArrayDeque<>();
  private int connectingCount;
  private int openCount;

  ConnectionPool(Bootstrap bootstrap, EventLoop eventLoop, int maxConnectingCount) {
    this.bootstrap = bootstrap.clone(eventLoop);
    this.eventLoop = eventLoop;
    this.maxConnectingCount = maxConnectingCount;
  }

  Future<Channel> acquireChannel() {
    Promise<Channel> waiter = eventLoop.newPromise();
    eventLoop.execute(
        () -> {
          waiters.add(waiter);
          serveWaiters();
        });
    return waiter;
  }

  /** {@code channel} may be closed. */
  void releaseChannel(Channel channel) {
    eventLoop.execute(
        () -> {
          idleChannels.push(channel);
          serveWaiters();
        });
  }

  private void serveWaiters() {
    while (!waiters.isEmpty() && !idleChannels.isEmpty()) {
      Channel channel = idleChannels.pop();
      if (channel.isActive()) {
        waiters.remove().setSuccess(channel);
      }
    }
    while (connectingCount < Math.min(waiters.size(), maxConnectingCount)
        && connectingCount + openCount < MAX_CONNECTIONS) {
      connectingCount++;
      ChannelFuture connection = bootstrap.connect();
      connection.addListener(_ -> onConnected(connection));
    }
  }

  private void onConnected(ChannelFuture connection) {
    SslHandler tls = connection.channel().pipeline().get(SslHandler.class);
    Future<?> readiness =
        tls == null || !connection.isSuccess() ? connection : tls.handshakeFuture();
    // A task of its own, because a refusal can be reported from within serveWaiters.
    readiness.addListener(_ -> eventLoop.execute(() -> onReady(connection.channel(), readiness)));
  }

  private void onReady(Channel channel, Future<?> readiness) {
    connectingCount--;
    if (readiness.isSuccess()) {
      openCount++;
      channel.closeFuture().addListener(_ -> openCount--);
      idleChannels.push(channel);
    } else {
      // The other requests can still get an open connection, if there is one.
      for (int count = openCount > 0 ? 1 : waiters.size();
          count > 0 && !waiters.isEmpty();
          count--) {
        waiters.remove().setFailure(readiness.cause());
      }
    }
    serveWaiters();
  }
}
