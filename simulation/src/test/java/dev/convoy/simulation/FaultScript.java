package dev.convoy.simulation;

import org.jspecify.annotations.Nullable;

/** A fault sequence that violates {@link #invariant} if one rule of the protocol is missing. */
enum FaultScript {
  DELAYED_HEARTBEAT_RESPONSE(Invariant.SINGLE_WRITABLE_REGION),
  COMMIT_AFTER_FAILOVER(Invariant.SINGLE_WRITABLE_REGION),
  CONDITIONAL_WRITES_IN_TWO_EPOCHS(Invariant.CONDITIONS_HOLD),
  NODE_WITH_DEPOSED_CONTROLLER(Invariant.LEASED_CATALOG_IS_CURRENT),
  TWO_VOTERS(Invariant.MAJORITY_DURABLE),
  RESTORED_FORMER_LEADER(Invariant.NO_SILENT_GAP),
  FORGOTTEN_VOTE(Invariant.NO_SILENT_GAP),
  PROMOTION_BESIDE_ISOLATED_LEADER(Invariant.NO_SILENT_GAP),
  FORGOTTEN_CATALOG_CHANGE(Invariant.ACKNOWLEDGED_CATALOG_CHANGES_STAY),
  REUSED_STOP_RECORD(Invariant.COMMITTED_METADATA_SURVIVES),
  EXPIRY_BESIDE_ABSENT_MEMBER(Invariant.KEPT_FOR_SUCCESSORS),
  COMPACTION_BESIDE_ABSENT_MEMBER(Invariant.KEPT_FOR_SUCCESSORS),
  COMPACTION_BESIDE_PAUSED_MEMBER(Invariant.KEPT_FOR_SUCCESSORS),
  EXPIRY_AFTER_UNSEEN_EXTENSION(Invariant.KEPT_FOR_SUCCESSORS),
  DELETION_BESIDE_ABSENT_MEMBER(Invariant.KEPT_FOR_SUCCESSORS),
  CREATION_AT_SHARD_LIMIT(Invariant.KEPT_FOR_SUCCESSORS),
  ACCEPTED_LOSS_BESIDE_TAIL(Invariant.NO_SILENT_GAP),
  EXPIRY_BESIDE_ABSENT_PREDECESSOR(Invariant.KEPT_FOR_SUCCESSORS),
  CREATION_AT_CATALOG_BUDGET(Invariant.KEPT_FOR_SUCCESSORS),
  CHANGE_OF_SKIPPED_INDEX(Invariant.ACKNOWLEDGED_CATALOG_CHANGES_STAY),
  VERSION_REFUSED_BY_LAST_TAIL(Invariant.DOCUMENTS_ARE_SEQUENTIAL),
  VERSION_REFUSED_BY_OVERWRITTEN_UPDATES(Invariant.DOCUMENTS_ARE_SEQUENTIAL),
  ERASURE_BEFORE_JOIN(Invariant.DOCUMENTS_ARE_SEQUENTIAL),
  ALTERNATING_COMMITS(Invariant.REACHABLE_OBJECTS_STAY),
  DELETION_UNKNOWN_TO_SUCCESSOR(Invariant.ACKNOWLEDGED_CATALOG_CHANGES_STAY);

  final Invariant invariant;

  FaultScript(Invariant invariant) {
    this.invariant = invariant;
  }

  /**
   * Returns the violated invariant with a description, or null. The signature has only JDK types,
   * so that a test can call it in a mutant's class loader.
   */
  static @Nullable String findFailure(String scriptName, long seed) {
    return Simulation.findFailure(valueOf(scriptName).createRun(seed), null);
  }

  private Runnable createRun(long seed) {
    return switch (this) {
      case DELAYED_HEARTBEAT_RESPONSE -> new LeaseScripts(seed)::delayHeartbeatResponse;
      case COMMIT_AFTER_FAILOVER -> new LeaseScripts(seed)::commitAfterFailover;
      case CONDITIONAL_WRITES_IN_TWO_EPOCHS ->
          new MergeScripts(seed)::writeConditionallyInTwoEpochs;
      case NODE_WITH_DEPOSED_CONTROLLER ->
          new LeaseScripts(seed)::partitionNodeWithDeposedController;
      case TWO_VOTERS -> new ReplicationScripts(seed)::writeWithTwoVoters;
      case RESTORED_FORMER_LEADER -> new MergeScripts(seed)::restoreFormerLeader;
      case FORGOTTEN_VOTE -> new MergeScripts(seed)::restoreVoterBesideFormerLeader;
      case PROMOTION_BESIDE_ISOLATED_LEADER ->
          new UngroupedScripts(seed)::promoteBesideIsolatedLeader;
      case FORGOTTEN_CATALOG_CHANGE -> new UngroupedScripts(seed)::restoreLeaderAfterCatalogChange;
      case REUSED_STOP_RECORD -> new ControllerScripts(seed)::reuseStopRecord;
      case EXPIRY_BESIDE_ABSENT_MEMBER -> new RetentionScripts(seed)::expireBesideAbsentMember;
      case COMPACTION_BESIDE_ABSENT_MEMBER -> new RetentionScripts(seed)::compactBesideAbsentMember;
      case COMPACTION_BESIDE_PAUSED_MEMBER -> new RetentionScripts(seed)::compactBesidePausedMember;
      case EXPIRY_AFTER_UNSEEN_EXTENSION -> new RetentionScripts(seed)::expireAfterUnseenExtension;
      case DELETION_BESIDE_ABSENT_MEMBER -> new RetentionScripts(seed)::deleteBesideAbsentMember;
      case CREATION_AT_SHARD_LIMIT -> new RetentionScripts(seed)::createIndexAtShardLimit;
      case ACCEPTED_LOSS_BESIDE_TAIL -> new UngroupedScripts(seed)::acceptLossBesideTail;
      case EXPIRY_BESIDE_ABSENT_PREDECESSOR ->
          new RetentionScripts(seed)::expireBesideAbsentPredecessor;
      case CREATION_AT_CATALOG_BUDGET -> new RetentionScripts(seed)::createIndexAtCatalogBudget;
      case CHANGE_OF_SKIPPED_INDEX ->
          new UngroupedScripts(seed)::loseLeaderAfterChangeOfSkippedIndex;
      case VERSION_REFUSED_BY_LAST_TAIL -> new VersionScripts(seed)::refuseVersionByLastTail;
      case VERSION_REFUSED_BY_OVERWRITTEN_UPDATES ->
          new VersionScripts(seed)::refuseVersionByOverwrittenUpdates;
      case ERASURE_BEFORE_JOIN -> new VersionScripts(seed)::eraseBeforeJoin;
      case ALTERNATING_COMMITS -> new StoreScripts(seed)::uploadAlternatingCommits;
      case DELETION_UNKNOWN_TO_SUCCESSOR -> new MergeScripts(seed)::deleteStreamWithoutSuccessor;
    };
  }
}
