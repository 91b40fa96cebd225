package dev.convoy.simulation;

import java.util.List;

/** Reverts the rules of leases, grants and promotions, one at a time. */
class LeadershipMutationTest extends MutationTestCase {
  @Override
  int getSeedStep() {
    return Scenario.REGION_SEED_INTERVAL;
  }

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a node's lease is not capped by the confirmation of Raft leadership",
            "failover.LeaderAuthority",
            "Math.min(writeLease.getExpiryNanos(cluster), maxExpiryNanos)",
            "writeLease.getExpiryNanos(cluster)",
            new Mutation(
                "a primary needs no catalog lease, which has the same cap",
                "failover.NodeLeaseTracker",
                "if (!hasCatalogLease(nowNanos)) { return false; }",
                "")),
        new Mutation(
                "a node dates its lease from the response's arrival",
                "failover.NodeLeaseTracker",
                "sentAtNanos + WriteLease.discountClockDrift(status.getLeaseRemainingNanos())",
                "nowNanos + status.getLeaseRemainingNanos()")
            .withScript(FaultScript.DELAYED_HEARTBEAT_RESPONSE),
        new Mutation(
            "a region votes and grants before its grant has expired",
            "failover.OwnGrant",
            "confirmedAtNanos) + grant.getDurationNanos())",
            "confirmedAtNanos) + 2 * grant.getDurationNanos())"),
        new Mutation(
            "a region grants to two leaders at once",
            "failover.OwnGrant",
            "|| isHeldByOther(current, grant.getHolder(), nowNanos)",
            ""),
        new Mutation(
            "a region does not wait after a boot",
            "controller.leadership.Boots",
            ".setWait(BootInfo.Wait.ALL_LEASES)",
            ""),
        new Mutation(
            "two promotions can begin the same epoch",
            "failover.Election",
            "transaction.getRandom().nextInt()",
            "0"),
        new Mutation(
                "a leader without a group needs no read leases",
                "failover.Leases",
                "if (expiries.isEmpty()) { return NO_EXPIRY;",
                "if (!Leadership.hasGroup(cluster)) { return NO_EXPIRY;")
            .withScript(FaultScript.PROMOTION_BESIDE_ISOLATED_LEADER),
        new Mutation(
                "a promotion without a group does not wait for the read lease",
                "failover.FailoverAgent",
                "if (!ownGrant.isHeldByOther(cluster, cluster.getName(), nowNanos))",
                "if (true)")
            .withScript(FaultScript.PROMOTION_BESIDE_ISOLATED_LEADER),
        new Mutation(
            "a successor takes over before it has caught up",
            "failover.ManualPromotion",
            "< sample.getEnd()",
            "< 0"));
  }
}
