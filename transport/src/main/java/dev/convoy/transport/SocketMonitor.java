package dev.convoy.transport;

import dev.convoy.transport.TrafficCounters.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;

/** Counts one socket's bytes below TLS, and records whether any arrived. */
final class SocketMonitor extends ChannelDuplexHandler {
  private Counter counter = new Counter();
  private boolean received;
  private boolean hasUnansweredInput;

  /** Moves the bytes so far, and all later ones, to the counter that the handshake identified. */
  void assignCounter(Counter linkCounter) {
    linkCounter.sentBytes().add(counter.sentBytes().sum());
    linkCounter.receivedBytes().add(counter.receivedBytes().sum());
    linkCounter.sentMessages().add(counter.sentMessages().sum());
    counter = linkCounter;
  }

  void countMessages(int count) {
    counter.sentMessages().add(count);
  }

  /** Returns whether a byte arrived since the previous call. */
  boolean pollReceived() {
    boolean result = received;
    received = false;
    return result;
  }

  /** Returns whether a byte arrived after the last write. */
  boolean hasUnansweredInput() {
    return hasUnansweredInput;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    received = true;
    hasUnansweredInput = true;
    counter.receivedBytes().add(((ByteBuf) message).readableBytes());
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws Exception {
    int byteCount = ((ByteBuf) message).readableBytes();
    // TLS writes empty buffers, which the peer does not see.
    hasUnansweredInput &= byteCount == 0;
    counter.sentBytes().add(byteCount);
    super.write(context, message, promise);
  }
}
