package dev.convoy.model;

/**
 * Says which branch wrote each part of one shard's log, and which operations the log holds.
 * Immutable.
 *
 * <p>A branch's records are consecutive, and branches ascend. A branch has one history, so two logs
 * with a record of the same branch at the same position are equal up to there.
 */
public final class LogLineage {
  public static final LogLineage EMPTY =
      new LogLineage(HighWaterMarks.EMPTY, Branch.NONE, 0, HighWaterMarks.EMPTY);

  /** In place of an epoch: a whole branch follows. */
  private static final int BRANCH_FOLLOWS = 0;

  // The last branch is kept apart, so that appending a record copies no map.
  private final HighWaterMarks earlierRecordEnds;
  private final Branch lastBranch;
  private final long end;
  private final HighWaterMarks mergedMarks;

  private LogLineage(
      HighWaterMarks earlierRecordEnds, Branch lastBranch, long end, HighWaterMarks mergedMarks) {
    this.earlierRecordEnds = earlierRecordEnds;
    this.lastBranch = lastBranch;
    this.end = end;
    this.mergedMarks = mergedMarks;
  }

  public static LogLineage parse(byte[] bytes) {
    HighWaterMarks recordEnds = HighWaterMarks.EMPTY;
    HighWaterMarks marks = HighWaterMarks.EMPTY;
    Branch lastBranch = Branch.NONE;
    long end = 0;
    for (var input = new ByteReader(bytes); input.remaining() > 0; ) {
      long epoch = input.readVarLong();
      Branch branch = epoch == BRANCH_FOLLOWS ? Branch.readFrom(input) : new Branch(epoch, 0);
      long recordEnd = input.readVarLong();
      recordEnds = recordEnds.raise(branch, recordEnd);
      marks = marks.raise(branch, input.readVarLong());
      if (recordEnd > end) {
        lastBranch = branch;
        end = recordEnd;
      }
    }
    return new LogLineage(recordEnds, lastBranch, end, marks);
  }

  public byte[] toBytes() {
    var output = new ByteWriter(32);
    HighWaterMarks recordEnds = getRecordEnds();
    for (var mark : getMarks().getEnds().entrySet()) {
      Branch branch = mark.getKey();
      if (branch.incarnation() == 0) {
        output.writeVarLong(branch.epoch());
      } else {
        output.writeVarLong(BRANCH_FOLLOWS);
        branch.writeTo(output);
      }
      output.writeVarLong(recordEnds.getEnd(branch));
      output.writeVarLong(mark.getValue());
    }
    return output.toByteArray();
  }

  /** Returns the lineage after the log's next record. */
  public LogLineage addRecord(RecordCursor record) {
    boolean keepsBranch =
        record.continuesBranch()
            || new Branch(record.epoch(), record.term()).dropTerm().equals(lastBranch);
    return keepsBranch
        ? new LogLineage(earlierRecordEnds, lastBranch, record.end(), mergedMarks)
        : new LogLineage(
            getRecordEnds(),
            new Branch(record.epoch(), record.term()).dropTerm(),
            record.end(),
            mergedMarks);
  }

  /** Returns the lineage after a merge has logged another log's {@code marks}. */
  public LogLineage addMarks(HighWaterMarks marks) {
    return new LogLineage(earlierRecordEnds, lastBranch, end, mergedMarks.union(marks));
  }

  /** Returns the sequence number after the log's last operation. */
  public long getEnd() {
    return end;
  }

  /** Returns the branch of the last record, or {@link Branch#NONE}. */
  public Branch getLastBranch() {
    return lastBranch;
  }

  /**
   * Returns whether the next record may have {@code branch}. A primary can inherit records of an
   * incarnation before its node learns of that incarnation.
   */
  public boolean allowsBranch(Branch branch) {
    return branch.epoch() != lastBranch.epoch() || branch.incarnation() >= lastBranch.incarnation();
  }

  /** Returns the branch of the record that holds {@code seqNo}, without a term. */
  public Branch getBranch(long seqNo) {
    if (earlierRecordEnds.isEmpty()) {
      return lastBranch;
    }
    Branch branch = lastBranch;
    long branchEnd = end;
    for (var entry : earlierRecordEnds.getEnds().entrySet()) {
      if (seqNo < entry.getValue() && entry.getValue() < branchEnd) {
        branch = entry.getKey();
        branchEnd = entry.getValue();
      }
    }
    return branch;
  }

  /** Returns the branch of a record of this log, with its term. */
  public Branch getBranch(RecordCursor record) {
    return record.continuesBranch()
        ? getBranch(record.firstSeqNo())
        : new Branch(record.epoch(), record.term());
  }

  /** Returns the end of each branch's last record. */
  public HighWaterMarks getRecordEnds() {
    return earlierRecordEnds.raise(lastBranch, end);
  }

  /** Returns the marks of the log's own records and of every log that was merged into it. */
  public HighWaterMarks getMarks() {
    return getRecordEnds().union(mergedMarks);
  }

  /**
   * Returns the end of the longest prefix that both logs share. At the initial feature level an
   * epoch can have two histories, so only equal digests confirm the result.
   */
  public long findFork(LogLineage other) {
    HighWaterMarks otherEnds = other.getRecordEnds();
    long fork = 0;
    for (var entry : getRecordEnds().getEnds().entrySet()) {
      fork = Math.max(fork, Math.min(entry.getValue(), otherEnds.getEnd(entry.getKey())));
    }
    return fork;
  }
}
