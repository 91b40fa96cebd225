package dev.convoy.server.admin;

import com.google.protobuf.ByteString;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RecordSkippedRefresh;
import dev.convoy.model.proto.RefreshedWrites;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.placement.SkippedRefreshes;
import dev.convoy.server.metadata.client.MetadataService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Implements {@code refresh=true}: waits until no node of this cluster answers a read without a
 * write. A copy that fails is asked again. Only a node that counts as dead is skipped, once it
 * knows that or has lost its catalog lease; it then serves no copy until that has caught up, or has
 * the writes that {@link SkippedRefreshes} records.
 */
public final class WriteRefresher {
  public static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final MetadataService metadata;
  private final Function<CheckpointToken, CompletableFuture<List<CopyReport>>> copyRefresher;
  private final Executor retryExecutor;
  private final Duration timeout;

  /** {@code copyRefresher} makes one attempt, and {@code retryExecutor} delays the next. */
  public WriteRefresher(
      MetadataService metadata,
      Function<CheckpointToken, CompletableFuture<List<CopyReport>>> copyRefresher,
      Executor retryExecutor,
      Duration timeout) {
    this.metadata = metadata;
    this.copyRefresher = copyRefresher;
    this.retryExecutor = retryExecutor;
    this.timeout = timeout;
  }

  /**
   * Fails at the timeout. This node's state must list the shards of {@code token}, if they exist.
   */
  public CompletableFuture<?> refreshCopies(CheckpointToken token) {
    if (token.committedEnds().isEmpty()) {
      return CompletableFuture.completedFuture(token);
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    return refreshUntilDeadline(token, deadlineNanos)
        .thenCompose(
            reports ->
                // A copy may have begun to serve before its source had the write.
                reports.stream().allMatch(copy -> copy.hasFailed() || copy.isServing())
                    ? CompletableFuture.completedFuture(reports)
                    : refreshUntilDeadline(token, deadlineNanos))
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * After the barrier every node that serves reads knows the shards, their copies and who is dead,
   * as of a state between the one before it and the one after the attempt.
   */
  private CompletableFuture<List<CopyReport>> refreshUntilDeadline(
      CheckpointToken token, long deadlineNanos) {
    if (System.nanoTime() - deadlineNanos > 0) {
      return CompletableFuture.failedFuture(
          ConvoyException.shardUnavailable("a copy did not reach the write before the timeout"));
    }
    ClusterState before = metadata.getState();
    return metadata
        .synchronizeState()
        .thenCompose(_ -> copyRefresher.apply(token))
        .thenCompose(reports -> announceUnfrozenGenerations(token, before).thenApply(_ -> reports))
        .thenCompose(
            reports ->
                isComplete(token, reports, before, metadata.getState())
                    ? recordSkippedWrites(token, reports)
                        .thenCompose(
                            _ ->
                                // A node that has returned before the record may serve without it.
                                isComplete(token, reports, before, metadata.getState())
                                    ? CompletableFuture.completedFuture(reports)
                                    : retryRefresh(token, deadlineNanos))
                    : retryRefresh(token, deadlineNanos));
  }

  /**
   * A search skips a frozen generation by its catalog entry. A leader unfreezes it before the
   * write, but a follower may do so during the attempt, after the first barrier.
   */
  private CompletableFuture<?> announceUnfrozenGenerations(
      CheckpointToken token, ClusterState before) {
    return Capability.FROZEN_GENERATIONS.isActive(metadata.getState().cluster())
            && token.committedEnds().keySet().stream()
                .map(shardId -> before.findIndex(shardId.indexUuid()))
                .anyMatch(
                    index -> index != null && index.hasFollow() && !index.getStream().isEmpty())
        ? metadata.synchronizeState()
        : CompletableFuture.completedFuture(token);
  }

  private CompletableFuture<List<CopyReport>> retryRefresh(
      CheckpointToken token, long deadlineNanos) {
    return CompletableFuture.completedFuture(token)
        .thenComposeAsync(_ -> refreshUntilDeadline(token, deadlineNanos), retryExecutor);
  }

  private CompletableFuture<?> recordSkippedWrites(
      CheckpointToken token, List<CopyReport> reports) {
    ClusterState state = metadata.getState();
    Map<ShardId, Long> committedEnds = CopyClient.getCommittedEnds(reports);
    RecordSkippedRefresh.Builder request = RecordSkippedRefresh.newBuilder();
    for (ShardId shardId :
        reports.stream()
            .filter(WriteRefresher::isSkipped)
            .map(CopyReport::shardId)
            .distinct()
            .toList()) {
      RefreshedWrites.Builder writes = RefreshedWrites.newBuilder();
      HighWaterMarks marks = token.marks().get(shardId);
      long end = token.committedEnds().getOrDefault(shardId, 0L);
      if (marks != null) {
        writes.setMarks(ByteString.copyFrom(marks.toBytes()));
      } else {
        writes.setEnd(end != 0 ? end : committedEnds.getOrDefault(shardId, 0L));
      }
      RefreshedWrites recorded =
          state
              .shards()
              .getOrDefault(shardId, ShardPlacement.getDefaultInstance())
              .getRefreshedWrites();
      if (!SkippedRefreshes.mergeWrites(recorded, writes.build()).equals(recorded)) {
        request.addShardsBuilder().setKey(shardId.toKey()).setWrites(writes);
      }
    }
    return request.getShardsCount() > 0
        ? metadata.submit(Command.newBuilder().setRecordSkippedRefresh(request).build())
        : CompletableFuture.completedFuture(reports);
  }

  /** A recovering copy defers its reads by position, which a follower's forked log also reaches. */
  private static boolean isSkipped(CopyReport copy) {
    return copy.hasFailed() || (!copy.isServing() && copy.index().hasFollow());
  }

  private static boolean isComplete(
      CheckpointToken token, List<CopyReport> reports, ClusterState before, ClusterState after) {
    return token.committedEnds().keySet().stream()
            .allMatch(
                shardId -> listCopyNodes(before, shardId).equals(listCopyNodes(after, shardId)))
        && reports.stream()
            .filter(CopyReport::hasFailed)
            .allMatch(copy -> staysDead(getNode(before, copy.node()), getNode(after, copy.node())));
  }

  private static Set<String> listCopyNodes(ClusterState state, ShardId shardId) {
    return CopyClient.listCopies(state, shardId).stream()
        .map(CopyReport::node)
        .collect(Collectors.toSet());
  }

  private static boolean staysDead(NodeInfo before, NodeInfo after) {
    return !before.getAlive() && before.equals(after);
  }

  private static NodeInfo getNode(ClusterState state, String name) {
    return state.nodes().getOrDefault(name, NodeInfo.getDefaultInstance());
  }
}
