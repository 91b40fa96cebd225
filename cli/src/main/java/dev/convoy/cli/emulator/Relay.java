package dev.convoy.cli.emulator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a proxied connection: a delay queue between two channels of one event loop.
 *
 * <p>A blocked link holds its bytes and its end of stream, and delivers them after healing, as TCP
 * retransmission would. Discarding bytes instead would corrupt the stream, which no network does.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Relay {
  /** Exceeds the bandwidth-delay product of 1 Gbit/s and 70 ms. */
  private static final int MAX_QUEUED_BYTES = 16 << 20;

  /**
   * A relay stops reading while it has reserved the link further ahead than this, so that a file
   * transfer cannot queue seconds of data in front of other connections' heartbeats.
   */
  private static final long MAX_BACKLOG_NANOS = 2_000_000;

  /** Bytes in flight, or the end of the stream if {@code data} is null. */
  private record Segment(@Nullable ByteBuf data, long dueNanos) {}

  private final Link link;
  private final Channel input;
  private final Channel output;
  private final Queue<Segment> segments = new ArrayDeque<>();
  private int queuedBytes;
  private boolean deliveryScheduled;
  private boolean throttled;

  Relay(Link link, Channel input, Channel output) {
    this.link = link;
    this.input = input;
    this.output = output;
  }

  void enqueueData(ByteBuf data) {
    Link.State state = link.getState();
    long nowNanos = System.nanoTime();
    BandwidthLimiter limiter = state.limiter();
    long sentNanos =
        limiter == null ? nowNanos : limiter.reserveTransmission(data.readableBytes(), nowNanos);
    if (sentNanos - nowNanos > MAX_BACKLOG_NANOS && !throttled) {
      throttled = true;
      long pauseNanos = sentNanos - nowNanos - MAX_BACKLOG_NANOS / 2;
      input.eventLoop().schedule(this::endThrottling, pauseNanos, NANOSECONDS);
    }
    queuedBytes += data.readableBytes();
    segments.add(new Segment(data, sentNanos + state.delayNanos()));
    deliverDueSegments();
  }

  void enqueueEndOfStream() {
    segments.add(new Segment(null, System.nanoTime() + link.getState().delayNanos()));
    deliverDueSegments();
  }

  /** Must also be called when the link is unblocked or the output closes. */
  void deliverDueSegments() {
    long nowNanos = System.nanoTime();
    boolean needsFlush = false;
    while (!segments.isEmpty()) {
      if (output.isActive()) {
        if (link.getState().blocked()) {
          break;
        }
        long remainingNanos = segments.element().dueNanos() - nowNanos;
        if (remainingNanos > 0) {
          scheduleDelivery(remainingNanos);
          break;
        }
      }
      writeSegment(segments.remove());
      needsFlush = true;
    }
    if (needsFlush) {
      output.flush();
    }
    updateAutoRead();
  }

  void updateAutoRead() {
    int queueLimit = link.getState().blocked() ? 1 : MAX_QUEUED_BYTES;
    input.config().setAutoRead(!throttled && queuedBytes < queueLimit && output.isWritable());
  }

  private void writeSegment(Segment segment) {
    ByteBuf data = segment.data();
    if (data == null) {
      output.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    queuedBytes -= data.readableBytes();
    if (output.isActive()) {
      link.addBytes(data.readableBytes());
      output.write(data, output.voidPromise());
    } else {
      data.release();
    }
  }

  private void scheduleDelivery(long delayNanos) {
    if (!deliveryScheduled) {
      deliveryScheduled = true;
      input.eventLoop().schedule(this::runScheduledDelivery, delayNanos, NANOSECONDS);
    }
  }

  private void runScheduledDelivery() {
    deliveryScheduled = false;
    deliverDueSegments();
  }

  private void endThrottling() {
    throttled = false;
    updateAutoRead();
  }
}
