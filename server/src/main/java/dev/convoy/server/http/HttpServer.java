package dev.convoy.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves a {@link Router} over HTTP/1.1. */
public final class HttpServer implements Closeable {
  /** A connection holds this much for request lines and headers without a reservation. */
  static final int UNRESERVED_HEAD_BYTES = 6 << 10;

  /** Keeps what connections hold without a reservation to a small part of the heap. */
  private static final int HEAP_BYTES_PER_CONNECTION = 128 << 10;

  /** Leaves a quarter of the descriptors to the logs, Raft, the shards and the transport. */
  private static final long MAX_CONNECTIONS =
      Math.min(
          16_384,
          ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                  .getMaxFileDescriptorCount()
              / 4
              * 3);

  private static final int MAX_IO_THREADS = 8;

  /** The time to send the responses that end a drain. */
  private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(2);

  private final Options options;

  /**
   * A busy I/O thread accepts only a few connections per turn, so an overload would wait in the
   * listen backlog, where no budget sees it, instead of getting 429.
   */
  private final EventLoopGroup acceptor = Sockets.createNioEventLoops("http-accept", 1);

  private final EventLoopGroup eventLoops;

  /**
   * A handshake computes for milliseconds, and clients open connections in bursts when responses
   * are slow. The limit on connections bounds its queue.
   */
  private final ExecutorService handshakeWorkers;

  private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final Channel listener;

  /** Binds {@code address} and starts serving. */
  public HttpServer(InetSocketAddress address, Options options) throws IOException {
    this.options = options;
    // Fewer threads sleep less often and keep their caches warm.
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, MAX_IO_THREADS);
    eventLoops = Sockets.createNioEventLoops("http", threadCount);
    handshakeWorkers = options.executors().createFixedPool("tls-handshake", threadCount);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptor, eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(new ConnectionInitializer())
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for HTTP on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
    listener = binding.channel();
  }

  public EventLoopGroup getEventLoops() {
    return eventLoops;
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /**
   * Stops accepting requests and waits until those in progress are answered. After {@code timeout}
   * the remaining ones get 503, once their handlers can change no more data.
   *
   * @param leases those of the handlers' requests
   */
  public void drain(Duration timeout, RequestLeases leases) {
    leases.scheduleShutdown(timeout);
    var _ = listener.close().awaitUninterruptibly();
    closeConnections(HttpConnection.DRAIN_EVENT, timeout);
    closeConnections(HttpConnection.DRAIN_EVENT, leases.getTimeUntilAllEnd().plusMillis(1));
    closeConnections(HttpConnection.ABORT_EVENT, ABORT_TIMEOUT);
  }

  private void closeConnections(Object event, Duration timeout) {
    for (Channel connection : connections) {
      connection.pipeline().fireUserEventTriggered(event);
    }
    connections.newCloseFuture().awaitUninterruptibly(timeout.toMillis());
  }

  @Override
  public void close() {
    var _ = acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    var _ = eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /**
   * What the server serves, and its limits.
   *
   * @param sslContext null for plain HTTP
   */
  public record Options(
      Router router,
      Authorizer authorizer,
      RequestGate gate,
      @Nullable SslContext sslContext,
      HostPolicy hostPolicy,
      ConnectionTimeouts timeouts,
      long maxBodyBytes,
      HeapBudgets budgets,
      NodeExecutors executors,
      ResponseObserver observer) {}

  /** Sees the response to every routed request, on an I/O thread. */
  @FunctionalInterface
  public interface ResponseObserver {
    void onResponse(Route route, int status, long elapsedNanos);

    /** Follows the start of the handler of {@code request}, on the same thread. */
    default void onDispatch(RestRequest request, CompletableFuture<?> result) {}
  }

  private final class ConnectionInitializer extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {
      if (connections.size()
          >= Math.min(MAX_CONNECTIONS, options.budgets().heapBytes / HEAP_BYTES_PER_CONNECTION)) {
        var _ = channel.close();
        return;
      }
      connections.add(channel);
      SslContext sslContext = options.sslContext();
      if (sslContext != null) {
        channel.pipeline().addLast(sslContext.newHandler(channel.alloc(), handshakeWorkers));
      }
      var decoder = new RequestDecoder();
      channel
          .pipeline()
          .addLast(decoder, new HttpResponseEncoder(), new HttpConnection(options, decoder));
    }
  }
}
