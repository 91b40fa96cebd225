package dev.convoy.system.history;

import dev.convoy.system.history.FinalState.Document;
import dev.convoy.system.history.History.Fingerprint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The final history of one shard, indexed to check a read in constant time. */
final class ShardHistory {
  private final Map<Long, Integer> offsetsByEvent = new HashMap<>();
  // Element n describes the prefix of n events.
  private final long[] tokenSums;
  private final long[] earliestOmittedAcknowledgementNanos;

  ShardHistory(List<Document> documents, Map<Long, Long> acknowledgedNanosByEvent) {
    int size = documents.size();
    tokenSums = new long[size + 1];
    for (int i = 0; i < size; i++) {
      offsetsByEvent.put(documents.get(i).eventNumber(), i);
      tokenSums[i + 1] = tokenSums[i] + Event.computeToken(documents.get(i).eventNumber());
    }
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

  boolean hasPrefix(Fingerprint fingerprint) {
    return fingerprint.eventCount() < tokenSums.length
        && tokenSums[fingerprint.eventCount()] == fingerprint.tokenSum();
  }

  /** Returns the earliest acknowledgement of an event after the prefix, or the maximum long. */
  long getEarliestOmittedAcknowledgementNanos(int prefixLength) {
    return earliestOmittedAcknowledgementNanos[Math.min(prefixLength, tokenSums.length - 1)];
  }
}
