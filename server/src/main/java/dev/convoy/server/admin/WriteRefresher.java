package dev.convoy.server.admin;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.metadata.MetadataService;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Implements {@code refresh=true}: waits until no node of this cluster answers a read without a
 * write. A copy that fails is asked again. Only a node that counts as dead is skipped, once it
 * knows that or has lost its catalog lease; it then serves no copy until that has caught up.
 */
public final class WriteRefresher {
  static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_KNOWN_SHARDS = 10_000;

  private final MetadataService metadata;
  private final Function<CheckpointToken, CompletableFuture<List<CopyReport>>> copyRefresher;
  private final Executor retryExecutor;
  private final Duration timeout;

  /** Shards that every node knows. Writes, policies and followers create them without waiting. */
  private final Cache<ShardId, Boolean> announcedShards =
      Caffeine.newBuilder().maximumSize(MAX_KNOWN_SHARDS).executor(Runnable::run).build();

  /** {@code copyRefresher} makes one attempt, and {@code retryExecutor} delays the next. */
  WriteRefresher(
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
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    return announceShards(token.committedEnds().keySet())
        .thenCompose(_ -> refreshUntilDeadline(token, deadlineNanos))
        .thenCompose(
            reports ->
                // A copy may have begun to serve before its source had the write.
                reports.stream().allMatch(copy -> copy.hasFailed() || copy.isServing())
                    ? CompletableFuture.completedFuture(reports)
                    : refreshUntilDeadline(token, deadlineNanos))
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** A node that lacks a new generation would search the stream without it. */
  private CompletableFuture<?> announceShards(Set<ShardId> shardIds) {
    if (shardIds.stream().allMatch(shardId -> announcedShards.getIfPresent(shardId) != null)) {
      return CompletableFuture.completedFuture(shardIds);
    }
    List<ShardId> known =
        shardIds.stream().filter(metadata.getState().shards()::containsKey).toList();
    return metadata
        .synchronizeState()
        .thenRun(() -> known.forEach(shardId -> announcedShards.put(shardId, true)));
  }

  private CompletableFuture<List<CopyReport>> refreshUntilDeadline(
      CheckpointToken token, long deadlineNanos) {
    if (System.nanoTime() - deadlineNanos > 0) {
      return CompletableFuture.failedFuture(
          ConvoyException.shardUnavailable("a copy did not reach the write before the timeout"));
    }
    return copyRefresher
        .apply(token)
        .thenCompose(
            reports ->
                confirmNodesAreDead(listFailedNodes(reports))
                    .thenCompose(
                        areDead ->
                            areDead
                                ? CompletableFuture.completedFuture(reports)
                                : CompletableFuture.completedFuture(token)
                                    .thenComposeAsync(
                                        _ -> refreshUntilDeadline(token, deadlineNanos),
                                        retryExecutor)));
  }

  private CompletableFuture<Boolean> confirmNodesAreDead(Set<String> nodes) {
    return nodes.isEmpty() || !areDead(nodes)
        ? CompletableFuture.completedFuture(nodes.isEmpty())
        : metadata.synchronizeState().thenApply(_ -> areDead(nodes));
  }

  private boolean areDead(Set<String> nodes) {
    ClusterState state = metadata.getState();
    return nodes.stream()
        .noneMatch(
            name -> state.nodes().getOrDefault(name, NodeInfo.getDefaultInstance()).getAlive());
  }

  private static Set<String> listFailedNodes(List<CopyReport> reports) {
    return reports.stream()
        .filter(CopyReport::hasFailed)
        .map(CopyReport::node)
        .collect(Collectors.toSet());
  }
}
