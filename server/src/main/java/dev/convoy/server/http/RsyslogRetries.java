package dev.convoy.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes rsyslog's {@code omelasticsearch} retry. It ignores the HTTP status and discards the events
 * of any complete error response, but it sends a request again after a failed transfer. A response
 * that calls for a retry therefore announces one byte more than it has, and ends the connection.
 */
public final class RsyslogRetries {
  private static final Logger LOGGER = LoggerFactory.getLogger(RsyslogRetries.class);
  private static final List<String> PROXY_HEADERS = List.of("via", "forwarded", "x-forwarded-for");
  private static final AtomicBoolean HAS_REPORTED_PROXY = new AtomicBoolean();

  private RsyslogRetries() {}

  /**
   * Warns once per process. A proxy's own error responses are complete, so no node sees the loss.
   */
  static void warnIfProxied(HttpRequest request) {
    if (PROXY_HEADERS.stream().anyMatch(request.headers()::contains)
        && !HAS_REPORTED_PROXY.getAndSet(true)) {
      LOGGER.warn(
          "a client with the headers of rsyslog writes through an HTTP proxy, where it discards each bulk that fails; connect it directly or through a TCP load balancer");
    }
  }

  /** Returns whether a write that got {@code status} should be sent again. */
  public static boolean isRetryable(int status) {
    return status == 408 || status == 429 || status == 503;
  }

  /** The module sets one header, and libcurl adds {@code Accept} but no {@code User-Agent}. */
  static boolean isSentByRsyslog(HttpRequest request) {
    HttpHeaders headers = request.headers();
    return !headers.contains(HttpHeaderNames.USER_AGENT)
        && request.method().equals(HttpMethod.POST)
        && headers.contains(HttpHeaderNames.ACCEPT, "*/*", false)
        && headers.contains(HttpHeaderNames.CONTENT_TYPE, "application/json; charset=utf-8", false);
  }
}
