package dev.convoy.server.read.coordinator;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.protocol.read.MinCheckpoint;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.protocol.read.RemovalWatch;
import dev.convoy.protocol.read.UnindexedReads;
import dev.convoy.protocol.read.Violation;
import dev.convoy.server.http.MissingTargetException;
import dev.convoy.server.metadata.client.CatalogBarrier;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.read.local.GetRead;
import dev.convoy.server.read.local.NodeRequest;
import dev.convoy.server.read.local.ReadExecutor;
import dev.convoy.server.read.local.ReadMetrics;
import dev.convoy.server.read.local.ReadOutcome;
import dev.convoy.server.read.local.ReadRequirements;
import dev.convoy.server.read.local.ShardFailure;
import dev.convoy.server.read.local.ShardRead;
import dev.convoy.server.read.local.ShardSet;
import dev.convoy.server.read.local.ShardTarget;
import dev.convoy.server.rest.IndexLookup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a read against the catalog: checks that the catalog is fresh enough, resolves the shards,
 * and starts over for a short time while a copy is starting or an index has just been deleted.
 */
public record ReadCoordinator(
    MetadataService metadata, ReadDispatcher dispatcher, ReadExecutor executor) {
  private static final long RETRY_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long SHORT_RETRY_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long CATALOG_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * An operation and the shards that it reads, in the order in which a node should read them.
   *
   * @param excludedShardCount the target's further shards, which the catalog shows to have no match
   * @param excludedStreams the streams that have only such shards
   */
  public record Plan<R>(
      ShardRead<R> read,
      Collection<ShardId> shardIds,
      List<ShardSet> sets,
      int excludedShardCount,
      List<String> excludedStreams) {
    public Plan(ShardRead<R> read, Collection<ShardId> shardIds) {
      this(read, shardIds, List.of(), 0, List.of());
    }

    /** Reads every shard of {@code indices}, the last index first. */
    public static <R> Plan<R> ofIndices(ShardRead<R> read, List<IndexInfo> indices) {
      return new Plan<>(read, listShardIds(indices.reversed()));
    }

    static List<ShardId> listShardIds(List<IndexInfo> indices) {
      List<ShardId> shardIds = new ArrayList<>(indices.size());
      for (IndexInfo index : indices) {
        for (int shard = 0; shard < index.getShardCount(); shard++) {
          shardIds.add(new ShardId(index.getUuid(), shard));
        }
      }
      return shardIds;
    }

    /** Returns the names of the streams and plain indices that the plan reads. */
    Set<String> listNames(ClusterState state) {
      Set<String> names = new HashSet<>(excludedStreams);
      for (ShardId shardId : shardIds) {
        IndexInfo index = IndexLookup.findIndex(state, shardId.indexUuid());
        if (index != null) {
          names.add(ClusterState.getAccessName(index));
        }
      }
      sets.forEach(set -> names.add(set.list().findStream(state)));
      return names;
    }

    /** Returns {@link #listNames} for each id of a get. Any other read is one lookup. */
    Collection<Set<String>> listNamesOfLookups(ClusterState state) {
      if (!(read instanceof GetRead get)) {
        return List.of(listNames(state));
      }
      Map<String, Set<String>> namesById = new HashMap<>();
      for (GetRead.Key key : get.keys()) {
        namesById
            .computeIfAbsent(key.id(), _ -> new HashSet<>())
            .addAll(new Plan<>(read, List.of(key.shardId())).listNames(state));
      }
      return namesById.values();
    }

    int countShards() {
      int shardCount = shardIds.size() + excludedShardCount;
      for (ShardSet set : sets) {
        shardCount += set.countShards();
      }
      return shardCount;
    }
  }

  /** The read's catalogs have had {@code watch} since {@code sinceNanos}. */
  private record WatchPeriod(RemovalWatch watch, long sinceNanos) {}

  /**
   * Must be called within an admitted read. {@code planner} runs once per attempt, and {@code
   * finisher} once, while the results still count toward the memory limit.
   */
  public <R, T> CompletableFuture<T> read(
      ReadOptions options,
      Function<ClusterState, Plan<R>> planner,
      Function<CompletedRead<R>, T> finisher) {
    return readWithCatalogFreshness(options, (state, _) -> planner.apply(state), finisher);
  }

  /** Like {@link #read}, for a planner that also needs the freshness of its catalog. */
  public <R, T> CompletableFuture<T> readWithCatalogFreshness(
      ReadOptions options,
      BiFunction<ClusterState, Freshness, Plan<R>> planner,
      Function<CompletedRead<R>, T> finisher) {
    SearchBudget budget = options.createBudget(executor);
    return CompletableFuture.completedFuture(budget)
        .thenCompose(_ -> runAttempt(options, planner, budget, null, true))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof ConvoyException error && error.isIndexNotFound()
                    ? waitForCatalog()
                        .thenCompose(_ -> runAttempt(options, planner, budget, null, false))
                    : CompletableFuture.failedFuture(failure))
        .thenApply(finisher)
        .whenComplete((_, _) -> budget.close());
  }

  public CompletableFuture<?> waitForCatalog() {
    return CatalogBarrier.waitUntilCurrent(metadata, executor);
  }

  private <R> CompletableFuture<CompletedRead<R>> runAttempt(
      ReadOptions options,
      BiFunction<ClusterState, Freshness, Plan<R>> planner,
      SearchBudget budget,
      @Nullable WatchPeriod previousPeriod,
      boolean isFirst) {
    executor.getMetrics().increment(ReadMetrics.Counter.ATTEMPTS);
    ReadAdmission admission = metadata.createReadAdmission();
    ClusterState state = admission.state();
    if (state.version() == 0) {
      throw ConvoyException.shardUnavailable("this node has not joined its cluster yet");
    }
    long requestAgeNanos = admission.nowNanos() - options.receivedNanos();
    RemovalWatch watch = RemovalWatch.create(state, options.minCheckpoint());
    // The promise dates from the request, unless a merge may have removed an event since.
    WatchPeriod period =
        previousPeriod != null && previousPeriod.watch.equals(watch)
            ? previousPeriod
            : new WatchPeriod(
                watch,
                isFirst || !options.minCheckpoint().isPresent()
                    ? options.receivedNanos()
                    : admission.nowNanos());
    FreshnessPromise promise =
        options.resolvePromise(state).addElapsedTime(admission.nowNanos() - period.sinceNanos);
    Freshness catalog = admission.assessCatalog(IndexLookup.hasIncompleteIndex(state), promise);
    Violation violation = promise.findViolation(catalog);
    if (violation == null
        && (watch.isRemovalPending()
            || options.minCheckpoint().mayLackIndex(state, catalog, requestAgeNanos))) {
      violation = Violation.BEFORE_CHECKPOINT;
    }
    if (violation != null) {
      if (promise.isTransient(violation, catalog) && mayRetry(options, budget)) {
        return retryLater(options, planner, budget, period);
      }
      throw createCatalogError(violation, catalog);
    }
    Plan<R> planned;
    try {
      planned = executor.tryPlanRead(budget, () -> planner.apply(state, catalog));
    } catch (ConvoyException error) {
      throw error.isIndexNotFound() ? new MissingTargetException(error, catalog, state) : error;
    }
    if (planned == null) {
      executor.getMetrics().increment(ReadMetrics.Counter.RESTARTS);
      return CompletableFuture.completedFuture(budget)
          .thenComposeAsync(_ -> runAttempt(options, planner, budget, period, isFirst), executor);
    }
    Plan<R> plan = separateCheckpointShards(planned, options.minCheckpoint());
    if (options.minCheckpoint().isPresent()
        && catalog.stalenessNanos() > requestAgeNanos
        && (plan.read.mayQueryAliases()
            || options.minCheckpoint().omitsIndex(state, plan.listNames(state)))) {
      if (mayRetry(options, budget)) {
        return retryLater(options, planner, budget, period);
      }
      throw createCatalogError(Violation.BEFORE_CHECKPOINT, catalog);
    }
    String omittedName =
        options.minCheckpoint().findOmittedName(state, () -> plan.listNames(state));
    if (omittedName != null) {
      throw new ConvoyException(
          ErrorCode.STALE_COPY,
          "a merge moved the write of [min_checkpoint] to [%s], which the target omits"
              .formatted(omittedName));
    }
    String omission =
        IndexLookup.getSplitNames(state)
            .findOmissionInLookups(() -> plan.listNamesOfLookups(state));
    UnindexedReads.Omission unindexed =
        UnindexedReads.findOmission(
            state, () -> plan.listNames(state), plan.read::mayReadPath, options.minCheckpoint());
    Freshness target =
        omission == null && unindexed == null
            ? catalog
            : catalog.combine(new Freshness(0, false, true));
    if (omission != null && promise.findViolation(target) != null) {
      throw new ConvoyException(
          ErrorCode.STALE_COPY, omission + "; read both, or see [allow_incomplete]");
    }
    if (unindexed != null
        && (promise.findViolation(target) != null
            || (unindexed.affectsToken()
                && !options.requirements().promise().allowsIncomplete()))) {
      throw new ConvoyException(
          ErrorCode.STALE_COPY, unindexed.reason() + "; see health, or [allow_incomplete]");
    }
    var requirements = new ReadRequirements(promise, options.requirements().pin());
    // If every copy declines, the next attempt takes any of them.
    boolean mayBeDeclined =
        isFirst
            && !admission.lacksLease()
            && options.preference().isDefault()
            && !options.isRealtime()
            && mayRetry(options, budget);
    var request =
        new NodeRequest<>(
            omission == null && unindexed == null ? plan.read : plan.read.markIncomplete(),
            listTargets(state, plan, options),
            plan.sets,
            requirements,
            mayBeDeclined);
    return dispatcher
        .dispatch(state, request, options.preference(), budget)
        .thenCompose(
            outcome -> {
              if (shouldRetry(outcome, options) && mayRetry(options, budget)) {
                return retryLater(options, planner, budget, period);
              }
              Freshness freshness = outcome.freshness().combine(target);
              var completed =
                  new CompletedRead<>(
                      state,
                      plan.countShards(),
                      outcome.results(),
                      freshness,
                      ShardFailure.expandSets(outcome.failures()),
                      budget);
              return options.minCheckpoint().isPresent()
                  ? confirmNoRemoval(options, planner, period, completed, budget, System.nanoTime())
                  : CompletableFuture.completedFuture(completed);
            });
  }

  private static ConvoyException createCatalogError(Violation violation, Freshness catalog) {
    return new ConvoyException(ErrorCode.STALE_COPY, "the catalog " + violation.describe(catalog));
  }

  /** Repeats a read whose snapshots, the last at {@code endNanos}, may surround a removal. */
  private <R> CompletableFuture<CompletedRead<R>> confirmNoRemoval(
      ReadOptions options,
      BiFunction<ClusterState, Freshness, Plan<R>> planner,
      WatchPeriod period,
      CompletedRead<R> completed,
      SearchBudget budget,
      long endNanos) {
    ReadAdmission admission = metadata.createReadAdmission();
    boolean isUnchanged =
        period.watch.equals(RemovalWatch.create(admission.state(), options.minCheckpoint()));
    if (isUnchanged
        && (!period.watch.needsCurrentCatalog() || admission.catalogFreshAtNanos() >= endNanos)) {
      return CompletableFuture.completedFuture(completed);
    }
    if (!isUnchanged && mayRetry(options, budget)) {
      return retryLater(options, planner, budget, period);
    }
    if (!isUnchanged
        || admission.nowNanos() - endNanos > RETRY_WINDOW_NANOS
        || budget.getRemainingNanos() < 2 * CATALOG_POLL_NANOS) {
      throw new ConvoyException(
          ErrorCode.STALE_COPY,
          "a merge may have moved the write of [min_checkpoint] during the read");
    }
    var delay = new CompletableFuture<SearchBudget>();
    var _ = executor.schedule(() -> delay.complete(budget), CATALOG_POLL_NANOS);
    return delay.thenCompose(
        _ -> confirmNoRemoval(options, planner, period, completed, budget, endNanos));
  }

  /** A set carries no checkpoint, so the shards that a token names are sent one by one. */
  private static <R> Plan<R> separateCheckpointShards(Plan<R> plan, MinCheckpoint checkpoint) {
    if (!checkpoint.isPresent() || plan.sets.isEmpty()) {
      return plan;
    }
    List<ShardId> shardIds = new ArrayList<>(plan.shardIds);
    List<ShardSet> sets = new ArrayList<>();
    for (ShardSet set : plan.sets) {
      ShardSet remaining = set;
      for (ShardId shardId : checkpoint.token().committedEnds().keySet()) {
        if (remaining.contains(shardId)) {
          shardIds.add(shardId);
          remaining = remaining.removeShard(shardId);
        }
      }
      if (!remaining.isEmpty()) {
        sets.add(remaining);
      }
    }
    return new Plan<>(plan.read, shardIds, sets, plan.excludedShardCount, plan.excludedStreams);
  }

  private static List<ShardTarget> listTargets(
      ClusterState state, Plan<?> plan, ReadOptions options) {
    List<ShardTarget> targets = new ArrayList<>(plan.shardIds.size());
    for (ShardId shardId : plan.shardIds) {
      MinCheckpoint checkpoint = options.minCheckpoint();
      IndexInfo index =
          options.isRealtime() || checkpoint.isPresent()
              ? IndexLookup.findIndex(state, shardId.indexUuid())
              : null;
      targets.add(
          index == null
              ? ShardTarget.ofAnyCopy(shardId)
              : new ShardTarget(
                  shardId,
                  checkpoint.getMinEnd(state.cluster(), shardId),
                  checkpoint.getMarks(index, shardId.shard()),
                  // After a promotion, another node may already know that the index has its new
                  // role.
                  options.isRealtime()
                      && (!index.hasFollow() || Leadership.isLeader(state.cluster()))));
    }
    return targets;
  }

  private static boolean shouldRetry(ReadOutcome<?> outcome, ReadOptions options) {
    List<ShardFailure> failures = outcome.failures();
    return !failures.isEmpty()
        && (options.allowsPartialResults()
            ? failures.stream().anyMatch(ShardFailure::isTransient)
            : failures.stream().allMatch(ShardFailure::isTransient));
  }

  private boolean mayRetry(ReadOptions options, SearchBudget budget) {
    long windowNanos =
        options.allowsPartialResults() || executor.isShortOfPermits()
            ? SHORT_RETRY_WINDOW_NANOS
            : RETRY_WINDOW_NANOS;
    return System.nanoTime() - options.receivedNanos() < windowNanos
        && budget.getRemainingNanos() > 2 * computeRetryDelayNanos(options);
  }

  /** The delay grows with the time already spent, so waiting adds at most a half to it. */
  private static long computeRetryDelayNanos(ReadOptions options) {
    long elapsedNanos = System.nanoTime() - options.receivedNanos();
    return Math.clamp(elapsedNanos / 2, MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
  }

  private <R> CompletableFuture<CompletedRead<R>> retryLater(
      ReadOptions options,
      BiFunction<ClusterState, Freshness, Plan<R>> planner,
      SearchBudget budget,
      WatchPeriod period) {
    var delay = new CompletableFuture<SearchBudget>();
    var _ = executor.schedule(() -> delay.complete(budget), computeRetryDelayNanos(options));
    return delay.thenCompose(_ -> runAttempt(options, planner, budget, period, false));
  }
}
