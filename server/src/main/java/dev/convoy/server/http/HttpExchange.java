package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One request from its headers to its response. Only the connection's I/O thread calls it. */
final class HttpExchange {
  /** Larger bodies are handled off the I/O thread, which other connections share. */
  private static final int MAX_INLINE_BODY_BYTES = 1 << 20;

  private static final Set<String> CONTENT_ENCODINGS = Set.of("identity", "gzip", "deflate");
  private static final Pattern UNSUPPORTED_MEDIA_TYPE = Pattern.compile("[/+](yaml|cbor|smile)");

  private final HttpServer.Options options;
  private final HttpRequest head;
  private final long receivedNanos = System.nanoTime();
  private Router.@Nullable Match match;
  private @Nullable Admission admission;
  private @Nullable RestResponse response;

  /** Routes and authorizes the request. A refused request has its response at once. */
  HttpExchange(HttpServer.Options options, HttpRequest head) {
    this.options = options;
    this.head = head;
    try {
      admission = admit();
    } catch (RuntimeException refusal) {
      refuse(refusal);
    }
  }

  HttpRequest getHead() {
    return head;
  }

  @Nullable RestResponse getResponse() {
    return response;
  }

  /** Buffers a part of the body, or discards it if the request was refused. */
  void appendContent(ByteBuf content) {
    if (admission != null) {
      try {
        admission.body.append(content);
      } catch (ConvoyException refusal) {
        refuse(refusal);
      }
    }
  }

  /** Answers a request that was not dispatched with an error. */
  void refuse(Throwable reason) {
    if (admission != null) {
      admission.body.release();
      admission = null;
    }
    response = RestResponse.ofError(reason);
  }

  /** Runs the handler unless the request was refused, then {@code onResponse} on the I/O thread. */
  void dispatch(Executor ioThread, Runnable onResponse) {
    Admission admitted = admission;
    if (admitted == null) {
      return;
    }
    admission = null;
    Executor executor =
        admitted.body.getLength() > MAX_INLINE_BODY_BYTES ? options.workers() : Runnable::run;
    var _ =
        CompletableFuture.completedFuture(admitted)
            .thenComposeAsync(_ -> invokeHandler(admitted, ioThread), executor)
            .exceptionally(RestResponse::ofError)
            .thenAcceptAsync(
                result -> {
                  admitted.body.release();
                  response = result;
                  onResponse.run();
                },
                ioThread);
  }

  FullHttpResponse encodeResponse(RestResponse result) {
    if (match == null) {
      return ResponseEncoder.encode(head, Map.of(), result);
    }
    options
        .observer()
        .onResponse(match.route(), result.status(), System.nanoTime() - receivedNanos);
    return ResponseEncoder.encode(head, match.parameters(), result);
  }

  private Admission admit() {
    match = options.router().findRoute(head.method().name(), head.uri());
    Route route = match.route();
    Predicate<String> permittedNames =
        options.authorizer().authorize(head.headers().get(HttpHeaderNames.AUTHORIZATION), route);
    checkOrigin(head.headers());
    checkContentHeaders();
    PathFilter.validate(match.parameters().getOrDefault("filter_path", ""));
    if (route.parameters().contains("format")
        && head.headers().get(HttpHeaderNames.ACCEPT, "").matches("application/[^,]*json.*")) {
      match.parameters().putIfAbsent("format", "json");
    }
    var body =
        new BodyBuffer(
            route.privilege() == Privilege.WRITE
                ? options.budgets().writeBodies
                : options.budgets().readBodies,
            options.maxBodyBytes());
    body.ensureCapacity(HttpUtil.getContentLength(head, 0L));
    return new Admission(match, permittedNames, body);
  }

  private CompletableFuture<RestResponse> invokeHandler(Admission admitted, Executor ioThread) {
    String encoding = getContentEncoding();
    if (!encoding.equals("identity") && admitted.body.getLength() > 0) {
      admitted.body.decompress(encoding);
    }
    Route route = admitted.match.route();
    var request =
        new RestRequest(
            route,
            admitted.match.parameters(),
            admitted.body.toByteArray(),
            admitted.permittedNames,
            receivedNanos,
            ioThread);
    return route.handler().handle(request);
  }

  /** A page of another site must not reach a loopback node or use a browser's saved credential. */
  private static void checkOrigin(HttpHeaders headers) {
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null
        && !origin.endsWith("://" + headers.get(HttpHeaderNames.HOST))
        && !headers.contains("sec-fetch-site", "same-origin", true)) {
      throw new ConvoyException(
          ErrorCode.ACCESS_DENIED, "cross-origin requests are refused: [" + origin + "]");
    }
  }

  private void checkContentHeaders() {
    if (!CONTENT_ENCODINGS.contains(getContentEncoding())) {
      throw new ConvoyException(
          ErrorCode.UNSUPPORTED_MEDIA_TYPE,
          "Content-Encoding [" + getContentEncoding() + "] is not supported; use gzip");
    }
    String contentType = head.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
    if (!contentType.startsWith("application/json")
        && UNSUPPORTED_MEDIA_TYPE.matcher(contentType).find()) {
      throw new ConvoyException(
          ErrorCode.NOT_ACCEPTABLE,
          "Content-Type [" + contentType + "] is not supported; use application/json");
    }
  }

  private String getContentEncoding() {
    return head.headers()
        .get(HttpHeaderNames.CONTENT_ENCODING, "identity")
        .toLowerCase(Locale.ROOT);
  }

  private record Admission(Router.Match match, Predicate<String> permittedNames, BodyBuffer body) {}
}
