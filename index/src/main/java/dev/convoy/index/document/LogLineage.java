package dev.convoy.index.document;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Says, per epoch, which operations one shard's log holds, in a few bytes.
 *
 * <p>One leader writes each epoch, so two logs with a record of the same epoch at the same position
 * are equal up to there. A log takes each epoch's operations in order, whether it follows,
 * fast-forwards or re-applies them, so a high-water mark describes the set that it holds.
 */
public final class LogLineage {
  private final List<EpochMarks> epochs = new ArrayList<>(1);

  public static LogLineage parse(byte[] bytes) {
    var lineage = new LogLineage();
    for (var input = new ByteReader(bytes); input.remaining() > 0; ) {
      EpochMarks marks = lineage.getOrAddMarks(input.readVarLong());
      marks.recordEnd = input.readVarLong();
      marks.originEnd = input.readVarLong();
    }
    return lineage;
  }

  public byte[] toBytes() {
    var output = new ByteWriter(32);
    for (EpochMarks marks : epochs) {
      output.writeVarLong(marks.epoch);
      output.writeVarLong(marks.recordEnd);
      output.writeVarLong(marks.originEnd);
    }
    return output.toByteArray();
  }

  /** Returns the sequence number after the log's last operation. */
  public long getEnd() {
    return findFork(this);
  }

  /** Returns the end of the longest prefix that both logs share, which is a record boundary. */
  public long findFork(LogLineage other) {
    long fork = 0;
    for (EpochMarks marks : epochs) {
      fork = Math.max(fork, Math.min(marks.recordEnd, other.getMarks(marks.epoch).recordEnd));
    }
    return fork;
  }

  /** Returns the end of the last record that the leader of {@code epoch} wrote, or 0. */
  public long getRecordEnd(long epoch) {
    return getMarks(epoch).recordEnd;
  }

  /** Returns whether the log holds the operation, as first logged or re-applied. */
  public boolean contains(Origin origin) {
    return origin.seqNo() < getMarks(origin.epoch()).originEnd;
  }

  /** Returns whether the log holds every operation of {@code other}. */
  public boolean containsAll(LogLineage other) {
    return other.epochs.stream()
        .allMatch(marks -> marks.originEnd <= getMarks(marks.epoch).originEnd);
  }

  void addRecord(long epoch, long end) {
    EpochMarks marks = getOrAddMarks(epoch);
    marks.recordEnd = end;
    marks.originEnd = end;
  }

  void addReapplied(Origin origin) {
    getOrAddMarks(origin.epoch()).originEnd = origin.seqNo() + 1;
  }

  /** Returns zero marks for an epoch that the log lacks. */
  private EpochMarks getMarks(long epoch) {
    for (int index = epochs.size() - 1; index >= 0; index--) {
      if (epochs.get(index).epoch == epoch) {
        return epochs.get(index);
      }
    }
    return new EpochMarks(epoch);
  }

  private EpochMarks getOrAddMarks(long epoch) {
    EpochMarks marks = getMarks(epoch);
    if (marks.originEnd == 0) {
      epochs.add(marks);
    }
    return marks;
  }

  private static final class EpochMarks {
    final long epoch;

    /** The end of the last record that the epoch's leader wrote. */
    long recordEnd;

    /** The exclusive high-water mark of origins; at least {@link #recordEnd}. */
    long originEnd;

    EpochMarks(long epoch) {
      this.epoch = epoch;
    }
  }
}
