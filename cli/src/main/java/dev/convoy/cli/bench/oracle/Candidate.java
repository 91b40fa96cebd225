package dev.convoy.cli.bench.oracle;

import dev.convoy.cli.bench.workload.Event;
import dev.convoy.cli.bench.workload.Workload;

/** An event that matches a search's filter, with the times of its write. */
final class Candidate {
  final long eventNumber;
  final long timestampMillis;
  final String category;
  final double metric;
  private final long sentNanos;
  private final long acknowledgedNanos;
  private int cachedChecksum;

  Candidate(long eventNumber, Event event, WriteLedger ledger) {
    this.eventNumber = eventNumber;
    timestampMillis = event.getTimestampMillis();
    category = event.getCategory();
    metric = event.getMetric();
    sentNanos = ledger.getSentNanos(eventNumber);
    acknowledgedNanos = ledger.getAcknowledgedNanos(eventNumber);
  }

  boolean isRequired(Observation observation) {
    return acknowledgedNanos < observation.visibleNanos();
  }

  boolean isPermitted(Observation observation) {
    return sentNanos < observation.receivedNanos()
        && timestampMillis >= observation.search().minTimestampMillis();
  }

  int getChecksum(Workload workload) {
    if (cachedChecksum == 0) {
      byte[] source = workload.encodeSource(eventNumber);
      cachedChecksum = SearchAnswer.computeChecksum(source, 0, source.length);
    }
    return cachedChecksum;
  }
}
