package dev.convoy.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.convoy.model.ConvoyException;
import dev.convoy.transport.OutboundConnection.ConnectionKey;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class NettyTransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final byte[] PAYLOAD = {1, 2, 3};

  private final List<NettyTransport> transports = new ArrayList<>();
  private NettyTransport client;
  private NettyTransport server;
  private String address;

  @BeforeEach
  void startNodes() throws IOException {
    client = startTransport("home", "a", 0, null);
    startServer(0);
  }

  @AfterEach
  void closeNodes() {
    transports.forEach(NettyTransport::close);
  }

  @Test
  void echoesPayloadsOfEverySize() {
    Random random = new Random(1);
    for (int size : new int[] {0, 1, 255, 256, 65_535, 65_536, 70_000, 131_072, 20 << 20}) {
      byte[] payload = new byte[size];
      assertThat(client.request(address, Action.SEARCH, payload, TIMEOUT).join())
          .isEqualTo(payload);
      random.nextBytes(payload);
      assertThat(client.request(address, Action.SEARCH, payload, TIMEOUT).join())
          .isEqualTo(payload);
    }
  }

  @Test
  void searchOfASharedLoopIsAnsweredOnItAndFailsWithIt() throws Exception {
    EventLoopGroup loops = Sockets.createNioEventLoops("shared", 2);
    client.shareEventLoops(loops);
    server.registerRequestHandler(Action.GET, (_, _) -> new CompletableFuture<>());
    for (EventExecutor loop : loops) {
      CompletableFuture<Boolean> isAnsweredOnLoop =
          completedFuture(loop)
              .thenComposeAsync(
                  _ ->
                      client
                          .request(address, Action.SEARCH, PAYLOAD, TIMEOUT)
                          .thenApply(_ -> loop.inEventLoop()),
                  loop);
      assertThat(isAnsweredOnLoop.join()).isTrue();
    }
    List<CompletableFuture<byte[]>> unanswered = new ArrayList<>();
    loops
        .submit(() -> unanswered.add(client.request(address, Action.GET, PAYLOAD, TIMEOUT)))
        .sync();

    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).await();

    assertThat(getFailure(unanswered.getFirst()))
        .isInstanceOf(TransportException.class)
        .hasMessageContaining("closed");
    assertThat(client.request(address, Action.SEARCH, PAYLOAD, TIMEOUT).join()).isEqualTo(PAYLOAD);
  }

  @Test
  void deliversRemoteAndLocalMessagesInOrder() {
    Queue<Integer> received = new ConcurrentLinkedQueue<>();
    server.registerMessageHandler(
        Action.REPLICATE, (_, payload) -> received.add(ByteBuffer.wrap(payload).getInt()));
    List<Integer> expected = IntStream.range(0, 50_000).boxed().toList();
    for (NettyTransport sender : List.of(client, server)) {
      received.clear();
      for (int value : expected) {
        sender.send(address, Action.REPLICATE, ByteBuffer.allocate(4).putInt(value).array());
      }
      await().atMost(TIMEOUT).until(() -> received.size() == expected.size());
      assertThat(List.copyOf(received)).isEqualTo(expected);
    }
  }

  @Test
  void answersHeartbeatsWhileTheThreadsOfOtherPurposesAreBusy() throws IOException {
    var release = new CompletableFuture<Boolean>();
    var blockedCount = new AtomicInteger();
    server.registerRequestHandler(
        Action.CONTROLLER_HEARTBEAT, (_, payload) -> CompletableFuture.completedFuture(payload));
    server.registerMessageHandler(
        Action.REPLICATE,
        (_, _) -> {
          blockedCount.incrementAndGet();
          release.join();
        });
    client.request(address, Action.CONTROLLER_HEARTBEAT, PAYLOAD, TIMEOUT).join();
    try {
      // Connections take the threads in turn, of which there are at most four.
      for (int count = 0; count < 4; count++) {
        startTransport("home", "a", 0, null).send(address, Action.REPLICATE, PAYLOAD);
      }
      await().atMost(TIMEOUT).until(() -> blockedCount.get() > 0);
      server.send(address, Action.REPLICATE, PAYLOAD);

      for (NettyTransport sender : List.of(client, server)) {
        assertThat(sender.request(address, Action.CONTROLLER_HEARTBEAT, PAYLOAD, TIMEOUT))
            .succeedsWithin(TIMEOUT);
      }
    } finally {
      release.complete(true);
    }
  }

  @Test
  void reportsHandlerFailuresAsDelivered() {
    server.registerRequestHandler(
        Action.GET,
        (_, _) -> CompletableFuture.failedFuture(new TransportException("nested", false)));
    for (NettyTransport sender : List.of(client, server)) {
      assertThat(getFailure(sender.request(address, Action.GET, PAYLOAD, TIMEOUT)))
          .isExactlyInstanceOf(ConvoyException.class)
          .hasMessage("nested");
    }
  }

  @Test
  void reportsTimeoutAsPossiblyDeliveredAndMissingHandlerAsNot() {
    assertTransportFailure(client.request(address, Action.GET, PAYLOAD, TIMEOUT), false);
    server.registerRequestHandler(Action.GET, (_, _) -> new CompletableFuture<>());
    for (NettyTransport sender : List.of(client, server)) {
      assertTransportFailure(
          sender.request(address, Action.GET, PAYLOAD, Duration.ofSeconds(1)), true);
    }
  }

  @Test
  void requestFromAClusterFailsIfANodeOfAnotherOneAnswers() {
    server.registerRequestHandler(
        Action.FOLLOWER_LAG, (_, payload) -> CompletableFuture.completedFuture(payload));
    String cluster = server.getLocalPeer().cluster();
    assertThat(client.findConnectedCluster(address)).isNull();

    assertThat(
            client
                .requestFromCluster(cluster, address, Action.FOLLOWER_LAG, PAYLOAD, TIMEOUT)
                .join())
        .isEqualTo(PAYLOAD);
    assertThat(client.findConnectedCluster(address)).isEqualTo(cluster);
    assertTransportFailure(
        client.requestFromCluster("west", address, Action.FOLLOWER_LAG, PAYLOAD, TIMEOUT), true);
  }

  @Test
  void reportsDisconnectsAndReconnectsAfterRestart() throws IOException {
    Queue<String> disconnected = new ConcurrentLinkedQueue<>();
    client.addDisconnectListener(disconnected::add);
    server.registerRequestHandler(Action.GET, (_, _) -> new CompletableFuture<>());
    CompletableFuture<byte[]> pending = client.request(address, Action.GET, PAYLOAD, TIMEOUT);
    client.request(address, Action.SEARCH, PAYLOAD, TIMEOUT).join();
    server.close();
    assertTransportFailure(pending, true);
    assertTransportFailure(client.request(address, Action.SEARCH, PAYLOAD, TIMEOUT), false);
    await().atMost(TIMEOUT).until(() -> disconnected.contains(address));
    startServer(Integer.parseInt(address.substring(address.indexOf(':') + 1)));
    assertThat(client.request(address, Action.SEARCH, PAYLOAD, TIMEOUT).join()).isEqualTo(PAYLOAD);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void reachesAHostWhoseFirstAddressRefusesConnections() throws IOException {
    int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
    String target = TestResolverProvider.HOST + ":" + port;
    try (var refusingSocket = new Socket()) {
      refusingSocket.bind(new InetSocketAddress(TestResolverProvider.FIRST_ADDRESS, port));
      assertTransportFailure(client.request(target, Action.SEARCH, PAYLOAD, TIMEOUT), false);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(client.request(target, Action.SEARCH, PAYLOAD, TIMEOUT))
                      .succeedsWithin(TIMEOUT));
    }
  }

  @Test
  void backsOffFromFailedHandshakesUntilThePeerConnects() {
    server.setMinPeerFeatureLevel(Integer.MAX_VALUE);
    var key = new ConnectionKey(address, Action.Purpose.SEARCH, null);
    for (long expectedMillis : new long[] {50, 100, 200, 400, 800, 1600, 3200, 3200}) {
      assertTransportFailure(client.request(address, Action.SEARCH, PAYLOAD, TIMEOUT), false);
      assertThat(client.backoff.getDelay(key)).hasMillis(expectedMillis);
    }
    server.setMinPeerFeatureLevel(0);
    client.registerRequestHandler(Action.SEARCH, (_, payload) -> completedFuture(payload));

    server.request(client.getLocalPeer().address(), Action.SEARCH, PAYLOAD, TIMEOUT).join();

    assertThat(client.backoff.getDelay(key)).isEqualTo(ReconnectBackoff.MIN_DELAY);
    assertThat(client.request(address, Action.SEARCH, PAYLOAD, TIMEOUT).join()).isEqualTo(PAYLOAD);
  }

  @Test
  void stoppedPeerEndsTheBackoffAndCausesNone() throws IOException {
    server.setMinPeerFeatureLevel(Integer.MAX_VALUE);
    var key = new ConnectionKey(address, Action.Purpose.SEARCH, null);
    try (TestSocksProxy proxy = new TestSocksProxy()) {
      List<NettyTransport> senders =
          List.of(client, startTransport("home", "c", 0, proxy.getAddress()));
      for (NettyTransport sender : senders) {
        failRequests(sender, 3);
        assertThat(sender.backoff.getDelay(key)).hasMillis(200);
      }

      server.close();

      // The proxy accepts each socket and never answers, as in a partition.
      for (NettyTransport sender : senders) {
        failRequests(sender, 2);
        assertThat(sender.backoff.getDelay(key)).isEqualTo(ReconnectBackoff.MIN_DELAY);
      }
    }
  }

  @Test
  void boundsTheQueueToAnUnresponsivePeer() throws IOException {
    try (ServerSocket unresponsive = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String target = "127.0.0.1:" + unresponsive.getLocalPort();
      byte[] payload = new byte[1 << 20];
      for (int i = 0; i < 100; i++) {
        client.send(target, Action.SEARCH, payload);
      }
      assertThat(getFailure(client.request(target, Action.SEARCH, PAYLOAD, TIMEOUT)))
          .hasMessageContaining("queue is full");
    }
  }

  @Test
  void countsTheSameBytesAsAProxyAndCompressesAcrossZones() throws IOException {
    try (TestSocksProxy proxy = new TestSocksProxy()) {
      NettyTransport proxied = startTransport("home", "c", 0, proxy.getAddress());
      for (int i = 0; i < 100; i++) {
        proxied.request(address, Action.SEARCH, new byte[10_000], TIMEOUT).join();
      }
      for (NettyTransport node : List.of(proxied, server)) {
        await()
            .atMost(TIMEOUT)
            .untilAsserted(
                () -> {
                  TrafficCounters.Total total = node.getTraffic().listTotals().getFirst();
                  assertThat(total.sentBytes() + total.receivedBytes())
                      .isEqualTo(proxy.forwardedBytes.get())
                      .isLessThan(20_000);
                });
      }
    }
  }

  @Test
  void doesNotCompressALargeMetadataResponseAgain() throws IOException {
    server.registerRequestHandler(
        Action.METADATA_FETCH, (_, _) -> CompletableFuture.completedFuture(new byte[10_000]));
    NettyTransport remote = startTransport("home", "c", 0, null);

    remote.request(address, Action.METADATA_FETCH, new byte[0], TIMEOUT).join();

    assertThat(remote.getTraffic().listTotals().getFirst().receivedBytes()).isGreaterThan(10_000);
  }

  @Test
  void busySearchHandlerDelaysNoOtherPurpose() {
    var isRunning = new CompletableFuture<Boolean>();
    var release = new CompletableFuture<byte[]>();
    server.registerRequestHandler(
        Action.GET,
        (_, _) -> {
          isRunning.complete(true);
          return CompletableFuture.completedFuture(release.join());
        });
    CompletableFuture<byte[]> read = client.request(address, Action.GET, PAYLOAD, TIMEOUT);
    isRunning.join();
    try {
      // Successive connections take the accepting threads in turn.
      for (Action action :
          List.of(Action.REPLICATE, Action.FOLLOW, Action.SHARD_ADMIN, Action.RECORD_LOOKUP)) {
        server.registerRequestHandler(
            action, (_, payload) -> CompletableFuture.completedFuture(payload));
        assertThat(client.request(address, action, PAYLOAD, TIMEOUT).join()).isEqualTo(PAYLOAD);
      }
    } finally {
      release.complete(PAYLOAD);
    }
    assertThat(read.join()).isEqualTo(PAYLOAD);
  }

  @Test
  void replacesASilentlyDroppedConnection() throws IOException {
    try (TestSocksProxy proxy = new TestSocksProxy()) {
      NettyTransport proxied = startTransport("home", "c", 0, proxy.getAddress());
      CompletableFuture<byte[]> slowResponse = new CompletableFuture<>();
      server.registerRequestHandler(Action.GET, (_, _) -> slowResponse);
      CompletableFuture<byte[]> longPoll = client.request(address, Action.GET, PAYLOAD, TIMEOUT);
      proxied.request(address, Action.SEARCH, PAYLOAD, TIMEOUT).join();
      proxy.discardExistingConnections();
      assertThat(getFailure(proxied.request(address, Action.SEARCH, PAYLOAD, TIMEOUT)))
          .hasMessageContaining("no data received");
      assertThat(proxied.request(address, Action.SEARCH, PAYLOAD, TIMEOUT).join())
          .isEqualTo(PAYLOAD);
      // The healthy connection carried no response for equally long, and stayed open.
      slowResponse.complete(PAYLOAD);
      assertThat(longPoll.join()).isEqualTo(PAYLOAD);
    }
  }

  @Test
  void slowRequestThatFollowsAResponseKeepsItsConnection() throws IOException {
    server.registerRequestHandler(
        Action.GET,
        (_, payload) ->
            new CompletableFuture<byte[]>().completeOnTimeout(payload, 7, TimeUnit.SECONDS));
    // For some clients, a tick of their own and none of the server separates the two requests.
    List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      NettyTransport sender = startTransport("home", "a", 0, null);
      responses.add(
          sender
              .request(address, Action.SEARCH, PAYLOAD, TIMEOUT)
              .thenComposeAsync(
                  _ -> sender.request(address, Action.SEARCH, PAYLOAD, TIMEOUT),
                  CompletableFuture.delayedExecutor(1300 + 25 * count, TimeUnit.MILLISECONDS))
              .thenComposeAsync(
                  _ -> sender.request(address, Action.GET, PAYLOAD, TIMEOUT),
                  CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS)));
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(25));
    }
    responses.forEach(response -> assertThat(response.join()).isEqualTo(PAYLOAD));
  }

  @Test
  void permitsOnlyCrossClusterActionsFromAnotherCluster() throws IOException {
    NettyTransport east = startTransport("east", "a", 0, null);
    for (Action action : Action.values()) {
      east.registerRequestHandler(action, (_, payload) -> completedFuture(payload));
      CompletableFuture<byte[]> response =
          client.request(east.getLocalPeer().address(), action, PAYLOAD, TIMEOUT);
      if (action.isCrossCluster()) {
        assertThat(response.join()).isEqualTo(PAYLOAD);
      } else {
        assertThat(getFailure(response).getStatus()).isEqualTo(403);
      }
    }
  }

  private void failRequests(NettyTransport sender, int requestCount) {
    for (int count = 0; count < requestCount; count++) {
      assertTransportFailure(sender.request(address, Action.SEARCH, PAYLOAD, TIMEOUT), false);
    }
  }

  private void startServer(int port) throws IOException {
    server = startTransport("home", "b", port, null);
    server.registerRequestHandler(Action.SEARCH, (_, payload) -> completedFuture(payload));
    address = server.getLocalPeer().address();
  }

  private NettyTransport startTransport(String cluster, String zone, int port, String proxy)
      throws IOException {
    transports.add(
        NettyTransport.start(
            new TransportSettings(
                cluster, "node-" + zone, zone, "127.0.0.1", port, null, proxy, null)));
    return transports.getLast();
  }

  private static ConvoyException getFailure(CompletableFuture<byte[]> response) {
    return (ConvoyException) catchThrowable(response::join).getCause();
  }

  private static void assertTransportFailure(
      CompletableFuture<byte[]> response, boolean possiblyDelivered) {
    assertThat(((TransportException) getFailure(response)).isPossiblyDelivered())
        .isEqualTo(possiblyDelivered);
  }
}
