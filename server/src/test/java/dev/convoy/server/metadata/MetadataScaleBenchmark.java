package dev.convoy.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Rollover;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.runtime.TestRuntime;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Measures the control plane of a 200-node leader and a 60-node follower. Controllers, Raft and
 * sockets are real; the other nodes only send heartbeats. Runs only when named with {@code -Dtest}.
 */
class MetadataScaleBenchmark {
  private static final int STREAM_COUNT = 400;
  private static final int RUN_COUNT = 3;
  private static final Path MAPPING_FILE =
      Path.of("../cli/src/main/resources/dev/convoy/cli/bench/workload/freight-mappings.json");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {25_000, 100_000})
  void measureControlPlane(int shardCount) throws Exception {
    try (var timer = new Async(TestRuntime.createExecutors(), "simulated-heartbeats");
        var home = new InProcessCluster("home", directory, 3);
        var east = new InProcessCluster("east", directory, 3)) {
      home.addSimulatedNodes(197, timer);
      east.addSimulatedNodes(57, timer);
      long emptyHeapBytes = measureHeapBytes();
      createStreams(home, shardCount);
      // Each of the three processes holds the state twice: as a controller and as a node.
      report(
          "%d shards: %d MB heap per copy of the state, %d kB snapshot",
          home.getNode(0).getState().shards().size(),
          (measureHeapBytes() - emptyHeapBytes) / 6_000_000,
          MetadataCodec.compress(home.getNode(0).getState().toSnapshot()).size() / 1_000);

      long startNanos = System.nanoTime();
      east.follow(home);
      waitUntilFresh(east);
      report("first catalog snapshot followed in %d ms", getElapsedMillis(startNanos));
      for (int run = 0; run < RUN_COUNT; run++) {
        measureRollovers(home, east);
      }
      long idleStartBytes = home.sumBytesSentTo("east");
      Thread.sleep(Duration.ofSeconds(5));
      report("idle: %d B/s to the follower", (home.sumBytesSentTo("east") - idleStartBytes) / 5);
      for (int run = 0; run < RUN_COUNT; run++) {
        measureControllerFailover(home);
      }

      home.stopAll();
      Thread.sleep(Duration.ofSeconds(2));
      startNanos = System.nanoTime();
      east.getNode(0).promote(false).join();
      report("promotion in %d ms", getElapsedMillis(startNanos));
      waitUntil(() -> !RoleChanges.isPending(east.getNode(0).getState().cluster()));
      report("oldest generations writable after %d ms", getElapsedMillis(startNanos));
      assertThat(east.getNode(0).getState().indices().values()).noneMatch(IndexInfo::hasFollow);
    }
  }

  private static void createStreams(InProcessCluster home, int shardCount) throws IOException {
    home.execute(
        Command.newBuilder()
            .setPutResource(
                Resource.newBuilder()
                    .setName("freight")
                    .setJson(
                        "{\"index_patterns\":\"freight-*\",\"data_stream\":{},\"template\":{\"mappings\":%s}}"
                            .formatted(Files.readString(MAPPING_FILE)))));
    MetadataNode node = home.getNode(0);
    runOnAllStreams(node, stream -> Command.newBuilder().setCreateStream(stream));
    while (node.getState().shards().size() < shardCount) {
      rollOverAllStreams(node);
    }
  }

  private static void measureRollovers(InProcessCluster home, InProcessCluster east) {
    long startBytes = home.sumBytesSentTo("east");
    long startVersion = home.getNode(0).getState().version();
    long startNanos = System.nanoTime();
    rollOverAllStreams(home.getNode(0));
    long leaderMillis = getElapsedMillis(startNanos);
    waitUntilFresh(east);
    report(
        "400 rollovers in %d ms and %d entries, on the follower after %d ms and %d kB",
        leaderMillis,
        home.getNode(0).getState().version() - startVersion,
        getElapsedMillis(startNanos),
        (home.sumBytesSentTo("east") - startBytes) / 1_000);
    assertThat(east.getNode(0).getState().streams())
        .isEqualTo(home.getNode(0).getState().streams());
  }

  private static void measureControllerFailover(InProcessCluster home) throws Exception {
    int leader = home.findLeader();
    MetadataNode survivor = home.getNode((leader + 1) % 3);
    long startNanos = System.nanoTime();
    try (var executor = Executors.newSingleThreadExecutor()) {
      // Closing Ratis takes longer than the failover.
      Future<Long> failoverMillis =
          executor.submit(
              () -> {
                waitUntil(() -> !survivor.getState().nodes().get("home-" + leader).getAlive());
                return getElapsedMillis(startNanos);
              });
      home.stop(leader);
      long restartNanos = System.nanoTime();
      InProcessCluster.register(home.start(leader), 0);
      report(
          "Raft leader and its primaries replaced in %d ms, restart in %d ms",
          failoverMillis.get(), getElapsedMillis(restartNanos));
    }
    Thread.sleep(Duration.ofSeconds(3));
  }

  private static void rollOverAllStreams(MetadataNode node) {
    runOnAllStreams(
        node, stream -> Command.newBuilder().setRollover(Rollover.newBuilder().setStream(stream)));
  }

  private static void runOnAllStreams(
      MetadataNode node, Function<String, Command.Builder> createCommand) {
    IntStream.range(0, STREAM_COUNT)
        .mapToObj(i -> node.submit(createCommand.apply("freight-" + i).build()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void waitUntilFresh(InProcessCluster cluster) {
    long nowNanos = System.nanoTime();
    waitUntil(() -> cluster.getNode(0).getCatalogFreshAtNanos() > nowNanos);
  }

  private static void waitUntil(BooleanSupplier condition) {
    await()
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofMinutes(2))
        .until(condition::getAsBoolean);
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static long getElapsedMillis(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private static void report(String format, long... values) {
    System.out.println("MEASURED " + format.formatted(Arrays.stream(values).boxed().toArray()));
  }
}
