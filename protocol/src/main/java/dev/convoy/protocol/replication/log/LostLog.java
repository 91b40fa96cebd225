package dev.convoy.protocol.replication.log;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.Comparator;

/**
 * An upper bound on the log of a copy that can no longer be read.
 *
 * @param isEstimate whether it is only a lower bound, because a damaged frame may have held the
 *     last record. No log covers an estimate.
 */
public record LostLog(long lastTerm, long end, long committedEnd, boolean isEstimate) {
  /** The bound when the write-ahead log itself was lost. No log covers it. */
  public static final LostLog UNKNOWN = new LostLog(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  public static final Comparator<LostLog> BY_RECENCY =
      Comparator.comparingLong(LostLog::lastTerm).thenComparingLong(LostLog::end);

  public LostLog(long lastTerm, long end, long committedEnd) {
    this(lastTerm, end, committedEnd, false);
  }

  public static LostLog of(LogSummary log) {
    return new LostLog(log.getLastTerm(), log.end(), log.committedEnd());
  }

  static LostLog read(ByteReader input) {
    return new LostLog(
        input.readVarLong(), input.readVarLong(), input.readVarLong(), input.readBoolean());
  }

  void write(ByteWriter output) {
    output.writeVarLong(lastTerm);
    output.writeVarLong(end);
    output.writeVarLong(committedEnd);
    output.writeBoolean(isEstimate);
  }

  /** Returns a bound on both logs. */
  public LostLog combineWith(LostLog other) {
    LostLog newest = BY_RECENCY.compare(this, other) >= 0 ? this : other;
    return new LostLog(
        newest.lastTerm,
        newest.end,
        Math.max(committedEnd, other.committedEnd),
        isEstimate || other.isEstimate);
  }

  /** Returns whether the lost log is known to have been no more recent than this. */
  public boolean isUpperBound() {
    return !isEstimate && !equals(UNKNOWN);
  }

  /** Returns whether {@code log} certainly lacks committed operations of the lost log. */
  boolean provesLossIn(LogSummary log) {
    return !equals(UNKNOWN) && committedEnd > log.end() && lastTerm >= log.getLastTerm();
  }

  /** Returns whether {@code log} would have won an election against the lost log. */
  public boolean isCoveredBy(LogSummary log) {
    boolean isBootstrappedToEnd = log.getLastTerm() == 0 && log.committedEnd() >= end;
    return !isEstimate
        && log.end() >= committedEnd
        && (isBootstrappedToEnd || BY_RECENCY.compare(of(log), this) >= 0);
  }

  @Override
  public String toString() {
    return equals(UNKNOWN)
        ? "an unknown end"
        : (isEstimate ? "at least end " : "end ") + end + " in term " + lastTerm;
  }
}
