package dev.convoy.index.document;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;

/**
 * A high-water mark per origin epoch: a version vector of one shard's log. A log takes each epoch's
 * operations in order, whether it follows, fast-forwards or re-applies them, so it holds exactly
 * the operations below its marks.
 */
public final class OriginMarks {
  /** Pairs of an epoch and its exclusive end. A log spans few epochs. */
  private long[] pairs = new long[0];

  public static OriginMarks readFrom(ByteReader input) {
    var marks = new OriginMarks();
    for (int count = input.readCount(); count > 0; count--) {
      marks.advance(input.readVarLong(), input.readVarLong());
    }
    return marks;
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(pairs.length / 2);
    Arrays.stream(pairs).forEach(output::writeVarLong);
  }

  /** Raises the mark of {@code epoch} to at least {@code end}. */
  public void advance(long epoch, long end) {
    int index = findPair(epoch);
    if (index == pairs.length) {
      pairs = Arrays.copyOf(pairs, index + 2);
      pairs[index] = epoch;
    }
    pairs[index + 1] = Math.max(pairs[index + 1], end);
  }

  public boolean contains(Origin origin) {
    int index = findPair(origin.epoch());
    return index < pairs.length && origin.seqNo() < pairs[index + 1];
  }

  public boolean containsAll(OriginMarks other) {
    for (int index = 0; index < other.pairs.length; index += 2) {
      if (!contains(new Origin(other.pairs[index], other.pairs[index + 1] - 1))) {
        return false;
      }
    }
    return true;
  }

  public OriginMarks copy() {
    var copy = new OriginMarks();
    copy.pairs = pairs.clone();
    return copy;
  }

  private int findPair(long epoch) {
    int index = 0;
    while (index < pairs.length && pairs[index] != epoch) {
      index += 2;
    }
    return index;
  }
}
