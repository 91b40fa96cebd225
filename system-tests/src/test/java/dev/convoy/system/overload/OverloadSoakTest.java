package dev.convoy.system.overload;

import static dev.convoy.system.fixture.FreePorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.server.Node;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.http.Route;
import dev.convoy.system.fixture.TestCluster;
import dev.convoy.system.overload.RawClient.Behavior;
import dev.convoy.system.overload.RawClient.Outcome;
import dev.convoy.system.overload.RawClient.Request;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends a 1 GiB node a seeded mix of every endpoint at its limits, from slow and disconnecting
 * clients, while one ordinary client writes and searches. journal/overload.md lists the properties.
 */
class OverloadSoakTest {
  private static final Duration DURATION = Duration.ofSeconds(Long.getLong("soak.seconds", 30));
  private static final Duration REFUSAL_TARGET = Duration.ofSeconds(1);
  private static final long SEED = Long.getLong("soak.seed", 1);
  private static final int CLIENT_COUNT = Integer.getInteger("soak.clients", 12);
  private static final Pattern KINDS = Pattern.compile(System.getProperty("soak.kinds", ""));

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          1,
          Integer.getInteger("soak.nodes", 1),
          "-Xmx1g",
          "-XX:-UseSerialGC",
          "-XX:+UseG1GC",
          "-XX:ActiveProcessorCount=4");

  private final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();

  private record Exchange(String kind, Outcome outcome) {}

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void nodeSurvivesAndReleasesItsBudgets(@TempDir Path directory) throws Exception {
    RestClient client = cluster.getClient("home");
    var rawClient = new RawClient(URI.create(client.baseUrl()));
    List<Route> routes = listRoutes(directory);
    client.put("/probe", null);
    for (Request request : new LimitRequests(SEED, routes, _ -> true).listSetupRequests()) {
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(rawClient.sendRequest(request, Behavior.NORMAL).status()).isEqualTo(200));
    }

    long endNanos = System.nanoTime() + DURATION.toNanos();
    List<Callable<Boolean>> clients = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      var random = new SplittableRandom(SEED * 1000 + index);
      var requests = new LimitRequests(random.nextLong(), routes, KINDS.asPredicate());
      clients.add(
          () -> runClient(rawClient, endNanos, requests::drawRequest, () -> drawBehavior(random)));
    }
    for (Request probe :
        List.of(
            LimitRequests.parseRequest("probe write", "POST /probe/_doc {'value':1}"),
            LimitRequests.parseRequest(
                "probe search", "POST /probe/_search {'query':{'term':{'value':1}}}"))) {
      clients.add(() -> runClient(rawClient, endNanos, () -> probe, () -> Behavior.NORMAL));
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Boolean> result : threads.invokeAll(clients)) {
        result.get();
      }
    } finally {
      printSummary();
    }

    assertThat(exchanges).filteredOn(exchange -> exchange.outcome.status() == 500).isEmpty();
    assertThat(countExchanges("probe search", status -> status == 200)).isPositive();
    long acknowledgedCount = countExchanges("probe write", status -> status == 201);
    long unknownCount = countExchanges("probe write", status -> status != 201 && status != 429);
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(client.get("/probe/_count").get("count").asLong())
                .isPositive()
                .isBetween(acknowledgedCount, acknowledgedCount + unknownCount));
    TestCluster.waitUntilAsserted(() -> assertThat(listHeldBudgets(client)).isEmpty());
    assertThat(cluster.listRunningNodes()).hasSize(cluster.getNodeCount());
  }

  /** The clients take the requests in order, so that those of one kind run at the same time. */
  @Test
  @Timeout(value = 30, unit = TimeUnit.MINUTES)
  void nodeSurvivesEveryQueryAndAggregationAtItsLimits() throws Exception {
    RestClient client = cluster.getClient("home");
    var rawClient = new RawClient(URI.create(client.baseUrl()));
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (Request request : TypedRequests.listRequests()) {
      if (TypedRequests.isSetup(request)) {
        TestCluster.waitUntilAsserted(
            () ->
                assertThat(rawClient.sendRequest(request, Behavior.NORMAL).status())
                    .isIn(200, 201));
      } else {
        tasks.addAll(
            Collections.nCopies(
                TypedRequests.getCopyCount(request),
                () ->
                    exchanges.add(
                        new Exchange(
                            request.kind(), rawClient.sendRequest(request, Behavior.NORMAL)))));
      }
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(TypedRequests.BURST_COUNT)) {
      for (Future<Boolean> result : threads.invokeAll(tasks)) {
        result.get();
      }
    } finally {
      printSummary();
    }

    assertThat(exchanges)
        .filteredOn(
            exchange -> !Set.of(200, 400, 413, 429, 504).contains(exchange.outcome.status()))
        .isEmpty();
    assertThat(exchanges).anyMatch(exchange -> exchange.outcome.status() == 200);
    TestCluster.waitUntilAsserted(() -> assertThat(listHeldBudgets(client)).isEmpty());
    assertThat(cluster.listRunningNodes()).hasSize(cluster.getNodeCount());
  }

  private boolean runClient(
      RawClient client, long endNanos, Supplier<Request> requests, Supplier<Behavior> behaviors)
      throws IOException, InterruptedException {
    while (System.nanoTime() - endNanos < 0) {
      Request request = requests.get();
      try {
        exchanges.add(new Exchange(request.kind(), client.sendRequest(request, behaviors.get())));
      } catch (IOException failure) {
        throw new IOException(
            "no answer to [%s] %.80s".formatted(request.kind(), request.uri()), failure);
      }
      Thread.sleep(20);
    }
    return true;
  }

  private static Behavior drawBehavior(SplittableRandom random) {
    return random.nextBoolean()
        ? Behavior.NORMAL
        : List.of(Behavior.values()).get(random.nextInt(Behavior.values().length));
  }

  private long countExchanges(String kind, IntPredicate hasStatus) {
    return exchanges.stream()
        .filter(exchange -> exchange.kind.equals(kind) && hasStatus.test(exchange.outcome.status()))
        .count();
  }

  /** Open scrolls still hold {@code search_contexts}, and with it its ancestors. */
  private static List<String> listHeldBudgets(RestClient client) {
    List<String> gauges =
        client
            .send("GET", "/metrics", null)
            .body()
            .lines()
            .filter(line -> line.startsWith("convoy_budget_used_bytes"))
            .toList();
    assertThat(gauges).isNotEmpty();
    return gauges.stream()
        .filter(line -> !line.matches(".*\"(requests|reads|search_contexts)\".*|.* 0\\.0"))
        .toList();
  }

  private static List<Route> listRoutes(Path directory) throws IOException {
    String yaml =
        "{data_dir: data, http: {port: %d}, transport: {port: %d}}"
            .formatted(findFreePort(), findFreePort());
    try (Node node = Node.start(ConfigParser.parse(yaml, directory))) {
      // That request would make every later read incomplete.
      return node.listRoutes().stream()
          .filter(route -> !route.pattern().endsWith("/mark_restored"))
          .toList();
    }
  }

  private static String extractReason(Outcome outcome) {
    int start = outcome.responseStart().indexOf("\"reason\"");
    return start < 0 ? "" : outcome.responseStart().substring(start).replaceAll("\\s+", " ");
  }

  private void printSummary() {
    Map<String, List<Long>> millisByOutcome = new TreeMap<>();
    Map<String, String> examples = new HashMap<>();
    for (Exchange exchange : exchanges) {
      Outcome outcome = exchange.outcome;
      for (String kind : List.of(exchange.kind.replaceAll(" \\d+$", ""), "all")) {
        String key = "%-22s %3d".formatted(kind, outcome.status());
        millisByOutcome
            .computeIfAbsent(key, _ -> new ArrayList<>())
            .add(outcome.latency().toMillis());
        if (!extractReason(outcome).isEmpty()) {
          examples.put(key, extractReason(outcome));
        }
      }
    }
    for (Exchange exchange : exchanges) {
      Outcome outcome = exchange.outcome;
      if (outcome.status() == 429 && outcome.latency().compareTo(REFUSAL_TARGET) > 0) {
        System.out.printf(
            "soak: late refusal %-22s %5d ms %.160s%n",
            exchange.kind, outcome.latency().toMillis(), extractReason(outcome));
      }
    }
    millisByOutcome.forEach(
        (key, millis) -> {
          millis.sort(null);
          System.out.printf(
              "soak: %s count %5d p50 %5d p99 %5d max %5d ms %.90s%n",
              key,
              millis.size(),
              millis.get(millis.size() / 2),
              millis.get(millis.size() * 99 / 100),
              millis.getLast(),
              examples.getOrDefault(key, ""));
        });
  }
}
