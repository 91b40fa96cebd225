package dev.convoy.cli.bench.oracle;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When each bulk was sent to one cluster and when that cluster acknowledged it. Different bulks may
 * be recorded concurrently; reads must happen after the recording has finished.
 */
public final class WriteLedger {
  public static final long NEVER = Long.MAX_VALUE;

  private final int bulkSize;
  private final long[] sentNanos;
  private final long[] acknowledgedNanos;
  private final Map<Integer, BitSet> failedItemsByBulk = new ConcurrentHashMap<>();

  public WriteLedger(int bulkSize, int bulkCount) {
    this.bulkSize = bulkSize;
    sentNanos = new long[bulkCount];
    Arrays.fill(sentNanos, NEVER);
    acknowledgedNanos = sentNanos.clone();
  }

  public void recordSend(int bulkNumber, long nanos) {
    sentNanos[bulkNumber] = nanos;
  }

  /** Records a response. Items in {@code failedItems} may or may not have been stored. */
  public void recordResponse(int bulkNumber, long nanos, BitSet failedItems) {
    acknowledgedNanos[bulkNumber] = nanos;
    if (!failedItems.isEmpty()) {
      failedItemsByBulk.put(bulkNumber, failedItems);
    }
  }

  long getSentNanos(long eventNumber) {
    return sentNanos[(int) (eventNumber / bulkSize)];
  }

  long getAcknowledgedNanos(long eventNumber) {
    int bulkNumber = (int) (eventNumber / bulkSize);
    BitSet failedItems = failedItemsByBulk.get(bulkNumber);
    boolean hasFailed = failedItems != null && failedItems.get((int) (eventNumber % bulkSize));
    return hasFailed ? NEVER : acknowledgedNanos[bulkNumber];
  }
}
