package dev.convoy.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StripeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Queue<byte[]> received = new ConcurrentLinkedQueue<>();
  private final AtomicInteger disconnectCount = new AtomicInteger();
  @AutoClose private TestSocksProxy proxy;
  @AutoClose private NettyTransport sender;
  @AutoClose private NettyTransport receiver;

  @BeforeEach
  void startNodes() throws IOException {
    proxy = new TestSocksProxy();
    sender =
        NettyTransport.start(
            new TransportSettings(
                "home", "node", "a", "127.0.0.1", 0, null, proxy.getAddress(), null));
    sender.addDisconnectListener(_ -> disconnectCount.incrementAndGet());
    receiver = NettyTransport.start(TransportSettings.forLoopback("east", "node", "a"));
    receiver.registerMessageHandler(Action.FOLLOW, (_, payload) -> received.add(payload));
    sendAndCompare(List.of(new byte[1]));
  }

  @Test
  void smallMessagesUseOneConnectionAndAreCounted() {
    for (int count = 0; count < 10; count++) {
      sendAndCompare(List.of(new byte[100], new byte[0], new byte[2000]));
    }

    assertThat(proxy.getConnectionCount()).isOne();
    assertThat(sender.getTraffic().listTotals().getFirst().sentMessages()).isGreaterThan(30);
  }

  @Test
  void largeMessagesUseManyConnectionsAndKeepTheirOrder() {
    var random = new Random(1);
    List<byte[]> messages = new ArrayList<>();
    for (int count = 0; count < 400; count++) {
      messages.add(new byte[random.nextInt(1 << random.nextInt(22))]);
      random.nextBytes(messages.getLast());
    }

    sendAndCompare(messages.subList(0, 200));
    await().atMost(TIMEOUT).until(() -> proxy.getConnectionCount() >= 16);
    sendAndCompare(messages.subList(200, 400));
  }

  @Test
  void lossOnOneLaneIsADisconnectAfterWhichMessagesArriveAgain() {
    sendAndCompare(List.of(new byte[200_000]));
    await().atMost(TIMEOUT).until(() -> proxy.getConnectionCount() > 1);
    // A lane that has not completed its handshake fails without a loss, so all of them are cut.
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              for (int index = 1; index < proxy.getConnectionCount(); index++) {
                proxy.discardConnection(index);
              }
              sendMessage(new byte[200_000]);
              return disconnectCount.get() > 0;
            });

    sendMessage(new byte[300_000]);
    await()
        .atMost(TIMEOUT)
        .until(() -> received.stream().anyMatch(message -> message.length == 300_000));
    assertThat(received).map(message -> message.length).isSubsetOf(200_000, 300_000);
  }

  private void sendAndCompare(List<byte[]> messages) {
    messages.forEach(this::sendMessage);
    await().atMost(TIMEOUT).until(() -> received.size() == messages.size());
    messages.forEach(message -> assertThat(received.remove()).isEqualTo(message));
  }

  private void sendMessage(byte[] message) {
    sender.send(receiver.getLocalPeer().address(), Action.FOLLOW, message);
  }
}
