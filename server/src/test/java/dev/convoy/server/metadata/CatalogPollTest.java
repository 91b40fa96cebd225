package dev.convoy.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower's catalog polls overlap, and their responses arrive in any order. */
class CatalogPollTest {
  private static final int MAX_RESPONSE_DELAY_MILLIS = 300;

  private final Random random = new Random(3);
  private final AtomicInteger inFlightCount = new AtomicInteger();
  private final List<CompletableFuture<?>> polls = new CopyOnWriteArrayList<>();
  private volatile CompletableFuture<Boolean> responsesReleased =
      CompletableFuture.completedFuture(true);

  @Test
  void followerKeepsFourPollsInFlightWhileTheCatalogIsUnchanged(@TempDir Path directory)
      throws Exception {
    try (var home = new InProcessCluster("home", directory, 1);
        var east = new InProcessCluster("east", directory, 1, this::delayResponses)) {
      east.follow(home);

      waitUntil(() -> tryHoldResponses(home.getNode(0), east.getNode(0)));

      await()
          .during(Duration.ofMillis(500))
          .atMost(Duration.ofMinutes(1))
          .until(() -> inFlightCount.get() == 4);
    }
  }

  @Test
  void reorderedResponsesNeitherHideAnIndexNorOverstateFreshness(@TempDir Path directory)
      throws Exception {
    try (var home = new InProcessCluster("home", directory, 1);
        var east = new InProcessCluster("east", directory, 1, this::delayResponses)) {
      east.follow(home);
      MetadataNode follower = east.getNode(0);
      for (int indexCount = 1; indexCount <= 5; indexCount++) {
        waitUntil(() -> inFlightCount.get() > 1);
        var request = CreateIndex.newBuilder().setName("index-" + indexCount);
        home.execute(Command.newBuilder().setCreateIndex(request));
        long createdNanos = System.nanoTime();

        waitUntil(() -> follower.getCatalogFreshAtNanos() > createdNanos);

        assertThat(follower.getState().indicesByName()).hasSize(indexCount);
      }
    }
  }

  /**
   * Withholds all further responses, and returns whether the catalog was unchanged before that. The
   * leader's running time changes it every 5 s, after which the follower starts with one poll.
   */
  private boolean tryHoldResponses(MetadataNode leader, MetadataNode follower) {
    responsesReleased.complete(true);
    ClusterInfo initialCluster = leader.getState().cluster();
    // The first response is a snapshot, which counts as a change.
    for (int round = 0; round < 3; round++) {
      long nowNanos = System.nanoTime();
      List<CompletableFuture<?>> earlierPolls = List.copyOf(polls);
      waitUntil(
          () ->
              follower.getCatalogFreshAtNanos() > nowNanos
                  && earlierPolls.stream().allMatch(CompletableFuture::isDone));
    }
    responsesReleased = new CompletableFuture<>();
    leader.synchronizeState().join();
    return leader.getState().cluster().equals(initialCluster);
  }

  private Transport delayResponses(Transport transport) {
    return (Transport)
        Proxy.newProxyInstance(
            Transport.class.getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, arguments) -> {
              Object result = method.invoke(transport, arguments);
              return method.getName().equals("request") && arguments[1] == Action.CATALOG_FETCH
                  ? delayResponse((CompletableFuture<?>) result)
                  : result;
            });
  }

  private CompletableFuture<?> delayResponse(CompletableFuture<?> response) {
    inFlightCount.incrementAndGet();
    var delay =
        CompletableFuture.delayedExecutor(
            random.nextInt(MAX_RESPONSE_DELAY_MILLIS), TimeUnit.MILLISECONDS);
    CompletableFuture<?> poll =
        response
            .thenComposeAsync(bytes -> responsesReleased.thenApply(_ -> bytes), delay)
            .whenComplete((_, _) -> inFlightCount.decrementAndGet());
    polls.add(poll);
    return poll;
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(2)).atMost(Duration.ofMinutes(1)).until(condition);
  }
}
