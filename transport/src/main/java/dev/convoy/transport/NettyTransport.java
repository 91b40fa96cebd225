package dev.convoy.transport;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.transport.OutboundConnection.ConnectionKey;
import dev.convoy.transport.Transport.RequestHandler;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The TCP implementation of {@link Transport}: one connection per peer, purpose and direction. A
 * {@link StripeSender} adds connections for the messages of following, and {@link #shareEventLoops}
 * for searches.
 *
 * <p>Payload arrays are not copied when queued, so a caller must not modify one after passing it.
 */
public final class NettyTransport implements Transport, Closeable {
  public static final int MAX_PAYLOAD_BYTES = 256 << 20;

  static final String CLOSED_REASON = "the transport is closed";
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final WriteBufferWaterMark RESPONSE_WATER_MARK =
      new WriteBufferWaterMark(8 << 20, 16 << 20);

  final Map<StripeReceiver.Key, StripeReceiver> inboundStripes = new ConcurrentHashMap<>();

  /** Differs between the nodes of one machine, whose ticks are thus as unaligned as in a fleet. */
  final long tickOriginNanos = System.nanoTime();

  final ReconnectBackoff backoff = new ReconnectBackoff();
  final HandshakeExecutor handshakeExecutor = new HandshakeExecutor();

  private final TransportSettings settings;
  private final EventLoopGroup eventLoops;
  private final EventLoop localEventLoop;
  private final EventLoop localSearchLoop;

  /** Heartbeats that waited behind the data of a saturated node would report it as dead. */
  private final EventLoop metadataEventLoop;

  /** Replication that waited behind an overload of searches would make a follower stale. */
  private final EventLoopGroup searchEventLoops;

  private final Dispatcher dispatcher;
  private final Peer localPeer;
  private final TrafficCounters traffic = new TrafficCounters();
  private final Map<ConnectionKey, OutboundConnection> connections = new ConcurrentHashMap<>();
  private final Set<ConnectionKey> unreachableKeys = ConcurrentHashMap.newKeySet();
  private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());
  private volatile int minPeerFeatureLevel = FeatureLevel.MIN_SUPPORTED.getNumber();
  private volatile List<EventLoop> sharedLoops = List.of();
  private volatile boolean closed;

  /** Starts listening. Requests for an action without a handler yet fail as not delivered. */
  public static NettyTransport start(TransportSettings settings) throws IOException {
    return new NettyTransport(settings);
  }

  private NettyTransport(TransportSettings settings) throws IOException {
    this.settings = settings;
    dispatcher = new Dispatcher(settings.cluster());
    // Fewer threads handle more frames per wake-up.
    int coreCount = Runtime.getRuntime().availableProcessors();
    int threadCount = coreCount <= 4 ? 1 : Math.clamp(coreCount / 16, 2, 4);
    eventLoops = Sockets.createEventLoops("transport", threadCount);
    localEventLoop = eventLoops.next();
    searchEventLoops = Sockets.createEventLoops("transport-search", threadCount);
    localSearchLoop = searchEventLoops.next();
    metadataEventLoop = Sockets.createEventLoops("transport-metadata", 1).next();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(Sockets.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            // No connection is accepted before localPeer is set.
            .option(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, RESPONSE_WATER_MARK)
            .childHandler(new InboundInitializer())
            .bind(settings.host(), settings.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      var _ = eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      var _ = searchEventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      var _ = metadataEventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      throw new IOException(
          "cannot bind the transport to %s:%d: %s"
              .formatted(settings.host(), settings.port(), binding.cause().getMessage()),
          binding.cause());
    }
    int port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    String address =
        Objects.requireNonNullElse(settings.advertisedAddress(), settings.host() + ":" + port);
    localPeer = new Peer(settings.cluster(), settings.node(), settings.zone(), address);
    binding.channel().config().setAutoRead(true);
  }

  public Peer getLocalPeer() {
    return localPeer;
  }

  /** Refuses new connections with nodes that do not support {@code level}. */
  public void setMinPeerFeatureLevel(int level) {
    minPeerFeatureLevel = Math.max(level, FeatureLevel.MIN_SUPPORTED.getNumber());
  }

  /**
   * Gives each thread of {@code nioLoops} connections of its own for {@link Action.Purpose#SEARCH},
   * so that neither its request nor the response wakes another thread of this node. Messages of
   * different threads then keep no order.
   */
  public void shareEventLoops(EventLoopGroup nioLoops) {
    List<EventLoop> loops = new ArrayList<>();
    nioLoops.forEach(loop -> loops.add((EventLoop) loop));
    sharedLoops = List.copyOf(loops);
  }

  public TrafficCounters getTraffic() {
    return traffic;
  }

  @Override
  public void send(String address, Action action, byte[] payload) {
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw createOversizeError(payload);
    }
    if (address.equals(localPeer.address())) {
      Frame message = new Frame(Frame.Type.MESSAGE, action.getCode(), 0, payload);
      executeLocally(action, () -> dispatcher.dispatchMessage(localPeer, message));
    } else if (!closed) {
      getConnection(address, action).sendMessage(action, payload);
    }
  }

  @Override
  public CompletableFuture<byte[]> request(
      String address, Action action, byte[] payload, Duration timeout) {
    if (payload.length > MAX_PAYLOAD_BYTES) {
      return CompletableFuture.failedFuture(createOversizeError(payload));
    }
    if (!closed && !address.equals(localPeer.address())) {
      return getConnection(address, action).sendRequest(action, payload, timeout);
    }
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    if (!executeLocally(action, () -> dispatchLocalRequest(action, payload, timeout, response))) {
      response.completeExceptionally(new TransportException(CLOSED_REASON, false));
    }
    return response;
  }

  @Override
  public @Nullable String findConnectedCluster(String address) {
    if (address.equals(localPeer.address())) {
      return localPeer.cluster();
    }
    for (Action.Purpose purpose : Action.Purpose.values()) {
      OutboundConnection connection = connections.get(new ConnectionKey(address, purpose, null));
      Peer peer = connection == null ? null : connection.getPeer();
      if (peer != null) {
        return peer.cluster();
      }
    }
    return null;
  }

  @Override
  public void scheduleMetadataTask(Duration delay, Runnable task) {
    try {
      var _ = metadataEventLoop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException _) {
      // The transport has closed.
    }
  }

  @Override
  public void openConnection(String address, Action action) {
    if (!closed && !address.equals(localPeer.address())) {
      var _ = getConnection(address, action);
    }
  }

  @Override
  public void registerMessageHandler(Action action, BiConsumer<Peer, byte[]> handler) {
    dispatcher.registerMessageHandler(action, handler);
  }

  @Override
  public void registerRequestHandler(Action action, RequestHandler handler) {
    dispatcher.registerRequestHandler(action, handler);
  }

  @Override
  public void addDisconnectListener(Consumer<String> listener) {
    dispatcher.addDisconnectListener(listener);
  }

  /** Fails the pending remote requests and closes every socket. Not for I/O threads. */
  @Override
  public void close() {
    closed = true;
    for (OutboundConnection connection : connections.values()) {
      connection.execute(() -> connection.close(CLOSED_REASON));
    }
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    searchEventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    metadataEventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    handshakeExecutor.close();
  }

  @Nullable TransportTls getTls() {
    return settings.tls();
  }

  void checkFeatureLevel(Handshake handshake) {
    if (handshake.featureLevel() < minPeerFeatureLevel) {
      throw new UnsupportedFormatException(
          "node [%s] of cluster [%s] supports feature level %d, but this node requires level %d; upgrade that node"
              .formatted(
                  handshake.sender().node(),
                  handshake.sender().cluster(),
                  handshake.featureLevel(),
                  minPeerFeatureLevel));
    }
  }

  Dispatcher getDispatcher() {
    return dispatcher;
  }

  void startConnect(OutboundConnection connection) {
    Thread.startVirtualThread(
        () -> {
          if (!closed) {
            connection.connect(settings);
          }
        });
  }

  void removeConnection(ConnectionKey key, OutboundConnection connection, boolean wasEstablished) {
    if (!wasEstablished) {
      unreachableKeys.add(key);
    }
    connections.remove(key, connection);
  }

  void reportDisconnect(String address) {
    if (!closed) {
      dispatcher.reportDisconnect(address);
    }
  }

  /** Limits the warning rate, because many misconfigured peers may reconnect each second. */
  boolean tryAcquireWarning() {
    long now = System.nanoTime();
    long next = nextWarningNanos.get();
    return now - next >= 0 && nextWarningNanos.compareAndSet(next, now + WARNING_INTERVAL_NANOS);
  }

  static ConvoyException createOversizeError(byte[] payload) {
    return new ConvoyException(
        ErrorCode.CONTENT_TOO_LONG,
        "transport payload of " + payload.length + " bytes exceeds " + MAX_PAYLOAD_BYTES);
  }

  private OutboundConnection getConnection(String address, Action action) {
    ConnectionKey key =
        new ConnectionKey(
            address,
            action.getPurpose(),
            action.getPurpose() == Action.Purpose.SEARCH ? findCallingLoop() : null);
    OutboundConnection existing = connections.get(key);
    return existing != null ? existing : connections.computeIfAbsent(key, this::createConnection);
  }

  private @Nullable EventLoop findCallingLoop() {
    for (EventLoop loop : sharedLoops) {
      if (loop.inEventLoop()) {
        return loop;
      }
    }
    return null;
  }

  private OutboundConnection createConnection(ConnectionKey key) {
    boolean followsFailure = unreachableKeys.remove(key);
    OutboundConnection connection =
        new OutboundConnection(
            this,
            Objects.requireNonNullElseGet(
                key.sharedLoop(),
                () ->
                    Objects.requireNonNullElseGet(
                        selectDedicatedLoop(key.purpose()), eventLoops::next)),
            key,
            followsFailure);
    if (followsFailure) {
      var _ = backoff.waitUntilDue(key).thenRun(() -> startConnect(connection));
    } else {
      startConnect(connection);
    }
    return connection;
  }

  /** Returns null if {@code purpose} uses the threads that accept connections. */
  @Nullable EventLoop selectDedicatedLoop(Action.Purpose purpose) {
    return switch (purpose) {
      case METADATA -> metadataEventLoop;
      case SEARCH -> searchEventLoops.next();
      default -> null;
    };
  }

  private EventLoop getLocalEventLoop(Action action) {
    return switch (action.getPurpose()) {
      case METADATA -> metadataEventLoop;
      case SEARCH -> localSearchLoop;
      default -> localEventLoop;
    };
  }

  private boolean executeLocally(Action action, Runnable task) {
    if (closed) {
      return false;
    }
    try {
      getLocalEventLoop(action).execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  private void dispatchLocalRequest(
      Action action, byte[] payload, Duration timeout, CompletableFuture<byte[]> response) {
    Future<?> timeoutTask =
        getLocalEventLoop(action)
            .schedule(
                () ->
                    response.completeExceptionally(
                        new TransportException(
                            "local " + action + " timed out after " + timeout.toMillis() + " ms",
                            true)),
                timeout.toNanos(),
                TimeUnit.NANOSECONDS);
    dispatcher.dispatchRequest(
        localPeer,
        new Frame(Frame.Type.REQUEST, action.getCode(), 0, payload),
        frame -> {
          if (frame.type() == Frame.Type.ERROR) {
            response.completeExceptionally(frame.decodeError());
          } else {
            response.complete(frame.payload());
          }
          timeoutTask.cancel(false);
        });
  }

  private final class InboundInitializer extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {
      TransportTls tls = settings.tls();
      new InboundConnection(NettyTransport.this, channel.eventLoop())
          .initializeChannel(
              channel,
              tls == null
                  ? null
                  : tls.serverContext().newHandler(channel.alloc(), handshakeExecutor));
    }
  }
}
