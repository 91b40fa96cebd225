package dev.convoy.system.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/**
 * Measures a cheap aggregation, sent open-loop, beside heavy ones. See
 * journal/search-scheduling.md.
 */
class SearchIsolationBenchmark {
  private static final int EVENT_COUNT = 1_000_000;
  private static final int BULK_SIZE = 5_000;
  private static final int SAMPLE_COUNT = 2_000;
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final String HEAVY_SEARCH =
      IntStream.range(0, 50)
          .mapToObj("'a%d':{'percentiles':{'field':'weight'}}"::formatted)
          .collect(Collectors.joining(",", "{'size':0,'timeout':'100s','aggs':{", "}}"));

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          1,
          1,
          "-Xmx3g",
          "-XX:-UseSerialGC",
          "-XX:+UseG1GC",
          "-XX:ActiveProcessorCount=4",
          "-XX:TieredStopAtLevel=4");

  private final Random random = new Random(1);
  private RestClient client;

  @Test
  void measureCheapSearches() throws Exception {
    String pid = Long.toString(cluster.getControl().readManifest().listNodes().getFirst().pid());
    assertThat(
            new ProcessBuilder("taskset", "-a", "-c", "-p", System.getProperty("cores", "0-3"), pid)
                .start()
                .waitFor())
        .isZero();
    client = cluster.getClient("home");
    loadEvents();
    measureLatency("warm-up", 4);
    for (int heavyCount : List.of(0, 4, 16, 0, 4, 16, 0, 4, 16)) {
      measureLatency("run", heavyCount);
    }
  }

  private void loadEvents() {
    client.put(
        "/events",
        "{'mappings':{'properties':{'id':{'type':'keyword'},'depot':{'type':'keyword'},'weight':{'type':'double'}}}}"
            .replace('\'', '"'));
    for (int count = 0; count < EVENT_COUNT; count += BULK_SIZE) {
      String bulk =
          Stream.generate(
                  () ->
                      "{'index':{}}\n{'id':'s%d','depot':'d%d','weight':%s}\n"
                          .formatted(
                              random.nextInt(EVENT_COUNT / 2),
                              random.nextInt(300),
                              random.nextFloat(2000)))
              .limit(BULK_SIZE)
              .collect(Collectors.joining());
      assertThat(postJson("/events/_bulk", bulk).get("errors").asBoolean()).isFalse();
    }
  }

  private void measureLatency(String label, int heavyCount) throws Exception {
    var isFinished = new AtomicBoolean();
    List<Future<Long>> heavyClients = new ArrayList<>();
    List<Future<Long>> samples = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int index = 0; index < heavyCount; index++) {
        heavyClients.add(
            threads.submit(
                () ->
                    Stream.generate(() -> postJson("/events/_search", HEAVY_SEARCH))
                        .takeWhile(_ -> !isFinished.get())
                        .count()));
      }
      long startNanos = System.nanoTime();
      for (int index = 0; index < SAMPLE_COUNT; index++) {
        long dueNanos = startNanos + index * INTERVAL_NANOS;
        TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
        samples.add(
            threads.submit(
                () -> {
                  postJson(
                      "/events/_search",
                      "{'size':0,'query':{'term':{'id':'s%d'}},'aggs':{'a':{'terms':{'field':'depot'}}}}"
                          .formatted(random.nextInt(EVENT_COUNT / 2)));
                  return System.nanoTime() - dueNanos;
                }));
      }
      isFinished.set(true);
    }
    double[] millis =
        samples.stream().mapToDouble(sample -> sample.resultNow() / 1e6).sorted().toArray();
    System.out.printf(
        "isolation %s: %d heavy clients completed %d searches; cheap p50 %.1f p99 %.1f max %.1f ms%n",
        label,
        heavyCount,
        heavyClients.stream().mapToLong(Future::resultNow).sum(),
        millis[SAMPLE_COUNT / 2],
        millis[SAMPLE_COUNT * 99 / 100],
        millis[SAMPLE_COUNT - 1]);
  }

  private JsonNode postJson(String path, String singleQuotedBody) {
    return client.post(path, singleQuotedBody.replace('\'', '"'));
  }
}
