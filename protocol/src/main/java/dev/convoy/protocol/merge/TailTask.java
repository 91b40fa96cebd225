package dev.convoy.protocol.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.LogLineage;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.protocol.controller.merge.TailSources;
import java.util.ArrayList;
import java.util.List;

/**
 * One entry of a shard's tail sources, in one term of its primary.
 *
 * @param sourceShardId the shard to read, which is another index's if both had one name
 * @param address the primary of {@code sourceShardId}, or empty if the task only removes duplicates
 * @param isFromJoiner whether the source wrote its documents before it joined this cluster
 * @param round see {@link TailSources#getRound}
 */
public record TailTask(
    ShardId shardId,
    long epoch,
    long term,
    String cluster,
    ShardId sourceShardId,
    String address,
    boolean isFromJoiner,
    long round) {

  /** Returns the tasks that {@code node} can run for a shard. They must run one at a time. */
  public static List<TailTask> listTasks(ClusterState state, ShardId shardId, String node) {
    ShardPlacement placement = state.shards().get(shardId);
    if (placement == null || !placement.getPrimary().equals(node)) {
      return List.of();
    }
    var tasks = new ArrayList<TailTask>();
    for (RemoteShard source : placement.getTailSourcesList()) {
      boolean isOtherIndex = source.getIndexUuid() != 0;
      IndexInfo hidden = state.indices().get(source.getIndexUuid());
      if (hidden != null && hidden.getIsJoinDeferred()) {
        continue;
      }
      ShardId sourceShardId =
          isOtherIndex ? new ShardId(source.getIndexUuid(), shardId.shard()) : shardId;
      String address =
          isOtherIndex
              ? RecordLookup.findPrimaryAddress(state, sourceShardId)
              : source.getTransportAddress();
      if (!address.isEmpty() || source.getCluster().equals(state.cluster().getName())) {
        tasks.add(
            new TailTask(
                shardId,
                state.cluster().getEpoch(),
                placement.getTerm(),
                source.getCluster(),
                sourceShardId,
                address,
                source.getJoined(),
                TailSources.getRound(state.cluster(), placement, source.getCluster())));
      }
    }
    return tasks;
  }

  boolean isFromOtherIndex() {
    return !sourceShardId.equals(shardId);
  }

  /** Throws a 503 if the task is outdated. */
  RemoteShard getSource(ClusterState state) {
    ShardPlacement placement =
        state.shards().getOrDefault(shardId, ShardPlacement.getDefaultInstance());
    return placement.getTailSourcesList().stream()
        .filter(source -> placement.getTerm() == term && source.getCluster().equals(cluster))
        .findFirst()
        .orElseThrow(() -> ConvoyException.shardUnavailable(this + " is outdated"));
  }

  IndexInfo getIndex(ClusterState state) {
    IndexInfo index = state.indices().get(shardId.indexUuid());
    if (index == null) {
      throw ConvoyException.indexNotFound(ShardId.formatUuid(shardId.indexUuid()));
    }
    return index;
  }

  /** With an empty lineage, a holder without a tail answers too. */
  TailRequest createDocumentRequest(List<String> ids) {
    return TailRequest.newBuilder()
        .setKey(sourceShardId.toKey())
        .setEpoch(epoch)
        .setLineage(ByteString.copyFrom(LogLineage.EMPTY.toBytes()))
        .setMode(TailRequest.Mode.JOIN)
        .addAllRequestedIds(ids)
        .build();
  }

  Command createReport(ShardReport.Builder report) {
    report.setKey(shardId.toKey()).setTerm(term).setReportRound(round);
    return Command.newBuilder()
        .setReportShards(ShardReports.newBuilder().addReports(report))
        .build();
  }
}
