package dev.convoy.server.store;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.StoredCommit;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Runs a bounded number of downloads and imports at a time, and retries them with backoff. */
final class RecoveryQueue {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryQueue.class);
  private static final int MAX_CONCURRENT_RECOVERIES = 8;
  private static final int MAX_COMPLETED_RECOVERIES = 256;
  private static final long MIN_BACKOFF_MILLIS = 100;
  private static final int MAX_BACKOFF_DOUBLINGS = 5;
  private static final int ATTEMPTS_PER_WARNING = 20;

  /** Copies the commit that it obtains from {@code pin}. */
  @FunctionalInterface
  interface Attempt {
    StoredCommit run(PinHolder pin) throws IOException, InterruptedException;
  }

  /** Runs before each attempt, without a permit. An exception ends the recovery. */
  @FunctionalInterface
  interface Precondition {
    void waitUntilMet() throws InterruptedException;
  }

  private final StoreControl control;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_RECOVERIES, true);
  private final Queue<Recovery> running = new ConcurrentLinkedQueue<>();
  private final Queue<Recovery> completed = new ConcurrentLinkedQueue<>();

  RecoveryQueue(StoreControl control) {
    this.control = control;
  }

  /** Blocks until an attempt succeeds. The pin is kept between attempts unless it finds damage. */
  StoredCommit runRecovery(Recovery recovery, Precondition precondition, Attempt attempt)
      throws InterruptedException {
    PinHolder pin = new PinHolder(control, recovery.getSourceCluster(), recovery.getShardId());
    running.add(recovery);
    try {
      for (int failureCount = 0; ; failureCount++) {
        precondition.waitUntilMet();
        permits.acquire();
        try {
          StoredCommit commit = attempt.run(pin);
          recordCompletion(recovery);
          return commit;
        } catch (IOException | ConvoyException | CorruptDataException e) {
          if (e instanceof DamagedObjectException damage) {
            pin.reportDamage(damage);
          }
          recovery.recordFailure(e);
          LOG.atLevel(failureCount % ATTEMPTS_PER_WARNING == 0 ? Level.WARN : Level.DEBUG)
              .log("Retrying the recovery of shard {}: {}", recovery.getShardId(), e.getMessage());
        } finally {
          permits.release();
        }
        Thread.sleep(MIN_BACKOFF_MILLIS << Math.min(failureCount, MAX_BACKOFF_DOUBLINGS));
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

  private void recordCompletion(Recovery recovery) {
    recovery.recordCompletion();
    completed.add(recovery);
    if (completed.size() > MAX_COMPLETED_RECOVERIES) {
      completed.poll();
    }
  }
}
