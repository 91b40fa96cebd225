package dev.convoy.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.convoy.model.Json;
import dev.convoy.model.MemoryAccount;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.server.Mutations;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.TestRuntime;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class HttpServerTest {
  private static final int MAX_BODY_BYTES = 6000;
  private static final String CLOSE = "Connection: close";

  /** Larger than a socket's buffers, and than half of the budget of responses. */
  private static final String LARGE_JSON =
      "{\"values\":[" + "1.50,".repeat(6_000_000) + "0],\"last\":1}";

  private final HeapBudgets budgets = new HeapBudgets(400 << 20);
  private final BlockingQueue<RequestContext> waitingReads = new LinkedBlockingQueue<>();
  private final CompletableFuture<RestResponse> readResult = new CompletableFuture<>();
  private final BlockingQueue<CompletableFuture<RestResponse>> deferred =
      new LinkedBlockingQueue<>();
  @AutoClose private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    var router = new Router();
    router.addWithBody(
        "POST",
        "/_echo",
        Privilege.WRITE,
        Set.of(),
        request -> CompletableFuture.completedFuture(RestResponse.ofJson(request.parseBody())));
    router.addSynchronous(
        "GET",
        "/{target}/_doc/{id}",
        Privilege.READ,
        Set.of("q"),
        request -> RestResponse.ofJson(Json.MAPPER.valueToTree(request.parameters())));
    router.addWithBody(
        "POST",
        "/_thread",
        Privilege.WRITE,
        Set.of(),
        _ ->
            CompletableFuture.completedFuture(
                RestResponse.ofText(RestResponse.TEXT_TYPE, Thread.currentThread().getName())));
    router.addWithBody(
        "POST",
        "/_deferred",
        Privilege.WRITE,
        Set.of(),
        _ -> {
          var response = new CompletableFuture<RestResponse>();
          deferred.add(response);
          return response;
        });
    router.addSynchronous(
        "GET",
        "/_large",
        Privilege.READ,
        Set.of(),
        _ -> RestResponse.ofJson(200, LARGE_JSON.getBytes(ISO_8859_1)));
    router.addSynchronous(
        "GET",
        "/_public",
        Privilege.PUBLIC,
        Set.of(),
        request ->
            RestResponse.ofText(RestResponse.TEXT_TYPE, "body length " + request.body().length));
    router.add(
        "GET",
        "/_waiting",
        Privilege.READ,
        Set.of(),
        request -> {
          waitingReads.add(request.context());
          return readResult;
        });
    server =
        new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new HttpServer.Options(
                router,
                Authorizer.ALLOW_ALL,
                RequestGate.OPEN,
                null,
                HostPolicy.create(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    "search.example.com:9200",
                    false),
                ConnectionTimeouts.DEFAULT,
                MAX_BODY_BYTES,
                budgets,
                TestRuntime.createExecutors(),
                (_, _, _) -> {}));
  }

  @AfterEach
  void checkThatMemoryWasReleased() {
    await().atMost(Duration.ofMinutes(1)).until(() -> budgets.requests.getUsedBytes() == 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET /a/_doc/x%2Fy+z?q=1+2;3 | X: y                           | 200 | "id":"x/y+z"
          GET /a/_doc/x?q=1+2;3       | X: y                           | 200 | "q":"1 2;3"
          GET /a/_doc/_x/?pretty      | X: y                           | 200 | "id" : "_x"
          GET /a/_doc/x?filter_path=id| X: y                           | 200 | {"id":"x"}
          GET /a/_doc/x?routing=1     | X: y                           | 400 | unrecognized parameter: [routing]
          GET /a/_doc/%zz             | X: y                           | 400 | malformed URI
          GET /a/_doc/caf%E9          | X: y                           | 400 | not UTF-8
          GET /a/_doc/x?q=%ED%A0%80   | X: y                           | 400 | not UTF-8
          GET /a/_doc/%C3%A9%EF%BF%BD | X: y                           | 200 | "id":
          GET /_a/_doc/x              | X: y                           | 400 | no handler found
          GET /_echo                  | X: y                           | 405 | allowed: [POST]
          POST /_echo                 | Content-Type: application/yaml | 406 | application/yaml
          POST /_echo                 | Content-Encoding: br           | 415 | [br]
          POST /_echo                 | Origin: http://example.org     | 403 | cross-origin
          POST /_echo                 | Origin: http://localhost       | 200 | {}
          POST /_echo                 | Accept: application/vnd.elasticsearch+json; compatible-with=9 | 200 | X-Elastic-Product: Elasticsearch
          """)
  void answersRequest(String requestLine, String header, int status, String expected)
      throws IOException {
    assertThat(exchange(formatRequest(requestLine, "", header, CLOSE)))
        .startsWith("HTTP/1.1 " + status)
        .contains(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "408,X: y,1",
    "429,X: y,1",
    "503,X: y,1",
    "400,X: y,0",
    "200,X: y,0",
    "503,User-Agent: curl,0"
  })
  void failsTheTransferOfAResponseThatRsyslogMustRetry(int status, String header, int missingBytes)
      throws IOException, InterruptedException {
    String contentType = "Content-Type: application/json; charset=utf-8";
    try (Socket socket =
        sendRequest(
            formatRequest("POST /_deferred", "", "Accept: */*", contentType, header, CLOSE))) {
      deferred.take().complete(RestResponse.ofJson(status, "{}".getBytes(ISO_8859_1)));
      assertThat(readUntilClosed(socket))
          .startsWith("HTTP/1.1 " + status)
          .contains("content-length: " + (2 + missingBytes))
          .endsWith("\r\n{}");
    }
  }

  @Test
  void answersHeadWithoutABodyOrAProductHeader() throws IOException {
    assertThat(exchange(formatRequest("HEAD /a/_doc/x", "", CLOSE)))
        .startsWith("HTTP/1.1 200")
        .endsWith("\r\n\r\n")
        .doesNotContain("Elastic");
  }

  @Test
  void runsPipelinedRequestsOneAtATime() throws Exception {
    try (Socket socket =
        sendRequest(
            formatRequest("POST /_deferred", "")
                + formatRequest("POST /_echo?filter_path=a", "{")
                + formatRequest("POST /_deferred", ""))) {
      socket.shutdownOutput();
      CompletableFuture<RestResponse> first = deferred.take();
      assertThat(deferred.poll(300, TimeUnit.MILLISECONDS)).isNull();
      first.complete(RestResponse.ofText(RestResponse.TEXT_TYPE, "first"));
      deferred.take().complete(RestResponse.ofText(RestResponse.TEXT_TYPE, "third"));
      assertThat(readUntilClosed(socket)).containsSubsequence("first", "malformed JSON", "third");
    }
  }

  @Test
  void keepsTheConnectionAfterAnOversizedBody() throws IOException {
    String body = " ".repeat(MAX_BODY_BYTES + 1);
    String chunked =
        "POST /_echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"
            .formatted(body.length(), body);
    assertThat(
            exchange(
                formatRequest("POST /_echo", body)
                    + chunked
                    + formatRequest("POST /_echo", compressText(body), "Content-Encoding: gzip")
                    + formatRequest("POST /_echo", "{}", CLOSE)))
        .containsSubsequence(
            "HTTP/1.1 413", "limit of 6000 bytes", "HTTP/1.1 413", "HTTP/1.1 413", "HTTP/1.1 200");
  }

  @Test
  void answersAnExpectationBeforeTheBodyIsSent() throws IOException {
    String head = "POST /_echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n";
    assertThat(exchange(head.formatted(1L << 40))).startsWith("HTTP/1.1 413");
    try (Socket socket = sendRequest(head.formatted(2))) {
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");
    }
  }

  @Test
  void readsAndWritesGzip() throws IOException {
    String body = "{\"a\":\"" + "x".repeat(2000) + "\"}";
    String compressed = compressText(body);
    String response =
        exchange(
            formatRequest(
                "POST /_echo",
                compressed,
                "Content-Encoding: gzip",
                "Accept-Encoding: br, gzip",
                CLOSE));
    byte[] responseBody = response.split("\r\n\r\n", 2)[1].getBytes(ISO_8859_1);
    assertThat(new GZIPInputStream(new ByteArrayInputStream(responseBody))).hasContent(body);
    String truncated = compressed.substring(0, compressed.length() - 4);
    assertThat(exchange(formatRequest("POST /_echo", truncated, "Content-Encoding: gzip", CLOSE)))
        .contains("not valid gzip");
  }

  @Test
  void refusesABodyThatTheHandlerWouldIgnore() throws IOException {
    assertThat(
            exchange(
                formatRequest("GET /a/_doc/x", "{\"query\":{}}")
                    + formatRequest("GET /a/_doc/x", "{ }\r\n", CLOSE)))
        .containsSubsequence("HTTP/1.1 400", "takes no body", "HTTP/1.1 200");
  }

  @Test
  void refusesAParameterWithTwoValues() throws IOException {
    assertThat(
            exchange(
                formatRequest("GET /a/_doc/x?q=1&q=2", "")
                    + formatRequest("GET /a/_doc/x?q=1&q=1", "", CLOSE)))
        .containsSubsequence("HTTP/1.1 400", "[q] occurs with different values", "HTTP/1.1 200");
  }

  @Test
  void handlesACompressedBodyOffTheIoThreadIfItMayExpandPastTheInlineLimit() throws IOException {
    byte[] content = new byte[2000];
    new Random(1).nextBytes(content);
    String body = new String(content, ISO_8859_1);

    assertThat(exchange(formatRequest("POST /_thread", body, CLOSE))).contains("\r\n\r\nhttp-");
    assertThat(
            exchange(
                formatRequest(
                    "POST /_thread", compressText(body), "Content-Encoding: gzip", CLOSE)))
        .contains("\r\n\r\nrequest-worker-");
  }

  @Test
  void refusesWritesButNotReadsWhileTheWriteBudgetIsExhausted() throws Exception {
    try (var others = new MemoryAccount(budgets.writeBodies)) {
      others.forceResize(budgets.writeBodies.getLimitBytes());
      assertThat(
              exchange(
                  formatRequest("POST /_echo", "{}") + formatRequest("GET /a/_doc/x", "{}", CLOSE)))
          .containsSubsequence("HTTP/1.1 429", "Retry-After: 1", "HTTP/1.1 200");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "localhost:9200, 200",
    "127.0.0.1:9200, 200",
    "[::1]:9200, 200",
    "search.example.com, 200",
    "rebound.example.org:9200, 403",
    "127.0.0.1.example.org, 403"
  })
  void refusesAHostThatAnotherPartyCouldResolveToLoopback(String host, int status)
      throws IOException {
    assertThat(
            exchange(
                "GET /a/_doc/x HTTP/1.1\r\nHost: %s\r\nOrigin: http://%s\r\n\r\n"
                    .formatted(host, host)))
        .startsWith("HTTP/1.1 " + status);
  }

  @Test
  void unreadWriteResultBeyondItsBudgetRefusesWritesButNotReads() throws Exception {
    try (var _ = sendRequest(formatRequest("POST /_deferred", ""))) {
      deferred
          .take()
          .complete(RestResponse.ofJson(200, new byte[(int) budgets.requests.getLimitBytes()]));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> budgets.overflowResponses.getUsedBytes() > 0);
      assertThat(
              exchange(
                  formatRequest("GET /a/_doc/x", "{}") + formatRequest("POST /_echo", "{}", CLOSE)))
          .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 429", "[overflow_responses]");
    }
  }

  @Test
  void discardsTheBodyOfARequestThatNeedsNoCredential() throws IOException {
    try (var others = new MemoryAccount(budgets.readBodies)) {
      others.forceResize(budgets.readBodies.getLimitBytes());
      assertThat(exchange(formatRequest("GET /_public", "{}"))).endsWith("body length 0");
    }
  }

  @Test
  void cancelsAReadWhenItsClientDisconnects() throws Exception {
    RequestContext read;
    try (var _ = sendRequest(formatRequest("GET /_waiting", ""))) {
      read = waitingReads.take();
      assertThat(read.isCancelled()).isFalse();
    }
    await().atMost(Duration.ofMinutes(1)).until(read::isCancelled);
    readResult.complete(RestResponse.ofAcknowledgement());
  }

  @Test
  void streamsEachRepresentationOfALargeResponse() throws IOException {
    assertThat(downloadLargeJson("", "identity").equals(LARGE_JSON)).isTrue();
    assertThat(downloadLargeJson("", "gzip").equals(LARGE_JSON)).isTrue();
    assertThat(downloadLargeJson("?filter_path=last", "identity")).isEqualTo("{\"last\":1}");
    String pretty = downloadLargeJson("?pretty", "gzip");
    assertThat(pretty.length()).isGreaterThan(LARGE_JSON.length());
    assertThat(pretty.replace(" ", "").replace("\n", "").equals(LARGE_JSON)).isTrue();
    assertThat(exchange("GET /_large?filter_path=last HTTP/1.0\r\n\r\n"))
        .endsWith("\r\n\r\n{\"last\":1}");
  }

  @Test
  void sendsAWholeResponseToAHalfClosedClientThatFillsTheSocketBuffers() throws IOException {
    try (Socket socket = sendRequest(formatRequest("GET /_large", ""))) {
      socket.shutdownOutput();
      InputStream input = socket.getInputStream();
      await()
          .atMost(Duration.ofMinutes(1))
          .during(Duration.ofMillis(500))
          .until(() -> input.available() > 0);
      assertThat(readUntilClosed(socket).length()).isGreaterThan(LARGE_JSON.length());
    }
  }

  @Test
  void closesAStalledReaderOnceItsMemoryIsNeeded() throws IOException {
    try (Socket stalled = sendRequest(formatRequest("GET /_large", ""))) {
      await().atMost(Duration.ofMinutes(1)).until(() -> budgets.responses.getUsedBytes() > 0);
      assertThat(exchange(formatRequest("GET /_large", "")))
          .startsWith("HTTP/1.1 429")
          .contains("[responses]");
      assertThat(exchange(formatRequest("GET /a/_doc/x", ""))).startsWith("HTTP/1.1 200");
      await()
          .atMost(ConnectionTimeouts.DEFAULT.response().minusSeconds(10))
          .until(() -> exchange(formatRequest("GET /_large", "")).endsWith(LARGE_JSON));
      assertThat(readUntilClosed(stalled).length()).isLessThan(LARGE_JSON.length());
    }
  }

  @Test
  void reservesIncompleteHeadersAndRefusesThoseThatDoNotFit() throws IOException {
    String requestLine = "GET /a/_doc/" + "x".repeat(100_000);
    try (var _ = sendRequest(requestLine)) {
      await()
          .atMost(Duration.ofSeconds(25))
          .until(() -> budgets.requestHeads.getUsedBytes() > 90_000);
    }
    try (var others = new MemoryAccount(budgets.requestHeads)) {
      others.forceResize(budgets.requestHeads.getLimitBytes() - 200_000);
      assertThat(exchange(formatRequest(requestLine, ""))).startsWith("HTTP/1.1 429");
      assertThat(exchange(formatRequest("GET /a/_doc/x", ""))).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void answersTheRequestsInProgressWhenDraining() throws Exception {
    try (Socket idle = sendRequest(formatRequest("POST /_deferred", ""))) {
      deferred.take().complete(RestResponse.ofAcknowledgement());
      try (Socket busy = sendRequest(formatRequest("POST /_deferred", ""))) {
        CompletableFuture<RestResponse> response = deferred.take();
        Thread drainer =
            Thread.startVirtualThread(
                () -> server.drain(Duration.ofMinutes(1), new RequestLeases(1, System::nanoTime)));
        assertThat(readUntilClosed(idle)).startsWith("HTTP/1.1 200");
        response.complete(RestResponse.ofAcknowledgement());
        assertThat(readUntilClosed(busy)).startsWith("HTTP/1.1 200");
        drainer.join();
      }
    }
  }

  @Test
  void answers503ToARequestThatOutlastsTheDrainTimeout() throws Exception {
    try (Socket busy = sendRequest(formatRequest("POST /_deferred", ""))) {
      CompletableFuture<RestResponse> response = deferred.take();
      server.drain(Duration.ofMillis(10), new RequestLeases(1, System::nanoTime));
      server.close();
      assertThat(readUntilClosed(busy))
          .startsWith("HTTP/1.1 503")
          .contains("may have taken effect");
      response.complete(RestResponse.ofAcknowledgement());
    }
  }

  @Test
  void survivesDamagedRequests() throws IOException {
    var random = new Random(1);
    byte[] valid =
        (formatRequest("POST /_echo?filter_path=**.a,-b&pretty", "{\"a\":[1]}")
                + formatRequest("GET /a%2C/_doc/x?q=%41", ""))
            .getBytes(ISO_8859_1);
    for (int i = 0; i < 2000; i++) {
      String request = new String(Mutations.mutateBytes(random, valid), ISO_8859_1);
      assertThat(exchange(request)).as("%s", request).doesNotContain("HTTP/1.1 500");
    }
  }

  private String downloadLargeJson(String query, String encoding) throws IOException {
    checkThatMemoryWasReleased();
    var connection =
        URI.create("http://127.0.0.1:" + server.getPort() + "/_large" + query)
            .toURL()
            .openConnection(Proxy.NO_PROXY);
    connection.setRequestProperty("Accept-Encoding", encoding);
    try (InputStream body =
        encoding.equals("gzip")
            ? new GZIPInputStream(connection.getInputStream())
            : connection.getInputStream()) {
      return new String(body.readAllBytes(), ISO_8859_1);
    }
  }

  private static String formatRequest(String requestLine, String body, String... headers) {
    var request = new StringBuilder(requestLine + " HTTP/1.1\r\nHost: localhost\r\n");
    for (String header : headers) {
      request.append(header).append("\r\n");
    }
    return request + "Content-Length: " + body.length() + "\r\n\r\n" + body;
  }

  private static String compressText(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(ISO_8859_1));
    }
    return bytes.toString(ISO_8859_1);
  }

  private Socket sendRequest(String request) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
    return socket;
  }

  private String exchange(String request) throws IOException {
    try (Socket socket = sendRequest(request)) {
      socket.shutdownOutput();
      return readUntilClosed(socket);
    }
  }

  private static String readUntilClosed(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
  }
}
