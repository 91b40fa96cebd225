package dev.convoy.server.shard;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.replication.CopyFailure;
import dev.convoy.protocol.replication.CopyFailurePolicy;
import dev.convoy.server.copy.Corruption;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells one copy's lasting failures from passing ones, and reports the former to the protocol,
 * whose {@link CopyFailurePolicy} decides what follows. Thread-safe.
 */
final class CopyFailureReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyFailureReporter.class);

  /** A copy that cannot apply or flush holds back the memory and the log of its whole node. */
  private static final Duration MAX_RETRY_DURATION = Duration.ofMinutes(1);

  /** A follower's replacement pulls the undecodable record again, so this paces that cycle. */
  private static final Duration FOLLOWER_REPORT_DELAY = Duration.ofSeconds(10);

  private final ShardContext context;
  private final ShardId shardId;
  private final long copyId;
  private final Map<Step, Long> failingSinceNanos = new ConcurrentHashMap<>(2);
  private volatile boolean stopped;

  /** What a copy must be able to do in order to stay in service. */
  enum Step {
    APPLY,
    FLUSH
  }

  CopyFailureReporter(ShardContext context, ShardId shardId, long copyId) {
    this.context = context;
    this.shardId = shardId;
    this.copyId = copyId;
  }

  /** Ignores later failures, which closing the index causes. */
  void stop() {
    stopped = true;
  }

  void reportReadFailure(Throwable failure) {
    if (!stopped) {
      LOGGER.warn("an operation on shard {} failed", shardId, failure);
      if (Corruption.isCauseOf(failure)) {
        context.loop.execute(() -> failCopy(failure, false));
      }
    }
  }

  /** Returns whether the caller should retry {@code step}. Otherwise the copy is set aside. */
  boolean reportStepFailure(Step step, Throwable failure) {
    if (stopped) {
      return false;
    }
    boolean isCorrupt = Corruption.isCauseOf(failure);
    if (!isCorrupt && context.directory.isFullDisk(failure)) {
      LOGGER.warn("shard {} waits for disk space: {}", shardId, failure.toString());
      return true;
    }
    LOGGER.warn("step {} of shard {} failed", step, shardId, failure);
    boolean isUndecodable =
        step == Step.APPLY && !isCorrupt && !(failure instanceof UncheckedIOException);
    long elapsedNanos =
        System.nanoTime() - failingSinceNanos.computeIfAbsent(step, _ -> System.nanoTime());
    if (!isCorrupt && !isUndecodable && elapsedNanos < MAX_RETRY_DURATION.toNanos()) {
      return true;
    }
    IndexInfo index = context.metadata.getState().indices().get(shardId.indexUuid());
    long delayNanos =
        isUndecodable && index != null && index.hasFollow() ? FOLLOWER_REPORT_DELAY.toNanos() : 0;
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, context.loop)
        .execute(() -> failCopy(failure, true));
    return false;
  }

  void reportStepSuccess(Step step) {
    failingSinceNanos.remove(step);
  }

  private void failCopy(Throwable failure, boolean blocksProgress) {
    context
        .protocol
        .getReplication()
        .onCopyFailed(new CopyFailure(shardId, copyId, blocksProgress, failure.toString()));
  }
}
