package dev.convoy.server.read.coordinator;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.read.local.LocalReader;
import dev.convoy.server.read.local.NodeRequest;
import dev.convoy.server.read.local.PinRead;
import dev.convoy.server.read.local.Preference;
import dev.convoy.server.read.local.ReadExecutor;
import dev.convoy.server.read.local.ReadMetrics.Counter;
import dev.convoy.server.read.local.ReadOutcome;
import dev.convoy.server.read.local.ShardFailure;
import dev.convoy.server.read.local.ShardRead;
import dev.convoy.server.read.local.ShardTarget;
import dev.convoy.transport.TransportException;
import io.netty.util.Timeout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Reads each shard from one copy, with one request per node. Shards that a node cannot serve fail
 * over to other copies. If a read stalls, as {@link ReadProgress} defines, its shards are also read
 * from other copies, and the first complete outcome wins.
 */
public record ReadDispatcher(
    CopySelector selector,
    LocalReader localReader,
    RemoteReader remoteReader,
    ReadExecutor executor) {
  private static final long FIRST_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** If two copies stall, the cluster is probably overloaded. */
  private static final long LATER_HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Under a lasting overload a node answers or refuses sooner, so this hedge needs no budget. */
  private static final long UNBUDGETED_HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(320);

  /** Fails only if the request itself is invalid. */
  <R> CompletableFuture<ReadOutcome<R>> dispatch(
      ClusterState state, NodeRequest<R> request, Preference preference, SearchBudget budget) {
    selector.retryBudget.recordRead();
    return dispatch(new Attempt(state, preference, budget, Set.of(), Set.of()), request);
  }

  private <R> CompletableFuture<ReadOutcome<R>> dispatch(Attempt attempt, NodeRequest<R> request) {
    Map<String, NodeRequest<R>> requestsByNode = new HashMap<>();
    Function<String, NodeRequest<R>> emptyRequest =
        _ -> request.withShards(new ArrayList<>(), new ArrayList<>());
    List<ShardFailure> unassigned = new ArrayList<>();
    String localNode = localReader.nodeName();
    NodeInfo self = attempt.state.nodes().get(localNode);
    // Looking up placements would take a tenth of a search over many generations.
    boolean prefersLocal =
        attempt.preference.prefersLocalCopy()
            && attempt.triedNodes.isEmpty()
            && self != null
            && self.getAlive()
            && !selector.isShedding(localNode, attempt.preference);
    List<ShardTarget> targets = new ArrayList<>(request.targets());
    if (attempt.preference.nodeFilter() == null) {
      request.sets().forEach(set -> targets.addAll(set.listTargets()));
    } else if (!request.sets().isEmpty()) {
      selector
          .assignSets(
              attempt.state,
              request.sets(),
              attempt.preference,
              attempt.triedNodes,
              (node, set) -> requestsByNode.computeIfAbsent(node, emptyRequest).sets().add(set))
          .forEach(set -> unassigned.add(new ShardFailure(set, createNoCopyError(), false)));
    }
    executor.getMetrics().add(Counter.ROUTED_SHARDS, targets.size());
    for (ShardTarget target : targets) {
      String node =
          prefersLocal && !target.requiresPrimary() && localReader.hasStartedCopy(target.shardId())
              ? localNode
              : selector.selectNode(attempt.state, target, attempt.preference, attempt.triedNodes);
      if (node == null) {
        unassigned.add(new ShardFailure(target, createNoCopyError(), false));
      } else {
        requestsByNode.computeIfAbsent(node, emptyRequest).targets().add(target);
      }
    }
    List<CompletableFuture<ReadOutcome<R>>> parts = new ArrayList<>();
    NodeRequest<R> localRequest = requestsByNode.remove(localNode);
    requestsByNode.forEach((node, part) -> parts.add(readRemotely(attempt, node, part)));
    // The local read occupies this thread, so it starts after the remote requests were sent.
    if (localRequest != null) {
      parts.add(
          readLocally(
              attempt,
              localRequest,
              parts.isEmpty() && unassigned.isEmpty() && attempt.triedNodes.isEmpty()));
    }
    if (parts.isEmpty() || !unassigned.isEmpty()) {
      parts.add(CompletableFuture.completedFuture(ReadOutcome.ofFailures(unassigned)));
    }
    CompletableFuture<ReadOutcome<R>> combined = parts.removeLast();
    for (CompletableFuture<ReadOutcome<R>> part : parts) {
      combined = combined.thenCombine(part, ReadOutcome::combine);
    }
    return combined;
  }

  private static ConvoyException createNoCopyError() {
    return ConvoyException.shardUnavailable("no eligible node holds a copy");
  }

  private <R> CompletableFuture<ReadOutcome<R>> readLocally(
      Attempt attempt, NodeRequest<R> request, boolean hasAllShards) {
    executor.getMetrics().increment(Counter.LOCAL_REQUESTS);
    ShardRead<R> finalRead = hasAllShards ? request.read().findFinalRead() : null;
    // After a failure, other copies add to the result, so it has to be read in full.
    CompletableFuture<ReadOutcome<R>> response =
        finalRead == null
            ? localReader.read(request, attempt.budget)
            : localReader
                .read(request.withRead(finalRead), attempt.budget)
                .thenCompose(
                    outcome ->
                        outcome.failures().isEmpty() || outcome.results().isEmpty()
                            ? CompletableFuture.completedFuture(outcome)
                            : localReader.read(request, attempt.budget));
    return addFailover(attempt, localReader.nodeName(), request, response);
  }

  private <R> CompletableFuture<ReadOutcome<R>> readRemotely(
      Attempt attempt, String node, NodeRequest<R> request) {
    executor.getMetrics().increment(Counter.REMOTE_REQUESTS);
    NodeInfo nodeInfo = Objects.requireNonNull(attempt.state.nodes().get(node));
    // The snapshots that a losing node pins stay until the point in time is closed or expires.
    long delayNanos =
        !attempt.stalledNodes.isEmpty() || request.read() instanceof PinRead
            ? LATER_HEDGE_DELAY_NANOS
            : FIRST_HEDGE_DELAY_NANOS;
    long sentNanos = System.nanoTime();
    var tracker = new ReadProgress.Tracker(sentNanos, delayNanos);
    CompletableFuture<ReadOutcome<R>> response =
        remoteReader.read(nodeInfo, request, attempt.budget, tracker);
    CompletableFuture<ReadOutcome<R>> outcome = addFailover(attempt, node, request, response);
    Runnable hedge =
        () -> {
          selector.recordOverdueRequest(node, response);
          hedgeRead(
              attempt.avoidStalledNode(node),
              request,
              outcome,
              sentNanos,
              System.nanoTime(),
              delayNanos);
        };
    runWhenStalled(
        tracker,
        response,
        () -> {
          if (delayNanos >= UNBUDGETED_HEDGE_DELAY_NANOS
              || selector.retryBudget.tryAcquireRetry()) {
            hedge.run();
          } else {
            tracker.postponeStall(System.nanoTime() + UNBUDGETED_HEDGE_DELAY_NANOS);
            runWhenStalled(tracker, response, hedge);
          }
        });
    return outcome;
  }

  private void runWhenStalled(
      ReadProgress.Tracker tracker, CompletableFuture<?> response, Runnable action) {
    long deadlineNanos = tracker.getStallDeadlineNanos();
    Runnable check =
        () -> {
          if (tracker.getStallDeadlineNanos() != deadlineNanos) {
            runWhenStalled(tracker, response, action);
          } else if (!response.isDone()) {
            action.run();
          }
        };
    Timeout timer = executor.scheduleCoarsely(check, deadlineNanos - System.nanoTime());
    var _ = response.whenComplete((_, _) -> timer.cancel());
  }

  /**
   * Completes {@code outcome} from other copies. They may be too stale until the stalled node has
   * been replaced as their primary, so the hedge repeats while its failures are transient.
   *
   * @param sentNanos when {@code request} went to the stalled node. A copy need only be fresh as of
   *     the client's request, so the permitted staleness grows from then on.
   */
  private <R> void hedgeRead(
      Attempt attempt,
      NodeRequest<R> request,
      CompletableFuture<ReadOutcome<R>> outcome,
      long sentNanos,
      long startNanos,
      long retryDelayNanos) {
    if (outcome.isDone() || attempt.budget.isCancelled()) {
      return;
    }
    Runnable retry =
        () ->
            hedgeRead(
                attempt,
                request,
                outcome,
                sentNanos,
                startNanos,
                Math.max(retryDelayNanos, Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS)));
    if (System.nanoTime() - startNanos < LATER_HEDGE_DELAY_NANOS
        && isAlternativeOverdue(attempt, request)) {
      executor.scheduleCoarsely(retry, retryDelayNanos);
      return;
    }
    executor.getMetrics().increment(Counter.HEDGES);
    var _ =
        dispatch(attempt, request.addElapsedTime(System.nanoTime() - sentNanos))
            .thenAccept(
                alternative -> {
                  if (alternative.failures().isEmpty()) {
                    outcome.complete(alternative);
                  } else if (alternative.failures().stream().allMatch(ShardFailure::isTransient)) {
                    executor.scheduleCoarsely(retry, retryDelayNanos);
                  }
                });
  }

  /** When all copies are overloaded, hedges would double their load. */
  private boolean isAlternativeOverdue(Attempt attempt, NodeRequest<?> request) {
    ShardTarget target =
        request.targets().isEmpty()
            ? request.sets().getFirst().getNewestTarget()
            : request.targets().getFirst();
    String node =
        selector.selectNode(attempt.state, target, attempt.preference, attempt.triedNodes);
    return node != null && selector.isOverdue(node);
  }

  private <R> CompletableFuture<ReadOutcome<R>> addFailover(
      Attempt attempt,
      String node,
      NodeRequest<R> request,
      CompletableFuture<ReadOutcome<R>> response) {
    return response
        // Unlike exceptionallyAsync, this switches threads only after a failure.
        .exceptionallyCompose(
            failure ->
                CompletableFuture.supplyAsync(
                    () -> failAllTargets(attempt, request, failure), executor))
        .thenCompose(
            outcome -> {
              if (outcome.failures().isEmpty()
                  || attempt.budget.isCancelled()
                  || SearchBudget.isExhaustion(outcome.failures().getFirst().error())
                  || (outcome.failures().getFirst().error().isResourceExhausted()
                      && !selector.retryBudget.tryAcquireRetry())) {
                return CompletableFuture.completedFuture(outcome);
              }
              return failOver(attempt, node, request, outcome.attachToSets(request.sets()));
            });
  }

  private <R> CompletableFuture<ReadOutcome<R>> failOver(
      Attempt attempt, String node, NodeRequest<R> request, ReadOutcome<R> outcome) {
    executor.getMetrics().increment(Counter.FAILOVERS);
    // Another read may accept a copy that is too stale for this one.
    NodeRequest<R> unavailable =
        request.withFailedShards(
            outcome.failures().stream()
                .filter(failure -> !failure.error().hasCode(ErrorCode.STALE_COPY))
                .toList());
    unavailable.targets().forEach(target -> selector.recordUnavailableCopy(target.shardId(), node));
    unavailable.sets().forEach(set -> selector.recordUnavailableCopies(set, node));
    NodeRequest<R> failed = request.withFailedShards(outcome.failures());
    return dispatch(attempt.excludeNode(node), failed)
        .thenApply(failover -> outcome.applyFailover(failover.attachToSets(failed.sets())));
  }

  private static <R> ReadOutcome<R> failAllTargets(
      Attempt attempt, NodeRequest<R> request, Throwable failure) {
    ConvoyException error = RestErrors.translate(failure);
    if (error.isInvalidRequest()) {
      throw error;
    }
    // An unreachable primary is about to be replaced.
    boolean isUnreachable = error instanceof TransportException;
    // A copy that closed during the read is being moved, rebuilt or deleted.
    // A node also cancels reads when any connection to their coordinator closes.
    boolean hasClosed =
        error.hasCode(ErrorCode.SHARD_UNAVAILABLE)
            || (error.hasCode(ErrorCode.SEARCH_CANCELLED) && !attempt.budget.isCancelled());
    return request.failAllShards(
        error, target -> hasClosed || (isUnreachable && target.requiresPrimary()));
  }

  /** The context of one attempt to read some shards. */
  private record Attempt(
      ClusterState state,
      Preference preference,
      SearchBudget budget,
      Set<String> triedNodes,
      Set<String> stalledNodes) {
    Attempt excludeNode(String node) {
      return new Attempt(state, preference, budget, addNode(triedNodes, node), stalledNodes);
    }

    /** The copies that have failed so far may be able to answer by now. */
    Attempt avoidStalledNode(String node) {
      Set<String> nodes = addNode(stalledNodes, node);
      return new Attempt(state, preference, budget, nodes, nodes);
    }

    private static Set<String> addNode(Set<String> nodes, String node) {
      Set<String> extended = new HashSet<>(nodes);
      extended.add(node);
      return extended;
    }
  }
}
