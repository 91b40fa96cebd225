package dev.convoy.simulation;

import java.util.List;

/** Reverts the rules for merging and rebuilding shards whose history is compacted. */
class CompactionMutationTest extends MutationTestCase {
  @Override
  int getSeedStep() {
    return Scenario.REGION_SEED_INTERVAL;
  }

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a leader purges before it has every tail",
            "compaction.CompactionPlanner",
            "Purges.isAllowed(state, index, placement)",
            "index.getStream().isEmpty()"),
        new Mutation(
            "a holder's purged deletes have no effect",
            "merge.TailImport",
            "progress == null && mayLackTombstones(page, holderMarks)",
            "false"));
  }
}
