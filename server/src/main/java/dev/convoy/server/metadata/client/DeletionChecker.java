package dev.convoy.server.metadata.client;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.protocol.catalog.DeletionCheck;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import dev.convoy.server.copy.ShardService;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports, for this node's primaries, what {@link PendingDeletions} needs to know. */
public final class DeletionChecker implements MetadataService.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeletionChecker.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final String nodeName;
  private final MetadataService metadata;
  private final ShardService shards;
  private final Async thread;

  /** Used by {@link #thread} only. While it is not empty, one check is scheduled or running. */
  private final Set<ShardId> pendingShards = new HashSet<>();

  public DeletionChecker(
      String nodeName, MetadataService metadata, ShardService shards, Async thread) {
    this.nodeName = nodeName;
    this.metadata = metadata;
    this.shards = shards;
    this.thread = thread;
  }

  @Override
  public void onStateChanged(ClusterState state, MetadataDelta delta) {
    if (state.cluster().getCatalog().getPendingIndexCount() == 0) {
      return;
    }
    thread.execute(
        () -> {
          boolean wasIdle = pendingShards.isEmpty();
          delta
              .getShardsList()
              .forEach(shard -> pendingShards.add(ShardId.fromKey(shard.getKey())));
          if (wasIdle) {
            checkShards();
          }
        });
  }

  private void checkShards() {
    ClusterState state = metadata.getState();
    ShardReports.Builder reports = ShardReports.newBuilder();
    for (ShardId shardId : List.copyOf(pendingShards)) {
      ShardPlacement shard = state.shards().get(shardId);
      if (shard != null
          && shard.getPrimary().equals(nodeName)
          && PendingDeletions.isCheckDue(state, shard)) {
        addReport(requireNonNull(state.indices().get(shardId.indexUuid())), shard, reports);
      } else {
        pendingShards.remove(shardId);
      }
    }
    if (reports.getReportsCount() > 0) {
      var _ =
          metadata
              .submit(Command.newBuilder().setReportShards(reports).build())
              .whenComplete((_, _) -> thread.schedule(RETRY_DELAY, this::checkShards));
    } else if (!pendingShards.isEmpty()) {
      thread.schedule(RETRY_DELAY, this::checkShards);
    }
  }

  private void addReport(IndexInfo index, ShardPlacement shard, ShardReports.Builder reports) {
    ShardService.LocalCopy copy = shards.findCopy(ShardId.fromKey(shard.getKey()));
    try {
      if (copy != null && copy.isSettledPrimary(shard.getTerm())) {
        reports.addReports(
            DeletionCheck.createReport(
                metadata.getState().cluster(), index, shard, copy.getIndex()));
      }
    } catch (IOException | RuntimeException failure) {
      LOGGER.debug("cannot check deleted index [{}] yet: {}", index.getName(), failure.toString());
    }
  }
}
