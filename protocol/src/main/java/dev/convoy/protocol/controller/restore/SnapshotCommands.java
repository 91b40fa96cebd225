package dev.convoy.protocol.controller.restore;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.protocol.controller.state.Transaction;

/** Dispatches the commands of undelete, snapshots and restores. */
public final class SnapshotCommands {
  private SnapshotCommands() {}

  public static void apply(
      Transaction transaction, SnapshotCommand command, CommandResult.Builder result) {
    switch (command.getKindCase()) {
      case RECORD_FINAL_ENDS ->
          DeletedIndices.recordFinalEnds(transaction, command.getRecordFinalEnds());
      case PURGE_SNAPSHOT -> DeletedIndices.purgeSnapshot(transaction, command.getPurgeSnapshot());
      case START_RESTORE -> Restores.startRestore(transaction, command.getStartRestore());
      case RECORD_RESTORED_COMMITS ->
          command
              .getRecordRestoredCommits()
              .getShardsList()
              .forEach(shard -> Restores.recordCommit(transaction, shard));
      case FAIL_RESTORE -> Restores.failRestore(transaction, command.getFailRestore());
      case PUT_REPOSITORY ->
          RepositoryEntries.putRepository(transaction, command.getPutRepository());
      case DELETE_REPOSITORY ->
          RepositoryEntries.deleteRepository(transaction, command.getDeleteRepository());
      case PUT_POLICY -> RepositoryEntries.putPolicy(transaction, command.getPutPolicy());
      case DELETE_POLICY -> RepositoryEntries.deletePolicy(transaction, command.getDeletePolicy());
      case START_OPERATION ->
          result.setSnapshot(
              RepositoryOperations.startOperation(transaction, command.getStartOperation()));
      case REPORT_ATTEMPT ->
          RepositoryOperations.applyReport(transaction, command.getReportAttempt());
      case KIND_NOT_SET ->
          throw ConvoyException.illegalArgument("the snapshot command has no known kind");
    }
  }
}
