package dev.convoy.server.metadata.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.server.ScriptedMetadata;
import dev.convoy.server.http.ConnectionTimeouts;
import dev.convoy.server.http.HostPolicy;
import dev.convoy.server.http.HttpServer;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.TestRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class CatalogGateTest {
  private final ScriptedMetadata metadata = new ScriptedMetadata("home-0");
  private final Set<String> validKeys = ConcurrentHashMap.newKeySet();
  private final AtomicInteger authorizationCount = new AtomicInteger();
  private final AtomicInteger handlerCallCount = new AtomicInteger();
  @AutoClose private HttpServer server;

  @AutoClose
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @BeforeEach
  void startServer() throws IOException {
    setLeader("home");
    validKeys.addAll(Set.of("admin", "shipper"));
    var router = new Router();
    router.addSynchronous("GET", "/{target}", Privilege.READ, Set.of(), this::findIndex);
    router.addSynchronous("DELETE", "/{target}", Privilege.ADMIN, Set.of(), this::findIndex);
    router.addSynchronous(
        "POST", "/{target}/_rollover", Privilege.ADMIN, Set.of(), this::findIndex);
    router.addSynchronous("POST", "/{target}/_refresh", Privilege.WRITE, Set.of(), this::findIndex);
    router.addSynchronous(
        "POST",
        "/_bulk",
        Privilege.WRITE,
        Set.of("timeout"),
        _ -> RestResponse.ofAcknowledgement());
    router.addSynchronous(
        "POST",
        "/_cluster/controllers/_trust_local_log",
        Privilege.ADMIN,
        Set.of(),
        _ -> RestResponse.ofAcknowledgement());
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        new HttpServer(
            address,
            new HttpServer.Options(
                router,
                this::authorize,
                new CatalogGate(metadata, key -> !key.startsWith("admin"), Duration.ofMinutes(1)),
                null,
                HostPolicy.create(address, "localhost:9200", true),
                ConnectionTimeouts.DEFAULT,
                1000,
                new HeapBudgets(400 << 20),
                TestRuntime.createExecutors(),
                (_, _, _) -> {}));
  }

  @Test
  void writeWaitsForTheLeaseUntilItsTimeout() {
    metadata.setCatalogLease(false);
    assertThat(send("POST", "/_bulk?timeout=50ms", "admin").join()).isEqualTo(503);

    CompletableFuture<Integer> status = sendAndWaitForAuthorization("POST", "/_bulk", "shipper");
    metadata.setCatalogLease(true);

    assertThat(status.join()).isEqualTo(200);
  }

  /** The executor runs no task, so a wait that has begun never ends. */
  @Test
  void readWaitsForAnElectionButIsRefusedAtOnceWithoutAControllerMajority() {
    var router = new Router();
    router.addSynchronous("GET", "/{target}", Privilege.READ, Set.of(), this::findIndex);
    var gate = new CatalogGate(metadata, _ -> false, Duration.ofMinutes(1));
    Executor stoppedExecutor = _ -> {};
    Supplier<List<CompletableFuture<?>>> startReads =
        () ->
            List.of(
                gate.admitRequest(router.findRoute("GET", "/orders"), null, stoppedExecutor),
                CatalogBarrier.waitUntilCurrent(metadata, stoppedExecutor));
    metadata.setCatalogStalenessNanos(Duration.ofHours(1).toNanos());
    metadata.setCatalogLease(false);
    assertThat(startReads.get()).noneMatch(CompletableFuture::isDone);

    metadata.loseControllers();

    assertThat(startReads.get())
        .allMatch(CompletableFuture::isCompletedExceptionally)
        .allSatisfy(
            read ->
                assertThat(read.exceptionNow())
                    .hasMessageContaining("no majority of the controllers"));
  }

  @Test
  void keyThatWasRevokedWhileTheNodeHadNoLeaseIsRefused() {
    metadata.setCatalogLease(false);
    CompletableFuture<Integer> status = sendAndWaitForAuthorization("POST", "/_bulk", "shipper");

    validKeys.remove("shipper");
    metadata.setCatalogLease(true);

    assertThat(status.join()).isEqualTo(401);
  }

  @Test
  void keyThatWasRevokedBeforeTheBodyArrivedIsRefused() throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      String head = "POST /_bulk HTTP/1.1\r\nHost: localhost\r\nAuthorization: shipper\r\n";
      socket.getOutputStream().write((head + "Content-Length: 1\r\n\r\n").getBytes(UTF_8));
      await().atMost(Duration.ofMinutes(1)).until(() -> authorizationCount.get() > 0);

      validKeys.remove("shipper");
      socket.getOutputStream().write('\n');

      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 401");
    }
  }

  @ParameterizedTest
  @CsvSource({"home, true, 503", "home, false, 401", "east, true, 503", "east, false, 401"})
  void unknownKeyGets401OnlyFromACurrentCatalog(String leader, boolean exists, int expectedStatus) {
    setLeader(leader);
    metadata.setCatalogLease(leader.equals("east"));
    metadata.setCatalogStalenessNanos(TimeUnit.HOURS.toNanos(1));
    CompletableFuture<Integer> status = sendAndWaitForAuthorization("POST", "/_bulk", "new");

    if (exists) {
      validKeys.add("new");
    }
    metadata.setCatalogLease(true);
    metadata.setCatalogStalenessNanos(0);

    assertThat(status.join()).isEqualTo(expectedStatus);
  }

  @Test
  void adminKeyRepairsControllersWithoutALease() {
    metadata.setCatalogLease(false);
    String path = "/_cluster/controllers/_trust_local_log";

    assertThat(send("POST", path, "admin").join()).isEqualTo(200);
    assertThat(send("POST", path, "admin-with-wrong-secret").join()).isEqualTo(401);
    assertThat(metadata.getSynchronizationCount()).isZero();
  }

  @Test
  void missingIndexIsLookedUpAgainInAConfirmedCatalog() {
    metadata.setCatalogStalenessNanos(TimeUnit.HOURS.toNanos(1));
    CompletableFuture<Integer> status = send("GET", "/orders", "admin");
    await().atMost(Duration.ofMinutes(1)).until(() -> handlerCallCount.get() == 1);

    metadata.addIndex(1, "orders", "", "home-0");
    metadata.setCatalogStalenessNanos(0);

    assertThat(status.join()).isEqualTo(200);
    assertThat(send("GET", "/other", "admin").join()).isEqualTo(404);
  }

  @ParameterizedTest
  @CsvSource({"DELETE, /orders", "POST, /orders/_refresh"})
  void changeOrRefreshResolvesItsTargetsInASynchronizedCatalog(String method, String path) {
    assertThat(send(method, path, "admin").join()).isEqualTo(404);
    assertThat(metadata.getSynchronizationCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "home, true, 91, shipper, 503",
    "east, true, 91, shipper, 503",
    "east, true, 91, admin, 200",
    "east, true, 60, shipper, 200",
    "east, false, 3600, shipper, 200"
  })
  void memberOfAGroupRefusesKeysOnceItsCatalogIsTooStale(
      String leader,
      boolean isGroupConfirmed,
      int stalenessSeconds,
      String key,
      int expectedStatus) {
    ClusterInfo.Builder cluster =
        ClusterInfo.newBuilder().setEpoch(1).setName("home").setLeader(leader);
    cluster
        .getFailoverBuilder()
        .addAllGroup(List.of("home", "east", "west"))
        .setGroupConfirmed(isGroupConfirmed);
    metadata.applyDelta(MetadataDelta.newBuilder().setCluster(cluster));
    metadata.addIndex(1, "orders", "", "home-0");
    metadata.setCatalogStalenessNanos(TimeUnit.SECONDS.toNanos(stalenessSeconds));

    assertThat(send("GET", "/orders", key).join()).isEqualTo(expectedStatus);
  }

  @Test
  void followerRepeatsTheDeletionOfAMissingNameInAConfirmedCatalog() {
    setLeader("east");
    metadata.setCatalogStalenessNanos(TimeUnit.HOURS.toNanos(1));
    CompletableFuture<Integer> status = send("DELETE", "/orders", "admin");
    await().atMost(Duration.ofMinutes(1)).until(() -> handlerCallCount.get() == 1);

    metadata.addIndex(1, "orders", "", "home-0");
    metadata.setCatalogStalenessNanos(0);

    assertThat(status.join()).isEqualTo(200);
    assertThat(send("DELETE", "/other", "admin").join()).isEqualTo(404);
  }

  @Test
  void followerAnswersTheRolloverOfAnUnknownNameOnlyInAConfirmedCatalog() {
    setLeader("east");
    metadata.setCatalogStalenessNanos(TimeUnit.HOURS.toNanos(1));
    assertThat(send("POST", "/orders/_rollover", "admin").join()).isEqualTo(503);

    metadata.setCatalogStalenessNanos(0);
    assertThat(send("POST", "/orders/_rollover", "admin").join()).isEqualTo(404);
  }

  @Test
  void leaderOfAGroupReportsAMissingNameOnlyWithAMajority() {
    ClusterInfo.Builder cluster = metadata.getState().cluster().toBuilder();
    cluster.getFailoverBuilder().addAllGroup(List.of("home", "east", "west"));
    metadata.applyDelta(MetadataDelta.newBuilder().setCluster(cluster));
    metadata.addIndex(1, "orders", "", "home-0");
    assertThat(send("DELETE", "/other", "admin").join()).isEqualTo(404);

    metadata.failGroupSynchronization(new ConvoyException(ErrorCode.CATALOG_NOT_READY, "isolated"));

    assertThat(send("DELETE", "/other", "admin").join()).isEqualTo(503);
    assertThat(send("DELETE", "/orders", "admin").join()).isEqualTo(200);
  }

  private void setLeader(String leader) {
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .setCluster(ClusterInfo.newBuilder().setEpoch(1).setName("home").setLeader(leader)));
  }

  private Predicate<String> authorize(String key, Route route) {
    boolean isValid = validKeys.contains(key);
    authorizationCount.incrementAndGet();
    if (!isValid) {
      throw new ConvoyException(ErrorCode.UNAUTHENTICATED, "unknown key for " + route.pattern());
    }
    return _ -> true;
  }

  private RestResponse findIndex(RestRequest request) {
    String name = request.getParameter("target");
    boolean exists = metadata.getState().indicesByName().containsKey(name);
    handlerCallCount.incrementAndGet();
    if (!exists) {
      throw ConvoyException.indexNotFound(name);
    }
    return RestResponse.ofAcknowledgement();
  }

  private CompletableFuture<Integer> sendAndWaitForAuthorization(
      String method, String path, String key) {
    int previousCount = authorizationCount.get();
    CompletableFuture<Integer> status = send(method, path, key);
    await().atMost(Duration.ofMinutes(1)).until(() -> authorizationCount.get() > previousCount);
    return status;
  }

  private CompletableFuture<Integer> send(String method, String path, String key) {
    return client
        .sendAsync(
            HttpRequest.newBuilder(URI.create("http://localhost:" + server.getPort() + path))
                .header("Authorization", key)
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build(),
            HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }
}
