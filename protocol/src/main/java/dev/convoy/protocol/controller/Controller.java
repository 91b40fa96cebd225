package dev.convoy.protocol.controller;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.CatalogBudget;
import dev.convoy.protocol.controller.catalog.Freezer;
import dev.convoy.protocol.controller.catalog.Generations;
import dev.convoy.protocol.controller.catalog.Indices;
import dev.convoy.protocol.controller.catalog.Resources;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks;
import dev.convoy.protocol.controller.leadership.PromotionLeases;
import dev.convoy.protocol.controller.leadership.Upgrades;
import dev.convoy.protocol.controller.lifecycle.Lifecycle;
import dev.convoy.protocol.controller.lifecycle.Retention;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.controller.merge.UnindexedPaths;
import dev.convoy.protocol.controller.placement.Nodes;
import dev.convoy.protocol.controller.placement.Rebalancer;
import dev.convoy.protocol.controller.placement.Reports;
import dev.convoy.protocol.controller.placement.SearchScaler;
import dev.convoy.protocol.controller.placement.ShardExpiry;
import dev.convoy.protocol.controller.placement.ShardReconciler;
import dev.convoy.protocol.controller.placement.ShardRepairs;
import dev.convoy.protocol.controller.placement.SkippedRefreshes;
import dev.convoy.protocol.controller.raft.ControllerMembership;
import dev.convoy.protocol.controller.restore.DeletedIndices;
import dev.convoy.protocol.controller.restore.RepositoryOperations;
import dev.convoy.protocol.controller.restore.Restores;
import dev.convoy.protocol.controller.restore.SnapshotCommands;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.settings.MappingMerger;
import dev.convoy.protocol.controller.state.RunningClock;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Turns commands and time into {@link MetadataDelta}s. It does no I/O and is not thread-safe.
 *
 * <p>The caller runs any number of changes, commits {@link #takeDelta}, and only then reveals their
 * results. If that commit fails, it discards the controller.
 */
public final class Controller {
  private final Transaction transaction;
  private final Generations generations = new Generations();
  private final Freezer freezer = new Freezer();
  private final Rebalancer rebalancer = new Rebalancer();
  private final SearchScaler searchScaler = new SearchScaler();
  private final Lifecycle lifecycle = new Lifecycle();
  private final RunningClock clock = new RunningClock();
  private final DeletedIndices deletedIndices = new DeletedIndices();
  private final Restores restores = new Restores();
  private final Retention retention;
  private final RetainedDeletions retainedDeletions;
  private final ShardExpiry shardExpiry;

  private CatalogBudget catalogBudget = CatalogBudget.UNLIMITED;
  private boolean isMigrated;

  /** Resumes from {@code state}. If that is empty, the first delta creates the cluster. */
  public Controller(
      String clusterName, ClusterState state, MappingMerger mappingMerger, RandomGenerator random) {
    transaction = new Transaction(state, mappingMerger, random);
    retention = new Retention(state);
    retainedDeletions = new RetainedDeletions(state);
    shardExpiry = new ShardExpiry(state);
    if (state.cluster().getUuid().isEmpty()) {
      String uuid = ShardId.formatUuid(random.nextLong());
      transaction.updateCluster(
          cluster ->
              cluster
                  .setName(clusterName)
                  .setUuid(uuid)
                  .setEpoch(1)
                  .setFeatureLevel(FeatureLevel.LATEST.getNumber())
                  .setLeader(clusterName)
                  .getCatalogBuilder()
                  .setLineage(uuid));
    }
  }

  /** Returns the state including changes that are not yet committed. */
  public ClusterState getState() {
    return transaction.getState();
  }

  /**
   * Advances the running time to a reading of the monotonic clock. Call it before each batch of
   * changes. The {@code nowMillis} of the other methods is the wall-clock time.
   */
  public void advanceTime(long nowNanos) {
    clock.advanceTime(nowNanos);
  }

  /** Runs {@code command}, or throws a {@link ConvoyException} and changes nothing. */
  public CommandResult execute(Command command, long nowMillis) {
    CommandResult.Builder result = CommandResult.newBuilder();
    compute(nowMillis, _ -> transaction.runCommand(() -> dispatch(command, result)))
        .ifPresent(result::setCatalogOrigin);
    return result.setVersion(getState().version()).build();
  }

  /** Runs {@code change} atomically: if it throws, the state is as before. */
  public void update(long nowMillis, Consumer<Transaction> change) {
    clock.updateTransaction(transaction, nowMillis);
    if (!isMigrated) {
      transaction.runAtomically(nowMillis, CatalogMigration::migrateState);
      isMigrated = true;
    }
    transaction.runAtomically(nowMillis, change);
  }

  /** As {@link #update}, returning the result of {@code change}. */
  public <T> T compute(long nowMillis, Function<Transaction, T> change) {
    List<T> result = new ArrayList<>(1);
    update(nowMillis, _ -> result.add(change.apply(transaction)));
    return result.getFirst();
  }

  /** Records the failure detector's verdict and replaces the primaries of a dead node. */
  public void setNodeAlive(String node, boolean alive, long nowMillis) {
    update(nowMillis, _ -> Nodes.setAlive(transaction, node, alive));
  }

  /** Without the write lease, the leader of a failover group makes no catalog changes. */
  public void setLeaseHeld(boolean held) {
    transaction.setLeaseHeld(held);
  }

  /** Sets the heap beyond which commands may not grow the catalog; see {@link CatalogBudget}. */
  public void setCatalogLimit(long limitBytes) {
    catalogBudget = new CatalogBudget(limitBytes);
  }

  /** Takes the sizes that primaries measured, for lifecycle policies and load balancing. */
  public void recordSamples(Collection<ShardSample> samples, long nowMillis) {
    update(nowMillis, _ -> transaction.getSamples().record(transaction, samples));
  }

  /** Takes the searches that {@code node} has run since its last report, for load balancing. */
  public void recordSearches(String node, Map<Long, Long> countsByIndexUuid) {
    searchScaler.recordSearches(node, countsByIndexUuid);
    transaction.getSamples().recordSearches(countsByIndexUuid);
  }

  /** Returns the log lines for the handovers, elections and early rollovers since the last call. */
  public List<String> takePlacementLog() {
    return transaction.getSamples().getPlacementLog().takeLines();
  }

  /** Returns whether some followed shard is stale, paused or skipped. */
  public boolean isBehind() {
    return transaction.getSamples().hasStaleShard()
        || Following.skipsIndices(getState().cluster().getCatalog())
        || getState().unfrozenIndices().values().stream()
            .anyMatch(index -> index.getFollow().getPaused());
  }

  /** Returns whether this leader has yet to recover something from {@code cluster}. */
  public boolean isTailPending(String cluster) {
    return TailSources.isPending(transaction, cluster);
  }

  /**
   * Runs a bounded amount of repair, rebalancing and lifecycle work. Call it several times a
   * second.
   */
  public void tick(long nowMillis) {
    update(nowMillis, RunningClock::storeTimeIfDue);
    update(nowMillis, Nodes::markLostNodes);
    update(nowMillis, ShardReconciler::reconcilePending);
    update(nowMillis, generations::shrinkWindowsIfDue);
    update(nowMillis, freezer::closeIndicesIfDue);
    update(nowMillis, rebalancer::rebalanceIfDue);
    update(nowMillis, searchScaler::scaleIfDue);
    lifecycle.runIfDue(transaction, nowMillis);
    update(nowMillis, PromotionLeases::recordPromotionIfMissing);
    update(nowMillis, retention::deleteExpiredIndices);
    update(nowMillis, RepositoryOperations::advanceOperations);
    update(nowMillis, restores::advanceIfDue);
    update(nowMillis, restores::raiseEpochIfDue);
    update(
        nowMillis,
        transaction -> deletedIndices.removeExpiredIfDue(transaction, catalogBudget.limitBytes()));
    update(nowMillis, retainedDeletions::releaseIfDue);
    update(nowMillis, shardExpiry::removeExpiredEntries);
  }

  /** Returns every change since the last call as one delta, or null if there was none. */
  public @Nullable MetadataDelta takeDelta() {
    MetadataDelta delta = transaction.takeDelta();
    if (delta != null) {
      retention.trackChanges(getState(), delta);
      retainedDeletions.trackChanges(delta);
      shardExpiry.trackChanges(getState(), delta);
    }
    return delta;
  }

  private void dispatch(Command command, CommandResult.Builder result) {
    ClusterState before = getState();
    switch (command.getKindCase()) {
      case BATCH -> command.getBatch().getCommandsList().forEach(part -> dispatch(part, result));
      case CHECK_RESOURCE_ABSENT ->
          Resources.checkAbsent(getState(), command.getCheckResourceAbsent());
      case PUT_RESOURCE ->
          Resources.put(transaction, command.getPutResource(), command.getIsRestored());
      case DELETE_RESOURCE -> Resources.delete(transaction, command.getDeleteResource());
      case UPDATE_ALIASES -> Aliases.update(transaction, command.getUpdateAliases());
      case CREATE_INDEX -> Indices.create(transaction, command.getCreateIndex());
      case AUTO_CREATE ->
          Streams.autoCreate(transaction, command.getAutoCreate(), command.getRequiresDataStream());
      case CREATE_STREAM -> Streams.create(transaction, command.getCreateStream());
      case DELETE_STREAM -> {
        DeletedIndices.recordStream(transaction, command.getDeleteStream(), command.getPurge());
        Streams.delete(transaction, command.getDeleteStream());
      }
      case DELETE_INDEX -> {
        DeletedIndices.recordIndex(transaction, command.getDeleteIndex(), command.getPurge());
        Indices.delete(transaction, command.getDeleteIndex());
      }
      case ROLLOVER -> result.mergeFrom(Streams.rollOver(transaction, command.getRollover()));
      case FENCE_CREATES -> Streams.fenceCreates(transaction, command.getFenceCreates());
      case RECORD_TIME_RANGES ->
          Generations.recordTimeRanges(transaction, command.getRecordTimeRanges());
      case PUT_MAPPING -> Indices.putMapping(transaction, command.getPutMapping());
      case UPDATE_INDEX_SETTINGS ->
          Indices.updateSettings(transaction, command.getUpdateIndexSettings());
      case UPDATE_CLUSTER_SETTINGS ->
          ClusterSettings.update(transaction, command.getUpdateClusterSettings());
      case SET_FOLLOW_PAUSED -> Following.setPaused(transaction, command.getSetFollowPaused());
      case UNFOLLOW -> Following.unfollow(transaction, command.getUnfollow());
      case REPORT_SHARDS -> {
        Nodes.confirmSession(transaction, command.getReportShards().getConfirmedSessionId());
        command
            .getReportShards()
            .getReportsList()
            .forEach(report -> Reports.apply(transaction, report));
      }
      case REGISTER_NODE ->
          result.mergeFrom(Nodes.register(transaction, command.getRegisterNode()));
      case RAISE_FEATURE_LEVEL -> Upgrades.raiseLevel(transaction, command.getRaiseFeatureLevel());
      case CHANGE_CONTROLLERS ->
          ControllerMembership.change(transaction, command.getChangeControllers());
      case SET_NODE_DRAINING -> Nodes.setDraining(transaction, command.getSetNodeDraining());
      case REPAIR_SHARDS -> ShardRepairs.startRepairs(transaction, command.getRepairShards());
      case SET_DISK_LEVEL -> Nodes.setDiskLevel(transaction, command.getSetDiskLevel());
      case RECORD_SKIPPED_REFRESH ->
          SkippedRefreshes.recordWrites(transaction, command.getRecordSkippedRefresh());
      case STORE -> Reports.applyStoreCommand(transaction, command.getStore());
      case REMOVE_NODE -> Nodes.remove(transaction, command.getRemoveNode());
      case SET_FAILOVER_GROUP ->
          Leadership.setGroup(transaction, command.getSetFailoverGroup().getClustersList());
      case CHECK_BOOT -> Boots.checkBoot(transaction, command.getCheckBoot());
      case RECORD_ORPHANED_INDICES ->
          MetadataRollbacks.recordOrphans(transaction, command.getRecordOrphanedIndices());
      case ACCEPT_METADATA_ROLLBACK -> MetadataRollbacks.acceptRollback(transaction);
      case RECORD_UNINDEXED_VALUES ->
          UnindexedPaths.record(transaction, command.getRecordUnindexedValues());
      case ACCEPT_UNINDEXED_VALUES -> UnindexedPaths.clearEntries(transaction);
      case ACCEPT_LOSS -> TailSources.acceptLoss(transaction);
      case SNAPSHOT -> SnapshotCommands.apply(transaction, command.getSnapshot(), result);
      case KIND_NOT_SET -> throw ConvoyException.illegalArgument("the command has no known kind");
    }
    if (catalogBudget.isExceeded(command, before, getState())) {
      RetainedDeletions.releaseAtLimit(transaction);
    }
    catalogBudget.checkGrowth(command, before, getState());
  }
}
