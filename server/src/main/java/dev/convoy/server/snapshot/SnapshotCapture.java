package dev.convoy.server.snapshot;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.AttemptReport;
import dev.convoy.model.proto.CopyRequest;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.SnapshotCreation;
import dev.convoy.model.proto.SnapshotEntry;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.SplitNames;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.protocol.snapshot.RepositoryRules;
import dev.convoy.protocol.snapshot.StoredSnapshot;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.Futures;
import dev.convoy.server.store.CommitCheck;
import dev.convoy.server.store.CommitStore;
import dev.convoy.server.store.CopyTarget;
import dev.convoy.server.store.DamagedObjectException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the shards of one snapshot into a repository. Each gets a stored commit with every write
 * that was acknowledged before this object was created. It shares only those objects of earlier
 * snapshots that pass a {@link CommitCheck}.
 */
final class SnapshotCapture implements RepositoryAttempt.Capture {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotCapture.class);

  /** Bounds each wait for a catalog or for shards that make no progress. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  /** Flushes outlive their request's timeout, so each round would add to those of the last. */
  private static final int MAX_FLUSH_COUNT = 2_000;

  /** A snapshot reads about this much of the objects that it shares, and lists the others. */
  private static final double MAX_VERIFIED_BYTES = 1 << 30;

  private static final int MAX_REPAIRS_PER_SHARD = 3;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final long startNanos = System.nanoTime();
  private final MetadataService metadata;
  private final PrimaryClient primaries;
  private final CommitStore store;
  private final SnapshotCreation creation;
  private final CopyTarget writerTarget;
  private final Consumer<AttemptReport.Progress> progressListener;
  private final LongAdder copiedBytes = new LongAdder();
  private final AtomicLong reportedNanos = new AtomicLong(startNanos);
  private boolean isPartial;

  /** {@code writerTarget} has the directory that holds the directories of the shards. */
  SnapshotCapture(
      MetadataService metadata,
      PrimaryClient primaries,
      CommitStore store,
      SnapshotCreation creation,
      CopyTarget writerTarget,
      Consumer<AttemptReport.Progress> progressListener) {
    this.metadata = metadata;
    this.primaries = primaries;
    this.store = store;
    this.creation = creation;
    this.writerTarget = writerTarget;
    this.progressListener = progressListener;
  }

  @Override
  public RepositoryAttempt.Result captureShards(RepositoryAttempt.BaseCommits base)
      throws IOException, InterruptedException {
    ClusterState first = waitForCatalog(startNanos);
    Set<ShardId> shardIds = new HashSet<>();
    List<IndexInfo> indices = IndexSelection.selectForCreation(first, creation);
    String omission =
        new SplitNames(first)
            .findOmission(
                () ->
                    indices.stream().map(ClusterState::getAccessName).collect(Collectors.toSet()));
    if (omission != null && !creation.getAllowsPartial()) {
      // Only an operator ends this, so the snapshot does not wait.
      throw ConvoyException.illegalArgument(
          "the snapshot would lack acknowledged writes, because %s; add those to [indices], or set [partial]"
              .formatted(omission));
    }
    isPartial |= omission != null;
    for (IndexInfo index : indices) {
      IntStream.range(0, index.getShardCount())
          .forEach(shard -> shardIds.add(new ShardId(index.getUuid(), shard)));
    }
    Map<ShardId, Long> requiredEnds = storeCommits(shardIds);
    Map<ShardId, StoredCommit> baseCommits = base.findCommits(requiredEnds.keySet());
    double readRatio =
        MAX_VERIFIED_BYTES
            / Math.max(
                1, baseCommits.values().stream().mapToLong(StoredCommit::getSizeBytes).sum());
    Map<ShardId, StoredCommit> commits = new ConcurrentHashMap<>();
    ParallelTasks.runForEach(
        requiredEnds.entrySet(),
        required -> {
          StoredCommit commit =
              copyShard(
                  required.getKey(),
                  required.getValue(),
                  baseCommits.getOrDefault(required.getKey(), StoredCommit.getDefaultInstance()),
                  readRatio);
          if (commit != null) {
            commits.put(required.getKey(), commit);
          }
          reportProgress(requiredEnds.size(), commits.size());
        });
    ClusterState last = waitForCatalog(System.nanoTime());
    // A merge of a tail can have moved events between two shards that were copied at different
    // times.
    if (last.cluster().getEpoch() != first.cluster().getEpoch()
        || Completeness.getCompletionId(last.cluster())
            != Completeness.getCompletionId(first.cluster())) {
      throw ConvoyException.shardUnavailable(
          "the leader has changed or restarted during the snapshot");
    }
    return new RepositoryAttempt.Result(
        StoredSnapshot.create(last, creation, commits, Aliases.describeMemberships(last)),
        SnapshotEntry.newBuilder()
            .setEndMillis(System.currentTimeMillis())
            .setIsPartial(isPartial)
            .setCopiedBytes(copiedBytes.sum())
            .build());
  }

  /** Returns a state with every catalog change that the leader made before {@code sinceNanos}. */
  private ClusterState waitForCatalog(long sinceNanos) throws InterruptedException {
    long waitStartNanos = System.nanoTime();
    while (true) {
      ReadAdmission admission = metadata.createReadAdmission();
      Freshness freshness =
          admission.assessCatalog(
              admission.state().unfrozenIndices().values().stream()
                  .anyMatch(index -> index.getIncomplete() || index.getMergePending()),
              new FreshnessPromise(Freshness.UNBOUNDED, creation.getAllowsPartial(), false));
      if (freshness.stalenessNanos() <= admission.nowNanos() - sinceNanos
          && (!freshness.incomplete() || creation.getAllowsPartial())) {
        isPartial |= freshness.incomplete();
        return admission.state();
      }
      waitBeforeRetry(
          waitStartNanos,
          freshness.incomplete()
              ? "reads are incomplete, so the snapshot could lack acknowledged writes; set [partial] to take it anyway"
              : "the leader has not confirmed this cluster's catalog");
    }
  }

  /** Returns the end that the stored commit of each shard has reached. It omits deleted shards. */
  private Map<ShardId, Long> storeCommits(Set<ShardId> shardIds)
      throws IOException, InterruptedException {
    Map<ShardId, Long> requiredEnds = new HashMap<>();
    Set<ShardId> pending = new TreeSet<>(shardIds);
    long progressNanos = System.nanoTime();
    while (true) {
      int pendingCount = pending.size();
      Set<ShardId> unconfirmed =
          pending.stream()
              .filter(shardId -> !requiredEnds.containsKey(shardId))
              .collect(Collectors.toSet());
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      runOperation(CopyRequest.Operation.READ_STATE, unconfirmed)
          .forEach(
              (shardId, status) -> {
                if (status.getState() == CopyStatus.State.STARTED
                    && status.getStalenessMillis() >= 0
                    && status.getStalenessMillis() < elapsedMillis) {
                  requiredEnds.put(shardId, status.getKnownCommittedEnd());
                }
              });
      pending.removeIf(shardId -> isStoredOrDeleted(shardId, requiredEnds));
      var _ =
          runOperation(
              CopyRequest.Operation.FLUSH,
              pending.stream()
                  .filter(requiredEnds::containsKey)
                  .limit(MAX_FLUSH_COUNT)
                  .collect(Collectors.toSet()));
      pending.removeIf(shardId -> isStoredOrDeleted(shardId, requiredEnds));
      if (pending.isEmpty()) {
        return requiredEnds;
      }
      progressNanos = pending.size() < pendingCount ? System.nanoTime() : progressNanos;
      ShardId example = pending.iterator().next();
      waitBeforeRetry(
          progressNanos,
          "%d shards, such as [%s], %s"
              .formatted(
                  pending.size(),
                  example,
                  requiredEnds.containsKey(example)
                      ? "cannot upload their writes"
                      : "have no current primary, or are paused or stale"));
    }
  }

  private boolean isStoredOrDeleted(ShardId shardId, Map<ShardId, Long> requiredEnds) {
    StoredCommit commit = findLiveCommit(shardId);
    return commit == null || commit.getEnd() >= requiredEnds.getOrDefault(shardId, Long.MAX_VALUE);
  }

  /** Returns null if the shard has been deleted. */
  private @Nullable StoredCommit copyShard(
      ShardId shardId, long requiredEnd, StoredCommit base, double readRatio)
      throws IOException, InterruptedException {
    StoredCommit commit = findLiveCommit(shardId);
    if (commit == null) {
      return null;
    }
    CommitCheck baseCheck = checkBase(base, readRatio);
    if (RepositoryRules.isSameCommit(commit, base) && baseCheck.damages().isEmpty()) {
      commit = base;
    } else if (!commit.getManifestKey().isEmpty()) {
      try {
        commit = exportCommit(shardId, createTarget(shardId, baseCheck.intactChunks()));
      } catch (IOException | RuntimeException failure) {
        if (findLiveCommit(shardId) == null) {
          return null;
        }
        throw failure;
      }
    }
    if (commit.getEnd() < requiredEnd) {
      throw ConvoyException.shardUnavailable(
          "the stored commit of shard [" + shardId + "] was replaced by a shorter one");
    }
    return commit;
  }

  /** An object that the live store has lost is uploaded again from the shard's copies. */
  private StoredCommit exportCommit(ShardId shardId, CopyTarget target)
      throws IOException, InterruptedException {
    for (int repairCount = 0; ; repairCount++) {
      StoredCommit current = findLiveCommit(shardId);
      try {
        return Futures.waitForResult(store.exportCommit(shardId, target));
      } catch (DamagedObjectException damage) {
        if (repairCount == MAX_REPAIRS_PER_SHARD
            || !DamagedObjectException.isProvenCauseOf(damage)) {
          throw damage;
        }
        // The export has reported only the first damaged object, and this reports the others.
        var _ = Futures.waitForResult(store.verifyCommit(shardId).handle((_, _) -> true));
        long repairStartNanos = System.nanoTime();
        while (current != null && current.equals(findLiveCommit(shardId))) {
          var _ = runOperation(CopyRequest.Operation.FLUSH, Set.of(shardId));
          if (current.equals(findLiveCommit(shardId))) {
            waitBeforeRetry(
                repairStartNanos, damage.getMessage() + ", and its primary has not replaced it");
          }
        }
      }
    }
  }

  private CommitCheck checkBase(StoredCommit base, double readRatio)
      throws IOException, InterruptedException {
    if (base.getManifestKey().isEmpty()) {
      return new CommitCheck(Set.of(), List.of());
    }
    writerTarget.beforeWrite().accept(0);
    CommitCheck check =
        Futures.waitForResult(
            store.checkCommit(
                writerTarget.repository(), ObjectKey.parse(base.getManifestKey()), readRatio));
    if (!check.damages().isEmpty()) {
      LOGGER.warn(
          "snapshot [{}] copies {} objects again, without which earlier snapshots cannot be restored: {}",
          creation.getName(),
          check.damages().size(),
          check.damages().getFirst().getMessage());
    }
    return check;
  }

  private CopyTarget createTarget(ShardId shardId, Set<ObjectKey> reusableKeys) {
    return new CopyTarget(
        writerTarget.repository(),
        writerTarget.directory() + shardId + "/",
        writerTarget.generation(),
        reusableKeys,
        writerTarget.beforeWrite().andThen(copiedBytes::add));
  }

  private @Nullable StoredCommit findLiveCommit(ShardId shardId) {
    ClusterState state = metadata.getState();
    return state.findIndex(shardId.indexUuid()) == null
        ? null
        : requireNonNull(state.shards().get(shardId)).getCommit();
  }

  /** Returns nothing after a timeout, so that a silent copy delays the others only that long. */
  private Map<ShardId, CopyStatus> runOperation(
      CopyRequest.Operation operation, Set<ShardId> shardIds)
      throws IOException, InterruptedException {
    return Futures.waitForResult(
        primaries
            .runOperation(operation, shardIds)
            .completeOnTimeout(Map.of(), STALL_TIMEOUT.toNanos() / 2, TimeUnit.NANOSECONDS));
  }

  private void waitBeforeRetry(long sinceNanos, String problem) throws InterruptedException {
    writerTarget.beforeWrite().accept(0);
    if (System.nanoTime() - sinceNanos > STALL_TIMEOUT.toNanos()) {
      throw ConvoyException.shardUnavailable(problem);
    }
    Thread.sleep(POLL_INTERVAL);
  }

  private void reportProgress(int totalCount, int storedCount) {
    long lastNanos = reportedNanos.get();
    if (System.nanoTime() - lastNanos > PROGRESS_INTERVAL_NANOS
        && reportedNanos.compareAndSet(lastNanos, System.nanoTime())) {
      progressListener.accept(
          AttemptReport.Progress.newBuilder()
              .setTotalShardCount(totalCount)
              .setStoredShardCount(storedCount)
              .build());
    }
  }
}
