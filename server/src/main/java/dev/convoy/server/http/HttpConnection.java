package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. Pipelined requests run concurrently and are answered in order.
 *
 * <p>The body of a refused request is read and discarded: closing the socket instead would make
 * most clients report a reset connection and not the error.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  /** The user event that closes a connection once its current requests are answered. */
  static final Object DRAIN_EVENT = new Object();

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_PIPELINED_REQUESTS = 128;

  private final HttpServer.Options options;
  private final Queue<HttpExchange> unanswered = new ArrayDeque<>();

  /** The exchange whose body is arriving. */
  private @Nullable HttpExchange receiving;

  private boolean continuePending;
  private boolean closing;

  HttpConnection(HttpServer.Options options) {
    this.options = options;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest head && !closing) {
      receiving = new HttpExchange(options, head);
      unanswered.add(receiving);
      continuePending = HttpUtil.is100ContinueExpected(head);
      closing = !HttpUtil.isKeepAlive(head);
    }
    HttpExchange exchange = receiving;
    if (exchange == null) {
      return;
    }
    if (message.decoderResult().isFailure()) {
      abortReceiving(
          ConvoyException.illegalArgument(
              "malformed HTTP request: " + message.decoderResult().cause().getMessage()));
    } else if (message instanceof HttpContent content) {
      exchange.appendContent(content.content());
      if (content instanceof LastHttpContent) {
        receiving = null;
        exchange.dispatch(context.executor(), () -> writeResponses(context));
      }
    }
    writeResponses(context);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateAutoRead(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event.equals(DRAIN_EVENT)) {
      closing = true;
    } else if (event instanceof ChannelInputShutdownEvent) {
      abortReceiving(ConvoyException.illegalArgument("the request body is incomplete"));
      closing = true;
    } else if (event instanceof IdleStateEvent && context.channel().config().isAutoRead()) {
      abortReceiving(
          new ConvoyException(ErrorCode.REQUEST_TIMEOUT, "the request body stopped arriving"));
    }
    writeResponses(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abortReceiving(ConvoyException.illegalArgument("the connection closed during the request"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }

  private void abortReceiving(ConvoyException reason) {
    if (receiving != null) {
      receiving.refuse(reason);
      receiving = null;
      closing = true;
    }
  }

  private void writeResponses(ChannelHandlerContext context) {
    while (!unanswered.isEmpty() && writeResponse(context, unanswered.element())) {
      unanswered.remove();
    }
    if (closing && unanswered.isEmpty() && receiving == null) {
      var _ = context.write(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
    context.flush();
    updateAutoRead(context);
  }

  /** Returns false if the exchange cannot be answered yet. */
  private boolean writeResponse(ChannelHandlerContext context, HttpExchange exchange) {
    RestResponse response = exchange.getResponse();
    if (exchange.equals(receiving) && continuePending) {
      continuePending = false;
      if (response == null) {
        var _ =
            context.write(
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      } else {
        // The client may or may not send the body now, so the stream cannot be parsed further.
        receiving = null;
        closing = true;
      }
    }
    // Only an oversized body is answered early: many clients then drop their pooled connection.
    if (response == null || (exchange.equals(receiving) && response.status() != 413)) {
      return false;
    }
    FullHttpResponse message;
    try {
      message = exchange.encodeResponse(response);
    } catch (RuntimeException failure) {
      message = exchange.encodeResponse(RestResponse.ofError(failure));
    }
    HttpUtil.setKeepAlive(
        message.headers(), exchange.getHead().protocolVersion(), !closing || unanswered.size() > 1);
    var _ = context.write(message);
    return true;
  }

  /** Stops reading from a client that does not read its responses. */
  private void updateAutoRead(ChannelHandlerContext context) {
    context
        .channel()
        .config()
        .setAutoRead(unanswered.size() < MAX_PIPELINED_REQUESTS && context.channel().isWritable());
  }
}
