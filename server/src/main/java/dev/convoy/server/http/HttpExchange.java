package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.JsonTreeSize;
import dev.convoy.model.MemoryAccount;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.proto.ForwardedCredential;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One request from its headers to its response. Apart from the methods of {@link RequestContext},
 * only the connection's I/O thread calls it.
 */
final class HttpExchange implements RequestContext {
  // Larger bodies are handled off the I/O thread, which other connections share.
  private static final int MAX_INLINE_WRITE_BYTES = 1 << 20;
  private static final int MAX_INLINE_OTHER_BYTES = 16 << 10;

  private static final int MAX_DEFLATE_RATIO = 1032;

  /** The endpoint parses a catalog change, and the controller validates and merges it. */
  private static final int CATALOG_TREE_COPIES = 3;

  /**
   * What a coordinator holds per shard: the entries of requests to other nodes and of their
   * answers.
   */
  private static final int TARGET_BYTES = 512;

  private static final Set<String> CONTENT_ENCODINGS = Set.of("identity", "gzip", "deflate");
  private static final Pattern UNSUPPORTED_MEDIA_TYPE = Pattern.compile("[/+](yaml|cbor|smile)");

  private final HttpServer.Options options;
  private final HttpRequest head;
  private final long receivedNanos = System.nanoTime();
  private final MemoryAccount targetMemory;
  private final MemoryAccount treeMemory;
  private Router.@Nullable Match match;
  private @Nullable Admission admission;
  private final AtomicReference<@Nullable ConvoyException> abortError = new AtomicReference<>();
  private @Nullable CompletableFuture<RestResponse> handlerResult;
  private @Nullable RestResponse response;
  private boolean isOversized;

  /** The credential was refused by a catalog that may be outdated. The body is discarded. */
  private boolean isRefusalUnconfirmed;

  // Both are replaced only while no handler runs.
  private MemoryAccount bodyMemory;
  private MemoryAccount responseMemory;

  private volatile @Nullable Long cancellationNanos;

