package dev.convoy.protocol.merge;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.Origin;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.Completeness;
import dev.convoy.protocol.controller.MemberReports;
import java.util.ArrayList;
import java.util.List;

/**
 * A purge lets compaction drop the tombstones below a position. The latest purge that a log has
 * logged or merged is its horizon, and an id without a put or a delete counts as deleted there.
 *
 * <p>A purge is logged as a mark in epoch 0, which no operation has, with the incarnation of its
 * branch.
 */
public final class Purges {
  /** Added to the incarnation of a purge, for the mark whose value is its epoch. */
  private static final long EPOCH_OFFSET = 1L << 60;

  /** Added to the incarnation of a purge, for the mark that makes it void. */
  private static final long VOID_OFFSET = 1L << 61;

  /**
   * Purging saves the id and origins of each deleted document. It is off because a horizon of one
   * index can displace, or fail to delete, versions of another index of the same name. Turn it on
   * once purges name their index and the simulator passes (journal/compaction-scheduling.md).
   */
  private static final boolean IS_ENABLED = false;

  private Purges() {}

  /** A hidden index is merged again after each promotion, so its target needs every tombstone. */
  public static boolean isAllowed(ClusterState state, IndexInfo index, ShardPlacement shard) {
    return IS_ENABLED
        && index.getStream().isEmpty()
        && !index.hasFollow()
        && ClusterState.isVisible(index)
        && index.getMergedUuidsCount() == 0
        && !Completeness.mayLackWrites(state.cluster(), index)
        && shard.getTailSourcesList().stream()
            .allMatch(source -> MemberReports.isExcluded(state.cluster(), source.getCluster()));
  }

  public static HighWaterMarks createMark(Branch branch, long purgeEnd) {
    return HighWaterMarks.EMPTY
        .raise(new Branch(0, branch.incarnation()), purgeEnd)
        .raise(new Branch(0, branch.incarnation() + EPOCH_OFFSET), branch.epoch());
  }

  /** Returns the position below which the log's own purges drop tombstones, or 0. */
  public static long findPurgeEnd(LogLineage lineage) {
    return listPurges(lineage.getMarks()).stream()
        .filter(lineage.getRecordEnds()::covers)
        .mapToLong(purge -> purge.seqNo() + 1)
        .max()
        .orElse(0);
  }

  /** Returns {@link Origin#NONE} without a purge. */
  public static Origin findHorizon(HighWaterMarks marks) {
    return listPurges(marks).stream().reduce(Origin.NONE, Origin::max);
  }

  /** Returns each branch's last purge, as an origin that no purged tombstone follows. */
  static List<Origin> listPurges(HighWaterMarks marks) {
    var purges = new ArrayList<Origin>();
    for (var mark : marks.getEnds().entrySet()) {
      long incarnation = mark.getKey().incarnation();
      if (mark.getKey().epoch() == 0
          && incarnation < EPOCH_OFFSET
          && mark.getValue() > marks.getEnd(new Branch(0, incarnation + VOID_OFFSET))) {
        long epoch = marks.getEnd(new Branch(0, incarnation + EPOCH_OFFSET));
        purges.add(new Origin(new Branch(epoch, incarnation), mark.getValue() - 1));
      }
    }
    return purges;
  }

  /**
   * Returns the least marks that give a log the horizon of {@code marks}, and cover no operation.
   */
  static HighWaterMarks extractPurges(HighWaterMarks marks) {
    return listPurges(marks).stream()
        .map(purge -> createMark(purge.branch(), purge.seqNo() + 1))
        .reduce(HighWaterMarks.EMPTY, HighWaterMarks::union);
  }

  /** Returns {@code marks} with void purges, since a joiner's have no effect on the leader. */
  static HighWaterMarks voidPurges(HighWaterMarks marks) {
    HighWaterMarks result = marks;
    for (Origin purge : listPurges(marks)) {
      result =
          result.raise(
              new Branch(0, purge.branch().incarnation() + VOID_OFFSET), purge.seqNo() + 1);
    }
    return result;
  }

  /**
   * Gives a record without a put or a delete the base that a purged tombstone may have had. That
   * base is no delete, so an unseen version that it displaces still gets a conflict entry.
   */
  static DocumentRecord applyHorizon(DocumentRecord record, Origin horizon) {
    DocumentOrigins origins = record.origins();
    if (!origins.base().equals(Origin.NONE)) {
      return record;
    }
    Origin base = horizon;
    for (Origin update : origins.fields().values()) {
      if (!update.isAfter(base)) {
        base = update.seqNo() == 0 ? Origin.NONE : new Origin(update.branch(), update.seqNo() - 1);
      }
    }
    return record.withOrigins(
        new DocumentOrigins(
            base,
            false,
            origins.lastDelete(),
            origins.fields(),
            origins.event(),
            origins.lifetime()));
  }
}
