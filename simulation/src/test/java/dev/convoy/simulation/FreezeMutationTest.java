package dev.convoy.simulation;

import java.util.List;

class FreezeMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "the primary of a closed index takes writes",
            "replication.ShardCopy",
            "&& !FrozenLogs.isClosed(index)",
            ""),
        new Mutation(
            "a report skips every index that the leader has frozen",
            "controller.merge.CatalogAdoption",
            "Freezes.unfreezeIndex(transaction, local);",
            ""),
        new Mutation(
            "a copy takes the state's freshness without the final log",
            "replication.CopyFreeze",
            "&& copy.log.getCommittedEnd() == copy.log.getEnd()\n        && matchesRecord();",
            ";"));
  }

  @Override
  Class<?> getSimulationClass() {
    return FreezeSimulation.class;
  }
}
