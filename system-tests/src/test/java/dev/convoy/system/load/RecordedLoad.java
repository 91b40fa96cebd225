package dev.convoy.system.load;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.model.Json;
import dev.convoy.system.fixture.TestCluster;
import dev.convoy.system.history.History;
import dev.convoy.system.history.History.Outcome;
import dev.convoy.system.history.History.Read;
import dev.convoy.system.history.History.Write;
import dev.convoy.system.history.HistoryChecker;
import dev.convoy.system.history.Violations;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes and reads through every node of every region while a test injects faults, and records the
 * history. Each node has its own clients, so an unresponsive node blocks no other node's.
 */
public final class RecordedLoad implements BeforeEachCallback, AfterEachCallback {
  public static final String STREAM_PATTERN = "events-*";

  /** The stream that the load never rolls over, so that a test can target its only shard. */
  public static final String FIXED_STREAM = "events-0";

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration WRITE_BACKOFF = Duration.ofMillis(200);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
  private static final List<String> IDLE_STREAM_NAMES =
      IntStream.range(0, 4).mapToObj(index -> "events-idle-" + index).toList();

  /** A flushed copy takes up to 12 s to merge, upload and become idle. */
  private static final int IDLE_WRITE_INTERVAL_SECONDS = 16;

  private static final String TEMPLATE =
      """
      {"index_patterns": ["events-*"], "data_stream": {},
       "template": {"mappings": {"properties": {"event": {"type": "long"}, "token": {"type": "long"},
                                                "message": {"type": "text"}}}}}
      """;

  /** Requests in addition to event writes and searches. */
  public enum Activity {
    ROLLOVERS,
    FLUSHES,
    CONDITIONAL_UPDATES,
    /** Writes, deletes and gets of single documents. */
    REGISTERS,
    /** Scrolls and points in time. */
    PAGED_READS,
    /** Further streams, whose copies become idle between single writes. */
    IDLE_STREAMS
  }

  private final TestCluster cluster;
  private final List<String> streams;
  private final History history = new History();
  private final EventWriter writer;
  private final RegisterClients registers = new RegisterClients(history);
  private final ClientThreads clients;
  private final Set<String> unwrittenRegions = ConcurrentHashMap.newKeySet();
  private String testName;

  public RecordedLoad(TestCluster cluster, int streamCount) {
    this.cluster = cluster;
    streams = IntStream.range(0, streamCount).mapToObj(index -> "events-" + index).toList();
    writer = new EventWriter(history, streams);
    // Every node has its own clients, which would saturate a machine with fewer cores than nodes.
    int nodesPerCore = cluster.getNodeCount() / Runtime.getRuntime().availableProcessors();
    clients = new ClientThreads(Math.clamp(nodesPerCore, 1, 4));
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    testName = context.getRequiredTestMethod().getName();
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    clients.stopClients();
    if (context.getExecutionException().isPresent()) {
      List<String> lines =
          Stream.of(
                  history.writes(),
                  history.reads(),
                  history.streamSamples(),
                  history.increments(),
                  history.registerOperations(),
                  history.pagedReads())
              .flatMap(entries -> entries.stream().map(Object::toString))
              .toList();
      Files.write(cluster.getControl().getDirectory().resolve("history.txt"), lines);
    }
  }

  public List<String> getStreams() {
    return streams;
  }

  /** Creates the streams and returns once writes and fresh reads succeed. */
  public void start(Activity... activities) {
    start(Map.of(), activities);
  }

  public void start(Map<String, ?> indexSettings, Activity... activities) {
    ObjectNode settings = Json.MAPPER.valueToTree(indexSettings);
    settings.put("index.number_of_shards", 1);
    JsonNode template = Json.MAPPER.readTree(TEMPLATE);
    template.withObjectProperty("template").set("settings", settings);
    RestClient home = cluster.getClient("home");
    home.put("/_index_template/events", template);
    new CounterClient(home).createCounter();
    if (List.of(activities).contains(Activity.REGISTERS)) {
      home.put("/" + RegisterClients.INDEX, null);
    }
    writer.sendBulk("home", home);
    if (List.of(activities).contains(Activity.IDLE_STREAMS)) {
      IDLE_STREAM_NAMES.forEach(stream -> home.put("/_data_stream/" + stream, null));
    }
    cluster.waitUntilConverged("*");
    for (String region : cluster.listRegions()) {
      cluster.listNodes(region).forEach(node -> startClients(region, node, Set.of(activities)));
    }
    waitForWrites("home");
    waitForFreshReads();
  }

