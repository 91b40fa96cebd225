package dev.convoy.protocol.merge;

import dev.convoy.model.Branch;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.proto.IndexInfo;
import org.jspecify.annotations.Nullable;

/**
 * Records in a shard's marks how much of a joiner's log it has stored. New writes are not
 * idempotent: storing a page again would undo what clients have written since.
 *
 * <p>Each branch of the joiner has a counterpart in epoch 0, which no operation has.
 *
 * @param source the joiner's index, which is the target itself unless it is hidden
 */
record JoinerProgress(IndexInfo source, int shard, LogLineage joiner) {

  /** Returns the part of the joiner's log that an earlier, deleted adoption has stored. */
  HighWaterMarks getDeletedEnds() {
    return source.containsDeletedEnds(shard)
        ? HighWaterMarks.parse(source.getDeletedEndsOrThrow(shard).toByteArray())
        : HighWaterMarks.EMPTY;
  }

  /**
   * Returns the branch whose sequence numbers are the positions in the joiner's log, or null if the
   * documents get their origins from the primary.
   */
  @Nullable Branch findBranch() {
    return source.hasJoinBranch() && source.getMergedInto() != 0
        ? new Branch(source.getJoinBranch().getEpoch(), source.getJoinBranch().getIncarnation())
        : null;
  }

  /** Returns the marks that stand for the joiner's log up to {@code end}. */
  HighWaterMarks computeMarks(long end) {
    Branch branch = findBranch();
    HighWaterMarks marks =
        branch == null ? HighWaterMarks.EMPTY : HighWaterMarks.EMPTY.raise(branch, end);
    for (var entry : joiner.getRecordEnds().getEnds().entrySet()) {
      if (entry.getValue() < end) {
        marks = marks.raise(deriveCounterpart(entry.getKey()), entry.getValue());
      }
    }
    return marks.raise(deriveCounterpart(joiner.getBranch(end - 1)), end);
  }

  /** Returns the end up to which a shard with {@code marks} has stored the joiner's log. */
  long findStoredEnd(HighWaterMarks marks) {
    HighWaterMarks deletedEnds = getDeletedEnds();
    return joiner.getRecordEnds().getEnds().entrySet().stream()
        .mapToLong(
            entry ->
                Math.min(
                    entry.getValue(),
                    Math.max(
                        deletedEnds.getEnd(entry.getKey()),
                        marks.getEnd(deriveCounterpart(entry.getKey())))))
        .max()
        .orElse(0);
  }

  private Branch deriveCounterpart(Branch branch) {
    long mixed = source.getUuid() + 31 * branch.epoch() + branch.incarnation();
    return new Branch(0, (mixed & Long.MAX_VALUE) | 1L << 62);
  }
}