  /**
   * Routes and authorizes the request. A refused request has its response at once.
   *
   * @param headReservation throws if the node has no memory for {@code head}
   */
  HttpExchange(HttpServer.Options options, HttpRequest head, Runnable headReservation) {
    this.options = options;
    this.head = head;
    treeMemory = new MemoryAccount(options.budgets().parsedBodies);
    targetMemory = new MemoryAccount(options.budgets().parsedBodies);
    bodyMemory = new MemoryAccount(options.budgets().readBodies);
    responseMemory = new MemoryAccount(options.budgets().responses);
    try {
      headReservation.run();
      admission = head.decoderResult().isSuccess() ? admit() : null;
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

  boolean isOversized() {
    return isOversized;
  }

  /** Returns the account of the body, or that of the response once there is one. */
  MemoryAccount getMemory() {
    return response == null ? bodyMemory : responseMemory;
  }

  /** Cancels a read. Any other request runs to its end, whether or not its client waits. */
  void cancelAfter(Duration delay) {
    if (hasPrivilege(Privilege.READ) && (cancellationNanos == null || delay.isZero())) {
      cancellationNanos = System.nanoTime() + delay.toNanos();
    }
  }

  @Override
  public boolean isCancelled() {
    Long dueNanos = cancellationNanos;
    return dueNanos != null && System.nanoTime() - dueNanos >= 0;
  }

  @Override
  public void cancelRead() {
    cancelAfter(Duration.ZERO);
  }

  @Override
  public void checkCredential() {
    var _ = authorize(Objects.requireNonNull(match).route());
  }

  @Override
  public @Nullable ForwardedCredential findForwardedCredential() {
    String header = getAuthorizationHeader();
    return header == null ? null : options.authorizer().findForwardedCredential(header);
  }

  @Override
  public ClientDialect getClientDialect() {
    return ClientDialect.fromUserAgent(head.headers().get(HttpHeaderNames.USER_AGENT, ""));
  }

  @Override
  public boolean retriesOnlyWholeRequests() {
    boolean isRsyslog = RsyslogRetries.isSentByRsyslog(head);
    if (isRsyslog) {
      RsyslogRetries.warnIfProxied(head);
    }
    return isRsyslog;
  }

  @Override
  public void reserveResponse(long byteCount) {
    responseMemory.resize(byteCount);
  }

  @Override
  public void reserveTargets(int shardCount) {
    targetMemory.reserve((long) TARGET_BYTES * shardCount - targetMemory.getHeldBytes());
  }

  @Override
  public void reserveJsonTree(byte[] json) {
    boolean isSearch = hasPrivilege(Privilege.READ) || hasPrivilege(Privilege.WRITE);
    reserveTreeBytes(JsonTreeSize.estimateBytes(json) * (isSearch ? 1 : CATALOG_TREE_COPIES));
  }

  @Override
  public void reserveTreeBytes(long byteCount) {
    treeMemory.reserve(byteCount);
  }

  /** Buffers a part of the body. Discards it if the request was refused or needs no credential. */
  void appendContent(ByteBuf content) {
    if (admission != null && !hasPrivilege(Privilege.PUBLIC)) {
      try {
        admission.body.append(content);
      } catch (ConvoyException refusal) {
        refuse(refusal);
      }
    }
  }

  /** Answers a request that was not dispatched with an error. */
  void refuse(RuntimeException reason) {
    admission = null;
    isRefusalUnconfirmed = false;
    isOversized =
        reason instanceof ConvoyException error && error.hasCode(ErrorCode.CONTENT_TOO_LONG);
    setResponse(RestResponse.ofError(reason));
  }

  /** Runs the handler unless the request was refused, then {@code onResponse} on the I/O thread. */
  void dispatch(Executor ioThread, Runnable onResponse) {
    Admission admitted = admission;
    if (admitted == null && !isRefusalUnconfirmed) {
      return;
    }
    admission = null;

    handlerResult =
        CompletableFuture.completedFuture(ioThread)
            .thenCompose(
                _ -> admitted == null ? confirmRefusal(ioThread) : passGate(admitted, ioThread))
            .thenApply(this::admitResponse);
    var _ =
        handlerResult
            .exceptionally(RestResponse::ofError)
            .thenAcceptAsync(
                result -> {
                  treeMemory.close();
                  targetMemory.close();
                  setResponse(result);
                  onResponse.run();
                },
                ioThread);
  }

  /**
   * Answers with {@code reason} if the handler still runs. Only for a node that stops: the handler
   * continues without its reservations.
   */
  void abortHandler(ConvoyException reason) {
    if (handlerResult != null) {
      handlerResult.completeExceptionally(
          Objects.requireNonNullElse(abortError.compareAndExchange(null, reason), reason));
    }
  }

  @Override
  public void replaceAbortError(ConvoyException error) {
    ConvoyException earlier = abortError.compareAndExchange(null, error);
    if (earlier != null) {
      throw earlier;
    }
  }

  /** Must be called once, when there is a response, and be followed by {@link #releaseMemory}. */
  ResponseEncoder openEncoder() {
    RestResponse result = Objects.requireNonNull(response);
    if (match == null) {
      return new ResponseEncoder(head, Map.of(), result);
    }
    options
        .observer()
        .onResponse(match.route(), result.status(), System.nanoTime() - receivedNanos);
    return new ResponseEncoder(head, match.parameters(), result);
  }

  void releaseMemory() {
    responseMemory.close();
  }

  private CompletableFuture<RestResponse> confirmRefusal(Executor ioThread) {
    return options
        .gate()
        .confirmCredentials(receivedNanos, ioThread)
        .thenApply(
            _ -> {
              var _ = authorize(Objects.requireNonNull(match).route());
              throw new ConvoyException(
                  ErrorCode.CREDENTIALS_NOT_LOADED,
                  "the credential reached this node after the request did; repeat the request");
            });
  }

  private CompletableFuture<RestResponse> passGate(Admission admitted, Executor ioThread) {
    CompletableFuture<?> passage =
        options.gate().admitRequest(admitted.match, getAuthorizationHeader(), ioThread);
    boolean isHeld = !passage.isDone();
    Executor executor = selectExecutor(admitted, isHeld ? ioThread : Runnable::run);
    return passage.thenComposeAsync(_ -> invokeHandler(admitted, ioThread), executor);
  }

  private Predicate<String> authorize(Route route) {
    return options.authorizer().authorize(getAuthorizationHeader(), route);
  }

  private @Nullable String getAuthorizationHeader() {
    return head.headers().get(HttpHeaderNames.AUTHORIZATION);
  }

  private Executor selectExecutor(Admission admitted, Executor inlineExecutor) {
    if (admitted.match.route().handler() instanceof Route.ListingHandler) {
      return options.executors().listingWorkers;
    }
    long maxExpandedBytes =
        (long) admitted.body.getLength()
            * (getContentEncoding().equals("identity") ? 1 : MAX_DEFLATE_RATIO);
    return maxExpandedBytes
            <= (hasPrivilege(Privilege.WRITE) ? MAX_INLINE_WRITE_BYTES : MAX_INLINE_OTHER_BYTES)
        ? inlineExecutor
        : options.executors().requestWorkers;
  }

  /** Only a read's response may be refused: the client of a change must learn its outcome. */
  private RestResponse admitResponse(RestResponse result) {
    if (hasPrivilege(Privilege.READ) || head.method().equals(HttpMethod.GET)) {
      reserveResponse(result.buffer().length);
    }
    return result;
  }

  private void setResponse(RestResponse result) {
    bodyMemory.close();
    try {
      responseMemory.resize(result.buffer().length);
    } catch (ConvoyException exhausted) {
      // Exceeding a shared budget would take the headroom of small requests.
      responseMemory.close();
      responseMemory = new MemoryAccount(options.budgets().overflowResponses);
      responseMemory.forceResize(result.buffer().length);
    }
    response = result;
  }

  private boolean hasPrivilege(Privilege privilege) {
    return match != null && match.route().privilege() == privilege;
  }

  private @Nullable Admission admit() {
    options.hostPolicy().checkHost(head.headers().get(HttpHeaderNames.HOST));
    match = options.router().findRoute(head.method().name(), head.uri());
    Route route = match.route();
    boolean knowsCredential = options.gate().knowsCredential(getAuthorizationHeader());
    try {
      var _ = authorize(route);
    } catch (ConvoyException refusal) {
      if (knowsCredential || !refusal.hasCode(ErrorCode.UNAUTHENTICATED)) {
        throw refusal;
      }
      isRefusalUnconfirmed = true;
      return null;
    }
    options.authorizer().checkCapacity(route);
    checkOrigin(head.headers());
    checkContentHeaders();
    PathFilter.validate(match.parameters().getOrDefault("filter_path", ""));
    if (route.parameters().contains("format")
        && head.headers().get(HttpHeaderNames.ACCEPT, "").matches("application/[^,]*json.*")) {
      match.parameters().putIfAbsent("format", "json");
    }
    MemoryBudget budget = options.budgets().readBodies;
    if (hasPrivilege(Privilege.WRITE)) {
      // Unread results of writes hold back further writes, because they cannot be refused.
      options.budgets().overflowResponses.reserve(0);
      budget = options.budgets().writeBodies;
      bodyMemory = new MemoryAccount(budget);
      responseMemory = new MemoryAccount(budget);
    }
    long contentLength = hasPrivilege(Privilege.PUBLIC) ? 0 : HttpUtil.getContentLength(head, 0L);
    var body = new BodyBuffer(budget, bodyMemory, options.maxBodyBytes(), contentLength);
    return new Admission(match, body);
  }

  private CompletableFuture<RestResponse> invokeHandler(Admission admitted, Executor ioThread) {
    Route route = admitted.match.route();
    // The credential may be revoked while the body arrives or the gate holds the request.
    Predicate<String> permittedNames = authorize(route);
    String encoding = getContentEncoding();
    if (!encoding.equals("identity") && admitted.body.getLength() > 0) {
      admitted.body.decompress(encoding);
    }
    var request =
        new RestRequest(
            route,
            admitted.match.parameters(),
            admitted.body.toByteArray(),
            permittedNames,
            receivedNanos,
            ioThread,
            this);
    request.checkBodyIsExpected();
    CompletableFuture<RestResponse> result =
        options.gate().invokeHandler(request, selectExecutor(admitted, ioThread));
    options.observer().onDispatch(request, result);
    return result;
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

  private record Admission(Router.Match match, BodyBuffer body) {}
}
