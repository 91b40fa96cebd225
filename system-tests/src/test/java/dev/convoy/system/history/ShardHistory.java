package dev.convoy.system.history;

import dev.convoy.system.history.FinalState.Document;
import dev.convoy.system.history.History.Fingerprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** The final history of one shard, indexed to check a read in constant time. */
final class ShardHistory {
  private final Map<Long, Integer> offsetsByEvent = new HashMap<>();
  private final List<Integer> generatedIdOffsets = new ArrayList<>();
  // Element n describes the prefix of n events.
  private final long[] tokenSums;
  private final long[] generatedIdTokenSums;
  private final long[] earliestOmittedAcknowledgementNanos;

  ShardHistory(List<Document> documents, Map<Long, Long> acknowledgedNanosByEvent) {
    int size = documents.size();
    tokenSums = new long[size + 1];
    generatedIdTokenSums = new long[size + 1];
    for (int i = 0; i < size; i++) {
      offsetsByEvent.put(documents.get(i).eventNumber(), i);
      tokenSums[i + 1] = tokenSums[i] + Event.computeToken(documents.get(i).eventNumber());
      generatedIdTokenSums[i + 1] = generatedIdTokenSums[i];
      if (!Event.hasClientId(documents.get(i).eventNumber())) {
        generatedIdOffsets.add(i);
        generatedIdTokenSums[i + 1] += tokenSums[i + 1] - tokenSums[i];
      }
    }
    generatedIdOffsets.add(size);
    earliestOmittedAcknowledgementNanos = new long[size + 1];
    earliestOmittedAcknowledgementNanos[size] = Long.MAX_VALUE;
    for (int i = size - 1; i >= 0; i--) {
      earliestOmittedAcknowledgementNanos[i] =
          Math.min(
              earliestOmittedAcknowledgementNanos[i + 1],
              acknowledgedNanosByEvent.getOrDefault(
                  documents.get(i).eventNumber(), Long.MAX_VALUE));
    }
  }

  int getOffset(long eventNumber) {
    return offsetsByEvent.get(eventNumber);
  }

  /**
   * Returns the longest prefix that these events can be, if up to {@code maxExtraCount} of those
   * with client ids are not in the history.
   */
  OptionalInt findPrefixLength(
      Fingerprint generatedIds, Fingerprint clientIds, long maxExtraCount) {
    int generatedCount = generatedIds.eventCount();
    if (generatedCount >= generatedIdOffsets.size()) {
      return OptionalInt.empty();
    }
    Fingerprint all = generatedIds.add(clientIds);
    int minLength = generatedCount == 0 ? 0 : generatedIdOffsets.get(generatedCount - 1) + 1;
    int maxLength = Math.min(all.eventCount(), generatedIdOffsets.get(generatedCount));
    for (int length = maxLength; length >= minLength; length--) {
      int extraCount = all.eventCount() - length;
      long extraTokenSum = all.tokenSum() - tokenSums[length];
      if (generatedIdTokenSums[length] == generatedIds.tokenSum()
          && extraCount <= maxExtraCount
          && extraTokenSum >= 0
          && extraTokenSum <= (long) extraCount * Event.TOKEN_BOUND) {
        return OptionalInt.of(length);
      }
    }
    return OptionalInt.empty();
  }

  /** Returns the earliest acknowledgement of an event after the prefix, or the maximum long. */
  long getEarliestOmittedAcknowledgementNanos(int prefixLength) {
    return earliestOmittedAcknowledgementNanos[Math.min(prefixLength, tokenSums.length - 1)];
  }
}
