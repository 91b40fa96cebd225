package dev.convoy.transport;

import dev.convoy.model.format.FeatureLevel;
import dev.convoy.transport.Action.Purpose;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * What both ends of a TCP connection share: the handshake, the send queue and the liveness timer.
 *
 * <p>Any thread may call {@link #enqueue}, {@link #execute} and {@link #getQueuedBytes}. Everything
 * else runs on {@link #eventLoop}.
 */
abstract class Connection extends ChannelInboundHandlerAdapter {
  /** Timeouts count ticks, not elapsed time, so a pause of this process closes no connection. */
  static final Duration TICK_INTERVAL = Duration.ofMillis(500);

  private static final int TARGET_WRITE_BYTES = 256 << 10;
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  final NettyTransport transport;

  /** Changes at most once, before the handshake completes. */
  volatile EventLoop eventLoop;

  private final SocketMonitor monitor = new SocketMonitor();
  private final FrameCodec codec = new FrameCodec();
  private final Queue<Frame> sendQueue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private @Nullable Channel channel;
  private @Nullable Future<?> timer;
  private volatile @Nullable Peer peer;
  private boolean compressionEnabled;
  private boolean closed;
  private long unsentBytes;
  private long partialWriteBytes;

  Connection(NettyTransport transport, EventLoop eventLoop) {
    this.transport = transport;
    this.eventLoop = eventLoop;
  }

  abstract void onHandshake(Handshake handshake);

  abstract void onFrame(Peer sender, Frame frame);

  /** {@code received} is whether any byte arrived since the previous tick. */
  abstract void onTick(boolean received);

  abstract void onClosed(String reason);

  /** Called just before a queued frame is written. Returning false discards the frame. */
  abstract boolean prepareWrite(Frame frame);

  /** Returns whether frames stay queued, and so can be discarded, while the socket is full. */
  boolean waitsForSocket() {
    return false;
  }

  final void initializeChannel(Channel newChannel, @Nullable SslHandler tlsHandler) {
    if (closed) {
      var _ = newChannel.close();
      return;
    }
    channel = newChannel;
    newChannel.pipeline().addLast(monitor);
    if (tlsHandler != null) {
      newChannel.pipeline().addLast(tlsHandler);
    }
    newChannel.pipeline().addLast(codec, this);
    startTimer();
  }

  /** Queues a frame. Frames queued before the event loop next runs share one system call. */
  final void enqueue(Frame frame) {
    queuedBytes.addAndGet(computeMaxEncodedBytes(frame));
    sendQueue.add(frame);
    if (flushScheduled.compareAndSet(false, true)) {
      execute(this::flushQueue);
    }
  }

  /** Runs {@code task} on the event loop. Returns false if the transport has shut down. */
  final boolean execute(Runnable task) {
    try {
      eventLoop.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  /** Returns the size of the frames that the kernel has not yet accepted. */
  final long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Returns whether a byte arrived after this end's last write. */
  final boolean hasUnansweredInput() {
    return monitor.hasUnansweredInput();
  }

  /** Returns whether a part of a frame has arrived, and its rest has not. */
  final boolean hasPartialFrame() {
    return codec.hasPartialFrame();
  }

  /** Returns whether the socket is full, but has taken bytes since the previous call. */
  final boolean pollSendProgress() {
    ChannelOutboundBuffer buffer = channel == null ? null : channel.unsafe().outboundBuffer();
    if (buffer == null) {
      return false;
    }
    boolean hasChanged =
        unsentBytes != buffer.totalPendingWriteBytes()
            || partialWriteBytes != buffer.currentProgress();
    unsentBytes = buffer.totalPendingWriteBytes();
    partialWriteBytes = buffer.currentProgress();
    return hasChanged && unsentBytes > 0;
  }

  /** Returns null until the handshake has completed. */
  final @Nullable Peer getPeer() {
    return peer;
  }

  final void sendHandshake(Purpose purpose, long stripeId, boolean isExtraLane) {
    Frame frame =
        new Handshake(
                transport.getLocalPeer(),
                purpose,
                FeatureLevel.LATEST.getNumber(),
                stripeId,
                isExtraLane)
            .encode();
    int size = computeMaxEncodedBytes(frame);
    queuedBytes.addAndGet(size);
    writeFrames(List.of(frame), size);
  }

  final void close(String reason) {
    if (closed) {
      return;
    }
    closed = true;
    sendQueue.clear();
    if (timer != null) {
      timer.cancel(false);
    }
    if (channel != null) {
      var _ = channel.close();
    }
    onClosed(reason);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    Frame frame = (Frame) message;
    if (closed) {
      return;
    }
    if (peer == null) {
      Handshake handshake = Handshake.decode(frame);
      SslHandler tlsHandler = context.pipeline().get(SslHandler.class);
      if (tlsHandler != null) {
        TransportTls tls = Objects.requireNonNull(transport.getTls());
        handshake =
            handshake.withSender(
                tls.authenticatePeer(tlsHandler.engine().getSession(), handshake.sender()));
      }
      transport.checkFeatureLevel(handshake);
      // An outbound connection has known its purpose from the start.
      EventLoop dedicatedLoop =
          this instanceof InboundConnection
              ? transport.selectDedicatedLoop(handshake.purpose())
              : null;
      if (dedicatedLoop != null) {
        moveToEventLoop(context.channel(), dedicatedLoop, handshake);
      } else {
        completeHandshake(handshake);
      }
    } else if (frame.type() != Frame.Type.PING) {
      onFrame(peer, frame);
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    close("the connection closed");
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Resets are routine. TLS and format errors arrive wrapped, and need an operator's attention.
    boolean warn = !closed && !(cause instanceof IOException) && transport.tryAcquireWarning();
    LOG.atLevel(warn ? Level.WARN : Level.DEBUG)
        .log("Closing transport connection {}: {}", context.channel(), cause.toString());
    close(cause.toString());
  }

  static long convertToTicks(Duration duration) {
    return duration.dividedBy(TICK_INTERVAL);
  }

  /** All connections of a transport tick together, so that they share one wake-up. */
  private void startTimer() {
    long intervalNanos = TICK_INTERVAL.toNanos();
    long elapsedNanos = System.nanoTime() - transport.tickOriginNanos;
    long phaseNanos = Math.floorMod(elapsedNanos + intervalNanos / 2, intervalNanos);
    timer =
        eventLoop.schedule(this::runTick, intervalNanos * 3 / 2 - phaseNanos, TimeUnit.NANOSECONDS);
  }

  private void runTick() {
    startTimer();
    onTick(monitor.pollReceived());
  }

  /**
   * An inbound connection learns its purpose only from the handshake. Its peer sends no frame until
   * that is answered, which happens on {@code target}.
   */
  private void moveToEventLoop(Channel movedChannel, EventLoop target, Handshake handshake) {
    if (!Objects.requireNonNull(timer).cancel(false)) {
      close("the peer repeated its handshake");
      return;
    }
    movedChannel
        .deregister()
        .addListener(
            _ -> {
              eventLoop = target;
              target
                  .register(movedChannel)
                  .addListener(
                      registration -> {
                        if (!registration.isSuccess()) {
                          close(registration.cause().toString());
                        } else if (!closed) {
                          startTimer();
                          completeHandshake(handshake);
                        }
                      });
            });
  }

  private void completeHandshake(Handshake handshake) {
    Peer local = transport.getLocalPeer();
    Peer remote = handshake.sender();
    Purpose purpose = handshake.purpose();
    peer = remote;
    monitor.assignCounter(transport.getTraffic().getCounter(remote, purpose));
    onHandshake(handshake);
    // Bytes within a zone are free, and log records are already compact.
    boolean sameZone =
        remote.cluster().equals(local.cluster()) && remote.zone().equals(local.zone());
    compressionEnabled =
        !sameZone && purpose != Purpose.REPLICATION && purpose != Purpose.FOLLOWING;
    flushQueue();
  }

  final void flushQueue() {
    flushScheduled.set(false);
    if (closed) {
      sendQueue.clear();
    }
    if (closed || peer == null || (waitsForSocket() && channel != null && !channel.isWritable())) {
      return;
    }
    List<Frame> batch = new ArrayList<>();
    int batchBytes = 0;
    for (Frame frame = sendQueue.poll(); frame != null; frame = sendQueue.poll()) {
      if (!prepareWrite(frame)) {
        queuedBytes.addAndGet(-computeMaxEncodedBytes(frame));
        continue;
      }
      batch.add(frame);
      batchBytes += computeMaxEncodedBytes(frame);
      if (batchBytes >= TARGET_WRITE_BYTES) {
        // Yields to the other connections of this event loop.
        execute(this::flushQueue);
        break;
      }
    }
    writeFrames(batch, batchBytes);
  }

  private void writeFrames(List<Frame> frames, int maxEncodedBytes) {
    if (channel == null || frames.isEmpty()) {
      return;
    }
    ByteBuf buffer;
    try {
      buffer = channel.alloc().ioBuffer(maxEncodedBytes);
    } catch (OutOfMemoryError e) {
      // Continuing would leave a gap in the message order that neither side is told about.
      close(e.toString());
      throw e;
    }
    for (Frame frame : frames) {
      codec.encode(frame, compressionEnabled, buffer);
    }
    monitor.countMessages(frames.size());
    channel
        .writeAndFlush(buffer)
        .addListener(
            write -> {
              queuedBytes.addAndGet(-maxEncodedBytes);
              if (!write.isSuccess()) {
                close(write.cause().toString());
              }
            });
  }

  private static int computeMaxEncodedBytes(Frame frame) {
    return frame.payload().length + FrameCodec.MAX_OVERHEAD_BYTES;
  }
}
