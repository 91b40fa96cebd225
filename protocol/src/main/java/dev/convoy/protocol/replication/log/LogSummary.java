package dev.convoy.protocol.replication.log;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber says about its log. From a voter it is also the vote in an election.
 *
 * @param abstaining the copy may have lost operations that it acknowledged
 * @param lostLog set if the copy replaces a damaged one and has not caught up. It then abstains.
 * @param endDigest set by a follower only, so that no record crosses regions to a diverged log
 */
public record LogSummary(
    TermHistory history,
    long end,
    long committedEnd,
    boolean abstaining,
    @Nullable LostLog lostLog,
    long endDigest) {
  public static final Comparator<LogSummary> BY_RECENCY =
      Comparator.comparingLong(LogSummary::getLastTerm).thenComparingLong(LogSummary::end);

  private static final int RELIABLE = 0;
  private static final int ABSTAINING = 1;
  private static final int DAMAGED = 2;

  public static LogSummary read(ByteReader input) {
    TermHistory history = TermHistory.read(input);
    long end = input.readVarLong();
    long committedEnd = input.readVarLong();
    int reliability = input.readByte();
    if (committedEnd < 0 || committedEnd > end || reliability > DAMAGED) {
      throw new CorruptDataException(
          "invalid log summary: end %d, committed end %d, reliability %d"
              .formatted(end, committedEnd, reliability));
    }
    LostLog lostLog = reliability == DAMAGED ? LostLog.read(input) : null;
    return new LogSummary(
        history, end, committedEnd, reliability != RELIABLE, lostLog, input.readVarLong());
  }

  public long getLastTerm() {
    return history.findTerm(end);
  }

  public LogSummary withEndDigest(long digest) {
    return new LogSummary(history, end, committedEnd, abstaining, lostLog, digest);
  }

  public LogSummary withoutLostLog() {
    return new LogSummary(history, end, committedEnd, abstaining, null, endDigest);
  }

  public void write(ByteWriter output) {
    history.write(output);
    output.writeVarLong(end);
    output.writeVarLong(committedEnd);
    if (lostLog == null) {
      output.writeByte(abstaining ? ABSTAINING : RELIABLE);
    } else {
      output.writeByte(DAMAGED);
      lostLog.write(output);
    }
    output.writeVarLong(endDigest);
  }

  @Override
  public String toString() {
    return "end "
        + end
        + " in term "
        + getLastTerm()
        + (lostLog != null
            ? " (lost a log with " + lostLog + ")"
            : abstaining ? " (abstaining)" : "");
  }
}
