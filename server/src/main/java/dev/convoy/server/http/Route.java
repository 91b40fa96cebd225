package dev.convoy.server.http;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One endpoint.
 *
 * @param pattern a path in which a segment in braces, such as {@code {target}}, is a parameter
 * @param parameters the accepted query parameters, besides those that every route accepts. One of
 *     the form {@code name=value} is accepted only with that value
 * @param takesBody whether the handler reads the request body
 */
public record Route(
    String method,
    String pattern,
    Privilege privilege,
    Set<String> parameters,
    boolean takesBody,
    Handler handler) {

  /** Returns {@code parameters} together with {@code names}. */
  public static Set<String> addParameters(Set<String> parameters, String... names) {
    return Stream.concat(parameters.stream(), Stream.of(names))
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Answers a request. Runs on an I/O thread and must not block. A {@code ConvoyException}, thrown
   * or in the future, becomes an error response.
   */
  @FunctionalInterface
  public interface Handler {
    CompletableFuture<RestResponse> handle(RestRequest request);
  }

  /**
   * A handler whose time and heap grow with the catalog. The server runs few at a time, on their
   * own threads.
   */
  record ListingHandler(Handler delegate) implements Handler {
    @Override
    public CompletableFuture<RestResponse> handle(RestRequest request) {
      return delegate.handle(request);
    }
  }
}
