package dev.convoy.server.store;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StoredCommit;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs downloads and imports as their permits allow, and retries them with backoff. */
final class RecoveryQueue {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryQueue.class);
  private static final int MAX_COMPLETED_RECOVERIES = 256;
  private static final long MIN_BACKOFF_MILLIS = 100;

  /** A copy cannot vote while it rebuilds, and repairing its commit may need that election. */
  private static final int MAX_ATTEMPTS = 6;

  /** Copies the commit that it obtains from {@code pin}. */
  @FunctionalInterface
  interface Attempt {
    StoredCommit run(PinHolder pin) throws IOException, InterruptedException;
  }

  private final StoreControl control;
  private final DenialBackoff denials;
  private final Queue<Recovery> running = new ConcurrentLinkedQueue<>();
  private final Queue<Recovery> completed = new ConcurrentLinkedQueue<>();

  RecoveryQueue(StoreControl control, DenialBackoff denials) {
    this.denials = denials;
    this.control = control;
  }

  /**
   * Blocks until an attempt succeeds or the last one fails. The pin is kept between attempts unless
   * it finds damage.
   *
   * @param sizeBytes the expected size of the commit, which each attempt takes from {@code permits}
   */
  StoredCommit runRecovery(
      Recovery recovery, ByteSemaphore permits, long sizeBytes, Attempt attempt)
      throws IOException, InterruptedException {
    PinHolder pin = new PinHolder(control, recovery.getSourceCluster(), recovery.getShardId());
    running.add(recovery);
    try {
      for (int failureCount = 0; ; failureCount++) {
        try (var _ = permits.acquire(sizeBytes, getPriority(recovery.getShardId()))) {
          StoredCommit commit = attempt.run(pin);
          denials.reset(recovery);
          recordCompletion(recovery);
          return commit;
        } catch (IOException | ConvoyException | CorruptDataException e) {
          if (e instanceof DamagedObjectException damage) {
            if (DamagedObjectException.isProvenCauseOf(damage)
                || denials.tryReport(recovery, damage.getObjectName())) {
              pin.reportDamage(damage);
            } else {
              pin.release();
            }
          }
          recovery.recordFailure(e);
          if (failureCount + 1 == MAX_ATTEMPTS) {
            throw e;
          }
          LOG.debug("Retrying the recovery of shard {}: {}", recovery.getShardId(), e.getMessage());
        }
        Thread.sleep(MIN_BACKOFF_MILLIS << failureCount);
      }
    } finally {
      running.remove(recovery);
      pin.release();
    }
  }

  boolean isDownloading(ShardId shardId) {
    return running.stream()
        .filter(recovery -> recovery.getSourceCluster().equals(control.getLocalCluster()))
        .anyMatch(recovery -> recovery.getShardId().equals(shardId));
  }

  List<RecoveryProgress> listRecoveries() {
    return Stream.concat(running.stream(), completed.stream())
        .distinct()
        .map(Recovery::getProgress)
        .toList();
  }

  /**
   * The newest index goes first. Until it is rebuilt, new writes enlarge its commit by about 2.6
   * times the bytes that they take as history.
   */
  private long getPriority(ShardId shardId) {
    IndexInfo index = control.getState().indices().get(shardId.indexUuid());
    return index == null ? 0 : index.getCreatedMillis();
  }

  private void recordCompletion(Recovery recovery) {
    recovery.recordCompletion();
    completed.add(recovery);
    if (completed.size() > MAX_COMPLETED_RECOVERIES) {
      completed.poll();
    }
  }
}
