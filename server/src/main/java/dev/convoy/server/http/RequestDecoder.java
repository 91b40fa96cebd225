package dev.convoy.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one request at a time. After a request's last byte, further input and the end of the
 * input wait until {@link #resumeDecoding}.
 */
final class RequestDecoder extends HttpRequestDecoder {
  /** The user event that reports the end of the input while decoding is paused. */
  static final Object EARLY_SHUTDOWN_EVENT = new Object();

  /** A {@code min_checkpoint} token takes about 18 characters per shard. */
  private static final int MAX_REQUEST_LINE_BYTES = 128 << 10;

  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  /** The parser's buffer, the string and its decoded parameters. */
  private static final int COPIES_OF_HEAD = 3;

  private static final int HEADER_ENTRY_BYTES = 128;

  private boolean isPaused;
  private boolean isShutdownPending;
  private boolean isInBody;
  private long receivedBytes;
  private long headHeapBytes;

  /** The parser's buffer never shrinks. */
  private long maxHeadHeapBytes;

  RequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES));
  }

  /** Decodes the next request. May be called while this decoder's output is being handled. */
  void resumeDecoding(Channel channel) {
    isPaused = false;
    if (actualReadableBytes() > 0 || isShutdownPending) {
      channel.eventLoop().execute(() -> decodeWaitingInput(channel.pipeline().context(this)));
    }
  }

  /** Returns whether input waits for {@link #resumeDecoding}. */
  boolean hasWaitingInput() {
    return isPaused && actualReadableBytes() > 0;
  }

  boolean hasIncompleteHead() {
    return !isPaused && !isInBody && headHeapBytes + actualReadableBytes() > 0;
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  long estimateHeldBytes() {
    return maxHeadHeapBytes + actualReadableBytes();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    if (isPaused) {
      return;
    }
    int start = input.readerIndex();
    super.decode(context, input, messages);
    long consumedBytes = input.readerIndex() - (long) start;
    receivedBytes += consumedBytes;
    headHeapBytes += isInBody ? 0 : COPIES_OF_HEAD * consumedBytes;
    maxHeadHeapBytes = Math.max(maxHeadHeapBytes, headHeapBytes);
    if (!messages.isEmpty()) {
      isPaused = messages.getLast() instanceof LastHttpContent;
      isInBody = !isPaused;
      headHeapBytes = 0;
    }
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    headHeapBytes += HEADER_ENTRY_BYTES;
    return super.splitHeaderName(line, start, length);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (hasWaitingInput()) {
      // The superclass would request more input until it has decoded a message.
      context.fireChannelReadComplete();
    } else {
      super.channelReadComplete(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof ChannelInputShutdownEvent) {
      isShutdownPending = true;
      decodeWaitingInput(context);
    } else {
      super.userEventTriggered(context, event);
    }
  }

  /** {@code context} is null once the connection has closed. */
  private void decodeWaitingInput(@Nullable ChannelHandlerContext context) {
    if (context == null || !context.channel().isActive()) {
      return;
    }
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
      channelReadComplete(context);
      if (isShutdownPending && isPaused) {
        context.fireUserEventTriggered(EARLY_SHUTDOWN_EVENT);
      } else if (isShutdownPending) {
        isShutdownPending = false;
        super.userEventTriggered(context, ChannelInputShutdownEvent.INSTANCE);
      }
    } catch (Exception failure) {
      context.fireExceptionCaught(failure);
    }
  }
}
