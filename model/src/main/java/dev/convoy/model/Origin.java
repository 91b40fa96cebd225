package dev.convoy.model;

/** Where a shard's operation was first logged. Origins order by branch, then sequence number. */
public record Origin(Branch branch, long seqNo) implements Comparable<Origin> {
  /** Precedes every operation, and all marks cover it. */
  public static final Origin NONE = new Origin(Branch.NONE, -1);

  public Origin {
    branch = branch.dropTerm();
  }

  public static Origin readFrom(ByteReader input) {
    long end = input.readVarLong();
    return end == 0 ? NONE : new Origin(Branch.readFrom(input), end - 1);
  }

  public static Origin max(Origin first, Origin second) {
    return second.isAfter(first) ? second : first;
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(seqNo + 1);
    if (seqNo >= 0) {
      branch.writeTo(output);
    }
  }

  public boolean isAfter(Origin other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Origin other) {
    int order = branch.compareTo(other.branch);
    return order != 0 ? order : Long.compare(seqNo, other.seqNo);
  }
}
