package dev.convoy.server.read.local;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.directory.TermDirectory;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.LogLineage;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RefreshedWrites;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.placement.SkippedRefreshes;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.MinCheckpoint;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.protocol.read.Violation;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.IndexLookup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs reads on this node's copies, after checking that each copy may answer. */
public record LocalReader(
    String nodeName,
    MetadataService metadata,
    ShardService shards,
    StreamChanges changes,
    PinnedSnapshots pins,
    ReadExecutor executor,
    ShardPrefetcher prefetcher,
    SlowStart slowStart,
    CopyAdmission copyAdmission,
    ReadMetrics metrics) {
  /** After this time another copy is tried, and then this one again. */
  private static final Duration MAX_CHECKPOINT_WAIT = Duration.ofSeconds(1);

  private static final long MAX_CREATION_WAIT_MILLIS = 100;

  /** A wider read often exceeds its time on an I/O thread, and is then repeated. */
  private static final int MAX_INLINE_TARGET_COUNT = 256;

  /**
   * Runs on the calling thread, unless a copy has to catch up or an I/O thread would be held up.
   */
  public <R> CompletableFuture<ReadOutcome<R>> read(NodeRequest<R> request, SearchBudget budget) {
    if (request.mayBeDeclined()
        && !slowStart.isFinished()
        && request.read() instanceof SearchRead
        && tryDecline(request)) {
      var error =
          new ConvoyException(ErrorCode.STALE_COPY, copyAdmission.describeCopy("is warming up"));
      return CompletableFuture.completedFuture(request.failAllShards(error, _ -> true));
    }
    if (request.read() instanceof SearchRead && !request.targets().isEmpty()) {
      metadata.countSearch(request.targets().getFirst().shardId().indexUuid());
    }
    Map<ShardTarget, CompletableFuture<?>> waits = new HashMap<>();
    for (ShardTarget target : request.targets()) {
      if (target.minEnd() > 0 || target.requiresPrimary()) {
        waits.put(target, waitUntilCurrent(target, budget));
      } else if (shards.findCopy(target.shardId()) == null) {
        // After a rollover the other nodes lack their copies too, and retries would repeat the
        // read.
        waits.put(
            target,
            shards
                .waitUntilStateIsProcessed()
                .orTimeout(MAX_CREATION_WAIT_MILLIS, TimeUnit.MILLISECONDS));
      }
    }
    if (waits.isEmpty()) {
      var memo = new DeferredShards.LookupMemo();
      return executor.runShardRead(
          request.read().isShort()
              && request.targets().size() + request.sets().size() <= MAX_INLINE_TARGET_COUNT,
          budget,
          attempt -> readSnapshots(request, memo, attempt));
    }
    var caughtUp = CompletableFuture.allOf(waits.values().toArray(CompletableFuture<?>[]::new));
    return caughtUp
        .handle((_, _) -> waits)
        .thenCompose(
            _ ->
                executor.runShardRead(
                    false, budget, attempt -> readConfirmedShards(request, attempt, waits)));
  }

  public boolean hasStartedCopy(ShardId shardId) {
    LocalCopy copy = shards.findCopy(shardId);
    return copy != null && copy.getState() == ShardService.State.STARTED;
  }

  /** Declining a shard that no other live node holds would only make the coordinator start over. */
  private boolean tryDecline(NodeRequest<?> request) {
    ClusterState state = metadata.getState();
    if (Stream.concat(
            request.targets().stream(), request.sets().stream().map(ShardSet::getNewestTarget))
        .allMatch(target -> hasOtherCopy(state, target.shardId()))) {
      return slowStart.tryDecline(countInitialOperations(request), () -> replaySearch(request));
    }
    slowStart.recordSearch();
    return false;
  }

  private boolean hasOtherCopy(ClusterState state, ShardId shardId) {
    ShardPlacement placement = state.shards().get(shardId);
    return placement != null
        && Preference.listCopies(placement).stream()
            .flatMap(name -> Stream.ofNullable(state.nodes().get(name)))
            .anyMatch(node -> node.getAlive() && !node.getName().equals(nodeName));
  }

  /** A copy that started empty here started with its peers, which are no warmer. It counts as 1. */
  private long countInitialOperations(NodeRequest<?> request) {
    long operationCount = 0;
    for (ShardTarget target : request.targets()) {
      operationCount += countInitialOperations(target);
    }
    for (ShardSet set : request.sets()) {
      operationCount += set.countShards() * countInitialOperations(set.getNewestTarget());
    }
    return operationCount;
  }

  private long countInitialOperations(ShardTarget target) {
    LocalCopy copy = shards.findCopy(target.shardId());
    return copy != null && copy.getState() == ShardService.State.STARTED
        ? copy.getInitialEnd() + 1
        : 0;
  }

  /** Goes through the wire format, which a search from another node also needs. */
  private boolean replaySearch(NodeRequest<?> request) {
    var output = new ByteWriter(1_024);
    request.read().writeTo(output);
    var read = new SearchRead(SearchRequest.readFrom(new ByteReader(output.toByteArray())));
    try (var budget =
        executor.createBudget(System.nanoTime() + SlowStart.MAX_DURATION.toNanos(), () -> false)) {
      var outcome =
          readSnapshots(
              new NodeRequest<>(
                  read, request.targets(), request.sets(), request.requirements(), false),
              budget);
      outcome.writeTo(output, read);
      return !outcome.results().isEmpty();
    }
  }

  private CompletableFuture<?> waitUntilCurrent(ShardTarget target, SearchBudget budget) {
    LocalCopy copy = shards.findCopy(target.shardId());
    if (copy == null || copy.getState() != ShardService.State.STARTED) {
      return CompletableFuture.failedFuture(
          ConvoyException.shardUnavailable(copyAdmission.describeCopy("has not started")));
    }
    // Half of the remaining time is left for answering with the cause.
    Duration timeout =
        Duration.ofNanos(
            Math.clamp(budget.getRemainingNanos() / 2, 1, MAX_CHECKPOINT_WAIT.toNanos()));
    // A primary may acknowledge a write before applying it, and a realtime read must see it.
    return target.requiresPrimary()
        ? copy.confirmCommittedEnd()
            .thenCompose(end -> copy.waitUntilApplied(Math.max(end, target.minEnd()), timeout))
        : copy.waitUntilApplied(target.minEnd(), timeout);
  }

  /** An unconfirmed primary may have been replaced without knowing it. */
  private <R> ReadOutcome<R> readConfirmedShards(
      NodeRequest<R> request, SearchBudget budget, Map<ShardTarget, CompletableFuture<?>> waits) {
    List<ShardTarget> targets = new ArrayList<>(request.targets());
    List<ShardFailure> failures = new ArrayList<>();
    waits.forEach(
        (target, wait) -> {
          if (target.requiresPrimary() && wait.isCompletedExceptionally()) {
            targets.remove(target);
            failures.add(
                copyAdmission.createUnavailableFailure(
                    target, "is not confirmed as the current primary"));
          }
        });
    return readSnapshots(request.withShards(targets, request.sets()), budget)
        .combine(ReadOutcome.ofFailures(failures));
  }

  private <R> ReadOutcome<R> readSnapshots(NodeRequest<R> request, SearchBudget budget) {
    return readSnapshots(request, new DeferredShards.LookupMemo(), budget);
  }

  private <R> ReadOutcome<R> readSnapshots(
      NodeRequest<R> request, DeferredShards.LookupMemo memo, SearchBudget budget) {
    ReadAdmission initial = metadata.createReadAdmission();
    TermDirectory directory = shards.getTermDirectory();
    DeferredShards deferred =
        directory != null
                && request.read() instanceof SearchRead search
                && request.requirements().pin() == null
            ? new DeferredShards(
                search.request(), directory, prefetcher, initial.state(), memo, budget)
            : null;
    List<ShardTarget> targets = new ArrayList<>(request.targets());
    ReadOutcome<R> idleOutcome = ReadOutcome.ofFailures(List.of());
    for (ShardSet set : request.sets()) {
      if (directory == null || deferred == null) {
        targets.addAll(set.listTargets());
      } else {
        var context = new IdleShards.Context(shards, directory.getCoverage(), changes, metrics);
        IdleShards idle = IdleShards.getOrCreate(set, initial.state(), context, budget);
        idleOutcome =
            idleOutcome.combine(admitIdleShards(initial, request, set, idle, deferred, targets));
      }
    }
    Supplier<ShardBatches.Opener> openers =
        () -> {
          ReadAdmission admission = metadata.createReadAdmission();
          return (target, batch) ->
              request.requirements().pin() == null
                      && admission.isDeletedGeneration(
                          target.shardId().indexUuid(), initial.state())
                  ? null
                  : openShard(admission, target, request, budget, batch);
        };
    ShardRead<R> read = request.read();
    try (var batches =
        new ShardBatches(
            read.orderTargets(targets), openers, executor.getMaxBatchBytes(), deferred)) {
      boolean hasShards = batches.openNextBatch() || (deferred != null && deferred.hasIdleShards());
      return batches
          .createOutcome(hasShards ? List.of(read.execute(batches, budget)) : List.of())
          .combine(idleOutcome);
    } catch (ShardReadException failure) {
      // A trial that is aborted later would report the failure twice.
      budget.abortTrial();
      return readRemainingShards(request, budget, failure);
    }
  }

  /**
   * Passes the idle shards of {@code set} that may answer to {@code deferred}, and returns their
   * freshness and the failures of the other idle ones. Adds all remaining shards to {@code
   * targets}.
   */
  private <R> ReadOutcome<R> admitIdleShards(
      ReadAdmission admission,
      NodeRequest<R> request,
      ShardSet set,
      IdleShards idle,
      DeferredShards deferred,
      List<ShardTarget> targets) {
    ShardSet unchecked = set;
    var admitted = new BitSet();
    Freshness freshness = Freshness.CURRENT;
    List<ShardFailure> failures = new ArrayList<>(0);
    for (IdleShards.Part part : idle.freshnessParts) {
      long stalenessNanos = idle.getStalenessNanos(part, admission.nowNanos());
      if (!set.positions().intersects(part.positions())
          || !admission.hasCaughtUpSinceRevival(stalenessNanos)) {
        continue;
      }
      ShardSet members = set.retainPositions(part.positions());
      unchecked = unchecked.removePositions(part.positions());
      CopyAdmission.Verdict verdict =
          copyAdmission.assessCopy(
              admission, request, members.getNewestTarget(), part.index(), stalenessNanos, false);
      if (verdict.failure() == null) {
        admitted.or(members.positions());
        freshness = freshness.combine(verdict.freshness());
      } else {
        failures.add(verdict.failure().withSet(members));
      }
    }
    if (!admitted.isEmpty()) {
      deferred.addIdleShards(idle, admitted);
    }
    if (!unchecked.isEmpty()) {
      targets.addAll(unchecked.listTargets());
    }
    return new ReadOutcome<>(List.of(), freshness, failures);
  }

  /** Reports the unreadable copy and starts over without it, because shards share one result. */
  private <R> ReadOutcome<R> readRemainingShards(
      NodeRequest<R> request, SearchBudget budget, ShardReadException failure) {
    LocalCopy copy = shards.findCopy(failure.getShardId());
    if (copy != null && request.requirements().pin() == null) {
      copy.reportFailure(failure.getFailure());
    }
    ShardTarget failed =
        request.listAllTargets().stream()
            .filter(target -> target.shardId().equals(failure.getShardId()))
            .findFirst()
            .orElseThrow();
    return readSnapshots(request.withoutShard(failed.shardId()), budget)
        .combine(
            ReadOutcome.ofFailures(
                List.of(
                    copyAdmission.createUnavailableFailure(
                        failed, "is unreadable: " + failure.getFailure()))));
  }

  /** Adds the shard to {@code opened}, or returns why its copy on this node may not answer. */
  @Nullable ShardFailure openShard(
      ReadAdmission admission,
      ShardTarget target,
      NodeRequest<?> request,
      SearchBudget budget,
      ShardBatches opened) {
    ReadRequirements requirements = request.requirements();
    ShardId shardId = target.shardId();
    IndexInfo index = IndexLookup.findIndex(admission.state(), shardId.indexUuid());
    if (requirements.pin() != null) {
      // The copies of a deleted index can stay open. The coordinator retries until it knows why.
      if (index != null && ClusterState.isDeleted(index)) {
        return copyAdmission.createUnavailableFailure(target, "belongs to a deleted index");
      }
      opened.addShard(pins.acquireShard(requirements.pin(), shardId));
      return null;
    }
    metrics.increment(ReadMetrics.Counter.CHECKED_SHARDS);
    LocalCopy copy = shards.findCopy(shardId);
    ShardService.State state = copy == null ? ShardService.State.RECOVERING : copy.getState();
    if (index == null
        || ClusterState.isDeleted(index)
        || copy == null
        || state == ShardService.State.RECOVERING) {
      return copyAdmission.createUnavailableFailure(target, "has not started");
    }
    if (request.mayBeDeclined() && state == ShardService.State.STARTED && copy.isSettling()) {
      return copyAdmission.createStaleFailure(target, "is catching up", true);
    }
    if (request.mayBeDeclined() && !copy.tryPrepareSearch()) {
      return copyAdmission.createStaleFailure(target, "is building its columns", true);
    }
    // The staleness bound holds only for a snapshot that is acquired after it was read.
    long stalenessNanos = copy.getStalenessNanos();
    CopyAdmission.Verdict verdict =
        copyAdmission.assessCopy(
            admission, request, target, index, stalenessNanos, state == ShardService.State.STALE);
    if (verdict.failure() != null) {
      return verdict.failure();
    }
    Freshness freshness = verdict.freshness();
    RefreshedWrites requiredWrites = admission.findRequiredWrites(shardId, stalenessNanos);
    if (requiredWrites == null && opened.tryDeferShard(target, index, freshness)) {
      return null;
    }
    budget.checkDeadline();
    if (!ShardReadException.attributeFailure(shardId, copy.getIndex()::isSnapshotCheap)) {
      budget.abortTrial();
    }
    metrics.increment(ReadMetrics.Counter.OPENED_SHARDS);
    var shared =
        new SharedSnapshot(
            ShardReadException.attributeFailure(shardId, copy.getIndex()::acquireSnapshot));
    boolean isAdded = false;
    try {
      ShardSnapshot snapshot = shared.getSnapshot();
      if (target.hasCheckpoint()
          && !MinCheckpoint.isReached(
              target.minEnd(), target.minMarks(), snapshot.getEnd(), readLineage(snapshot))) {
        return copyAdmission.createViolationFailure(
            target, Violation.BEFORE_CHECKPOINT, requirements.promise(), freshness);
      }
      if (requiredWrites != null
          && !MinCheckpoint.isReached(
              requiredWrites.getEnd(),
              SkippedRefreshes.parseMarks(requiredWrites),
              snapshot.getEnd(),
              readLineage(snapshot))) {
        return copyAdmission.createUnavailableFailure(
            target, "lacks a write that a refresh has confirmed");
      }
      isAdded = true;
      opened.addShard(new OpenShard(index, shared, freshness));
      return null;
    } finally {
      if (!isAdded) {
        shared.release();
      }
    }
  }

  /**
   * The lineage of a shard that was just loaded costs a disk read, which may also abort a trial.
   */
  private static LogLineage readLineage(ShardSnapshot snapshot) {
    return ShardReadException.attributeFailure(snapshot.getShardId(), snapshot::getLineage);
  }
}
