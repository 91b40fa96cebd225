package dev.convoy.simulation;

import java.util.List;

/** Reverts the rules of restores, reports and read admission, one at a time. */
class CompletenessMutationTest extends MutationTestCase {
  @Override
  int getSeedStep() {
    return Scenario.REGION_SEED_INTERVAL;
  }

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "freshness from before the leader became complete counts",
            "read.ReadAdmission",
            "freshAtNanos < minFreshAtNanos",
            "false"),
        new Mutation(
                "a grant counts for reads without reports",
                "controller.leadership.MemberReports",
                "&& haveAllReported(cluster, member.getRequiredRound())",
                "")
            .withScript(FaultScript.FORGOTTEN_VOTE),
        new Mutation(
            "a grantor's boot needs no new reports",
            "controller.leadership.Members",
            "MemberReports.restartAfterMemberBoot(transaction, name);",
            ""),
        new Mutation(
            "a report counts before its tails are merged",
            "failover.CompletenessMonitor",
            "&& !TailSources.isPending(transaction, member)",
            ""),
        new Mutation(
            "an empty region never waits",
            "failover.MemberDiscovery",
            "&& response.getReceiverIsFirst()",
            ""),
        new Mutation(
                "an epoch needs no proof",
                "controller.leadership.Completeness",
                "|| !EpochProofs.listUnproven(cluster).isEmpty()",
                "")
            .withScript(FaultScript.RESTORED_FORMER_LEADER),
        new Mutation(
            "a rebuilt or restored region proves its predecessor's epoch",
            "controller.leadership.EpochProofs",
            "record.getLeaderUuid().equals(uuid)",
            "true"),
        new Mutation(
                "a restored region keeps its UUID",
                "controller.leadership.Boots",
                "cluster.setUuid(uuid)",
                "cluster")
            .withScript(FaultScript.RESTORED_FORMER_LEADER),
        new Mutation(
                "a restored leader repeats an incarnation",
                "controller.leadership.Boots",
                "Incarnations.beginAbove(transaction, 0);",
                "")
            .withScript(FaultScript.FORGOTTEN_CATALOG_CHANGE),
        new Mutation(
                "a first accepted loss waives the reports of the members that answer",
                "controller.leadership.MemberReports",
                "transaction.getCluster().getLeadership().getLossAccepted()",
                "true")
            .withScript(FaultScript.ACCEPTED_LOSS_BESIDE_TAIL));
  }
}
