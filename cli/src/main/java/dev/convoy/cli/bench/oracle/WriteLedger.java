package dev.convoy.cli.bench.oracle;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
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

  /**
   * The outcomes of the first {@code bulkCount} bulks, without their times. Each bitmap is a {@link
   * BitSet#toLongArray}. A bulk that is not acknowledged may or may not have been stored.
   */
  @SuppressWarnings("ArrayRecordComponent") // Only a file's content, which is never compared.
  public record Outcomes(
      int bulkCount, long[] acknowledgedBulks, Map<Integer, long[]> failedItemsByBulk) {}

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

  /**
   * No response may be outstanding. {@code bulkCount} may include bulks that are yet to be sent.
   */
  public Outcomes exportOutcomes(int bulkCount) {
    var acknowledgedBulks = new BitSet();
    for (int number = 0; number < bulkCount; number++) {
      acknowledgedBulks.set(number, acknowledgedNanos[number] != NEVER);
    }
    Map<Integer, long[]> failedItems = new TreeMap<>();
    failedItemsByBulk.forEach((number, items) -> failedItems.put(number, items.toLongArray()));
    return new Outcomes(bulkCount, acknowledgedBulks.toLongArray(), failedItems);
  }

  /** Records the bulks of an earlier run as sent and answered at {@code nanos}. */
  public void importOutcomes(Outcomes outcomes, long nanos) {
    Arrays.fill(sentNanos, 0, outcomes.bulkCount(), nanos);
    BitSet.valueOf(outcomes.acknowledgedBulks()).stream()
        .forEach(number -> acknowledgedNanos[number] = nanos);
    outcomes
        .failedItemsByBulk()
        .forEach((number, items) -> failedItemsByBulk.put(number, BitSet.valueOf(items)));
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
