package dev.convoy.system.load;

import dev.convoy.cli.client.RestException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Repeats requests on virtual threads. Failed requests are expected under faults and counted. */
final class ClientThreads {
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final List<CompletableFuture<Void>> clients = new ArrayList<>();
  private final Map<String, Integer> errorCounts = new ConcurrentSkipListMap<>();

  private final int intervalMultiplier;

  ClientThreads(int intervalMultiplier) {
    this.intervalMultiplier = intervalMultiplier;
  }

  void startClient(Duration interval, Consumer<RandomGenerator> request) {
    RandomGenerator random = new SplittableRandom(clients.size());
    clients.add(
        CompletableFuture.runAsync(
            () ->
                repeatRequest(
                    interval.multipliedBy(intervalMultiplier), () -> request.accept(random)),
            Thread::startVirtualThread));
  }

  /** Waits for the requests in flight, and throws if a client could not parse a response. */
  void stopClients() {
    stopSignal.countDown();
    clients.forEach(CompletableFuture::join);
  }

  Map<String, Integer> getErrorCounts() {
    return errorCounts;
  }

  private void repeatRequest(Duration interval, Runnable request) {
    try {
      while (!stopSignal.await(interval.toNanos(), TimeUnit.NANOSECONDS)) {
        try {
          request.run();
        } catch (RestException e) {
          String type = e.getResponse().parseJson().at("/error/type").asString("");
          errorCounts.merge(e.getResponse().status() + " " + type, 1, Integer::sum);
        } catch (UncheckedIOException e) {
          errorCounts.merge("no response", 1, Integer::sum);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