  /**
   * Writes one event to {@link #FIXED_STREAM} and returns whether it was acknowledged. A bulk would
   * not show that, because its response waits for every stream.
   */
  public boolean tryWriteToFixedStream(String region, String node) {
    return writer.sendSingleEvent(
        region, cluster.getClient(node).withTimeout(WRITE_TIMEOUT), FIXED_STREAM);
  }

  /** Adds one client per region that writes to every stream with almost no interval. */
  public void startContinuousWriters() {
    for (String region : cluster.listRegions()) {
      RestClient client = cluster.getClient(region).withTimeout(WRITE_TIMEOUT);
      clients.startClient(
          Duration.ofMillis(50),
          _ -> {
            if (!unwrittenRegions.contains(region)) {
              writer.sendBulk(region, client);
            }
          });
    }
  }

  /**
   * Returns the longest interval that ends after {@code startNanos} and in which some stream had no
   * acknowledgement from any region.
   */
  public Duration findLongestWritePause(long startNanos) {
    Map<String, Long> lastAnswerByStream = new HashMap<>();
    long longestNanos = 0;
    for (Write write :
        history.writes().stream()
            .filter(candidate -> candidate.position() != null)
            .sorted(Comparator.comparingLong(Write::answeredNanos))
            .toList()) {
      Long previousNanos = lastAnswerByStream.put(write.event().stream(), write.answeredNanos());
      if (previousNanos != null && write.answeredNanos() > startNanos) {
        longestNanos = Math.max(longestNanos, write.answeredNanos() - previousNanos);
      }
    }
    return Duration.ofNanos(longestNanos);
  }

  public void stopWritingTo(String region) {
    unwrittenRegions.add(region);
  }

  /**
   * Waits until {@code region} has acknowledged, in every stream, a write that was sent after this
   * call, and returns how long that took.
   */
  public Duration waitForWrites(String region) {
    long startNanos = System.nanoTime();
    Map<String, Long> firstAnswerByStream = new HashMap<>();
    waitUntilAsserted(
        () -> {
          for (Write write : listAcknowledgedWrites(region, startNanos)) {
            firstAnswerByStream.merge(write.event().stream(), write.answeredNanos(), Math::min);
          }
          assertThat(firstAnswerByStream.keySet())
              .as("writable in %s", region)
              .containsAll(streams);
        });
    return Duration.ofNanos(Collections.max(firstAnswerByStream.values()) - startNanos);
  }

  /** Waits until every running node has answered a new read with {@code max_staleness}. */
  public void waitForFreshReads() {
    long startNanos = System.nanoTime();
    waitUntilAsserted(
        () ->
            assertThat(
                    history.reads().stream()
                        .filter(
                            read -> read.sentNanos() > startNanos && read.maxStaleness() != null)
                        .map(Read::node)
                        .distinct())
                .as("nodes that serve fresh reads; errors: %s", clients.getErrorCounts())
                .containsAll(cluster.listRunningNodes()));
  }

  public List<Write> listAcknowledgedWrites(String region, long sentAfterNanos) {
    return history.writes().stream()
        .filter(write -> write.sentNanos() > sentAfterNanos && write.region().equals(region))
        .filter(write -> write.outcome() == Outcome.ACKNOWLEDGED)
        .toList();
  }

