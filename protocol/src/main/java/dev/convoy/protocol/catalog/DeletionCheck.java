package dev.convoy.protocol.catalog;

import dev.convoy.model.Branch;
import dev.convoy.model.LogLineage;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.leadership.BootOrder;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import java.io.IOException;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds out for {@link PendingDeletions} whether a shard was written after its index's deletion.
 * The origins of the documents decide, because a merge logs earlier writes in a later branch.
 */
public final class DeletionCheck {
  private static final int PAGE_BYTES = 128 << 10;

  private DeletionCheck() {}

  /** Returns the report of a primary whose cluster was never restored. */
  public static ShardReport createReport(
      IndexInfo index, ShardPlacement shard, ShardContents primary) throws IOException {
    return createReport(ClusterInfo.getDefaultInstance(), index, shard, primary);
  }

  /** Returns the report of a primary that has applied everything it inherited in its term. */
  public static ShardReport createReport(
      ClusterInfo cluster, IndexInfo index, ShardPlacement shard, ShardContents primary)
      throws IOException {
    IndexOrigin origin = index.getPendingDeletion().getOrigin();
    var deletion = new Branch(origin.getEpoch(), origin.getIncarnation());
    var order = new BootOrder(cluster);
    return ShardReport.newBuilder()
        .setKey(shard.getKey())
        .setTerm(shard.getTerm())
        .setWrittenAfterDeletion(
            hasWriteAfter(primary, branch -> order.followsDeletion(index, branch, deletion)))
        .build();
  }

  /** Returns whether a client has written to the restored {@code index}, which began a branch. */
  public static boolean isWrittenAfterRestore(IndexInfo index, ShardContents primary)
      throws IOException {
    IndexOrigin origin = PendingDeletions.getFirstOrigin(index);
    var restore = new Branch(origin.getEpoch(), origin.getIncarnation());
    return hasWriteAfter(primary, branch -> branch.compareTo(restore) >= 0);
  }

  /** Reads only what later branches logged, up to the first page with a write of their own. */
  private static boolean hasWriteAfter(ShardContents contents, Predicate<Branch> isLater)
      throws IOException {
    LogLineage lineage = contents.getLineage();
    for (long seqNo = findFirstSeqNoAfter(lineage, isLater); seqNo < lineage.getEnd(); ) {
      try (RecordSnapshot snapshot = contents.acquireRecords()) {
        IdPage page = snapshot.listIds(seqNo, PAGE_BYTES);
        seqNo = page.end();
        if (page.idsBySeqNo().values().stream()
            .flatMap(id -> snapshot.findRecord(id).origins().streamOrigins())
            .anyMatch(origin -> isLater.test(origin.branch()))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the log's end if no later branch has a record. */
  private static long findFirstSeqNoAfter(LogLineage lineage, Predicate<Branch> isLater) {
    return lineage.getRecordEnds().getEnds().entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .takeWhile(entry -> !isLater.test(entry.getKey()))
        .mapToLong(Map.Entry::getValue)
        .max()
        .orElse(0);
  }
}
