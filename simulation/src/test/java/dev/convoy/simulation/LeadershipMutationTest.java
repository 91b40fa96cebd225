package dev.convoy.simulation;

import java.util.List;

class LeadershipMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a region votes before its grant has expired",
            "failover.Leases",
            "return grantedUntilNanos;",
            "return grantedUntilNanos - WriteLease.DURATION_NANOS / 2;"));
  }
}
