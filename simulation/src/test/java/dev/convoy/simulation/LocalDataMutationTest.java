package dev.convoy.simulation;

import java.util.List;

class LocalDataMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a follower writes in its leader's branch",
            "controller.following.Following",
            "checkMergesFinished(transaction, index);",
            """
            checkMergesFinished(transaction, index);
            int offset = dev.convoy.model.Branch.getLocalOffset(transaction.getCluster());
            transaction.updateCluster(cluster -> cluster.setLocalIncarnationShift(-offset));
            """),
        new Mutation(
            "a local index is merged with the former leader's index of its name",
            "controller.merge.IndexMerges",
            "return index.getWasLocal() || Branch.mayRepeatOrigins(index);",
            "return false;"),
        new Mutation(
            "a promoted follower does not adopt the indices that it skipped",
            "controller.merge.IndexAdoption",
            "return !catalog.getPartial() && CatalogMarks",
            "return CatalogMarks"),
        new Mutation(
            "the deletion of a local index covers the former leader's",
            "controller.merge.PendingDeletions",
            "origin.getEpoch() >= tombstone.getMinEpoch() &&",
            ""),
        new Mutation(
            "a delete in an unfollowed copy removes an unseen version",
            "merge.SeparateDeletes",
            "|| !isSeparate(delete)",
            "|| true"),
        new Mutation(
            "a delete in an unfollowed copy erases a conflict entry",
            "merge.ConflictErasure",
            ".isSeparate(lastDelete)",
            ".isSeparate(lastDelete) && false"));
  }

  @Override
  Class<?> getSimulationClass() {
    return LocalDataSimulation.class;
  }

  @Override
  String getRunMethodName() {
    return "runForcedSeed";
  }
}
