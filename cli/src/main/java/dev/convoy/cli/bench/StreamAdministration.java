package dev.convoy.cli.bench;

import dev.convoy.cli.bench.load.FailureCounter;
import dev.convoy.cli.bench.load.LoadClient;
import dev.convoy.cli.bench.load.Region;
import dev.convoy.cli.bench.load.RequestScheduler;
import dev.convoy.cli.bench.load.Topology;
import dev.convoy.cli.bench.load.WriteLoad;
import dev.convoy.cli.bench.oracle.CountRange;
import dev.convoy.cli.bench.oracle.Oracle;
import dev.convoy.cli.bench.oracle.WriteLedger;
import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.model.Json;
import io.netty.handler.codec.http.HttpMethod;
import java.io.PrintStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;

/** Creates, rolls over, flushes and counts the workload's streams. */
record StreamAdministration(LoadClient client, Topology topology, Workload workload) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(20);
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration SEAL_RETRY_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration SEAL_RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration COUNT_INTERVAL = Duration.ofMillis(500);
  private static final int CONCURRENT_CREATIONS = 8;
  private static final int CONCURRENTLY_COUNTED_STREAMS = 32;
  private static final int COUNTED_NODES_PER_REGION = 3;

  void createStreams(Map<String, String> indexSettings) {
    sendToWriteRegions(
            HttpMethod.PUT,
            "/_index_template/" + workload.getParameters().streamPrefix(),
            workload.formatIndexTemplate(indexSettings),
            0)
        .join();
    long failureCount =
        sendPerStream(HttpMethod.PUT, "/_data_stream/{stream}", CONCURRENT_CREATIONS);
    if (failureCount > 0) {
      throw new IllegalStateException(
          "cannot create "
              + failureCount
              + " streams; if they exist, choose another --stream-prefix");
    }
    waitForReplicas();
  }

  /** Rolls all streams over concurrently and returns the number of failures. */
  long rollOverStreams() {
    return sendPerStream(
        HttpMethod.POST,
        "/{stream}/_rollover?master_timeout=20m&timeout=20m",
        workload.getStreamNames().size());
  }

  /** Goes on after the timeout, because one of hundreds of machines may stay down. */
  void waitForReplicas() {
    try {
      sendToWriteRegions(
              HttpMethod.GET, "/_cluster/health?wait_for_status=green&timeout=120s", "", 0)
          .join();
    } catch (CompletionException failure) {
      System.err.println("Continuing without green health: " + failure.getCause());
    }
  }

  void flushStreams() {
    postToRegions(topology.regions(), "/_flush");
  }

  /** Followers seal after their leader, as they do by themselves. */
  void sealStreams() {
    List<Region> writeRegions = topology.getWriteRegions();
    postToRegions(writeRegions, "/_forcemerge");
    postToRegions(
        topology.regions().subList(writeRegions.size(), topology.regions().size()), "/_forcemerge");
  }

  /**
   * Retries, so that one silent node among hundreds does not discard a long preload. Followers seal
   * by themselves, so only the last round waits for the slowest of their nodes.
   */
  void sealPreloadedStreams(boolean isLastRound) {
    Runnable request =
        isLastRound
            ? this::sealStreams
            : () -> postToRegions(topology.getWriteRegions(), "/_forcemerge");
    retryUntilTimeout(request, SEAL_RETRY_TIMEOUT, SEAL_RETRY_INTERVAL, System.err);
  }

  /**
   * Runs {@code request} until it succeeds, and reports each retry to {@code log}. Rethrows the
   * last failure once {@code timeout} has elapsed since the first one.
   */
  static void retryUntilTimeout(
      Runnable request, Duration timeout, Duration interval, PrintStream log) {
    long deadlineNanos = 0;
    for (int attempt = 1; ; attempt++) {
      try {
        request.run();
        return;
      } catch (IllegalStateException | CompletionException failure) {
        if (attempt == 1) {
          deadlineNanos = System.nanoTime() + timeout.toNanos();
        } else if (System.nanoTime() - deadlineNanos >= 0) {
          throw failure;
        }
        log.println("Retrying after attempt " + attempt + ": " + failure.getMessage());
        RequestScheduler.sleepUntil(System.nanoTime() + interval.toNanos());
      }
    }
  }

  private void postToRegions(List<Region> regions, String action) {
    List<CompletableFuture<JsonNode>> responses =
        regions.stream()
            .map(
                region ->
                    send(region.selectUrl(0), HttpMethod.POST, getWildcardPath() + action, ""))
            .toList();
    for (CompletableFuture<JsonNode> response : responses) {
      JsonNode shards = response.join().path("_shards");
      if (shards.path("failed").asInt(0) > 0) {
        throw new IllegalStateException("%s failed: %.500s".formatted(action, shards));
      }
    }
  }

  /** Waits until every region counts the expected events, and returns the streams that never do. */
  long waitUntilCountsMatch(Oracle oracle, WriteLoad writes) {
    sendToWriteRegions(HttpMethod.POST, getWildcardPath() + "/_refresh", "", 0).join();
    var mismatches = new ConcurrentHashMap<Integer, Optional<String>>();
    for (int index = 0; index < workload.getStreamNames().size(); index++) {
      mismatches.put(index, Optional.empty());
    }
    long deadlineNanos = System.nanoTime() + CONVERGENCE_TIMEOUT.toNanos();
    while (!mismatches.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      RequestScheduler.sleepUntil(System.nanoTime() + COUNT_INTERVAL.toNanos());
      List<Integer> pending = List.copyOf(mismatches.keySet());
      RequestScheduler.runClosedLoop(
          index ->
              _ ->
                  findCountMismatch(pending.get(index), oracle, writes)
                      .thenAccept(mismatch -> mismatches.put(pending.get(index), mismatch)),
          pending.size(),
          CONCURRENTLY_COUNTED_STREAMS);
      mismatches.values().removeIf(Optional::isEmpty);
    }
    var failures = new FailureCounter("wrong count");
    mismatches.values().forEach(mismatch -> failures.recordFailures(1, mismatch.orElseThrow()));
    return failures.getCount();
  }

  private CompletableFuture<Optional<String>> findCountMismatch(
      int streamIndex, Oracle oracle, WriteLoad writes) {
    record Count(
        URI server,
        WriteLedger ledger,
        CountRange expected,
        CompletableFuture<JsonNode> response) {}
    String path =
        "/" + workload.getStreamNames().get(streamIndex) + "/_count" + topology.readQuery();
    List<Count> counts = new ArrayList<>();
    for (Region region : topology.regions()) {
      WriteLedger ledger = writes.getLedger(region);
      CountRange expected = oracle.computeCountRange(streamIndex, ledger);
      for (int offset = 0;
          offset < Math.min(COUNTED_NODES_PER_REGION, region.urls().size());
          offset++) {
        URI server = region.selectUrl((long) streamIndex + offset);
        counts.add(new Count(server, ledger, expected, send(server, HttpMethod.GET, path, "")));
      }
    }
    return combineResponses(counts.stream().map(Count::response).toList())
        .handle(
            (_, failure) -> {
              if (failure != null) {
                return Optional.of(path + " failed: " + failure);
              }
              // Copies of the same writes must agree even where a write's outcome is unknown.
              Map<WriteLedger, Long> firstCounts = new HashMap<>();
              for (Count count : counts) {
                long actual = count.response.join().path("count").asLong(-1);
                long first = firstCounts.computeIfAbsent(count.ledger, _ -> actual);
                if (!count.expected.contains(actual) || actual != first) {
                  return Optional.of(
                      "%s%s is %d, expected %s; the first copy counts %d"
                          .formatted(count.server, path, actual, count.expected, first));
                }
              }
              return Optional.empty();
            });
  }

  String getWildcardPath() {
    return "/" + workload.getParameters().streamPrefix() + "-*";
  }

  private long sendPerStream(HttpMethod method, String pathTemplate, int maxOutstanding) {
    var failures = new FailureCounter(method + " " + pathTemplate);
    List<String> streams = workload.getStreamNames();
    RequestScheduler.runClosedLoop(
        index ->
            _ ->
                sendToWriteRegions(
                        method, pathTemplate.replace("{stream}", streams.get(index)), "", index)
                    .whenComplete(
                        (_, failure) -> {
                          if (failure != null) {
                            failures.recordFailures(1, failure);
                          }
                        }),
        streams.size(),
        maxOutstanding);
    return failures.getCount();
  }

  private CompletableFuture<?> sendToWriteRegions(
      HttpMethod method, String path, String body, int requestNumber) {
    return combineResponses(
        topology.getWriteRegions().stream()
            .map(region -> send(region.selectUrl(requestNumber), method, path, body))
            .toList());
  }

  CompletableFuture<JsonNode> send(URI server, HttpMethod method, String path, String body) {
    return client
        .send(server, LoadClient.Request.ofJson(method, path, body, REQUEST_TIMEOUT))
        .thenApply(Json.MAPPER::readTree);
  }

  private static CompletableFuture<?> combineResponses(
      List<CompletableFuture<JsonNode>> responses) {
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new));
  }
}