  /** Lets the load run, and asserts that {@code region} acknowledges none of the new writes. */
  public void assertNoAcknowledgements(String region, Duration duration)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Thread.sleep(duration);
    // A retry without a position only confirms an earlier write.
    assertThat(listAcknowledgedWrites(region, startNanos))
        .noneMatch(write -> write.position() != null);
  }

  /** Prints a measurement. Tests do not assert on durations, which depend on the machine. */
  public void reportDuration(String description, Duration duration) {
    System.out.printf("MEASURED %s: %s after %d ms%n", testName, description, duration.toMillis());
  }

  /** Waits for recovery from the faults, stops the load and checks every promise. */
  public void stopAndCheckPromises(String leaderRegion) {
    waitForWrites(leaderRegion);
    waitForFreshReads();
    clients.stopClients();
    System.out.printf(
        "MEASURED %s: writes %s, %d reads, %d stream samples, %d increments, %d register"
            + " operations, %d paged reads, errors %s%n",
        testName,
        history.writes().stream().collect(groupingBy(Write::outcome, counting())),
        history.reads().size(),
        history.streamSamples().size(),
        history.increments().size(),
        history.registerOperations().size(),
        history.pagedReads().size(),
        clients.getErrorCounts());
    Violations violations =
        HistoryChecker.findViolations(
            history, new FinalStateReader(cluster, leaderRegion).readFinalState());
    assertThat(violations.getBrokenPromises()).as("%s", violations).isEmpty();
  }

  private void startClients(String region, String node, Set<Activity> activities) {
    RestClient client = cluster.getClient(node).withTimeout(WRITE_TIMEOUT);
    var reader = new StreamReader(history, writer, node, client.withTimeout(READ_TIMEOUT));
    Duration bulkInterval = Duration.ofMillis(Math.max(30, 5L * streams.size()));
    // Two of each, so that requests overlap and one that waits does not stop the sampling.
    for (int i = 0; i < 2; i++) {
      clients.startClient(bulkInterval, _ -> writeOrBackOff(region, client));
      clients.startClient(
          Duration.ofMillis(100), random -> reader.readStream(selectStream(random, 0), random));
    }
    clients.startClient(Duration.ofMillis(250), _ -> reader.sampleStreams());
    if (activities.contains(Activity.ROLLOVERS)) {
      clients.startClient(
          Duration.ofSeconds(3),
          random -> client.post("/" + selectStream(random, 1) + "/_rollover", null));
    }
    if (activities.contains(Activity.FLUSHES)) {
      clients.startClient(
          Duration.ofSeconds(4),
          random -> client.post("/" + selectStream(random, 0) + "/_flush", null));
    }
    if (activities.contains(Activity.REGISTERS)) {
      Duration interval = Duration.ofMillis(50);
      clients.startClient(
          interval, random -> registers.writeDocument(region, node, client, random));
      clients.startClient(
          interval, random -> registers.readDocument(region, node, reader.client(), random));
    }
    if (activities.contains(Activity.PAGED_READS)) {
      clients.startClient(
          Duration.ofSeconds(5), random -> reader.readPages(selectStream(random, 0), random));
    }
    if (activities.contains(Activity.IDLE_STREAMS)) {
      clients.startClient(Duration.ofMillis(200), _ -> writeIdleStreams(region, client));
      clients.startClient(
          Duration.ofMillis(100),
          random ->
              reader.readStream(
                  IDLE_STREAM_NAMES.get(random.nextInt(IDLE_STREAM_NAMES.size())), random));
    }
    if (activities.contains(Activity.CONDITIONAL_UPDATES)) {
      var counter = new CounterClient(client);
      clients.startClient(
          Duration.ofMillis(100), _ -> history.increments().add(counter.incrementCounter()));
    }
  }

  private void writeOrBackOff(String region, RestClient client) {
    if (unwrittenRegions.contains(region) || !writer.sendBulk(region, client)) {
      LockSupport.parkNanos(WRITE_BACKOFF.toNanos());
    }
  }

  /** Writes to each idle stream in its own second of the interval, and flushes it in the next. */
  private void writeIdleStreams(String region, RestClient client) {
    long second = Duration.ofNanos(System.nanoTime()).toSeconds();
    int phase = Math.floorMod(second, IDLE_WRITE_INTERVAL_SECONDS);
    int secondsPerStream = IDLE_WRITE_INTERVAL_SECONDS / IDLE_STREAM_NAMES.size();
    String stream = IDLE_STREAM_NAMES.get(phase / secondsPerStream);
    if (phase % secondsPerStream == 0) {
      writer.sendSingleEvent(region, client, stream);
    } else if (phase % secondsPerStream == 1) {
      client.post("/" + stream + "/_flush", null);
    }
  }

  private String selectStream(RandomGenerator random, int firstIndex) {
    return streams.get(random.nextInt(firstIndex, streams.size()));
  }
}
