package dev.convoy.protocol.merge;

import dev.convoy.model.Branch;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.ShardId;

/**
 * Records in a shard's marks how much of a joiner's log it has stored. New writes are not
 * idempotent: storing a page again would undo what clients have written since.
 *
 * <p>Each branch of the joiner has a counterpart in epoch 0, which no operation has.
 */
record JoinerProgress(ShardId sourceShardId, LogLineage joiner) {
  /** Returns the marks that stand for the joiner's log up to {@code end}. */
  HighWaterMarks computeMarks(long end) {
    HighWaterMarks marks = HighWaterMarks.EMPTY;
    for (var entry : joiner.getRecordEnds().getEnds().entrySet()) {
      if (entry.getValue() < end) {
        marks = marks.raise(deriveCounterpart(entry.getKey()), entry.getValue());
      }
    }
    return marks.raise(deriveCounterpart(joiner.getBranch(end - 1)), end);
  }

  /** Returns the end up to which a shard with {@code marks} has stored the joiner's log. */
  long findStoredEnd(HighWaterMarks marks) {
    return joiner.getRecordEnds().getEnds().entrySet().stream()
        .mapToLong(
            entry -> Math.min(entry.getValue(), marks.getEnd(deriveCounterpart(entry.getKey()))))
        .max()
        .orElse(0);
  }

  private Branch deriveCounterpart(Branch branch) {
    long mixed = sourceShardId.indexUuid() + 31 * branch.epoch() + branch.incarnation();
    return new Branch(0, (mixed & Long.MAX_VALUE) | 1L << 62);
  }
}
