package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.MemoryAccount;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. Pipelined requests run one at a time, so writes take effect in order and a
 * connection holds at most one request and one response.
 *
 * <p>The body of a refused request is read and discarded: closing the socket instead would make
 * most clients report a reset connection and not the error.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  /** The user event that closes a connection once its current request is answered. */
  static final Object DRAIN_EVENT = new Object();

  /** The user event that answers the current request with 503, unless it has a response. */
  static final Object ABORT_EVENT = new Object();

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  private final HttpServer.Options options;
  private final RequestDecoder decoder;
  private final MemoryAccount headMemory;
  private final TransferTimer timer;
  private @Nullable Future<?> periodicCheck;
  private @Nullable HttpExchange exchange;
  private @Nullable ResponseWriter writer;
  private boolean isReceivingBody;
  private boolean isAnswered;
  private boolean isClosing;

  HttpConnection(HttpServer.Options options, RequestDecoder decoder) {
    this.options = options;
    this.decoder = decoder;
    this.headMemory = new MemoryAccount(options.budgets().requestHeads);
    this.timer = new TransferTimer(options.timeouts(), System.nanoTime());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    long intervalNanos = options.timeouts().checkInterval().toNanos();
    periodicCheck =
        context
            .executor()
            .scheduleWithFixedDelay(
                () -> checkProgress(context), intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest head && !isClosing) {
      startExchange(context, head);
    }
    HttpExchange current = exchange;
    if (current == null || !isReceivingBody) {
      return;
    }
    if (message.decoderResult().isFailure()) {
      abortReceiving(
          ConvoyException.illegalArgument(
              "malformed HTTP request: " + message.decoderResult().cause().getMessage()));
    } else if (message instanceof HttpContent content) {
      current.appendContent(content.content());
      if (content instanceof LastHttpContent) {
        isReceivingBody = false;
        current.dispatch(context.executor(), () -> advanceExchange(context));
      }
    }
    advanceExchange(context);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    updateAutoRead(context);
    try {
      reserveHead();
    } catch (ConvoyException refusal) {
      if (exchange == null || decoder.hasWaitingInput()) {
        exceptionCaught(context, refusal);
      } else {
        isClosing = true;
        abortReceiving(refusal);
        advanceExchange(context);
      }
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event.equals(DRAIN_EVENT)) {
      isClosing = true;
    } else if (event.equals(ABORT_EVENT)) {
      isClosing = true;
      abortReceiving(ConvoyException.nodeStopping());
      if (exchange != null) {
        exchange.abortHandler(ConvoyException.nodeStopping());
      }
    } else if (event instanceof ChannelInputShutdownEvent) {
      abortReceiving(ConvoyException.illegalArgument("the request body is incomplete"));
      isClosing = true;
    } else if (event.equals(RequestDecoder.EARLY_SHUTDOWN_EVENT) && exchange != null) {
      exchange.cancelAfter(options.timeouts().halfClose());
    }
    advanceExchange(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (periodicCheck != null) {
      periodicCheck.cancel(false);
    }
    headMemory.close();
    isClosing = true;
    if (exchange != null) {
      exchange.cancelAfter(Duration.ZERO);
      abortReceiving(ConvoyException.illegalArgument("the connection closed during the request"));
      advanceExchange(context);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }

  private void startExchange(ChannelHandlerContext context, HttpRequest head) {
    var started = new HttpExchange(options, head, this::reserveHead);
    exchange = started;
    isReceivingBody = true;
    isAnswered = false;
    isClosing = !HttpUtil.isKeepAlive(head);
    timer.restart();
    if (!HttpUtil.is100ContinueExpected(head)) {
      return;
    }
    if (started.getResponse() == null) {
      var _ =
          context.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    } else {
      // The client may or may not send the body now, so the stream cannot be parsed further.
      isReceivingBody = false;
      isClosing = true;
      advanceExchange(context);
    }
  }

  /** Reading continues while a handler runs, so that a disconnect is noticed. */
  private void updateAutoRead(ChannelHandlerContext context) {
    if (!((DuplexChannel) context.channel()).isInputShutdown()) {
      context.channel().config().setAutoRead(!decoder.hasWaitingInput());
    }
  }

  private void reserveHead() {
    headMemory.resize(Math.max(0, decoder.estimateHeldBytes() - HttpServer.UNRESERVED_HEAD_BYTES));
  }

  private void abortReceiving(ConvoyException reason) {
    if (exchange != null && isReceivingBody) {
      exchange.refuse(reason);
      isReceivingBody = false;
      isClosing = true;
    }
  }

  /** Starts the response when it is due, and moves to the next request when both are complete. */
  private void advanceExchange(ChannelHandlerContext context) {
    HttpExchange current = exchange;
    if (current != null && (!isAnswered || isReceivingBody)) {
      // Only an oversized body is answered early: many clients then drop their pooled connection.
      if (!isAnswered
          && writer == null
          && current.getResponse() != null
          && (!isReceivingBody || current.isOversized())) {
        writeResponse(context, current);
      }
    } else if (isClosing) {
      exchange = null;
      var _ = context.close();
    } else if (current != null) {
      exchange = null;
      decoder.resumeDecoding(context.channel());
      updateAutoRead(context);
    }
  }

  private void writeResponse(ChannelHandlerContext context, HttpExchange current) {
    writer =
        new ResponseWriter(
            context,
            current.openEncoder(),
            options.executors().requestWorkers,
            isReusable -> {
              current.releaseMemory();
              writer = null;
              isAnswered = true;
              isClosing |= !isReusable;
              advanceExchange(context);
            });
    writer.start(current.getHead().protocolVersion(), !isClosing);
  }

  private void checkProgress(ChannelHandlerContext context) {
    TransferTimer.Phase phase;
    if (exchange == null) {
      phase = decoder.hasIncompleteHead() ? TransferTimer.Phase.HEAD : TransferTimer.Phase.IDLE;
    } else if (writer != null) {
      phase = TransferTimer.Phase.RESPONSE;
    } else {
      phase = isReceivingBody ? TransferTimer.Phase.BODY : TransferTimer.Phase.HANDLER;
    }
    ConvoyException timeout =
        timer.findTimeout(
            phase,
            writer == null ? decoder.getReceivedBytes() : writer.getSentBytes(),
            exchange == null ? headMemory : exchange.getMemory(),
            System.nanoTime());
    if (timeout != null && phase == TransferTimer.Phase.BODY) {
      abortReceiving(timeout);
      advanceExchange(context);
    } else if (timeout != null) {
      exceptionCaught(context, timeout);
    }
  }
}
