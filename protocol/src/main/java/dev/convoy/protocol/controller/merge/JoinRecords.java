package dev.convoy.protocol.controller.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.state.Transaction;

/**
 * Keeps a joiner's documents from being stored a second time, after what has deleted or replaced
 * them. A new leader repeats the merges of hidden indices, and a joiner that is restored to before
 * its join offers its indices again.
 */
public final class JoinRecords {

  private JoinRecords() {}

  /**
   * Gives the hidden index of a joiner a branch of its own, between the earlier and the later
   * writes of its target. Every merge of it then yields the same order.
   */
  static void assignBranch(Transaction transaction, IndexInfo.Builder hidden) {
    Incarnations.beginAbove(transaction, 0);
    hidden.setJoinBranch(CatalogMarks.getBranchStart(transaction.getCluster()));
    Incarnations.beginAbove(transaction, 0);
  }

  /** Records how much of a joiner's log {@code shard} has stored. The record outlasts the index. */
  public static void recordStoredLog(
      Transaction transaction, ShardPlacement shard, ShardReport report) {
    int position = TailSources.findSource(shard, report.getTailRecovered());
    if (position < 0 || !report.hasJoinedEnds()) {
      return;
    }
    long hiddenUuid = shard.getTailSources(position).getIndexUuid();
    String key =
        ChangeKeys.forJoin(
            hiddenUuid == 0 ? shard.getKey().getIndexUuid() : hiddenUuid,
            shard.getKey().getShard());
    CatalogChange earlier = CatalogChanges.getChange(transaction.getState(), key);
    HighWaterMarks ends = HighWaterMarks.parse(report.getJoinedEnds().toByteArray());
    if (earlier.hasOrigin()) {
      ends = ends.union(HighWaterMarks.parse(earlier.getJoinedEnds().toByteArray()));
    }
    ByteString bytes = ByteString.copyFrom(ends.toBytes());
    if (!bytes.equals(earlier.getJoinedEnds())) {
      transaction.putChange(
          earlier.toBuilder().setOrigin(transaction.createOrigin()).setJoinedEnds(bytes).build());
    }
  }

  /**
   * Returns an offered index that the leader lacks, marked as deleted if it was adopted before. Its
   * shards then store only what the joiner has written since, and it stays if there is any.
   */
  static IndexInfo applyEarlierDeletion(ClusterState leader, IndexInfo offered) {
    CatalogInfo catalog = leader.cluster().getCatalog();
    IndexInfo.Builder index = offered.toBuilder();
    for (int shard = 0; shard < offered.getShardCount(); shard++) {
      CatalogChange record =
          CatalogChanges.getChange(leader, ChangeKeys.forJoin(offered.getUuid(), shard));
      // A member's records arrive before its indices, and its marks only after them.
      if (record.hasOrigin()
          && !catalog.getPartial()
          && CatalogMarks.covers(catalog.getSeenVersionsMap(), record.getOrigin())) {
        index.putDeletedEnds(shard, record.getJoinedEnds());
        // Every write follows this origin.
        index.getPendingDeletionBuilder().setOrigin(IndexOrigin.getDefaultInstance());
      }
    }
    return index.build();
  }
}
