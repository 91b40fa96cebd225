package dev.convoy.server.write;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RecordTimeRanges;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.TimeRangeSet;
import dev.convoy.protocol.controller.catalog.Generations;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.protocol.write.WriteAdmission;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.NodeExecutors;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes the rolled-over generations whose primaries are on this node: waits until a shard's end
 * has committed, and reports its time ranges. A finished generation costs nothing here.
 */
public final class TimeRangeReporter implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimeRangeReporter.class);

  /** Writes that were routed before a rollover arrive within this time, and then widen no range. */
  private static final Duration PASS_DELAY = Duration.ofSeconds(1);

  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_SHARDS_PER_REPORT = 64;

  private final String nodeName;
  private final MetadataService metadata;
  private final ShardService shards;
  private final ScheduledExecutorService thread;
  private final Set<Long> unfinishedUuids = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isPassScheduled = new AtomicBoolean();

  // Confined to the thread.
  private Set<Long> previousPassUuids = Set.of();

  /** A shard without a majority holds its barrier, and must not collect another with each pass. */
  private final Map<ShardId, CompletableFuture<ShardService.LocalCopy>> barriers = new HashMap<>();

  public TimeRangeReporter(
      String nodeName, MetadataService metadata, ShardService shards, NodeExecutors executors) {
    this.nodeName = nodeName;
    this.metadata = metadata;
    this.shards = shards;
    thread = executors.createScheduler("time-ranges");
    metadata.addListener(this::onStateChanged);
  }

  /** Returns the number of rolled-over generations that this cluster has yet to finish. */
  public int getUnfinishedCount() {
    return unfinishedUuids.size();
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  private void onStateChanged(ClusterState state, MetadataDelta delta) {
    delta.getRemovedIndicesList().forEach(unfinishedUuids::remove);
    for (IndexInfo index : delta.getIndicesList()) {
      if (RunningTime.isRolledOver(index)
          && !RetryWindow.isFinished(index)
          && !index.hasFollow()
          && !ClusterState.isDeleted(index)) {
        unfinishedUuids.add(index.getUuid());
      } else {
        unfinishedUuids.remove(index.getUuid());
      }
    }
    schedulePass();
  }

  private void schedulePass() {
    if (!unfinishedUuids.isEmpty() && isPassScheduled.compareAndSet(false, true)) {
      var _ = thread.schedule(this::runPass, PASS_DELAY.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void runPass() {
    try {
      List<ShardPlacement> due = listDueShards(metadata.getState());
      for (int start = 0;
          start < due.size() && !thread.isShutdown();
          start += MAX_SHARDS_PER_REPORT) {
        reportShards(due.subList(start, Math.min(due.size(), start + MAX_SHARDS_PER_REPORT)));
      }
    } catch (RuntimeException failure) {
      LOGGER.debug("time ranges are left to the next pass", failure);
    } finally {
      barriers.values().removeIf(CompletableFuture::isDone);
      isPassScheduled.set(false);
      schedulePass();
    }
  }

  private List<ShardPlacement> listDueShards(ClusterState state) {
    Set<Long> uuids = Set.copyOf(unfinishedUuids);
    List<ShardPlacement> due = new ArrayList<>();
    for (long uuid : uuids) {
      IndexInfo index = previousPassUuids.contains(uuid) ? state.indices().get(uuid) : null;
      for (int shard = 0; index != null && shard < index.getShardCount(); shard++) {
        ShardPlacement placement = requireNonNull(state.shards().get(new ShardId(uuid, shard)));
        if (placement.getPrimary().equals(nodeName) && Generations.isReportDue(index, shard)) {
          due.add(placement);
        }
      }
    }
    previousPassUuids = uuids;
    return due;
  }

  private void reportShards(List<ShardPlacement> placements) {
    Map<ShardId, CompletableFuture<ShardService.LocalCopy>> pending = new LinkedHashMap<>();
    for (ShardPlacement placement : placements) {
      ShardId shardId = ShardId.fromKey(placement.getKey());
      pending.put(
          shardId,
          barriers.computeIfAbsent(shardId, _ -> waitForEnd(shardId, placement.getTerm())));
    }
    CompletableFuture.allOf(pending.values().toArray(CompletableFuture<?>[]::new))
        .orTimeout(BARRIER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .handle((_, _) -> true)
        .join();
    RecordTimeRanges.Builder report = RecordTimeRanges.newBuilder();
    pending.forEach(
        (_, barrier) -> {
          if (barrier.state() == Future.State.SUCCESS) {
            addEntry(report, barrier.resultNow());
          }
        });
    if (report.getEntriesCount() > 0) {
      metadata.submit(Command.newBuilder().setRecordTimeRanges(report).build()).join();
    }
  }

  /** Completes with a copy that has applied every write which did not widen the ranges itself. */
  private CompletableFuture<ShardService.LocalCopy> waitForEnd(ShardId shardId, long term) {
    return shards
        .write(List.of(WriteAdmission.createReportBarrier(shardId, term)))
        .thenCompose(
            responses -> {
              ShardService.LocalCopy copy = shards.findCopy(shardId);
              if (copy == null
                  || !(responses.getFirst() instanceof ShardWriteResponse.Committed commit)) {
                throw ConvoyException.shardUnavailable(
                    "shard " + shardId + " has no active primary");
              }
              return copy.waitUntilApplied(commit.committedEnd(), BARRIER_TIMEOUT)
                  .thenApply(_ -> copy);
            });
  }

  private static void addEntry(RecordTimeRanges.Builder report, ShardService.LocalCopy copy) {
    try {
      TimeRangeSet ranges = copy.getIndex().scanTimeRanges(TimeRangeSet.getDefaultInstance());
      ShardId shardId = copy.getShardId();
      report
          .addEntriesBuilder()
          .setIndexUuid(shardId.indexUuid())
          .setFinishedShard(shardId.shard())
          .setRanges(ranges);
    } catch (IOException | RuntimeException | InternalError failure) {
      copy.reportFailure(failure);
    }
  }
}
