package dev.convoy.simulation;

import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.FailoverGroup;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;

/** The operator's procedures in docs/failover.md. */
final class Runbook {
  private Runbook() {}

  /** Takes the next step that the regions need after the faults. Call it repeatedly. */
  static void repairRegions(World world, Operator operator) {
    if (!world.faultsStarted || !world.scenario.failsWholeRegions()) {
      return;
    }
    Region leader = world.findLeader();
    ClusterInfo leaderInfo = leader.getState().cluster();
    for (Region region : world.regions) {
      ClusterInfo cluster = region.getState().cluster();
      if (!world.hasJoined(region)) {
        setUpRebuiltRegion(region, operator);
      } else if (world.scenario.hasFailoverGroup() && !Leadership.hasGroup(cluster)) {
        region.submitCommand(
            Command.newBuilder()
                .setSetFailoverGroup(
                    FailoverGroup.newBuilder().addAllClusters(World.REGION_NAMES)));
      }
    }
    if (!FeatureLevel.LATEST.isActive(leaderInfo)) {
      raiseFeatureLevel(world);
    }
    Region newest = world.findNewestRegion();
    ClusterInfo newestInfo = newest.getState().cluster();
    boolean hasLeader =
        world.hasJoined(leader)
            && leaderInfo.getEpoch() == newestInfo.getEpoch()
            && !Leadership.hasResigned(leaderInfo);
    if (!hasLeader && !newestInfo.getFailover().getGroupConfirmed()) {
      newest.getController().failover.requestPromotion(false);
    }
    if (world.catalogs.wereAllIndicesDestroyed
        && hasLeader
        && leader.getState().indices().isEmpty()) {
      operator.createIndices(leader);
    }
    // Only an epoch whose leader has another UUID by now can never be proven. Below the feature
    // level BRANCHES, the indices name that UUID.
    if (leader.getState().indices().values().stream()
            .anyMatch(index -> !World.REGION_NAMES.containsAll(index.getIncompleteClustersList()))
        || EpochProofs.listUnproven(leaderInfo).stream()
            .anyMatch(
                epoch ->
                    !epoch.getLeaderUuid().isEmpty()
                        && !epoch
                            .getLeaderUuid()
                            .equals(
                                world
                                    .getRegion(epoch.getLeader())
                                    .getState()
                                    .cluster()
                                    .getUuid()))) {
      acceptLoss(world);
    }
  }

  static void setUpRebuiltRegion(Region region, Operator operator) {
    if (!region.getState().nodes().isEmpty()) {
      operator.configureRegion(region, region.world.findNewestRegion());
    }
  }

  static void acceptLoss(World world) {
    world.findLeader().submitCommand(Command.newBuilder().setAcceptLoss(true));
  }

  static void raiseFeatureLevel(World world) {
    world
        .findLeader()
        .submitCommand(Command.newBuilder().setRaiseFeatureLevel(FeatureLevel.LATEST.getNumber()));
  }
}
