package dev.convoy.server.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.CopyRequest.Operation;
import dev.convoy.model.proto.HealthProblem;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.admin.Health.Status;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.TargetResolver;
import dev.convoy.server.runtime.NodeExecutors;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Asks the copies of some indices for their state, once or until a condition holds. */
public final class HealthMonitor {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private static final long INITIAL_POLL_DELAY_MILLIS = 10;
  private static final long MAX_POLL_DELAY_MILLIS = 250;
  private static final Health UNAVAILABLE = new Health(Status.RED, 0, 0, 0, 0);

  private final MetadataService metadata;
  private final CopyClient copies;
  private final NodeExecutors executors;
  private final NodeStatisticsService nodes;
  private final LocalSnapshotMonitor localSnapshots;

  public HealthMonitor(
      MetadataService metadata,
      CopyClient copies,
      NodeStatisticsService nodes,
      NodeExecutors executors) {
    this.executors = executors;
    this.nodes = nodes;
    this.metadata = metadata;
    this.copies = copies;
    localSnapshots = new LocalSnapshotMonitor(metadata, copies);
  }

  public CompletableFuture<Assessment> assessIndices(ClusterState state, List<IndexInfo> indices) {
    return copies
        .run(Operation.READ_STATE, indices, 0)
        .thenApply(
            reports -> {
              Map<String, Health> byIndex = Health.assessIndices(state, indices, reports);
              Health initial = state.nodes().isEmpty() ? UNAVAILABLE : Health.EMPTY;
              return new Assessment(
                  state,
                  byIndex.values().stream().reduce(initial, Health::add),
                  byIndex,
                  List.of());
            });
  }

  /** Returns the problems that the nodes report, and those of the copies of deleted indices. */
  public CompletableFuture<List<HealthProblem>> collectProblems() {
    return nodes
        .collectProblems()
        .thenCombine(
            localSnapshots.collectProblems(),
            (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
  }

  /** Adds the problems that the nodes report, which concern the cluster and not one index. */
  public CompletableFuture<Assessment> addNodeProblems(CompletableFuture<Assessment> indices) {
    return indices.thenCombine(
        collectProblems(),
        (assessment, problems) ->
            new Assessment(
                assessment.state,
                problems.stream()
                    .filter(problem -> !problem.getInformational())
                    .map(
                        problem ->
                            new Health(
                                problem.getCritical() ? Status.RED : Status.YELLOW, 0, 0, 0, 0))
                    .reduce(assessment.total, Health::add),
                assessment.byIndex,
                problems));
  }

  /** Completes with the first assessment that meets the condition, or the last one at a timeout. */
  public CompletableFuture<Assessment> waitUntil(
      Supplier<CompletableFuture<Assessment>> source,
      Predicate<Assessment> condition,
      Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    var result = new CompletableFuture<Assessment>();
    pollHealth(
        source,
        condition.or(_ -> System.nanoTime() - deadlineNanos >= 0),
        INITIAL_POLL_DELAY_MILLIS,
        result);
    return result;
  }

  /** Completes with whether a new index became as active as {@code wait_for_active_shards} asks. */
  public CompletableFuture<Boolean> waitUntilActive(RestRequest request, String target) {
    String activeShards = request.getParameter("wait_for_active_shards", "1");
    if (activeShards.equals("0")) {
      return CompletableFuture.completedFuture(true);
    }
    Status required = activeShards.equals("1") ? Status.YELLOW : Status.GREEN;
    Predicate<Assessment> condition =
        assessment -> assessment.total.status().compareTo(required) <= 0;
    return waitUntil(
            () -> assessSelection(state -> TargetResolver.resolveIndices(state, request, target)),
            condition,
            request.getDuration("timeout", DEFAULT_TIMEOUT))
        .thenApply(condition::test);
  }

  private void pollHealth(
      Supplier<CompletableFuture<Assessment>> source,
      Predicate<Assessment> isFinal,
      long delayMillis,
      CompletableFuture<Assessment> result) {
    var _ =
        source
            .get()
            .thenApply(
                assessment -> {
                  if (isFinal.test(assessment)) {
                    return result.complete(assessment);
                  }
                  long nextDelayMillis = Math.min(MAX_POLL_DELAY_MILLIS, 2 * delayMillis);
                  executors
                      .getDelayedExecutor(Duration.ofMillis(delayMillis))
                      .execute(() -> pollHealth(source, isFinal, nextDelayMillis, result));
                  return false;
                })
            .exceptionally(result::completeExceptionally);
  }

  /** As {@link #assessSelection}, for a selector that may list every index. */
  public CompletableFuture<Assessment> assessListing(
      Function<ClusterState, List<IndexInfo>> selector) {
    return CompletableFuture.completedFuture(selector)
        .thenComposeAsync(
            this::assessSelection, copies.selectExecutor(metadata.getState().shards().size()));
  }

  /** A missing index is red rather than an error, so that a caller can wait for it. */
  public CompletableFuture<Assessment> assessSelection(
      Function<ClusterState, List<IndexInfo>> selector) {
    ClusterState state = metadata.getState();
    try {
      return assessIndices(state, selector.apply(state));
    } catch (ConvoyException error) {
      return error.isIndexNotFound()
          ? CompletableFuture.completedFuture(
              new Assessment(state, UNAVAILABLE, Map.of(), List.of()))
          : CompletableFuture.failedFuture(error);
    }
  }

  /** The health of the requested indices under one cluster state. */
  public record Assessment(
      ClusterState state, Health total, Map<String, Health> byIndex, List<HealthProblem> problems) {
    public boolean isTargetMissing() {
      return byIndex.isEmpty() && problems.isEmpty() && total.equals(UNAVAILABLE);
    }

    public long countNodes(boolean dataNodesOnly) {
      return state.nodes().values().stream()
          .filter(NodeInfo::getAlive)
          .filter(node -> !dataNodesOnly || node.getHoldsData())
          .count();
    }

    public int countShards() {
      return byIndex.keySet().stream().mapToInt(name -> getIndex(name).getShardCount()).sum();
    }

    public IndexInfo getIndex(String name) {
      return Objects.requireNonNull(state.indicesByName().get(name));
    }
  }
}
