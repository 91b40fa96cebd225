package dev.convoy.server.shard;

import dev.convoy.index.CompactionSpec;
import dev.convoy.model.CompactionStatus;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.server.store.CommitStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Defers a follower's sealing until the leader has stored its own result, whose digest then saves
 * decoding the new rows. Without that digest, the follower verifies them itself, so this affects
 * only the cost. Not thread-safe.
 */
final class LeaderSealLookup {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderSealLookup.class);

  /** Verifying fewer rows costs little more than asking the leader. */
  private static final long MIN_DOCUMENT_COUNT = 10_000;

  /** The first delay is about what the leader needs. It then doubles. */
  private static final Duration BASE_DELAY = Duration.ofSeconds(1);

  private static final Duration DELAY_PER_DOCUMENT = Duration.ofNanos(10_000);
  private static final Duration MAX_DELAY = Duration.ofMinutes(2);
  private static final int MAX_LOOKUP_COUNT = 4;

  private final ShardId shardId;

  // The state for one compaction point.
  private long end;
  private int lookupCount;
  private long nextLookupNanos;

  /** With a zero {@code delay}, the compaction starts. */
  record Result(Duration delay, CompactionSpec.@Nullable ReferenceFile file) {
    static final Result NO_DIGEST = new Result(Duration.ZERO, null);
  }

  LeaderSealLookup(ShardId shardId) {
    this.shardId = shardId;
  }

  /** Neither a forced compaction nor one that erases documents is deferred. Blocks. */
  Result findLeaderFile(
      CommitStore store,
      IndexInfo index,
      CompactionStatus status,
      long compactionEnd,
      boolean isForced,
      long nowNanos) {
    if (!index.hasFollow()
        || index.getFollow().getPaused()
        || index.getStream().isEmpty()
        || status.garbageCount() > 0
        || status.liveCount() < MIN_DOCUMENT_COUNT) {
      return Result.NO_DIGEST;
    }
    if (compactionEnd != end) {
      end = compactionEnd;
      lookupCount = 0;
      nextLookupNanos = nowNanos + computeDelayNanos(status);
    }
    if (!isForced && nextLookupNanos - nowNanos > 0) {
      return new Result(Duration.ofNanos(nextLookupNanos - nowNanos), null);
    }
    try {
      List<? extends CompactionSpec.ReferenceFile> files =
          store.listRemoteSealedFiles(shardId, index.getFollow().getRemoteCluster(), end);
      if (!files.isEmpty() || isForced || ++lookupCount >= MAX_LOOKUP_COUNT) {
        return files.size() == 1
            ? new Result(Duration.ZERO, logComparison(files.getFirst()))
            : Result.NO_DIGEST;
      }
    } catch (IOException | RuntimeException unavailable) {
      LOGGER.debug(
          "shard {} is sealed without the leader's digest: {}", shardId, unavailable.toString());
      return Result.NO_DIGEST;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Result.NO_DIGEST;
    }
    nextLookupNanos = nowNanos + computeDelayNanos(status);
    return new Result(Duration.ofNanos(nextLookupNanos - nowNanos), null);
  }

  private CompactionSpec.ReferenceFile logComparison(CompactionSpec.ReferenceFile leaderFile) {
    return file -> {
      boolean isEqual = leaderFile.hasSameBytes(file);
      LOGGER.info(
          "the sealed file of shard {} {}",
          shardId,
          isEqual ? "equals the leader's" : "differs from the leader's, so its rows are decoded");
      return isEqual;
    };
  }

  private long computeDelayNanos(CompactionStatus status) {
    Duration delay = BASE_DELAY.plus(DELAY_PER_DOCUMENT.multipliedBy(status.liveCount()));
    return Math.min(MAX_DELAY.toNanos(), delay.toNanos() << lookupCount);
  }
}
