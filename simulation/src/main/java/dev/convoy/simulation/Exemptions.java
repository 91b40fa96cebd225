package dev.convoy.simulation;

import dev.convoy.model.Epochs;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Knows which acknowledged writes fall under the limits in docs/failover.md. The invariants hold
 * for every other write.
 */
final class Exemptions {
  private final World world;
  private final List<Write> writes = new ArrayList<>();

  /** The writes that no disk is known to hold. */
  private final Set<History> destroyedWrites = new HashSet<>();

  /** The writes that a complete read may lack. */
  private final Set<History> waivedWrites = new HashSet<>();

  /** The writes that a leader lacked when it accepted a loss. */
  private final Set<History> acceptedWrites = new HashSet<>();

  /** The writes that a leader acknowledged after it had left its group by force. */
  private final Set<History> forcedWrites = new HashSet<>();

  /** The epochs whose leaders have had no group, so that they need every member's read lease. */
  private final Set<Long> ungroupedEpochs = new HashSet<>();

  private int replacementCount;
  private boolean wasLossAccepted;
  private boolean hadManualLeader;

  private record Write(ShardId shardId, History history, Region writer) {
    boolean isHeldBy(Map<ShardId, HighWaterMarks> marks) {
      return marks.getOrDefault(shardId, HighWaterMarks.EMPTY).getEnd(history.branch)
          >= history.getEnd();
    }
  }

  Exemptions(World world) {
    this.world = world;
  }

  /** Tracks a write that no client waits for, so that {@link #isDestroyed} covers it. */
  void recordLogged(SimulatedCopy copy, History history) {
    writes.add(new Write(copy.shardId, history, copy.node.machine.region));
  }

  void recordAcknowledged(SimulatedCopy copy, History history) {
    var write = new Write(copy.shardId, history, copy.node.machine.region);
    writes.add(write);
    if (precedesJoin(copy)) {
      world.countEvent("writes before a join");
      waivedWrites.add(history);
    }
    if (world.scenario.hasFailoverGroup() && !Leadership.hasGroup(copy.node.getState().cluster())) {
      forcedWrites.add(history);
    }
    world.regions.forEach(region -> waiveExcludedWrites(region, List.of(write)));
  }

  /** Returns whether {@code copy} takes writes before its cluster has joined the others. */
  boolean precedesJoin(SimulatedCopy copy) {
    ClusterInfo cluster = copy.node.getState().cluster();
    return world.predatesJoin(copy.getIndex())
        && !(world.hasJoined(cluster) && Leadership.isLeader(cluster));
  }

  void recordCommit(Region region, ClusterInfo before, ClusterInfo after) {
    if (Leadership.isLeader(after) && Leadership.hasGroup(after)) {
      ungroupedEpochs.remove(after.getEpoch());
    } else if (Leadership.isLeader(after)
        && after.getEpoch() > Math.max(Epochs.FIRST, before.getEpoch())) {
      ungroupedEpochs.add(after.getEpoch());
    }
    hadManualLeader |=
        !Leadership.hasGroup(after)
            && after.getEpoch() > Epochs.FIRST
            && Leadership.isLeader(after);
    if (after.getEpoch() != before.getEpoch()
        || Completeness.getCompletionId(after) != Completeness.getCompletionId(before)
        || !after
            .getLeadership()
            .getExcludedMembersList()
            .equals(before.getLeadership().getExcludedMembersList())) {
      waiveExcludedWrites(region, writes);
    }
  }

  /**
   * A first call leaves the writes of the members that answer required. One that {@code isRepeated}
   * ends the wait for their tails too.
   */
  void recordAcceptedLoss(Region leader, boolean isRepeated) {
    world.countEvent("accepted losses");
    wasLossAccepted = true;
    for (Write write : writes) {
      if (!write.isHeldBy(leader.committedMarks)) {
        acceptedWrites.add(write.history);
        if (isRepeated || !isHeldOutside(write, List.of())) {
          waivedWrites.add(write.history);
        }
      }
    }
  }

  /**
   * Call it after a region's disks were replaced. Reads must report a lost write as {@code
   * incomplete} only if this is the first replacement, it is evident, and every leader was elected.
   */
  void recordReplacement(boolean isEvident) {
    replacementCount++;
    for (Write write : writes) {
      if (!isHeldOutside(write, List.of())) {
        if (!isEvident
            || replacementCount > 1
            || hadManualLeader
            || acceptedWrites.contains(write.history)) {
          waivedWrites.add(write.history);
        }
        if (world.regions.stream()
            .noneMatch(
                region ->
                    region.intactDisks != null
                        && write.isHeldBy(region.intactDisks.committedMarks()))) {
          destroyedWrites.add(write.history);
        }
      }
    }
    world.regions.forEach(region -> waiveExcludedWrites(region, writes));
  }

  /** Returns whether a leader may have forgotten writes of its own epoch. */
  boolean hasReplacedDisks() {
    return replacementCount > 0;
  }

  /** Returns whether no disks were replaced and every leader was elected. */
  boolean hadOnlyOutages() {
    return !hasReplacedDisks() && !hadManualLeader;
  }

  /** Returns whether a leader may have stopped waiting for the tail of an earlier epoch. */
  boolean mayHaveSkippedTails() {
    return wasLossAccepted || !hadOnlyOutages();
  }

  /** Returns whether {@code cluster} has not heard of {@code epoch}, whose leader has no group. */
  boolean isConcurrentEpoch(long epoch, ClusterInfo cluster) {
    return ungroupedEpochs.contains(epoch)
        && cluster.getLeadership().getEpochsList().stream()
            .noneMatch(record -> record.getEpoch() == epoch);
  }

  boolean isDestroyed(History write) {
    return destroyedWrites.contains(write);
  }

  /** Returns whether a complete read in {@code reader} may lack {@code write}. */
  boolean isWaived(History write, ClusterInfo reader) {
    long readerEpoch =
        Leadership.isLeader(reader) ? reader.getEpoch() : reader.getCatalog().getAppliedEpoch();
    boolean mayReadFromGroup =
        Leadership.hasGroup(reader) || !ungroupedEpochs.contains(readerEpoch);
    return waivedWrites.contains(write)
        || (forcedWrites.contains(write)
            && mayReadFromGroup
            && write.branch.epoch() != readerEpoch);
  }

  /**
   * An accepted loss first excludes every member, so an exclusion counts only if it lasts until
   * {@code leader} is complete.
   */
  private void waiveExcludedWrites(Region leader, List<Write> candidates) {
    ClusterInfo cluster = leader.getState().cluster();
    List<String> excluded = cluster.getLeadership().getExcludedMembersList();
    if (excluded.isEmpty()
        || !Leadership.isLeader(cluster)
        || Completeness.mayLackWrites(cluster)) {
      return;
    }
    for (Write write : candidates) {
      boolean isWaived =
          acceptedWrites.contains(write.history)
              ? !isHeldOutside(write, excluded)
              : !hadOnlyOutages()
                  && (excluded.contains(write.writer.name) || !isHeldOutside(write, excluded));
      if (isWaived && !write.isHeldBy(leader.committedMarks)) {
        waivedWrites.add(write.history);
      }
    }
  }

  private boolean isHeldOutside(Write write, List<String> regionNames) {
    return world.regions.stream()
        .anyMatch(
            region -> !regionNames.contains(region.name) && write.isHeldBy(region.committedMarks));
  }
}
