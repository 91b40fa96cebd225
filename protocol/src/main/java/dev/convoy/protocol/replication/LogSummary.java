package dev.convoy.protocol.replication;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.Comparator;

/**
 * What a subscriber says about its log. From a voter it is also the vote in an election.
 *
 * @param abstaining the copy may have lost operations that it acknowledged
 */
record LogSummary(TermHistory history, long end, long committedEnd, boolean abstaining) {
  static final Comparator<LogSummary> BY_RECENCY =
      Comparator.comparingLong((LogSummary log) -> log.history.findTerm(log.end))
          .thenComparingLong(LogSummary::end);

  static LogSummary read(ByteReader input) {
    return new LogSummary(
        TermHistory.read(input), input.readVarLong(), input.readVarLong(), input.readBoolean());
  }

  void write(ByteWriter output) {
    history.write(output);
    output.writeVarLong(end);
    output.writeVarLong(committedEnd);
    output.writeBoolean(abstaining);
  }
}
