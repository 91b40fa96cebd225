package dev.convoy.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The link carries a page in half a second, or more slowly on a busy machine. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowLinkTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final byte[] EMPTY = new byte[0];

  private final byte[] page = new byte[1 << 20];
  private TestSocksProxy proxy;
  private NettyTransport client;
  private NettyTransport server;
  private String address;

  @BeforeEach
  void startNodes() throws IOException {
    new Random(1).nextBytes(page);
    proxy = new TestSocksProxy();
    proxy.limitRate(2 * page.length);
    client =
        NettyTransport.start(
            new TransportSettings(
                "home", "a", "a", "127.0.0.1", 0, null, proxy.getAddress(), null));
    server = NettyTransport.start(TransportSettings.forLoopback("home", "b", "a"));
    address = server.getLocalPeer().address();
  }

  @AfterEach
  void closeNodes() throws IOException {
    client.close();
    server.close();
    proxy.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"TAIL_FETCH", "CATALOG_FETCH"})
  void pagesThatQueueForLongerThanTheirTimeoutArrive(Action action) {
    server.registerRequestHandler(action, (_, _) -> completedFuture(page));
    exchangeRequest(action);

    List<CompletableFuture<byte[]>> responses =
        IntStream.range(0, 12)
            .mapToObj(_ -> client.request(address, action, EMPTY, TIMEOUT))
            .toList();

    responses.forEach(response -> assertThat(response.join()).isEqualTo(page));
  }

  @Test
  void unansweredTransferTimesOutOnceTheLinkIsIdle() {
    server.registerRequestHandler(Action.TAIL_FETCH, (_, _) -> completedFuture(page));
    server.registerRequestHandler(Action.FORK_FETCH, (_, _) -> new CompletableFuture<>());
    exchangeRequest(Action.TAIL_FETCH);

    CompletableFuture<byte[]> unanswered =
        client.request(address, Action.FORK_FETCH, EMPTY, TIMEOUT);
    IntStream.range(0, 3).forEach(_ -> exchangeRequest(Action.TAIL_FETCH));

    assertThatThrownBy(unanswered::join).hasMessageContaining("timed out");
  }

  @Test
  void forwardedWritesThatTheLinkCannotCarryInTimeAreNotSent() {
    var deliveredCount = new AtomicInteger();
    server.registerRequestHandler(
        Action.LEADER_WRITE,
        (_, payload) -> {
          deliveredCount.addAndGet(payload.length / page.length);
          return completedFuture(EMPTY);
        });
    exchangeRequest(Action.LEADER_WRITE);

    long unsentCount =
        IntStream.range(0, 60)
            .mapToObj(_ -> client.request(address, Action.LEADER_WRITE, page, TIMEOUT))
            .toList()
            .stream()
            .map(response -> response.handle((_, failure) -> failure).join())
            .filter(
                failure ->
                    failure instanceof TransportException lost && !lost.isPossiblyDelivered())
            .count();
    // This request follows every write that was sent.
    exchangeRequest(Action.LEADER_WRITE);

    assertThat(unsentCount).isPositive();
    assertThat(deliveredCount).hasValue(60 - (int) unsentCount);
  }

  @Test
  void connectionWithAFullSocketClosesOnceItsLinkStops() {
    server.registerRequestHandler(Action.LEADER_WRITE, (_, _) -> completedFuture(EMPTY));
    exchangeRequest(Action.LEADER_WRITE);
    Duration timeout = Duration.ofHours(1);
    CompletableFuture<byte[]> first = client.request(address, Action.LEADER_WRITE, page, timeout);
    CompletableFuture<byte[]> second =
        client.request(address, Action.LEADER_WRITE, new byte[60 << 20], timeout);
    first.join();

    proxy.limitRate(1);

    assertThatThrownBy(second::join).hasMessageContaining("no data received");
  }

  private void exchangeRequest(Action action) {
    client.request(address, action, EMPTY, Duration.ofMinutes(2)).join();
  }
}
