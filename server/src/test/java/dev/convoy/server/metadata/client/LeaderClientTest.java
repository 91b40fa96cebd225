package dev.convoy.server.metadata.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LeaderClientTest {
  private static final List<String> SEEDS = List.of("a:1", "b:1", "c:1");

  /** Each of two controllers names itself first, and one of them knows no other. */
  @Test
  void rotationReachesALeaderThatNoResponseNames() {
    LeaderClient client = createClient(Map.of("a:1", List.of("a:1"), "c:1", List.of("c:1")));
    client.setLeader("c:1");

    sendRequests(client);

    assertThat(client.listAddresses()).startsWith("b:1");
  }

  @Test
  void returnsToTheSeedsAfterAnotherClusterHasAnswered() {
    LeaderClient client = createClient(Map.of());
    client.setControllerAddresses(List.of("0-reused:1"));
    client.setLeader("0-reused:1");

    client.discardLearnedAddresses();
    sendRequests(client);

    assertThat(client.listAddresses()).isSubsetOf(SEEDS);
  }

  @Test
  void leavesAForeignLeaderThatListsEverySeedAsItsController() {
    LeaderClient client = createClient(Map.of());
    client.setLeader("a:1");

    client.skipAddresses(SEEDS);

    assertThat(client.listAddresses().getFirst()).isIn("b:1", "c:1");
  }

  @Test
  void hedgedRequestReachesTheSuccessorOfASilentLeader() {
    var successorRequestCount = new AtomicInteger();
    var transport =
        (Transport)
            Proxy.newProxyInstance(
                Transport.class.getClassLoader(),
                new Class<?>[] {Transport.class},
                (_, _, arguments) ->
                    switch ((String) arguments[0]) {
                      case "a:1" -> new CompletableFuture<byte[]>();
                      case "b:1" ->
                          createResponse(
                              successorRequestCount.incrementAndGet() < 2 ? SEEDS : null);
                      default -> createResponse(SEEDS);
                    });
    var client = new LeaderClient(transport, SEEDS);
    client.setControllerAddresses(SEEDS);
    client.setLeader("a:1");
    CompletableFuture<byte[]> poll =
        client.request(Action.CATALOG_FETCH, new byte[0], Duration.ofHours(1));

    assertThat(client.requestWithHedging(Action.FAILOVER, new byte[0], Duration.ofHours(1)))
        .succeedsWithin(Duration.ofMinutes(1));
    assertThat(client.listAddresses()).startsWith("b:1");
    assertThat(poll).isCompletedExceptionally();
  }

  private static void sendRequests(LeaderClient client) {
    for (int count = 0; count < 20; count++) {
      var _ = client.request(Action.METADATA_FETCH, new byte[0], Duration.ofSeconds(1));
    }
  }

  /** The addresses in {@code hintsByAddress} answer that they do not lead. */
  private static LeaderClient createClient(Map<String, List<String>> hintsByAddress) {
    var transport =
        (Transport)
            Proxy.newProxyInstance(
                Transport.class.getClassLoader(),
                new Class<?>[] {Transport.class},
                (_, _, arguments) -> createResponse(hintsByAddress.get((String) arguments[0])));
    return new LeaderClient(transport, SEEDS);
  }

  private static Object createResponse(@Nullable List<String> hints) {
    return hints == null
        ? CompletableFuture.completedFuture(new byte[0])
        : CompletableFuture.failedFuture(new NotLeaderResponse(hints).toError());
  }
}
