package dev.convoy.storage.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class S3ObjectStoreTest {
  private HttpServer server;
  private S3ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    store = createStore(/* readsInParts= */ false);
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({"AccessDenied,true", "KMS.DisabledException,true", "InvalidAccessKeyId,false"})
  void onlyADenialMayStandForAMissingObject(String errorCode, boolean expectsAccessDenied) {
    respondWith(403, "<Error><Code>" + errorCode + "</Code></Error>");

    assertThatThrownBy(() -> store.getObject("key", 100))
        .isExactlyInstanceOf(expectsAccessDenied ? AccessDeniedException.class : IOException.class);
  }

  @ParameterizedTest
  @CsvSource({"131071,0", "1048577,8"})
  void pacerGetsEachPartOfABodyOnce(int byteCount, int expectedPartCount) throws IOException {
    byte[] content = new byte[byteCount];
    new Random(1).nextBytes(content);
    var storedContent = new AtomicReference<byte[]>();
    server.createContext(
        "/bucket",
        exchange -> {
          if (exchange.getRequestMethod().equals("PUT")) {
            storedContent.set(exchange.getRequestBody().readAllBytes());
            exchange.sendResponseHeaders(200, -1);
          } else {
            exchange.sendResponseHeaders(200, storedContent.get().length);
            exchange.getResponseBody().write(storedContent.get());
          }
          exchange.close();
        });
    List<Integer> partSizes = new ArrayList<>();
    store.setPacer(partSizes::add);

    store.putObject("key", content);
    assertThat(partSizes).hasSize(expectedPartCount);

    assertThat(store.getObject("key", byteCount)).isEqualTo(content);
    assertThat(partSizes)
        .hasSize(2 * expectedPartCount)
        .allMatch(size -> size == PacedHttpClient.PART_BYTES);
  }

  @Test
  void deletionFailsIfTheVersionsBehindItsMarkerCannotBeListed() {
    var deletions = new CopyOnWriteArrayList<String>();
    server.createContext(
        "/bucket",
        exchange -> {
          if (exchange.getRequestMethod().equals("GET")) {
            sendResponse(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
          } else {
            deletions.add(
                new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            sendResponse(
                exchange,
                200,
                "<DeleteResult><Deleted><DeleteMarker>true</DeleteMarker></Deleted></DeleteResult>");
          }
        });

    assertThatThrownBy(() -> store.deleteObjects(List.of("a/key")))
        .hasMessageContaining("cannot list the versions under [a/]");
    assertThat(deletions.toString())
        .as("the key stays listed")
        .contains("a/versioning-probe")
        .doesNotContain("a/key");
  }

  @Test
  void bodyThatEndsEarlyIsReadAgain() throws IOException {
    var requestCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 4);
          exchange.getResponseBody().write(new byte[requestCount.incrementAndGet() < 3 ? 2 : 4]);
          exchange.getResponseBody().flush();
          exchange.close();
        });

    assertThat(store.getObject("key", 100)).hasSize(4);
    assertThat(requestCount).hasValue(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html><body>maintenance</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
      })
  void responseWithoutItsResultIsAnIoFailure(String body) {
    respondWith(200, body);

    assertThatThrownBy(() -> store.listObjects("prefix")).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.listDirectories("prefix")).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.deleteObjects(List.of("key"))).isInstanceOf(IOException.class);
  }

  @Test
  void responseWithoutABodyOrMetadataIsNoEmptyObject() {
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });

    assertThatThrownBy(() -> store.getObject("key", 100)).hasMessageContaining("has no body");
  }

  @Test
  void archivedObjectIsReadAsMissing() throws IOException {
    respondWith(403, "<Error><Code>InvalidObjectState</Code></Error>");

    assertThat(store.getObject("key", 100)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"STANDARD,5", "GLACIER_IR,5", "GLACIER,-1", "DEEP_ARCHIVE,-1"})
  void listingMarksArchivedObjects(String storageClass, long expectedSize) throws IOException {
    respondWith(
        200,
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>key</Key><Size>5</Size><StorageClass>"
            + storageClass
            + "</StorageClass></Contents></ListBucketResult>");

    assertThat(store.listObjects("")).hasSize(1).containsEntry("key", expectedSize);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,1", "1048576,1", "1048577,2", "8388608,8"})
  void readsThePartsOfAnObjectConcurrently(int byteCount, int expectedPartCount)
      throws IOException {
    var content = new byte[byteCount];
    new Random(1).nextBytes(content);
    var allRequested = new Phaser(expectedPartCount);
    server.createContext(
        "/",
        exchange -> {
          String[] range = exchange.getRequestHeaders().getFirst("Range").split("[=-]", -1);
          int start = Integer.parseInt(range[1]);
          int end = Math.min(byteCount, Integer.parseInt(range[2]) + 1);
          exchange
              .getResponseHeaders()
              .set("Content-Range", "bytes %d-%d/%d".formatted(start, end - 1, byteCount));
          exchange.sendResponseHeaders(start < end ? 206 : 416, end - start);
          // The client needs the first part's headers for the object's size.
          exchange.getResponseBody().flush();
          allRequested.arriveAndAwaitAdvance();
          exchange.getResponseBody().write(content, start, end - start);
          exchange.close();
        });

    try (S3ObjectStore remoteStore = createStore(/* readsInParts= */ true)) {
      assertThat(remoteStore.getObject("key", 1 << 24)).isEqualTo(content);
    }
  }

  @Test
  void errorResponseThatEndsAfterItsHeadersIsAnIoFailure() {
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(503, 100);
          exchange.getResponseBody().flush();
          throw new IOException("closes the connection before the body");
        });

    assertThatThrownBy(() -> store.putObject("key", new byte[1])).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.getObject("key", 100)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.listObjects("prefix")).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.listDirectories("prefix")).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.deleteObjects(List.of("key"))).isInstanceOf(IOException.class);
  }

  @Test
  void slowResponseBodyIsAborted() {
    int length = 10_000;
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, length);
          for (int i = 0; i < length; i++) {
            exchange.getResponseBody().write(0);
            exchange.getResponseBody().flush();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
          }
        });

    assertThatThrownBy(() -> store.getObject("key", length)).hasMessageContaining("sent only");
  }

  @Test
  void uploadThatOutlastsTheAttemptTimeoutIsSentOnce() throws IOException {
    var requestCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    try (S3ObjectStore slowStore = createStore(/* readsInParts= */ false, Duration.ofSeconds(5))) {
      slowStore.setPacer(_ -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100)));

      slowStore.putObject("key", new byte[64 * PacedHttpClient.PART_BYTES]);
    }

    assertThat(requestCount).hasValue(1);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stalledUploadIsAborted() {
    var testEnd = new CompletableFuture<Void>();
    server.createContext("/", _ -> testEnd.join());
    try (S3ObjectStore stalledStore =
        createStore(/* readsInParts= */ false, Duration.ofSeconds(1))) {
      // The body exceeds the sockets' buffers.
      assertThatThrownBy(() -> stalledStore.putObject("key", new byte[32 << 20]))
          .hasMessageContaining("took no bytes");
    } finally {
      testEnd.complete(null);
    }
  }

  /** The SDK reads these properties and their environment variables through the same setting. */
  @ParameterizedTest
  @CsvSource({"aws.useDualstackEndpoint", "aws.useFipsEndpoint"})
  void ignoresTheEndpointVariantsOfTheEnvironment(String property) throws IOException {
    server.createContext(
        "/bucket/key",
        exchange -> {
          exchange.sendResponseHeaders(200, 1);
          exchange.getResponseBody().write(7);
          exchange.close();
        });
    System.setProperty(property, "true");
    try (S3ObjectStore configuredStore = createStore(/* readsInParts= */ false)) {
      assertThat(configuredStore.getObject("key", 100)).containsExactly(7);
    } finally {
      System.clearProperty(property);
    }
  }

  private void respondWith(int status, String xml) {
    server.createContext("/", exchange -> sendResponse(exchange, status, xml));
  }

  private static void sendResponse(HttpExchange exchange, int status, String xml)
      throws IOException {
    byte[] body = xml.getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private S3ObjectStore createStore(boolean readsInParts) {
    return createStore(readsInParts, Duration.ofMinutes(2));
  }

  private S3ObjectStore createStore(boolean readsInParts, Duration attemptTimeout) {
    return new S3ObjectStore(
        URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
        "us-east-1",
        "bucket",
        new S3Credentials.Keys("access", "secret", ""),
        /* isPathStyle= */ true,
        readsInParts,
        new S3TrafficCounter(),
        attemptTimeout);
  }
}
