package dev.convoy.simulation;

import java.util.List;

class UndeleteMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a sweep deletes the objects of snapshots and restores",
            "store.GarbageRules",
            "detached != null &&",
            "false &&"),
        new Mutation(
            "a commit is final before it reaches the primary's log",
            "controller.restore.DeletedIndices",
            "placement.getCommit().getEnd() >= reported.getLog().getEnd()",
            "true"),
        new Mutation(
            "a local snapshot records the stored commit in place of the log",
            "controller.restore.DeletedIndices",
            "updated.getIsLocal() ? reported.getLog() : placement.getCommit()",
            "placement.getCommit()"),
        new Mutation(
            "the empty copy of a restored shard answers reads",
            "replication.ReplicationNode",
            "&& !isRestored && placement.getCommit().getEnd() == 0",
            ""));
  }

  @Override
  Class<?> getSimulationClass() {
    return UndeleteSimulation.class;
  }
}
