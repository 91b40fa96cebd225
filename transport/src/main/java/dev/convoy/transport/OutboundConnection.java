package dev.convoy.transport;

import dev.convoy.model.CorruptDataException;
import dev.convoy.transport.Action.Purpose;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.proxy.Socks5ProxyHandler;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The connecting end of a connection: sends messages and requests, and receives responses. It
 * connects at most once; {@link NettyTransport} replaces it after a failure.
 */
final class OutboundConnection extends Connection {
  private static final long MAX_QUEUED_BYTES = 64 << 20;
  private static final int MAX_PENDING_REQUESTS = 65_536;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final long READ_TIMEOUT_TICKS = convertToTicks(READ_TIMEOUT);
  private static final long BUSY_PING_TICKS = convertToTicks(Duration.ofSeconds(1));
  private static final long IDLE_PING_TICKS = convertToTicks(Duration.ofSeconds(30));

  /** {@code sharedLoop} is null unless the connection runs on the NIO thread of its callers. */
  record ConnectionKey(String address, Purpose purpose, @Nullable EventLoop sharedLoop) {}

  private static final class PendingRequest {
    final CompletableFuture<byte[]> response = new CompletableFuture<>();
    volatile @Nullable Future<?> timeoutTask;
    final long startNanos = System.nanoTime();
    final Action action;
    final Duration timeout;
    volatile boolean written;

    PendingRequest(Action action, Duration timeout) {
      this.action = action;
      this.timeout = timeout;
    }
  }

  private final ConnectionKey key;
  private final boolean followsFailure;
  private final AtomicLong lastRequestId = new AtomicLong();
  private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();
  private volatile @Nullable String closeReason;
  private final long stripeId;
  private final boolean isExtraLane;

  /** Null until the peer is known to accept fragments. */
  private volatile @Nullable StripeSender stripe;

  /** Whether the peer's machine has accepted the socket, directly or from the proxy. */
  private boolean isAccepted;

  private boolean awaitingInput = true;
  private int ticksAwaitingInput;
  private int idleTicks;
  private int ticksWithoutWrite;
  private long tickCount;

  /** The last tick at which a response was arriving, or -1. */
  private long transferTick = -1;

  /** The last time at which a full socket became writable. Older requests have waited for it. */
  private long unblockedAtNanos = System.nanoTime();

