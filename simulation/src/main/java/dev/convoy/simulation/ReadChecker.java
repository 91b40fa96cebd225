package dev.convoy.simulation;

import dev.convoy.model.Branch;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.protocol.read.MinCheckpoint;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.protocol.replication.CopyStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Checks what the real {@link ReadAdmission} lets a node claim against the acknowledged writes. */
record ReadChecker(World world) {
  private static final List<FreshnessPromise> PROMISES =
      List.of(FreshnessPromise.NONE, new FreshnessPromise(Freshness.UNBOUNDED, true, false));

  /** {@code processedState} is the last state that the copy's replication has seen. */
  void checkCopy(SimulatedCopy copy, ClusterState processedState) {
    ReadAdmission admission = copy.node.metadata.createReadAdmission();
    ClusterState state = admission.state();
    IndexInfo index = state.indices().get(copy.shardId.indexUuid());
    if (index == null || !copy.isStarted()) {
      return;
    }
    checkToken(copy, state.cluster(), index);
    if (ReadAdmission.isFailoverUnprocessed(processedState, state, index.getUuid())) {
      return;
    }
    long freshAtNanos = copy.getStatus().getFreshAtNanos(copy.getAppliedEnd());
    // A search of many generations takes the freshness of the copy's group instead.
    LongSupplier group = copy.getStatus().watchIdleState(new AtomicLong());
    if (group != null && freshAtNanos != CopyStatus.NEVER) {
      freshAtNanos = Math.max(freshAtNanos, group.getAsLong());
    }
    long stalenessNanos = Freshness.computeStalenessNanos(freshAtNanos, admission.nowNanos());
    // Reads always apply the catalog's bound, but only a failover or a restore should need it.
    Freshness freshness =
        world.catalogs.getPromotionCount() == 0 && !world.exemptions.hasReplacedDisks()
            ? new Freshness(stalenessNanos, false, false)
            : admission.assessCopy(
                index, stalenessNanos, false, world.scheduler.sampleElement(PROMISES));
    world.histories.checkHoldsWrites(
        Invariant.NO_SILENT_GAP,
        copy,
        selectRequiredWrites(state.cluster(), freshness, copy.getApplied().branch),
        toTrueNanos(freshness));
  }

  void checkCatalog(NodeProcess node) {
    ReadAdmission admission = node.metadata.createReadAdmission();
    ClusterState state = admission.state();
    Freshness freshness =
        admission.assessCatalog(
            state.indices().values().stream().anyMatch(IndexInfo::getIncomplete),
            FreshnessPromise.NONE);
    world.histories.checkListsShards(
        Invariant.NO_SILENT_GAP,
        state,
        selectRequiredWrites(state.cluster(), freshness, Branch.NONE),
        toTrueNanos(freshness));
  }

  /**
   * Selects the writes that the leader of {@code cluster} acknowledged and cannot have forgotten.
   */
  Predicate<History> selectOwnWrites(ClusterInfo cluster) {
    return write ->
        write.branch.epoch() == cluster.getEpoch()
            && (write.branch.incarnation() == cluster.getIncarnation()
                || !world.exemptions.hasReplacedDisks())
            && !world.exemptions.isDestroyed(write);
  }

  private void checkToken(SimulatedCopy copy, ClusterInfo cluster, IndexInfo index) {
    History contents = copy.getApplied();
    History write = world.histories.findMissingWrite(copy.shardId, contents);
    if (write == null) {
      return;
    }
    var checkpoint =
        new MinCheckpoint(
            new CheckpointToken(
                write.branch.epoch(),
                Map.of(copy.shardId, write.getEnd()),
                Map.of(copy.shardId, HighWaterMarks.EMPTY.raise(write.branch, write.getEnd())),
                List.of(),
                false));
    Invariant.NO_SILENT_GAP.check(
        !MinCheckpoint.isReached(
            checkpoint.getMinEnd(cluster, copy.shardId),
            checkpoint.getMarks(index, copy.shardId.shard()),
            contents.getEnd(),
            contents.getLineage()),
        () -> "%s accepts the token of %s with %s".formatted(copy, write, contents));
  }

  /** {@code lastBranch} is that of the reading copy's last record. */
  private Predicate<History> selectRequiredWrites(
      ClusterInfo cluster, Freshness freshness, Branch lastBranch) {
    if (!freshness.incomplete() && world.hasJoined(cluster)) {
      return write -> !world.exemptions.isWaived(write, cluster);
    }
    // Where two leaders can overlap, a follower's bound may come from either of them, until its
    // copy has a record of the current one.
    return Leadership.isLeader(cluster) || world.exemptions.hadOnlyOutages()
        ? selectOwnWrites(cluster)
        : selectOwnWrites(cluster).and(write -> write.branch.equals(lastBranch));
  }

  private long toTrueNanos(Freshness freshness) {
    return world.scheduler.getNowNanos() - freshness.stalenessNanos();
  }
}
