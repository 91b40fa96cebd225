package dev.convoy.protocol.replication.log;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The sequence number at which each term of a log starts. Immutable.
 *
 * <p>An entry plays the part of Raft's no-op: it takes no sequence number, and a log contains it as
 * soon as the log's end reaches it. A backup stores its primary's whole history, so entries past
 * the log's end must be ignored with {@link #limitTo}.
 */
public record TermHistory(List<Entry> entries) {
  public static final TermHistory EMPTY = new TermHistory(List.of());

  record Entry(long term, long firstSeqNo) {}

  public static TermHistory read(ByteReader input) {
    List<Entry> entries = new ArrayList<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      entries.add(new Entry(input.readVarLong(), input.readVarLong()));
    }
    return new TermHistory(List.copyOf(entries));
  }

  public void write(ByteWriter output) {
    output.writeVarLong(entries.size());
    for (Entry entry : entries) {
      output.writeVarLong(entry.term);
      output.writeVarLong(entry.firstSeqNo);
    }
  }

  public TermHistory limitTo(long end) {
    return new TermHistory(entries.stream().filter(entry -> entry.firstSeqNo <= end).toList());
  }

  /** Starts {@code term} at {@code end}, in place of any earlier term that logged nothing. */
  public TermHistory startTerm(long term, long end) {
    if (findTerm(end) == term) {
      return this;
    }
    List<Entry> result = new ArrayList<>(limitTo(end - 1).entries);
    result.add(new Entry(term, end));
    return new TermHistory(List.copyOf(result));
  }

  /** Returns the term at {@code seqNo}, or 0 if unknown. At a log's end this is its last term. */
  public long findTerm(long seqNo) {
    for (Entry entry : entries.reversed()) {
      if (entry.firstSeqNo <= seqNo) {
        return entry.term;
      }
    }
    return 0;
  }

  /** Returns the first position in {@code [from, to)} whose terms differ, or else {@code to}. */
  public long findDivergence(TermHistory other, long from, long to) {
    long position = from;
    while (position < to) {
      long term = findTerm(position);
      if (term == 0 || term != other.findTerm(position)) {
        return position;
      }
      position = Math.min(findNextStart(position), other.findNextStart(position));
    }
    return to;
  }

  private long findNextStart(long seqNo) {
    for (Entry entry : entries) {
      if (entry.firstSeqNo > seqNo) {
        return entry.firstSeqNo;
      }
    }
    return Long.MAX_VALUE;
  }
}
