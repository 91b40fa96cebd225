package dev.convoy.system.overload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.system.fixture.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import java.util.zip.GZIPOutputStream;

/** Sends one request per connection to a local node, with the habits of badly behaved clients. */
record RawClient(URI node) {
  /** The status of an exchange in which either side closed the connection early. */
  static final int NO_RESPONSE = 0;

  /** Longer than the server takes to notice a slow transfer. */
  private static final Duration STALL = Duration.ofSeconds(5);

  /** How a client treats its connection. */
  enum Behavior {
    NORMAL,
    GZIP,
    SLOW_UPLOAD,
    SLOW_READ,
    DISCONNECT_IN_BODY,
    DISCONNECT_AFTER_REQUEST
  }

  /** {@code kind} names the request in reports. */
  record Request(String kind, String method, String uri, String body) {}

  /** {@code latency} lasts from the request's last byte to the response's first. */
  record Outcome(int status, Duration latency, String responseStart) {
    static final Outcome CLOSED = new Outcome(NO_RESPONSE, Duration.ZERO, "");
  }

  /** Throws if the node refuses the connection or leaves it unanswered. */
  Outcome sendRequest(Request request, Behavior behavior) throws IOException, InterruptedException {
    byte[] body = request.body.getBytes(UTF_8);
    String headers = "";
    if (behavior == Behavior.GZIP) {
      body = compressBody(body);
      headers = "Content-Encoding: gzip\r\nAccept-Encoding: gzip\r\n";
    }
    String head =
        "%s %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n%sContent-Length: %d\r\n\r\n"
            .formatted(request.method, request.uri, headers, body.length);
    try (var socket = new Socket(node.getHost(), node.getPort())) {
      socket.setSoTimeout(Math.toIntExact(TestCluster.LIVENESS_TIMEOUT.toMillis()));
      try {
        return exchangeBytes(socket, head.getBytes(ISO_8859_1), body, behavior);
      } catch (SocketException reset) {
        return Outcome.CLOSED;
      }
    }
  }

  private static Outcome exchangeBytes(Socket socket, byte[] head, byte[] body, Behavior behavior)
      throws IOException, InterruptedException {
    OutputStream output = socket.getOutputStream();
    int firstPartLength = body.length - Math.ceilDiv(body.length, 10);
    output.write(head);
    output.write(body, 0, firstPartLength);
    if (behavior == Behavior.DISCONNECT_IN_BODY) {
      return Outcome.CLOSED;
    }
    Thread.sleep(behavior == Behavior.SLOW_UPLOAD ? STALL : Duration.ZERO);
    output.write(body, firstPartLength, body.length - firstPartLength);
    if (behavior == Behavior.DISCONNECT_AFTER_REQUEST) {
      return Outcome.CLOSED;
    }
    long sentNanos = System.nanoTime();
    InputStream input = socket.getInputStream();
    String start = new String(input.readNBytes(600), ISO_8859_1);
    Duration latency = Duration.ofNanos(System.nanoTime() - sentNanos);
    Thread.sleep(behavior == Behavior.SLOW_READ ? STALL : Duration.ZERO);
    input.transferTo(OutputStream.nullOutputStream());
    return start.isEmpty()
        ? Outcome.CLOSED
        : new Outcome(Integer.parseInt(start.split(" ", 3)[1]), latency, start);
  }

  private static byte[] compressBody(byte[] body) throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      output.write(body);
    }
    return compressed.toByteArray();
  }
}
