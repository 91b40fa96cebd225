package dev.convoy.simulation;

import java.util.List;

/** Reverts the rules of catalog leases, one at a time. */
class CatalogLeaseMutationTest extends MutationTestCase {
  @Override
  boolean isSafetyViolation(String failure) {
    return failure != null && failure.startsWith(Invariant.LEASED_CATALOG_IS_CURRENT.name());
  }

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a change waits for no node",
            "failover.CatalogLeases",
            "waiter.version <= minAppliedVersion",
            "true"),
        new Mutation(
            "a Raft leader ignores the leases of its predecessor",
            "failover.CatalogLeases",
            "stateVersion == 0 ? nowNanos : nowNanos + DURATION_NANOS",
            "nowNanos"),
        new Mutation(
                "a deposed Raft leader grants full leases",
                "failover.CatalogLeases",
                "Math.max(0, nowNanos - confirmedAtNanos)",
                "0")
            .withScript(FaultScript.NODE_WITH_DEPOSED_CONTROLLER),
        new Mutation(
            "a node needs no lease",
            "failover.NodeLeaseTracker",
            "return stateFreshness.getReachedNanos()",
            "return true || stateFreshness.getReachedNanos()"));
  }
}
