package dev.convoy.protocol.controller.catalog;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.RunningTime;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Interval;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Map;

/**
 * On the leader, closes the generations that have stopped changing. {@link Freezes} does the rest.
 */
public final class Freezer {
  private static final long INTERVAL_MILLIS = 1_000;
  private static final int MAX_SHARDS_PER_INTERVAL = 2_000;

  /** The events from before a rollover appear in the samples within this time. */
  private static final long LAST_SAMPLE_DELAY_MILLIS = 10_000;

  private final Interval interval = new Interval(INTERVAL_MILLIS);

  public Freezer() {}

  public void closeIndicesIfDue(Transaction transaction) {
    if (!interval.isDue(transaction.getRunningMillis())
        || !Freezes.mayFreezeOnLeader(transaction)) {
      return;
    }
    long quietSinceMillis =
        transaction.getRunningMillis()
            - ClusterSettings.getFreezeDelay(transaction.getCluster()).toMillis();
    Map<Long, Long> unfreezeTimes = transaction.getUnfreezeTimes();
    unfreezeTimes.values().removeIf(millis -> millis <= quietSinceMillis);
    transaction
        .getSamples()
        .getLateWriteTimes()
        .values()
        .removeIf(millis -> millis <= quietSinceMillis);
    int shardCount = 0;
    for (IndexInfo index : transaction.getState().unfrozenIndices().values()) {
      if (shardCount >= MAX_SHARDS_PER_INTERVAL) {
        return;
      }
      if (!FrozenLogs.isClosed(index)
          && Freezes.isFreezable(transaction, index)
          && !unfreezeTimes.containsKey(index.getUuid())
          && isQuiet(transaction, index, quietSinceMillis)) {
        transaction.putIndex(FrozenLogs.closeIndex(index.toBuilder()).build());
        shardCount += index.getShardCount();
      }
    }
  }

  /** A generation that has left the window need not wait, unless it was written after its end. */
  private static boolean isQuiet(Transaction transaction, IndexInfo index, long quietSinceMillis) {
    long rolledOverMillis = RunningTime.getRolledOverMillis(index);
    long writtenMillis =
        transaction
            .getSamples()
            .getLateWriteTimes()
            .getOrDefault(index.getUuid(), rolledOverMillis);
    return writtenMillis <= quietSinceMillis
        || (writtenMillis <= rolledOverMillis + LAST_SAMPLE_DELAY_MILLIS
            && !isInWindow(transaction, index));
  }

  /** Each create with an id checks the generations of the window, which would unfreeze them. */
  private static boolean isInWindow(Transaction transaction, IndexInfo index) {
    StreamInfo stream = requireNonNull(transaction.getState().streams().get(index.getStream()));
    return transaction
        .getWriteIndex(stream)
        .getRetryWindow()
        .getIndexUuidsList()
        .contains(index.getUuid());
  }
}