  OutboundConnection(
      NettyTransport transport, EventLoop eventLoop, ConnectionKey key, boolean followsFailure) {
    super(transport, eventLoop);
    this.followsFailure = followsFailure;
    this.key = key;
    stripeId =
        key.purpose() == Purpose.FOLLOWING
            ? ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE)
            : 0;
    isExtraLane = false;
  }

  private OutboundConnection(OutboundConnection first) {
    super(first.transport, first.eventLoop);
    followsFailure = false;
    key = first.key;
    stripeId = first.stripeId;
    stripe = first.stripe;
    isExtraLane = true;
  }

  /** Opens another connection of this one's stripe, on the same event loop. */
  OutboundConnection openLane() {
    var lane = new OutboundConnection(this);
    transport.startConnect(lane);
    return lane;
  }

  /** Blocks on name resolution, so it must not run on an event loop. */
  void connect(TransportSettings settings) {
    try {
      String proxy = settings.socksProxy();
      InetSocketAddress target = parseAddress(key.address());
      InetSocketAddress proxyAddress = proxy == null ? null : resolveAddress(parseAddress(proxy));
      boolean resolveAtProxy = proxy != null && !NetUtil.isValidIpV4Address(target.getHostString());
      new Bootstrap()
          .group(eventLoop)
          .channel(key.sharedLoop() == null ? Sockets.getChannelClass() : NioSocketChannel.class)
          .disableResolver()
          .handler(createInitializer(target, proxyAddress, settings.tls()))
          .connect(resolveAtProxy ? target : resolveAddress(target))
          .addListener(
              attempt -> {
                if (attempt.isSuccess()) {
                  isAccepted |= proxy == null;
                  sendHandshake(key.purpose(), stripeId, isExtraLane);
                } else {
                  execute(() -> close(attempt.cause().toString()));
                }
              });
    } catch (IllegalArgumentException | UnknownHostException e) {
      execute(() -> close(e.toString()));
    }
  }

  void sendMessage(Action action, byte[] payload) {
    if (getQueuedBytes() >= MAX_QUEUED_BYTES) {
      return;
    }
    StripeSender sender = stripe;
    if (sender == null) {
      enqueue(new Frame(Frame.Type.MESSAGE, action.getCode(), 0, payload));
    } else {
      sender.sendMessage(action, payload);
    }
  }

  CompletableFuture<byte[]> sendRequest(Action action, byte[] payload, Duration timeout) {
    if (getQueuedBytes() >= MAX_QUEUED_BYTES || pendingRequests.size() >= MAX_PENDING_REQUESTS) {
      return CompletableFuture.failedFuture(createFailure("the send queue is full", false));
    }
    long requestId = lastRequestId.incrementAndGet();
    PendingRequest request = new PendingRequest(action, timeout);
    pendingRequests.put(requestId, request);
    try {
      scheduleTimeout(requestId, request, timeout);
    } catch (RejectedExecutionException e) {
      closeReason = NettyTransport.CLOSED_REASON;
    }
    // onClosed sets closeReason before it scans pendingRequests, so one side sees the other.
    String reason = closeReason;
    if (reason == null) {
      enqueue(new Frame(Frame.Type.REQUEST, action.getCode(), requestId, payload));
    } else {
      failRequest(requestId, reason);
    }
    return request.response;
  }

  @Override
  void onHandshake(Handshake handshake) {
    transport.backoff.resetDelays(key.address());
    ticksAwaitingInput = 0;
    if (stripe != null) {
      stripe.sendFragments();
    } else if (stripeId != 0) {
      // The first fragment takes this connection, and so follows the whole messages in its queue.
      stripe = new StripeSender(this);
    }
  }

  @Override
  boolean prepareWrite(Frame frame) {
    if (frame.type() == Frame.Type.REQUEST) {
      PendingRequest request = pendingRequests.get(frame.requestId());
      if (request == null) {
        // It timed out in the queue and was reported as not delivered.
        return false;
      }
      if (unblockedAtNanos - request.startNanos > request.timeout.toNanos() / 2) {
        // Under a lasting overload, the link would carry only requests that are about to time out.
        failRequest(frame.requestId(), "the link is too slow for the requests queued before it");
        return false;
      }
      request.written = true;
    }
    awaitingInput = true;
    ticksWithoutWrite = 0;
    return true;
  }

  /** Forwarded writes are the only large requests. */
  @Override
  boolean waitsForSocket() {
    return key.purpose() == Purpose.FORWARDING;
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (waitsForSocket() && context.channel().isWritable()) {
      unblockedAtNanos = System.nanoTime();
      execute(this::flushQueue);
    }
  }

  @Override
  void onFrame(Peer sender, Frame frame) {
    if (frame.type() == Frame.Type.FRAGMENT_ACK && stripe != null) {
      stripe.onAcknowledged(this, frame.requestId());
      return;
    }
    RuntimeException error =
        switch (frame.type()) {
          case RESPONSE -> null;
          case ERROR -> frame.decodeError();
          default ->
              throw new CorruptDataException("unexpected " + frame.type() + " from " + sender);
        };
    PendingRequest request = removeRequest(frame.requestId());
    if (request != null && error != null) {
      request.response.completeExceptionally(error);
    } else if (request != null) {
      request.response.complete(frame.payload());
    }
  }

  /** The accepting end answers any input within a tick, so silence after a write is a failure. */
  @Override
  void onTick(boolean received) {
    if (stripe != null && !isExtraLane) {
      stripe.closeIdleLanes();
    }
    tickCount++;
    ticksWithoutWrite++;
    if (received) {
      awaitingInput = getPeer() == null;
      ticksAwaitingInput = 0;
      idleTicks = 0;
      if (hasPartialFrame()) {
        transferTick = tickCount;
      }
      if (ticksWithoutWrite >= IDLE_PING_TICKS) {
        // The accepting end would take a long download for an idle connection.
        enqueue(Frame.PING);
      }
    } else if (awaitingInput) {
      if (++ticksAwaitingInput >= READ_TIMEOUT_TICKS) {
        close("no data received for " + READ_TIMEOUT.toSeconds() + " s");
      }
    } else if (++idleTicks >= (hasWork() ? BUSY_PING_TICKS : IDLE_PING_TICKS)) {
      // The ping may wait for a full socket, whose bytes the peer must acknowledge too.
      awaitingInput = true;
      enqueue(Frame.PING);
    }
  }

  @Override
  void onClosed(String reason) {
    closeReason = reason;
    if (stripe != null) {
      stripe.onLaneClosed(this, reason);
    }
    if (isExtraLane) {
      return;
    }
    if (!isAccepted) {
      transport.backoff.resetDelays(key.address());
    } else if (getPeer() == null) {
      transport.backoff.recordFailedHandshake(key);
    }
    transport.removeConnection(key, this, getPeer() != null);
    pendingRequests.keySet().forEach(requestId -> failRequest(requestId, reason));
    transport.reportDisconnect(key.address());
  }

  private boolean hasWork() {
    return !pendingRequests.isEmpty()
        || getQueuedBytes() > 0
        || (stripe != null && stripe.awaitsAcknowledgement(this));
  }

  private ChannelInitializer<Channel> createInitializer(
      InetSocketAddress target, @Nullable InetSocketAddress proxy, @Nullable TransportTls tls) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (proxy != null) {
          var proxyHandler = new Socks5ProxyHandler(proxy);
          proxyHandler.connectFuture().addListener(tunnel -> isAccepted = tunnel.isSuccess());
          channel.pipeline().addLast(proxyHandler);
        }
        initializeChannel(
            channel,
            tls == null
                ? null
                : tls.clientContext()
                    .newHandler(
                        channel.alloc(),
                        target.getHostString(),
                        target.getPort(),
                        transport.handshakeExecutor));
      }
    };
  }

  private void scheduleTimeout(long requestId, PendingRequest request, Duration delay) {
    request.timeoutTask =
        eventLoop.schedule(
            () -> onTimeout(requestId, request), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** The peer sends a response whether or not it is awaited, so a retry would queue behind it. */
  private void onTimeout(long requestId, PendingRequest request) {
    Duration remaining =
        request.timeout.minus(TICK_INTERVAL.multipliedBy(tickCount - transferTick));
    if (request.action.isTransfer() && transferTick >= 0 && remaining.isPositive()) {
      scheduleTimeout(requestId, request, remaining);
    } else {
      failRequest(
          requestId, request.action + " timed out after " + request.timeout.toMillis() + " ms");
    }
  }

  private void failRequest(long requestId, String reason) {
    PendingRequest request = removeRequest(requestId);
    if (request != null) {
      request.response.completeExceptionally(createFailure(reason, request.written));
    }
  }

  private @Nullable PendingRequest removeRequest(long requestId) {
    PendingRequest request = pendingRequests.remove(requestId);
    Future<?> timeoutTask = request == null ? null : request.timeoutTask;
    if (timeoutTask != null) {
      timeoutTask.cancel(false);
    }
    return request;
  }

  private TransportException createFailure(String reason, boolean possiblyDelivered) {
    return new TransportException(
        "request to [" + key.address() + "] failed: " + reason, possiblyDelivered);
  }

  private static InetSocketAddress parseAddress(String address) {
    int separator = address.lastIndexOf(':');
    if (separator < 1) {
      throw new IllegalArgumentException("expected host:port but found [" + address + "]");
    }
    return InetSocketAddress.createUnresolved(
        address.substring(0, separator).replace("[", "").replace("]", ""),
        Integer.parseInt(address.substring(separator + 1)));
  }

  /** After a failure, picks among all addresses of the name, so that a dead one blocks nothing. */
  private InetSocketAddress resolveAddress(InetSocketAddress address) throws UnknownHostException {
    InetAddress[] candidates = InetAddress.getAllByName(address.getHostString());
    int index = followsFailure ? ThreadLocalRandom.current().nextInt(candidates.length) : 0;
    return new InetSocketAddress(candidates[index], address.getPort());
  }
}
