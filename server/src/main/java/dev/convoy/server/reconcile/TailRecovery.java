package dev.convoy.server.reconcile;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.server.copy.WriterTask;
import dev.convoy.transport.Action;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Recovers one cluster's tail of one shard in one term, then releases that cluster to follow. */
final class TailRecovery implements TailImport.Effects {
  private static final Logger LOGGER = LoggerFactory.getLogger(TailRecovery.class);

  private final NodeServices node;
  private final Task task;
  private boolean isImported;
  private @Nullable DuplicateRemoval duplicateRemoval;

  record Task(ShardId shardId, long epoch, long term, String cluster, String address) {}

  TailRecovery(NodeServices node, Task task) {
    this.node = node;
    this.task = task;
  }

  /** Continues where an earlier call failed. */
  void recoverTail() throws IOException {
    PrimaryAccess primary = openPrimary();
    if (!isImported) {
      if (!isSourceLocal()) {
        importTail(primary);
      }
      duplicateRemoval = planDuplicateRemoval();
      isImported = true;
    }
    if (duplicateRemoval != null) {
      duplicateRemoval.removeDuplicates(primary);
    }
    submitReport(ShardReport.newBuilder().setTailRecovered(task.cluster));
  }

  @Override
  public List<WriteResult> runAndApply(WriterTask writerTask) {
    return openPrimary().runAndApply(writerTask);
  }

  @Override
  public TailResponse fetchTail(TailRequest.Builder request) throws IOException {
    request.setKey(task.shardId.toKey()).setEpoch(task.epoch);
    var response =
        TailResponse.parseFrom(node.sendRequest(task.address, Action.TAIL_FETCH, request));
    if (!response.getCorruption().isEmpty()) {
      throw new UnreadableTailException(response.getCorruption());
    }
    return response;
  }

  /** A later primary needs the position to finish the removal of duplicates in a stream. */
  @Override
  public void recordStart(long seqNo) {
    IndexInfo index = node.metadata().getState().indices().get(task.shardId.indexUuid());
    if (index != null && !index.getStream().isEmpty() && !getSource().hasRecoveryStart()) {
      var start = RemoteShard.newBuilder().setCluster(task.cluster).setRecoveryStart(seqNo);
      submitReport(ShardReport.newBuilder().setTailRecoveryStarted(start));
      if (!getSource().hasRecoveryStart()) {
        throw new IllegalStateException("the controller ignored the recovery start of " + task);
      }
    }
  }

  @Override
  public void recordConflicts(List<Conflict> conflicts) {
    ConflictStream.recordConflicts(node, conflicts);
  }

  /**
   * Skips an unreadable tail once no former leader is awaited, or an operator accepted the loss.
   */
  private void importTail(PrimaryAccess primary) throws IOException {
    try {
      new TailImport(task.shardId, primary.getIndex(), this).importTail();
    } catch (UnreadableTailException failure) {
      IndexInfo index = node.metadata().getState().indices().get(task.shardId.indexUuid());
      if (index == null) {
        throw failure;
      }
      LOGGER.error(
          "the only copy of shard {} of index [{}] in cluster [{}] is corrupt; {}: {}",
          task.shardId.shard(),
          index.getName(),
          task.cluster,
          index.getIncomplete()
              ? "restore its files, or send POST /_failover/accept_loss"
              : "skipping the rest of its tail",
          failure.getMessage());
      if (index.getIncomplete()) {
        throw failure;
      }
    }
  }

  /**
   * Covers the other sources' operations too, because this source's report may clear {@code
   * incomplete}.
   */
  private @Nullable DuplicateRemoval planDuplicateRemoval() {
    OptionalLong importStart =
        getPlacement().getTailSourcesList().stream()
            .filter(RemoteShard::hasRecoveryStart)
            .mapToLong(RemoteShard::getRecoveryStart)
            .min();
    OptionalLong start = isSourceLocal() ? OptionalLong.of(0) : importStart;
    return start.isEmpty()
        ? null
        : new DuplicateRemoval(
            node, task.shardId.indexUuid(), start.getAsLong(), importStart.isPresent());
  }

  /** Returns whether the task only removes the duplicates that an interrupted recovery left. */
  private boolean isSourceLocal() {
    return task.cluster.equals(node.metadata().getState().cluster().getName());
  }

  private ShardPlacement getPlacement() {
    ClusterState state = node.metadata().getState();
    return state.shards().getOrDefault(task.shardId, ShardPlacement.getDefaultInstance());
  }

  private PrimaryAccess openPrimary() {
    return PrimaryAccess.open(node.shards(), task.shardId, task.term);
  }

  private RemoteShard getSource() {
    ShardPlacement placement = getPlacement();
    return placement.getTailSourcesList().stream()
        .filter(
            source -> placement.getTerm() == task.term && source.getCluster().equals(task.cluster))
        .findFirst()
        .orElseThrow(() -> ConvoyException.shardUnavailable(task + " is outdated"));
  }

  private void submitReport(ShardReport.Builder report) {
    report.setKey(task.shardId.toKey()).setTerm(task.term);
    node.submitCommand(
        Command.newBuilder().setReportShards(ShardReports.newBuilder().addReports(report)));
  }

  private static final class UnreadableTailException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableTailException(String cause) {
      super(cause);
    }
  }
}
