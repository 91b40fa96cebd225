package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.protocol.controller.catalog.Freezes;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.merge.JoinRecords;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.ShardLeases;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;

/** Applies what primaries report. A repeated or outdated report changes nothing. */
public final class Reports {
  private Reports() {}

  public static void apply(Transaction transaction, ShardReport report) {
    ShardPlacement current = transaction.getState().shards().get(ShardId.fromKey(report.getKey()));
    if (current == null || current.getTerm() != report.getTerm()) {
      return;
    }
    ShardPlacement.Builder shard = current.toBuilder();
    switch (report.getKindCase()) {
      case NOMINATE_PRIMARY -> nominatePrimary(transaction, shard, report.getNominatePrimary());
      case LEARNER_CAUGHT_UP -> promoteLearner(transaction, shard, report.getLearnerCaughtUp());
      case VOTER_CHANGE_COMMITTED ->
          ShardReconciler.reconcile(transaction, shard.clearOutgoingVoters());
      case REPAIR_FINISHED ->
          ShardReconciler.reconcile(transaction, shard.clearRepairTerm().clearAcceptsDataLoss());
      case END_INCARNATION -> {
        PlacementLog.recordUnverifiedElection(transaction);
        ShardRepairs.endIncarnation(transaction, report.getEndIncarnation());
      }
      // A primary ends no lease, and may not have seen one that the controller has just added.
      case LEASES ->
          transaction.putShard(
              ShardLeases.mergeLeases(
                  shard, report.getLeases().getLeasesList(), current.getLeasesList()));
      case COMMIT -> transaction.putShard(shard.setCommit(report.getCommit()));
      case TAIL_RECOVERY_STARTED ->
          TailSources.recordRecoveryStart(transaction, current, report.getTailRecoveryStarted());

      case WRITTEN_AFTER_DELETION ->
          PendingDeletions.applyReport(transaction, current, report.getWrittenAfterDeletion());
      case TAIL_RECOVERED -> {
        if (report.getReportRound()
            == TailSources.getRound(transaction.getCluster(), current, report.getTailRecovered())) {
          JoinRecords.recordStoredLog(transaction, current, report);
          if (report.getWrittenAfterRestore()) {
            transaction.putIndex(
                transaction.getIndex(current.getKey().getIndexUuid()).toBuilder()
                    .clearIsUnwrittenCopy()
                    .build());
          }
          TailSources.recordRecovered(
              transaction, current, report.getTailRecovered(), report.getLackingEpochsList());
        }
      }
      case FROZEN_LOG -> Freezes.confirmLog(transaction, current, report.getFrozenLog());
      case UNFREEZE -> Freezes.applyUnfreezeRequest(transaction, current, report.getUnfreeze());
      case OBSERVED_INCARNATION ->
          Incarnations.observeIncarnation(transaction, report.getObservedIncarnation());
      case KIND_NOT_SET ->
          throw ConvoyException.illegalArgument("the shard report has no known kind");
    }
  }

  /** Succeeds for a deleted shard too: garbage collection uses the command as a read barrier. */
  public static void applyStoreCommand(Transaction transaction, StoreCommand command) {
    ShardPlacement shard = transaction.getState().shards().get(ShardId.fromKey(command.getKey()));
    if (command.hasAdvanceVersion()) {
      transaction.advanceVersion();
    } else if (shard != null && command.hasOfferSealing()) {
      new PrimaryBalancer(transaction).moveSealing(shard, command.getOfferSealing());
    } else if (shard != null) {
      transaction.putShard(
          StoreCommands.apply(shard, command, transaction.getRunningMillis()).toBuilder());
    }
  }

  private static void nominatePrimary(
      Transaction transaction, ShardPlacement.Builder shard, String nominee) {
    PlacementLog.recordElection(
        transaction,
        shard,
        nominee,
        nominee.equals(shard.getPreferredPrimary())
            ? "the requested handover"
            : "the primary has nominated it, at a shutdown or for its better log");
    boolean alive = transaction.getTopology().isAlive(nominee);
    if (alive && shard.getVotersList().contains(nominee)) {
      ShardReconciler.startTerm(shard, nominee);
    } else if (alive && shard.getOutgoingVotersList().contains(nominee)) {
      // The best log is on the voter that was leaving. A joint configuration is symmetric, so
      // reversing the change keeps every quorum; the removal is tried again afterwards.
      ShardReconciler.changeVoters(shard, List.copyOf(shard.getOutgoingVotersList()), nominee);
      shard.setLeavingVoter(nominee);
    } else {
      // The reporter has given up its term, so it needs a new one to try again.
      ShardReconciler.startTerm(shard, shard.getPrimary());
    }
    ShardReconciler.reconcile(transaction, shard);
  }

  private static void promoteLearner(
      Transaction transaction, ShardPlacement.Builder shard, String learner) {
    if (shard.getLearnersList().contains(learner) && shard.getOutgoingVotersCount() == 0) {
      PlacementLog.recordElection(transaction, shard, shard.getPrimary(), "a voter is added");
      ShardReconciler.changeVoters(
          shard.clearLearners(),
          Lists.computeUnion(shard.getVotersList(), List.of(learner)),
          shard.getPrimary());
      transaction.putShard(shard);
    }
  }
}
