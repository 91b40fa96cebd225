package dev.convoy.server.http;

import java.time.Duration;

/**
 * How long a client may leave its connection waiting.
 *
 * @param checkInterval the resolution of the other timeouts, and the period over which a transfer's
 *     rate is measured
 * @param idle between requests
 * @param request for the whole request line and headers, and for a pause within the body
 * @param response for a pause in reading the response
 * @param halfClose from the end of the client's input until its read is cancelled. TCP does not
 *     tell a client that has left from one that only shut down its output.
 */
public record ConnectionTimeouts(
    Duration checkInterval,
    Duration idle,
    Duration request,
    Duration response,
    Duration halfClose) {
  /** The idle timeout exceeds those of common load balancers, so that they close first. */
  public static final ConnectionTimeouts DEFAULT =
      new ConnectionTimeouts(
          Duration.ofSeconds(2),
          Duration.ofMinutes(15),
          Duration.ofSeconds(30),
          Duration.ofMinutes(1),
          Duration.ofMillis(250));
}
