package dev.convoy.protocol.replication;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.Comparator;

/**
 * What a subscriber says about its log. From a voter it is also the vote in an election.
 *
 * @param abstaining the copy may have lost operations that it acknowledged
 * @param endDigest set by a follower only, so that no record crosses regions to a diverged log
 */
record LogSummary(
    TermHistory history, long end, long committedEnd, boolean abstaining, long endDigest) {
  static final Comparator<LogSummary> BY_RECENCY =
      Comparator.comparingLong((LogSummary log) -> log.history.findTerm(log.end))
          .thenComparingLong(LogSummary::end);

  static LogSummary read(ByteReader input) {
    return new LogSummary(
        TermHistory.read(input),
        input.readVarLong(),
        input.readVarLong(),
        input.readBoolean(),
        input.readVarLong());
  }

  LogSummary withEndDigest(long digest) {
    return new LogSummary(history, end, committedEnd, abstaining, digest);
  }

  void write(ByteWriter output) {
    history.write(output);
    output.writeVarLong(end);
    output.writeVarLong(committedEnd);
    output.writeBoolean(abstaining);
    output.writeVarLong(endDigest);
  }
}
