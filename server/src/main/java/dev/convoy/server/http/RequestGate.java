package dev.convoy.server.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps requests from being authorized or answered from an outdated catalog. No method blocks. The
 * defaults let every request pass.
 */
public interface RequestGate {
  RequestGate OPEN = new RequestGate() {};

  /** Returns whether a 401 that follows this call needs no {@link #confirmCredentials}. */
  default boolean knowsCredential(@Nullable String authorizationHeader) {
    return true;
  }

  /** Completes once this node knows the credentials that were created before {@code sinceNanos}. */
  default CompletableFuture<?> confirmCredentials(long sinceNanos, Executor ioThread) {
    return CompletableFuture.completedFuture(true);
  }

  /** Completes once the request may run, or fails with its response. */
  default CompletableFuture<?> admitRequest(
      Router.Match match, @Nullable String authorizationHeader, Executor ioThread) {
    return CompletableFuture.completedFuture(true);
  }

  /** Runs the handler of an admitted request. A repetition runs on {@code executor}. */
  default CompletableFuture<RestResponse> invokeHandler(RestRequest request, Executor executor) {
    return request.route().handler().handle(request);
  }
}
