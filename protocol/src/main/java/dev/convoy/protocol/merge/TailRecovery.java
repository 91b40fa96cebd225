package dev.convoy.protocol.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.catalog.DeletionCheck;
import dev.convoy.protocol.controller.settings.Names;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Runs one {@link TailTask} and reports it, which releases the holder to follow. */
public final class TailRecovery {
  private final MergeHost host;
  private final TailTask task;
  private final TailImport tailImport;
  private @Nullable DuplicateRemoval duplicateRemoval;

  public TailRecovery(MergeHost host, TailTask task) {
    this.host = host;
    this.task = task;
    this.tailImport = new TailImport(host, task);
  }

  /** Continues where an earlier attempt failed. */
  public void startAttempt(MergeHost.Continuation next) throws IOException {
    ShardReport.Builder report = ShardReport.newBuilder().setTailRecovered(task.cluster());
    MergeHost.Continuation submitReport = () -> host.submitCommand(task.createReport(report), next);
    if (task.address().isEmpty()) {
      removeDuplicates(submitReport);
      return;
    }
    tailImport.importTail(
        () -> {

          // A holder that led one of these epochs was restored, so it cannot prove that epoch's
          // end.
          report.addAllLackingEpochs(tailImport.listLostEpochs());
          HighWaterMarks joinedEnds = tailImport.findJoinedEnds();
          if (joinedEnds != null) {
            report.setJoinedEnds(ByteString.copyFrom(joinedEnds.toBytes()));
          }
          IndexInfo index = host.getState().findIndex(task.shardId().indexUuid());
          if (index != null
              && index.getIsUnwrittenCopy()
              && Names.isRecoveredName(index.getName())) {
            report.setWrittenAfterRestore(
                DeletionCheck.isWrittenAfterRestore(
                    index, host.openPrimary(task.shardId(), task.term())));
          }
          submitReport.run();
        });
  }

  private void removeDuplicates(MergeHost.Continuation next) throws IOException {
    RemoteShard source = task.getSource(host.getState());
    if (duplicateRemoval == null || !duplicateRemoval.getSource().equals(source)) {
      duplicateRemoval = new DuplicateRemoval(host, task, source);
    }
    duplicateRemoval.removeDuplicates(next);
  }
}
