package dev.convoy.server.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.convoy.index.search.common.WireLists;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.read.coordinator.RemoteReader;
import dev.convoy.server.read.local.LocalReader;
import dev.convoy.server.read.local.SlowStart;
import dev.convoy.transport.Action;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Repeats other nodes' recent searches on a restarted node before its HTTP port opens. Clients
 * return to a node at once, and their searches would queue behind class loading, the compiler and
 * the catch-up. If no node has a sample, as after a restart of the whole cluster, it runs {@link
 * DerivedSearches}. Thread-safe.
 */
final class SearchWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(SearchWarmUp.class);
  private static final int SAMPLING_INTERVAL = 16;
  private static final int MAX_SAMPLE_COUNT = 256;
  private static final int MAX_SAMPLE_BYTES = 2_048;
  private static final int ASKED_NODE_COUNT = 3;
  private static final int RUNS_PER_SAMPLE = 30;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  // Derived searches delay the start without evidence of a search load, so their limits are
  // tighter.
  private static final long MIN_DERIVING_OPERATION_COUNT = 5_000_000;
  private static final Duration MAX_DERIVED_DURATION = Duration.ofSeconds(5);
  private static final int DERIVING_STREAM_COUNT = 4;

  private final LocalReader localReader;
  private final RemoteReader remoteReader;

  /** Guarded by itself. */
  private final Queue<Sample> recentSamples = new ArrayDeque<>();

  private record Sample(String target, byte[] body) {
    static Sample readFrom(ByteReader input) {
      return new Sample(input.readString(), input.readByteArray());
    }

    void writeTo(ByteWriter output) {
      output.writeString(target);
      output.writeByteArray(body);
    }
  }

  SearchWarmUp(LocalReader localReader, RemoteReader remoteReader) {
    this.localReader = localReader;
    this.remoteReader = remoteReader;
  }

  void registerActions() {
    remoteReader.registerHandler(
        Action.SEARCH_SAMPLES,
        _ -> {
          var output = new ByteWriter(MAX_SAMPLE_BYTES);
          synchronized (recentSamples) {
            WireLists.writeList(output, List.copyOf(recentSamples), Sample::writeTo);
          }
          return CompletableFuture.completedFuture(output.toByteArray());
        });
  }

  /** Keeps a few of the searches that succeed. */
  void offerSample(RestRequest request, CompletableFuture<?> response) {
    String target = request.findParameter("target");
    if (ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0
        && target != null
        && target.length() + request.body().length <= MAX_SAMPLE_BYTES) {
      var _ = response.thenRun(() -> addSample(new Sample(target, request.body())));
    }
  }

  /**
   * Blocks until the copies have caught up and enough searches have run. Returns false if there is
   * too little data or no search to run.
   */
  boolean runSearches(Router router) {
    ClusterState state = localReader.metadata().getState();
    List<ShardId> shardIds = new ArrayList<>();
    long operationCount = 0;
    for (ShardPlacement placement : state.shards().values()) {
      if (placement.getVotersList().contains(localReader.nodeName())) {
        shardIds.add(ShardId.fromKey(placement.getKey()));
      }
      operationCount += placement.getCommit().getEnd();
    }
    if (operationCount < SlowStart.MIN_OPERATION_COUNT) {
      return false;
    }
    Queue<Sample> samples = fetchSamples(state);
    boolean derivesSamples = samples.isEmpty() && operationCount >= MIN_DERIVING_OPERATION_COUNT;
    long startNanos = System.nanoTime();
    // Until then the searches would go to other nodes, whose code for that may be cold as well.
    while ((derivesSamples || !samples.isEmpty())
        && !shardIds.stream().allMatch(this::isStarted)
        && System.nanoTime() - startNanos < SlowStart.MAX_DURATION.toNanos() / 2) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    long deadlineNanos = startNanos + SlowStart.MAX_DURATION.toNanos();
    if (derivesSamples) {
      deadlineNanos = System.nanoTime() + MAX_DERIVED_DURATION.toNanos();
      samples = deriveSamples(router, state, deadlineNanos);
    }
    int minSearchCount = RUNS_PER_SAMPLE * Math.min(samples.size(), MAX_SAMPLE_COUNT);
    int searchCount = 0;
    while (!samples.isEmpty()
        && System.nanoTime() - deadlineNanos < 0
        && (searchCount < minSearchCount || !shardIds.stream().allMatch(this::isStarted))) {
      Sample sample = samples.remove();
      if (tryRunSearch(router, sample) != null) {
        samples.add(sample);
        searchCount++;
      }
    }
    if (searchCount >= SlowStart.WARM_SEARCH_COUNT) {
      localReader.slowStart().close();
    }
    LOGGER.info(
        "ran {} warm-up searches in {} ms",
        searchCount,
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    return searchCount > 0;
  }

  private void addSample(Sample sample) {
    synchronized (recentSamples) {
      recentSamples.add(sample);
      if (recentSamples.size() > MAX_SAMPLE_COUNT) {
        recentSamples.remove();
      }
    }
  }

  /** Asks the nodes that have run longest. */
  private Queue<Sample> fetchSamples(ClusterState state) {
    List<CompletableFuture<List<Sample>>> responses =
        state.nodes().values().stream()
            .filter(node -> node.getAlive() && node.getHoldsData())
            .filter(node -> !node.getName().equals(localReader.nodeName()))
            .sorted(Comparator.comparingLong(NodeInfo::getSessionId))
            .limit(ASKED_NODE_COUNT)
            .map(
                node ->
                    remoteReader
                        .sendRequest(node, Action.SEARCH_SAMPLES, FETCH_TIMEOUT, _ -> {})
                        .thenApply(
                            payload ->
                                WireLists.readList(new ByteReader(payload), Sample::readFrom))
                        .exceptionally(_ -> List.of()))
            .toList();
    Queue<Sample> samples = new ArrayDeque<>();
    responses.forEach(response -> samples.addAll(response.join()));
    return samples;
  }

  /** Reads events of the oldest generation, which may be sealed, and of the write index. */
  private static Queue<Sample> deriveSamples(
      Router router, ClusterState state, long deadlineNanos) {
    Queue<Sample> samples = new ArrayDeque<>();
    for (StreamInfo stream :
        state.streams().values().stream().limit(DERIVING_STREAM_COUNT).toList()) {
      List<Long> uuids = stream.getIndexUuidsList();
      for (long uuid : List.of(uuids.getFirst(), uuids.getLast())) {
        String index = requireNonNull(state.indices().get(uuid)).getName();
        RestResponse response =
            System.nanoTime() - deadlineNanos < 0
                ? tryRunSearch(
                    router, new Sample(index, DerivedSearches.EVENT_SEARCH.getBytes(UTF_8)))
                : null;
        if (response == null) {
          continue;
        }
        for (JsonNode hit :
            Json.MAPPER.readTree(response.buffer(), 0, response.length()).at("/hits/hits")) {
          DerivedSearches.listBodies(hit.path("_source"))
              .forEach(body -> samples.add(new Sample(stream.getName(), body.getBytes(UTF_8))));
        }
      }
    }
    return samples;
  }

  private boolean isStarted(ShardId shardId) {
    ShardService.LocalCopy copy = localReader.shards().findCopy(shardId);
    return copy != null && copy.getState() != ShardService.State.RECOVERING;
  }

  /** Returns null on a failure. No client sees the response, so the search needs no credential. */
  private static @Nullable RestResponse tryRunSearch(Router router, Sample sample) {
    Route route = router.findRoute("POST", "/_search").route();
    var parameters = Map.of("target", sample.target, "timeout", "3s", "preference", "_local");
    try {
      return route
          .handler()
          .handle(new RestRequest(route, parameters, sample.body, _ -> true, System.nanoTime()))
          // A body's own timeout takes precedence over the parameter.
          .orTimeout(SlowStart.MAX_DURATION.toNanos(), TimeUnit.NANOSECONDS)
          .join();
    } catch (RuntimeException failure) {
      LOGGER.debug("a warm-up search failed", failure);
      return null;
    }
  }
}
