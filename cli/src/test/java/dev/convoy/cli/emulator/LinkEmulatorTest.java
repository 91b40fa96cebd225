package dev.convoy.cli.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.convoy.cli.emulator.EmulatorConfig.Host;
import dev.convoy.cli.emulator.EmulatorConfig.Listener;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinkEmulatorTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  private record SocketPair(Socket client, Socket server) {}

  private final Map<String, ServerSocket> servers = new HashMap<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private LinkEmulator emulator;
  private Proxy socksProxy;

  @BeforeEach
  void startEmulator() throws IOException {
    List<Host> hosts =
        List.of(
            startHost("home-0", "home", "home-a"),
            startHost("home-1", "home", "home-b"),
            startHost("home-3", "home", "home-a"),
            startHost("home-store", "home", null),
            startHost("east-0", "east", "east-a"),
            startHost("east-store", "east", null));
    emulator = new LinkEmulator(new EmulatorConfig(0, hosts, List.of(), List.of()));
    resources.add(emulator);
    int socksPort = emulator.bindListener(new Listener(0, "home-0", null));
    socksProxy = new Proxy(Proxy.Type.SOCKS, new InetSocketAddress(LOOPBACK, socksPort));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void countsPayloadBytesByLinkClass() throws Exception {
    transferBytes(connectThroughSocks("home-3"), 1);
    transferBytes(connectThroughSocks("home-1"), 20);
    transferBytes(connectThroughSocks("east-0"), 300);
    transferBytes(connectThroughForwarder("home-store"), 4000);
    SocketPair remoteStore = connectThroughForwarder("east-store");
    transferBytes(remoteStore.server(), remoteStore.client(), 50_000);

    Traffic traffic = emulator.getTraffic();
    assertThat(traffic.sameZoneBytes()).isEqualTo(1);
    assertThat(traffic.crossZoneBytes()).isEqualTo(20);
    assertThat(traffic.crossRegionBytes()).isEqualTo(50_300);
    assertThat(traffic.objectStoreBytes()).isEqualTo(54_000);
  }

  @Test
  void neverDeliversFasterThanDelayAndBandwidthAllow() throws Exception {
    SocketPair pair = connectThroughSocks("east-0");
    emulator.setRule(
        new LinkRule("east", "home", new LinkConditions(Duration.ofMillis(200), 80_000_000L, 0.0)));
    long startNanos = System.nanoTime();
    transferBytes(pair, 2_000_000);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(100 + 200));
  }

  @Test
  void partitionHoldsBytesAndEndOfStreamUntilHealed() throws Exception {
    SocketPair pair = connectThroughSocks("home-1");
    emulator.addPartition(new Partition("home", "home-a", false));
    pair.client().getOutputStream().write(7);
    pair.client().close();
    assertNothingArrives(pair.server());
    transferBytes(connectThroughSocks("home-3"), 10);

    emulator.healPartitions();
    assertThat(pair.server().getInputStream().readAllBytes()).containsExactly(7);
  }

  @Test
  void oneWayPartitionLeavesTheOtherDirectionOpen() throws Exception {
    SocketPair pair = connectThroughSocks("east-0");
    emulator.addPartition(new Partition("home", "east", true));
    pair.client().getOutputStream().write(7);
    transferBytes(pair.server(), pair.client(), 100);
    assertNothingArrives(pair.server());
  }

  @Test
  void failRateResetsConnections() throws Exception {
    SocketPair pair = connectThroughSocks("east-0");
    emulator.setRule(new LinkRule("home", "east", LinkConditions.DEFAULT.withFailRate(1)));
    assertThatThrownBy(pair.client().getInputStream()::read).isInstanceOf(SocketException.class);
  }

  @Test
  void refusesUnregisteredAndStoppedDestinations() throws Exception {
    startHost("unregistered", "home", "home-a");
    assertThatThrownBy(() -> connectThroughSocks("unregistered"))
        .hasMessageContaining("not allowed");
    servers.get("home-1").close();
    assertThatThrownBy(() -> connectThroughSocks("home-1")).hasMessageContaining("refused");
  }

  @Test
  void stalledReceiverBlocksTheSenderAndLosesNothing() throws Exception {
    SocketPair pair = connectThroughSocks("home-1");
    long totalBytes = 256 << 20;
    AtomicLong sentBytes = new AtomicLong();
    var sender =
        new FutureTask<>(
            () -> {
              byte[] block = new byte[1 << 16];
              for (; sentBytes.get() < totalBytes; sentBytes.addAndGet(block.length)) {
                pair.client().getOutputStream().write(block);
              }
              pair.client().close();
              return null;
            });
    Thread.startVirtualThread(sender);
    await().during(Duration.ofSeconds(1)).until(() -> sentBytes.get() < totalBytes / 2);

    assertThat(pair.server().getInputStream().transferTo(OutputStream.nullOutputStream()))
        .isEqualTo(totalBytes);
    sender.get();
  }

  private Host startHost(String name, String region, String zone) throws IOException {
    ServerSocket server = new ServerSocket(0, 10, LOOPBACK);
    servers.put(name, server);
    resources.add(server);
    return new Host(name, region, zone, server.getLocalPort());
  }

  private SocketPair connectThroughSocks(String destination) throws IOException {
    return connectSockets(socksProxy, servers.get(destination).getLocalPort(), destination);
  }

  private SocketPair connectThroughForwarder(String destination) throws IOException {
    int port = emulator.bindListener(new Listener(0, "home-0", destination));
    return connectSockets(Proxy.NO_PROXY, port, destination);
  }

  private SocketPair connectSockets(Proxy proxy, int port, String destination) throws IOException {
    Socket client = new Socket(proxy);
    resources.add(client);
    client.connect(new InetSocketAddress(LOOPBACK, port));
    Socket server = servers.get(destination).accept();
    resources.add(server);
    return new SocketPair(client, server);
  }

  private static void transferBytes(SocketPair pair, int byteCount) throws Exception {
    transferBytes(pair.client(), pair.server(), byteCount);
  }

  private static void transferBytes(Socket sender, Socket receiver, int byteCount)
      throws Exception {
    byte[] expected = new byte[byteCount];
    new Random(byteCount).nextBytes(expected);
    var write =
        new FutureTask<>(
            () -> {
              sender.getOutputStream().write(expected);
              return null;
            });
    Thread.startVirtualThread(write);
    assertThat(receiver.getInputStream().readNBytes(byteCount)).isEqualTo(expected);
    write.get();
  }

  private static void assertNothingArrives(Socket socket) throws IOException {
    socket.setSoTimeout(300);
    assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }
}
