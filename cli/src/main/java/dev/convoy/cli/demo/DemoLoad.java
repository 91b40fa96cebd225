package dev.convoy.cli.demo;

import dev.convoy.cli.bench.workload.Search;
import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.ClusterManifest;
import dev.convoy.cli.local.ClusterManifest.Region;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import tools.jackson.databind.JsonNode;

/** One writer at home and one searcher per follower. {@code convoy bench} is for measuring. */
final class DemoLoad implements AutoCloseable {
  private static final int EVENTS_PER_SEARCH = 12;

  /** A follower region and the statistics of its searches. */
  record Follower(Region region, IntervalMean searchMillis, IntervalMean stalenessMillis) {}

  private final Workload workload;
  private final Region home;
  private final List<Follower> followers;
  private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(3);
  private final IntervalMean acknowledgementMillis = new IntervalMean();
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final AtomicReference<Optional<String>> lastError =
      new AtomicReference<>(Optional.empty());

  DemoLoad(ClusterManifest manifest, Workload workload) {
    this.workload = workload;
    home = manifest.regions().getFirst();
    followers =
        manifest.regions().stream()
            .skip(1)
            .map(region -> new Follower(region, new IntervalMean(), new IntervalMean()))
            .toList();
  }

  void start() {
    double eventsPerSecond = workload.getParameters().eventsPerSecond();
    int bulkSize = Math.clamp(Math.round(eventsPerSecond / 5), 1, 5000);
    scheduleRequests(eventsPerSecond / bulkSize, number -> writeBulk(number, bulkSize));
    for (Follower follower : followers) {
      scheduleRequests(
          eventsPerSecond / EVENTS_PER_SEARCH / followers.size(),
          number -> runSearch(follower, number));
    }
  }

  /** Returns when the requests in flight have finished. */
  void stop() {
    executor.close();
  }

  long getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  IntervalMean getAcknowledgementMillis() {
    return acknowledgementMillis;
  }

  List<Follower> getFollowers() {
    return followers;
  }

  Optional<String> takeLastError() {
    return lastError.getAndSet(Optional.empty());
  }

  @Override
  public void close() {
    stop();
  }

  private void scheduleRequests(double requestsPerSecond, LongConsumer request) {
    AtomicLong requestNumber = new AtomicLong();
    Runnable task =
        () -> {
          try {
            request.accept(requestNumber.getAndIncrement());
          } catch (RuntimeException e) {
            lastError.set(Optional.of(e.toString()));
          }
        };
    long periodNanos = Math.max(1, (long) (1e9 / requestsPerSecond));
    var _ = executor.scheduleAtFixedRate(task, 0, periodNanos, TimeUnit.NANOSECONDS);
  }

  private void writeBulk(long bulkNumber, int bulkSize) {
    byte[] body = workload.encodeBulk(bulkNumber * bulkSize, bulkSize);
    JsonNode response =
        postTimed(selectNode(home, bulkNumber), "/_bulk", body, acknowledgementMillis);
    for (JsonNode item : response.path("items")) {
      if (item.path("create").has("error")) {
        lastError.set(Optional.of(item.toString()));
      } else {
        acknowledgedCount.incrementAndGet();
      }
    }
  }

  private void runSearch(Follower follower, long searchNumber) {
    Search search = workload.createSearch(searchNumber, acknowledgedCount.get());
    JsonNode response =
        postTimed(
            selectNode(follower.region(), searchNumber),
            workload.formatSearchPath(search.streamIndex()),
            workload.formatSearchBody(search),
            follower.searchMillis());
    follower.stalenessMillis().addSample(response.at("/_freshness/staleness_ms").asDouble());
  }

  private static RestClient selectNode(Region region, long requestNumber) {
    return region.nodes().get((int) (requestNumber % region.nodes().size())).createClient();
  }

  private static JsonNode postTimed(
      RestClient client, String path, Object body, IntervalMean latencyMillis) {
    long startNanos = System.nanoTime();
    JsonNode response = client.post(path, body);
    latencyMillis.addSample((System.nanoTime() - startNanos) / 1e6);
    return response;
  }
}
