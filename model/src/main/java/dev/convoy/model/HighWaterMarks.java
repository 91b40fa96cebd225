package dev.convoy.model;

import dev.convoy.model.proto.StoredCommit;
import java.util.Map;
import org.pcollections.TreePMap;

/**
 * For each branch, the sequence number below which a shard holds the effect of every operation of
 * that branch. Immutable.
 */
public final class HighWaterMarks {
  public static final HighWaterMarks EMPTY = new HighWaterMarks(TreePMap.empty());

  private final TreePMap<Branch, Long> ends;

  private HighWaterMarks(TreePMap<Branch, Long> ends) {
    this.ends = ends;
  }

  public static HighWaterMarks parse(byte[] bytes) {
    return readFrom(new ByteReader(bytes));
  }

  /** A commit of the first release records no marks. */
  public static HighWaterMarks fromCommit(StoredCommit commit) {
    return commit.hasMarks() ? parse(commit.getMarks().toByteArray()) : EMPTY;
  }

  public static HighWaterMarks readFrom(ByteReader input) {
    HighWaterMarks marks = EMPTY;
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      marks = marks.raise(Branch.readFrom(input), input.readVarLong());
    }
    return marks;
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(ends.size());
    ends.forEach(
        (branch, end) -> {
          branch.writeTo(output);
          output.writeVarLong(end);
        });
  }

  public byte[] toBytes() {
    var output = new ByteWriter(32);
    writeTo(output);
    return output.toByteArray();
  }

  public boolean isEmpty() {
    return ends.isEmpty();
  }

  /** Returns the exclusive marks in branch order. */
  public Map<Branch, Long> getEnds() {
    return ends;
  }

  public long getEnd(Branch branch) {
    return ends.getOrDefault(branch.dropTerm(), 0L);
  }

  public boolean covers(Origin origin) {
    return origin.seqNo() < getEnd(origin.branch());
  }

  public boolean covers(HighWaterMarks other) {
    return other.ends.entrySet().stream()
        .allMatch(mark -> mark.getValue() <= getEnd(mark.getKey()));
  }

  /** Returns marks in which that of {@code branch} is at least {@code end}. */
  public HighWaterMarks raise(Branch branch, long end) {
    return end <= getEnd(branch) ? this : new HighWaterMarks(ends.plus(branch.dropTerm(), end));
  }

  /** Returns the marks of the branches outside {@code abandoned}. */
  public HighWaterMarks removeBranches(AbandonedBranches abandoned) {
    return new HighWaterMarks(
        ends.minusAll(ends.keySet().stream().filter(abandoned::contains).toList()));
  }

  public HighWaterMarks union(HighWaterMarks other) {
    HighWaterMarks result = this;
    for (var mark : other.ends.entrySet()) {
      result = result.raise(mark.getKey(), mark.getValue());
    }
    return result;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof HighWaterMarks marks && ends.equals(marks.ends);
  }

  @Override
  public int hashCode() {
    return ends.hashCode();
  }

  @Override
  public String toString() {
    return ends.toString();
  }
}
