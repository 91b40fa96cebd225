package dev.convoy.cli.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.transport.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.Future;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous HTTP/1.1 client with a connection pool per server. Callers bound the number of
 * outstanding requests. Futures complete on an I/O thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure reaches the request's own future.
public final class LoadClient implements AutoCloseable {
  private static final int MAX_HANDSHAKES_PER_SERVER = 2;
  private static final int MAX_RESPONSE_BYTES = 256 << 20;
  private static final int MAX_ERROR_BYTES = 400;
  private static final Map<String, String> JSON_HEADERS =
      Map.of("content-type", "application/json");

  /**
   * A request. Its future fails unless a 2xx response arrives within {@code timeout} of sending.
   */
  public record Request(
      HttpMethod method, String path, Map<String, String> headers, byte[] body, Duration timeout) {
    public static Request ofJson(HttpMethod method, String path, String body, Duration timeout) {
      return new Request(method, path, JSON_HEADERS, body.getBytes(UTF_8), timeout);
    }
  }

  private final Map<URI, ConnectionPool> pools = new ConcurrentHashMap<>();
  private final Map<String, String> commonHeaders;
  private final SslContext sslContext;
  private final EventLoopGroup eventLoops;

  /** Creates a client. If {@code caCertificate} is null, HTTPS uses the JVM's trust store. */
  public LoadClient(
      int threadCount, Map<String, String> commonHeaders, @Nullable File caCertificate)
      throws IOException {
    this.commonHeaders = commonHeaders;
    sslContext = SslContextBuilder.forClient().trustManager(caCertificate).build();
    eventLoops = Sockets.createEventLoops("driver", threadCount);
  }

  /** Sends {@code request} to {@code server} and returns the response body. */
  public CompletableFuture<byte[]> send(URI server, Request request) {
    var response = new CompletableFuture<byte[]>();
    ConnectionPool pool = pools.computeIfAbsent(server, this::createPool);
    Future<Channel> acquisition = pool.acquireChannel();
    acquisition.addListener(
        _ -> {
          if (!acquisition.isSuccess()) {
            response.completeExceptionally(acquisition.cause());
            return;
          }
          Channel channel = acquisition.getNow();
          Future<?> timer =
              channel
                  .eventLoop()
                  .schedule(
                      () ->
                          response.completeExceptionally(
                              new TimeoutException(
                                  "no response from "
                                      + server
                                      + request.path()
                                      + " in "
                                      + request.timeout())),
                      request.timeout().toMillis(),
                      TimeUnit.MILLISECONDS);
          response.whenComplete(
              (_, failure) -> {
                timer.cancel(false);
                if (failure instanceof TimeoutException) {
                  channel.close();
                }
                pool.releaseChannel(channel);
              });
          channel.pipeline().get(ResponseHandler.class).response = response;
          channel
              .writeAndFlush(encodeRequest(server, request))
              .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
        });
    return response;
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private DefaultFullHttpRequest encodeRequest(URI server, Request request) {
    var message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            request.method(),
            request.path(),
            Unpooled.wrappedBuffer(request.body()));
    message
        .headers()
        .set(HttpHeaderNames.HOST, server.getAuthority())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
    commonHeaders.forEach(message.headers()::set);
    request.headers().forEach(message.headers()::set);
    return message;
  }

  private ConnectionPool createPool(URI server) {
    boolean usesTls = "https".equals(server.getScheme());
    int port = server.getPort() >= 0 ? server.getPort() : usesTls ? 443 : 80;
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            if (usesTls) {
              channel
                  .pipeline()
                  .addLast(sslContext.newHandler(channel.alloc(), server.getHost(), port));
            }
            channel
                .pipeline()
                .addLast(
                    new HttpClientCodec(),
                    new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                    new ResponseHandler());
          }
        };
    Bootstrap bootstrap =
        new Bootstrap()
            .channel(Sockets.getChannelClass())
            .remoteAddress(server.getHost(), port)
            .handler(initializer);
    // A pool and its channels share one event loop, so a request changes threads only once.
    return new ConnectionPool(
        bootstrap, eventLoops.next(), usesTls ? MAX_HANDSHAKES_PER_SERVER : Integer.MAX_VALUE);
  }

  private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    private CompletableFuture<byte[]> response = new CompletableFuture<>();

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
      byte[] body = ByteBufUtil.getBytes(message.content());
      if (!HttpUtil.isKeepAlive(message)) {
        context.close();
      }
      if (message.status().code() / 100 == 2) {
        response.complete(body);
      } else {
        String excerpt = new String(body, 0, Math.min(body.length, MAX_ERROR_BYTES), UTF_8);
        response.completeExceptionally(new HttpStatusException(message.status().code(), excerpt));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      response.completeExceptionally(new IOException("connection closed: " + context.channel()));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
      response.completeExceptionally(cause);
    }
  }
}
