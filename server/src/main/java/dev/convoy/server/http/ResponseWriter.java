package dev.convoy.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one response, a slice at a time. The next slice is encoded only when the socket has taken
 * the previous one, so a slow client holds one slice of direct memory. Confined to the I/O thread.
 */
final class ResponseWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResponseWriter.class);

  private final ChannelHandlerContext context;
  private final ResponseEncoder encoder;
  private final Executor workers;
  private final Consumer<Boolean> onFinished;
  private boolean keepsAlive;
  private long sentBytes;

  /** {@code onFinished} is called once, with whether the connection can take another request. */
  ResponseWriter(
      ChannelHandlerContext context,
      ResponseEncoder encoder,
      Executor workers,
      Consumer<Boolean> onFinished) {
    this.context = context;
    this.encoder = encoder;
    this.workers = workers;
    this.onFinished = onFinished;
  }

  void start(HttpVersion clientVersion, boolean mayKeepAlive) {
    ByteBuf slice = tryEncodeSlice();
    if (slice == null) {
      finishResponse(false);
      return;
    }
    HttpResponse head = encoder.createHead();
    keepsAlive = mayKeepAlive;
    if (encoder.failsTransfer() && encoder.isFinished()) {
      HttpUtil.setContentLength(head, slice.readableBytes() + 1L);
      keepsAlive = false;
    } else if (!encoder.transformsBody()) {
      HttpUtil.setContentLength(head, encoder.getSourceLength());
    } else if (encoder.isFinished()) {
      HttpUtil.setContentLength(head, slice.readableBytes());
    } else if (clientVersion.equals(HttpVersion.HTTP_1_0)) {
      keepsAlive = false;
    } else {
      HttpUtil.setTransferEncodingChunked(head, true);
    }
    HttpUtil.setKeepAlive(head.headers(), clientVersion, keepsAlive);
    if (encoder.isFinished()) {
      writeContent(
          new DefaultFullHttpResponse(
              head.protocolVersion(),
              head.status(),
              slice,
              head.headers(),
              EmptyHttpHeaders.INSTANCE));
    } else {
      var _ = context.write(head);
      writeSlice(slice);
    }
  }

  long getSentBytes() {
    return sentBytes;
  }

  private @Nullable ByteBuf tryEncodeSlice() {
    try {
      return encoder.encodeSlice();
    } catch (IOException | RuntimeException failure) {
      LOGGER.error("failed to encode a response", failure);
      return null;
    }
  }

  private void writeSlice(@Nullable ByteBuf slice) {
    if (slice == null) {
      finishResponse(false);
    } else {
      writeContent(
          encoder.isFinished() ? new DefaultLastHttpContent(slice) : new DefaultHttpContent(slice));
    }
  }

  private void writeContent(HttpContent content) {
    int byteCount = content.content().readableBytes();
    var _ =
        context
            .writeAndFlush(content)
            .addListener(write -> onWritten(write.isSuccess(), byteCount));
  }

  private void onWritten(boolean succeeded, int byteCount) {
    sentBytes += byteCount;
    if (!succeeded || encoder.isFinished()) {
      finishResponse(succeeded && keepsAlive);
    } else if (encoder.transformsBody()) {
      workers.execute(
          () -> {
            ByteBuf slice = tryEncodeSlice();
            context.executor().execute(() -> writeSlice(slice));
          });
    } else {
      context.executor().execute(() -> writeSlice(tryEncodeSlice()));
    }
  }

  private void finishResponse(boolean isConnectionReusable) {
    encoder.close();
    onFinished.accept(isConnectionReusable);
  }
}
